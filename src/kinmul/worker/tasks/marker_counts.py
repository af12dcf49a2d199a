"""How often each genotype occurs at each marker of a job's cohort, from which the job's terms are made.

The counts are stored beside the cohort before the job is accepted, and the plan has their digest. Backups
leave them out, and a reused result may be repaired from another copy of the cohort. So a worker that cannot
find them counts the whole cohort itself, which is slow and gives the same bytes.
Between two cohorts, each has its own counts, and the terms are made from their sum.

The counts and the plan are one coordinator's work, so each worker tests them before it uses them.
"""

import asyncio
import math
from collections.abc import Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import marker_lists
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.terms import MOST_ERROR, Divisor, pack_counts
from kinmul.check import terms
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
    equipment, digests = context.equipment, list(filter(None, [digest, context.plan.counts_of_b or None]))
    async with context.counting:
        if context.marker_counts:
            return context.marker_counts
        if context.packed_lists:  # at once, since the wait for room may be long
            context.packed_lists = await asyncio.to_thread(
                equipment.of_markers.keep_bytes, context.packed_lists
            )
        with equipment.to_keep.claim(effort.rank) as claim:
            await claim.take(16 * context.plan.markers * len(digests))
            sides = [await _read(context, side, each, effort) for side, each in enumerate(digests)]
            context.marker_counts = await equipment.tile_threads.run(effort, partial(_tested, context, sides))
        context.packed_lists = b""
    return context.marker_counts


def given(context: JobContext, counts: bytes, markers: range) -> tuple[terms.Given, NDArray[np.bool_]]:
    """What the check takes of these markers' lists, and which of them count. `counts` are theirs."""
    reducer, rounding = context.plan.reducer, context.plan.rounding
    assert isinstance(reducer, GrmReducer) and rounding
    frequencies, weights, _ = context.marker_lists.at(slice(markers.start, markers.stop))
    counted = terms.that_count(
        counts, reducer.method, terms.Given(frequencies), at_mean=bool(reducer.at_mean)
    )
    if weights is None and reducer.own_variances:
        weights = np.ones(len(markers))
    if weights is not None:
        counted &= weights > 0
        weights = np.ldexp(np.where(counted, weights, 0), rounding.weight_bits or 0)
    return terms.Given(frequencies, weights, lifted=reducer.is_lifted), counted


def _tested(context: JobContext, sides: Sequence[bytes]) -> bytes:
    """Raises unless these are the counts that the workers made, and the terms are rounded finely enough."""
    plan, rounding, reducer = context.plan, context.plan.rounding, context.plan.reducer
    assert isinstance(reducer, GrmReducer)
    memory = context.equipment.of_markers
    lists = marker_lists.unpack(context.packed_lists, reducer.described, plan.markers)
    context.marker_lists = marker_lists.Lists(
        *(None if each is None else memory.keep(each) for each in lists)
    )
    tables, checksums = [np.frombuffer(each, "<i4").reshape(-1, 4) for each in sides], []
    sound = len(sides) == 1 + bool(reducer.between)
    for cohort, counts in zip((plan.a, plan.b), tables, strict=False):
        checksums.append(count_sums.checksum(cohort.digest, counts, np.arange(cohort.samples)))
        sound &= bool((counts.sum(axis=1) == cohort.samples).all())
    sound &= plan.counts_checksum in (None, count_sums.total(checksums))
    counts = tables[0] + tables[1] if sides[1:] else tables[0]
    if rounding and rounding.mean_bits is not None:
        sound &= 2.0**-rounding.fraction_bits / 2 + 2.0**-rounding.mean_bits / 2 < MOST_ERROR
    if rounding and not reducer.has_divisors:  # otherwise the checkers `require_divisors`
        varies = counts[:, :2].any(axis=1) & counts[:, 1:3].any(axis=1)
        counted = varies.sum() if reducer.method == "gcta" else plan.markers
        sound &= bool(counted == (rounding.markers or plan.markers)) and not rounding.divisors
    if not sound:
        raise _misplanned(plan)
    return memory.keep_bytes(counts.tobytes() if sides[1:] else sides[0])


def _misplanned(plan: Plan) -> KinmulError:
    return KinmulError(
        f"the job's weights do not follow from the genotypes of cohort {plan.a.id}; submit it again, "
        "and tell the operator, since a coordinator's memory may be faulty"
    )


def require_divisors(context: JobContext, counts: bytes) -> NDArray[np.bool_]:
    """Raises unless the plan's divisors are the check's own. Returns which markers count."""
    reducer, rounding = context.plan.reducer, context.plan.rounding
    assert isinstance(reducer, GrmReducer) and rounding
    (lists, counted), groups = (
        given(context, counts, range(context.plan.markers)),
        context.marker_lists.groups,
    )
    wanted = []
    for matrix in range(reducer.matrices):
        own = counted if groups is None else counted & ((groups == matrix) ^ reducer.described.leave_out)
        weight = float(own.sum()) if lists.weights is None else math.fsum(lists.weights[own])
        variance = terms.mean_variance(counts, lists, own) if reducer.method == "vanraden" else 1
        wanted.append(Divisor(int(own.sum()), weight, variance))
    is_fine_enough = all(each.weight >= each.markers for each in wanted)
    if not is_fine_enough or (rounding.divisors, rounding.markers) != (tuple(wanted), counted.sum()):
        raise _misplanned(context.plan)
    return counted


async def _read(context: JobContext, side: int, digest: str, effort: Effort) -> bytes:
    source, inputs = (await context.sides())[side], context.equipment.inputs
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
