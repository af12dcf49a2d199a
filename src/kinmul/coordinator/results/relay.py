"""Fetching a tile from its holder: for a reader while the store is full, or if it cannot reach the store."""

import contextlib
from collections.abc import Sequence

import msgspec

from kinmul.data.chunks import digest
from kinmul.engine.client import Engine
from kinmul.errors import Corrupt, KinmulError, Refused, Unavailable
from kinmul.ledger.records.archive import UnarchivedTile
from kinmul.net.policy import Attempt, Declined, Policy
from kinmul.pool.sessions import Pool
from kinmul.protocol.tiles import Copied, ReadPart
from kinmul.store import keys
from kinmul.store.client import Store

PART_BYTES = 96_000  # Ray would put an answer of over 100 KiB into its object store
AT_ONCE = 4  # tiles, so that the driver has time for the calls of running jobs
LATE_S, DEADLINE_S = 0.5, 8.0


class Relay:
    def __init__(self, pool: Pool, engine: Engine) -> None:
        self._pool, self._engine = pool, engine
        self._policy = Policy("holder of the tile", min_delay_s=LATE_S, in_flight=AT_ONCE)

    async def read(self, tile: UnarchivedTile) -> bytes:
        """Bytes that have the tile's digest, or else `Unavailable`."""

        async def send(attempt: Attempt) -> bytes:
            parts = []
            try:
                actor = self._pool.sessions[attempt.endpoint].member.actor
                for start in range(0, tile.size_bytes, PART_BYTES):
                    request = msgspec.msgpack.encode(ReadPart(tile.table_id, tile.digest, start, PART_BYTES))
                    parts.append(await self._engine.call(actor, "read", request))
                    attempt.progress(postpone_backup=True)
            except (KeyError, KinmulError) as error:
                raise Declined(repr(error)) from error
            if digest(data := b"".join(parts)) != tile.digest:
                raise Declined("it has no sound copy")
            return data

        return await self._policy.call(tile.holders, send, timeout_s=DEADLINE_S)

    async def copy(self, tiles: Sequence[UnarchivedTile], store: Store) -> Copied:
        """Does what a holder would. A tile is lacking if no holder sends it, and the store has it not."""
        stored: list[int] = []
        lacking: list[int] = []
        no_room = unavailable = ""
        try:
            for position, tile in enumerate(tiles):
                (stored if await self._copy(tile, store) else lacking).append(position)
        except Refused as refusal:
            no_room = str(refusal)
        except KinmulError as error:
            unavailable = str(error)
        return Copied(tuple(stored), tuple(lacking), no_room, unavailable)

    async def _copy(self, tile: UnarchivedTile, store: Store) -> bool:
        key = keys.table_tile(tile.table_id, tile.digest)
        stored = await store.has(key)  # it waits out the store's outage, which says nothing about the holders
        data = None
        if any(session.answering for session in self._pool.sessions.values()):
            with contextlib.suppress(Unavailable):
                data = await self.read(tile)
        elif not stored:
            return False
        if data is None:
            try:
                data = await store.get_checked(key, tile.digest)
            except Corrupt:
                return False
        await store.put(key, data, check=True)
        return True
