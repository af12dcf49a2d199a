"""Which of the live workers a job gets, and at which points."""

import statistics
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
import xxhash
from numpy.typing import NDArray

from kinmul.data import chunks
from kinmul.planning.plan import Plan
from kinmul.planning.pool import ALIKE, WorkerView

WITHIN_MACHINE = 1e-6  # the weight of a worker's own hash, which only chooses among a machine's workers
# Penalties that are subtracted from a worker's merit for a place, which lies between 0 and 1.
SLOW = 3.0  # it was unwell a moment ago
BUSY, BUSY_S = 2.0, 2.0  # at most, for a backlog of much more than so many seconds
NEIGHBOUR = 5.0  # for each member of the group on its machine: they fail together and cannot check each other
SAME_RACK = 2.1  # for each member in its rack, if that has a name
FULL = 1.05  # if its machine has its share of the job's places
SPARE = 1.5  # members that a spare counts as, since it has to check all the others
PLACES_AT_ONCE = 64  # whose merits are worked out together

Place = tuple[int, int]  # a group and a point
Scores = NDArray[np.float64]


def choose(plan: Plan, pool: Sequence[WorkerView], groups: int) -> list[list[WorkerView | None]]:
    """A live worker for each point of each group, or None where the pool has run out.

    Rendezvous hashing on the larger cohort gives a machine the same rows of it each time, whatever the other
    cohort is. So a popular panel stays resident on the pool, in slices. Places are first drawn as if all
    workers were well and idle, so that one that is not costs one cache, and displaces no chain of others.

    A machine's workers share its link and its cache. So they serve neighbouring groups, whose regions have
    most of their rows in common.

    Much faster workers come before the hash. They fill the first groups, so most groups are of like workers.
    """
    draw = _Draw(plan, pool, groups)
    refill_s = _refill_s(plan, groups, pool[0])
    waiting = _waiting(np.array([each.backlog_s for each in pool]), refill_s)
    impaired = np.array([SLOW * each.slow if each.live else np.inf for each in pool])
    # Where the pool is short, it is the spares that are left out.
    places = [(group, point) for point in range(plan.workers) for group in range(groups)]
    places = draw.in_order(places[: sum(each.live for each in pool)])
    chosen = draw.fill(places, {}, np.zeros(len(pool)))
    if leaving := _worth_replacing(list(chosen.values()), cost := waiting + impaired):
        chosen = draw.fill(places, {place: at for place, at in chosen.items() if at not in leaving}, cost)
    members = ([chosen.get((group, point)) for point in range(plan.workers)] for group in range(groups))
    return [[None if at is None else pool[at] for at in draw.fastest_as_spares(each)] for each in members]


