"""A holder keeps a job's shares, and multiplies them for whichever leader asks.

It needs no assignment: a request names all that its share is made of. Leaders that are sound ask the same, so
each product is computed once and kept for the others.
"""

import asyncio
import contextlib
import time
from collections.abc import Coroutine
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from kinmul.arithmetic.thin.share import Share
from kinmul.errors import Unavailable
from kinmul.net.http import Bytes
from kinmul.protocol.steps import Ask, ShareName
from kinmul.protocol.tasks import Address
from kinmul.worker.inputs.cache import Recent
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps import shares
from kinmul.worker.steps.links import Links, Reply, checksum
from kinmul.worker.steps.shares import ShareMemory
from kinmul.worker.tasks.context import Equipment

T = TypeVar("T")

KEPT_BYTES = 48 << 20  # of a job's latest replies, and as much of its thin matrices
RELAY_S, RELAY_BYTES_S = 0.03, 100e6  # after which the leader is asked for a thin matrix as well as its relay
COMING_S = 1.0  # for which a request for a thin matrix waits for it
ACTIVE_S = 2.0  # since its last request, for a leader to count as ahead of another


class Holder:
    """This worker's part in one job."""

    def __init__(self, job: str, equipment: Equipment, memory: ShareMemory, links: Links) -> None:
        self.used_at, self.users = time.monotonic(), 0
        self._job, self._equipment, self._memory, self._links = job, equipment, memory, links
        self._shares: dict[ShareName, asyncio.Task[list[Share]]] = {}
        self._computing: dict[tuple[ShareName, str], asyncio.Task[Reply]] = {}
        self._replies: Recent[tuple[ShareName, str], Reply] = Recent(KEPT_BYTES)
        self._thins: Recent[str, Bytes] = Recent(KEPT_BYTES)
        self._published: dict[str, Bytes] = {}  # by this worker as a leader, for its current step
        self._arrivals: dict[str, float] = {}  # the thin matrices that are being fetched, and since when
        self._changed = asyncio.Event()
        self._steps: dict[str, tuple[int, float]] = {}  # that each leader last asked for, and when
        self._tasks: set[asyncio.Task[object]] = set()

    def drop(self) -> None:
        for task in self._tasks:
            task.cancel()

    def publish(self, thins: dict[str, Bytes]) -> None:
        """Offers these thin matrices, by their checksums, until it is given others."""
        self._published = thins
        for name, data in thins.items():
            self._keep(name, data)

    def prepare(self, name: ShareName, rank: float) -> asyncio.Task[list[Share]]:
        """Begins to make a share, unless it is here."""
        if name.point < name.blocks:  # a raw block serves every plane
            name = replace(name, planes=("dosage", "missing")[: 1 + bool(name.cohort.missing)])
        made = self._shares.get(name)
        if made is None or (made.done() and (made.cancelled() or made.exception())):
            self._shares[name] = self._start(shares.make(self._equipment, self._memory, name, Effort(rank)))
        return self._shares[name]

    async def multiply(self, ask: Ask) -> Reply:
        self.users += 1
        try:
            await self._equipment.drill.wait_while_held_at(ask.step)
            return await self._multiply(ask)
        finally:
            self.used_at, self.users = time.monotonic(), self.users - 1

    async def thin(self, name: str, wait_s: float = COMING_S) -> Bytes | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_s):
                while self._find(name) is None:
                    await self._changed.wait()
        return self._find(name)

    async def _multiply(self, ask: Ask) -> Reply:
        key, self._steps[ask.leader.name] = (ask.share, ask.checksum), (ask.step, time.monotonic())
        while self._is_passed(ask) and not self._knows(key):
            await asyncio.sleep(ACTIVE_S / 10)
        making = self.prepare(ask.share, ask.rank)
        if not self._knows(key):
            thin = ask.thin or await self._fetch(ask)
            if not self._knows(key):
                self._computing[key] = self._start(self._compute(ask, making, thin))
        if reply := self._replies.get(key):
            return reply
        await asyncio.wait([computing := self._computing[key]])  # which goes on for the other leaders
        if computing.cancelled():
            raise Unavailable("the job has ended")
        return computing.result()

    def _knows(self, key: tuple[ShareName, str]) -> bool:
        return key in self._computing or self._replies.get(key) is not None

    def _is_passed(self, ask: Ask) -> bool:
        """Two leaders are enough, so no work is repeated for a third that has fallen behind them."""
        since = time.monotonic() - ACTIVE_S
        return sum(step > ask.step + 1 and at > since for step, at in self._steps.values()) > 1

    async def _compute(self, ask: Ask, making: asyncio.Task[list[Share]], data: Bytes) -> Reply:
        key, effort = (ask.share, ask.checksum), Effort(ask.rank)
        try:
            thin = np.frombuffer(data, "<i4").reshape(-1, ask.columns, shares.shape_of(ask.share).terms)
            sums = await shares.multiply(
                self._equipment, await asyncio.shield(making), ask.share, thin, effort
            )
            reply = Reply(body := sums.data.cast("B"), checksum(body), effort.cpu_s)
            self._replies.put(key, reply, min(len(body), KEPT_BYTES // 2))
            return reply
        finally:
            del self._computing[key]

    async def _fetch(self, ask: Ask) -> Bytes:
        """From the relay, or another leader's source, and from this leader too if that takes long."""
        size = 4 * ask.columns * shares.shape_of(ask.share).terms * len(ask.share.planes)
        patience_s, name = RELAY_S + size / RELAY_BYTES_S, ask.checksum
        if self._find(name) is None and name not in self._arrivals:
            self._arrivals[name] = time.monotonic()
            self._start(self._fetch_from(ask.relay or ask.leader, name))
        waited_s = time.monotonic() - self._arrivals.get(name, 0)
        if (found := await self.thin(name, max(0, patience_s - waited_s))) is not None:
            return found
        both = self._start(self._fetch_from(ask.leader, name)), self._start(self.thin(name, 1e9))
        try:
            await asyncio.wait(both, return_when=asyncio.FIRST_COMPLETED)
            return self._find(name) or both[0].result()
        finally:
            for each in both:
                each.cancel()

    async def _fetch_from(self, source: Address, name: str) -> Bytes:
        try:
            self._keep(name, data := await self._links.thin(source, self._job, name))
            return data
        finally:
            self._arrivals.pop(name, None)

    def _find(self, name: str) -> Bytes | None:
        return self._published.get(name) or self._thins.get(name)

    def _keep(self, name: str, data: Bytes) -> None:
        self._thins.put(name, data, min(len(data), KEPT_BYTES // 2))
        self._changed.set()
        self._changed = asyncio.Event()

    def _start(self, work: Coroutine[None, None, T]) -> asyncio.Task[T]:
        def ended(task: asyncio.Task[object]) -> None:
            self._tasks.discard(task)
            _ = task.cancelled() or task.exception()  # whoever still waits for it hears of that

        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(ended)
        return task
