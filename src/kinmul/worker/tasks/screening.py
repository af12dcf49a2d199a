"""Finishing a kinship tile of which only the first product was coded.

Its maker recounts the pairs that this product cannot rule out. Its checker finds and counts them again, by
`sketching.recount`. If they are too many, the maker computes the other products, and those are checked too.
"""

from collections.abc import Callable
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import screen
from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.kernel import Entries, Rows, Stop
from kinmul.arithmetic.kernel.pairs import count_pairs
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks.context import JobContext

T = TypeVar("T")


async def recount(
    context: JobContext, tile: ExactTile, threads: Threads | None, effort: Effort
) -> NDArray[np.integer] | None:
    """The tile's `recounted`, or None if its other products are quicker."""
    plan = context.plan
    minimum, within, most = plan.reducer.minimum or 0, plan.reducer.within, screen.most_survivors(tile)
    pairs = await context.equipment.tile_threads.run(
        effort,
        lambda: screen.survivors(tile, minimum, has_missing=plan.has_missing, within=within, most=most),
    )
    if pairs is None:
        return None
    if not len(pairs):
        return np.empty((0, 7), np.int32)
    left, right = await _bands(context, tile, effort)
    counts = await _run(
        context, threads, effort, lambda stop: count_pairs(left, right, pairs, plan.markers, stop)
    )
    return np.hstack([pairs, counts])


async def other_products(
    context: JobContext, tile: ExactTile, threads: Threads | None, effort: Effort
) -> list[Entries]:
    plan, (left, right) = context.plan, await _bands(context, tile, effort)
    others = plan.reducer.codings(has_missing=plan.has_missing)[1:]
    return await _run(
        context,
        threads,
        effort,
        lambda stop: [encode.raw_product(left, right, each, plan.markers, stop) for each in others],
    )


async def _bands(context: JobContext, tile: ExactTile, effort: Effort) -> list[Rows]:
    """The tile's rows of A and of B, with their padding."""
    bands = []
    for source, real, height in zip(
        await context.sides(), (tile.rows, tile.columns), context.plan.tile_shape, strict=True
    ):
        spans = [range(real.start, real.start + height)]
        bands.append(
            source.rows(spans, await context.equipment.inputs.load(source, source.chunks_of(spans), effort))
        )
    return bands


async def _run(context: JobContext, threads: Threads | None, effort: Effort, work: Callable[[Stop], T]) -> T:
    """On a product's threads, or else on a tile task's. Those are too few to be held by paused work."""
    if threads:
        return await threads.run(effort, lambda: work(effort.stop))
    return await context.equipment.tile_threads.run(effort, lambda: work(Stop()))
