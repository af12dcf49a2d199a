"""Turning an upload's staged chunks into a cohort's."""

import asyncio
import contextlib

import numpy as np

from kinmul.arithmetic import kernel
from kinmul.config import WorkerSettings
from kinmul.data import chunks
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.protocol.tasks import Confirm, Confirmed
from kinmul.store import keys
from kinmul.store.client import Store, again_if_changed
from kinmul.worker.inputs.cache import Recent
from kinmul.worker.resources.room import Room
from kinmul.worker.tasks.context import Equipment

REMEMBERED = 4096  # requests
COPIES = 4  # of a chunk at once: as it is stored, expanded, and twice more while the write tests its digest
# A chunk of over `CHUNK_BYTES` is one sample. A product holds six samples at least, in 35% of a worker's
# memory (`planning/memory.py`), so no job could use one that is over this share.
LARGEST_SHARE = 1 / 16


class BadChunk(Exception):
    """It is not what the uploader said it was."""


class Confirmations:
    """A request that is repeated, by any coordinator, joins the first or gets its good answer again.

    That answer holds only while the store has the chunk: a restore puts another store at the same address.
    """

    def __init__(self, equipment: Equipment, memory_bytes: int = WorkerSettings().memory_bytes) -> None:
        self._equipment, self._memory_bytes = equipment, memory_bytes
        self._rooms = (
            Room(memory_bytes // 8),
            Room(memory_bytes // 8),
        )  # so that no usual chunk waits for a large one
        self._known: Recent[Confirm, asyncio.Task[Confirmed]] = Recent(REMEMBERED)

    async def answer(self, request: Confirm) -> Confirmed:
        if request.second:  # it is counted afresh, or a passing fault would last
            return await self._confirm_within_memory(request)
        if (task := self._known.get(request)) and task.done():
            try:
                stored = await self._equipment.store.has(keys.cohort_chunk(request.cohort, request.digest))
            except Unavailable as error:
                return Confirmed(unavailable=str(error))
            if not stored and self._known.get(request) is task:
                self._known.discard(request)
        if (task := self._known.get(request)) is None:
            task = asyncio.create_task(self._confirm_within_memory(request))
            self._known.put(request, task, 1)
        try:
            result = await asyncio.shield(task)
        except Exception:
            self._known.discard(request)
            raise
        if result.bad or result.no_room or result.unavailable:  # the next try may fare better
            self._known.discard(request)
        return result

    async def _confirm_within_memory(self, request: Confirm) -> Confirmed:
        """A few bytes can expand to the whole chunk, and its uploader can choose the worker by its digest."""
        size = chunks.chunk_bytes(request.samples, request.markers, request.index)
        if size > max(chunks.CHUNK_BYTES, LARGEST_SHARE * self._memory_bytes):
            return Confirmed(
                no_room=f"one sample of {request.markers:,} markers takes {size:,} bytes, which no job "
                f"could use with worker.memory_bytes = {self._memory_bytes:,}; split the markers and add the "
                "tables"
            )
        with self._rooms[size > chunks.CHUNK_BYTES].claim(rank=0) as claim:
            await claim.take(COPIES * size)
            return await _confirm(self._equipment, request)


async def _confirm(equipment: Equipment, request: Confirm) -> Confirmed:
    try:
        return Confirmed(*await again_if_changed(lambda: _confirm_chunk(equipment, request)))
    except BadChunk as error:
        return Confirmed(bad=str(error))
    except Refused as error:
        return Confirmed(no_room=str(error))
    except (Unavailable, Corrupt) as error:
        return Confirmed(unavailable=str(error))


async def _confirm_chunk(equipment: Equipment, request: Confirm) -> tuple[int, int]:
    """The very bytes that were hashed are stored, so nothing that is uploaded later can take their place."""
    cohort, digest, store = request.cohort, request.digest, equipment.store
    if request.second:
        count = chunks.chunk_count(request.samples, request.markers)
        return await _figures(await equipment.inputs.peek(cohort, digest, count), request)
    packed, stored = await _read(store, request)
    figures = await _figures(packed, request)
    if stored is packed:
        stored = await asyncio.to_thread(_compress, packed, request)
    await store.put(keys.cohort_chunk(cohort, digest), stored, check=True)
    await equipment.inputs.adopt(cohort, digest, stored, chunks.chunk_count(request.samples, request.markers))
    return figures


async def _figures(packed: chunks.Bytes, request: Confirm) -> tuple[int, int]:
    figures = await asyncio.to_thread(_measure, packed, request.markers)
    if await asyncio.to_thread(chunks.digest, packed) != request.digest:  # they are kept with the cohort
        raise Corrupt(f"chunk {request.index:,} has changed while a worker measured it")
    return figures


async def _read(store: Store, request: Confirm) -> chunks.Chunk:
    """Never from a worker's cache, which has other users' chunks too: knowing a digest must open nothing."""
    size = chunks.chunk_bytes(request.samples, request.markers, request.index)
    places = [keys.staged(request.cohort, request.index)]
    places += [keys.cohort_chunk(request.earlier, request.digest)] if request.earlier else []
    for key in places:
        with contextlib.suppress(Corrupt):
            if len((chunk := await store.get_chunk(key, request.digest, size)).packed) == size:
                return chunk
    raise BadChunk(f"is absent, or is not {size:,} bytes that match its hash")


def _compress(packed: chunks.Bytes, request: Confirm) -> chunks.Bytes:
    """This will be the only copy, so it is expanded once before anybody relies on it."""
    stored = chunks.compress(packed, request.markers)
    if chunks.expand(stored, request.digest, len(packed)) is None:
        raise Corrupt(f"chunk {request.index:,} has changed while a worker compressed it")
    return stored


def _measure(data: chunks.Bytes, markers: int) -> tuple[int, int]:
    """The largest Σ genotype² of a row, and the number of missing calls."""
    width, filler = chunks.row_bytes(markers), -markers % 4
    packed = np.frombuffer(data, np.uint8).reshape(-1, width)
    if filler and (packed[:, -1] >> (8 - 2 * filler) != 4**filler - 1).any():
        raise BadChunk("has rows whose last byte is not filled up with code 3")
    counts = kernel.count_codes(packed)
    return int((counts[:, 1] + 4 * counts[:, 2]).max()), int(counts[:, 3].sum()) - filler * len(packed)
