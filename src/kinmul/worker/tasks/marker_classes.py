"""Each marker's class in the table of a sampled screen.

The classes follow from a few rows of the larger cohort, so the plan need not list them. They need no check:
the screen's bound holds for any classes that do not depend on the draw.
"""

import asyncio
from functools import partial

import numpy as np

from kinmul.analyses.sampling import Classes
from kinmul.analyses.sampling_design import classify, spread_rows
from kinmul.analyses.terms import Counts
from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.packing import count_by_marker
from kinmul.planning.plan import SPAN_MARKERS
from kinmul.worker.inputs.rows import Input
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks.context import Equipment, JobContext


async def fetch(context: JobContext, effort: Effort) -> Classes:
    async def work_out() -> Classes:
        source = max(await context.sides(), key=lambda side: side.cohort.samples)
        equipment, markers = context.equipment, source.cohort.markers
        chosen = spread_rows(range(source.cohort.samples), markers)
        with equipment.to_keep.claim(effort.rank) as claim:
            await claim.take(sum(map(len, chosen)) * row_bytes(markers))
            rows = await read(equipment, source, chosen, effort)
            parts = [
                await equipment.tile_threads.run(effort, partial(_classes, rows, span))
                for span in spans_of(markers)
            ]
        return await asyncio.to_thread(equipment.of_markers.keep, np.concatenate(parts))

    async with context.classifying:
        if context.classes is None:
            context.classes = await work_out()
    return context.classes


async def read(equipment: Equipment, source: Input, spans: list[range], effort: Effort) -> Packed:
    """A copy of these rows, from chunks that match their hashes."""
    inputs, at = equipment.inputs, 0
    await inputs.prefetch(source, source.chunks_of(spans), effort)
    copy = np.empty((sum(map(len, spans)), row_bytes(source.cohort.markers)), np.uint8)
    for span in spans:
        loaded = await inputs.load(source, source.chunks_of([span]), effort)
        await equipment.tile_threads.run(effort, partial(inputs.verify, source, loaded))
        np.concatenate(source.rows([span], loaded), out=copy[at : at + len(span)])
        at += len(span)
    return copy


def spans_of(markers: int) -> list[range]:
    """The markers in parts whose counts take little memory."""
    return [range(at, min(markers, at + SPAN_MARKERS)) for at in range(0, markers, SPAN_MARKERS)]


def count(rows: Packed, markers: range) -> Counts:
    some = np.ascontiguousarray(rows[:, markers.start // 4 : row_bytes(markers.stop)])
    return count_by_marker(some, len(markers))


def _classes(rows: Packed, markers: range) -> Classes:
    return classify(count(rows, markers))
