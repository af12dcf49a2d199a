"""All that a job's scheduler knows: its workers, their tasks, and the stripes and tiles that are not done.

A `Stripe` here is a batch of the plan's stripes, which are always dealt together. A `Tile` is the segment
that they make at one point. Each goes by the number of its first.
"""

import itertools
import math
import statistics
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from enum import Enum, auto

import numpy as np
from numpy.typing import NDArray

from kinmul.planning.memory import replies_held
from kinmul.planning.plan import Plan
from kinmul.planning.pool import ALIKE, WorkerView
from kinmul.planning.topology import Topology, rack_of
from kinmul.protocol.tasks import DECODED, IDLE_TIME, Multiply, Probe, Source, Task
from kinmul.scheduling.events import Instructions
from kinmul.scheduling.fairness import NOTICEABLE_S
from kinmul.scheduling.verdicts import Verdicts

DEEPEST_QUEUE = 12  # products that are dealt to a thread at once
LAST_WAVE = 2  # stripes for each thread
STUCK_TO_A_PLACE = 3  # so a pool that is merely busy gets at most so many times the attempts
STRIKES = 2  # failures at one kind of a stripe's tasks, after which a worker or a machine is asked last

Listing = NDArray[np.int32]  # of stripes and their tiles; see `batching`
StrikeKey = tuple[type[Task], str, str]  # a kind of task, a failure domain, and one of its workers or ""


class SlotState(Enum):
    PROMPT = auto()
    LAGGING = auto()  # its last task was late, so others take its share of the work
    DOWN = auto()
    QUARANTINED = auto()


_UP = SlotState.PROMPT, SlotState.LAGGING


class RunState(Enum):
    WAITING = auto()  # behind the worker's other products, or for a reply that is still being made
    RUNNING = auto()
    LATE = auto()  # it goes on, and may still finish first, but another worker gets the same task
    FINISHED = auto()  # the worker holds its result for others to fetch
    DROPPED = auto()


_UNDER_WAY = RunState.RUNNING, RunState.FINISHED
TRANSITIONS = {
    RunState.WAITING: {RunState.RUNNING, RunState.LATE, RunState.FINISHED, RunState.DROPPED},
    RunState.RUNNING: {RunState.LATE, RunState.FINISHED, RunState.DROPPED},
    RunState.LATE: {RunState.FINISHED, RunState.DROPPED},
    RunState.FINISHED: {RunState.DROPPED},
    RunState.DROPPED: set(),
}


class TileState(Enum):
    OPEN = auto()  # it is being made and checked, perhaps in several ways at once
    DISPUTED = auto()  # it failed a check, and waits for an audit to name the culprit
    VERIFIED = auto()


@dataclass(slots=True, eq=False)
class Slot:
    """A worker's place in a job. It keeps the place for as long as the job runs."""

    index: int
    name: str
    machine: str
    threads: int
    state: SlotState
    rack: str = ""
    speed: float = 1  # of each thread, beside those of the job's typical worker
    window: int = 0  # the unverified replies that it has memory for
    group: "Group | None" = None
    point: int | None = None
    side: str = ""  # of a network partition
    cut_off: bool = False  # from other workers, as far as this job can tell. It then counts as down
    back_at: float = -math.inf  # when it last began to answer again
    resting_until: float = 0  # after an error
    ahead_s: float = 0  # of more urgent jobs, which pause this one's tasks
    sent_up_to: int = -1  # the newest task that has gone out in an assignment
    newest: int = -1
    warm: bool = False  # it has finished a task, and so has fetched its first inputs
    products: dict[int, "Run"] = field(default_factory=dict)  # unfinished, by task ID
    tile_tasks: dict[int, "Run"] = field(default_factory=dict)  # decoding, checking and auditing
    queued: int = 0  # the stripes of those products, without what it does in idle time
    reviewing: int = 0  # the tiles of those other tasks
    reviewed: int = 0  # the tiles of all such tasks that it was ever given
    held: dict[int, "Run"] = field(default_factory=dict)  # finished, and still needed
    probe: Probe | None = None
    failures: int = 0  # of its own, in any stripe, since it last synced a tile. A hung task counts double
    failed_at: float = 0
    stuck: bool = False  # one of its tasks has long been late
    has_synced: bool = False  # a tile of this job, so its disk worked then

    @property
    def power(self) -> float:
        """The products that it makes while a typical thread makes one."""
        return self.threads * self.speed

    @property
    def failing(self) -> bool:
        return self.failures >= STRIKES

    @property
    def answers(self) -> bool:
        return self.state in _UP

    @property
    def up(self) -> bool:
        return self.state in _UP and not self.cut_off

    @property
    def outranked(self) -> bool:
        return self.ahead_s > NOTICEABLE_S

    def takes_work(self, now: float) -> bool:
        return self.up and now >= self.resting_until

    def is_prompt(self, now: float) -> bool:
        return self.state is SlotState.PROMPT and now >= self.resting_until and not self.cut_off


