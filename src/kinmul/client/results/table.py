"""A finished product, read lazily and indexed like a numpy array."""

import os
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.above import ENTRY, AboveReducer, least_above
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.storage import expand_records, expand_tile
from kinmul.client import facts
from kinmul.client.export.draft import drafting
from kinmul.client.results.sparse import as_asked
from kinmul.client.tiles.download import Download
from kinmul.client.tiles.manifests import stored_tiles
from kinmul.client.tiles.tiled import TiledMatrix
from kinmul.client.transport.transfer import Progress
from kinmul.protocol import models
from kinmul.protocol.receipts import without_receipt

if TYPE_CHECKING:
    import xarray
    from zarr.types import AnyArray

    from kinmul.client.export.zarr_store import DaskChunks

Entries = NDArray[np.int32]

CORNER = 6  # rows and columns that a notebook shows


class Table(TiledMatrix[np.int32]):
    """A·Bᵀ. Only the tiles that an index touches are fetched, and each is checked against its hash."""

    dtype = np.dtype(np.int32)

    def __repr__(self) -> str:
        return f"<kinmul.Table of job {self.outline.job}: {self.shape[0]:,} x {self.shape[1]:,} int32>"

    def _repr_html_(self) -> str:
        corner = self[:CORNER, :CORNER]
        return facts.html(facts.of_result(self.outline, self.shape)) + facts.corner_html(
            corner, *(ids.samples for ids in self.ids)
        )

    def above(self, threshold: float, progress: Progress | None = None) -> NDArray[np.void]:
        """Finds the large entries, as (row, column, value) records ordered by row and column.

        The workers look for them, so the table is not downloaded. Only a tile that holds very many of them
        is, or one on which two machines do not agree, or all if the pool is down.

        Args:
            threshold: Only entries greater than this are returned.
            progress: Is called with the number of tiles searched, and their total.
        """
        minimum, numbers = least_above(threshold), stored_tiles(self.outline).tolist()
        found: dict[int, NDArray[np.void]] = {}
        for start in range(0, len(numbers), models.MAX_BUNDLE):
            asked = models.AboveRequest(
                chunks=numbers[start : start + models.MAX_BUNDLE], minimum=minimum, receipts=True
            )
            if not (bundled := self._bundled("above", asked)):
                break  # the workers would only read the next tiles in vain too
            digests = Download(self._service, self.outline).digests(asked.chunks)
            for number in bundled.keys() & asked.chunks:
                rows, columns = self._samples_of(number)
                digest, place = digests[number], (rows.start, columns.start)
                if entries := without_receipt(digest, minimum, place, bundled[number]):
                    found[number] = expand_records(entries, ENTRY)
            if progress:
                progress(len(found), len(numbers))
        others = self.each_tile(
            [number for number in numbers if number not in found],
            partial(self._select, minimum),
            progress and (lambda done, _: progress(len(found) + done, len(numbers))),
        )
        return as_asked(self.outline, chain(found.values(), others))

    def save(self, path: str | os.PathLike[str], progress: Progress | None = None) -> None:
        """Downloads the table. The file gets its name only once all of it is on the disk.

        After an interruption, saving to the same path again fetches only what is lacking.

        Args:
            path: A name that ends in .zarr or .npy. The latter's labels and provenance go to NAME.npy.json.
            progress: Is called with the number of tiles read, and their total.
        """
        with drafting(self._service, Path(path)) as draft:
            draft.complete(self, progress)
        self._warn()

    def to_zarr(self) -> "AnyArray":
        """A lazy Zarr array of the table. Reads through it are checked against their hashes too."""
        from kinmul.client.export.zarr_store import open_zarr  # Zarr takes a while to import

        return open_zarr(self)

    def to_xarray(self, chunks: "DaskChunks" = None) -> "xarray.DataArray":
        """A lazy DataArray whose `row` and `column` coordinates are the sample IDs.

        If the samples have family IDs, those are the coordinates `row_fid` and `column_fid`.

        Args:
            chunks: As in `xarray.open_zarr`. With `{}` the data is a Dask array with one chunk for each tile.
        """
        from kinmul.client.export.zarr_store import open_xarray

        return open_xarray(self, chunks)

    def _samples_of(self, number: int) -> tuple[range, range]:
        manifest = self.outline
        places = zip(divmod(number, manifest.grid[1]), manifest.chunk_shape, manifest.shape, strict=True)
        rows, columns = (range(band * side, min((band + 1) * side, size)) for band, side, size in places)
        return rows, columns

    def _select(self, minimum: int, number: int, data: bytes) -> NDArray[np.void]:
        tile = ExactTile([self._expand(data)], *self._samples_of(number), self.outline.markers)
        return AboveReducer(minimum).reduce(tile)

    def _expand(self, data: bytes) -> Entries:
        return expand_tile(data, self.outline.chunk_shape)
