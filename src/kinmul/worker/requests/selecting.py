"""Finding the large entries of a table that is already stored, so that its reader need not download it."""

import math
import time
from functools import partial

import numpy as np

from kinmul.analyses import storage
from kinmul.analyses.above import AboveReducer
from kinmul.analyses.interface import ExactTile
from kinmul.data.chunks import digest
from kinmul.errors import Corrupt
from kinmul.protocol.receipts import with_receipt
from kinmul.protocol.tiles import Select, TileAt
from kinmul.store import keys
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks.context import Equipment

# The answer passes through a coordinator, so it must stay small. A reader who wants more fetches the tile.
MOST_ENTRIES = 1 << 14


async def select(equipment: Equipment, request: Select) -> list[bytes | None]:
    """For each tile the stored form of its large entries. None if there are too many, or it is not found."""
    effort, found = Effort(rank=time.time()), []
    places = math.ceil(8 * math.prod(request.tile_shape) / equipment.budget.one_tile_task)
    for tile in request.tiles:
        data = await _read(equipment, request.table, tile)
        async with equipment.tile_gate.turn(effort.rank, places):
            work = partial(_large_entries, equipment, request, tile, data)
            found.append(await equipment.tile_threads.run(effort, work))
    return found


async def _read(equipment: Equipment, table: str, tile: TileAt) -> bytes | None:
    data = await equipment.tiles.get_ranges(table, [(*tile.segment, tile.size)])
    if data and digest(data) == tile.digest:
        return data
    name, start = tile.object
    try:
        data = await equipment.store.get_range(
            keys.table_tile(tile.source or table, name), start, start + tile.size
        )
    except Corrupt:  # the reader will find the same, and have it repaired
        return None
    return data if digest(data) == tile.digest else None


def _large_entries(equipment: Equipment, request: Select, tile: TileAt, data: bytes | None) -> bytes | None:
    if data is None:
        return None
    product = storage.expand_tile(data, request.tile_shape)
    exact = ExactTile([product], range(*tile.rows), range(*tile.columns), request.markers)
    if np.count_nonzero(exact.unpadded[0] >= request.minimum) > MOST_ENTRIES:
        return None
    reduced = storage.lay_out(AboveReducer(request.minimum).reduce(exact))
    entries, place = storage.compress(equipment.drill.reduced(reduced)), (tile.rows[0], tile.columns[0])
    return with_receipt(tile.digest, request.minimum, place, entries) if request.receipts else entries
