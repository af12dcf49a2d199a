"""The relationships between the samples of two cohorts, whole or sparse."""

import json
import os
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import storage, undefined
from kinmul.analyses.grm import RELATIONSHIP
from kinmul.client import facts, undefined_notes
from kinmul.client.export import lines, npy
from kinmul.client.export.destinations import check_destination, check_text, open_text, sidecar, together
from kinmul.client.export.lines import Column
from kinmul.client.results import grm
from kinmul.client.tiles import records
from kinmul.client.tiles.tiled import TiledMatrix
from kinmul.client.transport.transfer import Progress
from kinmul.data.labels import SourceLabels

if TYPE_CHECKING:
    import pandas

Floats = NDArray[np.float64]


class _Between(grm._Described):
    def __repr__(self) -> str:
        return f"<kinmul.{type(self).__name__} of job {self.outline.job}: {facts.extent(self.shape)} samples>"

    def describe(self) -> str:
        """Says which matrix this is, since they are easily mistaken for each other."""
        cutoff = self.outline.minimum
        return grm.statement(self) + ("" if cutoff is None else f" It has the entries from {cutoff:g} up.")

    def undefined_entries(self) -> NDArray[np.int64]:
        """Returns, for each sample of A and then of B, with how many of the others it shares no called
        marker.
        """
        if self._undefined is None and grm._has_missing(self):
            self._read_all()
        return np.zeros(sum(self.shape), np.int64) if self._undefined is None else self._undefined.copy()

    def _read_all(self) -> None:
        raise NotImplementedError

    @property
    def _named(self) -> SourceLabels:
        return undefined_notes.stacked(self.ids, self.shape)

    def _warnings_of_entries(self) -> list[str]:
        counts, sparse = self.undefined_entries(), self.outline.minimum is not None
        return undefined_notes.describe_between(counts, self._named, sparse=sparse) if counts.any() else []

    def _notes(self) -> dict[str, object]:
        return grm._notes(self, self.outline.minimum)


class CrossMatrix(_Between, TiledMatrix[np.float64]):
    """The relationships of A's samples, as rows, with B's. It is indexed like a numpy array."""

    dtype = np.dtype(np.float64)

    def to_numpy(self) -> Floats:
        """Downloads the whole matrix."""
        matrix = np.empty(self.shape)
        self._fill(matrix.__setitem__, None)
        self._warn()
        return matrix

    def to_pandas(self) -> "pandas.DataFrame":
        """The whole matrix, labelled by IID, or by FID and IID where an IID repeats. It needs pandas."""
        import pandas

        return pandas.DataFrame(self.to_numpy(), *(grm.frame_labels(self, side) for side in (0, 1)))

    def save(self, path: str | os.PathLike[str], progress: Progress | None = None) -> None:
        """Downloads the matrix as float64. The file gets its name only once all of it is on the disk.

        Args:
            path: A name that ends in .zarr or .npy. The latter's labels and provenance go to NAME.npy.json.
            progress: Is called with the number of tiles read, and their total.
        """
        check_destination(path := Path(path))
        ids = {f"{axis}_{kind}" for axis in ("row", "column") for kind in ("samples", "families")}
        notes: dict[str, Any] = {
            **self._notes(),
            **self.labelled.model_dump(include=ids),
            "provenance": self.provenance,
        }
        if path.suffix == ".npy":
            with together(path, sidecar(path)) as (draft, told):
                self._fill(npy.mapped(draft, self.shape, self.dtype).__setitem__, progress)
                told.write_text(json.dumps(notes, indent=1))
        else:
            import zarr  # which takes a while

            with together(path) as (draft,):
                how: dict[str, Any] = {
                    "chunks": self.tile_shape,
                    "dimension_names": ("row", "column"),
                    "attributes": notes,
                }
                array = zarr.create_array(draft, shape=self.shape, dtype="<f8", fill_value=np.nan, **how)
                self._fill(array.__setitem__, progress)
        self._warn()

    def _fill(self, put: Callable[[Any, Floats], object], progress: Progress | None) -> None:
        """Puts each block at its rows and columns, and counts the NaN on its way."""

        def place(top: int, left: int, block: Floats) -> NDArray[np.void]:
            put(np.s_[top : top + len(block), left : left + block.shape[1]], block)
            columns = range(self.shape[0] + left, self.shape[0] + left + block.shape[1])
            return undefined.in_tile(np.isnan(block), range(top, top + len(block)), columns)

        counts = np.zeros(sum(self.shape), np.int64)
        for found in self.each_block(place, progress):
            counts[found["sample"]] += found["entries"]
        self._undefined = counts

    def _read_all(self) -> None:
        self._fill(lambda *_: None, None)

    def _grid(self, rows: NDArray[np.intp], columns: NDArray[np.intp]) -> Floats:
        return self._warn_of_nan(super()._grid(rows, columns))

    def _points(self, rows: NDArray[np.intp], columns: NDArray[np.intp]) -> Floats:
        return self._warn_of_nan(super()._points(rows, columns))

    def _expand(self, data: bytes) -> Floats:
        return np.asarray(np.frombuffer(storage.expand(data), "<f8").reshape(-1, *self.tile_shape)[0])


class SparseCrossMatrix(_Between):
    """The relationships between two cohorts that reach a cutoff. No others were stored."""

    def read(self, progress: Progress | None = None) -> NDArray[np.void]:
        """Downloads (row, column, markers, value) records, ordered by their samples of A and then of B.

        Args:
            progress: Is called with the number of tiles read, and their total.
        """
        entries = records.in_order(np.concatenate([np.empty(0, RELATIONSHIP), *self._parts(progress)]))
        self._warn()
        return entries

    def to_pandas(self) -> "pandas.DataFrame":
        """The columns that `save` writes, as a DataFrame. It needs pandas."""
        import pandas

        entries = self.read()
        first, second = self.identities(entries["row"].tolist(), entries["column"].tolist())
        return pandas.DataFrame(
            {**first, **second, "NSNP": entries["markers"], "RELATIONSHIP": entries["value"]}
        )

    def save(self, path: str | os.PathLike[str], progress: Progress | None = None) -> None:
        """Writes a line for each entry, with its samples' IDs, its number of markers and its value.

        Args:
            path: The tab-separated file to write. The provenance goes to the same name with .json added.
            progress: Is called with the number of tiles read, and their total.
        """

        def fields(some: NDArray[np.void]) -> list[Column]:
            return [Column(some["markers"]), Column(some["value"], digits=9)]

        check_text(path := Path(path))
        with together(path, sidecar(path)) as (draft, notes), open_text(draft) as file:
            file.buffer.write(f"#{self.id_columns([], [])[0]}\tNSNP\tRELATIONSHIP\n".encode())
            file.buffer.writelines(
                text for _, text in lines.of_pairs(self, self._parts(progress), fields, path.parent)
            )
            notes.write_text(json.dumps({**self._notes(), "provenance": self.provenance}, indent=1))
        self._warn()

    def _read_all(self) -> None:
        deque(self._parts(None), maxlen=0)

    def _parts(self, progress: Progress | None) -> Iterator[NDArray[np.void]]:
        counts = np.zeros(sum(self.shape), np.int64)
        for entries, found in self._each_part(RELATIONSHIP, undefined.UNDEFINED, progress=progress):
            samples = found["sample"]
            np.add.at(counts, np.where(samples < 0, self.shape[0] + ~samples, samples), found["entries"])
            yield entries
        self._undefined = counts
