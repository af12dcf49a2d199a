"""An upload's way in. Each chunk is hashed and counted here, stored under its digest, and given to a worker.

The uploader names no key, so nothing that is sent later can take a chunk's place. The ledger is told twice:
before the write, since a chunk that replaces another takes more room, and after it, with the counts.
"""

import asyncio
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
from kinmul.protocol.tasks import Confirm
from kinmul.store.client import checksum_of
from kinmul.store.input_chunks import AT_ONCE, ChunkWriter


class _Examined(NamedTuple):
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

    async def take(self, upload: Upload, number: int, body: chunks.Bytes, claimed: str | None) -> None:
        """Returns once the store has the chunk. `claimed` is its digest, if the uploader has given one."""
        try:
            digest, stored, checksum, counts = await asyncio.to_thread(
                _examine, upload, number, body, claimed
            )
        except BadChunk as error:
            raise Refused("bad-input", f"chunk {number:,} {error}") from None
        if not await self._reservations.add(upload, (number, digest)):
            raise Refused("not-found", f"upload {upload.id} is complete or deleted, and takes no more chunks")
        chunk = Confirm(upload.id, upload.samples, upload.markers, number, digest)
        recount = asyncio.create_task(self._keepers.hand_over(chunk, stored))
        try:
            with on_behalf_of(upload.user):
                async with self._turns.held(None):
                    await self._writer.put(upload.id, digest, stored, checksum)
            if await recount == counts:  # otherwise workers settle it, and quarantine one that is outvoted
                await self._counts.add(upload, CountedChunk(number, digest, *counts))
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


def _examine(upload: Upload, number: int, body: chunks.Bytes, claimed: str | None) -> _Examined:
    """The checksum is taken before the hash, so it can only be that of sound bytes."""
    size, checksum = chunks.chunk_bytes(upload.samples, upload.markers, number), checksum_of(body)
    if not (digest := claimed):
        packed = chunks.unpacked(body, size)
        digest = chunks.digest(packed if packed and len(packed) == size else body)
    chunk, counts = chunk_counts.examine(body, size, upload.markers, digest)
    if chunk.packed is body:
        stored = chunks.compress(body, upload.markers, chunks.WORTHWHILE_SAVING)
        if stored is not body:
            checksum = checksum_of(stored)
            if not chunks.expand(stored, digest, size):  # it is the only copy
                raise Unavailable(
                    f"chunk {number:,} has changed while a gateway compressed it; send it again"
                )
            return _Examined(digest, stored, checksum, counts)
    return _Examined(digest, body, checksum, counts)
