"""A holder keeps a job's shares, and multiplies them for whichever leader asks.

It needs no assignment: a request names all that its share is made of. Leaders that are sound ask the same, so
each product is computed once and kept for the others.
"""

import asyncio
import gc
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Hashable
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from kinmul.arithmetic.thin import wire
from kinmul.arithmetic.thin.share import Share
from kinmul.arithmetic.thin.symmetric import Part
from kinmul.errors import Unavailable
from kinmul.protocol.steps import (
    Ask,
    AskKeeper,
    Fetch,
    Keep,
    MakeSketch,
    Prepare,
    ShareName,
    Slice,
    SumPairs,
    Wish,
)
from kinmul.worker.inputs.cache import Recent
from kinmul.worker.inputs.paged import NoRoom, PagedMemory
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import reading, shares, sketching
from kinmul.worker.steps.links import Links, Reply, checksum_of
from kinmul.worker.steps.matrix import making as matrix
from kinmul.worker.steps.spreading import Pieces
from kinmul.worker.tasks.context import Equipment

T = TypeVar("T")

KEPT_BYTES = 48 << 20  # of a job's latest replies
FAR_BEHIND = 100  # steps, which is about as many replies as are kept
ACTIVE_S = 2.0  # since its last request, for a leader to count as ahead of another
FREEING_S = 0.1  # for the work on a dropped share to end


class _Standing(NamedTuple):
    """Of a share or a matrix's part. If not all fit, the lowest keep their room.

    Every worker orders the jobs alike, so no two of them can each hold the room that the other needs.
    """

    is_spare: bool
    rank: float
    job: str
    slot: int  # in the order in which this worker was first asked for each


