"""Feeds the check of a job's steps with chunks. It chooses and reads rows by the check's own code."""

from functools import partial

from kinmul.check.rows import Chunking
from kinmul.check.thin import SketchPart
from kinmul.protocol.steps import MakeSketch
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps.shares import on_cores
from kinmul.worker.tasks.context import Equipment

CHUNKS_AT_ONCE = 16


async def part(equipment: Equipment, wish: MakeSketch, effort: Effort) -> bytes:
    cohort, rows = wish.cohort, range(*wish.rows)
    inputs, source = equipment.inputs, await equipment.inputs.open(cohort)
    chunking = Chunking(cohort.samples, cohort.markers, len(source.digests))
    own = range(rows.start - wish.band_start, rows.stop - wish.band_start)
    sketch, wanted = SketchPart(own, cohort.markers, wish.tasks, wish.seed), chunking.holding(rows)
    for top in range(0, len(wanted), CHUNKS_AT_ONCE):
        await inputs.prefetch(source, some := wanted[top : top + CHUNKS_AT_ONCE], effort)
        loaded = await inputs.load(source, some, effort)
        span, parts = chunking.cut(rows, loaded)
        adding = [partial(sketch.add, task, span.start - rows.start, parts) for task in wish.tasks]
        await on_cores(equipment, [partial(inputs.verify, source, loaded), *adding], effort)
    return await equipment.tile_threads.run(effort, sketch.finish)
