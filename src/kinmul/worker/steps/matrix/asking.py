"""A leader's dealings with the keepers of a relationship matrix.

A part's product counts once keepers on two machines give the same bytes, so the third is never waited for.
If no two answer in time or agree, another worker makes that part too. The last resort is the leader itself.
"""

import asyncio
import contextlib
import time
from collections import Counter
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses.steps.interface import MatrixStep
from kinmul.arithmetic.thin import symmetric
from kinmul.arithmetic.thin.dense import Vectors
from kinmul.arithmetic.thin.step import Sums
from kinmul.arithmetic.thin.symmetric import TILE, VECTORS
from kinmul.errors import KinmulError
from kinmul.loops import all_of
from kinmul.planning.kept_matrix import KEEPERS
from kinmul.protocol.steps import AskKeeper, Keep, Lead, MatrixPart
from kinmul.worker.inputs.paged import NoRoom
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps.asking import KEEP_READY_S, LOOK_S, SILENCE_S, Workers
from kinmul.worker.steps.band import Send
from kinmul.worker.steps.links import Reply, checksum_of

PARTS_AT_ONCE = 32  # whose requests and replies are in the leader's memory
TRIES, RETRY_S = 3, 0.5  # of a request that fails, since a stand-in costs far more
# Over all steps, a part's second reply may be late by as long as the part took to make, and so much more.
PATIENCE_S = 2.0
LATE = 2  # times as long as the first reply took
SLOWEST_TERMS_S = 5e9  # at which a part is made. The owner will have said long before who is down


@dataclass(eq=False)
class _Part:
    keep: Keep
    name: bytes
    rows: NDArray[np.intp]  # of the matrix, that it touches
    twins: list[str]  # its first keepers
    keepers: list[str]  # all who have been asked. First the two who last agreed, and then the newest
    ready: set[str] = field(default_factory=set)
    making_s: float = 0.0
    waited_s: float = 0.0  # for late second replies
    # A request that was not needed goes on, so that its keeper gets ready and is sent no other meanwhile.
    passed: dict[str, asyncio.Task[Reply | None]] = field(default_factory=dict)
    is_own: bool = False  # no two others could keep it, so only the leader is asked
    refusal: str = ""  # why the leader has no room for it


