"""Finding the culprit behind a chunk that failed its check: a reply, the decoder, or the checker."""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.coding import check
from kinmul.scheduling import tiling
from kinmul.scheduling.messages import Audit, Fault
from kinmul.scheduling.plan import Product
from kinmul.worker import chores, sketching
from kinmul.worker.chores import Result
from kinmul.worker.context import JobContext
from kinmul.worker.gathering import Gathered, gather
from kinmul.worker.turns import Effort


async def audit(context: JobContext, task: Audit, effort: Effort) -> Result:
    await sketching.prefetch_bands(context, task.chunk, effort)
    async with context.chore_turn(effort):
        gathered = await gather(context, task)
        if not gathered.enough:
            return Result(status="short", faults=gathered.faults)
        products = await context.equipment.chore_threads.run(effort, gathered.products)
        if await chores.freivalds(context, task.chunk, products, effort):
            _, name = await chores.stored_form(context, task.chunk, products, effort)
            return Result(status="done" if name == task.digest else "wrong")
        wrong = await _wrong_points(context, task.chunk, gathered, effort)
    if not wrong:
        return Result(
            status="error", detail=f"chunk {task.chunk} fails its check although every reply passes"
        )
    why = f"miscomputed its reply for chunk {task.chunk}"
    return Result(
        status="short",
        faults=tuple(Fault(p, seat, "spoiled", why) for p, seat in gathered.used if p in wrong),
    )


async def _wrong_points(context: JobContext, chunk: int, gathered: Gathered, effort: Effort) -> set[int]:
    """Freivalds' test on each piece: sᵀ·piece·r must be Σ u[i]·v[j]·(sᵀ·Aᵢ)·(rᵀ·Bⱼ) modulo the prime."""
    plan = context.plan
    weights = [check.fresh_weights(rows) for rows in plan.grain]
    terms = {
        product: await _block_terms(context, chunk, product, weights, effort) for product in plan.products
    }

    def fails(point: int, piece: NDArray, product: Product, prime: int) -> bool:
        u, v = (np.array(vector, object) for vector in plan.code.vectors(point, prime))
        gaps = v @ np.tensordot(u, terms[product], 1) - np.array(check.observed(piece, *weights), object)
        return bool((gaps % prime).any()) or int(piece.max()) >= prime

    def wrong() -> set[int]:
        layers = zip(gathered.layers(), plan.layers, strict=True)
        return {point for pieces, layer in layers for point in pieces if fails(point, pieces[point], *layer)}

    return await context.equipment.chore_threads.run(effort, wrong)


async def _block_terms(
    context: JobContext, chunk: int, product: Product, weights: list[NDArray[np.uint8]], effort: Effort
) -> NDArray:
    """(sᵀ·Aᵢ)·(rᵀ·Bⱼ) as Python integers: (p, q, trials). Only two sketches are held at a time."""
    plan = context.plan

    async def block_sketch(side: int, block: int) -> check.Sketch:
        band = plan.bands_of(chunk)[side]
        (span,) = tiling.block_rows(plan, side, range(band, band + 1), block)
        return await sketching.sketch(
            context, side, span, (product.left, product.right)[side], weights[side], effort
        )

    terms = np.zeros((plan.p, plan.q, check.TRIALS), object)
    for i in range(plan.p):
        left = await block_sketch(0, i)
        for j in range(plan.q):
            right = await block_sketch(1, j)
            terms[i, j] = await context.equipment.chore_threads.run(
                effort, partial(check.expected, left, right)
            )
    return terms