class Holder:
    """This worker's part in one job."""

    def __init__(
        self, equipment: Equipment, memory: PagedMemory, links: Links, rivals: Collection["Holder"] = ()
    ) -> None:
        """`rivals` are all the holders that use this memory, at any time."""
        self._rivals, self._slots = rivals, dict[Hashable, int]()
        self._standings: dict[ShareName | bytes, _Standing] = {}
        self.used_at, self.users, self.pieces = time.monotonic(), 0, Pieces(links)
        self._equipment, self._memory, self._links = equipment, memory, links
        self._shares: dict[ShareName, asyncio.Task[list[Share]]] = {}
        self._parts: dict[bytes, asyncio.Task[tuple[Part, Reply]]] = {}  # by their checksums
        self._crowded_out: dict[ShareName | bytes, str] = {}  # by this job's own arrays, with the cause
        self._computing: dict[Hashable, asyncio.Task[Reply]] = {}
        self._replies: Recent[Hashable, Reply] = Recent(KEPT_BYTES)
        self._steps: dict[str, tuple[int, float]] = {}  # that each leader last asked for, and when
        self._tasks: set[asyncio.Task[object]] = set()
        self._pace = matrix.Pace()
        self._has_ended = False

    def drop(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._shares, self._parts, self._standings, self._has_ended = {}, {}, {}, True

    def limit_replies(self, size: int) -> None:
        self._replies.resize(min(size, KEPT_BYTES))

    async def grant(self, wish: Wish) -> Reply:
        self.users += 1
        try:
            match wish:
                case Fetch():
                    return await self.pieces.piece(wish.piece)
                case Ask():
                    await self._equipment.drill.wait_while_held_at(wish.step)
                    return await self._multiply(wish)
                case Prepare():
                    market = reading.Market(wish.job, self._equipment, self._links, wish.neighbours)
                    for making in [self._prepare(name, wish, market) for name in wish.shares]:
                        await _outcome(making)
                    return Reply.of(b"")
                case Slice():
                    return Reply.of(await _outcome(self._start(reading.cut(self._equipment, wish))))
                case MakeSketch():
                    effort = Effort(wish.rank)
                    part = await _outcome(self._start(sketching.part(self._equipment, wish, effort)))
                    return Reply.of(part, effort.cpu_s)
                case _:
                    return await self._grant_as_keeper(wish)
        finally:
            self.used_at, self.users = time.monotonic(), self.users - 1

    async def make_afresh(self, job: str, name: ShareName, effort: Effort) -> list[Share]:
        """Returns a share that is not kept, for a leader to check a reply with."""
        make = partial(shares.make, self._equipment, self._memory, name, effort)
        return await self._in_room(None, job, effort.rank, make)

    async def _grant_as_keeper(self, wish: Keep | SumPairs | AskKeeper) -> Reply:
        self._require_running()
        match wish:
            case Keep():
                if (name := checksum_of(wish.part)) not in self._parts:
                    await self._wait_while_passed(name, wish)
                if _is_lacking(self._parts.get(name)):
                    twins = {each.name: partial(self._links.call, each) for each in wish.twins}
                    summers: dict[str, matrix.Summer] = {**twins, self._equipment.name: self.grant}
                    maker = matrix.Maker(self._equipment, wish, summers, self._pace)
                    make = partial(maker.make, self._memory.allocate)
                    self._crowded_out.pop(name, None)
                    self._parts[name] = self._start(self._in_room(name, wish.job, wish.rank, make))
                return (await self._part(name))[1]
            case SumPairs():
                key = checksum_of(replace(wish, rank=0))
                summing = partial(matrix.sum_pairs, self._equipment, wish)
                return await self._once(key, partial(self._pace.timed, summing))
            case AskKeeper():
                await self._equipment.drill.wait_while_held_at(wish.step)
                await self._wait_while_passed(key := checksum_of((wish.part, wish.vectors, wish.scale)), wish)
                part, _ = await self._part(wish.part)
                return await self._once(key, partial(matrix.multiply, self._equipment, part, wish))

    async def _part(self, name: bytes) -> tuple[Part, Reply]:
        """Raises `NoRoom` if the part has made way for its own job, since waiting would not mend that."""
        try:
            if name not in self._parts:
                raise Unavailable("it has lost its part of the matrix")
            return await _outcome(self._parts[name])
        except Unavailable:
            if name in self._crowded_out:
                raise NoRoom(self._crowded_out[name]) from None
            raise

    def _prepare(
        self, name: ShareName, wish: Ask | Prepare, market: reading.Market | None = None
    ) -> asyncio.Task[list[Share]]:
        """Begins to make a share, unless it is here."""
        if name.point < name.blocks:  # a raw block serves every plane
            name = replace(name, planes=("dosage", "missing")[: 1 + bool(name.cohort.missing)])
        if _is_lacking(self._shares.get(name)):
            market = market if name.is_traded else None
            make = partial(shares.make, self._equipment, self._memory, name, Effort(wish.rank), market)
            self._shares[name] = self._start(self._in_room(name, wish.job, wish.rank, make))
        return self._shares[name]

    async def _in_room(
        self, name: ShareName | bytes | None, job: str, rank: float, make: Callable[[], Awaitable[T]]
    ) -> T:
        """Makes a share or a part. While the disk is full, it drops the last of those behind it.

        Then it raises `Unavailable` if a more urgent job has room to give back, and otherwise `NoRoom`.
        What has no name is not kept, and so is never dropped.
        """
        is_spare = isinstance(name, ShareName) and name.point >= name.blocks
        slot = (name.band, name.point, name.part) if isinstance(name, ShareName) else name
        own = _Standing(is_spare, rank, job, self._slots.setdefault(slot, len(self._slots)))
        has_looked_twice = False  # a job that has just ended may not have freed its shares yet
        while True:
            if name:
                self._standings[name] = own
            try:
                return await make()
            except NoRoom as error:
                cause = f"{self._equipment.name}: {error}"  # the error would keep the arrays made so far
            if name:
                self._standings.pop(name, None)
            held = [(place, rival, key) for rival in self._rivals for key, place in rival._standings.items()]
            last = max(held, key=lambda each: each[0], default=None)
            makes_way = last is not None and last[0] > own and not is_spare
            if last and makes_way:
                last[1]._give_up(last[2])
                if last[1] is self:
                    self._crowded_out[last[2]] = cause
            await asyncio.sleep(FREEING_S)
            gc.collect()  # the traceback of cancelled work may be all that still refers to a share
            if makes_way:
                continue
            if any((place.rank, place.job) < (rank, job) for place, _, _ in held):
                raise Unavailable(f"more urgent jobs fill the disk of {self._equipment.name}")
            if has_looked_twice:
                raise NoRoom(cause)
            has_looked_twice = True

    def _give_up(self, name: ShareName | bytes) -> None:
        """A leader that asks for it later has it made again."""
        del self._standings[name]
        (self._shares.pop(name) if isinstance(name, ShareName) else self._parts.pop(name)).cancel()

    async def _multiply(self, ask: Ask) -> Reply:
        await self._wait_while_passed(key := (ask.share, ask.pieces), ask)
        if self._knows(key):
            return self._replies.get(key) or await _outcome(self._computing[key])
        making, thin = self._prepare(ask.share, ask), ask.thin or await self.pieces.whole(ask)
        return await self._once(key, partial(self._compute, ask, making, thin))

    async def _once(self, key: Hashable, compute: Callable[[], Coroutine[None, None, Reply]]) -> Reply:
        """Computes a reply unless it is kept or under way."""

        async def kept() -> Reply:
            try:
                reply = await compute()
                self._replies.put(key, reply, min(len(reply.body), KEPT_BYTES // 2))
                return reply
            finally:
                del self._computing[key]

        if not self._knows(key):
            self._computing[key] = self._start(kept())
        return self._replies.get(key) or await _outcome(self._computing[key])

    async def _wait_while_passed(self, key: Hashable, ask: Ask | AskKeeper | Keep) -> None:
        self._steps[ask.leader.name] = ask.step, time.monotonic()
        while not self._knows(key) and self._is_passed(ask):
            await asyncio.sleep(ACTIVE_S / 10)
        self._require_running()

    def _require_running(self) -> None:
        if self._has_ended:
            raise Unavailable("the job has ended")

    def _knows(self, key: Hashable) -> bool:
        return key in self._computing or self._replies.get(key) is not None

    def _is_passed(self, ask: Ask | AskKeeper | Keep) -> bool:
        """Two leaders are enough, so no work is repeated for another that has fallen far behind them."""
        since = time.monotonic() - ACTIVE_S
        return sum(step > ask.step + FAR_BEHIND and at > since for step, at in self._steps.values()) > 1

    async def _compute(self, ask: Ask, making: asyncio.Task[list[Share]], message: bytes) -> Reply:
        effort, share = Effort(ask.rank), ask.share
        planes, terms = len(share.planes) if share.over == "markers" else 1, shares.shape_of(share).terms
        wire.unpack(message, terms, thin := np.empty((planes, ask.columns, terms), np.int32))
        sums = await shares.multiply(self._equipment, await _outcome(making), share, thin, effort)
        return Reply.of(wire.pack(sums), effort.cpu_s)

    def _start(self, work: Coroutine[None, None, T]) -> asyncio.Task[T]:
        def ended(task: asyncio.Task[object]) -> None:
            self._tasks.discard(task)
            _ = task.cancelled() or task.exception()  # whoever still waits for it hears of that

        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(ended)
        return task


def _is_lacking(made: asyncio.Task[T] | None) -> bool:
    """Whether it was never begun, or has failed."""
    return made is None or (made.done() and (made.cancelled() or bool(made.exception())))


async def _outcome(task: asyncio.Task[T]) -> T:
    """The task goes on for the other leaders if this one stops waiting."""
    if not task.done():
        await asyncio.wait([task])
    if task.cancelled():
        raise Unavailable("the job has ended, or a more urgent one has taken its room on this worker")
    return task.result()
