"""Indexing a dense result like a numpy array, while fetching only the tiles that the index touches."""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import count, product
from typing import Generic, Self, TypeVar, overload

import numpy as np
from numpy.typing import DTypeLike, NDArray

from kinmul.client.tiles.indexing import EntryIndex, TableIndex, by_band, split_index
from kinmul.client.tiles.stored import StoredResult
from kinmul.client.transport.service import ServiceConnection
from kinmul.client.transport.transfer import Progress
from kinmul.data.threads import in_order
from kinmul.protocol import models

R = TypeVar("R")
S = TypeVar("S", bound=np.generic)  # the type of an entry

Bands = tuple[int, int]  # of rows and of columns, as the reader sees the table

KEPT_BYTES = 256 << 20


class TiledMatrix(StoredResult, Generic[S]):
    """What tables and relationship matrices have in common."""

    dtype: np.dtype[S]
    ndim = 2

    def __init__(self, service: ServiceConnection, manifest: models.Manifest) -> None:
        super().__init__(service, manifest)
        # The tiles of recent partial reads, so that reading row by row fetches each tile once.
        self._kept: dict[int, NDArray[S]] = {}
        self._keeping = threading.Lock()

    def __reduce__(self) -> tuple[type[Self], tuple[ServiceConnection, models.Manifest]]:
        return type(self), (self._service, self._manifest)

    def __len__(self) -> int:
        return self.shape[0]

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[np.generic]:
        return np.asarray(self[:], dtype)

    @overload
    def __getitem__(self, index: EntryIndex) -> S: ...  # type: ignore[overload-overlap]

    @overload
    def __getitem__(self, index: TableIndex) -> NDArray[S]: ...

    def __getitem__(self, index: TableIndex) -> NDArray[S] | S:
        rows, columns, pointwise = split_index(index, self.shape)
        if pointwise:
            rows, columns = np.broadcast_arrays(rows, columns)
            return self._points(rows.ravel(), columns.ravel()).reshape(rows.shape)[()]
        return self._grid(rows.ravel(), columns.ravel()).reshape(rows.shape + columns.shape)

    @property
    def tile_shape(self) -> tuple[int, int]:
        """The rows and columns of one tile, which is the least that a read fetches."""
        height, width = self.outline.chunk_shape
        return (width, height) if self.outline.transposed else (height, width)

    chunk_shape = tile_shape  # Zarr's word for it

    @property
    def bands(self) -> list[Bands]:
        """The row band and column band of every tile."""
        down, across = (-(-size // step) for size, step in zip(self.shape, self.tile_shape, strict=True))
        return list(product(range(down), range(across)))

    def locate(self, bands: Bands) -> tuple[int, bool]:
        """The number of the stored tile that holds these bands, and whether it holds them transposed."""
        row, column = bands[::-1] if self.outline.transposed else bands
        mirrored = self.outline.symmetric and row > column
        if mirrored:
            row, column = column, row
        return row * self.outline.grid[1] + column, mirrored != self.outline.transposed

    def places(self, wanted: Iterable[Bands]) -> dict[int, list[Bands]]:
        """Groups `wanted` by stored tile, so that a tile on both sides of the diagonal is fetched once."""
        places = defaultdict(list)
        for bands in wanted:
            places[self.locate(bands)[0]].append(bands)
        return places

    def each_block(
        self, use: Callable[[int, int, NDArray[S]], R], progress: Progress | None = None
    ) -> Iterator[R]:
        """Reads the whole table block by block, and yields what `use` returns for each.

        Args:
            use: Is called on several threads with a block's first row, its first column and its entries.
            progress: Is called with the number of tiles read, and their total.
        """
        height, width = self.tile_shape
        return self._visit(
            self.bands, lambda at, entries: use(at[0] * height, at[1] * width, entries), progress
        )

    def _each_block_in_order(
        self, use: Callable[[int, int, NDArray[S]], R], progress: Progress | None
    ) -> Iterator[R]:
        """As `each_block`, row by row. Up to half of a symmetric table's stored bytes wait in memory."""
        places, (height, width) = self.places(self.bands), self.tile_shape
        fetched, waiting = self._stored(list(places)), dict[int, bytes]()

        def tiles() -> Iterator[tuple[Bands, bytes]]:
            for bands in self.bands:
                number = self.locate(bands)[0]
                if bands == places[number][0]:
                    waiting[number] = next(fetched)[1]
                    if progress:
                        progress(next(counted), len(places))
                yield bands, waiting.pop(number) if bands == places[number][-1] else waiting[number]

        def serve(tile: tuple[Bands, bytes]) -> R:
            bands, data = tile
            return use(bands[0] * height, bands[1] * width, self._orient(bands, self._expand(data)))

        counted = count(1)
        return in_order(serve, tiles(), self._threads)

    def _expand(self, data: bytes) -> NDArray[S]:
        """The entries of a stored tile."""
        raise NotImplementedError

    def _grid(self, rows: NDArray[np.intp], columns: NDArray[np.intp]) -> NDArray[S]:
        out = np.empty((len(rows), len(columns)), self.dtype)
        down, across = by_band(rows, self.tile_shape[0]), by_band(columns, self.tile_shape[1])

        def place(bands: Bands, entries: NDArray[S]) -> None:
            (to_rows, from_rows), (to_columns, from_columns) = down[bands[0]], across[bands[1]]
            sliced = isinstance(to_rows, slice) or isinstance(to_columns, slice)
            to = (to_rows, to_columns) if sliced else np.ix_(np.asarray(to_rows), np.asarray(to_columns))
            out[to] = entries[from_rows][:, from_columns]

        list(self._visit(product(down, across), place, keep=out.shape != self.shape))
        return out

    def _points(self, rows: NDArray[np.intp], columns: NDArray[np.intp]) -> NDArray[S]:
        out = np.empty(len(rows), self.dtype)
        (height, width), across = self.tile_shape, self.shape[1]
        groups = by_band(rows // height * across + columns // width, 1)

        def place(bands: Bands, entries: NDArray[S]) -> None:
            to, _ = groups[bands[0] * across + bands[1]]
            out[to] = entries[rows[to] % height, columns[to] % width]

        list(self._visit((divmod(group, across) for group in groups), place, keep=True))
        return out

    def _visit(
        self,
        wanted: Iterable[Bands],
        use: Callable[[Bands, NDArray[S]], R],
        progress: Progress | None = None,
        *,
        keep: bool = False,
    ) -> Iterator[R]:
        places = self.places(wanted)

        def serve(number: int, entries: NDArray[S]) -> list[R]:
            return [use(bands, self._orient(bands, entries)) for bands in places[number]]

        def expand(number: int, data: bytes) -> list[R]:
            entries = self._expand(data)
            if keep:
                self._keep(number, entries)
            return serve(number, entries)

        absent = []
        for number in places:
            if (entries := self._kept.get(number)) is None:
                absent.append(number)
            else:
                yield from serve(number, entries)
        for results in self.each_tile(absent, expand, progress):
            yield from results

    def _orient(self, bands: Bands, stored: NDArray[S]) -> NDArray[S]:
        """Transposes a stored tile if need be, and cuts off the zeros that pad it at the table's edge."""
        entries = stored.T if self.locate(bands)[1] else stored
        height, width = self.tile_shape
        return entries[: self.shape[0] - bands[0] * height, : self.shape[1] - bands[1] * width]

    def _keep(self, number: int, entries: NDArray[S]) -> None:
        with self._keeping:
            self._kept[number] = entries
            while len(self._kept) * entries.nbytes > KEPT_BYTES:
                del self._kept[next(iter(self._kept))]
