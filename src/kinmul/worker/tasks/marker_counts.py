"""How often each genotype occurs at each marker of a job's cohort, from which the job's terms are made.

The counts are stored beside the cohort before the job is accepted, and the plan has their digest. Backups
leave them out, and a reused result may be repaired from another copy of the cohort. So a worker that cannot
find them counts the whole cohort itself, which is slow and gives the same bytes.

The counts and the plan are one coordinator's work, so each worker tests them before it uses them.
"""

from functools import partial

import numpy as np

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.terms import MOST_ERROR, pack_counts
from kinmul.data import chunks
from kinmul.data.packing import count_by_marker
from kinmul.errors import Corrupt, KinmulError
from kinmul.planning.plan import Plan
from kinmul.protocol import count_sums
from kinmul.worker.inputs.rows import Input
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks.context import JobContext


async def fetch(context: JobContext, effort: Effort) -> bytes:
    """As `pack_counts` lays them out. Only a relationship matrix has any."""
    if not (digest := context.plan.marker_counts):
        return b""
    async with context.counting:
        if not context.marker_counts:
            counts = await _read(context, digest, effort)
            await context.equipment.tile_threads.run(effort, partial(_test, context.plan, counts))
            context.marker_counts = counts
    return context.marker_counts


def _test(plan: Plan, packed: bytes) -> None:
    """Raises unless these are the counts that the workers made, and the terms are rounded finely enough."""
    cohort, counts, rounding = plan.a, np.frombuffer(packed, "<i4").reshape(-1, 4), plan.rounding
    checksum = count_sums.checksum(cohort.digest, counts, np.arange(cohort.samples))
    sound = plan.counts_checksum in (None, checksum) and bool((counts.sum(axis=1) == cohort.samples).all())
    if rounding and rounding.mean_bits is not None:
        sound &= 2.0**-rounding.fraction_bits / 2 + 2.0**-rounding.mean_bits / 2 < MOST_ERROR
    if rounding and isinstance(plan.reducer, GrmReducer):
        varies = counts[:, :2].any(axis=1) & counts[:, 1:3].any(axis=1)
        counted = varies.sum() if plan.reducer.method == "gcta" else plan.markers
        sound &= bool(counted == (rounding.markers or plan.markers))
    if not sound:
        raise KinmulError(
            f"the job's weights do not follow from the genotypes of cohort {cohort.id}; submit it again, "
            "and tell the operator, since a coordinator's memory may be faulty"
        )


async def _read(context: JobContext, digest: str, effort: Effort) -> bytes:
    source, inputs = (await context.sides())[0], context.equipment.inputs
    try:
        return bytes(await inputs.whole(source, digest))
    except Corrupt:
        counts = await _count_again(context, source, effort)
    if chunks.digest(counts) != digest:
        raise KinmulError(f"{context.equipment.name} counts other genotypes than the job was planned with")
    await inputs.keep(digest, counts)
    return counts


async def _count_again(context: JobContext, source: Input, effort: Effort) -> bytes:
    equipment, markers = context.equipment, source.cohort.markers
    counts = np.zeros((markers, 4), np.int64)
    for index in range(len(source.digests)):
        loaded = await equipment.inputs.load(source, [index], effort)
        counts += await equipment.tile_threads.run(effort, partial(count_by_marker, loaded[index], markers))
    return pack_counts(counts)
