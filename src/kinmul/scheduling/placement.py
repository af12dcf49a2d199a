"""Which of the live workers a job gets."""

from collections import Counter
from collections.abc import Collection, Iterable

import xxhash

from kinmul.scheduling import costs
from kinmul.scheduling.plan import Cohort, Plan
from kinmul.scheduling.pool import WorkerView

SLOW_S = 3.0  # the price put on a worker that was short of CPU a moment ago
BUSY_S = 2.0  # a longer backlog than this belongs to a large job, which others pass
NEIGHBOUR_S = 5.0  # workers of one machine fail together, so a second one there is worth little as a spare


def choose(
    plan: Plan, pool: Iterable[WorkerView], count: int, crew: Collection[WorkerView] = ()
) -> list[WorkerView]:
    """Up to `count` more workers for a job, in the order in which they take points."""
    seated = {worker.name for worker in crew}
    live = [worker for worker in pool if worker.live and worker.name not in seated]
    shared_load: Counter[str] = Counter()
    for worker in live:
        if worker.cores < 1:
            shared_load[worker.machine] += worker.backlog_s * worker.cores  # type: ignore[assignment]
    whole, split = (plan.a, plan.b) if plan.p <= plan.q else (plan.b, plan.a)
    needs = [(costs.warm_names(plan, digest), size) for digest, size in costs.fetch_bytes(plan).items()]

    def delay(worker: WorkerView) -> float:
        cold = sum(size for names, size in needs if names.isdisjoint(worker.cached)) / worker.link_bytes_s
        backlog = worker.backlog_s + shared_load[worker.machine]
        return (
            cold + BUSY_S * backlog / (BUSY_S + backlog) + SLOW_S * worker.slow + _lot(whole, worker) / 1000
        )

    taken = Counter(worker.machine for worker in crew)
    priced = []
    for seconds, worker in sorted(((delay(worker), worker) for worker in live), key=lambda pair: pair[0]):
        priced.append((seconds + NEIGHBOUR_S * taken[worker.machine], worker))
        taken[worker.machine] += 1
    chosen = [worker for _, worker in sorted(priced, key=lambda pair: pair[0])[:count]]
    # By their lots, workers get about the same rows of the same cohort again, and find them in their caches.
    chosen.sort(key=lambda worker: _lot(whole, worker))
    teams = [chosen[first : first + plan.workers] for first in range(0, len(chosen), plan.workers)]
    for team in teams:
        team.sort(key=lambda worker: (worker.slow, _lot(split, worker)))
    return [team[point] for point in range(plan.workers) for team in teams if point < len(team)]


def _lot(cohort: Cohort, worker: WorkerView) -> float:
    return xxhash.xxh3_64_intdigest(f"{cohort.digest}{worker.name}".encode()) / 2**64
