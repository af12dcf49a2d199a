"""The packed chunks that a worker holds in memory, and when they go to its disk.

Writing a chunk costs three times as much CPU as hashing it, and competes with the tiles that must be synced.
So a chunk is written only when it has to leave memory, or if another worker of this machine can take it from
there. Nothing depends on that: a lost chunk is fetched again.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import NamedTuple

from kinmul.data.chunks import Bytes
from kinmul.worker.inputs.cache import DiskCache, Recent


class Verified(NamedTuple):
    """What was found in bytes that had a chunk's digest."""

    checksum: int  # several times cheaper to take again than the digest
    uncalled: int  # missing calls, and the codes that fill up its rows


@dataclass
class Remembered:
    """A chunk in memory."""

    data: Bytes
    verified: Verified | None = None  # once a check has read it
    used_at: float = field(default_factory=time.time)


class ChunkMemory:
    """It has `own_bytes`, and as much of `borrowed_bytes` as running products leave it."""

    def __init__(self, disk: DiskCache, own_bytes: int, borrowed_bytes: int) -> None:
        self._disk = disk
        self._own_bytes, self._borrowed_bytes = own_bytes, borrowed_bytes
        self._evicted: deque[str] = deque()
        self._recent: Recent[str, Remembered] = Recent(own_bytes + borrowed_bytes, self._evicted.append)
        self._unwritten: dict[str, Remembered] = {}

    def get(self, digest: str) -> Remembered | None:
        if known := self._recent.get(digest) or self._unwritten.get(digest):
            known.used_at = time.time()
        return known

    def remember(self, digest: str, data: Bytes) -> None:
        """For a chunk that is on the disk. Call it from a thread, since it may write others there."""
        self._recent.put(digest, Remembered(data), len(data))
        self._write_evicted()

    async def keep(self, digest: str, data: Bytes) -> None:
        """For a new chunk. Workers that share a disk cache write at once, to save each other the fetching."""
        self._unwritten[digest] = known = Remembered(data)
        self._recent.put(digest, known, len(data))
        if self._disk.is_shared:
            await asyncio.to_thread(self._write, digest)
        if self._evicted:
            await asyncio.to_thread(self._write_evicted)

    def discard(self, digest: str) -> None:
        self._recent.discard(digest)
        self._unwritten.pop(digest, None)

    def expire(self, age_s: float) -> None:
        self._recent.expire(age_s)
        for digest in self._evicted.copy():
            self.discard(digest)

    @contextlib.asynccontextmanager
    async def making_room(self, size: int) -> AsyncIterator[None]:
        """Gives borrowed memory back for as long as a product needs it."""
        self._borrow(-size)
        try:
            if self._evicted:
                await asyncio.to_thread(self._write_evicted)
            yield
        finally:
            self._borrow(size)

    def _borrow(self, more: int) -> None:
        self._borrowed_bytes += more
        self._recent.resize(self._own_bytes + max(0, self._borrowed_bytes))

    def _write_evicted(self) -> None:
        with contextlib.suppress(IndexError):  # other threads empty the queue too
            while True:
                self._write(self._evicted.popleft())

    def _write(self, digest: str) -> None:
        if known := self._unwritten.get(digest):
            self._disk.write(digest, known.data, known.used_at)
            self._unwritten.pop(digest, None)
