"""Work that grows with what a user sent is done in another process, where it cannot stall the event loop.

A thread would not do: parsing JSON holds the interpreter's lock from start to end.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable
from typing import TypeVar, TypeVarTuple

import anyio
import anyio.to_process

from kinmul.errors import Unavailable

# This much JSON takes a few milliseconds, so it is handled in place and small cohorts need no extra process.
INLINE_BYTES = 128 << 10
PROCESSES = 3  # a user has one at a time, so two users cannot keep a third waiting

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


class Offload:
    def __init__(self) -> None:
        self._processes = anyio.CapacityLimiter(PROCESSES)
        self._users: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._preparing: asyncio.Task[None] | None = None

    def prepare(self, size: int, work: Callable[..., object]) -> None:
        """Starts a process for work that will soon be asked for. Importing its module takes over a second."""
        if size > INLINE_BYTES and (self._preparing is None or self._preparing.done()):
            self._preparing = asyncio.create_task(self._import(work))

    async def _import(self, work: Callable[..., object]) -> None:
        with contextlib.suppress(anyio.BrokenWorkerProcess):
            await anyio.to_process.run_sync(callable, work, cancellable=True, limiter=self._processes)

    async def run(self, user: str, size: int, work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """`size` is the bytes of JSON that the work reads. It should take and return few Python objects."""
        if size <= INLINE_BYTES:
            return work(*arguments)
        try:
            async with self._users[user]:
                return await anyio.to_process.run_sync(
                    work, *arguments, cancellable=True, limiter=self._processes
                )
        except anyio.BrokenWorkerProcess:
            raise Unavailable("The process that served this request was killed. Retry shortly.") from None
