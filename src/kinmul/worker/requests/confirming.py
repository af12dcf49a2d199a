"""A worker's part in an upload: it keeps and counts what gateways hand it, and confirms the other chunks.

PUT /uploads/UPLOAD/SAMPLES/MARKERS/CHUNK/DIGEST
    200 with the chunk's counts; 400 if the body does not have that digest; 507 if no job here could use it.
"""

import asyncio
import contextlib
from http import HTTPStatus

import msgspec
from aiohttp import web

from kinmul.config import WorkerSettings
from kinmul.data import chunk_counts, chunks
from kinmul.data.chunk_counts import BadChunk, Counts
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.net import http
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


class Confirmations:
    """A request that is repeated, by any coordinator, joins the first or gets its good answer again.

    That answer holds only while the store has the chunk: a restore puts another store at the same address.
    """

    def __init__(self, equipment: Equipment, memory_bytes: int = WorkerSettings().working_bytes) -> None:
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

    def routes(self) -> dict[tuple[str, str], http.Handler]:
        async def put(request: web.Request) -> http.Reply:
            path = request.match_info
            numbers = int(path["samples"]), int(path["markers"]), int(path["index"])
            chunk, size = Confirm(path["cohort"], *numbers, path["digest"]), chunks.chunk_bytes(*numbers)
            if not self._fits(size) or (request.content_length or 0) > size:
                return http.Reply(HTTPStatus.INSUFFICIENT_STORAGE)

            with self._rooms[size > chunks.CHUNK_BYTES].claim(rank=0) as claim:
                await claim.take(COPIES * size)
                try:
                    body = await http.receive(request)
                    _, counts = await asyncio.to_thread(
                        chunk_counts.examine, body, size, chunk.markers, chunk.digest
                    )
                except (BadChunk, TimeoutError, ConnectionError):
                    return http.Reply(HTTPStatus.BAD_REQUEST)
                await _keep(self._equipment, chunk, body)
            return http.Reply(HTTPStatus.OK, msgspec.msgpack.encode(counts))

        return {("PUT", "/uploads/{cohort}/{samples}/{markers}/{index}/{digest:[0-9a-f]{64}}"): put}

    def _fits(self, size: int) -> bool:
        """A few bytes can expand to the whole chunk, and its uploader can choose the worker by its digest."""
        return size <= max(chunks.CHUNK_BYTES, LARGEST_SHARE * self._memory_bytes)

    async def _confirm_within_memory(self, request: Confirm) -> Confirmed:
        size = chunks.chunk_bytes(request.samples, request.markers, request.index)
        if not self._fits(size):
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
    await _keep(equipment, request, stored)
    return figures


async def _keep(equipment: Equipment, chunk: Confirm, stored: chunks.Bytes) -> None:
    count = chunks.chunk_count(chunk.samples, chunk.markers)
    await equipment.inputs.adopt(chunk.cohort, chunk.digest, stored, count)


async def _figures(packed: chunks.Bytes, request: Confirm) -> Counts:
    return await asyncio.to_thread(chunk_counts.count, packed, request.markers, request.digest)


async def _read(store: Store, request: Confirm) -> chunks.Chunk:
    """Never from a worker's cache, which has other users' chunks too: knowing a digest must open nothing."""
    size = chunks.chunk_bytes(request.samples, request.markers, request.index)
    places = [keys.cohort_chunk(request.cohort, request.digest)]
    places += [keys.cohort_chunk(request.earlier, request.digest)] if request.earlier else []
    for key in places:
        with contextlib.suppress(Corrupt):
            if len((chunk := await store.get_chunk(key, request.digest, size)).packed) == size:
                return chunk
    raise BadChunk(f"is absent, or is not {size:,} bytes that match its hash")


def _compress(packed: chunks.Bytes, request: Confirm) -> chunks.Bytes:
    """This will be the only copy, so it is expanded once before anybody relies on it."""
    stored = chunks.compress(packed, request.markers, chunks.WORTHWHILE_SAVING)
    if chunks.expand(stored, request.digest, len(packed)) is None:
        raise Corrupt(f"chunk {request.index:,} has changed while a worker compressed it")
    return stored
