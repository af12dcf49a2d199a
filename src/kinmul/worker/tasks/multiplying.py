"""Answering stripes at one point."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import cache, partial

from kinmul.analyses import grm_screen
from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.kernel import Residues, Rows, Stop, Terms
from kinmul.arithmetic.kernel.gathering import Gathering
from kinmul.arithmetic.kernel.pairs import suits_pairs
from kinmul.planning import geometry
from kinmul.planning.memory import crowded_bytes, product_bytes
from kinmul.planning.plan import SAMPLED, SCREEN, Product
from kinmul.protocol.replies import WHOLE, Piece, seal
from kinmul.protocol.tasks import Multiply
from kinmul.worker.inputs.rows import RowReader
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import finishing, gathering, marker_counts, preparing, products, reducing, sampled
from kinmul.worker.tasks.batches import Finished, Output, segment_writer, side_by_side
from kinmul.worker.tasks.context import JobContext

Rectangle = tuple[range, range]  # bands of A by bands of B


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
    needs = [sides[side].chunks_of(_spans_read(context, task, side)) for side in (0, 1)]
    with equipment.meter.during("inputs"):
        rows = (equipment.inputs.prefetch(sides[s], needs[s], effort) for s in (0, 1))
        # Every tile needs the draw, so the few rows for that must not queue behind all tasks' bands.
        draw = [sampled.drawn(context, effort)] if plan.sampling else []
        await asyncio.gather(*draw, *rows, marker_counts.fetch(context, effort))  # all before the turn
    size = product_bytes(plan, on_grid=gathering.is_tile(plan, task.point))
    with equipment.unsynced.claim(effort.rank) as claim:
        async with (
            _prepared(context, task, effort) if output else contextlib.nullcontext(),
            context.product_turn(effort, size),
            equipment.inputs.memory.making_room(size - crowded_bytes(plan)),
        ):
            with equipment.meter.during("computing"):
                made = await _make(context, task, needs, effort, sync=output is not None)
            if isinstance(made, Finished):
                with equipment.meter.during("disk"):  # within the turn, so that it holds up the next product
                    await claim.take(made.size)
        tag = context.tag(task.stripe, WHOLE, task.point, task.id)
        if output is None:
            return {WHOLE: seal(tag, made.packed)} if isinstance(made, Finished) else made
        if isinstance(made, Finished):
            with equipment.meter.during("disk"):
                await output.offer_tile(tag, made, effort)
        else:
            output.offer(list(made.values()), effort)
        return {}


def _spans_read(context: JobContext, task: Multiply, side: int) -> list[range]:
    """The samples of A, or of B, that go into this point's share."""
    plan, stripe = context.plan, context.plan.stripe(task.stripe)
    blocks, bands = encode.blocks_read(plan.code, task.point, side), (stripe.rows, stripe.columns)[side]
    return [span for block in blocks for span in geometry.block_rows(plan, side, bands, block)]


@contextlib.asynccontextmanager
async def _prepared(context: JobContext, task: Multiply, effort: Effort) -> AsyncIterator[None]:
    """Prepares a tile's bands while the products before it run. Not much sooner, or they might be evicted.

    An urgent product does not queue behind those.
    """
    tile = context.plan.tile_at(task.stripe, task.point)
    needs = [] if tile is None else [*sampled.needs(context, tile), *reducing.needs(context, tile)]
    queues = needs and task.priority > 0
    async with (
        context.equipment.next_products.turn(effort.rank, 1 / 4) if queues else contextlib.nullcontext()
    ):
        await preparing.prepare(context, needs, effort)
        yield


async def _make(
    context: JobContext, task: Multiply, needs: list[list[int]], effort: Effort, *, sync: bool
) -> dict[int, Piece] | Finished:
    """Its inputs and its sums are freed when it returns, and so do not outlast the turn that covers them."""
    plan, equipment, stripe = context.plan, context.equipment, context.plan.stripe(task.stripe)
    threads = (
        equipment.passing_threads
        if equipment.demand.passes_others(effort.rank)
        else equipment.product_threads
    )
    if not gathering.is_tile(plan, task.point):
        return await _coded(context, task, needs, effort, threads)
    blocks = zip((0, 1), (stripe.rows, stripe.columns), divmod(task.point, plan.q), strict=True)
    bands = [geometry.block_rows(plan, *block)[0] for block in blocks]
    made = await products.of_bands(context, plan.products, bands, effort, threads)
    made = [equipment.drill.product(entries) for entries in made]
    tile = plan.tile_at(task.stripe, task.point) if sync else None
    return await finishing.finish(context, tile, made, effort, threads)


