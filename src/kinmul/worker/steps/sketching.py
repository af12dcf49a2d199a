"""Feeds the check of a job's steps with chunks. It chooses and reads rows by the check's own code."""

from collections.abc import Sequence
from functools import partial

from kinmul.check.rows import Chunking
from kinmul.check.thin import Sketch
from kinmul.planning.plan import CohortFacts
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps.shares import on_cores
from kinmul.worker.tasks.context import Equipment

CHUNKS_AT_ONCE = 16


async def sketch_of(
    equipment: Equipment, cohort: CohortFacts, band: range, planes: Sequence[Sequence[str]], effort: Effort
) -> Sketch:
    """`planes` are those of the steps over markers, and of those over samples."""
    inputs, source = equipment.inputs, await equipment.inputs.open(cohort)
    chunking = Chunking(cohort.samples, cohort.markers, len(source.digests))
    sketch, wanted = Sketch(len(band), cohort.markers, *planes), chunking.holding(band)
    for top in range(0, len(wanted), CHUNKS_AT_ONCE):
        await inputs.prefetch(source, some := wanted[top : top + CHUNKS_AT_ONCE], effort)
        loaded = await inputs.load(source, some, effort)
        rows, parts = chunking.cut(band, loaded)
        adding = [partial(sketch.add, task, rows.start - band.start, parts) for task in sketch.tasks]
        await on_cores(equipment, [partial(inputs.verify, source, loaded), *adding], effort)
    await on_cores(equipment, [sketch.finish], effort)
    return sketch
