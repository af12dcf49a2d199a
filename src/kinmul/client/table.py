"""A finished product, read lazily and indexed like a numpy array."""

import os
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import product
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from kinmul import wire
from kinmul.client import facts
from kinmul.client.indexing import by_band, split_index
from kinmul.client.service import Service
from kinmul.client.stored import Stored
from kinmul.client.transfer import Progress
from kinmul.genotypes.tables import expand_chunk

if TYPE_CHECKING:
    import xarray
    import zarr

R = TypeVar("R")

Entries = NDArray[np.int32]
Bands = tuple[int, int]  # of rows and of columns, as the reader sees the table

ENTRY = np.dtype([("row", "<i4"), ("column", "<i4"), ("value", "<i4")])
CORNER = 6  # rows and columns that a notebook shows
KEPT_BYTES = 256 << 20


class Table(Stored):
    """A·Bᵀ. Only the chunks that an index touches are fetched, and each is checked against its hash."""

    dtype = np.dtype(np.int32)
    ndim = 2

    def __init__(self, service: Service, manifest: wire.Manifest) -> None:
        super().__init__(service, manifest)
        # The chunks of recent partial reads, so that reading row by row fetches each chunk once.
        self._kept: dict[int, Entries] = {}
        self._keeping = threading.Lock()

    def __reduce__(self) -> tuple:
        return Table, (self._service, self.manifest)

    def __repr__(self) -> str:
        return f"<kinmul.Table of job {self.manifest.job}: {self.shape[0]:,} x {self.shape[1]:,} int32>"

    def _repr_html_(self) -> str:
        corner = self[:CORNER, :CORNER]
        return facts.html(facts.of_result(self.manifest, self.shape)) + facts.corner_html(
            corner, self.row_samples, self.column_samples
        )

    def __len__(self) -> int:
        return self.shape[0]

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray:
        return np.asarray(self[:], dtype)

    def __getitem__(self, index: Any) -> Any:
        rows, columns, pointwise = split_index(index, self.shape)
        if pointwise:
            rows, columns = np.broadcast_arrays(rows, columns)
            return self._points(rows.ravel(), columns.ravel()).reshape(rows.shape)[()]
        return self._grid(rows.ravel(), columns.ravel()).reshape(rows.shape + columns.shape)

    @property
    def chunk_shape(self) -> tuple[int, int]:
        height, width = self.manifest.chunk_shape
        return (width, height) if self.manifest.transposed else (height, width)

    @property
    def bands(self) -> list[Bands]:
        down, across = (-(-size // step) for size, step in zip(self.shape, self.chunk_shape, strict=True))
        return list(product(range(down), range(across)))

    def locate(self, bands: Bands) -> tuple[int, bool]:
        """The number of the stored chunk that holds these bands, and whether it holds them transposed."""
        row, column = bands[::-1] if self.manifest.transposed else bands
        mirrored = self.manifest.symmetric and row > column
        if mirrored:
            row, column = column, row
        return row * self.manifest.grid[1] + column, mirrored != self.manifest.transposed

    def places(self, wanted: Iterable[Bands]) -> dict[int, list[Bands]]:
        """By stored chunk, so that one which is wanted on both sides of the diagonal is fetched once."""
        places = defaultdict(list)
        for bands in wanted:
            places[self.locate(bands)[0]].append(bands)
        return places

    def each_block(
        self, use: Callable[[int, int, Entries], R], progress: Progress | None = None
    ) -> Iterator[R]:
        """`use(top, left, entries)` of blocks that tile the table, called on several threads."""
        height, width = self.chunk_shape
        return self._visit(
            self.bands, lambda at, entries: use(at[0] * height, at[1] * width, entries), progress
        )

    def above(self, threshold: float, progress: Progress | None = None) -> NDArray:
        """(row, column, value) records of the entries greater than `threshold`, ordered by row and column."""

        def select(top: int, left: int, entries: Entries) -> NDArray:
            rows, columns = np.nonzero(entries > threshold)
            return np.rec.fromarrays([rows + top, columns + left, entries[rows, columns]], dtype=ENTRY)

        found = np.concatenate(list(self.each_block(select, progress)))
        return found[np.lexsort((found["column"], found["row"]))]

    def save(self, path: str | os.PathLike, progress: Progress | None = None) -> None:
        """Downloads it as .zarr or .npy. Nothing bears that name until all of it is on the disk."""
        from kinmul.client.export import save

        save(self, Path(path), progress)

    def to_zarr(self) -> "zarr.Array":
        """A lazy view, which checks hashes too."""
        from kinmul.client.zarr_store import open_zarr

        return open_zarr(self)

    def to_xarray(self, chunks: Any = None) -> "xarray.DataArray":
        """A lazy view whose `row` and `column` are sample IDs. With `chunks={}` it is a Dask array."""
        from kinmul.client.zarr_store import open_xarray

        return open_xarray(self, chunks)

    def _grid(self, rows: NDArray, columns: NDArray) -> Entries:
        out = np.empty((len(rows), len(columns)), np.int32)
        down, across = by_band(rows, self.chunk_shape[0]), by_band(columns, self.chunk_shape[1])

        def place(bands: Bands, entries: Entries) -> None:
            (to_rows, from_rows), (to_columns, from_columns) = down[bands[0]], across[bands[1]]
            sliced = isinstance(to_rows, slice) or isinstance(to_columns, slice)
            to = (to_rows, to_columns) if sliced else np.ix_(np.asarray(to_rows), np.asarray(to_columns))
            out[to] = entries[from_rows][:, from_columns]

        list(self._visit(product(down, across), place, keep=out.shape != self.shape))
        return out

    def _points(self, rows: NDArray, columns: NDArray) -> Entries:
        out = np.empty(len(rows), np.int32)
        (height, width), across = self.chunk_shape, self.shape[1]
        groups = by_band(rows // height * across + columns // width, 1)

        def place(bands: Bands, entries: Entries) -> None:
            to, _ = groups[bands[0] * across + bands[1]]
            out[to] = entries[rows[to] % height, columns[to] % width]

        list(self._visit((divmod(group, across) for group in groups), place, keep=True))
        return out

    def _visit(
        self,
        wanted: Iterable[Bands],
        use: Callable[[Bands, Entries], R],
        progress: Progress | None = None,
        *,
        keep: bool = False,
    ) -> Iterator[R]:
        places = self.places(wanted)

        def serve(number: int, entries: Entries) -> list[R]:
            return [use(bands, self._orient(bands, entries)) for bands in places[number]]

        def expand(number: int, data: bytes) -> list[R]:
            entries = expand_chunk(data, self.manifest.chunk_shape)
            if keep:
                self._keep(number, entries)
            return serve(number, entries)

        absent = []
        for number in places:
            if (entries := self._kept.get(number)) is None:
                absent.append(number)
            else:
                yield from serve(number, entries)
        for results in self.each_chunk(absent, expand, progress):
            yield from results

    def _orient(self, bands: Bands, stored: Entries) -> Entries:
        """The right way round, and without the zeros that fill a chunk at the table's edge."""
        entries = stored.T if self.locate(bands)[1] else stored
        height, width = self.chunk_shape
        return entries[: self.shape[0] - bands[0] * height, : self.shape[1] - bands[1] * width]

    def _keep(self, number: int, entries: Entries) -> None:
        with self._keeping:
            self._kept[number] = entries
            while len(self._kept) * entries.nbytes > KEPT_BYTES:
                del self._kept[next(iter(self._kept))]
