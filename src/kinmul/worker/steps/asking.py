"""A leader's dealings with one coding group: it asks its points, and takes the first replies that decode.

A spare's product costs about twice a block's, so spares rest while all blocks keep pace. Once one falls
behind the others they are asked too, and from the start of each step for as long as it does. Another worker
takes over a point only if too few answer, or if it is idle and the point's holder is down.
"""

import asyncio
import contextlib
import statistics
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from kinmul.errors import KinmulError
from kinmul.protocol.steps import Ask, Crew
from kinmul.protocol.tasks import Address
from kinmul.worker.steps.links import Reply

REST_S = 1.0  # for a worker whose request has failed
BEHIND = 1.4  # times as long as the other blocks took, after which the spares are asked
KEEP_READY_S = 10.0  # well within the time after which a holder drops its shares
# A step that still lacks replies waits so many times as long as the others took, and so many seconds at
# least.
LATE, LEAST_PATIENCE_S = 3, 0.5
SILENCE_S = 30.0  # if none has come at all. Before that, the job's owner will have said who is down
FAN_OUT = 3  # holders that fetch a thin matrix from the leader, and from each holder after that
LOOK_S = 0.25


@dataclass
class Workers:
    """What a leader knows of its crew."""

    own: Address
    crew: Crew
    absent: frozenset[str] = frozenset()
    accused: set[str] = field(default_factory=set)
    rests_until: dict[str, float] = field(default_factory=dict)
    late: set[str] = field(default_factory=set)  # their latest replies were not among the first
    standing_in: set[str] = field(default_factory=set)  # those of the reserve
    repeated: int = 0
    trouble: str = ""  # the latest

    def is_usable(self, name: str) -> bool:
        rested = self.rests_until.get(name, 0) <= time.monotonic()
        return rested and (name == self.own.name or not (name in self.absent or name in self.accused))

    def address(self, name: str) -> Address:
        return next(each for each in (self.own, *self.crew.holders, *self.crew.reserve) if each.name == name)

    def relays(self, slots: Sequence[int]) -> dict[str, Address]:
        """A tree over these holders, by which each gets a thin matrix. The doubtful ones are its leaves."""
        names = dict.fromkeys(self.crew.holders[slot].name for slot in slots)
        names.pop(self.own.name, None)
        sound = [name for name in names if self.is_usable(name) and name not in self.late]
        ordered = [*sound, *(name for name in names if name not in sound)]
        parents = ((name, nth // FAN_OUT - 1) for nth, name in enumerate(ordered))
        return {name: self.address(sound[parent]) for name, parent in parents if 0 <= parent < len(sound)}

    def stand_in(self, slot: int, tried: Sequence[str], *, only_idle: bool) -> str | None:
        """Every leader chooses alike, so that the share is made once."""
        idle = [each.name for each in self.crew.reserve if each.name not in self.standing_in]
        busy = [each.name for each in (*self.crew.holders, *self.crew.reserve)]
        for names in [idle] if only_idle else [idle, busy, [self.own.name]]:
            turned = names[(slot + 1) % len(names) :] + names[: (slot + 1) % len(names)] if names else []
            if usable := [name for name in turned if name not in tried and self.is_usable(name)]:
                self.standing_in.add(chosen := min(usable, key=lambda name: name in self.late))
                self.repeated += 1
                return chosen
        return None


class Group:
    def __init__(
        self, workers: Workers, slots: range, blocks: int, send: Callable[[Address, Ask], Awaitable[Reply]]
    ) -> None:
        self.slots = slots
        self._workers, self._blocks, self._send = workers, blocks, send
        self._holders = [[workers.crew.holders[slot].name] for slot in slots]  # of each point
        # A request that was too late is left to end, since a new connection for each step would cost more.
        self._asking: dict[tuple[int, str], asyncio.Task[Reply]] = {}
        self._news = asyncio.Event()
        self._current: Ask | None = None
        self._replies: dict[int, tuple[str, Reply]] = {}
        self._took_s: list[float] = []
        self._due_at = {"markers": 0.0, "samples": 0.0}

    def drop(self) -> None:
        for task in self._asking.values():
            task.cancel()

    async def first_replies(self, ask: Ask, relays: dict[str, Address]) -> dict[int, tuple[str, Reply]]:
        """By point, with their senders."""
        self._current, self._replies, self._took_s = ask, {}, []
        began, delays, spares = time.monotonic(), 0, self._are_spares_due(ask)
        while len(self._replies) < self._blocks:
            typical_s = statistics.median(self._took_s) if self._took_s else SILENCE_S / LATE
            waited_s, patience_s = (
                time.monotonic() - began,
                max(LEAST_PATIENCE_S, LATE * typical_s) * 2**delays,
            )
            if waited_s >= patience_s and (spares or len(self._holders) == self._blocks):
                self._replace_late()
            delays += waited_s >= patience_s
            self._replace_lost()
            spares = (
                spares or waited_s >= BEHIND * typical_s or not all(map(self._is_prompt, range(self._blocks)))
            )
            for point in range(len(self._holders) if spares else self._blocks):
                self._ask(point, ask, relays, began)
            self._news.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(
                    min(LOOK_S, (patience_s if spares else BEHIND * typical_s) - waited_s)
                ):
                    await self._news.wait()
        replies, self._current, self._replies = self._replies, None, {}
        self._workers.late |= {name for _, name in self._asking}
        return dict(sorted(replies.items())[: self._blocks])

    def _are_spares_due(self, ask: Ask) -> bool:
        """They are asked now and then although nobody is late, so that they have their shares ready.

        A third plane would need a share of its own, which is not worth making for one step.
        """
        if self._blocks > 1 and (
            len(ask.share.planes) > 2 or time.monotonic() < self._due_at[ask.share.over]
        ):
            return False
        self._due_at[ask.share.over] = time.monotonic() + KEEP_READY_S
        return True

    def _usable(self, point: int) -> list[str]:
        return [name for name in self._holders[point] if self._workers.is_usable(name)]

    def _is_prompt(self, point: int) -> bool:
        return point in self._replies or any(name not in self._workers.late for name in self._usable(point))

    def _replace_lost(self) -> None:
        lost = [p for p in range(len(self._holders)) if not (p in self._replies or self._usable(p))]
        for nth, point in enumerate(lost):
            self._add_holder(point, only_idle=len(self._holders) - len(lost) + nth >= self._blocks)

    def _replace_late(self) -> None:
        lacking = [point for point in range(self._blocks) if point not in self._replies]
        self._workers.late |= {name for _, name in self._asking}
        for point in lacking[: self._blocks - len(self._replies)]:
            self._add_holder(point, only_idle=False)

    def _add_holder(self, point: int, *, only_idle: bool) -> None:
        if name := self._workers.stand_in(self.slots[point], self._holders[point], only_idle=only_idle):
            self._holders[point].append(name)

    def _ask(self, point: int, ask: Ask, relays: dict[str, Address], began: float) -> None:
        for name in self._usable(point) if point not in self._replies else ():
            if (point, name) not in self._asking:
                own = replace(ask, share=replace(ask.share, point=point), relay=relays.get(name))
                self._asking[point, name] = asyncio.ensure_future(
                    self._send(self._workers.address(name), own)
                )
                self._asking[point, name].add_done_callback(partial(self._ended, point, name, ask, began))

    def _ended(self, point: int, name: str, ask: Ask, began: float, task: asyncio.Task[Reply]) -> None:
        del self._asking[point, name]
        self._news.set()
        if task.cancelled() or (error := task.exception()):
            self._workers.rests_until[name] = time.monotonic() + REST_S
            if not task.cancelled():
                self._workers.trouble = str(error) if isinstance(error, KinmulError) else repr(error)
        elif ask is self._current and point not in self._replies:
            self._replies[point] = name, task.result()
            self._took_s.append(time.monotonic() - began)
            self._workers.late.discard(name)
            if name == self._holders[point][0]:  # it needs no stand-in any more
                del self._holders[point][1:]
