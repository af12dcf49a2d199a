"""The types and helpers that all readers of marker-by-marker files share."""

from collections.abc import Callable, Generator, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import repeat
from pathlib import Path
from typing import Literal, get_args

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.labels import Marker, is_utf8
from kinmul.errors import Refused

SLAB_BYTES = 4 << 20

NO_MARKERS = "has no markers, as a failed step may leave it; make it again, or leave it out"

# Why a marker's calls cannot be written as 0, 1 or 2 copies of one allele, or are not to be read:
# in PLINK, a negative position excludes a marker.
Flaw = Literal["multi_allelic", "fractional", "polyploid", "unscaled", "without_calls", "negative_position"]
# Reads the rows at some places of one file: from a sample on, which is a multiple of four, so many samples.
RowReader = Callable[[NDArray[np.int64], int, int], Packed]


@dataclass(frozen=True)
class Slab:
    """Some consecutive markers."""

    markers: list[Marker]
    calls: Packed  # one row a marker
    flaws: dict[int, Flaw] = field(default_factory=dict)  # by row; those rows hold nothing of use
    place: tuple[RowReader, NDArray[np.int64]] | None = None  # how to read the rows again, and where each is

    def take(self, rows: Sequence[int]) -> "Slab":
        flaws = {new: self.flaws[old] for new, old in enumerate(rows) if old in self.flaws}
        place = self.place and (self.place[0], self.place[1][list(rows)])
        return Slab([self.markers[row] for row in rows], self.calls[list(rows)], flaws, place)


@dataclass(frozen=True)
class Panel:
    """One file, to be read once from its first marker to its last."""

    samples: list[str]
    families: list[str] | None
    slabs: Generator[Slab, None, None]
    pedigree: str | None = None  # as in `SourceLabels`
    sids: list[str] | None = None  # likewise
    # Of a .bed, in place of `slabs`: the same markers and places, checked alike, but without their calls.
    unread: Generator[Slab, None, None] | None = None


def unusable(report: dict[str, int]) -> int:
    """How many markers --drop-unusable left out."""
    return sum(report.get(f"dropped_{flaw}", 0) for flaw in get_args(Flaw) if flaw != "negative_position")


def markers_from(*columns: Iterable[object]) -> list[Marker]:
    """Makes markers from a column for each field, at half the cost of calling `Marker` for each."""
    return list(map(tuple.__new__, repeat(Marker), zip(*columns, strict=True)))


def slab_markers(bytes_a_marker: int) -> int:
    """A power of two, so that transposing works on whole words."""
    return 4 << min(4096, max(1, SLAB_BYTES // (4 * bytes_a_marker))).bit_length() - 1


def bad_file(path: Path | str, why: str) -> Refused:
    return Refused("bad-input", f"{path}: {why}")


def check_name(path: Path) -> None:
    """An input's name, without its folders, goes into the provenance."""
    if not is_utf8(path.name):
        raise bad_file(ascii(str(path)), "its name is not UTF-8; rename it")
