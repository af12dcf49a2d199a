"""Whether a store node takes one more object. Bytes count from their admission, not from their arrival."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable

from kinmul.config import MIB
from kinmul.errors import Unavailable
from kinmul.store.gateway import Full

REOPENING_BYTES = MIB  # or a full node would open and close with every log that comes and goes
MEASURE_EVERY_S = 0.1
WAIT_S = 10


class Room:
    """However many write at once, the node passes its limit by less than one object."""

    def __init__(self, free_bytes: Callable[[], int]) -> None:
        self.full = True
        self._free_bytes = free_bytes
        self._under_way = 0
        self._unpromised = 0  # what was free at the last measurement, less all that may have come since
        self.measure()

    def measure(self) -> None:
        free = self._free_bytes()
        self.full = free <= (REOPENING_BYTES if self.full else 0)
        self._unpromised = free - self._under_way

    @contextlib.asynccontextmanager
    async def taken(self, size: int) -> AsyncIterator[None]:
        await self._await_room()
        self._unpromised -= size
        self._under_way += size
        try:
            yield
        finally:
            self._under_way -= size

    async def _await_room(self) -> None:
        """Writes under way may fail, or count twice, so the verdict waits for the next measurement."""
        deadline = time.monotonic() + WAIT_S
        while not self.full and self._unpromised <= 0:
            if time.monotonic() > deadline:
                raise Unavailable(f"the last of the room is promised to {self._under_way:,} bytes under way")
            await asyncio.sleep(MEASURE_EVERY_S)
        if self.full:
            raise Full
