"""Into how many parts the relationship matrix of a job of several steps is cut, and what that costs.

More parts are made sooner, but send the leaders more bytes in every step.
"""

import math
from collections import Counter
from collections.abc import Sequence

from kinmul.analyses.steps.interface import Analysis
from kinmul.arithmetic.thin.symmetric import TILE, VECTORS, tile_count
from kinmul.errors import Refused
from kinmul.planning.plan import Plan, Request
from kinmul.planning.pool import WorkerView
from kinmul.planning.topology import Topology

MOST_PARTS = 512
KEEPERS = 3  # of each part. Any two suffice, and a pool without room for the third does without it
KEEPING_SHARE = 0.5  # of a worker's memory. A part beyond the room for shares lies in a mapped file
TERMS_S, ENTRIES_S = 4e10, 6e8  # that a core sums, and that it multiplies by four vectors
ASK_S = 0.0005  # that a leader spends on each request, beside its bytes


def most_parts(job: Request | Plan) -> int:
    """0 if the job keeps no matrix."""
    return min(MOST_PARTS, tile_count(_size(job)))


def keepers(job: Request | Plan, workers: Sequence[WorkerView], lacking: int = 0) -> list[WorkerView]:
    """As many of these as can share the matrix, in their order. Those with too little memory are left out.

    The list is empty if the matrix would not fit even with `lacking` more of them.
    """
    samples = _size(job)
    sizes = sorted((each.memory_bytes for each in workers), reverse=True)
    for count in range(len(sizes), 1, -1):
        if _least_parts(samples, sizes[count - 1]) <= min(MOST_PARTS, (count + lacking) // 2):
            return [each for each in workers if each.memory_bytes >= sizes[count - 1]]
    return []


def copies(job: Request | Plan, workers: Sequence[WorkerView], topology: Topology) -> int:
    """How many of these keepers each part gets."""
    least = _least_parts(_size(job), min(each.memory_bytes for each in workers))
    places = sum(min(least, count) for count in Counter(map(topology.domain, workers)).values())
    return KEEPERS if places >= KEEPERS * least else 2


def parts(job: Request | Plan, workers: Sequence[WorkerView], copies: int) -> int:
    """The fastest number of those that fit these keepers, or else as many as they can take."""
    if not (most := min(most_parts(job), max(1, len(workers) // copies))):
        return 0
    least = _least_parts(_size(job), min(each.memory_bytes for each in workers))
    counts, typical = range(min(most, least), most + 1), _typical(workers)
    return min(counts, key=lambda count: _cost(job, typical, count, copies)[0])


def cost(job: Request, workers: Sequence[WorkerView]) -> tuple[float, float]:
    """Seconds and CPU seconds, for making it and for all products. Refuses a matrix that has no room."""
    if not (able := keepers(job, workers)):
        least = _least_parts(_size(job), min(each.memory_bytes for each in workers))
        raise Refused(
            "no-room",
            f"with missing calls, exact components need the whole relationship matrix of the {_size(job):,} "
            f"training samples in memory. That takes {2 * least:,} workers like these, and "
            f"{min(2 * MOST_PARTS, len(workers)):,} can take part. Train on fewer with --train, raise "
            "worker.memory_bytes, or add --approx, whose weak components may differ from plink2's exact ones",
        )
    each = copies(job, able, Topology(frozenset(worker.machine for worker in workers)))
    return _cost(job, _typical(able), parts(job, able, each), each)


def _analysis(job: Request | Plan) -> Analysis:
    assert isinstance(job.reducer, Analysis)
    return job.reducer


def _size(job: Request | Plan) -> int:
    return _analysis(job).matrix_size(job.a.samples)


def _typical(workers: Sequence[WorkerView]) -> WorkerView:
    return sorted(workers, key=lambda each: each.rate)[len(workers) // 2]


def _least_parts(size: int, memory_bytes: int) -> int:
    """For a matrix of so many samples, and keepers with so much memory."""
    return math.ceil(4 * tile_count(size) * TILE**2 / (KEEPING_SHARE * memory_bytes))


def _cost(job: Request | Plan, worker: WorkerView, count: int, copies: int) -> tuple[float, float]:
    entries, (steps, columns) = tile_count(_size(job)) * TILE**2, _analysis(job).usual_products()
    products = steps / 2 * columns / VECTORS  # one does the work of two steps on the genotypes
    cpu_s = entries * (job.a.markers / TERMS_S + copies * products / ENTRIES_S)
    moved = 12 * VECTORS * _size(job) * min(1, math.sqrt(2 / count))  # to a keeper and back
    leading_s = products * copies * count * (ASK_S + moved / worker.link_bytes_s)
    return cpu_s / (copies * count * worker.cores) + leading_s, cpu_s
