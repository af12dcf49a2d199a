"""Who leads a job of several steps and who holds its shares, and when its leaders' word is taken.

Each leader checks every product itself, so its answer is right if its own machine is. Whatever counts (an
answer, a failure, an accusation) must therefore come from leaders on two machines.
"""

import itertools
import operator
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from kinmul.planning.plan import Plan
from kinmul.planning.pool import WorkerView
from kinmul.planning.steps import LEADERS, LEADING_SHARE, leader_bytes
from kinmul.planning.topology import Topology, spread
from kinmul.protocol.steps import Led
from kinmul.protocol.tiles import VerifiedTile
from kinmul.scheduling.fairness import NOTICEABLE_S

RESERVE = 48
REST_S = 1.0  # after a leader's trouble, times the troubles that it has had
PATIENCE_S = 5.0  # beside as long as the first answer took, before another leader is called to second it
STALL_S = 15.0  # without a step, beside the time that a step may take, before another leader is called
FATAL_ERRORS = 3  # on each of two machines


def crew_order(workers: Sequence[WorkerView]) -> list[WorkerView]:
    """The live workers, the best first. Neighbours are on different machines and in different racks."""
    avoided = {each for each in workers if each.slow or each.backlog_s > NOTICEABLE_S}
    tiers = ([each for each in workers if each.live and (each in avoided) == last] for last in (False, True))
    return [each for tier in tiers for each in spread(tier)]


@dataclass(frozen=True)
class Roles:
    leaders: list[WorkerView]  # only if the pool can spare whole machines for them
    holders: list[WorkerView]
    reserve: list[WorkerView]
    helpers: list[list[WorkerView]]  # for the leaders in the first seats: who sketches each raw slot's rows


def choose_roles(plan: Plan, workers: Sequence[WorkerView]) -> Roles:
    """From workers in `crew_order`. A group's holders are on different machines, as far as there are any.

    A leader needs all of its machine's link. So on a large pool no holder shares that, and there is one more
    leader, since two of three are sometimes slowed within one job.
    """
    machines = list({each.machine: each for each in reversed(workers)}.values())
    leaders = sorted(machines, key=workers.index)[: LEADERS + 1]
    free = [each for each in workers if all(each.machine != leader.machine for leader in leaders)]
    if len(free) < plan.slots or len(machines) - len(leaders) < plan.p + 2:
        leaders, free = [], list(workers)
    holders: list[WorkerView] = []
    for slot in range(plan.slots):
        taken = {each.machine for each in holders[slot - slot % plan.workers :]}
        unused = free or [each for each in workers if each not in holders[slot - slot % len(workers) :]]
        holders.append(next((each for each in unused if each.machine not in taken), unused[0]))
        free = [each for each in free if each is not holders[-1]]
    free = free[0 if leaders else LEADERS :]
    raw = [each for slot, each in enumerate(holders) if slot % plan.workers < plan.p]
    helping = free if 2 * len(free) >= LEADERS * len(raw) else list(dict.fromkeys(free + holders))
    return Roles(leaders, holders, free[:RESERVE], _helpers(raw, helping))


def choose_twins(
    parts: int, copies: int, workers: Sequence[WorkerView], topology: Topology
) -> list[list[WorkerView]]:
    """The keepers of each part of a relationship matrix: on so many machines, as far as there are any."""
    queue, twins = list(workers), []
    for _ in range(parts):
        chosen: dict[str, WorkerView] = {}
        for worker in queue:
            chosen.setdefault(topology.domain(worker), worker)
            if len(chosen) == copies:
                break
        twins.append(list(chosen.values()))
        queue.sort(key=lambda each: any(each is twin for twin in twins[-1]))
    return twins


def _helpers(holders: Sequence[WorkerView], workers: Sequence[WorkerView]) -> list[list[WorkerView]]:
    """No two of a slot's helpers share a machine, or that of its holder, unless there is only one."""
    machines = {each.machine for each in (*workers, *holders)}
    place = operator.attrgetter("machine" if len(machines) > 1 else "name")
    ring, taken = itertools.cycle(workers), [{place(each)} for each in holders]
    seats: list[list[WorkerView]] = []
    for _ in range(min(2 * LEADERS, len(set(map(place, workers))) - 1)):
        seats.append([next(each for each in ring if place(each) not in own) for own in taken])
        for own, each in zip(taken, seats[-1], strict=True):
            own.add(place(each))
    return seats


@dataclass
class Leader:
    worker: WorkerView
    called_at: float
    seat: int  # no two leaders have the same at one time
    stepped_at: float
    patience: int  # a factor. It grows with the stalled leaders before it, since the whole pool may be busy
    said: Led = field(default_factory=Led)

    @property
    def verdict(self) -> Hashable | None:
        return self.said.no_answer or self.said.segments


