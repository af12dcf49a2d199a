"""Limits how many costly requests of one user are served at a time, so that other users do not wait.

Without the limit, one user's flood would take every connection to the ledger and keep the event loop busy.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable
from contextlib import asynccontextmanager
from typing import TypeVar

from kinmul.errors import Unavailable

T = TypeVar("T")

AT_ONCE = 2
TIMEOUT_S = 10
COSTLY_S = 0.1  # of the event loop's CPU time
LONGEST_REST_S = 2.0


class Queued(Unavailable):
    """The user's earlier requests are being served, so this one will be too if it is sent again."""


class _UserSlots(asyncio.Semaphore):
    """The requests that one user may have in service at once."""

    served = 0  # requests that ended well


class Turn:
    """One request's hold on one of its user's slots."""

    def __init__(self, slots: _UserSlots) -> None:
        self._slots = slots
        self._began: float | None = None  # while it holds one

    async def take(self) -> None:
        served = self._slots.served
        try:
            async with asyncio.timeout(TIMEOUT_S if self._slots.locked() else None):
                await self._slots.acquire()
        except TimeoutError:
            raise (Queued if self._slots.served > served else Unavailable)(
                f"this request waited {TIMEOUT_S} s behind your earlier ones; send fewer at a time"
            ) from None
        self._began = time.thread_time()

    def give_back(self) -> None:
        """After a costly request, its slot stays taken for as long again, to leave the event loop idle."""
        if self._began is None:
            return
        cpu_s, self._began = time.thread_time() - self._began, None
        if cpu_s > COSTLY_S:
            asyncio.get_running_loop().call_later(min(cpu_s, LONGEST_REST_S), self._slots.release)
        else:
            self._slots.release()

    async def released_during(self, waiting: Awaitable[T]) -> T:
        """Awaits something without holding the slot, so that the user's other requests can pass."""
        self.give_back()
        result = await waiting
        await self.take()
        return result


class Turns:
    def __init__(self) -> None:
        self._turns: defaultdict[str, _UserSlots] = defaultdict(lambda: _UserSlots(AT_ONCE))

    @asynccontextmanager
    async def of(self, user: str) -> AsyncIterator[Turn]:
        turn = Turn(self._turns[user])
        await turn.take()
        try:
            yield turn
            self._turns[user].served += 1
        finally:
            turn.give_back()
