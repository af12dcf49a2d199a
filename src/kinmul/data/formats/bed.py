"""PLINK 1: .bed, .bim and .fam. The calls are already two bits each, so they are never widened."""

from collections.abc import Generator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.formats.marker_lists import read_markers
from kinmul.data.formats.sample_lists import People, read_samples
from kinmul.data.labels import Marker
from kinmul.data.native import library
from kinmul.data.packing import LOW_BITS, unpack
from kinmul.data.panel import Panel, Slab, bad_file, slab_markers
from kinmul.data.rows.scattered import read_rows
from kinmul.data.threads import in_order, threads_for

MAGIC = b"\x6c\x1b\x01"
_TWOS = 0xAA  # what a byte of zeros in the file becomes
_UNREAD_STEP = 1 << 14  # markers in a slab without calls
_PADDING_BYTES = 1 << 18  # that are searched at a time for a call of the last sample
_TELLING_MARKERS = 20  # with fewer, a sample may well have two copies of allele 1 at them all


def read(path: Path) -> Panel:
    return labelled(path, read_samples(path.with_suffix(".fam")), read_markers(path.with_suffix(".bim"))[1])


def labelled(path: Path, people: People, markers: list[Marker]) -> Panel:
    _check(path, len(people.samples), len(markers))
    slabs = partial(_slabs, path, len(people.samples), markers)
    return replace(people.with_slabs(slabs(with_calls=True)), unread=slabs(with_calls=False))


@dataclass(frozen=True)
class Rows:
    """The `RowReader` of a .bed."""

    path: Path

    def __call__(self, offsets: NDArray[np.int64], top: int, samples: int) -> Packed:
        return read_calls(self.path, offsets + top // 4, row_bytes(samples))


def read_calls(path: Path, offsets: NDArray[np.int64], size: int) -> Packed:
    """A row of `size` bytes from each offset, in kinmul's codes."""
    try:
        with path.open("rb", buffering=0) as file:
            calls = read_rows(file, offsets, size)
    except EOFError:
        raise bad_file(path, "was truncated while it was being read") from None
    except OSError as error:
        raise bad_file(path, f"cannot be read ({error.strerror})") from error
    _recode(calls)
    return calls


def _check(path: Path, samples: int, markers: int) -> None:
    with path.open("rb") as file:
        if file.read(len(MAGIC)) != MAGIC:
            raise bad_file(path, "is not a variant-major PLINK .bed file; write it again with --make-bed")
    size, expected = path.stat().st_size, len(MAGIC) + markers * row_bytes(samples)
    if size != expected:
        raise bad_file(
            path,
            f"has {size:,} bytes, but {samples:,} samples and {markers:,} markers take {expected:,}; "
            "one of its three files is truncated or belongs to another cohort",
        )


def _slabs(
    path: Path, samples: int, markers: list[Marker], *, with_calls: bool
) -> Generator[Slab, None, None]:
    """Any two bits are a call, so only the filler in each marker's last byte can be wrong."""
    width = row_bytes(samples)
    step, reader = (
        slab_markers(width) if with_calls else _UNREAD_STEP,
        Rows(path.absolute()),
    )

    def read_slab(start: int) -> Slab:
        some = markers[start : start + step]
        offsets = len(MAGIC) + np.arange(start, start + len(some)) * width
        calls = np.empty((len(some), 0), np.uint8)
        if with_calls:
            calls = read_calls(path, offsets[:1], len(some) * width).reshape(len(some), width)
        if samples % 4:
            last_bytes = calls[:, -1] if with_calls else read_calls(path, offsets + width - 1, 1)
            if np.ptp(last_bytes >> 2 * (samples % 4)):
                raise bad_file(path, f"has calls for more than the {samples:,} samples that its .fam lists")
        excluded = [row for row, each in enumerate(some) if each.position < 0]
        return Slab(some, calls, dict.fromkeys(excluded, "negative_position"), (reader, offsets))

    threads = threads_for(2 * slab_markers(width) * width)
    yield from in_order(read_slab, range(0, len(markers), step), threads)
    if len(markers) >= _TELLING_MARKERS:
        _refuse_padding(path, samples, len(markers))


def _refuse_padding(path: Path, samples: int, markers: int) -> None:
    """Zeros fill up each marker's last byte, so a .fam with up to three lines too many fits the file's size.

    Zeros also stand for two copies of allele 1, so they are believed if an earlier sample has nothing else.
    """
    width = row_bytes(samples)
    bits, step = np.zeros(width, np.uint8), 1 + _PADDING_BYTES // width  # the bits that any marker has set
    for start in range(0, markers, step):
        offset, size = np.array([len(MAGIC) + start * width]), min(step, markers - start) * width
        bits |= np.bitwise_or.reduce(read_calls(path, offset, size).reshape(-1, width) ^ _TWOS, axis=0)
        if bits[-1] >> 2 * ((samples - 1) % 4) & 3:  # the last sample is real, as it shows at once if it is
            return
    blank = unpack(bits[None], samples)[0] == 0
    first = int(blank.argmax())
    if blank[first:].all() and row_bytes(first) == len(bits):
        raise bad_file(
            path,
            f"seems to have calls for only {first:,} of the {samples:,} samples that its .fam lists; remove "
            "the heading or other stray line from the .fam. If the last sample truly has two copies of "
            "allele 1 at every marker, convert the files with `plink2 --make-pgen`",
        )


def _recode(calls: Packed) -> None:
    """PLINK's 0, 1, 2 and 3 stand for two copies of allele 1, a missing call, one copy and none."""
    flat = calls.reshape(-1)
    if library.usable():
        library.call("recode_bed", flat, len(flat))
        return
    words = flat[: len(flat) // 8 * 8].view(np.uint64)
    parts: list[NDArray[np.integer]] = np.array_split(words, 1 + len(words) // 32768)  # each fits the cache
    for part in [*parts, flat[8 * len(words) :]]:
        low = int.from_bytes(bytes([LOW_BITS]) * part.itemsize)
        part ^= (part >> 1) & low
        part ^= low << 1
