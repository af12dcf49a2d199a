"""Answering stripes at one point."""

import asyncio
from functools import cache

from kinmul.analyses import grm_screen
from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.kernel import Packed, Rows, Stop
from kinmul.planning import geometry
from kinmul.planning.memory import product_bytes
from kinmul.planning.plan import SCREEN
from kinmul.protocol.replies import WHOLE, Piece, seal
from kinmul.protocol.tasks import Multiply
from kinmul.worker.inputs.rows import Input
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import finishing, gathering, marker_counts
from kinmul.worker.tasks.batches import Finished, Output, segment_writer, side_by_side
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.packing import Products
from kinmul.worker.tasks.products import limbs_of, of_blocks, screen_of


async def multiply(context: JobContext, task: Multiply, effort: Effort) -> None:
    parts = task.one_by_one(context.plan)
    tiles = [context.plan.tile_at(each.stripe, task.point) for each in parts]
    stored = [each for each in tiles if each is not None]
    with segment_writer(context, task, stored, checked=False) as segment:
        output = Output(context, task, segment)

        async def answer(part: Multiply, own: Effort) -> None:
            with context.equipment.demand.working(own.rank):
                await compute(context, part, own, output=output)

        await side_by_side(answer, parts, effort)


async def compute(
    context: JobContext, task: Multiply, effort: Effort, *, output: Output | None = None
) -> dict[int, Piece]:
    """Offers this point's reply for one stripe. Without `output` it returns the pieces, by their tiles."""
    plan, equipment = context.plan, context.equipment
    sides = await context.sides()
    stripe = plan.stripe(task.stripe)
    needs = []
    for side, bands in enumerate((stripe.rows, stripe.columns)):
        blocks = encode.blocks_read(plan.code, task.point, side)
        needs.append(
            sides[side].chunks_of(s for b in blocks for s in geometry.block_rows(plan, side, bands, b))
        )
    await asyncio.gather(*(equipment.inputs.prefetch(sides[s], needs[s], effort) for s in (0, 1)))
    counts = await marker_counts.fetch(context, effort)
    with equipment.unsynced.claim(effort.rank) as claim:
        async with context.product_turn(effort), equipment.inputs.memory.making_room(product_bytes(plan)):
            made = await _make(context, task, needs, counts, effort, sync=output is not None)
            if isinstance(made, Finished):
                await claim.take(made.size)  # within the turn, so that a slow disk holds up the next product
        tag = context.tag(task.stripe, WHOLE, task.point, task.id)
        if output is None:
            return {WHOLE: seal(tag, made.packed)} if isinstance(made, Finished) else made
        if isinstance(made, Finished):
            await output.offer_tile(tag, made, effort)
        else:
            output.offer(list(made.values()), effort)
        return {}


async def _make(
    context: JobContext, task: Multiply, needs: list[list[int]], counts: bytes, effort: Effort, *, sync: bool
) -> dict[int, Piece] | Finished:
    """Its inputs and its sums are freed when it returns, and so do not outlast the turn that covers them."""
    plan, equipment, sides = context.plan, context.equipment, await context.sides()
    loaded = [await equipment.inputs.load(sides[side], needs[side], effort) for side in (0, 1)]
    work = context, task, sides, loaded, counts, effort.stop
    threads = (
        equipment.passing_threads
        if equipment.demand.passes_others(effort.rank)
        else equipment.product_threads
    )
    if not gathering.is_tile(plan, task.point):
        return await threads.run(effort, lambda: _pieces(*work))
    products = await threads.run(effort, lambda: _raw_products(*work))
    tile = plan.tile_at(task.stripe, task.point) if sync else None
    return await finishing.finish(context, tile, products, effort, threads)


def _raw_products(
    context: JobContext,
    task: Multiply,
    sides: list[Input],
    loaded: list[dict[int, Packed]],
    counts: bytes,
    stop: Stop,
) -> Products:
    plan, stripe = context.plan, context.plan.stripe(task.stripe)
    left, right = (
        sides[side].rows(geometry.block_rows(plan, side, bands, block), loaded[side])
        for side, bands, block in zip(
            (0, 1), (stripe.rows, stripe.columns), divmod(task.point, plan.q), strict=True
        )
    )
    made = of_blocks(context, plan.products, counts, left, right, stop)
    return [context.equipment.drill.product(entries) for entries in made]


def _pieces(
    context: JobContext,
    task: Multiply,
    sides: list[Input],
    loaded: list[dict[int, Packed]],
    counts: bytes,
    stop: Stop,
) -> dict[int, Piece]:
    plan, drill = context.plan, context.equipment.drill
    stripe = plan.stripe(task.stripe)
    height, width = plan.block_shape
    pieces, limbs = {}, [] if plan.screened else limbs_of(plan, counts)
    for bands in geometry.rectangles(plan, stripe):

        @cache
        def blocks(side: int, block: int, bands: tuple[range, range] = bands) -> Rows:
            return sides[side].rows(geometry.block_rows(plan, side, bands[side], block), loaded[side])

        layers = []
        for product in plan.products:
            codings, primes = (product.left, product.right), product.primes_from(plan.primes)
            if product.limb is None:
                layers += encode.reply(plan.code, task.point, blocks, codings, primes, plan.markers, stop)
            elif product.limb == SCREEN:
                weights = grm_screen.weights(screen_of(context, counts))
                layers += encode.weighted_reply(plan.code, task.point, blocks, weights, primes, stop)
            else:
                layers += encode.terms_reply(plan.code, task.point, blocks, limbs[product.limb], primes, stop)
        for tile in [WHOLE] if plan.systematic else stripe.tiles:
            row, column = (bands[0].start, bands[1].start) if plan.systematic else plan.bands_of(tile)
            if row in bands[0] and column in bands[1]:
                top, left = bands[0].index(row) * height, bands[1].index(column) * width
                data = b"".join(
                    drill.residues(layer[top : top + height, left : left + width], prime).tobytes()
                    for layer, (_, prime) in zip(layers, plan.layers, strict=True)
                )
                pieces[tile] = seal(context.tag(task.stripe, tile, task.point, task.id), data)
    return pieces
