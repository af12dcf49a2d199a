"""A task's tiles take one file and one sync, and an unfinished segment leaves nothing."""

import asyncio
import os
import random

import numpy as np
import pytest

from kinmul.analyses import storage
from kinmul.analyses.kinship import PAIR
from kinmul.data.chunks import digest
from kinmul.protocol.segments import EMPTY_TILE, Bundled
from kinmul.worker.segments.tile_files import TileFiles
from kinmul.worker.segments.writing import BUFFER_BYTES, SegmentWriter
from tests.cluster import wait_until


async def write(files, tiles, order):
    with SegmentWriter(files, "job", (1, 1), list(tiles), checked=True) as segment:
        adding = (segment.add(tile, tiles[tile], digest(tiles[tile]), f"entries {tile}") for tile in order)
        return [sealed for sealed in await asyncio.gather(*adding) if sealed]


@pytest.mark.parametrize("size", [100, BUFFER_BYTES])
async def test_tiles_in_any_order_make_the_same_file_with_one_sync(tmp_path, monkeypatch, size):
    tiles = {tile: EMPTY_TILE if tile == 4 else os.urandom(size + tile) for tile in (8, 2, 4, 6, 0)}
    maker, checker = (TileFiles(tmp_path / name, 1 << 30) for name in ("maker", "checker"))
    monkeypatch.setattr(os, "fsync", (synced := []).append)
    [sealed] = await write(maker, tiles, tiles)
    assert len(synced) == 2, "the file, and its folder"
    assert await write(checker, tiles, random.sample(list(tiles), 5)) == [sealed]
    assert [path.name for path in (tmp_path / "checker").iterdir()] == [f"job.{sealed.digest}"]
    found = Bundled(8, sealed.tile_index, await checker.get("job", sealed.digest))
    assert dict(found.tiles()) | {4: EMPTY_TILE} == tiles and checker.size == sealed.size == len(found.data)


async def test_a_segment_of_one_tile_is_that_tile(tmp_path):
    assert await write(TileFiles(tmp_path, 100), {7: b"tile"}, [7]) == [
        (digest(b"tile"), 4, "entries 7", b"")
    ]


async def test_empty_tiles_take_no_file(tmp_path):
    assert storage.compress(storage.lay_out(np.empty(0, PAIR))) == EMPTY_TILE
    [sealed] = await write(TileFiles(tmp_path, 100), dict.fromkeys(range(3), EMPTY_TILE), range(3))
    assert (sealed.size, sealed.tile_index, list(tmp_path.iterdir())) == (0, b"", [])


async def test_an_unfinished_segment_gives_back_its_file_and_its_room(tmp_path):
    files, tiles = TileFiles(tmp_path, 1 << 30), {tile: os.urandom(BUFFER_BYTES) for tile in range(3)}
    assert await write(files, tiles, [0, 1]) == []
    await asyncio.sleep(0)
    assert files.size == 0
    wait_until(lambda: not list(tmp_path.iterdir()), "the draft to go")