@dataclass(slots=True, eq=False)
class Run:
    """A task in a worker's hands."""

    task: Task
    slot: Slot
    stripe: "Stripe"
    attempt: int  # how many other runs were already doing the same
    needs: tuple["Run", ...] = ()  # whose results it fetches
    state: RunState = RunState.WAITING
    issued_at: float = 0
    since: float | None = None  # when nothing was left for it to wait for
    finished_at: float = math.inf
    excused_until: float = 0  # its worker was doing more urgent jobs
    rounds: int = 1  # that its worker's threads need for it, once it has begun
    cold: bool = False  # it has inputs to fetch first
    copy_counts: bool = False  # its worker is, or may yet be, a holder of the tile that it has synced

    @property
    def point(self) -> int:
        return self.task.point if isinstance(self.task, Multiply) else DECODED

    @property
    def in_idle_time(self) -> bool:
        return isinstance(self.task, Multiply) and self.task.priority >= IDLE_TIME

    @property
    def source(self) -> Source:
        return Source(self.slot.index, self.task.id, self.point)

    @property
    def available(self) -> bool:
        """Whether its result can be fetched now."""
        return self.state is RunState.FINISHED and self.slot.up

    @property
    def dependable(self) -> bool:
        """Whether its result is there or is expected in time."""
        if self.state in _UNDER_WAY:
            return self.slot.up
        if self.state is not RunState.WAITING or not self.slot.up:
            return False
        return not self.needs or all(run.dependable for run in self.needs)


@dataclass(slots=True, eq=False)
class Candidate:
    """An unverified tile: a raw reply, or what a decoder makes of pq replies."""

    maker: Run
    verdicts: Verdicts  # of its checks, or of its audits once it is disputed
    reviews: list[Run] = field(default_factory=list)  # those checks or audits
    failed_by: Slot | None = None
    flaw: str = ""  # if it failed only because it was damaged when it reached that checker


@dataclass(slots=True, eq=False)
class Tile:
    index: int
    point: int | None  # whose reply is this tile, in a systematic code
    size: int  # its stripe's
    state: TileState = TileState.OPEN
    candidates: list[Candidate] = field(default_factory=list)
    failures: Counter[Slot] = field(default_factory=Counter)  # of each worker at it
    repeated: bool = False
    setbacks: int = 0
    spoiled: int = 0  # attempts that came out so


