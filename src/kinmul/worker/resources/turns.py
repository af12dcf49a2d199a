"""Taking turns at cores, by rank."""

import asyncio
import contextlib
import heapq
import itertools
import math
import os
import threading
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import TypeVar

from kinmul.arithmetic.kernel import Stop

T = TypeVar("T")

# Ranks are times, and those of one job's tasks lie a few milliseconds apart.
_SAME_JOB_S = 0.01
# A gate admits at most this many tasks for each place: one, and those of two ever more urgent jobs.
NESTING = 3


def outranks(rank: float, other: float) -> bool:
    """Whether `rank` belongs to a more urgent job than `other`."""
    return rank < other - _SAME_JOB_S


class Gate:
    """A semaphore that lets the lowest rank in first.

    A task's size is the memory that it needs, in places, and it takes that many rounded up. A more urgent job
    does not wait for those places, as long as the sizes of all who are inside fit the gate.

    While the queue is long, `extra` further tasks are let in, if that leaves a place's memory free. They use
    the cores while others wait for the interpreter or the disk. At a job's end they would only delay those.
    """

    def __init__(self, width: int, extra: int = 0) -> None:
        self._width, self._extra = width, extra
        self._inside: dict[asyncio.Future[None], tuple[float, float]] = {}  # rank and size
        self._waiting: list[tuple[float, int, float, asyncio.Future[None]]] = []
        self._arrivals = itertools.count()

    @contextlib.asynccontextmanager
    async def turn(self, rank: float, size: float = 1) -> AsyncIterator[None]:
        admitted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiting, (rank, next(self._arrivals), min(size, self._width), admitted))
        self._admit()
        try:
            await admitted
            yield
        finally:
            self._inside.pop(admitted, None)
            self._admit()

    def _admit(self) -> None:
        while self._waiting:
            rank, _, size, admitted = self._waiting[0]
            if not admitted.done():
                if not self._has_room(rank, size):
                    return
                self._inside[admitted] = rank, size
                admitted.set_result(None)
            heapq.heappop(self._waiting)

    def _has_room(self, rank: float, size: float) -> bool:
        inside = self._inside.values()
        places = math.ceil(size) + sum(math.ceil(each) for other, each in inside if not outranks(rank, other))
        memory = size + sum(each for _, each in inside)
        extra = self._extra if 2 * len(self._waiting) > self._width >= memory + 1 else 0
        return places <= self._width + extra and memory <= self._width and len(inside) < NESTING * self._width


class Demand:
    """The ranks of the tasks that are fetching inputs or computing."""

    def __init__(self) -> None:
        self._tasks: Counter[float] = Counter()

    @contextlib.contextmanager
    def working(self, rank: float) -> Iterator[None]:
        self._tasks[rank] += 1
        try:
            yield
        finally:
            self._tasks -= Counter([rank])

    def passes_others(self, rank: float) -> bool:
        return any(outranks(rank, other) for other in self._tasks)


@dataclass
class Effort:
    """One task's claim on the worker, and what it has used."""

    rank: float
    cpu_s: float = 0
    wall_s: float = 0  # spent getting that much CPU, without the time that it gave to more urgent jobs
    stop: Stop = field(default_factory=Stop)


class Step:
    """A piece of a task's work that needs a core."""

    def __init__(self, effort: Effort) -> None:
        self.effort = effort
        self.may_run = asyncio.Event()
        self.paused_s = 0.0
        self._paused_at: float | None = None

    def pause(self, paused: bool) -> None:
        """Only the kernel heeds this once it has begun. Every other step is over in some milliseconds."""
        self.effort.stop.pause(paused)
        if not paused:
            self.may_run.set()
            self.paused_s += 0 if self._paused_at is None else time.monotonic() - self._paused_at
            self._paused_at = None
        elif self.may_run.is_set() and self._paused_at is None:
            self._paused_at = time.monotonic()


class Cores:
    """Pauses a job's steps while those of more urgent jobs need every core."""

    def __init__(self, count: int) -> None:
        self._count = count
        self._ranks: dict[Step, float] = {}
        self._pauses_some = False

    @contextlib.asynccontextmanager
    async def turn(self, step: Step) -> AsyncIterator[None]:
        self._ranks[step] = step.effort.rank
        self._arrange(step)
        try:
            await step.may_run.wait()
            yield
        finally:
            del self._ranks[step]
            step.pause(False)
            self._arrange()

    def _arrange(self, *new: Step) -> None:
        """Usually no step is paused, and then only a `new` one has to be told anything."""
        ranks = sorted(self._ranks.values()) or [0]
        last_served, paused_some = ranks[: self._count][-1], self._pauses_some
        self._pauses_some = outranks(last_served, ranks[-1])
        for step in self._ranks if paused_some or self._pauses_some else new:
            step.pause(outranks(last_served, step.effort.rank))


class Threads:
    """Threads that yield to the event loop, so that a busy worker still answers at once.

    A paused step keeps its thread, so with `cores` there must be a thread for every step that may be paused.
    """

    def __init__(self, count: int, niceness: int, cores: Cores | None = None) -> None:
        self._pool = ThreadPoolExecutor(count, initializer=_yield_by, initargs=(niceness,))
        self._cores = cores

    async def run(self, effort: Effort, work: Callable[[], T]) -> T:
        """When cancelled, it stops the work and waits for that, so that its core is really free."""
        step, cpu_s, wall_s = Step(effort), 0.0, 0.0
        handed = [work]  # the thread may keep `timed` after it has answered, and must not keep the inputs too

        def timed() -> T:
            nonlocal cpu_s, wall_s
            began, wall = time.thread_time(), time.monotonic()
            try:
                return handed.pop()()
            finally:
                cpu_s, wall_s = time.thread_time() - began, time.monotonic() - wall

        try:
            async with self._cores.turn(step) if self._cores else contextlib.nullcontext():
                return await self._to_the_end(timed, effort.stop)
        finally:
            effort.cpu_s += cpu_s
            effort.wall_s += max(cpu_s, wall_s - step.paused_s)

    async def _to_the_end(self, work: Callable[[], T], stop: Stop) -> T:
        """An event takes half as many turns of the loop as a shielded `run_in_executor`."""
        loop, ended, running = asyncio.get_running_loop(), asyncio.Event(), self._pool.submit(work)
        running.add_done_callback(lambda _: loop.is_closed() or loop.call_soon_threadsafe(ended.set))
        try:
            await ended.wait()
        except asyncio.CancelledError:
            stop.set()
            await ended.wait()
            raise
        return running.result()


def _yield_by(niceness: int) -> None:
    with contextlib.suppress(OSError):  # on Linux a thread has a priority of its own
        thread = threading.get_native_id()
        os.setpriority(os.PRIO_PROCESS, thread, os.getpriority(os.PRIO_PROCESS, thread) + niceness)
