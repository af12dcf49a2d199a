"""A maker's side of the sampled screen: each band's drawn markers and margins, and their product."""

from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.sampling import Drawn, draw
from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import Entries, Rows, Share, Stop
from kinmul.worker.inputs.rows import RowReader
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import marker_classes
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.preparing import Need

_MARGINS = "sampled margins"


async def drawn(context: JobContext, effort: Effort) -> Drawn:
    plan, classes = context.plan, await marker_classes.fetch(context, effort)

    def work_out() -> Drawn:
        assert plan.sampling
        chosen = draw(plan.sampling, classes, [plan.a.digest, plan.b.digest])
        return context.equipment.of_markers.keep_arrays_of(
            Drawn(plan.sampling, classes, chosen, plan.marker_spans)
        )

    async with context.classifying:
        context.drawn = context.drawn or await context.equipment.tile_threads.run(effort, work_out)
    return context.drawn


def needs(context: JobContext, tile: int) -> Iterator[Need]:
    """What the tile's maker needs of its bands, if the job is sampled."""
    for band in enumerate(context.plan.samples_of(tile)) if context.plan.sampling else ():
        yield Need(
            _name(context, *band), context.equipment.inputs.memory.get, partial(_gathered, context, *band)
        )
        yield Need(context.band_key(_MARGINS, *band), context.totals.get, partial(margins, context, *band))


async def product(
    context: JobContext, bands: Sequence[range], effort: Effort, threads: Threads, stop: Stop
) -> Entries:
    """P of these samples of A and of B."""
    [wanted], levels = context.plan.products, (await drawn(context, effort)).levels
    left, right = [
        Share([await _gathered(context, side, band, effort)], [1], wanted.left)
        for side, band in enumerate(bands)
    ]
    return await threads.run(effort, partial(kernel.product_of_runs, left, right, levels, stop))


async def reader(context: JobContext, side: int, spans: Iterable[range], effort: Effort) -> RowReader:
    """Gives the gathered rows of any of these spans."""
    gathered = {span: await _gathered(context, side, span, effort) for span in spans}
    return lambda wanted: [part for span in wanted for part in gathered[span]]


async def margins(context: JobContext, side: int, span: range, effort: Effort) -> NDArray[np.int64]:
    """B of each of these samples."""
    table, threads = await drawn(context, effort), context.equipment.tile_threads

    async def add_up() -> NDArray[np.int64]:
        total = np.zeros(len(span), np.int64)
        async for markers, rows in _by_spans(context, side, span, effort):
            total += await threads.run(effort, partial(table.margins, rows, markers))
        return total

    return await context.of_band(_MARGINS, side, span, add_up)


async def _gathered(context: JobContext, side: int, span: range, effort: Effort) -> Rows:
    """Returns these samples' rows at the sampled markers.

    They are kept like a chunk, under a name that no other job has. Freivalds' test would show any rot.
    """
    plan, equipment, table = context.plan, context.equipment, await drawn(context, effort)
    cohort, memory = (plan.a, plan.b)[side], equipment.inputs.memory
    if not (real := range(cohort.samples)[span.start : span.stop]):
        return [len(span)]
    name = _name(context, side, real)
    async with context.totalling[name, real]:
        if known := memory.get(name):
            gathered = np.frombuffer(known.data, np.uint8).reshape(len(real), -1)
        else:
            gathered = await equipment.tile_threads.run(effort, partial(table.empty_rows, len(real)))
            async for markers, rows in _by_spans(context, side, real, effort):
                await equipment.tile_threads.run(effort, partial(table.gather, rows, markers, gathered))
            await equipment.tile_threads.run(effort, partial(memory.remember, name, gathered.ravel().data))
    return [gathered, len(span) - len(real)] if len(real) < len(span) else [gathered]


def _name(context: JobContext, side: int, span: range) -> str:
    return f"drawn by {context.plan.digest} from {(context.plan.a, context.plan.b)[side].digest} {span}"


async def _by_spans(
    context: JobContext, side: int, span: range, effort: Effort
) -> AsyncIterator[tuple[range, Rows]]:
    """Yields each of the plan's spans of markers, with these samples' rows there."""
    source, equipment = (await context.sides())[side], context.equipment
    indices, threads = source.chunks_of([span]), equipment.tile_threads
    for markers in context.plan.marker_spans:
        if context.plan.splits_markers:
            joined = await equipment.inputs.load_span(source, indices, markers, effort, threads)
        else:
            joined = await equipment.inputs.load_band(source, indices, effort, threads)
        yield markers, source.joined_rows([span], indices, joined)
        del joined  # or the rows would still be held while the next are read
