"""Reading the original inputs for a check, a few chunks at a time."""

from collections.abc import AsyncIterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul import kernel
from kinmul.coding import check
from kinmul.coding.check import Sketch
from kinmul.genotypes.chunks import chunk_rows
from kinmul.kernel import Lens, Rows
from kinmul.scheduling import tiling
from kinmul.scheduling.plan import Product
from kinmul.worker.context import JobContext, SketchKey
from kinmul.worker.turns import Effort

CHUNKS_AT_ONCE = 8


async def prefetch_bands(context: JobContext, chunk: int, effort: Effort) -> None:
    for side, (source, band) in enumerate(
        zip(await context.sides(), context.plan.bands_of(chunk), strict=True)
    ):
        indices = source.chunks_of([tiling.band_rows(context.plan, side, band)])
        await context.equipment.inputs.prefetch(source, indices, effort)


async def chunk_sketches(context: JobContext, chunk: int, product: Product, effort: Effort) -> list[Sketch]:
    """Of its band of A, and of B. In A·Aᵀ one sketch of a band serves on either side, but never on both.

    Equal weights on both sides would pass any error that is the negative of its transpose.
    """
    plan = context.plan
    left, right = (
        SketchKey(context.job, context.epoch, cohort.digest, tiling.band_rows(plan, side, band), lens)
        for side, cohort, band, lens in zip(
            (0, 1), (plan.a, plan.b), plan.bands_of(chunk), (product.left, product.right), strict=True
        )
    )
    keys = left, right._replace(second=left == right)
    return [await _band_sketch(context, side, key, effort) for side, key in enumerate(keys)]


async def _band_sketch(context: JobContext, side: int, key: SketchKey, effort: Effort) -> Sketch:
    """Its weights are secret, so they are as fresh for a band's second chunk as for its first."""
    async with context.sketching[key]:
        if (known := context.equipment.sketches.get(key)) is None:
            weights = check.fresh_weights(len(key.rows))
            known = await sketch(context, side, key.rows, key.lens, weights, effort)
            context.equipment.sketches.put(key, known, known.sums.nbytes)
    return known


def forget_sketches(context: JobContext) -> None:
    """A failed check says something about the weights, and may have been their fault."""
    for key in context.equipment.sketches.keys():  # noqa: SIM118 (not a dict)
        if key.job == context.job:
            context.equipment.sketches.discard(key)


async def sketch(
    context: JobContext, side: int, span: range, lens: Lens, weights: NDArray[np.uint8], effort: Effort
) -> Sketch:
    sums = np.zeros((check.TRIALS, context.plan.markers), np.int32)  # a band is far under 2³¹ / 510 rows
    async for part, rows in _read(context, side, span, effort):
        some = np.ascontiguousarray(weights[:, part.start - span.start : part.stop - span.start])

        def add(rows: Rows = rows, some: NDArray[np.uint8] = some) -> None:
            np.add(sums, kernel.sketch(rows, lens, some, context.plan.markers), out=sums)

        await context.equipment.chore_threads.run(effort, add)
    return Sketch(weights, sums)


async def code_counts(context: JobContext, side: int, band: int, effort: Effort) -> NDArray[np.int64]:
    """How often each code stands in each of a band's real rows."""
    counts: list[NDArray[np.int64]] = []
    async for _, rows in _read(context, side, tiling.band_rows(context.plan, side, band), effort):

        def count(rows: Rows = rows) -> None:
            counts.extend(kernel.count_codes(part) for part in rows if not isinstance(part, int))

        await context.equipment.chore_threads.run(effort, count)
    return np.concatenate(counts)


async def _read(
    context: JobContext, side: int, span: range, effort: Effort
) -> AsyncIterator[tuple[range, Rows]]:
    source, equipment = (await context.sides())[side], context.equipment
    step = CHUNKS_AT_ONCE * chunk_rows(context.plan.markers)
    for start in range(span.start, min(span.stop, source.cohort.samples), step):
        part = range(start, min(start + step, span.stop))
        loaded = await equipment.inputs.load(source, source.chunks_of([part]), effort)
        await equipment.chore_threads.run(effort, partial(equipment.inputs.vouch, source, loaded))
        yield part, source.rows([part], loaded)
