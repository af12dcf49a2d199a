"""A leader's dealings with one coding group: it asks its slots, and takes the first replies that decode.

A *slot* is a raw block or a part of a spare. Spares rest while all blocks keep pace, since their products
cost more and their replies would fill the leader's link. One is asked for each block that falls behind the
others, and from the start of each step for as long as it is passed. Meanwhile an idle worker makes that
block's share, and takes over. A busy one does so only if too few answer.
A worker that has no room for a slot is lost for that slot alone. If too many fit nobody, the leader gives up.
"""

import asyncio
import contextlib
import math
import statistics
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from kinmul.errors import Corrupt, KinmulError
from kinmul.planning.steps import SPARE_PARTS
from kinmul.protocol.steps import Ask, Crew, Prepare, ShareName, Wish
from kinmul.protocol.tasks import Address
from kinmul.worker.inputs.paged import NoRoom
from kinmul.worker.steps.links import Reply
from kinmul.worker.steps.spans import Spans
from kinmul.worker.steps.spreading import Tree

REST_S = 1.0  # for a worker whose request has failed. One that was passed is doubted for as long
# Once most replies are here, a request is overdue if none comes for this share of their time, and this long.
BEHIND, BEHIND_S = 0.4, 0.002
MOST_MISSES = 4  # steps that may pass a slot before an idle worker takes it over
KEEP_READY_S = 10.0  # well within the time after which a holder drops its shares
# A step that still lacks replies waits so many times as long as the others took, and at least so long.
LATE, LEAST_PATIENCE_S = 3, 0.5
# If none has come at all, it waits so long, and for the making of the shares. Before that, the job's owner
# will have said who is down.
SILENCE_S, SLOWEST_GENOTYPES_S = 30.0, 1e8
NO_ROOM_S = 10.0  # for which a step waits for room, or for a lost worker, before its leader gives up
LOOK_S = 0.25

Request = tuple[int, str]  # a slot of the group, and a worker


@dataclass
class Workers:
    """What a leader knows of its crew."""

    own: Address
    crew: Crew
    absent: frozenset[str] = frozenset()
    accused: set[str] = field(default_factory=set)
    rests_until: dict[str, float] = field(default_factory=dict)
    doubted_until: dict[str, float] = field(default_factory=dict)
    standing_in: set[str] = field(default_factory=set)  # those of the reserve
    spans: Spans = field(default_factory=Spans)
    decoded: int = 0  # products that took a spare's reply
    repeated: int = 0
    trouble: str = ""  # the latest

    def __post_init__(self) -> None:
        self.addresses = {each.name: each for each in (*self.crew.everybody, self.own)}

    def is_usable(self, name: str) -> bool:
        rested = name not in self.rests_until or self.rests_until[name] <= time.monotonic()
        return rested and not self.is_out(name)

    def is_out(self, name: str) -> bool:
        return name != self.own.name and (name in self.absent or name in self.accused)

    def is_doubted(self, name: str) -> bool:
        return name in self.doubted_until and time.monotonic() < self.doubted_until[name]

    def stand_in(self, slot: int, tried: Sequence[str], *, only_idle: bool) -> str | None:
        """Every leader chooses alike, so that the share is made once."""
        reserve = [each.name for each in self.crew.reserve]
        anybody = [each.name for each in self.crew.holders] + reserve
        for names in [reserve] if only_idle else [reserve, anybody, [self.own.name]]:
            turned = names[(slot + 1) % len(names) :] + names[: (slot + 1) % len(names)] if names else []
            taken = {*tried, *(self.standing_in if names is reserve else ())}
            if usable := [name for name in turned if name not in taken and self.is_usable(name)]:
                self.standing_in.add(chosen := min(usable, key=self.is_doubted))
                self.repeated += 1
                return chosen
        return None


