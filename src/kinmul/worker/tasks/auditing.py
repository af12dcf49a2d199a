"""Finding the culprit behind a tile that failed its check: a reply, its maker, or the checker.

A bug that every worker has must fail the job, and not put the pool in quarantine one worker after another.
So an auditor does the faulty step itself, and reports an error if its own result is no better.
"""

import asyncio
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import storage
from kinmul.arithmetic.kernel import Residues
from kinmul.check import freivalds
from kinmul.data.chunks import digest
from kinmul.planning.plan import Product
from kinmul.protocol.replies import WHOLE, Piece, seal
from kinmul.protocol.tasks import Audit, Fault, Multiply
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import finishing, multiplying, reducing, sketching
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.gathering import Gathered, fetching, gather
from kinmul.worker.tasks.packing import Products, Unreadable, pack, unpack
from kinmul.worker.tasks.tile_tasks import Ending

_REMEDY = (
    "That worker's machine may be faulty, which a third machine would settle. If sound machines find the "
    "same, it is a bug in kinmul, so please report it. If the bug is in the compiled code, workers started "
    "with KINMUL_KERNEL=numpy and KINMUL_CHECK=numpy avoid it"
)


async def audit(context: JobContext, task: Audit, effort: Effort) -> Ending:
    """Goes through the tiles in order, so that two auditors find the same fault."""
    for each in task.one_by_one(context.plan):
        if (ending := await _audit_tile(context, each, effort))["status"] != "done":
            break
    return ending


async def _audit_tile(context: JobContext, task: Audit, effort: Effort) -> Ending:
    await sketching.prefetch_bands(context, task.tile, effort)
    gathered = await gather(context, task, len(task.replies))
    with fetching(context, task, task.source) as arrival:
        disputed = await asyncio.shield(arrival)
    if isinstance(disputed, Fault) or gathered.faults:
        return Ending(
            status="short", faults=gathered.faults + ((disputed,) if isinstance(disputed, Fault) else ())
        )
    async with context.tile_turn(effort):
        try:
            products = await context.equipment.tile_threads.run(effort, lambda: gathered.products(task.tile))
        except Unreadable as error:
            wrong = {error.point}
        else:
            if await sketching.passes(context, task.tile, products, effort):
                return await _compare(context, task.tile, products, disputed, effort)
            wrong = await _wrong_points(context, task, gathered, effort)
    if not wrong:
        found = f"{context.equipment.name} finds that tile {task.tile} fails its check"
        return Ending(status="error", detail=f"{found} although every reply passes. {_REMEDY}")
    why = f"miscomputed its reply for tile {task.tile}"
    faults = tuple(Fault(gathered.pieces[point].tag.task, "wrong", why) for point in sorted(wrong))
    if await _own_reply_fails(context, task, min(wrong), effort):
        name = context.equipment.name
        detail = (
            f"a reply for tile {task.tile} fails its check, also when {name} computes it again. {_REMEDY}"
        )
        return Ending(status="error", detail=detail, faults=faults)
    return Ending(status="short", faults=faults)


async def _compare(
    context: JobContext, tile: int, products: Products, disputed: Piece, effort: Effort
) -> Ending:
    """The replies are right. So the checker was wrong, unless the disputed tile is not what they make."""
    plan, threads = context.plan, context.equipment.tile_threads
    products, first = await reducing.make(context, tile, products, effort)
    if len(products) > len(plan.products) and not await sketching.passes(context, tile, products, effort):
        detail = f"tile {tile} fails its check, also when {context.equipment.name} completes it. {_REMEDY}"
        return Ending(status="error", detail=detail)
    # This shows a reducer that does not repeat itself, or two screens that differ. Nobody could agree then.
    reduced = await reducing.reduce(context, tile, products, effort)

    def is_right(piece: Piece) -> bool:
        try:
            return np.array_equal(unpack(plan, piece), products) and finishing.has_stored(
                plan, piece, reduced
            )
        except Unreadable:
            return False

    def own_piece() -> Piece:
        stored = storage.compress(first)
        return seal(disputed.tag, pack(plan, products, stored), digest(stored))

    def repeats_itself() -> bool:
        return is_right(own_piece()) and finishing.searches_agree(plan, disputed.tag, products)

    sound = await threads.run(effort, repeats_itself)
    if sound and plan.sampling:  # whose checker searches the tile as it is packed
        sound = bool(await finishing.judge(context, tile, await threads.run(effort, own_piece), effort))
    if not sound:
        detail = f"{context.equipment.name} finds that tile {tile} changes when it is reduced and stored"
        return Ending(status="error", detail=f"{detail}. {_REMEDY}")
    return Ending(status="done" if await threads.run(effort, partial(is_right, disputed)) else "wrong")


