"""Which of the live workers a job gets, and at which points."""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cache

import numpy as np
import xxhash
from numpy.typing import NDArray

from kinmul.planning.plan import Plan
from kinmul.planning.pool import WorkerView

WITHIN_MACHINE = 1e-6  # the weight of a worker's own hash, which only chooses among a machine's workers
# Penalties that are subtracted from a worker's rendezvous hash, which lies between 0 and 1.
SLOW = 3.0  # it was short of CPU a moment ago
BUSY, BUSY_S = 2.0, 2.0  # at most, for a backlog of much more than so many seconds
NEIGHBOUR = 5.0  # for each member of the group on its machine: they fail together and cannot check each other


def choose(plan: Plan, pool: Sequence[WorkerView], groups: int) -> list[list[WorkerView | None]]:
    """A live worker for each point of each group, or None where the pool has run out.

    Rendezvous hashing on the larger cohort gives a machine the same rows of it each time, whatever the other
    cohort is. So a popular panel stays resident on the pool, in slices. Places are first drawn as if all
    workers were well, so that one that is not costs one cache, and does not displace a chain of others.

    A machine's workers share its link and its cache. So they serve neighbouring groups, whose regions have
    most of their rows in common.
    """
    panel = panel_of(plan)
    keys, machine_keys = (
        _keys(panel, (each.name for each in pool)),
        _keys(panel, (each.machine for each in pool)),
    )
    machines, together = np.unique(machine_keys, return_inverse=True)[1], neighbourhood(pool)

    def role(place: tuple[int, int]) -> tuple[int, int]:
        """Places with the same one share a machine. Machines take turns as spares, who get all replies."""
        (group, point), spares = place, max(1, plan.workers - plan.needed)
        turn = group % together * (plan.workers // spares) // together
        return (point + turn * spares) % plan.workers, group // together

    @cache
    def liking(role: tuple[int, int]) -> NDArray[np.float64]:
        return _hashes(machine_keys, f"{groups}/{role}")

    refill_s = _refill_s(plan, groups, pool[0])
    waiting = np.array([_waiting(each.backlog_s, refill_s) for each in pool])
    impaired = np.array([SLOW * each.slow if each.live else np.inf for each in pool])
    # Where the pool is short, it is the spares that are left out.
    places = [(group, point) for point in range(plan.workers) for group in range(groups)]
    places = places[: sum(each.live for each in pool)]
    chosen: dict[tuple[int, int], int] = {}
    for cost in waiting.copy(), waiting + impaired:
        chosen = {place: at for place, at in chosen.items() if not impaired[at]}
        neighbours = np.zeros((groups, machines.max() + 1))
        # Spares choose first. Sharing a machine with each other costs less than sharing one with the grid.
        for group, point in dict.fromkeys([*chosen, *sorted(places, key=role, reverse=True)]):
            if (group, point) not in chosen:
                score = (
                    liking(role((group, point)))
                    + WITHIN_MACHINE * _hashes(keys, f"{groups}/{group}/{point}")
                    - cost
                    - NEIGHBOUR * neighbours[group, machines]
                )
                chosen[group, point] = int(np.argmax(score))
            cost[at := chosen[group, point]] = np.inf
            neighbours[group, machines[at]] += 1.5 if point >= plan.needed else 1
    workers = {place: pool[at] for place, at in chosen.items()}
    return [[workers.get((group, point)) for point in range(plan.workers)] for group in range(groups)]


def neighbourhood(pool: Sequence[WorkerView]) -> int:
    """How many groups in a row share their machines: as many as a machine has workers."""
    return statistics.median_high(Counter(each.machine for each in pool).values())


def panel_of(plan: Plan) -> str:
    """The digest of the larger cohort, which decides where the job runs."""
    return max(plan.a, plan.b, key=lambda cohort: (cohort.samples, cohort.digest)).digest


def _keys(panel: str, names: Iterable[str]) -> NDArray[np.uint64]:
    return np.array([xxhash.xxh3_64_intdigest(f"{panel}{name}".encode()) for name in names], np.uint64)


def _hashes(keys: NDArray[np.uint64], place: str) -> NDArray[np.float64]:
    """Each worker's rendezvous hash for this place, from 0 to 1."""
    mixed = (keys ^ np.uint64(xxhash.xxh3_64_intdigest(place.encode()))) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xBF58476D1CE4E5B9)
    hashes: NDArray[np.float64] = mixed / 2.0**64
    return hashes


def _refill_s(plan: Plan, groups: int, worker: WorkerView) -> float:
    """Roughly how long another worker would take to fetch what the usual one has cached."""
    rows = max(plan.a.samples, plan.b.samples) / groups**0.5 / max(plan.p, plan.q)
    return float(rows * plan.markers / 4 / worker.link_bytes_s)


def _waiting(backlog_s: float, refill_s: float) -> float:
    """A backlog matters only as far as it exceeds the time that a warm cache saves."""
    excess_s = max(0.0, backlog_s - refill_s)
    return BUSY * excess_s / (BUSY_S + excess_s)