@dataclass(eq=False)
class _Round:
    """One step in one group."""

    ask: Ask
    tree: Tree
    began: float
    asked: set[Request] = field(default_factory=set)
    expected: dict[int, tuple[str, float]] = field(default_factory=dict)  # by slot: from whom, and since when
    wanted: set[int] = field(default_factory=set)  # the slots that it has had a use for
    overdue: set[int] = field(default_factory=set)
    replies: dict[int, tuple[str, Reply]] = field(default_factory=dict)
    took_s: list[float] = field(default_factory=list)
    news: asyncio.Event = field(default_factory=asyncio.Event)


class Group:
    def __init__(
        self,
        workers: Workers,
        first_slot: int,
        prepares: Sequence[Prepare],
        send: Callable[[Address, Wish], Awaitable[Reply]],
    ) -> None:
        """`prepares` has the usual shares of each slot."""
        self._workers, self._first_slot, self._prepares, self._send = workers, first_slot, prepares, send
        self._shares = [each.shares[0] for each in prepares]
        self._blocks = self._shares[0].blocks
        (first, last), markers = self._shares[0].band, self._shares[0].cohort.markers
        self._silence_s = SILENCE_S + (last - first) * markers / SLOWEST_GENOTYPES_S
        self._spares = [
            [slot for slot, share in enumerate(self._shares) if share.point == point]
            for point in range(self._blocks, self._shares[-1].point + 1)
        ]
        # An undivided spare is slow, so it would seldom win.
        self._behind_share = BEHIND * SPARE_PARTS / max(map(len, self._spares), default=1)
        self._holders = [
            [each.name] for each in workers.crew.holders[first_slot:][: len(prepares)]
        ]  # best first
        self._unready: set[Request] = set()  # stand-ins that are making their shares
        self._preparing: set[Request] = set()
        self._refused: dict[Request, str] = {}  # for lack of room, until `keep_ready` has the shares made
        self._behind: Counter[Request] = Counter()  # unanswered requests of steps that have ended
        self._unanswered: dict[asyncio.Future[Reply], tuple[_Round | None, Request]] = {}
        self._misses: Counter[int] = Counter()  # by slot, since it last got a stand-in
        self._rounds: set[_Round] = set()
        self._unreadable: Corrupt | None = (
            None  # the leader's own finding. Another's may be its machine's fault
        )

    def drop(self) -> None:
        for task in self._unanswered:
            task.cancel()

    async def keep_ready(self) -> None:
        """Has all shares made, and kept although a spare's may never be asked for."""
        while True:
            for slot, names in enumerate(self._holders):
                for name in names:
                    self._prepare((slot, name))
            await asyncio.sleep(KEEP_READY_S)

    async def first_replies(self, ask: Ask, tree: Tree) -> dict[ShareName, tuple[str, Reply]]:
        """With their senders. Several steps may be under way at once."""
        self._rounds.add(step := _Round(ask, tree, time.monotonic()))
        try:
            again_at = 0.0  # after it has lost patience once, it does so each time that the wait has doubled
            while len(points := self._whole_points(step)) < self._blocks:
                if self._unreadable:
                    raise self._unreadable
                usual_s = LATE * statistics.median(step.took_s) if step.took_s else self._silence_s
                impatient_at = again_at or step.began + max(LEAST_PATIENCE_S, usual_s)
                if time.monotonic() >= impatient_at:
                    self._replace_late(step, self._blocks - len(points))
                    impatient_at = again_at = 2 * time.monotonic() - step.began
                self._replace_lost(step)
                self._give_up_on_overdue(step)
                self._ask_enough(step)
                due_at = (self._due_at(step, since) for _, since in step.expected.values())
                await self._wait(step, min(impatient_at, time.monotonic() + LOOK_S, *due_at))
            self._note_misses(step)
            return {
                self._share(ask, slot): step.replies[slot] for each in points[: self._blocks] for slot in each
            }
        finally:
            self._rounds.remove(step)
            self._behind.update(request for own, request in self._unanswered.values() if own is step)
            step.replies = {}  # a request to a frozen holder would keep them

    async def _wait(self, step: _Round, until: float) -> None:
        step.news.clear()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(max(BEHIND_S / 2, until - time.monotonic())):
                await step.news.wait()
        step.began += max(0, time.monotonic() - until - LOOK_S / 2)  # if the leader itself has stood still

    def _whole_points(self, step: _Round) -> list[list[int]]:
        """The slots of each point that has replied."""
        raw = [[slot] for slot in range(self._blocks) if slot in step.replies]
        return raw + [spare for spare in self._spares if all(slot in step.replies for slot in spare)]

    def _has_most(self, step: _Round) -> bool:
        return len(step.replies) >= max(1, self._blocks - 2)

    def _due_at(self, step: _Round, since: float) -> float:
        """Replies queue at the leader's link, so none is overdue while others keep coming."""
        if not self._has_most(step):
            return math.inf
        usual_s = statistics.median(step.took_s)
        return max(since + usual_s, step.began + step.took_s[-1]) + self._behind_share * usual_s + BEHIND_S

    def _give_up_on_overdue(self, step: _Round) -> None:
        for slot, (name, since) in list(step.expected.items()):
            if self._due_at(step, since) <= time.monotonic():
                step.overdue.add(slot)
                del step.expected[slot]
            elif self._is_doubtful((slot, name)):
                del step.expected[slot]

    def _ask_enough(self, step: _Round) -> None:
        lacking = sum(not self._cover(step, slot) for slot in range(self._blocks))
        lacking += self._blocks == 1  # whose pace has nothing to be compared with

        def drawbacks(spare: list[int]) -> tuple[bool, int]:
            idle = [slot for slot in spare if slot not in step.replies and slot not in step.expected]
            return any(all(self._is_doubtful((s, name)) for name in self._holders[s]) for s in idle), len(
                idle
            )

        for spare in sorted(self._spares, key=drawbacks) if lacking else ():
            if lacking:
                lacking -= min([self._cover(step, slot) for slot in spare])

    def _cover(self, step: _Round, slot: int) -> bool:
        """Asks the slot's holders until a reply is to be expected, and says whether one is, or has come."""
        step.wanted.add(slot)
        if slot in step.replies or slot in step.expected:
            return True
        for request in sorted(((slot, name) for name in self._holders[slot]), key=self._is_doubtful):
            if self._is_usable(request) and not (request in step.asked or self._behind[request]):
                name = request[1]
                step.asked.add(request)
                doubtful, address = self._is_doubtful(request), self._workers.addresses[name]
                sources = () if step.ask.thin else step.tree.sources(address, doubtful=doubtful)
                self._start(
                    step, request, replace(step.ask, share=self._share(step.ask, slot), sources=sources)
                )
                if not doubtful:
                    step.expected[slot] = name, time.monotonic()
                    return True
        return False

    def _is_doubtful(self, request: Request) -> bool:
        is_slow = self._behind[request] or request in self._unready or self._workers.is_doubted(request[1])
        return bool(is_slow) or not self._is_usable(request)

    def _share(self, ask: Ask, slot: int) -> ShareName:
        return replace(ask.share, point=self._shares[slot].point, part=self._shares[slot].part)

    def _note_misses(self, step: _Round) -> None:
        """Of the slots that were passed. One that only lost a close race is not held to have missed.

        Otherwise spares would keep passing sound holders, which would then have spares asked for them again.
        """
        for slot in step.wanted - step.replies.keys():
            if not (slot in step.overdue or all(self._behind[slot, name] for name in self._usable(slot))):
                continue
            self._doubt(step, slot)
            self._misses[slot] += not any((slot, name) in self._unready for name in self._usable(slot))
            if self._misses[slot] >= MOST_MISSES:
                self._add_holder(slot, only_idle=True)

    def _doubt(self, step: _Round, slot: int) -> None:
        for name in self._holders[slot]:
            if (slot, name) not in self._unready and ((slot, name) in step.asked or self._behind[slot, name]):
                self._workers.doubted_until[name] = time.monotonic() + REST_S

    def _usable(self, slot: int) -> list[str]:
        return [name for name in self._holders[slot] if self._is_usable((slot, name))]

    def _is_usable(self, request: Request) -> bool:
        return request not in self._refused and self._workers.is_usable(request[1])

    def _fits_nobody(self, slot: int) -> bool:
        workers = self._workers
        everybody = (workers.own, *workers.crew.holders, *workers.crew.reserve)
        return all((slot, each.name) in self._refused or workers.is_out(each.name) for each in everybody)

    def _replace_lost(self, step: _Round) -> None:
        lost = [
            slot for slot in range(len(self._holders)) if not (slot in step.replies or self._usable(slot))
        ]
        homeless = list(filter(self._fits_nobody, lost))
        if not self._can_spare(homeless) and time.monotonic() > step.began + NO_ROOM_S:
            raise NoRoom(self._refused[homeless[0], self._workers.own.name])
        lost.sort(key=homeless.__contains__)  # the spares must make up for those
        for nth, slot in enumerate(lost):
            self._add_holder(slot, only_idle=self._can_spare(lost[nth:]))

    def _can_spare(self, slots: list[int]) -> bool:
        return len({self._shares[slot].point for slot in slots}) <= len(self._spares)

    def _replace_late(self, step: _Round, count: int) -> None:
        """The first time, it only has the spares asked, if they have not been."""
        if len(step.wanted) == len(self._holders):
            lacking = sorted(step.wanted - step.replies.keys())
            for slot in lacking:
                self._doubt(step, slot)
            for slot in lacking[:count]:
                self._add_holder(slot, only_idle=False)
        step.overdue.update(step.expected)
        step.expected.clear()

    def _add_holder(self, slot: int, *, only_idle: bool) -> None:
        self._misses[slot] = 0
        if name := self._workers.stand_in(self._first_slot + slot, self._holders[slot], only_idle=only_idle):
            # A busy worker has a share of its own, so it gives this one back as soon as it can.
            is_idle = any(each.name == name for each in self._workers.crew.reserve)
            self._holders[slot].insert(0 if is_idle else len(self._holders[slot]), name)
            self._unready.add((slot, name))
            self._prepare((slot, name))

    def _prepare(self, request: Request) -> None:
        if request not in self._preparing and self._workers.is_usable(request[1]):
            self._preparing.add(request)
            self._start(None, request, self._prepares[request[0]])

    def _start(self, step: _Round | None, request: Request, wish: Wish) -> None:
        task = asyncio.ensure_future(self._send(self._workers.addresses[request[1]], wish))
        self._unanswered[task] = step, request
        task.add_done_callback(partial(self._ended, time.monotonic()))

    def _ended(self, asked_at: float, task: asyncio.Future[Reply]) -> None:
        step, request = self._unanswered.pop(task)
        slot, name = request
        error = None if task.cancelled() else task.exception()
        if not (failed := task.cancelled() or bool(error)):
            self._refused.pop(request, None)
        elif isinstance(error, NoRoom):
            self._refused[request] = str(error)
        else:
            self._workers.rests_until[name] = time.monotonic() + REST_S
        if error:
            self._workers.trouble = str(error) if isinstance(error, KinmulError) else repr(error)
            if isinstance(error, Corrupt) and name == self._workers.own.name:
                self._unreadable = error
        if step is None:
            self._preparing.remove(request)
            self._unready.discard(request)
        else:
            is_used = step in self._rounds and not failed and slot not in step.replies
            outcome = "done" if is_used else "lost" if failed and not task.cancelled() else "passed"
            self._workers.spans.join(name, "multiply", step.ask.step, asked_at, outcome)
            if is_used:
                return self._take(step, slot, name, task.result())
            self._behind[request] -= step not in self._rounds
            step.asked.discard(request)  # if it has failed, it may be asked again when it has rested
        for each in self._rounds:
            each.news.set()
        return None

    def _take(self, step: _Round, slot: int, name: str, reply: Reply) -> None:
        step.replies[slot] = name, reply
        step.expected.pop(slot, None)
        step.tree.note_reply(self._workers.addresses[name])
        step.took_s.append(max(0, time.monotonic() - step.began))
        if self._has_most(step):
            step.news.set()
