"""Writes a table as a plain Zarr v3 array, whose chunks are its tiles."""

import errno
import json
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from kinmul import disks
from kinmul.analyses.storage import compress_tile, expand_tile
from kinmul.client.export.destinations import ZARR_METADATA
from kinmul.client.export.seals import Seals
from kinmul.client.tiles.tiling import Bands, Tiling
from kinmul.data.chunks import digest


class ZarrWriter:
    """Keeps the chunks that the folder already has. It is a `blocks.Writer`."""

    takes_whole_bands = False

    def __init__(self, folder: Path, tiling: Tiling) -> None:
        self._folder, self._tiling = folder, tiling
        self.seals = Seals(folder, tiling, is_resumed=folder.is_dir())
        chunks = set(map(self._chunk, tiling.bands))
        rows = {chunk.parent for chunk in chunks}
        _remove_all_but(folder, chunks, {folder, folder / "c", *rows})
        for each in folder, folder / "c", *rows:
            each.mkdir(exist_ok=True)

    def put(self, stored: bytes, places: Sequence[Bands]) -> list[str]:
        chunks = [zarr_chunk(self._tiling, stored, place) for place in places]
        for file, chunk in zip(map(self._chunk, places), chunks, strict=True):
            file.write_bytes(chunk)
            disks.sync(file)  # the disk works while the link does, and not after it
        return list(map(digest, chunks))

    def block_hash(self, place: Bands) -> str:
        return digest(self._chunk(place).read_bytes()) if self._chunk(place).exists() else ""

    def stored(self, place: Bands) -> bytes:
        return zarr_chunk(self._tiling, self._chunk(place).read_bytes(), place)  # a square, turned back

    def release(self, band: int) -> None:
        pass

    def finish(self, attributes: Mapping[str, Any]) -> None:
        from kinmul.client.export import xarray_view  # numcodecs takes a while to import

        for chunk in map(self._chunk, self._tiling.bands):  # a scratch folder may be cleaned during a job
            if not (chunk.exists() and chunk.stat().st_size):
                raise OSError(errno.EIO, "another program has removed a part of the draft; fetch it again")
        metadata = zarr_metadata(self._tiling, attributes)
        (self._folder / ZARR_METADATA).write_text(json.dumps(metadata, indent=1))
        xarray_view.add(self._folder, metadata)

    def close(self) -> None:
        self.seals.close()

    def _chunk(self, place: Bands) -> Path:
        return self._folder / "c" / str(place[0]) / str(place[1])


def _remove_all_but(path: Path, files: set[Path], folders: set[Path]) -> None:
    if path.is_symlink() or not path.is_dir():
        if path.is_symlink() or path not in files:
            path.unlink(missing_ok=True)
    elif path in folders:
        for inner in list(path.iterdir()):
            _remove_all_but(inner, files, folders)
    else:
        shutil.rmtree(path)


def zarr_chunk(tiling: Tiling, stored: bytes, place: Bands) -> bytes:
    is_transposed = tiling.locate(place)[1]
    return compress_tile(expand_tile(stored, tiling.outline.chunk_shape).T) if is_transposed else stored


def zarr_metadata(tiling: Tiling, attributes: Mapping[str, Any]) -> dict[str, Any]:
    blosc = {"cname": "lz4", "clevel": 5, "shuffle": "bitshuffle", "typesize": 4, "blocksize": 0}
    return {
        "zarr_format": 3,
        "node_type": "array",
        "shape": tiling.shape,
        "data_type": "int32",
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": tiling.tile_shape}},
        "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
        # Zarr reads an absent chunk as this value. No product of genotypes is negative, so a loss shows.
        "fill_value": -1,
        "codecs": [
            {"name": "bytes", "configuration": {"endian": "little"}},
            {"name": "blosc", "configuration": blosc},
        ],
        "dimension_names": ["row", "column"],
        "attributes": attributes,
    }
