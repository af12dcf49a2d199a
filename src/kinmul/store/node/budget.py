"""A bound on the bytes that an intake holds. Beyond it bodies are left unread, which slows their writers."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from kinmul.errors import Unavailable

MAX_WAITING = 1024
WAIT_S = 20


class Budget:
    def __init__(self, most_bytes: int) -> None:
        self._free_bytes = most_bytes
        self._waiting = 0
        self._head_of_queue = asyncio.Lock()
        self._freed = asyncio.Event()

    @contextlib.asynccontextmanager
    async def holding(self, size: int) -> AsyncIterator[None]:
        """First come, first served, while anything at all is free, so that no object is too large."""
        await self._wait()
        self._free_bytes -= size
        try:
            yield
        finally:
            self._free_bytes += size
            self._freed.set()

    async def _wait(self) -> None:
        if self._waiting >= MAX_WAITING:
            raise Unavailable(f"{MAX_WAITING:,} writes are waiting")
        self._waiting += 1
        try:
            async with asyncio.timeout(WAIT_S), self._head_of_queue:
                while self._free_bytes <= 0:
                    self._freed.clear()
                    await self._freed.wait()
        except TimeoutError:
            raise Unavailable(f"a write found no turn in {WAIT_S} s") from None
        finally:
            self._waiting -= 1
