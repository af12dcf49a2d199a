"""Taking turns at cores and transfers, by rank."""

import asyncio
import contextlib
import heapq
import itertools
import os
import threading
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import TypeVar

from kinmul.kernel import Stop

T = TypeVar("T")


class Gate:
    """A semaphore that lets the lowest rank in first. A task too large for one place takes several."""

    def __init__(self, width: int) -> None:
        self._width = self._free = width
        self._waiting: list[tuple[float, int, int, asyncio.Future[None]]] = []
        self._arrivals = itertools.count()

    @contextlib.asynccontextmanager
    async def turn(self, rank: float, places: int = 1) -> AsyncIterator[None]:
        places = min(places, self._width)
        admitted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiting, (rank, next(self._arrivals), places, admitted))
        self._admit()
        try:
            await admitted
            yield
        finally:
            self._free += 0 if admitted.cancelled() else places
            self._admit()

    def _admit(self) -> None:
        while self._waiting and (self._waiting[0][3].done() or self._waiting[0][2] <= self._free):
            *_, places, admitted = heapq.heappop(self._waiting)
            if not admitted.done():
                self._free -= places
                admitted.set_result(None)


@dataclass
class Effort:
    """One task's claim on the worker, and what it has used."""

    rank: float
    cpu_s: float = 0
    wall_s: float = 0  # spent getting that much CPU
    stop: Stop = field(default_factory=Stop)


class Threads:
    """Threads that yield to the event loop, so that a busy worker still answers at once."""

    def __init__(self, count: int, niceness: int) -> None:
        self._pool = ThreadPoolExecutor(count, initializer=_yield_by, initargs=(niceness,))

    async def run(self, effort: Effort, work: Callable[[], T]) -> T:
        """When cancelled, it stops the work and waits for that, so that its core is really free."""

        def timed() -> T:
            began, wall = time.thread_time(), time.monotonic()
            try:
                return work()
            finally:
                effort.cpu_s += time.thread_time() - began
                effort.wall_s += time.monotonic() - wall

        running = asyncio.get_running_loop().run_in_executor(self._pool, timed)
        try:
            return await asyncio.shield(running)
        except asyncio.CancelledError:
            effort.stop.set()
            await asyncio.gather(running, return_exceptions=True)
            raise


def _yield_by(niceness: int) -> None:
    with contextlib.suppress(OSError):  # on Linux a thread has a priority of its own
        thread = threading.get_native_id()
        os.setpriority(os.PRIO_PROCESS, thread, os.getpriority(os.PRIO_PROCESS, thread) + niceness)