async def _own_reply_fails(context: JobContext, task: Audit, point: int, effort: Effort) -> bool:
    """It computes the whole stripe, since a bug may show only in a product of that shape."""
    pieces = await multiplying.compute(context, Multiply(task.id, task.stripe, point), effort)
    own = Gathered(context.plan, {point: pieces[WHOLE if context.plan.systematic else task.tile]}, ())
    async with context.tile_turn(effort):
        try:
            return bool(await _wrong_points(context, task, own, effort))
        except Unreadable:
            return True


async def _wrong_points(context: JobContext, task: Audit, gathered: Gathered, effort: Effort) -> set[int]:
    """Freivalds' test on each piece: sᵀ·piece·r must be Σ u[i]·v[j]·(sᵀ·Aᵢ)·(rᵀ·Bⱼ) modulo the prime."""
    plan = context.plan
    weights = [freivalds.fresh_weights(rows) for rows in plan.block_shape]
    terms = {product: np.zeros((plan.p, plan.q, freivalds.TRIALS), object) for product in plan.products}
    for markers in plan.marker_spans:
        for product, required in zip(
            plan.products, await sketching.required(context, effort, markers), strict=True
        ):
            terms[product] += await _block_terms(context, task, required, weights, markers, effort)

    def fails(point: int, piece: Residues, product: Product, prime: int) -> bool:
        u, v = (np.array(vector, object) for vector in plan.code.vectors(point, prime))
        gaps = v @ np.tensordot(u, terms[product], 1) - np.array(freivalds.observed(piece, *weights), object)
        return bool((gaps % prime).any()) or int(piece.max()) >= prime

    def wrong() -> set[int]:
        layers = zip(gathered.layers(), plan.layers, strict=True)
        return {point for pieces, layer in layers for point in pieces if fails(point, pieces[point], *layer)}

    points = await context.equipment.tile_threads.run(effort, wrong)
    # A reply that is the tile itself must be right as integers, and not only modulo the primes.
    if (own := plan.point_of(task.tile)) is not None and own in gathered.pieces.keys() - points:
        products = await context.equipment.tile_threads.run(effort, partial(gathered.products, task.tile))
        if not await sketching.passes(context, task.tile, products, effort):
            points.add(own)
    return points


async def _block_terms(
    context: JobContext,
    task: Audit,
    required: sketching.Required,
    weights: list[NDArray[np.uint8]],
    markers: range,
    effort: Effort,
) -> NDArray[np.object_]:
    """(sᵀ·Aᵢ)·(rᵀ·Bⱼ) as Python integers: (p, q, trials). Only two sketches are held at a time."""
    plan = context.plan

    async def block_sketch(side: int, block: int) -> freivalds.Sketch:
        top, height = sketching.tile_rows(context, task.tile)[side].start, plan.block_shape[side]
        top -= top % (height * (plan.p, plan.q)[side])  # of the first block of the codeword
        span = range(top + block * height, top + (block + 1) * height)
        return await sketching.sketch(
            context, side, span, required.views[side], weights[side], effort, markers
        )

    terms = np.zeros((plan.p, plan.q, freivalds.TRIALS), object)
    for i in range(plan.p):
        left = await block_sketch(0, i)
        for j in range(plan.q):
            right = await block_sketch(1, j)
            terms[i, j] = await context.equipment.tile_threads.run(
                effort, partial(required.expected, left, right)
            )
    return terms