@dataclass(slots=True, eq=False)
class Stripe:
    index: int
    tiles: dict[int, Tile]  # that are not verified
    listing: Listing
    size: int
    group: "Group | None" = None
    repairs: bool = False  # it makes lost segments again, each with the very tiles that it had
    taken_back: bool = False  # so its tiles still list their checks
    last_wave: bool = False
    answers: int = 0  # products that have ever finished
    replies: dict[int, list[Run]] = field(default_factory=dict)  # by point, once that has been dealt
    strikes: dict[StrikeKey, tuple[int, float]] = field(default_factory=dict)  # how many, and the last's time
    # Tasks that were given up as hung. Each earns one more attempt at once, so these double round by round.
    hangs: Counter[type[Task]] = field(default_factory=Counter)

    @property
    def following(self) -> tuple[int, ...]:
        return tuple(self.listing[1:, 0].tolist())

    def tiles_after(self, tile: Tile) -> tuple[int, ...]:
        """The others of its segment."""
        return tuple(self.listing[1:, 1 + (tile.point or 0)].tolist())

    @property
    def is_loose(self) -> bool:
        """Whether its stripes may still be batched in another way."""
        return not (self.repairs or self.taken_back or self.replies or self.last_wave)

    def best_reply(self, point: int) -> Run | None:
        expected = None
        for run in self.replies.get(point, ()):
            if run.available:
                return run
            expected = expected or (run if run.dependable else None)
        return expected


