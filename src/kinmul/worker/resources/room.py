"""Bounds on the bytes that tasks hold between their turns at the cores.

The scheduler limits the tasks of each job, but a worker may have any number of jobs.
"""

import asyncio
import contextlib
import heapq
import itertools
from collections.abc import AsyncIterator, Hashable, Iterator

from kinmul.worker.resources.turns import outranks


class Room:
    """A budget of bytes, given to the lowest rank first.

    One claim may go over the limit if it is alone. So may one that is more urgent than all others, since
    those may be paused until it ends.
    """

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._taken: dict[Claim, int] = {}
        self._waiting: list[tuple[float, int, int, Claim]] = []
        self._arrivals = itertools.count()
        self._shared: dict[Hashable, tuple[Claim, int]] = {}  # with the number of tasks that share it

    @contextlib.contextmanager
    def claim(self, rank: float) -> Iterator["Claim"]:
        """Whatever the claim takes is given back at the end of the block."""
        claim = Claim(self, rank)
        try:
            yield claim
        finally:
            self._release(claim)

    @contextlib.asynccontextmanager
    async def shared(self, key: Hashable, rank: float, size: int) -> AsyncIterator[None]:
        """Room that all tasks with this key use together, until the last of them leaves."""
        claim, users = self._shared.get(key) or (Claim(self, rank), 0)
        self._shared[key] = claim, users + 1
        try:
            await claim.take(size)
            yield
        finally:
            if users := self._shared.pop(key)[1] - 1:
                self._shared[key] = claim, users
            else:
                self._release(claim)

    def enqueue(self, claim: "Claim", size: int) -> None:
        heapq.heappush(self._waiting, (claim.rank, next(self._arrivals), size, claim))
        self._admit()

    def _release(self, claim: "Claim") -> None:
        self._taken.pop(claim, None)
        claim.settled.set()  # a fetch that has outlived its check must not wait on its behalf
        self._admit()

    def _admit(self) -> None:
        while self._waiting:
            *_, size, claim = self._waiting[0]
            if not claim.settled.is_set():
                if not self._fits(claim, size):
                    return
                self._taken[claim] = size
                claim.settled.set()
            heapq.heappop(self._waiting)

    def _fits(self, claim: "Claim", size: int) -> bool:
        first = all(outranks(claim.rank, other.rank) for other in self._taken)
        return sum(self._taken.values()) + (0 if first else size) <= self._limit


class Claim:
    """One task's place in a `Room`. It takes its bytes once, when it has learnt how many they are."""

    def __init__(self, room: Room, rank: float) -> None:
        self.rank = rank
        self.settled = asyncio.Event()  # it has its bytes, or needs them no more
        self._room = room
        self._asked = False

    def ask(self, size: int) -> bool:
        """Whether there is room now. If not, the claim joins the queue."""
        if not self._asked:
            self._asked = True
            self._room.enqueue(self, size)
        return self.settled.is_set()

    async def take(self, size: int) -> None:
        self.ask(size)
        await self.settled.wait()
