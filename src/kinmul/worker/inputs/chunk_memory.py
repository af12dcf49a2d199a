"""The packed chunks that a worker holds in memory, and when they go to its disk.

A cold job is short of CPU, and writing a chunk costs as much as expanding it. So a chunk is written once the
worker has a pause, or when it has to leave memory. Nothing depends on that: a lost chunk is fetched again.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Self

import numpy as np
from xxhash import xxh3_64_intdigest

from kinmul.check.sums import count_codes
from kinmul.data.chunks import Bytes
from kinmul.worker.inputs.cache import DiskCache, Recent

PAUSE_S = 1.0  # without a chunk being used
LATEST_S = 30.0  # after which a worker that never pauses writes all the same


@dataclass(frozen=True)
class Remembered:
    """A chunk in memory. Its checksum is several times cheaper to take again than its digest."""

    data: Bytes
    checksum: int
    uncalled: int  # missing calls, and the codes that fill up its rows

    @classmethod
    def of(cls, data: Bytes) -> Self:
        counts = count_codes(np.frombuffer(data, np.uint8).reshape(1, -1))
        return cls(data, xxh3_64_intdigest(data), int(counts[0, 3]))


class ChunkMemory:
    """It has `own_bytes`, and as much of `borrowed_bytes` as running products leave it."""

    def __init__(self, disk: DiskCache, own_bytes: int, borrowed_bytes: int) -> None:
        self._disk = disk
        self._own_bytes, self._borrowed_bytes = own_bytes, borrowed_bytes
        self._evicted: deque[str] = deque()
        self._recent: Recent[str, Remembered] = Recent(own_bytes + borrowed_bytes, self._evicted.append)
        self._unwritten: dict[str, Remembered] = {}
        self._used_at = 0.0
        self._writer: asyncio.Task[None] | None = None

    def get(self, digest: str) -> Remembered | None:
        self._used_at = time.monotonic()
        return self._recent.get(digest) or self._unwritten.get(digest)

    def remember(self, digest: str, data: Bytes) -> None:
        """For a chunk that is on the disk. Call it from a thread, since it may write others there."""
        self._recent.put(digest, Remembered.of(data), len(data))
        self._write_evicted()

    async def keep(self, digest: str, data: Bytes) -> None:
        """For a new chunk. Workers that share a disk cache write at once, to save each other the fetching."""

        def add() -> None:
            self._unwritten[digest] = known = Remembered.of(data)
            self._recent.put(digest, known, len(data))
            self._write_evicted()
            if self._disk.is_shared:
                self._write(digest)

        await asyncio.to_thread(add)
        if self._unwritten and (self._writer is None or self._writer.done()):
            self._writer = asyncio.create_task(self._write_in_pauses())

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

    async def _write_in_pauses(self) -> None:
        latest = time.monotonic() + LATEST_S
        while digests := list(self._unwritten):
            for digest in digests:
                while (wait_s := min(latest, self._used_at + PAUSE_S) - time.monotonic()) > 0:
                    await asyncio.sleep(wait_s)
                await asyncio.to_thread(self._write, digest)
            latest = time.monotonic() + LATEST_S

    def _write_evicted(self) -> None:
        with contextlib.suppress(IndexError):  # other threads empty the queue too
            while True:
                self._write(self._evicted.popleft())

    def _write(self, digest: str) -> None:
        if known := self._unwritten.get(digest):
            self._disk.write(digest, known.data)
            self._unwritten.pop(digest, None)
