"""A table as a read-only Zarr store, which is how xarray and Dask read it lazily."""

import asyncio
import json
import re
from collections.abc import AsyncIterator, Iterable
from typing import TYPE_CHECKING, Literal

import zarr
from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype

from kinmul.client.export.destinations import ZARR_METADATA
from kinmul.client.export.draft import Table
from kinmul.client.export.zarr_folder import zarr_chunk, zarr_metadata
from kinmul.client.tiles.tiling import Bands

if TYPE_CHECKING:
    import xarray
    from zarr.types import AnyArray

DaskChunks = int | Literal["auto"] | dict[str, int] | None

ARRAY = "table"
_CHUNK_KEY = re.compile(rf"{ARRAY}/c/(\d+)/(\d+)")


class TableStore(Store):
    """A group with one array. A missing or damaged tile raises `Corrupt`, where Zarr would fill it in."""

    supports_writes = supports_deletes = False
    supports_listing = True

    def __init__(self, table: Table) -> None:
        super().__init__(read_only=True)
        self._table = table
        self._documents = {
            ZARR_METADATA: {"zarr_format": 3, "node_type": "group"},
            f"{ARRAY}/{ZARR_METADATA}": zarr_metadata(table, {}),
        }

    def __eq__(self, other: object) -> bool:
        return isinstance(other, TableStore) and other._table.outline.job == self._table.outline.job

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        if key in self._documents:
            data = json.dumps(self._documents[key]).encode()
        elif bands := self._bands(key):
            data = await asyncio.to_thread(self._chunk, bands)
        else:
            return None
        return prototype.buffer.from_bytes(data[_span(byte_range)])

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return await asyncio.gather(*(self.get(key, prototype, span) for key, span in key_ranges))

    async def exists(self, key: str) -> bool:
        return key in self._documents or self._bands(key) is not None

    async def set(self, key: str, value: Buffer) -> None:
        self._check_writable()

    async def delete(self, key: str) -> None:
        self._check_writable()

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        for key in (*self._documents, *(f"{ARRAY}/c/{row}/{column}" for row, column in self._table.bands)):
            if key.startswith(prefix):
                yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        folder = f"{prefix.rstrip('/')}/" if prefix else ""
        for name in {key.removeprefix(folder).split("/")[0] async for key in self.list_prefix(folder)}:
            yield name

    def _bands(self, key: str) -> Bands | None:
        if not (match := _CHUNK_KEY.fullmatch(key)):
            return None
        row, column = int(match[1]), int(match[2])
        (height, width), (rows, columns) = self._table.tile_shape, self._table.shape
        return (row, column) if row * height < rows and column * width < columns else None

    def _chunk(self, bands: Bands) -> bytes:
        number, _ = self._table.locate(bands)
        return zarr_chunk(self._table, self._table.tile(number), bands)


def open_zarr(table: Table) -> "AnyArray":
    return zarr.open_array(TableStore(table), path=ARRAY, mode="r", zarr_format=3)


def open_xarray(table: Table, chunks: DaskChunks) -> "xarray.DataArray":
    import xarray  # an extra

    group = xarray.open_zarr(TableStore(table), chunks=chunks, consolidated=False, zarr_format=3)
    named = table.labelled
    coordinates = {
        "row": ("row", named.row_samples),
        "column": ("column", named.column_samples),
        "row_fid": ("row", named.row_families),
        "column_fid": ("column", named.column_families),
    }
    labelled: xarray.DataArray = group[ARRAY].assign_coords(
        {name: (axis, ids) for name, (axis, ids) in coordinates.items() if ids}
    )
    return labelled.assign_attrs(provenance=json.dumps(table.provenance))


def _span(request: ByteRequest | None) -> slice:
    if request is None:
        return slice(None)
    if isinstance(request, RangeByteRequest):
        return slice(request.start, request.end)
    return slice(request.offset if isinstance(request, OffsetByteRequest) else -request.suffix, None)