class Leaders:
    """One job under one owner. `topology` gives the pool's as it is now."""

    def __init__(self, plan: Plan, topology: Callable[[], Topology], forecast_s: float = 0) -> None:
        self.called: dict[str, Leader] = {}
        self.segments: list[VerifiedTile] | None = None  # once two have agreed on them
        self.failure: str | None = None
        self.quarantined: dict[str, str] = {}
        self.trouble = ""  # the latest
        self._least_memory = leader_bytes(plan) / LEADING_SHARE
        self._topology = topology
        self._troubles: Counter[str] = Counter()
        self._rests_until: dict[str, float] = {}
        self._errors: Counter[str] = Counter()  # by domain
        self._accusers: defaultdict[str, list[WorkerView]] = defaultdict(list)
        self._impatient_at, self._waited_s = float("inf"), 0.0
        self._to_second = 1  # how many should be at work once one has ended
        self._forecast_s, self._longest_step_s = forecast_s, 0.0

    def has_room(self, worker: WorkerView) -> bool:
        return worker.memory_bytes >= self._least_memory

    def stalled(self, now: float) -> list[str]:
        """Those that do not get on, as when a disk hangs. They may still answer, and may yet finish."""
        allowed_s = STALL_S + max(self._forecast_s, 2 * self._longest_step_s)
        return [
            name
            for name, each in self.called.items()
            if each.verdict is None and now > each.stepped_at + each.patience * allowed_s
        ]

    def lacking(self, live: Callable[[str], bool], now: float) -> int:
        """How many more to call. One that is called late starts from the first step, so two are enough."""
        unfinished = {name for name, each in self.called.items() if each.verdict is None and live(name)}
        working = len(unfinished.difference(self.stalled(now)))
        if now > self._impatient_at:
            self._impatient_at, self._to_second = now + 2 * self._waited_s, working + 1
        if any(each.verdict is not None for each in self.called.values()):
            return max(0, self._to_second - working)
        return max(0, (2 if self.called or self._troubles else LEADERS) - working)

    def call(
        self, candidates: Sequence[WorkerView], count: int, live: Callable[[str], bool], now: float
    ) -> list[str]:
        """Takes up to so many, in their order, from the machines that have no leader, or a stalled one."""
        stalled = self.stalled(now)
        doubted = {self._domain(self.called[name].worker) for name in stalled}
        taken = {
            self._domain(each.worker)
            for name, each in self.called.items()
            if (live(name) and name not in stalled) or each.verdict is not None
        }

        def drawbacks(each: WorkerView) -> tuple[int, ...]:
            return not self.has_room(each), self._domain(each) in doubted, self._troubles[each.name]

        new: list[str] = []
        for worker in sorted(candidates, key=drawbacks):
            rested = self._rests_until.get(worker.name, now) <= now and worker.name not in self.called
            if len(new) < count and rested and self._domain(worker) not in taken:
                seats = set(range(len(self.called) + 1)) - {each.seat for each in self.called.values()}
                self.called[worker.name] = Leader(
                    worker, now, min(seats), now, 2 ** (len(stalled) // LEADERS)
                )
                taken.add(self._domain(worker))
                new.append(worker.name)
        return new

    def heard(self, name: str, said: Led, now: float) -> None:
        leader = self.called[name]
        if said.steps != leader.said.steps:
            if name not in self.stalled(now):
                self._longest_step_s = max(self._longest_step_s, now - leader.stepped_at)
            leader.stepped_at = now
        leader.said = said
        for accused in said.accused:
            if leader.worker not in (accusers := self._accusers[accused]):
                accusers.append(leader.worker)
            if self._topology().spans_two(accusers):
                self.quarantined.setdefault(accused, "sent a wrong product, as leaders on two machines found")
        if said.trouble:
            self._note_trouble(self.called.pop(name), now)
        elif leader.verdict is not None:
            self._judge(leader, now)

    def forget(self, name: str) -> None:
        """It has been quarantined, has restarted or has left the pool, so its word no longer counts."""
        self.called.pop(name, None)

    def release(self, name: str) -> None:
        """An administrator has ended its quarantine."""
        self.quarantined.pop(name, None)
        self._accusers.pop(name, None)

    @property
    def disputed(self) -> bool:
        return len({each.verdict for each in self.called.values()} - {None}) > 1

    def _domain(self, worker: WorkerView) -> str:
        return self._topology().domain(worker)

    def _note_trouble(self, leader: Leader, now: float) -> None:
        name, self.trouble = leader.worker.name, leader.said.trouble
        self._troubles[name] += 1
        self._rests_until[name] = now + REST_S * min(30, self._troubles[name])
        self._errors[self._domain(leader.worker)] += leader.said.is_error
        if sum(count >= FATAL_ERRORS for count in self._errors.values()) > 1:
            self.failure = self.failure or self.trouble

    def _judge(self, leader: Leader, now: float) -> None:
        ended = [each for each in self.called.values() if each.verdict is not None]
        agreed = [each for each in ended if each.verdict == leader.verdict]
        if self._topology().spans_two(each.worker for each in agreed):
            for each in ended:
                if each not in agreed:
                    self.quarantined.setdefault(each.worker.name, "gave another answer than two machines did")
            if leader.said.segments is None:
                self.failure = leader.said.no_answer
            else:
                holders = tuple(each.worker.name for each in agreed)
                decoded, repeated = any(e.said.decoded for e in agreed), any(e.said.repeated for e in agreed)
                self.segments = [
                    replace(each, holders=holders, decoded=decoded, repeated=repeated)
                    for each in leader.said.segments
                ]
        elif len({each.verdict for each in ended}) > 2:
            self.failure = "three machines gave three answers; this is a bug in kinmul, so please report it"
        elif len(ended) == 1:
            self._waited_s = PATIENCE_S + now - leader.called_at
            self._impatient_at = now + self._waited_s
