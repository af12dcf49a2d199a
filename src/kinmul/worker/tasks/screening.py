"""Finishing a tile of kinship, or of a sparse matrix, of which only the first product was coded.

Its maker recounts the pairs that this product cannot rule out. Its checker finds and counts them again, by
`sketching.recount`. If they are too many, the maker computes the other products, and those are checked too.
"""

from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses import grm_screen, screen
from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic.kernel import Entries
from kinmul.arithmetic.kernel.pairs import count_pairs
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import marker_counts, products
from kinmul.worker.tasks.context import JobContext


async def recount(
    context: JobContext, tile: ExactTile, threads: Threads, effort: Effort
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
    samples, places = [[band] for band in _bands(context, tile)], pairs.copy()
    if plan.splits_markers:  # so rows come from the disk, and only those of the pairs are read
        for side, first in enumerate((tile.rows.start, tile.columns.start)):
            rows, places[:, side] = np.unique(first + pairs[:, side], return_inverse=True)
            samples[side] = [range(row, row + 1) for row in rows.tolist()]
    counts, stop = np.zeros((len(pairs), 5), np.int32), products.stop_on(context, threads, effort)
    for markers in plan.marker_spans:
        left, right = await products.load(context, samples, markers, effort, threads)
        counts += await threads.run(effort, partial(count_pairs, left, right, places, len(markers), stop))
        del left, right  # or they would still be held while the next are read
    return np.hstack([pairs, counts])


async def _recount_matrix(
    context: JobContext, tile: ExactTile, threads: Threads, effort: Effort
) -> NDArray[np.integer] | None:
    aside, counts = context.equipment.tile_threads, await marker_counts.fetch(context, effort)
    table = await aside.run(effort, partial(products.screen_of, context, counts))
    samples, markers = [[band] for band in _bands(context, tile)], range(context.plan.markers)
    bands, margins = await products.load(context, samples, markers, effort, threads), []
    for side, span in enumerate((tile.rows, tile.columns)):
        add_up = partial(grm_screen.sample_margins, table, bands[side])
        margins.append(await context.of_band("margins", side, span, partial(aside.run, effort, add_up)))
    if (pairs := await aside.run(effort, partial(grm_screen.survivors, tile, margins))) is None:
        return None
    stop = products.stop_on(context, threads, effort)
    sums = await threads.run(effort, partial(grm_screen.recount, table, bands[0], bands[1], pairs, stop))
    return np.hstack([pairs, sums])


async def other_products(
    context: JobContext, tile: ExactTile, threads: Threads, effort: Effort
) -> list[Entries]:
    plan = context.plan
    unscreened = Request(
        a=plan.a,
        b=plan.b,
        reducer=replace(plan.reducer, minimum=None),
        rounding=plan.rounding and replace(plan.rounding, screen=None),
    )
    others = planner.products_of(unscreened)[1 - plan.most_products :]
    return await products.of_bands(context, others, _bands(context, tile), effort, threads)


def _bands(context: JobContext, tile: ExactTile) -> list[range]:
    """The tile's samples of A and of B, with their padding."""
    firsts = tile.rows.start, tile.columns.start
    return [range(first, first + size) for first, size in zip(firsts, context.plan.tile_shape, strict=True)]