class _Draw:
    """One job's choice from one pool. A worker goes by its position in that."""

    def __init__(self, plan: Plan, pool: Sequence[WorkerView], groups: int) -> None:
        self._plan, self._groups, self._together = plan, groups, neighbourhood(pool, groups * plan.workers)
        panel = xxhash.xxh3_64_intdigest(panel_of(plan).encode())
        self._keys = _keys((each.name for each in pool), panel)
        self._machines = _keys((each.machine for each in pool), panel)
        self._racks = _keys(each.rack for each in pool) * np.array([bool(each.rack) for each in pool])
        rates = [each.rate for each in pool]
        speeds = np.trunc(np.log(np.array(rates) / statistics.median_low(rates)) / np.log(ALIKE))
        self._speeds = speeds - speeds.min()  # in steps of `ALIKE`
        self._best = 1 + float(self._speeds.max())  # the most that speed and hash add up to

    def in_order(self, places: list[Place]) -> list[Place]:
        """Those that are due faster workers choose first, and otherwise the spares."""
        by_group = sorted(places, key=lambda place: (place[0], -place[1]))
        due = dict(zip(by_group, sorted(self._speeds.tolist(), reverse=True), strict=False))
        return sorted(places, key=lambda place: (due[place], self._role(place)), reverse=True)

    def fill(self, places: list[Place], chosen: dict[Place, int], cost: Scores) -> dict[Place, int]:
        """Adds the best free worker for each of the places that are not `chosen`."""
        cost, crowding = cost.copy(), np.zeros((self._groups, len(cost)))
        on_machine = Counter[int]()

        def take(place: Place, at: int) -> None:
            weight, neighbours = (
                SPARE ** (place[1] >= self._plan.needed),
                self._machines == self._machines[at],
            )
            chosen[place], cost[at] = at, np.inf
            on_machine[machine := int(self._machines[at])] += 1
            if on_machine[machine] == self._together:
                cost[neighbours] += FULL / self._best
            crowding[place[0]] += weight * NEIGHBOUR * neighbours
            if rack := self._racks[at]:
                crowding[place[0]] += weight * SAME_RACK * (self._racks == rack)

        for place, at in list(chosen.items()):
            take(place, at)
        for place, merit in self._merits([place for place in places if place not in chosen]):
            take(place, int((merit - cost - crowding[place[0]]).argmax()))
        return chosen

    def fastest_as_spares(self, members: list[int | None]) -> list[int | None]:
        """Only a spare has the blocks to take over the work of slower members."""
        speed = {at: self._speeds[at] for at in members if at is not None}
        for spare in range(self._plan.needed, len(speed)) if len(set(speed.values())) > 1 else ():
            fastest = max([spare, *range(self._plan.needed)], key=lambda point: speed[members[point] or 0])
            members[spare], members[fastest] = members[fastest], members[spare]
        return members

    def _role(self, place: Place) -> tuple[int, int]:
        """Places with the same one share a machine. Machines take turns as spares, who get all replies."""
        (group, point), plan, together = place, self._plan, self._together
        spares = max(1, plan.workers - plan.needed)
        turn = group % together * (plan.workers // spares) // together
        return (point + turn * spares) % plan.workers, group // together

    def _merits(self, places: list[Place]) -> Iterator[tuple[Place, Scores]]:
        for start in range(0, len(places), PLACES_AT_ONCE):
            some = places[start : start + PLACES_AT_ONCE]
            merits = self._hashes(self._machines, [self._role(place) for place in some])
            merits += WITHIN_MACHINE * self._hashes(self._keys, some) + self._speeds
            yield from zip(some, merits / self._best, strict=True)

    def _hashes(self, keys: NDArray[np.uint64], pairs: list[tuple[int, int]]) -> Scores:
        """For each pair, each worker's rendezvous hash, from 0 to 1."""
        salts = _keys((f"{first}/{second}" for first, second in pairs), self._groups)
        mixed = (salts[:, None] ^ keys) * np.uint64(0x9E3779B97F4A7C15)
        mixed = (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xBF58476D1CE4E5B9)
        hashes: Scores = (mixed >> np.uint64(11)).view(np.int64) * 2.0**-53  # signed ones convert faster
        return hashes


def neighbourhood(pool: Sequence[WorkerView], slots: int) -> int:
    """How many groups in a row share their machines: as few as may be, since each machine adds a link."""
    sizes = Counter(each.machine for each in pool).values()
    return min(statistics.median_high(sizes), -(-slots // len(sizes)))


def panel_of(plan: Plan) -> str:
    """The digest that decides where the job runs: of the larger cohort, or of its parent if it is a view.

    For a large cohort it is that of its shape, so that the workers are known while it is being uploaded.
    """
    panel = max(plan.a, plan.b, key=lambda cohort: (cohort.samples, cohort.digest))
    panel = panel.view.parent if panel.view else panel
    if chunks.chunk_count(panel.samples, panel.markers) >= chunks.LONG_UPLOAD:
        return chunks.digest(f"{panel.samples} {panel.markers}".encode())
    return panel.digest


def _worth_replacing(chosen: list[int], cost: Scores) -> set[int]:
    """The worst of the chosen, for as long as there is a better one among the rest."""
    costs = cost.tolist()
    pairs = zip(sorted(chosen, key=lambda at: -costs[at]), np.sort(np.delete(cost, chosen)), strict=False)
    return {at for at, other in pairs if costs[at] > other}


def _keys(names: Iterable[str], seed: int = 0) -> NDArray[np.uint64]:
    return np.array([xxhash.xxh3_64_intdigest(name.encode(), seed) for name in names], np.uint64)


def _refill_s(plan: Plan, groups: int, worker: WorkerView) -> float:
    """Roughly how long another worker would take to fetch what the usual one has cached."""
    rows = max(plan.a.samples, plan.b.samples) / groups**0.5 / max(plan.p, plan.q)
    return float(rows * plan.markers / 4 / worker.link_bytes_s)


def _waiting(backlog_s: Scores, refill_s: float) -> Scores:
    """A backlog matters only as far as it exceeds the time that a warm cache saves."""
    excess_s = np.maximum(0.0, backlog_s - refill_s)
    return BUSY * excess_s / (BUSY_S + excess_s)
