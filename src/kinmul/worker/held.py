"""The replies that this worker has made, kept until their stripes are checked."""

from collections.abc import Collection
from dataclasses import dataclass

from kinmul.scheduling.replies import Piece, Tag

Key = tuple[str, int, int, int]  # job, epoch, stripe, point


@dataclass(frozen=True)
class Reply:
    rank: float
    pieces: dict[int, Piece]  # by chunk

    @property
    def size(self) -> int:
        return sum(len(piece.data) for piece in self.pieces.values())


class Held:
    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._replies: dict[Key, Reply] = {}
        self._size = 0

    def __contains__(self, key: Key) -> bool:
        return key in self._replies

    def add(self, key: Key, reply: Reply) -> None:
        """Over the limit, the least urgent go. Refusing could leave two jobs waiting for each other.

        This reply's stripe and the most urgent one stay whole, even over the limit: a worker that answers
        several points would otherwise drop one to make room for the next, for ever.
        """
        self._drop(key)
        self._replies[key] = reply
        self._size += reply.size
        if self._size > self._limit:
            order = sorted(self._replies, key=lambda each: (self._replies[each].rank, each))
            spare = [each for each in order if each[:3] not in (key[:3], order[0][:3])]
            while spare and self._size > self._limit:
                self._drop(spare.pop())

    def piece(self, tag: Tag) -> Piece | None:
        reply = self._replies.get((tag.job, tag.epoch, tag.stripe, tag.point))
        return reply.pieces.get(tag.chunk) if reply else None

    def keep_only(self, job: str, stripes: Collection[int]) -> None:
        for key in [key for key in self._replies if key[0] == job and key[2] not in stripes]:
            self._drop(key)

    def _drop(self, key: Key) -> None:
        if reply := self._replies.pop(key, None):
            self._size -= reply.size
