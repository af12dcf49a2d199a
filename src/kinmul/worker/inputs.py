"""Getting packed rows: from memory, the disk, other workers along a tree, and last the store."""

import asyncio
import contextlib
import random
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np
from xxhash import xxh3_64_intdigest

from kinmul import kernel
from kinmul.errors import KinmulError, Unavailable
from kinmul.genotypes import chunks
from kinmul.kernel import Packed, Rows
from kinmul.scheduling.plan import Cohort
from kinmul.scheduling.spreading import Route, Trees
from kinmul.worker import requests
from kinmul.worker.cache import DiskCache, Recent
from kinmul.worker.fetching import COMING_S, Fetcher
from kinmul.worker.turns import Effort, Gate, Threads

Chunk = bytes | bytearray | memoryview

TRANSFERS = 6


@dataclass(frozen=True)
class Input:
    """A cohort as one job reads it."""

    cohort: Cohort
    digests: Sequence[str]
    trees: Trees
    side: int

    def route(self, index: int) -> Route:
        return self.trees.route(self.digests[index], self.side, index)

    def chunks_of(self, spans: Iterable[range]) -> list[int]:
        step, samples = chunks.chunk_rows(self.cohort.markers), self.cohort.samples
        real = (span for span in spans if span.start < samples)
        found = {i for span in real for i in range(span.start // step, -(-min(span.stop, samples) // step))}
        return sorted(found)

    def rows(self, spans: Iterable[range], loaded: dict[int, Packed]) -> Rows:
        """These spans of rows one below the other, with zeros for those past the cohort's end."""
        step = chunks.chunk_rows(self.cohort.markers)
        parts: list[Packed | int] = []
        for span in spans:
            for index in self.chunks_of([span]):
                parts.append(loaded[index][max(0, span.start - index * step) : span.stop - index * step])
            if span.stop > self.cohort.samples:
                parts.append(span.stop - max(span.start, self.cohort.samples))
        return parts


@dataclass(frozen=True)
class Remembered:
    """A chunk in memory. Its checksum is several times cheaper to take again than its digest."""

    data: Chunk
    checksum: int
    uncalled: int  # missing calls, and the codes that fill up its rows

    @classmethod
    def of(cls, data: Chunk) -> Self:
        counts = kernel.count_codes(np.frombuffer(data, np.uint8).reshape(1, -1))
        return cls(data, xxh3_64_intdigest(data), int(counts[0, 3]))


class Inputs:
    def __init__(self, disk: DiskCache, memory_bytes: int, fetcher: Fetcher) -> None:
        self._disk = disk
        self._memory: Recent[str, Remembered] = Recent(memory_bytes)
        self._fetcher = fetcher
        self._threads = Threads(3, niceness=0)
        self._transfers = Gate(TRANSFERS)
        self._arriving: dict[str, asyncio.Task[Chunk]] = {}

    async def open(self, cohort: Cohort, trees: Trees, side: int) -> Input:
        index = await self._get(cohort.id, cohort.digest, trees.route(cohort.digest, side, None))
        return Input(cohort, chunks.read_index(index), trees, side)

    async def prefetch(
        self, source: Input, indices: Sequence[int], effort: Effort, at_once: int = TRANSFERS
    ) -> None:
        """Brings chunks to this machine without holding them in memory."""
        absent = [index for index in indices if not self._has(source.digests[index])]
        random.shuffle(absent)  # or everybody would be at the same few trees' roots at once

        async def bring() -> None:
            while absent:
                async with self._transfers.turn(effort.rank):
                    if absent and not self._has(source.digests[index := absent.pop()]):
                        await self._get(source.cohort.id, source.digests[index], source.route(index))

        await asyncio.gather(*(bring() for _ in range(min(at_once, len(absent)))))

    async def load(self, source: Input, indices: Sequence[int], effort: Effort) -> dict[int, Packed]:
        digests = [source.digests[index] for index in indices]
        found = [self._recall(digest) for digest in digests]
        if any(data is None for data in found):
            found = await self._threads.run(effort, lambda: [self._read(digest) for digest in digests])
        width = chunks.row_bytes(source.cohort.markers)
        loaded = {}
        for index, digest, data in zip(indices, digests, found, strict=True):
            data = data or await self._get(source.cohort.id, digest, source.route(index))
            loaded[index] = np.frombuffer(data, np.uint8).reshape(-1, width)
        return loaded

    def vouch(self, source: Input, loaded: dict[int, Packed]) -> None:
        """A check must rest neither on this worker's memory nor on the word of whoever confirmed the cohort.

        This worker may have made a reply from these very bytes, and had they rotted, the two would agree.
        """
        cohort = source.cohort
        for index, packed in loaded.items():
            digest, data = source.digests[index], packed.ravel().data
            known = self._memory.get(digest)
            if not (known and xxh3_64_intdigest(data) == known.checksum):
                if chunks.digest(data) != digest:
                    self._memory.discard(digest)
                    raise Unavailable(f"a chunk of cohort {cohort.id} has rotted in a worker's memory")
                known = Remembered.of(data)
            if not cohort.missing and known.uncalled > len(packed) * (-cohort.markers % 4):
                raise KinmulError(
                    f"cohort {cohort.id} has missing calls that went uncounted; upload it again"
                )

    def expire(self, age_s: float) -> None:
        """Nobody tells a worker that a cohort was deleted, so it keeps none that is not in use."""
        self._memory.expire(age_s)
        self._disk.expire(age_s)

    async def keep(self, digest: str, data: Chunk) -> None:
        self._remember(digest, data)
        await asyncio.to_thread(self._disk.write, digest, data)

    async def answer(self, want: requests.WantChunk) -> Chunk:
        if data := self._recall(want.digest):
            return data
        if self._fetcher.waits_for(want.digest, want.asker):  # by another job's tree
            return requests.FAILED
        arrival = self._arrival(want.cohort, want.digest, want.route)
        await asyncio.wait([arrival], timeout=COMING_S)
        if not arrival.done():
            return requests.COMING
        return requests.FAILED if arrival.exception() else arrival.result()

    def _has(self, digest: str) -> bool:
        return self._disk.has(digest) or self._memory.get(digest) is not None

    def _read(self, digest: str) -> Chunk | None:
        data = self._recall(digest)
        if data is None and (data := self._disk.read(digest)):
            self._remember(digest, data)
        return data

    def _remember(self, digest: str, data: Chunk) -> None:
        self._memory.put(digest, Remembered.of(data), len(data))

    def _recall(self, digest: str) -> Chunk | None:
        known = self._memory.get(digest)
        return known.data if known else None

    async def _get(self, cohort: str, digest: str, route: Route) -> Chunk:
        # Shielded, since other tasks and other workers may be waiting for the same chunk.
        return self._recall(digest) or await asyncio.shield(self._arrival(cohort, digest, route))

    def _arrival(self, cohort: str, digest: str, route: Route) -> asyncio.Task[Chunk]:
        if digest not in self._arriving:
            task = self._arriving[digest] = asyncio.create_task(self._obtain(cohort, digest, route))
            task.add_done_callback(lambda _: self._arrived(digest))
        return self._arriving[digest]

    def _arrived(self, digest: str) -> None:
        with contextlib.suppress(KinmulError, asyncio.CancelledError):  # whoever still waits hears of it
            self._arriving.pop(digest).result()

    async def _obtain(self, cohort: str, digest: str, route: Route) -> Chunk:
        if self._disk.has(digest) and (cached := await asyncio.to_thread(self._read, digest)):
            return cached
        data = await self._fetcher.fetch(cohort, digest, route)
        await self.keep(digest, data)
        return data
