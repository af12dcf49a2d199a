"""The filter between the network and a decode: only this job's replies, once a point."""

from collections.abc import Sequence

import msgspec
import xxhash

Bytes = bytes | bytearray | memoryview


class Tag(msgspec.Struct, frozen=True, array_like=True):
    """Which piece some bytes are. The plan's digest fixes the primes, and their order in the piece."""

    job: str
    plan: str
    epoch: int
    stripe: int
    chunk: int
    point: int


class Piece(msgspec.Struct, frozen=True, array_like=True):
    """The part of a reply that belongs to one chunk."""

    tag: Tag
    checksum: int
    data: memoryview


def seal(tag: Tag, data: Bytes) -> Piece:
    return Piece(tag, xxhash.xxh3_64_intdigest(data), memoryview(data))


class Pieces:
    """The pieces gathered for one decode."""

    def __init__(self, size: int) -> None:
        self._size = size
        self.by_point: dict[int, memoryview] = {}

    def offer(self, wanted: Tag, answer: Sequence[Piece]) -> str | None:
        """Takes a holder's answer to a request for one piece, or says what is wrong with it."""
        flaw = self._repeated(wanted, answer) or _mistagged(wanted, answer[0].tag) or self._damaged(answer[0])
        if not flaw:
            self.by_point[wanted.point] = answer[0].data
        return flaw

    def _repeated(self, wanted: Tag, answer: Sequence[Piece]) -> str | None:
        if len(answer) > 1 or wanted.point in self.by_point:
            return f"sent a duplicate reply for point {wanted.point}"
        return None

    def _damaged(self, piece: Piece) -> str | None:
        if len(piece.data) != self._size:
            return f"sent a reply of {len(piece.data)} bytes, not {self._size}"
        if xxhash.xxh3_64_intdigest(piece.data) != piece.checksum:
            return "sent a reply that fails its checksum"
        return None


def _mistagged(wanted: Tag, got: Tag) -> str | None:
    if got == wanted:
        return None
    name = next(name for name in Tag.__struct_fields__ if getattr(got, name) != getattr(wanted, name))
    return f"sent a reply for {name} {getattr(got, name)}, not {getattr(wanted, name)}"
