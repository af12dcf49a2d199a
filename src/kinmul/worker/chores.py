"""What happens to a chunk after the multiplying: it is decoded by one worker and checked by another."""

from functools import partial
from typing import TypedDict

import numpy as np
from numpy.typing import NDArray

from kinmul.coding import check
from kinmul.errors import Corrupt
from kinmul.genotypes import kinship, tables
from kinmul.genotypes.chunks import digest
from kinmul.scheduling.messages import Check, Decode, Fault, Holders, Status
from kinmul.store import keys
from kinmul.store.client import Mismatch
from kinmul.worker import sketching
from kinmul.worker.context import JobContext
from kinmul.worker.gathering import gather
from kinmul.worker.turns import Effort

Products = list[NDArray[np.int32]]


class Result(TypedDict, total=False):
    """Fields of an `Outcome`."""

    status: Status
    digest: str
    size: int
    used: Holders
    faults: tuple[Fault, ...]
    detail: str


async def decode(context: JobContext, task: Decode, effort: Effort) -> Result:
    equipment = context.equipment
    if context.plan.reducer.kind != "table":
        await sketching.prefetch_bands(context, task.chunk, effort)
    async with context.chore_turn(effort):
        gathered = await gather(context, task)
        if not gathered.enough:
            return Result(status="short", faults=gathered.faults)
        products = await equipment.chore_threads.run(effort, gathered.products)
        products[0] = equipment.drill.decoded(products[0])
        data, name = await stored_form(context, task.chunk, products, effort)
        result = Result(
            status="done", digest=name, size=len(data), used=gathered.used, faults=gathered.faults
        )
        del gathered, products
    await equipment.store.put(keys.table_chunk(context.job, name), equipment.drill.stored(data))
    return result


async def verify(context: JobContext, task: Check, effort: Effort) -> Result:
    """The verdict is on the bytes in the store, whatever their maker had in its memory."""
    plan, equipment = context.plan, context.equipment
    await sketching.prefetch_bands(context, task.chunk, effort)
    try:
        data = await equipment.store.get_checked(keys.table_chunk(context.job, task.digest), task.digest)
    except Corrupt as error:
        return Result(status="garbled" if isinstance(error, Mismatch) else "absent", detail=str(error))
    async with context.chore_turn(effort):
        if plan.reducer.kind == "table":
            products = await equipment.chore_threads.run(effort, lambda: _expand(data, plan.chunk_shape))
        else:
            # Freivalds cannot cover a reducer, so this machine must come to the same bytes by itself.
            gathered = await gather(context, task)
            if not gathered.enough:
                return Result(status="short", faults=gathered.faults)
            products = await equipment.chore_threads.run(effort, gathered.products)
            if (await stored_form(context, task.chunk, products, effort))[0] != data:
                return Result(status="wrong")
        passed = bool(products) and await freivalds(context, task.chunk, products, effort)
    return Result(status="done" if equipment.drill.verdict(passed) else "wrong")


async def freivalds(context: JobContext, chunk: int, products: Products, effort: Effort) -> bool:
    for product, entries in zip(context.plan.products, products, strict=True):
        left, right = await sketching.chunk_sketches(context, chunk, product, effort)
        if not await context.equipment.chore_threads.run(effort, partial(check.passes, entries, left, right)):
            sketching.forget_sketches(context)
            return False
    return True


async def stored_form(
    context: JobContext, chunk: int, products: Products, effort: Effort
) -> tuple[bytes, str]:
    """The bytes that the plan's reducer makes of a chunk's products, and their digest."""
    plan = context.plan
    bands = plan.bands_of(chunk)
    counts = []
    if plan.reducer.kind == "kinship":
        counts = [await sketching.code_counts(context, side, bands[side], effort) for side in (0, 1)]

    def reduce() -> tuple[bytes, str]:
        if plan.reducer.kind == "table":
            data = tables.compress_chunk(products[0])
        else:
            pairs = kinship.reduce(
                [each[: len(counts[0]), : len(counts[1])] for each in products],
                counts[0],
                counts[1],
                markers=plan.markers,
                origin=(bands[0] * plan.chunk_shape[0], bands[1] * plan.chunk_shape[1]),
                minimum=plan.reducer.minimum,
                within=plan.reducer.within,
            )
            data = tables.compress_pairs(pairs)
        return data, digest(data)

    return await context.equipment.chore_threads.run(effort, reduce)


def _expand(data: bytes, shape: tuple[int, int]) -> Products:
    try:
        return [tables.expand_chunk(data, shape)]
    except (RuntimeError, ValueError):  # not a chunk at all, which is one way of being wrong
        return []