class Keepers:
    def __init__(self, asked: Lead, first: MatrixStep, workers: Workers, send: Send, effort: Effort) -> None:
        """For the matrix of this step, which must be that of all later ones."""
        self._workers, self._send, self._effort, self._parts = workers, send, effort, list[_Part]()
        self._turns = asyncio.Semaphore(PARTS_AT_ONCE)
        self._step = 0  # the latest
        frequencies, twins = first.frequencies.astype("<f4").tobytes(), asked.crew.twins
        twins = twins[: symmetric.tile_count(len(first.samples))]  # samples without calls do not train
        for (rows, tiles), pair in zip(symmetric.divide(len(first.samples), len(twins)), twins, strict=True):
            part = MatrixPart(asked.plan.a, first.samples[rows].astype("<i4").tobytes(), tiles, frequencies)
            keep, names = Keep(asked.job, asked.rank, workers.own, 0, part), [each.name for each in pair]
            self._parts.append(_Part(keep, checksum_of(part), rows, names, list(dict.fromkeys(names))))

    async def keep_ready(self) -> None:
        """Has all parts made at once, and kept while the leader waits for the slowest."""

        async def remind(part: _Part, nth: int) -> None:
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(KEEP_READY_S):
                        for name in filter(self._is_able, part.keepers[nth : nth + 1]):
                            with contextlib.suppress(KinmulError):
                                await self._have_kept(part, name)
                        await asyncio.Event().wait()

        try:
            await all_of(remind(part, nth) for part in self._parts for nth in range(KEEPERS))
        finally:
            for part in self._parts:
                for call in part.passed.values():
                    call.cancel()

    async def multiply(self, step: MatrixStep, number: int) -> Sums:
        count, own, self._step = len(step.vectors), self._workers.own, number
        vectors = np.pad(step.vectors.astype("<f4", copy=False), ((0, -count % VECTORS), (0, 0)))
        sums = np.zeros(vectors.shape, np.int64)

        async def add(part: _Part, some: Vectors, images: Sums) -> None:
            async with self._turns:
                numbers = some.take(part.rows, axis=1).tobytes()
                ask = AskKeeper(part.keep.job, part.keep.rank, own, number, part.name, numbers, step.scale)
                found = np.frombuffer((await self._agreed(part, ask)).body, "<i8").reshape(VECTORS, -1)
                for image, more in zip(images, found, strict=True):
                    image[part.rows] += more

        for top in range(0, count, VECTORS):
            await all_of(add(part, vectors[top:][:VECTORS], sums[top:][:VECTORS]) for part in self._parts)
        return sums[None, :count]

    async def _agreed(self, part: _Part, ask: AskKeeper) -> Reply:
        own, replies = self._workers.own.name, dict[str, Reply]()
        calls: dict[str, asyncio.Task[Reply | None]] = {}
        awaited: dict[str, float] = {}  # with the seconds that each has left
        silence_s = (
            SILENCE_S + len(part.keep.part.tiles) * TILE**2 * part.keep.part.cohort.markers / SLOWEST_TERMS_S
        )
        asked_at, first_s = time.monotonic(), 0.0

        def send(name: str) -> None:
            calls[name], awaited[name] = asyncio.create_task(self._ask(part, name, ask)), silence_s

        try:
            for each in [] if part.is_own else [*filter(self._is_able, part.keepers)][:KEEPERS]:
                send(each)
            while not (witnesses := self._agreeing(replies)):
                while len({*map(self._machine, awaited)}) < 2 - bool(replies):
                    unfit = {*map(self._machine, [*replies, *awaited])}
                    if not (name := self._next_keeper(part, set(calls), unfit, last_resort=not awaited)):
                        break
                    send(name)
                if not awaited:
                    if own not in replies:
                        raise NoRoom(part.refusal)
                    part.is_own = True
                    return self._take(part, replies, [own])
                began, lacking = time.monotonic(), [call for call in calls.values() if not call.done()]
                await asyncio.wait(lacking, timeout=LOOK_S, return_when=asyncio.FIRST_COMPLETED)
                passed_s = min(time.monotonic() - began, 2 * LOOK_S)  # if the leader itself has stood still
                if replies and part.ready.issuperset(awaited):
                    part.waited_s += max(0, min(passed_s, time.monotonic() - asked_at - LATE * first_s))
                had_none = not replies
                replies = {
                    name: reply for name, call in calls.items() if call.done() and (reply := call.result())
                }
                heard = {*map(self._machine, replies)}
                awaited = {
                    name: left_s - passed_s
                    for name, left_s in awaited.items()
                    if self._is_able(name) and not calls[name].done()
                    if name == own or (left_s > passed_s and self._machine(name) not in heard)
                }
                if replies and had_none:
                    first_s, patience_s = time.monotonic() - asked_at, part.making_s + PATIENCE_S
                    awaited |= dict.fromkeys(
                        awaited.keys() & {*part.twins, *part.ready}, patience_s - part.waited_s
                    )
            for name, call in calls.items():
                if not call.done() and part.passed.setdefault(name, call) is call:
                    call.add_done_callback(
                        partial(self._note_late, part, name, replies[witnesses[0]].checksum)
                    )
            return self._take(part, replies, witnesses)
        finally:
            for call in {*calls.values()} - {*part.passed.values()}:
                call.cancel()

    def _note_late(self, part: _Part, name: str, right: bytes, call: asyncio.Task[Reply | None]) -> None:
        del part.passed[name]
        if (
            not (call.cancelled() or call.exception())
            and (reply := call.result())
            and reply.checksum != right
        ):
            self._workers.accused.add(name)

    def _agreeing(self, replies: dict[str, Reply]) -> list[str]:
        """Keepers on at least two machines that have given the same reply, or else nobody."""
        for reply in replies.values():
            names = [name for name, each in replies.items() if each.checksum == reply.checksum]
            if len({*map(self._machine, names)}) > 1:
                return names
        return []

    def _take(self, part: _Part, replies: dict[str, Reply], witnesses: list[str]) -> Reply:
        right = replies[witnesses[0]]
        self._workers.accused.update(
            name for name, each in replies.items() if each.checksum != right.checksum
        )
        self._effort.cpu_s += sum(each.cpu_s for each in replies.values())
        part.keepers.sort(key=lambda name: name not in witnesses)
        return right

    def _next_keeper(self, part: _Part, asked: set[str], unfit: set[str], *, last_resort: bool) -> str | None:
        """One who has the part, or else who keeps the fewest. `unfit` are machines."""

        def suits(name: str) -> bool:
            return self._is_able(name) and not (part.is_own or name in asked or self._machine(name) in unfit)

        if name := next(filter(suits, part.keepers), None):
            return name
        own, kept = self._workers.own.name, Counter(name for each in self._parts for name in each.keepers)
        crew, first = list(self._workers.crew.machines), 2 * self._parts.index(part)
        name = min(filter(suits, crew[first:] + crew[:first]), key=kept.__getitem__, default=None)
        name = name or (own if last_resort and own not in asked else None)
        if name and name not in part.keepers:
            part.keepers.insert(2, name)
            part.waited_s = 0
            self._workers.repeated += 1
        return name

    async def _ask(self, part: _Part, name: str, ask: AskKeeper) -> Reply | None:
        """None if it keeps failing. The leader's own failure is raised, unless it only lacks room."""
        if earlier := part.passed.get(name):
            await asyncio.wait([earlier])
        began = time.monotonic()
        for _ in range(TRIES):
            try:
                if name not in part.ready:
                    await self._have_kept(part, name)
                reply = await self._send(self._workers.addresses[name], ask)
                self._workers.spans.join(name, "multiply", ask.step, began, "done")
                return reply
            except KinmulError as error:
                if name == self._workers.own.name:
                    if not isinstance(error, NoRoom):
                        raise
                    part.refusal = str(error)
                part.ready.discard(name)
                self._workers.trouble = str(error)
            await asyncio.sleep(RETRY_S)
        return None

    async def _have_kept(self, part: _Part, name: str) -> None:
        wish, addresses = replace(part.keep, step=self._step), self._workers.addresses
        if name in part.twins and not part.making_s:
            wish = replace(wish, twins=tuple(addresses[each] for each in part.twins))
        reply = await self._send(addresses[name], wish)
        self._effort.cpu_s += reply.cpu_s * (name not in part.ready)
        part.making_s = part.making_s or float(reply.body)
        part.ready.add(name)

    def _machine(self, name: str) -> str:
        return self._workers.crew.machines.get(name, name)

    def _is_able(self, name: str) -> bool:
        workers = self._workers
        return name == workers.own.name or not (name in workers.absent or name in workers.accused)
