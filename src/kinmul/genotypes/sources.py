"""From whatever a researcher holds to validated, packed rows."""

import os
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import numpy as np

from kinmul.errors import Refused
from kinmul.genotypes.chunks import MAX_MARKERS, chunk_rows
from kinmul.genotypes.formats import bed
from kinmul.genotypes.formats.arrays import ArrayRows, NpyFile
from kinmul.genotypes.formats.panel import bad_file
from kinmul.genotypes.labels import Labels, Marker
from kinmul.genotypes.packing import MISSING, count_missing, unpack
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
            raise Refused("bad-input", f"{self.name} is empty: it has {size}")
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


def open_source(source: Any, *, missing: Missing = "refuse") -> Source:
    """`source` is a path, or anything with .shape and row slices. A Source is returned as it is."""
    if isinstance(source, Source):
        return source
    if not isinstance(source, str | os.PathLike):
        return _open_array(source if hasattr(source, "shape") else _as_array(source), "the array", missing)
    path = Path(source)
    if path.suffix in (".bim", ".fam"):
        path = path.with_suffix(".bed")
    elif not path.exists() and Path(f"{path}.bed").exists():
        path = Path(f"{path}.bed")
    if not path.is_file():
        raise bad_file(path, "no such file")
    if path.suffix == ".npy":
        return _open_array(NpyFile(path), str(path), missing, (path.name,))
    if path.suffix != ".bed":
        raise bad_file(path, "is of no format that kinmul reads")
    panel = bed.read(path)
    markers: list[Marker] = []

    def calls() -> Iterator[Packed]:
        for slab in panel.slabs:
            markers.extend(slab.markers)
            yield slab.calls

    tiles = Tiles(calls(), len(panel.samples))
    return Source(
        name=str(path),
        samples=tiles.samples,
        markers=tiles.markers,
        read=tiles.packed,
        missing=missing,
        labels=Labels(panel.samples, panel.families, markers),
        files=(path.name,),
    )


def _as_array(rows: Any) -> np.ndarray:
    try:
        return np.asarray(rows)
    except ValueError as error:
        raise Refused(
            "bad-input", f"a cohort is a path or a matrix of samples by markers: {error}"
        ) from error


def _open_array(array: Any, name: str, missing: Missing, files: tuple[str, ...] = ()) -> Source:
    rows = ArrayRows(array, name)
    return Source(
        name=name, samples=rows.samples, markers=rows.markers, read=rows.packed, missing=missing, files=files
    )
