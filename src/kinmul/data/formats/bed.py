"""PLINK 1: .bed, .bim and .fam. The calls are already two bits each, so they are never widened."""

from collections.abc import Generator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.formats.marker_lists import read_markers
from kinmul.data.formats.sample_lists import read_samples
from kinmul.data.labels import Marker
from kinmul.data.packing import LOW_BITS, unpack
from kinmul.data.panel import Panel, Slab, bad_file, slab_markers

MAGIC = b"\x6c\x1b\x01"
_TELLING_MARKERS = 20  # with fewer, a sample may well have two copies of allele 1 at them all


def read(path: Path) -> Panel:
    families, samples = read_samples(path.with_suffix(".fam"))
    return labelled(path, samples, families, read_markers(path.with_suffix(".bim"))[1])


def labelled(path: Path, samples: list[str], families: list[str] | None, markers: list[Marker]) -> Panel:
    _check(path, len(samples), len(markers))
    return Panel(samples, families, _slabs(path, len(samples), markers))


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


def _slabs(path: Path, samples: int, markers: list[Marker]) -> Generator[Slab, None, None]:
    width = row_bytes(samples)
    step = slab_markers(width)
    bits = np.zeros(width, np.uint8)  # those that are set at any marker
    with path.open("rb") as file:
        file.seek(len(MAGIC))
        for start in range(0, len(markers), step):
            some = markers[start : start + step]
            calls = np.empty((len(some), width), np.uint8)
            if file.readinto(calls.data) != calls.size:
                raise bad_file(path, "was truncated while it was being read")
            if samples % 4 and np.ptp(calls[:, -1] >> 2 * (samples % 4)):
                raise bad_file(path, f"has calls for more than the {samples:,} samples that its .fam lists")
            bits |= np.bitwise_or.reduce(calls, axis=0)
            _recode(calls)
            yield Slab(
                some, calls, {row: "negative_position" for row, each in enumerate(some) if each.position < 0}
            )
    if len(markers) >= _TELLING_MARKERS:
        _refuse_padding(path, samples, bits)


def _refuse_padding(path: Path, samples: int, bits: Packed) -> None:
    """Zeros fill up each marker's last byte, so a .fam with up to three lines too many fits the file's size.

    Zeros also stand for two copies of allele 1, so they are believed if an earlier sample has nothing else.
    """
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
    words = flat[: len(flat) // 8 * 8].view(np.uint64)
    parts: list[NDArray[np.integer]] = np.array_split(words, 1 + len(words) // 32768)  # each fits the cache
    for part in [*parts, flat[8 * len(words) :]]:
        low = int.from_bytes(bytes([LOW_BITS]) * part.itemsize)
        part ^= (part >> 1) & low
        part ^= low << 1
