"""Measures where the time of a worker's cores goes, so that a slow job can say why it is slow."""

import asyncio
import contextlib
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal

from kinmul.planning.pool import threads_for
from kinmul.protocol.tasks import Usage

Activity = Literal["computing", "disk", "inputs", "tiles"]
WAITS: tuple[Activity, ...] = "disk", "inputs", "tiles"  # an unused core is laid to the first that holds

WINDOW_S, LOOKS = 1.0, 10  # in each window


class UsageMeter:
    def __init__(self, cores: float) -> None:
        self.usage = Usage()  # of the last window
        self._cores, self._threads = cores, threads_for(cores)
        self._tasks: dict[object, tuple[Activity, Callable[[], bool]]] = {}
        self._was_active = asyncio.Event()

    @contextlib.contextmanager
    def during(self, activity: Activity, counts: Callable[[], bool] = lambda: True) -> Iterator[None]:
        """Notes what a task is doing. That holds only at the moments at which `counts` says so."""
        self._tasks[task := object()] = activity, counts
        self._was_active.set()
        try:
            yield
        finally:
            del self._tasks[task]

    async def run(self) -> None:
        while True:
            await self._was_active.wait()
            self._was_active.clear()
            self.usage = await self._window()
            if self._tasks:
                self._was_active.set()
            if not self._was_active.is_set():
                self.usage = Usage()

    async def _window(self) -> Usage:
        """A wait counts only as far as it leaves cores unused. Tasks wait all the time beside busy cores."""
        queued_before = await asyncio.to_thread(_queued_s)
        began, cpu_before, waits = time.monotonic(), time.process_time(), dict.fromkeys(WAITS, 0.0)
        for _ in range(LOOKS):
            await asyncio.sleep(WINDOW_S / LOOKS)
            tasks = Counter(activity for activity, counts in self._tasks.values() if counts())
            free = max(0, self._threads - tasks["computing"])
            for wait in WAITS:
                waits[wait] += min(free, tasks[wait]) / self._threads / LOOKS
                free = max(0, free - tasks[wait])
        core_s = (time.monotonic() - began) * self._cores
        working = min(1, (time.process_time() - cpu_before) / core_s)
        queued = await asyncio.to_thread(_queued_s)
        starved = sum(max(0, seconds - queued_before.get(thread, 0)) for thread, seconds in queued.items())
        unused = 1 - working
        return Usage(working, min(starved / core_s, unused), **{w: min(waits[w], unused) for w in WAITS})


def _queued_s() -> dict[int | None, float]:
    """Returns how long each thread has been ready to run without getting a core, by Linux's own count.

    A thread that waits for the interpreter's lock is not ready, so that does not pass for a busy machine.
    """
    found = {}
    for thread in threading.enumerate():
        with contextlib.suppress(OSError):  # it has just ended
            counts = Path(f"/proc/self/task/{thread.native_id}/schedstat").read_bytes().split()
            found[thread.native_id] = int(counts[1]) / 1e9
    return found
