"""Saves a table as a .npy file with a JSON file beside it, or as a plain Zarr v3 array."""

import json
import os
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul import disks
from kinmul.analyses.storage import compress_tile, expand_tile
from kinmul.client.export.destinations import ZARR_METADATA, check_destination, sidecar, together, whole
from kinmul.client.tiles.tiled import Bands, TiledMatrix
from kinmul.client.transport.transfer import Progress
from kinmul.errors import Refused

SYNCERS = 8

Table = TiledMatrix[np.int32]


def save(table: Table, path: Path, progress: Progress | None) -> None:
    check_destination(path)
    (_save_npy if path.suffix == ".npy" else _save_zarr)(table, path, progress)


def attributes(table: Table) -> dict[str, Any]:
    fields = {"row_samples", "row_families", "column_samples", "column_families", "provenance"}
    return table.manifest.model_dump(mode="json", include=fields)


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
    return compress_tile(expand_tile(stored, table.manifest.chunk_shape).T) if transposed else stored


def _save_npy(table: Table, path: Path, progress: Progress | None) -> None:
    with together(path, sidecar(path)) as (draft, notes):
        needed = table.shape[0] * table.shape[1] * table.dtype.itemsize
        free = shutil.disk_usage(path.parent).free
        if needed > free:
            raise Refused(
                "no-room",
                f"{path} needs {needed:,} bytes and its disk has {free:,}; .zarr takes about a third",
            )
        start = np.lib.format.open_memmap(draft, "w+", "<i4", table.shape).offset
        if hasattr(os, "posix_fallocate"):  # or else a disk that fills up would kill the process by SIGBUS
            with draft.open("r+b") as file:
                os.posix_fallocate(file.fileno(), start, needed)

        def write(top: int, left: int, entries: NDArray[np.int32]) -> None:
            # Map each block separately, so that written pages do not stay in this process's memory.
            height, width = entries.shape
            band = np.memmap(draft, "<i4", "r+", start + 4 * top * table.shape[1], (height, table.shape[1]))
            band[:, left : left + width] = entries

        list(table.each_block(write, progress))
        notes.write_text(json.dumps(attributes(table), indent=1))


def _save_zarr(table: Table, path: Path, progress: Progress | None) -> None:
    places = table.places(table.bands)

    def arrange(number: int, stored: bytes) -> dict[Bands, bytes]:
        return {bands: zarr_chunk(table, stored, table.locate(bands)[1]) for bands in places[number]}

    def write(draft: Path) -> Iterator[Path]:
        """On this thread alone: after a failure, no other may add files while the draft is removed."""
        for arranged in table.each_tile(list(places), arrange, progress):
            for (row, column), data in arranged.items():
                (draft / "c" / str(row)).mkdir(parents=True, exist_ok=True)
                (file := draft / "c" / str(row) / str(column)).write_bytes(data)
                yield file

    with whole(path) as draft, ThreadPoolExecutor(SYNCERS) as syncers:
        list(syncers.map(disks.sync, write(draft)))  # the disk works while the link does, and not after it
        (draft / ZARR_METADATA).write_text(json.dumps(zarr_metadata(table), indent=1))
