"""Saves a table as a .npy file with a JSON file beside it, or as a plain Zarr v3 array."""

import json
import shutil
from pathlib import Path
from typing import Any

import numpy as np

from kinmul import disks
from kinmul.analyses.storage import compress_tile, expand_tile
from kinmul.client.export import npy
from kinmul.client.export.destinations import ZARR_METADATA, check_destination, sidecar, together, whole
from kinmul.client.tiles.tiled import Bands, TiledMatrix
from kinmul.client.transport.transfer import Progress
from kinmul.data.threads import in_order
from kinmul.errors import Refused

WRITERS = 8

Table = TiledMatrix[np.int32]


def save(table: Table, path: Path, progress: Progress | None) -> None:
    check_destination(path)
    (_save_npy if path.suffix == ".npy" else _save_zarr)(table, path, progress)


def attributes(table: Table) -> dict[str, Any]:
    fields = {"row_samples", "row_families", "column_samples", "column_families", "provenance"}
    return table.labelled.model_dump(mode="json", include=fields)


def zarr_metadata(table: Table) -> dict[str, Any]:
    blosc = {"cname": "lz4", "clevel": 5, "shuffle": "bitshuffle", "typesize": 4, "blocksize": 0}
    return {
        "zarr_format": 3,
        "node_type": "array",
        "shape": table.shape,
        "data_type": "int32",
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": table.tile_shape}},
        "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
        # Zarr reads an absent chunk as this value. No product of genotypes is negative, so a loss shows.
        "fill_value": -1,
        "codecs": [
            {"name": "bytes", "configuration": {"endian": "little"}},
            {"name": "blosc", "configuration": blosc},
        ],
        "dimension_names": ["row", "column"],
        "attributes": attributes(table),
    }


def zarr_chunk(table: Table, stored: bytes, transposed: bool) -> bytes:
    return compress_tile(expand_tile(stored, table.outline.chunk_shape).T) if transposed else stored


def _save_npy(table: Table, path: Path, progress: Progress | None) -> None:
    with together(path, sidecar(path)) as (draft, notes):
        needed = table.shape[0] * table.shape[1] * table.dtype.itemsize
        free = shutil.disk_usage(path.parent).free
        if needed > free:
            raise Refused(
                "no-room",
                f"{path} needs {needed:,} bytes and its disk has {free:,}; .zarr takes about a third",
            )
        npy.write(table, draft, progress)
        with notes.open("w") as file:  # in pieces, since there may be millions of IDs
            json.dump(attributes(table), file, indent=1)


def _save_zarr(table: Table, path: Path, progress: Progress | None) -> None:
    from kinmul.client.export import xarray_view  # numcodecs takes a while to import

    places = table.places(table.bands)

    def arrange(number: int, stored: bytes) -> dict[Bands, bytes]:
        return {bands: zarr_chunk(table, stored, table.locate(bands)[1]) for bands in places[number]}

    def write(arranged: dict[Bands, bytes]) -> None:
        for (row, column), data in arranged.items():
            (draft / "c" / str(row)).mkdir(parents=True, exist_ok=True)
            (file := draft / "c" / str(row) / str(column)).write_bytes(data)
            disks.sync(file)  # the disk works while the link does, and not after it

    with whole(path) as draft:
        # Unlike those that fetch, these threads have ended before a failure removes the draft.
        list(in_order(write, table.each_tile(list(places), arrange, progress), WRITERS))
        (draft / ZARR_METADATA).write_text(json.dumps(metadata := zarr_metadata(table), indent=1))
        xarray_view.add(draft, metadata)
