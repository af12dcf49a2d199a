"""Running a job's reducer on one tile's products."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.centring import Centring
from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import Entries
from kinmul.check.sums import count_codes
from kinmul.errors import KinmulError
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import marker_counts, restating, screening, sketching
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.packing import Products
from kinmul.worker.tasks.preparing import Need
from kinmul.worker.tasks.relating.checking import Checker
from kinmul.worker.tasks.relating.making import Maker


async def make(
    context: JobContext, tile: int, products: Products, effort: Effort, threads: Threads | None = None
) -> tuple[Products, NDArray[np.generic]]:
    """From a tile's coded products: all that its checker needs, and what its stored bytes expand to.

    Any further counting runs on `threads`, which a task names if it has a product's turn.
    """
    if context.plan.model:
        exact = await _exact(context, tile, products, effort)
        exact = await Maker(context, effort).finish(exact, threads)
        return products, await _lay_out(context, exact, effort)
    if not context.plan.screened:
        return products, await reduce(context, tile, products, effort)
    exact, threads = await _exact(context, tile, products, effort), threads or context.equipment.tile_threads
    products, exact = await screening.finish(context, exact, threads, effort)
    return products, await _lay_out(context, exact, effort)


async def reduce(context: JobContext, tile: int, products: Products, effort: Effort) -> NDArray[np.generic]:
    """What the tile's stored bytes must expand to, as a checker finds it."""
    if context.plan.reducer.stores_product:
        return np.ascontiguousarray(products[0])
    return await _lay_out(context, await as_checked(context, tile, products, effort), effort)


async def as_checked(context: JobContext, tile: int, products: Products, effort: Effort) -> ExactTile:
    """What the reducer is given, by the check's own screens and counts."""
    plan = context.plan
    if plan.sampling and len(products) == 1:
        return await of_survivors(context, tile, products[0], effort)
    exact = await _exact(context, tile, products[1:] if plan.sampling else products, effort)
    if plan.model:
        return await Checker(context, effort).finish(exact, tile)
    if len(products) < plan.most_products:
        recounted = await sketching.recount(context, tile, exact.products[0], exact.counts, effort)
        return replace(exact, recounted=recounted)
    return exact


async def of_survivors(
    context: JobContext, tile: int, sampled: Entries | sketching.Searched, effort: Effort
) -> ExactTile:
    """Recounts the surviving pairs of a sampled product that has passed."""
    recounted = await sketching.recount_sampled(context, tile, sampled, effort)
    return replace(await _exact(context, tile, [], effort), recounted=recounted)


def of_large(
    context: JobContext, tile: int, large: NDArray[np.int32] | None, products: Sequence[Entries] = ()
) -> ExactTile:
    """What a reducer with a `least_entry` is given: the large entries, or else the products."""
    plan = context.plan
    return ExactTile(products, *plan.samples_of(tile), plan.markers, large=large)


def laid_out(context: JobContext, exact: ExactTile) -> NDArray[np.generic]:
    return context.equipment.drill.reduced(context.plan.reducer.laid_out(exact))


def needs(context: JobContext, tile: int) -> list[Need]:
    """What the reducer needs of the tile's bands."""
    return [
        Need(context.band_key("counts", *band), context.totals.get, partial(_counts, context, *band))
        for band in enumerate(context.plan.samples_of(tile))
        if context.plan.reducer.needs_counts
    ]


async def _exact(context: JobContext, tile: int, products: Products, effort: Effort) -> ExactTile:
    plan = context.plan
    rows, columns = plan.samples_of(tile)
    counts, totals = [], []
    if plan.centred_by:
        totals = [await _totals(context, side, span, effort) for side, span in enumerate((rows, columns))]
    if plan.reducer.needs_counts:
        counts = [await _counts(context, side, span, effort) for side, span in enumerate((rows, columns))]
    return ExactTile(products, rows, columns, plan.markers, counts, plan.rounding, context.centring, totals)


async def _lay_out(context: JobContext, exact: ExactTile, effort: Effort) -> NDArray[np.generic]:
    return await context.equipment.tile_threads.run(effort, partial(laid_out, context, exact))


async def _counts(context: JobContext, side: int, span: range, effort: Effort) -> NDArray[np.int64]:
    """How often each code stands in each of these samples' rows. A band is counted once for all its tiles."""

    async def count() -> NDArray[np.int64]:
        counts = np.zeros((len(span), 4), np.int64)
        for markers in context.plan.marker_spans:
            async for some, parts in sketching.read(context, side, span, effort, markers):
                more = await context.equipment.tile_threads.run(effort, partial(_count_twice, context, parts))
                counts[some.start - span.start : some.stop - span.start] += more
        return counts

    return await context.of_band("counts", side, span, count, alone=True)


async def _totals(context: JobContext, side: int, span: range, effort: Effort) -> NDArray[np.int64]:
    """What centres these samples."""
    threads = context.equipment.tile_threads
    counts = np.frombuffer(await marker_counts.fetch(context, effort), "<i4").reshape(-1, 4)
    async with context.counting:
        keep = context.equipment.of_markers.keep_arrays_of
        centring = context.centring or await threads.run(effort, lambda: keep(Centring.of(counts)))
        context.centring = centring

    async def add_up() -> NDArray[np.int64]:
        totals: list[NDArray[np.int64]] = []
        async for _, parts in sketching.read(context, side, span, effort):
            totals += [await threads.run(effort, partial(centring.totals, part)) for part in parts]
        last = parts[-1][-1], totals[-1][-1]
        await threads.run(effort, partial(restating.require_centring, centring, counts, *last))
        return np.concatenate(totals)

    return await context.of_band("totals", side, span, add_up)


def _count_twice(context: JobContext, parts: list[NDArray[np.uint8]]) -> NDArray[np.int64]:
    """Freivalds' test does not cover the counts, so the kernel and the check both count, and must agree."""
    counts = np.concatenate([count_codes(part) for part in parts])
    if not np.array_equal(counts, np.concatenate([kernel.count_codes(part) for part in parts])):
        raise KinmulError(f"the kernel and the check of {context.equipment.name} count genotypes differently")
    return counts