async def _coded(
    context: JobContext, task: Multiply, needs: list[list[int]], effort: Effort, threads: Threads
) -> dict[int, Piece]:
    """The pieces of a point whose shares mix blocks."""
    plan, inputs, sides = context.plan, context.equipment.inputs, await context.sides()
    counts, primes = await marker_counts.fetch(context, effort), [prime for _, prime in plan.layers]
    sums: dict[Rectangle, list[Residues]] = {}
    pieces: dict[int, Piece] = {}

    def add(markers: range, *readers: RowReader) -> None:
        limbs = [] if plan.screened else products.limbs_of(context, counts, markers)
        for bands in geometry.rectangles(plan, plan.stripe(task.stripe)):

            @cache
            def blocks(side: int, block: int, bands: Rectangle = bands) -> Rows:
                return readers[side](geometry.block_rows(plan, side, bands[side], block))

            more: list[Residues] = []
            for group, own in products.by_group(context, plan.products, counts, markers):
                more += _layers(context, task.point, own, blocks, group, limbs, counts, effort.stop)
            sums[bands] = list(map(encode.add, sums[bands], more, primes)) if markers.start else more
            if markers.stop == plan.markers:
                pieces.update(_pieces(context, task, bands, sums.pop(bands)))

    if plan.sampling:  # whose gathered rows have the markers of all spans
        rows = [
            await sampled.reader(context, side, _spans_read(context, task, side), effort) for side in (0, 1)
        ]
        await threads.run(effort, partial(add, range(plan.markers), *rows))
        return pieces
    for markers in plan.marker_spans:
        rows = [await inputs.load_rows(sides[side], needs[side], markers, effort, threads) for side in (0, 1)]
        await threads.run(effort, partial(add, markers, *rows))
        del rows  # or they would still be held while the next are read
    return pieces


def _layers(
    context: JobContext,
    point: int,
    wanted: list[Product],
    read: encode.BlockReader,
    group: Gathering,
    limbs: list[Terms],
    counts: bytes,
    stop: Stop,
) -> list[Residues]:
    plan, markers, layers = context.plan, group.markers, []
    blocks = cache(lambda side, block: group.rows(read(side, block)))
    if (first := plan.products[0]).limb == SAMPLED and context.drawn:
        primes = first.primes_from(plan.primes)
        return encode.reply_of_runs(plan.code, point, blocks, first.left, context.drawn.levels, primes, stop)
    reads_all = plan.systematic and not plan.rounding  # a textbook code's point may not have the first blocks
    if reads_all and suits_pairs(blocks(0, 0), blocks(1, 0), markers, len(plan.products)):
        both = [(each.left, each.right) for each in plan.products]
        own = [each.primes_from(plan.primes) for each in plan.products]
        return encode.replies_by_pairs(plan.code, point, blocks, both, own, markers, stop)
    for product in wanted:
        codings, primes = (product.left, product.right), product.primes_from(plan.primes)
        if product.limb is None:
            layers += encode.reply(plan.code, point, blocks, codings, primes, markers, stop)
        elif product.limb == SCREEN:
            weights = grm_screen.weights(products.screen_of(context, counts))
            layers += encode.weighted_reply(plan.code, point, blocks, weights, primes, stop)
        else:
            layers += encode.terms_reply(
                plan.code, point, blocks, group.terms(limbs[product.limb]), primes, stop
            )
    return layers


def _pieces(
    context: JobContext, task: Multiply, bands: Rectangle, layers: list[Residues]
) -> dict[int, Piece]:
    plan, drill, pieces = context.plan, context.equipment.drill, {}
    height, width = plan.block_shape
    for tile in [WHOLE] if plan.systematic else plan.stripe(task.stripe).tiles:
        row, column = (bands[0].start, bands[1].start) if plan.systematic else plan.bands_of(tile)
        if row in bands[0] and column in bands[1]:
            top, left = bands[0].index(row) * height, bands[1].index(column) * width
            data = b"".join(
                drill.residues(layer[top : top + height, left : left + width], prime).tobytes()
                for layer, (_, prime) in zip(layers, plan.layers, strict=True)
            )
            pieces[tile] = seal(context.tag(task.stripe, tile, task.point, task.id), data)
    return pieces
