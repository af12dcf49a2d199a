"""Finishing a tile of kinship, or of a sparse matrix, of which only the first product was coded.

Its maker recounts the pairs that this product cannot rule out. Its checker finds and counts them again, by
`sketching.recount`. If they are too many, the maker computes the other products, and those are checked too.
"""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses import grm_screen, screen
from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic.kernel import Entries, Rows, Stop
from kinmul.arithmetic.kernel.pairs import count_pairs
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import marker_counts, products
from kinmul.worker.tasks.context import JobContext

T = TypeVar("T")


async def recount(
    context: JobContext, tile: ExactTile, threads: Threads | None, effort: Effort
) -> NDArray[np.integer] | None:
    """The tile's `recounted`, or None if its other products are quicker."""
    plan = context.plan
    if plan.rounding:
        return await _recount_matrix(context, tile, threads, effort)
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


async def _recount_matrix(
    context: JobContext, tile: ExactTile, threads: Threads | None, effort: Effort
) -> NDArray[np.integer] | None:
    aside, counts = context.equipment.tile_threads, await marker_counts.fetch(context, effort)
    table = await aside.run(effort, partial(products.screen_of, context, counts))
    bands, margins = await _bands(context, tile, effort), []
    for side, span in enumerate((tile.rows, tile.columns)):
        add_up = partial(grm_screen.sample_margins, table, bands[side])
        margins.append(await context.of_band("margins", side, span, partial(aside.run, effort, add_up)))
    if (pairs := await aside.run(effort, partial(grm_screen.survivors, tile, margins))) is None:
        return None
    sums = await _run(context, threads, effort, partial(grm_screen.recount, table, bands[0], bands[1], pairs))
    return np.hstack([pairs, sums])


async def other_products(
    context: JobContext, tile: ExactTile, threads: Threads | None, effort: Effort
) -> list[Entries]:
    plan, (left, right) = context.plan, await _bands(context, tile, effort)
    unscreened = Request(
        a=plan.a,
        b=plan.b,
        reducer=replace(plan.reducer, minimum=None),
        rounding=plan.rounding and replace(plan.rounding, screen=None),
    )
    others = planner.products_of(unscreened)[1 - plan.most_products :]
    counts = await marker_counts.fetch(context, effort)
    return await _run(
        context, threads, effort, partial(products.of_blocks, context, others, counts, left, right)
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
