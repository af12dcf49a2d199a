"""Tables as files that need no service: .npy with a sidecar, or a plain Zarr v3 array."""

import json
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from kinmul import disks
from kinmul.client.table import Bands, Entries, Table
from kinmul.client.transfer import Progress, in_parallel
from kinmul.errors import Refused
from kinmul.genotypes.tables import compress_chunk, expand_chunk

ZARR_METADATA = "zarr.json"


def save(table: Table, path: Path, progress: Progress | None) -> None:
    check_destination(path)
    (_save_npy if path.suffix == ".npy" else _save_zarr)(table, path, progress)


def check_destination(path: Path) -> None:
    """Cheap, so that a bad name is refused before the job and not after it."""
    if path.suffix not in (".npy", ".zarr"):
        raise Refused("bad-input", f"{path}: a table is saved as .npy or as .zarr")
    _check_folder(path)
    if path.exists() and not (path.is_file() if path.suffix == ".npy" else _is_zarr_table(path)):
        raise Refused("bad-input", f"{path} exists and is no table, so it is not replaced; name another")


def _is_zarr_table(path: Path) -> bool:
    """Any other Zarr folder may hold a whole study, the very genotypes included."""
    with suppress(OSError, ValueError, LookupError, TypeError):
        return "computed_by" in json.loads((path / ZARR_METADATA).read_text())["attributes"]["provenance"]
    return False


def check_file(path: Path) -> None:
    """Likewise, for a result that is one file of any name."""
    _check_folder(path)
    if path.exists() and not path.is_file():
        raise Refused(
            "bad-input", f"{path} exists and is no ordinary file, so it is not replaced; name another"
        )


def _check_folder(path: Path) -> None:
    if not (path.parent.is_dir() and os.access(path.parent, os.W_OK)):
        raise Refused("bad-input", f"{path}: {path.parent} is no folder that you can write to")


def sidecar(path: Path) -> Path:
    """Where the provenance of a .kin0 or .npy file lies, with the latter's sample IDs."""
    return path.with_name(f"{path.name}.json")


@contextmanager
def whole(path: Path) -> Iterator[Path]:
    """A path to write a file or folder to. It is synced and takes `path`'s place if the block ends well."""
    with tempfile.TemporaryDirectory(prefix=f"{path.name}.partial-", dir=path.parent) as folder:
        draft = Path(folder, "draft")
        yield draft
        list(in_parallel(disks.sync, [*draft.rglob("*"), draft]))
        if draft.is_dir() and path.is_dir():
            path.rename(Path(folder, "replaced"))
        draft.replace(path)
        disks.sync(path.parent)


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
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": table.chunk_shape}},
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
    return compress_chunk(expand_chunk(stored, table.manifest.chunk_shape).T) if transposed else stored


def _save_npy(table: Table, path: Path, progress: Progress | None) -> None:
    with whole(path) as draft, whole(sidecar(path)) as notes:
        needed, free = (
            table.shape[0] * table.shape[1] * table.dtype.itemsize,
            shutil.disk_usage(path.parent).free,
        )
        if needed > free:
            raise Refused(
                "no-room",
                f"{path} needs {needed:,} bytes and its disk has {free:,}; .zarr takes about a third",
            )
        start = np.lib.format.open_memmap(draft, "w+", "<i4", table.shape).offset
        if hasattr(os, "posix_fallocate"):  # or else a disk that fills up would kill the process by SIGBUS
            with draft.open("r+b") as file:
                os.posix_fallocate(file.fileno(), start, needed)

        def write(top: int, left: int, entries: Entries) -> None:
            # A map for each block, so that the pages written do not add up in this process.
            height, width = entries.shape
            band = np.memmap(draft, "<i4", "r+", start + 4 * top * table.shape[1], (height, table.shape[1]))
            band[:, left : left + width] = entries

        list(table.each_block(write, progress))
        notes.write_text(json.dumps(attributes(table), indent=1))


def _save_zarr(table: Table, path: Path, progress: Progress | None) -> None:
    places = table.places(table.bands)

    def arrange(number: int, stored: bytes) -> dict[Bands, bytes]:
        return {bands: zarr_chunk(table, stored, table.locate(bands)[1]) for bands in places[number]}

    with whole(path) as draft:
        # Written by this thread alone: after a failure, no other may add files while the draft is removed.
        for arranged in table.each_chunk(list(places), arrange, progress):
            for (row, column), data in arranged.items():
                (draft / "c" / str(row)).mkdir(parents=True, exist_ok=True)
                (draft / "c" / str(row) / str(column)).write_bytes(data)
        (draft / ZARR_METADATA).write_text(json.dumps(zarr_metadata(table), indent=1))
