"""Counting the calls of a stored cohort, and making the chunks of a cohort that is derived from it.

No answer from here is believed until another machine has given the same (`coordinator/cohorts/deriving.py`).
"""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import nullcontext
from functools import lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.check import sums
from kinmul.data import chunk_counts, chunks
from kinmul.data.packing import count_by_marker
from kinmul.data.taking import MarkerTaker
from kinmul.data.tallies import RowTallier
from kinmul.errors import KinmulError
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import count_sums, numbers, receipts
from kinmul.protocol.tasks import CountCalls, Derive
from kinmul.store import keys
from kinmul.worker.inputs.views import by_chunk
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks.context import Equipment

AT_ONCE = 2  # requests, each of which holds a few chunks in memory
# A count has work for each marker however few the rows, so the chunks of very long rows are counted together.
COUNTED_ROWS, COUNTED_BYTES = 64, 16 << 20
MOST_WEIGHTS = 1 << 22  # that a tally takes at once, in 20 bytes each. Longer lists go one at a time


class Derivations:
    def __init__(self, equipment: Equipment) -> None:
        self._equipment = equipment
        self._turns = asyncio.Semaphore(AT_ONCE)
        self._long_lists = asyncio.Lock()
        self._threads = Threads(AT_ONCE, niceness=10)

    async def count_with_checksum(self, request: CountCalls) -> bytes:
        """The counts, and then their checksum."""
        if request.weights:
            return await self._tally(request)
        counts, cohort = await self.count(request), request.cohort
        rows, first = numbers.expand(request.rows, cohort.samples), request.span[0] if request.span else 0
        found = await asyncio.to_thread(
            count_sums.checksum, cohort.digest, np.frombuffer(counts, "<i4"), rows, first
        )
        return counts + found.to_bytes(count_sums.BYTES)

    async def count(self, request: CountCalls) -> bytes:
        """How often each code occurs at each marker, as little-endian int32."""
        first, end = request.span or (0, request.cohort.markers)
        markers, columns, effort = end - first, slice(first // 4, chunks.row_bytes(end)), Effort(time.time())
        async with self._turns:
            counts = np.zeros((markers, 4), "<i4")
            whole = self._rows(request.cohort, request.rows, effort)
            async for rows in _gathered(np.ascontiguousarray(each[:, columns]) async for each in whole):
                counts += await self._threads.run(effort, partial(self._count_twice, rows, markers))
            return counts.tobytes()

    async def _tally(self, request: CountCalls) -> bytes:
        """The samples' tallies as little-endian int64, and then their checksum."""
        cohort, effort = request.cohort, Effort(time.time())

        def prepare(first: int, end: int) -> RowTallier:
            for own, frame in zip(weights[first:end], request.weights[first:end], strict=True):
                own[:] = numbers.expand(frame, cohort.markers)
            return RowTallier(weights[first:end].astype(np.int64))

        async def tally(first: int, end: int) -> NDArray[np.int64]:
            tallier, rows = (
                await asyncio.to_thread(prepare, first, end),
                self._rows(cohort, request.rows, effort),
            )
            parts = [
                await self._threads.run(effort, partial(tallier, some)) async for some in _gathered(rows)
            ]
            return np.concatenate(parts, axis=1)

        count, step = len(request.weights), max(1, MOST_WEIGHTS // cohort.markers)
        async with self._long_lists if count * cohort.markers > MOST_WEIGHTS else nullcontext(), self._turns:
            weights = np.empty((count, cohort.markers), "<i4")
            tallies = np.concatenate([await tally(at, at + step) for at in range(0, count, step)])
            rows = numbers.expand(request.rows, cohort.samples)
            found = await asyncio.to_thread(count_sums.of_tallies, cohort.digest, weights, rows, tallies)
        return tallies.astype("<i8").tobytes() + found.to_bytes(count_sums.BYTES)

    async def derive(self, request: Derive) -> bytes:
        """Makes a chunk, and stores it only if another machine has given the same answer."""
        parent, effort = request.parent, Effort(time.time())
        async with self._turns:
            digests = "".join(each.digest for each in request.cohorts)
            prepare = partial(_markers, digests, parent.markers, request.columns, request.swapped)
            taker, count, markers = await self._threads.run(effort, prepare)
            chosen = numbers.expand(request.rows, sum(each.samples for each in request.cohorts))
            of_each = chosen[chosen < parent.samples], chosen[chosen >= parent.samples] - parent.samples
            parts = [
                await self._threads.run(effort, partial(taker, rows))
                for cohort, own in zip(request.cohorts, of_each, strict=False)
                if len(own)
                async for rows in self._rows(cohort, numbers.compress(own), effort)
            ]

            def describe() -> tuple[bytes, str, bytes]:
                digest = chunks.digest(packed := b"".join(part.data for part in parts))
                words = [digest, receipts.receipt(markers, request.index, chosen, digest)]
                words += map(str, chunk_counts.count(packed, count, digest))
                return packed, digest, " ".join(words).encode()

            packed, digest, answer = await self._threads.run(effort, describe)
            if answer in request.store_if:
                stored = await asyncio.to_thread(chunks.compress, packed, count, chunks.WORTHWHILE_SAVING)
                await self._equipment.store.put(keys.cohort_chunk(request.upload, digest), stored, check=True)
            return answer

    def _count_twice(self, rows: Packed, markers: int) -> NDArray[np.int64]:
        """Counts with two separate pieces of code, which must agree.

        A relationship matrix rests on these counts, and two machines would agree on a bug that both have.
        """
        counts = count_by_marker(rows, markers)
        if not np.array_equal(counts, sums.count_by_marker(rows, markers)):
            raise KinmulError(f"the two counts of each marker's genotypes differ on {self._equipment.name}")
        return counts

    async def _rows(self, cohort: CohortFacts, chosen: bytes, effort: Effort) -> AsyncIterator[Packed]:
        """The chosen samples, which are in ascending order, from one of the cohort's chunks at a time."""
        inputs = self._equipment.inputs
        source, parts = (
            await inputs.open(cohort),
            by_chunk(numbers.expand(chosen, cohort.samples), cohort.markers),
        )
        await inputs.prefetch(source, list(parts), effort)
        for index, places in parts.items():
            loaded = await inputs.load(source, [index], effort)
            inputs.verify(source, loaded)
            yield loaded[index][places]


@lru_cache(maxsize=1)
def _markers(parent: str, count: int, columns: bytes, swapped: bytes) -> tuple[MarkerTaker, int, str]:
    """What all chunks of a cohort share: how to take its markers, their number, and their receipt."""
    chosen = numbers.expand(columns, numbers.MOST_MARKERS)
    turned = numbers.expand(swapped, len(chosen))
    return MarkerTaker(count, chosen, turned), len(chosen), receipts.of_markers(parent, count, chosen, turned)


async def _gathered(parts: AsyncIterator[Packed]) -> AsyncIterator[Packed]:
    """The same rows, joined until they are COUNTED_ROWS or take COUNTED_BYTES."""
    held: list[Packed] = []
    async for part in parts:
        held.append(part)
        rows = sum(map(len, held))
        if rows >= COUNTED_ROWS or rows * part.shape[1] >= COUNTED_BYTES:
            yield np.concatenate(held)
            held = []
    if held:
        yield np.concatenate(held)
