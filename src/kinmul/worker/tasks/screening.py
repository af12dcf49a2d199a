"""Finishing a tile of kinship, or of a sparse matrix, of which only one product was coded.

Its maker recounts the pairs that this product cannot rule out. Its checker finds and counts them again, by
`sketching.recount`. If they are too many, the maker computes more products, and those are checked too: after
a sampled product the first full one, and after that the others.
"""

import dataclasses
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses import grm_screen, screen
from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import Entries, Rows
from kinmul.arithmetic.kernel.pairs import count_pairs, multiply_pairs
from kinmul.data.chunks import chunk_rows
from kinmul.planning import planner
from kinmul.planning.memory import crowded_bytes
from kinmul.planning.plan import Request
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import marker_counts, products, sampled
from kinmul.worker.tasks.context import JobContext


async def finish(
    context: JobContext, tile: ExactTile, threads: Threads, effort: Effort
) -> tuple[list[Entries], ExactTile]:
    """The products that the tile's checker needs, and what its reducer is given."""
    if not context.plan.sampling:
        return await _by_all_markers(context, tile, [], threads, effort)
    if (recounted := await _recount_sampled(context, tile, threads, effort)) is not None:
        return list(tile.products), dataclasses.replace(tile, recounted=recounted)
    async with context.equipment.inputs.memory.making_room(crowded_bytes(context.plan)):
        first = await other_products(context, tile, slice(1), threads, effort)
        unsampled = dataclasses.replace(tile, products=first)
        return await _by_all_markers(context, unsampled, tile.products, threads, effort)


async def _by_all_markers(
    context: JobContext, tile: ExactTile, earlier: Sequence[Entries], threads: Threads, effort: Effort
) -> tuple[list[Entries], ExactTile]:
    plan, sent = context.plan, [*earlier, *tile.products]
    if len(sent) == plan.most_products:
        return sent, tile
    if (recounted := await recount(context, tile, threads, effort)) is not None:
        return sent, dataclasses.replace(tile, recounted=recounted)
    others = await other_products(context, tile, slice(len(sent) - plan.most_products, None), threads, effort)
    return sent + others, dataclasses.replace(tile, products=[*tile.products, *others])


async def _recount_sampled(
    context: JobContext, tile: ExactTile, threads: Threads, effort: Effort
) -> NDArray[np.integer] | None:
    plan, reducer, drawn = context.plan, context.plan.reducer, await sampled.drawn(context, effort)
    margins = [await sampled.margins(context, *each, effort) for each in enumerate((tile.rows, tile.columns))]

    def survivors() -> NDArray[np.intp] | None:
        criterion = reducer.criterion()
        assert criterion
        mirrored = reducer.within and tile.rows == tile.columns  # so only half of them will be recounted
        few, many = (screen.most_survivors(tile, n) * (1 + mirrored) for n in (1, plan.most_products - 1))
        pairs = kernel.reaching(tile.products[0], drawn.bars(margins, criterion.least), many)
        if pairs is None or (len(pairs) > few and screen.could_rule_out(tile, pairs, reducer.minimum) > few):
            return None
        if not reducer.within:
            return pairs
        return np.asarray(pairs[pairs[:, 0] + tile.rows.start < pairs[:, 1] + tile.columns.start])

    if (pairs := await context.equipment.tile_threads.run(effort, survivors)) is None:
        return None
    count = count_pairs if reducer.kind == "kinship" else multiply_pairs
    return await _count(context, tile, pairs, count, threads, effort)


async def recount(
    context: JobContext, tile: ExactTile, threads: Threads, effort: Effort
) -> NDArray[np.integer] | None:
    """The tile's `recounted`, or None if its other products are quicker."""
    plan = context.plan
    if plan.rounding:
        return await _recount_matrix(context, tile, threads, effort)
    minimum, within = plan.reducer.minimum or 0, plan.reducer.within
    most = screen.most_survivors(tile, plan.most_products - 1 - bool(plan.sampling))
    pairs = await context.equipment.tile_threads.run(
        effort,
        lambda: screen.survivors(tile, minimum, has_missing=plan.has_missing, within=within, most=most),
    )
    return None if pairs is None else await _count(context, tile, pairs, count_pairs, threads, effort)


async def _count(
    context: JobContext,
    tile: ExactTile,
    pairs: NDArray[np.intp],
    count: Callable[..., NDArray[np.int32]],
    threads: Threads,
    effort: Effort,
) -> NDArray[np.integer]:
    """Returns each pair with its counts."""
    plan, width = context.plan, 5 if count is count_pairs else 1
    if not len(pairs):
        return np.empty((0, 2 + width), np.int32)
    bands, places, picked = _bands(context, tile), pairs.copy(), []
    if plan.splits_markers or plan.sampling:  # whose products leave no whole rows in memory
        for side in (0, 1):
            rows, places[:, side] = np.unique(pairs[:, side], return_inverse=True)
            picked.append(rows)
    counts, stop = np.zeros((len(pairs), width), np.int32), products.stop_on(context, threads, effort)
    for markers in plan.marker_spans:
        if picked:
            left, right = [
                await _pick(context, s, bands[s], picked[s], markers, effort, threads) for s in (0, 1)
            ]
        else:
            left, right = await products.load(context, [[band] for band in bands], markers, effort, threads)
        counts += await threads.run(effort, partial(count, left, right, places, len(markers), stop))
        del left, right  # or they would still be held while the next are read
    return np.hstack([pairs, counts])


async def _pick(
    context: JobContext,
    side: int,
    band: range,
    rows: NDArray[np.intp],
    markers: range,
    effort: Effort,
    threads: Threads,
) -> Rows:
    source, inputs = (await context.sides())[side], context.equipment.inputs
    in_chunks = rows + band.start % chunk_rows(context.plan.markers)
    return [await inputs.load_span(source, source.chunks_of([band]), markers, effort, threads, in_chunks)]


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
    if (
        pairs := await aside.run(
            effort, partial(grm_screen.survivors, tile, margins, between=bool(context.plan.counts_of_b))
        )
    ) is None:
        return None
    stop = products.stop_on(context, threads, effort)
    sums = await threads.run(effort, partial(grm_screen.recount, table, bands[0], bands[1], pairs, stop))
    return np.hstack([pairs, sums])


async def other_products(
    context: JobContext, tile: ExactTile, which: slice, threads: Threads, effort: Effort
) -> list[Entries]:
    """Some of the products that the job would have without a minimum."""
    plan = context.plan
    unscreened = Request(
        a=plan.a,
        b=plan.b,
        reducer=replace(plan.reducer, minimum=None),
        rounding=plan.rounding and replace(plan.rounding, screen=None),
    )
    others = planner.products_of(unscreened)[which]
    return await products.of_bands(context, others, _bands(context, tile), effort, threads)


def _bands(context: JobContext, tile: ExactTile) -> list[range]:
    """The tile's samples of A and of B, with their padding."""
    firsts = tile.rows.start, tile.columns.start
    return [range(first, first + size) for first, size in zip(firsts, context.plan.tile_shape, strict=True)]
