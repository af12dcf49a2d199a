"""What is done to one tile once it is multiplied: by its maker, and then by its checker."""

import math
from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import storage
from kinmul.analyses.interface import ExactTile
from kinmul.check import freivalds
from kinmul.data.chunks import digest
from kinmul.planning.plan import Plan
from kinmul.protocol.replies import Bytes, Piece, Tag
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import reducing, restating, sketching
from kinmul.worker.tasks.batches import Finished
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.packing import (
    Parcel,
    Products,
    Unreadable,
    bit_packed,
    most_large,
    pack,
    stored_part,
    unpack,
)


async def finish(
    context: JobContext, tile: int | None, products: Products, effort: Effort, threads: Threads | None = None
) -> Finished:
    plan, equipment = context.plan, context.equipment
    if tile is None:
        return Finished(await equipment.tile_threads.run(effort, lambda: pack(plan, products, b"")))
    products[0] = equipment.drill.decoded(products[0])
    if plan.least_entry > 0:
        return await (threads or equipment.tile_threads).run(effort, lambda: _select(context, tile, products))
    products, reduced = await reducing.make(context, tile, products, effort, threads)
    return await equipment.tile_threads.run(
        effort, lambda: _store(context, tile, reduced, partial(pack, plan, products))
    )


def _select(context: JobContext, tile: int, products: Products) -> Finished:
    """One pass packs the product and finds its large entries."""
    parcel = Parcel(products, context.plan.reducer.least_entry)
    reduced = reducing.laid_out(context, reducing.of_large(context, tile, parcel.large, products))
    return _store(context, tile, reduced, parcel.close)


def _store(
    context: JobContext, tile: int, reduced: NDArray[np.generic], pack_with: Callable[[bytes], Bytes]
) -> Finished:
    name = digest(stored := storage.compress(reduced))
    stored = context.equipment.drill.stored(stored)
    return Finished(pack_with(stored), tile, stored, name, digest(reduced.data.cast("B")))


async def check(context: JobContext, tile: int, piece: Piece, effort: Effort) -> str | None:
    """The hash of a sound tile's entries, or None. An expanded tile is freed when this returns."""
    try:
        entries = await judge(context, tile, piece, effort)
    except Unreadable:
        return None
    return (entries or "") if context.equipment.drill.verdict(entries is not None) else None


async def judge(context: JobContext, tile: int, piece: Piece, effort: Effort) -> str | None:
    """Freivalds' test cannot cover a reducer, so this machine must come to the stored bits by itself."""
    plan, threads = context.plan, context.equipment.tile_threads

    def compare(reduced: NDArray[np.generic]) -> str | None:
        return digest(reduced.data.cast("B")) if has_stored(plan, piece, reduced) else None

    def reduce(exact: ExactTile) -> str | None:
        if entries := compare(reduced := reducing.laid_out(context, exact)):
            restating.require_right(plan.reducer, exact, reduced)
        return entries

    packed = bit_packed(plan, piece) if plan.sampling or plan.least_entry > 0 else []
    if len(packed) == 1:
        room = most_large(math.prod(plan.tile_shape))
        if outcome := await sketching.passes_packed(context, tile, packed[0], room, effort):
            if not outcome.passed:
                return None
            if plan.sampling:
                exact = await reducing.of_survivors(context, tile, outcome, effort)
            else:
                exact = reducing.of_large(context, tile, outcome.found)
            return await threads.run(effort, partial(reduce, exact))
    products = await threads.run(effort, lambda: unpack(plan, piece))
    if not await sketching.passes(context, tile, products, effort):
        return None
    if plan.reducer.stores_product:
        return await threads.run(effort, partial(compare, np.ascontiguousarray(products[0])))
    exact = await reducing.as_checked(context, tile, products, effort)
    return await threads.run(effort, partial(reduce, exact))


def searches_agree(plan: Plan, tag: Tag, products: Products) -> bool:
    """For an audit: whether a maker's pass and a checker's, run here, find what the product holds."""
    if (minimum := plan.least_entry) <= 0:
        return True
    [entries], parcel = products, Parcel(products, minimum)
    weights, room = [freivalds.fresh_weights(size) for size in entries.shape], most_large(entries.size)
    [packed] = bit_packed(plan, Piece(tag, 0, parcel.close(b"")))
    seen = freivalds.observed_packed(packed, weights[0], weights[1], minimum, room)
    if seen and seen[0] != freivalds.observed(entries, *weights):
        return False
    lists = [sorted(each.tolist()) for each in (parcel.large, seen and seen[1]) if each is not None]
    return all(
        each == np.column_stack([np.argwhere(entries >= minimum), entries[entries >= minimum]]).tolist()
        for each in lists
    )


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
