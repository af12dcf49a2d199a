"""The replies and decoded tiles that this worker has made. Others fetch them until they are checked."""

import asyncio
import contextlib
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from kinmul.protocol.replies import Piece, Tag

COMING_S = 1.0  # a request waits this long for its piece, and is then told to ask again

Key = tuple[str, int, int]  # job, epoch, task


@dataclass
class _Result:
    """What one task has made so far."""

    rank: float
    batch: int  # its first stripe
    expected: int  # pieces
    pieces: dict[tuple[int, int], Piece] = field(default_factory=dict)  # by the stripe and tile in their tags
    size: int = 0


class Held:
    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._results: dict[Key, _Result] = {}
        self._evicted: set[Key] = set()
        self._waiting: dict[tuple[Key, int], set[asyncio.Future[None]]] = {}  # by task and stripe
        self._size = 0

    def add(self, pieces: Sequence[Piece], rank: float, *, batch: int, expected: int) -> None:
        """Takes one stripe's pieces, of a task that makes so many in all.

        Over the limit, the least urgent results go. Refusing could leave two jobs waiting for each other.
        This batch and the most urgent one stay whole, even over the limit: a worker that answers several
        points would otherwise drop one to make room for the next, for ever.
        """
        tag, size = pieces[0].tag, sum(len(piece.data) for piece in pieces)
        result = self._results.setdefault(key := _key(tag), _Result(rank, batch, expected))
        result.pieces |= {(piece.tag.stripe, piece.tag.tile): piece for piece in pieces}
        result.size += size
        self._size += size
        if self._size > self._limit:
            order = sorted(self._results, key=lambda each: (self._results[each].rank, each))
            whole = {(each[0], self._results[each].batch) for each in (key, order[0])}
            spare = [each for each in order if (each[0], self._results[each].batch) not in whole]
            while spare and self._size > self._limit:
                self._evicted.add(spare[-1])
                self._drop(spare.pop())
        for waiter in self._waiting.get((key, tag.stripe), ()):
            if not waiter.done():
                waiter.set_result(None)

    async def wait_for(self, tag: Tag) -> list[Piece] | None:
        """The piece with this tag. None if it is not made yet, and empty if it is gone.

        It waits a little, since the worker that asks may have got its assignment before this one.
        """
        if self._find(tag) is None:
            waiters = self._waiting.setdefault(awaited := (_key(tag), tag.stripe), set())
            waiters.add(waiter := asyncio.get_running_loop().create_future())
            try:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(waiter, COMING_S)
            finally:
                waiters.remove(waiter)
                if not waiters:
                    del self._waiting[awaited]
        return self._find(tag)

    def _find(self, tag: Tag) -> list[Piece] | None:
        result = self._results.get(key := _key(tag))
        if result and (piece := result.pieces.get((tag.stripe, tag.tile))):
            return [piece]
        return [] if key in self._evicted or (result and len(result.pieces) == result.expected) else None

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


def _key(tag: Tag) -> Key:
    return tag.job, tag.epoch, tag.task
