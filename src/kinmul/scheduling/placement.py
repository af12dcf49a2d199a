"""Which of the live workers a job gets."""

from collections import Counter
from collections.abc import Collection, Iterable

import xxhash

from kinmul.scheduling import costs
from kinmul.scheduling.plan import Cohort, Plan
from kinmul.scheduling.pool import WorkerView

SLOW_S = 3.0  # the price put on a worker that was short of CPU a moment ago
BUSY_S = 2.0  # a longer backlog than this belongs to a large job, which others pass
NEAR = 0.1  # of a fetch, what it costs to read a chunk that a neighbour has cached
NEIGHBOUR_S = 5.0  # workers of one machine fail together, so a second one there is worth little as a spare


def choose(
    plan: Plan, pool: Iterable[WorkerView], count: int, crew: Collection[WorkerView] = ()
) -> list[WorkerView]:
    """Up to `count` more workers for a job, in the order in which they take points."""
    seated = {worker.name for worker in crew}
    live = [worker for worker in pool if worker.live and worker.name not in seated]
    taken = Counter(worker.machine for worker in crew)
    priced = []
    for seconds, worker in sorted(zip(_delays(plan, live), live, strict=True), key=lambda pair: pair[0]):
        priced.append((seconds + NEIGHBOUR_S * taken[worker.machine], worker))
        taken[worker.machine] += 1
    return _seated(plan, [worker for _, worker in sorted(priced, key=lambda pair: pair[0])[:count]])


def _delays(plan: Plan, live: list[WorkerView]) -> list[float]:
    """What each worker would cost this job. Ties go to the same machines at every coordinator."""
    needs = [(costs.warm_names(plan, digest), size) for digest, size in costs.fetch_bytes(plan).items()]
    home = _divided(plan)[0]
    machines: dict[str, list[WorkerView]] = {}
    for worker in live:
        machines.setdefault(worker.machine, []).append(worker)

    def cold_s(workers: list[WorkerView]) -> float:
        cold = (size for names, size in needs if all(names.isdisjoint(each.cached) for each in workers))
        return sum(cold) / workers[0].link_bytes_s

    delays = {}
    for machine, workers in machines.items():
        shared_s = sum(worker.backlog_s * worker.cores for worker in workers if worker.cores < 1)
        common_s = (1 - NEAR) * cold_s(workers) + _lot(home, "crew", machine) / 1000
        for worker in workers:
            backlog_s = worker.backlog_s + shared_s
            delays[worker.name] = (
                common_s
                + NEAR * cold_s([worker])
                + BUSY_S * backlog_s / (BUSY_S + backlog_s)
                + SLOW_S * worker.slow
                + _lot(home, "crew", worker.name) / 1e6
            )
    return [delays[worker.name] for worker in live]


def _seated(plan: Plan, chosen: list[WorkerView]) -> list[WorkerView]:
    """By their lots, machines get about the same rows of a cohort again, and find them in their caches."""
    by_team, by_point = _divided(plan)
    chosen = sorted(chosen, key=lambda worker: _lot(by_team, "rows", worker.machine))
    teams = [chosen[first : first + plan.workers] for first in range(0, len(chosen), plan.workers)]
    if len({worker.machine for worker in chosen}) < len(chosen):
        # Dealt out in turn, a machine's workers go to different teams, and its fault costs each one spare.
        teams = [chosen[first :: len(teams)] for first in range(len(teams))]
    for team in teams:
        team.sort(key=lambda worker: (worker.slow, _lot(by_point, "rows", worker.machine)))
    return [team[point] for point in range(plan.workers) for team in teams if point < len(team)]


def _divided(plan: Plan) -> tuple[Cohort, Cohort]:
    """The cohort whose rows are divided among the teams, and the one divided among a team's points."""
    if plan.needed == 1:
        larger = max(plan.a, plan.b, key=lambda cohort: cohort.samples)
        return larger, larger
    return (plan.a, plan.b) if plan.p <= plan.q else (plan.b, plan.a)


def _lot(cohort: Cohort, purpose: str, name: str) -> float:
    return xxhash.xxh3_64_intdigest(f"{cohort.digest}{purpose}{name}".encode()) / 2**64
