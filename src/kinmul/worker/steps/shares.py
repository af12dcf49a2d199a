"""Making a share from the cohort's chunks, and multiplying it on all of this worker's cores."""

import asyncio
import random
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from kinmul.arithmetic.kernel import Stop
from kinmul.arithmetic.thin import code
from kinmul.arithmetic.thin.share import PANEL, Packed, Shape, Share
from kinmul.arithmetic.thin.step import Plane, Sums, Thin
from kinmul.data.chunks import row_bytes
from kinmul.loops import all_of
from kinmul.protocol.steps import ShareName
from kinmul.worker.inputs.paged import PagedMemory
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import reading
from kinmul.worker.tasks.context import Equipment

T = TypeVar("T")

BATCH_BYTES, BATCHES_AT_ONCE = 20 << 20, 4  # of packed rows. Some are placed while the others come
THREAD_ENTRIES = 1 << 22  # the fewest that are worth a thread of their own


def shape_of(name: ShareName) -> Shape:
    return Shape(name.over, name.band[1] - name.band[0], name.cohort.markers, name.blocks)


def outputs_of(name: ShareName) -> range:
    return shape_of(name).part(*name.part)


def rows_of(name: ShareName) -> list[range]:
    """The samples of a share over markers: a span for each block that it has, which may be empty."""
    return [range(*name.band)[each.start : each.stop] for each in _places_of(name)]


def _places_of(name: ShareName) -> list[range]:
    """Among all of the band's outputs."""
    own, block = outputs_of(name), shape_of(name).block
    return [range(n * block + own.start, n * block + own.stop) for n in code.weights(name.blocks, name.point)]


async def make(
    equipment: Equipment,
    memory: PagedMemory,
    name: ShareName,
    effort: Effort,
    market: reading.Market | None = None,
) -> list[Share]:
    """A part for each thread. Without a market it reads whole chunks."""
    cohort, shape, weights = name.cohort, shape_of(name), code.weights(name.blocks, name.point)
    threads = min(equipment.budget.threads, 1 + len(outputs_of(name)) * shape.terms // THREAD_ENTRIES)
    missing_share, width = cohort.missing / cohort.samples / cohort.markers, row_bytes(cohort.markers)
    empty = partial(
        Share, shape, weights, planes=name.planes, missing_share=missing_share, allocate=memory.allocate
    )
    parts = await asyncio.to_thread(lambda: list(map(empty, shape.parts(threads, outputs_of(name)))))
    spans = rows_of(name) if name.over == "markers" else [range(*name.band)]
    if market:  # in an order of its own, or all would be at one neighbour at once
        spans = [range(*each.rows) for each in random.sample(market.neighbours, len(market.neighbours))]
    height, placing = max(1, BATCH_BYTES // width // PANEL) * PANEL, asyncio.Lock()
    batches = (rows[top : top + height] for rows in spans for top in range(0, len(rows), height))

    async def fetch(rows: range) -> list[Packed]:
        if market:
            columns = [range(width)[each.start // 4 : each.stop // 4] for each in _places_of(name)]
            return await market.read(cohort, rows, columns, effort)
        pieces = await reading.read(equipment, cohort, rows, effort)
        return [np.concatenate(pieces)] if any(len(each) % PANEL for each in pieces[:-1]) else pieces

    def add(part: Share, first: int, pieces: list[Packed]) -> None:
        for piece in pieces:
            part.add(first, piece)
            first += len(piece)

    async def fill() -> None:
        for rows in batches:
            pieces, first = await fetch(rows), rows.start - name.band[0]
            async with placing:
                await on_cores(equipment, [partial(add, part, first, pieces) for part in parts], effort)

    with equipment.demand.working(effort.rank):
        await all_of(fill() for _ in range(BATCHES_AT_ONCE if market else 2))
        await on_cores(equipment, [part.finish for part in parts], effort)
    return parts


async def multiply(
    equipment: Equipment, parts: Sequence[Share], name: ShareName, thin: Thin, effort: Effort
) -> Sums:
    planes: Sequence[Plane] = name.planes
    sums = np.zeros(
        (1 if name.over == "markers" else len(planes), thin.shape[1], shape_of(name).block), "<i8"
    )
    with equipment.demand.working(effort.rank):
        await on_cores(equipment, [partial(part.multiply, planes, thin, sums) for part in parts], effort)
    sums = sums[:, :, outputs_of(name).start : outputs_of(name).stop]
    equipment.drill.product(sums[0])
    return sums


async def on_cores(equipment: Equipment, works: Sequence[Callable[[], T]], effort: Effort) -> list[T]:
    async def run(work: Callable[[], T]) -> T:
        return await on_a_core(equipment, lambda _: work(), effort)

    return await asyncio.gather(*map(run, works))


async def on_a_core(equipment: Equipment, work: Callable[[Stop], T], effort: Effort) -> T:
    """It takes its turn by the job's rank, as any product does."""
    own = Effort(effort.rank)
    async with equipment.product_gate.turn(effort.rank, size=1 / 4):
        result = await equipment.product_threads.run(own, partial(work, own.stop))
    effort.cpu_s += own.cpu_s
    return result
