"""The replies and decoded tiles that this worker has made. Others fetch them until they are checked."""

import asyncio
import contextlib
from collections.abc import Collection
from dataclasses import dataclass

from kinmul.protocol.replies import Piece, Tag

COMING_S = 1.0  # a request waits this long for its piece, and is then told to ask again

Key = tuple[str, int, int]  # job, epoch, task


@dataclass(frozen=True)
class Result:
    rank: float
    stripe: int
    pieces: dict[int, Piece]  # by the tile in their tags

    @property
    def size(self) -> int:
        return sum(len(piece.data) for piece in self.pieces.values())


class Held:
    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._results: dict[Key, Result] = {}
        self._evicted: set[Key] = set()
        self._waiting: dict[Key, set[asyncio.Future[None]]] = {}
        self._size = 0

    def add(self, key: Key, result: Result) -> None:
        """Over the limit, the least urgent go. Refusing could leave two jobs waiting for each other.

        This result's stripe and the most urgent one stay whole, even over the limit: a worker that answers
        several points would otherwise drop one to make room for the next, for ever.
        """
        self._drop(key)
        self._results[key] = result
        self._size += result.size
        if self._size > self._limit:
            order = sorted(self._results, key=lambda each: (self._results[each].rank, each))
            whole = {(each[0], self._results[each].stripe) for each in (key, order[0])}
            spare = [each for each in order if (each[0], self._results[each].stripe) not in whole]
            while spare and self._size > self._limit:
                self._evicted.add(spare[-1])
                self._drop(spare.pop())
        for waiter in self._waiting.get(key, ()):
            if not waiter.done():
                waiter.set_result(None)

    async def wait_for(self, tag: Tag) -> list[Piece] | None:
        """The piece with this tag. None if it is not made yet, and empty if it is gone.

        It waits a little, since the worker that asks may have got its assignment before this one.
        """
        key = tag.job, tag.epoch, tag.task
        if key not in self._results and key not in self._evicted:
            waiters = self._waiting.setdefault(key, set())
            waiters.add(waiter := asyncio.get_running_loop().create_future())
            try:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(waiter, COMING_S)
            finally:
                waiters.remove(waiter)
                if not waiters:
                    del self._waiting[key]
        if (result := self._results.get(key)) is None:
            return [] if key in self._evicted else None
        return [result.pieces[tag.tile]] if tag.tile in result.pieces else []

    def keep_only(self, job: str, epoch: int, tasks: Collection[int]) -> None:

        for key in [key for key in (*self._results, *self._evicted) if key[0] == job]:
            if key[1] != epoch or key[2] not in tasks:
                self._evicted.discard(key)
                self._drop(key)

    def expect_gone(self, key: Key) -> None:
        """The coordinator counts on this result. If it is not here, those who ask must not wait for it."""
        if key not in self._results:
            self._evicted.add(key)

    def _drop(self, key: Key) -> None:
        if result := self._results.pop(key, None):
            self._size -= result.size
