"""Answering one stripe at one point."""

import asyncio
from functools import cache

from kinmul.coding import encode
from kinmul.kernel import Packed, Rows, Stop
from kinmul.scheduling import tiling
from kinmul.scheduling.messages import Multiply
from kinmul.scheduling.replies import Piece, seal
from kinmul.worker.context import JobContext
from kinmul.worker.held import Reply
from kinmul.worker.inputs import TRANSFERS, Input
from kinmul.worker.turns import Effort


async def multiply(context: JobContext, task: Multiply, effort: Effort) -> None:
    plan, equipment = context.plan, context.equipment
    key = context.job, context.epoch, task.stripe, task.point
    if key in equipment.held:
        return
    sides = await context.sides()
    stripe = plan.stripes[task.stripe]
    needs = []
    for side, bands in enumerate((stripe.rows, stripe.columns)):
        blocks = encode.blocks_read(plan.code, task.point, side)
        needs.append(
            sides[side].chunks_of(s for b in blocks for s in tiling.block_rows(plan, side, bands, b))
        )
    at_once = 1 if task.insurance else TRANSFERS
    await asyncio.gather(*(equipment.inputs.prefetch(sides[s], needs[s], effort, at_once) for s in (0, 1)))
    async with context.product_turn(effort):
        loaded = [await equipment.inputs.load(sides[side], needs[side], effort) for side in (0, 1)]
        pieces = await equipment.product_threads.run(
            effort, lambda: _pieces(context, task, sides, loaded, effort.stop)
        )
    equipment.held.add(key, Reply(effort.rank, pieces))


def _pieces(
    context: JobContext, task: Multiply, sides: list[Input], loaded: list[dict[int, Packed]], stop: Stop
) -> dict[int, Piece]:
    plan, drill = context.plan, context.equipment.drill
    stripe = plan.stripes[task.stripe]
    height, width = plan.grain
    pieces = {}
    for bands in tiling.rectangles(plan, stripe):

        @cache
        def blocks(side: int, block: int, bands: tuple[range, range] = bands) -> Rows:
            return sides[side].rows(tiling.block_rows(plan, side, bands[side], block), loaded[side])

        layers = []
        for product in plan.products:
            lenses, primes = (product.left, product.right), product.primes_from(plan.primes)
            layers += encode.reply(plan.code, task.point, blocks, lenses, primes, plan.markers, stop)
        for chunk in stripe.chunks:
            row, column = plan.bands_of(chunk)
            if row in bands[0] and column in bands[1]:
                top, left = bands[0].index(row) * height, bands[1].index(column) * width
                data = b"".join(
                    drill.residues(layer[top : top + height, left : left + width], prime).tobytes()
                    for layer, (_, prime) in zip(layers, plan.layers, strict=True)
                )
                pieces[chunk] = seal(context.tag(task.stripe, chunk, task.point), data)
    return pieces
