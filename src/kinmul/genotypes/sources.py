"""From whatever a researcher holds to validated, packed rows."""

import os
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np

from kinmul.errors import Refused
from kinmul.genotypes import files
from kinmul.genotypes.chunks import MAX_MARKERS, chunk_rows
from kinmul.genotypes.formats import npy
from kinmul.genotypes.formats.arrays import ArrayRows
from kinmul.genotypes.labels import Labels
from kinmul.genotypes.packing import MISSING, count_missing, unpack
from kinmul.genotypes.selection import Names, Selection, read_panels
from kinmul.genotypes.tiles import Tiles
from kinmul.kernel import Packed

Missing = Literal["refuse", "pairwise"]


@dataclass(frozen=True, kw_only=True)
class Source:
    """A cohort on the researcher's machine. Any number of threads may read it at once."""

    name: str
    samples: int
    markers: int
    read: Callable[[int, int], Packed]  # like `packed`, but lets missing calls through
    missing: Missing = "refuse"
    labels: Labels = field(default_factory=Labels)
    files: tuple[str, ...] = ()  # their names, without folders
    report: dict[str, int] = field(default_factory=dict)  # what was left out or corrected, for the provenance

    def __post_init__(self) -> None:
        if self.missing not in ("refuse", "pairwise"):
            raise Refused("bad-input", f"missing is 'refuse' or 'pairwise', not {self.missing!r}")
        if not (self.samples and self.markers):
            size = f"{self.samples:,} samples and {self.markers:,} markers"
            left_out = f" ({describe(self.report)})" if self.report else ""
            raise Refused("bad-input", f"{self.name} is empty: it has {size}{left_out}")
        if self.markers > MAX_MARKERS:
            raise Refused(
                "bad-input",
                f"{self.name} has {self.markers:,} markers, and beyond {MAX_MARKERS:,} a table's entries "
                "could be too large for int32; split the markers and add up the tables",
            )

    def packed(self, lo: int, hi: int) -> Packed:
        """Samples lo to hi, or to the last."""
        rows = self.read(min(lo, self.samples), min(hi, self.samples))
        if self.missing == "refuse" and count_missing(rows, self.markers):
            raise self._refuse_missing()
        return rows

    def spans(self) -> Iterator[tuple[int, int]]:
        """(lo, hi) of each chunk."""
        step = chunk_rows(self.markers)
        return ((lo, min(lo + step, self.samples)) for lo in range(0, self.samples, step))

    def _refuse_missing(self) -> Refused:
        counts = {span: count_missing(self.read(*span), self.markers) for span in self.spans()}
        lo, hi = next(span for span, count in counts.items() if count)
        first = int((unpack(self.read(lo, hi), self.markers) == MISSING).argmax())
        row, column = divmod(lo * self.markers + first, self.markers)
        where = f"row {row}, column {column}"
        if self.labels.samples and self.labels.markers:
            where = f"sample {self.labels.samples[row]}, marker {self.labels.markers[column].name}"
        return Refused(
            "bad-input",
            f"{self.name} has {sum(counts.values()):,} missing calls, the first at {where}; impute them, "
            "or pass --missing pairwise to count over the markers called in both samples",
        )


def open_source(
    source: Any,
    *,
    missing: Missing = "refuse",
    keep: Names | None = None,
    extract: Names | None = None,
    drop_unusable: bool = False,
    autosomes: bool = False,
) -> Source:
    """Opens a path, a pattern or a list of paths, or anything with .shape and row slices.

    Several files hold the same samples at successive markers. `keep` lists the samples to use and `extract`
    the markers. `drop_unusable` leaves out the markers that are otherwise refused: multi-allelic, polyploid
    or with fractional dosages. `autosomes` leaves out X, Y and MT. A Source is returned as it is.

    A file that is stored marker by marker is read to its end here, into a scratch file.
    """
    selection = Selection(keep, extract, drop_unusable, autosomes)
    if isinstance(source, Source):
        selection.refuse_lists(source.name)
        return source
    locations = source if isinstance(source, list | tuple) else [source]
    if not (locations and all(isinstance(location, str | os.PathLike) for location in locations)):
        name = "the array"
        selection.refuse_lists(name)
        return _source(ArrayRows(_as_array(source), name), name=name, missing=missing)
    paths = files.find(locations)
    name = str(paths[0]) + (f" with {len(paths) - 1} more files" if paths[1:] else "")
    names = tuple(path.name for path in paths)
    if paths[0].suffix == ".npy":
        selection.refuse_lists(name)
        return _source(npy.read(paths, name), name=name, missing=missing, files=names)
    tiles, labels, report = read_panels(paths, selection)
    return _source(tiles, name=name, missing=missing, files=names, labels=labels, report=report)


def describe(report: dict[str, int]) -> str:
    return ", ".join(f"{what.replace('_', ' ')} {count:,}" for what, count in report.items())


def _source(rows: ArrayRows | Tiles, **facts: Any) -> Source:
    return Source(samples=rows.samples, markers=rows.markers, read=rows.packed, **facts)


def _as_array(rows: Any) -> Any:
    try:
        return rows if hasattr(rows, "shape") else np.asarray(rows)
    except ValueError as error:
        raise Refused(
            "bad-input", f"a cohort is a path or a matrix of samples by markers: {error}"
        ) from error
