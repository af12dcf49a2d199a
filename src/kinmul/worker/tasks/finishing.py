"""What is done to one tile once it is multiplied: by its maker, and then by its checker."""

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import storage
from kinmul.data.chunks import digest
from kinmul.planning.plan import Plan
from kinmul.protocol.replies import Piece
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import reducing, sketching
from kinmul.worker.tasks.batches import Finished
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.packing import Products, Unreadable, pack, stored_part, unpack


async def finish(
    context: JobContext, tile: int | None, products: Products, effort: Effort, threads: Threads | None = None
) -> Finished:
    plan, equipment = context.plan, context.equipment
    if tile is None:
        return Finished(await equipment.tile_threads.run(effort, lambda: pack(plan, products, b"")))
    products[0] = equipment.drill.decoded(products[0])
    products, reduced = await reducing.make(context, tile, products, effort, threads)

    def store() -> Finished:
        name = digest(stored := storage.compress(reduced))
        stored = equipment.drill.stored(stored)
        return Finished(pack(plan, products, stored), tile, stored, name, digest(reduced.data.cast("B")))

    return await equipment.tile_threads.run(effort, store)


async def check(context: JobContext, tile: int, piece: Piece, effort: Effort) -> str | None:
    """The hash of a sound tile's entries, or None. The expanded tile is freed when this returns."""
    try:
        products = await context.equipment.tile_threads.run(effort, lambda: unpack(context.plan, piece))
    except Unreadable:
        return None
    passed = await sketching.passes(context, tile, products, effort)
    entries = await _entries_hash(context, tile, products, piece, effort) if passed else None
    return (entries or "") if context.equipment.drill.verdict(entries is not None) else None


async def _entries_hash(
    context: JobContext, tile: int, products: Products, piece: Piece, effort: Effort
) -> str | None:
    """None unless its maker has stored what this worker makes of the products.

    Freivalds' test cannot cover a reducer, so this machine must come to the same bits by itself.
    """
    reduced = await reducing.reduce(context, tile, products, effort)

    def compare() -> str | None:
        return digest(reduced.data.cast("B")) if has_stored(context.plan, piece, reduced) else None

    return await context.equipment.tile_threads.run(effort, compare)


def has_stored(plan: Plan, piece: Piece, reduced: NDArray[np.generic]) -> bool:
    """Whether the stored part of a piece has its digest and, if it is not the product itself, these bits.

    It is expanded to be compared, since two versions of the compressor need not give the same bytes.
    """
    stored = stored_part(plan, piece)
    try:
        return digest(stored) == piece.digest and (
            plan.reducer.stores_product
            or (storage.holds(stored, reduced.nbytes) and storage.expand(stored) == reduced.tobytes())
        )
    except (RuntimeError, ValueError):
        return False
