"""Who asks for what, and when: uneven traffic as a pure function of a seed.

Sizes are the real ones, before any scaling, so a job's class does not depend on how small it is run.
"""

import math
import random
from collections import Counter
from dataclasses import dataclass
from typing import Literal

Kind = Literal["fresh", "batch"]

MARKERS = 60_000
CLASSES = {"small": 1e13, "medium": 1e14, "large": math.inf}  # multiply-adds, each below its figure
LOOKUP = 5_000, 100_000  # at most and at least so many samples, whatever the class by size
CLASS_NAMES = (*CLASSES, "lookup")
USERS = 40
BURST_FACTOR = 10

_TIERS = {"few": (1_000, 5_000), "tail": (5_000, 150_000), "top": (150_000, 200_000)}  # samples
# Two jobs in three involve a cohort of a few thousand samples, and two in a hundred are near the maximum.
_MIX = {
    ("few", "few"): 0.27,
    ("few", "tail"): 0.34,
    ("few", "top"): 0.06,
    ("tail", "tail"): 0.27,
    ("tail", "top"): 0.04,
    ("top", "top"): 0.02,
}
# n cohorts make n² pairs, so the stock that keeps pairs fresh grows as the root of the number of jobs.
_STOCK_PER_ROOT_JOB = {"few": 1.4, "tail": 1.0, "top": 0.2}
_ARRIVALS = 0.15  # of jobs bring a new cohort
_RETURNS = 0.15  # of jobs return to a cohort that their researcher brought earlier
_RETURN_AFTER = 0.1  # of the run: nobody plans a second job while the first upload is under way
_DRAWS = 30
_GOLDEN = (math.sqrt(5) - 1) / 2


@dataclass(frozen=True)
class Source:
    """A cohort. One that is `stocked` is uploaded before the clock starts; others by their first job."""

    number: int
    samples: int
    stocked: bool


@dataclass(frozen=True)
class JobRequest:
    at: float  # seconds from the start
    user: int
    a: Source
    b: Source
    kind: Kind

    @property
    def pair(self) -> frozenset[Source]:
        return frozenset((self.a, self.b))

    @property
    def size_class(self) -> str:
        return _size_class(self.a.samples, self.b.samples)


@dataclass(frozen=True)
class Traffic:
    seed: int
    jobs: int  # a burst's batch comes on top
    seconds: float
    per_class: int = 0
    burst: tuple[float, float] | None = None  # from, to
    users: int = USERS  # a burst comes from one more


def requests(traffic: Traffic) -> list[JobRequest]:
    """Poisson arrivals, in order of time. Adding a burst changes none of the other requests."""
    maker = _Maker(traffic)
    rate = traffic.jobs / traffic.seconds
    made = [maker.request(at) for at in maker.times(traffic.jobs, 0, traffic.seconds)]
    for name in CLASS_NAMES:
        while sum(request.size_class == name for request in made) < traffic.per_class:
            made.append(maker.request(maker.random.uniform(0, traffic.seconds), name))
    if traffic.burst:
        made += maker.batch((BURST_FACTOR - 1) * rate, *traffic.burst)
    return sorted(made, key=lambda request: request.at)


def shard(everything: list[JobRequest], index: int, count: int) -> list[JobRequest]:
    """One driver's part. Each researcher stays whole, so drivers need not talk to one another."""
    loads, mine = [0] * count, set()
    for user, jobs in Counter(request.user for request in everything).most_common():
        lightest = loads.index(min(loads))
        loads[lightest] += jobs
        if lightest == index:
            mine.add(user)
    return [request for request in everything if request.user in mine]


def _size_class(rows: int, columns: int) -> str:
    if min(rows, columns) <= LOOKUP[0] and max(rows, columns) >= LOOKUP[1]:
        return "lookup"
    return next(name for name, limit in CLASSES.items() if rows * columns * MARKERS < limit)


def _zipf(count: int) -> list[float]:
    return [1 / rank for rank in range(1, count + 1)]


class _Maker:
    """Draws requests, remembering which pairs were used and who brought which cohort."""

    def __init__(self, traffic: Traffic) -> None:
        self.random = random.Random(traffic.seed)
        self._return_after = _RETURN_AFTER * traffic.seconds
        self._users, self._sources = traffic.users, 0
        self._used: set[frozenset[Source]] = set()
        self._brought: dict[tuple[int, str], list[tuple[float, Source]]] = {}
        self._stock = self._new_stock(traffic.jobs)

    def times(self, count: int, start: float, end: float) -> list[float]:
        return sorted(self.random.uniform(start, end) for _ in range(count))

    def request(self, at: float, size_class: str | None = None) -> JobRequest:
        user = self.random.choices(range(self._users), _zipf(self._users))[0]
        while True:
            near, far = self._tiers()
            a, b = self._unused_pair(self._candidates(user, near, at), near, far)
            if size_class in (None, _size_class(a.samples, b.samples)):
                break
        brought = self._brought.setdefault((user, near), [])
        if not a.stocked and all(a != source for _, source in brought):
            brought.append((at, a))
        return self._place(at, user, a, b, "fresh")

    def batch(self, rate: float, start: float, end: float) -> list[JobRequest]:
        """One researcher runs their own cohorts against everyone's, in the usual mix of sizes."""
        times = self.times(round(rate * (end - start)), start, end)
        own, made = self._new_stock(len(times)), []
        for at in times:
            near, far = self._tiers()
            made.append(self._place(at, self._users, *self._unused_pair(own[near], near, far), "batch"))
        return made

    def _tiers(self) -> tuple[str, str]:
        return self.random.choices(list(_MIX), list(_MIX.values()))[0]

    def _candidates(self, user: int, tier: str, at: float) -> list[Source]:
        luck = self.random.random()
        if luck < _ARRIVALS:
            return []
        own = [s for since, s in self._brought.get((user, tier), []) if at - since > self._return_after]
        return own if own and luck < _ARRIVALS + _RETURNS else self._stock[tier]

    def _unused_pair(self, candidates: list[Source], near: str, far: str) -> tuple[Source, Source]:
        for _ in range(_DRAWS if candidates else 0):
            a, b = self._popular(candidates), self._popular(self._stock[far])
            if frozenset((a, b)) not in self._used:
                return a, b
        return self._source(near, self.random.random(), stocked=False), self._popular(self._stock[far])

    def _place(self, at: float, user: int, a: Source, b: Source, kind: Kind) -> JobRequest:
        request = JobRequest(at, user, *self.random.sample((a, b), 2), kind)
        self._used.add(request.pair)
        return request

    def _popular(self, sources: list[Source]) -> Source:
        return self.random.choices(sources, _zipf(len(sources)))[0]

    def _new_stock(self, jobs: int) -> dict[str, list[Source]]:
        """Sizes step by the golden ratio, so that the few hot cohorts span their tier whatever the seed."""
        offset = self.random.random()
        return {
            tier: [
                self._source(tier, (offset + rank * _GOLDEN) % 1, stocked=True)
                for rank in range(max(2, round(factor * math.sqrt(jobs))))
            ]
            for tier, factor in _STOCK_PER_ROOT_JOB.items()
        }

    def _source(self, tier: str, quantile: float, *, stocked: bool) -> Source:
        low, high = _TIERS[tier]
        self._sources += 1
        return Source(self._sources, round(low * (high / low) ** quantile), stocked)