@dataclass(slots=True, eq=False, repr=False)
class Group:
    """A coding group: a worker for each point, and for each point the stripes that it has yet to be dealt."""

    members: list[Slot | None]
    queues: list[deque[Stripe]]
    dealt: dict[Stripe, None] = field(default_factory=dict)  # at some point. It may still list verified ones
    threads: int = 1  # of its middling member, for which its batches are cut
    pace: float = 1  # that member's power
    by_rows: bool = True  # its squads divide the rows of its region between them, and not the columns

    def backlog(self, needed: int) -> int:
        """Products that have yet to be dealt, without parity, which nothing has to wait for."""
        return sum(map(size_of, self.queues[:needed]))

    @property
    def is_through(self) -> bool:
        return not any(stripe.tiles for stripe in itertools.chain(self.dealt, *self.queues))

    def present(self, first: int = 0) -> list[Slot]:
        return [slot for slot in self.members[first:] if slot and slot.up]

    @property
    def ahead_s(self) -> float:
        """For how long most of its members are lent to more urgent jobs."""
        return statistics.median_low([slot.ahead_s for slot in self.present()] or [0])

    def assign(self, slot: Slot, point: int) -> None:
        if slot.group and slot.point is not None:
            slot.group.members[slot.point] = None
        if former := self.members[point]:
            former.group = former.point = None
        self.members[point], slot.group, slot.point = slot, self, point
        ranked = sorted(filter(None, self.members), key=lambda each: each.power)
        self.threads, self.pace = (middling := ranked[(len(ranked) - 1) // 2]).threads, middling.power


class JobState:
    def __init__(self, plan: Plan, typical: WorkerView, now: float, first_task: int = 0) -> None:
        self.plan = plan
        self.typical = typical
        self.issued = 0  # tasks
        self.now = self._began = now
        self.slots: list[Slot] = []
        self.by_name: dict[str, Slot] = {}
        self.groups: list[Group] = []
        self.stripes: dict[Stripe, None] = {}
        self.stripes_left = self.tiles_left = 0  # of the plan's
        self.spare_slowness = 1.0  # how many times as long a grid's spare takes for a product
        self.all_check = False  # the spares could not check all that the grid makes
        self.keeps_to_squads = False  # fetching its rows takes longer than multiplying them
        self.with_parity = True  # for a grid's last wave. Without, a late tile is only repeated
        self.topology = Topology()
        self.several_racks = False  # that have live workers, and some of which were named
        self.is_long = False  # so that copying its last segments to another rack adds little
        self.reserve: list[WorkerView] = []  # the pool's live workers that have no slot
        self.unsettled: dict[Stripe, None] = {}  # those that may lack a task, in order
        self.underfilled: dict[Slot, None] = {}  # those that may have room for a product
        self.obstacle: str | None = None  # the last that it has met since a tile was verified, for its report
        self.instructions = Instructions()
        self.dropped: list[Run] = []  # since the last instructions
        self.timeline: list[tuple[str, str, int, float, float, str]] = []  # its owner takes the rows away
        self._ids = itertools.count(first_task)

    def open(self, stripes: Iterable[Stripe]) -> None:
        for stripe in stripes:
            self.stripes[stripe] = None
            self.stripes_left += stripe.size
            self.tiles_left += stripe.size * len(stripe.tiles)

    def exchange(self, old: Collection[Stripe], new: Collection[Stripe]) -> None:
        """Both have the same tiles."""
        for stripe in old:
            self.stripes.pop(stripe, None)
        self.stripes.update((stripe, None) for stripe in new if stripe.tiles)

    def domain(self, worker: Slot | WorkerView) -> str:
        return self.topology.domain(worker)

    def wants_other_rack(self, maker: Run) -> bool:
        """Whether to look for a checker outside the maker's rack, which saves copying the segment there.

        A short job would wait for that copy, and a dense table's copy is large. But the copy costs less than
        a checker that lacks the rows, and a small rack must not check for all the groups.
        """
        if not self.several_racks or (self.is_long and self.plan.reducer.minimum is not None):
            return False
        if (group := maker.stripe.group) is None:
            return True
        elsewhere = [each for each in group.members if each and rack_of(each) != rack_of(maker.slot)]
        if any(each.state is SlotState.LAGGING and each in elsewhere for each in self.spares(group)):
            return False
        return bool(elsewhere) or not self.is_long

    def outlasts(self, worker: Slot | WorkerView, maker: Run) -> bool:
        """Whether this checker stands in another rack than the maker, or need not."""
        return rack_of(worker) != rack_of(maker.slot) or not self.wants_other_rack(maker)

    def strike(self, run: Run) -> None:
        """This run has failed, or has hung, or its result was of no use to the worker that came for it."""
        self.strike_at(run.stripe, type(run.task), run.slot)

    def fail(self, run: Run, *, hung: bool = False) -> None:
        """Its own worker could not do it, which says something about that worker's other tasks too."""
        run.slot.failures += STRIKES if hung else 1
        run.slot.failed_at = self.now
        run.stripe.hangs[type(run.task)] += hung

    def strike_at(self, stripe: Stripe, kind: type[Task], slot: Slot) -> None:
        for key in self._strike_keys(kind, slot):
            stripe.strikes[key] = stripe.strikes.get(key, (0, 0))[0] + 1, self.now

    def in_turn(
        self, stripe: Stripe, kind: type[Task], runs: Iterable[Run], able: Iterable[Slot | WorkerView]
    ) -> Callable[[Slot | WorkerView], bool]:
        """Says which of the `able` may get a task that others have failed at, or are late with in `runs`.

        A machine that keeps failing is asked only if all others do, and then the one that failed longest ago.
        The same holds among its workers. So each has its turn, whatever else speaks for a sick one.
        A worker that is stuck or keeps failing in other stripes counts as having failed at this one too.
        Where several are stuck with the task, most disks may hang, so those that have synced a tile go first.
        On two machines nobody can be blamed for a spoiled tile. But once the other makes it, the two have
        changed roles, and whichever is at fault no longer does what it fails at.
        """
        slots = [run.slot for run in runs if run.state is RunState.LATE and run.slot.up]
        late = [key for slot in slots for key in self._strike_keys(kind, slot)]
        if not (late or stripe.strikes):
            return lambda _: True

        wants_proof = sum(slot.stuck for slot in slots) >= STRIKES

        def failed_at(key: StrikeKey) -> float:
            count, when = stripe.strikes.get(key, (0, 0))
            count += late.count(key)
            return (math.inf if key in late else when) if count >= STRIKES else -math.inf

        def place(worker: Slot | WorkerView) -> tuple[float, ...]:
            machine, own = map(failed_at, self._strike_keys(kind, worker))
            is_untried = wants_proof and not (isinstance(worker, Slot) and worker.has_synced)
            if isinstance(worker, Slot) and (worker.stuck or worker.failing):
                anywhere = math.inf if worker.stuck else worker.failed_at
                return max(machine, anywhere), max(own, anywhere), is_untried
            return machine, own, is_untried

        places, sound = map(place, able), (-math.inf, -math.inf, False)
        first: tuple[float, ...] = math.inf, math.inf, True

        def has_its_turn(worker: Slot | WorkerView) -> bool:
            nonlocal first  # a job may have hundreds of workers, so the search goes only as far as it must
            own = place(worker)
            while own != sound and first >= own and (other := next(places, None)):
                first = min(first, other)
            return own <= first

        return has_its_turn

    def _strike_keys(self, kind: type[Task], worker: Slot | WorkerView) -> tuple[StrikeKey, StrikeKey]:
        domain = self.domain(worker)
        return (kind, domain, ""), (kind, domain, worker.name)

    def has_room_to_repeat(self, slot: Slot) -> bool:
        """Beside its own products, a worker may be given as many of a colleague that has failed."""
        parity = size_of(run.stripe for run in slot.products.values() if run.in_idle_time)
        return slot.queued < 2 * DEEPEST_QUEUE * slot.threads - parity

    def has_room_for_tile_task(self, slot: Slot) -> bool:
        """Whether a worker is under its limit of decodes, checks and audits.

        A lone spare checks every product that the grid has in hand. For each tile of the last wave it may
        also have a decode, and a check of one. A textbook code's tile tasks are spread over all its workers.
        """
        makers = max(2, self.plan.needed) if self.plan.systematic else 2
        most = makers * (DEEPEST_QUEUE + 2 * LAST_WAVE) * slot.threads
        return slot.reviewing < most - bool(slot.probe)

    def spares(self, group: Group | None) -> list[Slot]:
        """The members that hold every block of the group. With a single block, that is all of them."""
        return group.present(self.plan.needed if self.plan.needed > 1 else 0) if group else []

    def squad(self, group: Group, point: int) -> int:
        """Returns the block of A, or of B, that a point of the grid multiplies or that a spare checks.

        The members with the same block are a *squad*. While they help and check only each other, none of them
        fetches that cohort's other blocks. See journal/squads-that-share-their-rows.md.
        """
        plan = self.plan
        if point >= plan.needed:
            return (point - plan.needed) % (plan.p if group.by_rows else plan.q)
        return point // plan.q if group.by_rows else point % plan.q

    def enlist(self, worker: WorkerView) -> Slot:
        state = SlotState.LAGGING if worker.slow else SlotState.PROMPT
        slot = Slot(len(self.slots), worker.name, worker.machine, worker.threads, state, worker.rack)
        slot.ahead_s, slot.side = worker.backlog_s, worker.side
        speed = worker.rate / worker.cores * self.typical.cores / self.typical.rate
        slot.speed, slot.window = 1 if 1 / ALIKE < speed < ALIKE else speed, replies_held(self.plan, worker)
        self.slots.append(slot)
        self.by_name[slot.name] = slot
        self.instructions.enlist.append(slot.name)
        return slot

    def recruit(self, worker: WorkerView) -> Slot:
        self.reserve.remove(worker)
        return self.enlist(worker)

    def idle_outsider(self, suits: Callable[[Slot | WorkerView], bool] = lambda _: True) -> Slot | None:
        """A prompt worker that has nothing to do, and no group that may still need it."""
        for slot in self.slots:
            free = not (slot.queued or slot.reviewing or slot.outranked) and slot.is_prompt(self.now)
            if free and (slot.group is None or slot.group.is_through) and suits(slot):
                return slot
        idle = (each for each in self.reserve if each.idle and not each.slow and suits(each))
        return next(map(self.recruit, idle), None)

    def next_id(self) -> int:
        return next(self._ids)

    def issue(self, run: Run, *, can_wait: bool = False) -> Run:
        """Every report is answered with an assignment, so a task that `can_wait` needs no call of its own.

        It goes out after the worker's next report, or else when it is time for it to start.
        """
        slot, run.issued_at = run.slot, self.now
        self.issued += 1
        if run.stripe.group:
            run.stripe.group.dealt[run.stripe] = None
        if not (can_wait and (slot.queued or slot.tile_tasks)):
            self.instructions.send.add(slot.name)
        _unfinished_like(run)[run.task.id], slot.newest = run, run.task.id
        _count(run, run.stripe.size)
        self._unsettle(run)
        return run

    def start(self, run: Run, stripes: int = 1) -> None:
        """Its worker has so many stripes to get through before this run can end."""
        if run.state is RunState.WAITING:
            run.since, run.cold, run.rounds = self.now, not run.slot.warm, -(-stripes // run.slot.threads)
            self._move(run, RunState.RUNNING)
            if run.task.id > run.slot.sent_up_to:
                self.instructions.send.add(run.slot.name)

    def mark_late(self, run: Run) -> None:
        run.since = self.now if run.since is None else run.since
        self._move(run, RunState.LATE)
        self.unsettled[run.stripe] = None

    def finish(self, run: Run) -> None:
        self._leave(run, "done")
        self._move(run, RunState.FINISHED)
        run.slot.held[run.task.id], run.slot.warm, run.finished_at = run, True, self.now
        if not isinstance(run.task, Multiply) or (self.plan.systematic and run.point < self.plan.needed):
            run.slot.failures, run.slot.has_synced = 0, True
        run.stripe.answers += isinstance(run.task, Multiply)
        self._unsettle(run)

    def drop(self, run: Run, how: str = "passed") -> None:
        if run.state is RunState.FINISHED:
            del run.slot.held[run.task.id]
            self.underfilled[run.slot] = None
        elif run.state is not RunState.DROPPED:
            self._leave(run, how)
            if isinstance(run.task, Multiply):  # the others only wait, and can go with its next assignment
                self.instructions.send.add(run.slot.name)
        else:
            return
        self._move(run, RunState.DROPPED)
        self.dropped.append(run)
        self.unsettled[run.stripe] = None

    def take_back(self, run: Run) -> None:
        """Drops a product that has not begun. A long one is far from the job's end, and is dealt again."""
        self.drop(run)
        stripe, point = run.stripe, run.point
        if stripe.group and stripe.size > run.slot.threads and stripe.replies[point] == [run]:
            del stripe.replies[point]
            stripe.taken_back = True
            stripe.group.queues[point].appendleft(stripe)
            self.underfilled.update(dict.fromkeys(stripe.group.present()))

    def _unsettle(self, run: Run) -> None:
        """Nothing follows from a textbook code's replies until there are pq, and there may be hundreds."""
        if self.plan.systematic or run.stripe.answers >= self.plan.needed:
            self.unsettled[run.stripe] = None

    def _leave(self, run: Run, how: str) -> None:
        del _unfinished_like(run)[run.task.id]
        _count(run, -run.stripe.size)
        self.underfilled[run.slot] = None
        if run.since is not None or how == "done":
            span = ((self.now if run.since is None else run.since), self.now)
            began, ended = (round(each - self._began, 3) for each in span)
            kind = type(run.task).__name__.lower()
            self.timeline.append((run.slot.name, kind, run.stripe.index, began, ended, how))

    def _move(self, run: Run, state: RunState) -> None:
        if state not in TRANSITIONS[run.state]:
            raise ValueError(f"{run.task} cannot go from {run.state.name} to {state.name}")
        run.state = state


def _unfinished_like(run: Run) -> dict[int, Run]:
    return run.slot.products if isinstance(run.task, Multiply) else run.slot.tile_tasks


def _count(run: Run, stripes: int) -> None:
    if isinstance(run.task, Multiply):
        run.slot.queued += stripes * (not run.in_idle_time)
    else:
        run.slot.reviewing += stripes
        run.slot.reviewed += max(0, stripes)


def places_taken(attempts: Iterable[Run]) -> int:
    """Of the few that one task may have at once. Stuck workers share theirs, or they could take them all."""
    stuck = [run.slot.stuck for run in attempts if run.slot.up and run.state is not RunState.DROPPED]
    return stuck.count(False) + stuck.count(True) // STUCK_TO_A_PLACE


def size_of(batches: Iterable[Stripe]) -> int:
    """In the plan's stripes."""
    return sum([each.size for each in batches])
