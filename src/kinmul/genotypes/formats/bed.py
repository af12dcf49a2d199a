"""PLINK 1: .bed, .bim and .fam. The calls are already two bits each, so they are never widened."""

import sys
from collections.abc import Generator, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.genotypes.chunks import row_bytes
from kinmul.genotypes.formats.panel import Panel, Slab, bad_file, read_lines, slab_markers
from kinmul.genotypes.labels import Marker
from kinmul.genotypes.packing import LOW_BITS
from kinmul.kernel import Packed

MAGIC = b"\x6c\x1b\x01"


def read(path: Path) -> Panel:
    families, samples = _read_fam(path.with_suffix(".fam"))
    markers = _read_bim(path.with_suffix(".bim"))
    _check(path, len(samples), len(markers))
    return Panel(samples, families, _slabs(path, len(samples), markers))


def _read_fam(path: Path) -> tuple[list[str], list[str]]:
    """Family IDs and sample IDs. Further phenotypes may follow the sixth column."""
    rows = [fields[:2] for _, fields in _columns(path, range(6, sys.maxsize))]
    return [row[0] for row in rows], [row[1] for row in rows]


def _read_bim(path: Path) -> list[Marker]:
    """The column of centimorgans may be left out."""
    return [
        Marker(name, chromosome, _position(position, path, line), first, second)
        for line, (chromosome, name, *_, position, first, second) in _columns(path, range(5, 7))
    ]


def _position(text: str, path: Path, line: int) -> int:
    if not (text.isascii() and text.removeprefix("-").isdigit() and len(text) < 19):
        raise bad_file(path, f"line {line:,} has the position {text[:40]!r}, which is not a count of bases")
    return int(text)


def _columns(path: Path, allowed: range) -> Iterator[tuple[int, list[str]]]:
    """Every line must have as many as the first, or two that had run together would pass for one."""
    line = width = 0
    for line, fields in read_lines(path):
        width = width or (len(fields) if len(fields) in allowed else 6)
        if len(fields) != width:
            raise bad_file(path, f"line {line:,} has {len(fields)} columns where {width} belong")
        yield line, fields
    if not line:
        raise bad_file(path, "is empty")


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
    with path.open("rb") as file:
        file.seek(len(MAGIC))
        for start in range(0, len(markers), step):
            some = markers[start : start + step]
            calls = np.empty((len(some), width), np.uint8)
            if file.readinto(calls.data) != calls.size:
                raise bad_file(path, "was truncated while it was being read")
            if samples % 4 and np.ptp(calls[:, -1] >> 2 * (samples % 4)):
                raise bad_file(path, f"has calls for more than the {samples:,} samples that its .fam lists")
            _recode(calls)
            yield Slab(
                some, calls, {row: "negative_position" for row, each in enumerate(some) if each.position < 0}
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
