"""Indexing a dense result like a numpy array, while fetching only the tiles that the index touches."""

import threading
from collections.abc import Callable, Iterable, Iterator
from itertools import product
from typing import Generic, Self, TypeVar, overload

import numpy as np
from numpy.typing import DTypeLike, NDArray

from kinmul.client.tiles.indexing import EntryIndex, TableIndex, by_band, split_index
from kinmul.client.tiles.stored import StoredResult
from kinmul.client.tiles.tiling import Bands, Tiling
from kinmul.client.transport.service import ServiceConnection
from kinmul.client.transport.transfer import Progress
from kinmul.protocol import models

R = TypeVar("R")
S = TypeVar("S", bound=np.generic)  # the type of an entry

KEPT_BYTES = 256 << 20


class TiledMatrix(StoredResult, Tiling, Generic[S]):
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

    def each_block(
        self, use: Callable[[int, int, NDArray[S]], R], progress: Progress | None = None
    ) -> Iterator[R]:
        """Reads the whole table block by block, and yields what `use` returns for each.

        Args:
            use: Is called on several threads with a block's first row, its first column and its entries.
                The entries are read-only, so copy them to change them.
            progress: Is called with the number of tiles read, and their total.
        """
        height, width = self.tile_shape
        return self._visit(
            self.bands, lambda at, entries: use(at[0] * height, at[1] * width, entries), progress
        )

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
            entries.flags.writeable = False  # its mirror image and later reads get the same memory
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
