"""An upload's way in. Each chunk is hashed and counted here, stored under its digest, and given to a worker.

The uploader names no key, so nothing that is sent later can take a chunk's place. The ledger is told twice:
before the write, since a chunk that replaces another takes more room, and after it, with the counts.
"""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from kinmul.config import Config, Node
from kinmul.data import chunk_counts, chunks
from kinmul.data.chunk_counts import BadChunk, Counts
from kinmul.errors import Refused, Unavailable
from kinmul.gateway.batches import Batches
from kinmul.gateway.handing import Keepers
from kinmul.ledger.database import Database
from kinmul.ledger.fairness import RESERVED, FairSlots, on_behalf_of
from kinmul.ledger.records.members import Members
from kinmul.ledger.records.upload_chunks import CountedChunk, Upload, UploadChunks
from kinmul.loops import all_of
from kinmul.protocol.tasks import Confirm
from kinmul.store.client import checksum_of
from kinmul.store.input_chunks import AT_ONCE, ChunkWriter


class Sent(NamedTuple):
    chunk: int
    body: chunks.Bytes
    claimed: str | None  # its digest, if the uploader has given one


class _Examined(NamedTuple):
    chunk: int
    digest: str
    stored: chunks.Bytes
    checksum: str  # of the stored bytes
    counts: Counts


class Intake:
    def __init__(self, config: Config, node: Node, database: Database) -> None:
        self._ledger = UploadChunks(database, config)
        self._writer, self._keepers = ChunkWriter(config), Keepers(config, node, Members(database))
        self._reservations, self._counts = Batches(self._reserve), Batches(self._ledger.record)
        self._turns = FairSlots(AT_ONCE + RESERVED)  # so that a small upload passes another user's large one

    async def take(self, upload: Upload, run: Sequence[Sent]) -> None:
        """Returns once the store has all these chunks."""
        examined = await asyncio.to_thread(_examine_all, upload, run)
        if not await self._reservations.add(upload, [(each.chunk, each.digest) for each in examined]):
            raise Refused("not-found", f"upload {upload.id} is complete or deleted, and takes no more chunks")
        stored = await all_of(self._store(upload, each) for each in examined)
        if counted := [each for each in stored if each]:
            await self._counts.add(upload, counted)

    async def _store(self, upload: Upload, examined: _Examined) -> CountedChunk | None:
        """Returns its counts if a worker gives the same. Otherwise the completion has workers settle them."""
        number, digest, stored, checksum, counts = examined
        chunk = Confirm(upload.id, upload.samples, upload.markers, number, digest)
        recount = asyncio.create_task(self._keepers.hand_over(chunk, stored))
        try:
            with on_behalf_of(upload.user):
                async with self._turns.held(None):
                    await self._writer.put(upload.id, digest, stored, checksum)
            return CountedChunk(number, digest, *counts) if await recount == counts else None
        finally:
            recount.cancel()

    async def _reserve(self, upload: Upload, given: list[tuple[int, str]]) -> bool:
        """Two bodies for one number are each charged, so they cannot share a call."""
        while given:
            digests = dict(given)
            if not await self._ledger.reserve(upload, digests, anew=True):
                return False
            given = [(number, digest) for number, digest in given if digests[number] != digest]
        return True


def _examine_all(upload: Upload, run: Sequence[Sent]) -> list[_Examined]:
    """Examines each chunk of a run.

    Once a chunk has turned out not to be worth compressing, the rest of its run are not tried.
    """
    examined, compresses = list[_Examined](), True
    for sent in run:
        size = chunks.chunk_bytes(upload.samples, upload.markers, sent.chunk)
        try:
            examined.append(_examine(sent, size, upload.markers, compresses))
        except BadChunk as error:
            raise Refused("bad-input", f"chunk {sent.chunk:,} {error}") from None
        compresses = len(examined[-1].stored) < size
    return examined


def _examine(sent: Sent, size: int, markers: int, compresses: bool) -> _Examined:
    """A checksum is taken before the hash, so it can only be that of sound bytes."""
    number, body, digest = sent
    stored, checksum = body, checksum_of(body)
    if not digest:
        packed = chunks.unpacked(body, size)
        digest = chunks.digest(packed if packed and len(packed) == size else body)
    chunk, counts = chunk_counts.examine(body, size, markers, digest)
    if compresses and chunk.packed is body:
        stored = chunks.compress(body, markers, chunks.WORTHWHILE_SAVING)
    if stored is not body:
        checksum = checksum_of(stored)
        if not chunks.expand(stored, digest, size):  # it is the only copy
            raise Unavailable(f"chunk {number:,} has changed while a gateway compressed it; send it again")
    return _Examined(number, digest, stored, checksum, counts)
