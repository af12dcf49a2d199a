"""The plan of a job of several steps. None of it changes the answer's bits.

The samples are cut into a *band* for each coding group. A group has `p` holders of raw blocks and its spares,
and `arithmetic/thin/code.py` has their code. The plan's tiles are those of the stored answer.
"""

import math

from kinmul.analyses.steps.interface import Analysis
from kinmul.arithmetic.thin.code import MOST_BLOCKS, MOST_SPARES
from kinmul.arithmetic.thin.step import MOST_TERMS
from kinmul.data.chunks import row_bytes
from kinmul.errors import Refused
from kinmul.planning.census import Census
from kinmul.planning.costs import Forecast
from kinmul.planning.plan import Plan, Request
from kinmul.planning.pool import VNNI

LEADERS = 3  # two must agree, and the third passes a slow one
LEADING_SHARE, SHARES_SHARE = 0.5, 0.3  # of a worker's memory, for the analyses that it leads and for shares
# A core's genotypes times columns a second, with AVX-512 and without. A leader reads and sketches so many.
RATES, SKETCHED_S = (6e10, 2e10), 1e9
ASK_S = 0.001  # that a leader spends on each request, beside its bytes
DENSE_S = 15e-9  # that it spends on each entry of a thin matrix


def plan_steps(request: Request, pool: Census) -> tuple[Plan, Forecast]:
    analysis, cohort = request.reducer, request.a
    assert isinstance(analysis, Analysis)
    workers = pool.live or pool.workers
    if len(workers) < 2:
        raise Refused("too-few-workers", f"a job needs 2 workers, and the pool has {len(workers)}")
    needed, second = leader_bytes(request), sorted(each.memory_bytes for each in workers)[-2]
    if max(cohort.samples, cohort.markers) > MOST_TERMS:
        raise Refused(
            "bad-input",
            f"cohort {cohort.id} has {cohort.samples:,} samples and {cohort.markers:,} markers, and this "
            f"analysis takes {MOST_TERMS:,} of either; prune the markers, or keep fewer samples",
        )
    if needed > LEADING_SHARE * second:
        raise Refused(
            "no-room",
            f"this analysis needs two workers with {math.ceil(needed / LEADING_SHARE):,} bytes of memory, "
            f"and the second largest has {second:,}; ask for fewer components, or raise "
            "worker.memory_bytes",
        )
    most_points = MOST_BLOCKS + MOST_SPARES * (request.scheme != "uncoded")
    if request.workers and not 2 <= request.workers <= most_points:
        raise Refused("bad-input", f"a coding group of this job has from 2 to {most_points} workers")
    if request.workers and request.workers > len(workers):
        raise Refused("too-few-workers", f"{request.workers} workers were named, and {len(workers)} are live")
    typical = sorted(workers, key=lambda each: each.rate)[len(workers) // 2]
    (steps, columns), rate = analysis.usual_products(), RATES[typical.kernel != VNNI]
    entries = cohort.samples * cohort.markers
    cpu_s, planes = entries * columns / rate, 1 + bool(cohort.missing)
    alone_s = cpu_s / typical.cores

    most = min(len(workers), most_points, 3 + int(math.sqrt(alone_s / ASK_S)))
    most = request.workers or most
    spares = 0 if request.scheme == "uncoded" else 1 if most < 6 else MOST_SPARES
    blocks, size = most - spares, most
    # Each group sends the leader sums for all markers, so more groups help only while computing takes longer.
    group_bytes = 6 * planes * columns * cohort.markers
    group_s = group_bytes / typical.link_bytes_s + size * ASK_S
    groups = max(1, min(len(workers) // size, round(math.sqrt(alone_s / blocks / group_s)), cohort.samples))
    plan = Plan(
        a=cohort,
        b=request.b,
        products=(),
        reducer=analysis,
        scheme=request.scheme,
        basis="grid",
        p=blocks,
        q=1,
        workers=size,
        primes=(),
        block_shape=(analysis.tile_height(cohort.samples, cohort.markers), request.b.samples),
        stripe_bands=(1, 1),
        groups=groups,
    )
    dense_s = DENSE_S * columns * (cohort.samples + cohort.markers)
    seconds = steps * (alone_s / blocks / groups + groups * group_s + dense_s) + entries / SKETCHED_S
    inputs, all_cpu_s = cohort.samples * row_bytes(cohort.markers), steps * (cpu_s + LEADERS * dense_s)
    return plan, Forecast(
        seconds=seconds,
        cpu_s=all_cpu_s,
        bytes_moved=LEADERS * steps * groups * group_bytes + (LEADERS + size) * inputs,
        table_bytes=analysis.expected_answer_bytes(cohort.samples, cohort.markers),
        multiply_adds=steps * entries * columns,
        cold_seconds=seconds + inputs / typical.link_bytes_s,
        effort=(all_cpu_s + LEADERS * entries / SKETCHED_S) * typical.rate / typical.cores,
    )


def leader_bytes(job: Request | Plan) -> int:
    """The analysis's own arrays, and a step's thin matrix and replies."""
    assert isinstance(job.reducer, Analysis)
    samples, markers = job.a.samples, job.a.markers
    per_column = 16 * samples + 48 * markers
    return job.reducer.working_bytes(samples, markers) + job.reducer.usual_products()[1] * per_column


def bands(plan: Plan) -> list[range]:
    """The samples of each coding group."""
    edges = [plan.a.samples * group // plan.groups for group in range(plan.groups + 1)]
    return list(map(range, edges, edges[1:]))
