"""Reading a tile from its holder, so that a done table stays readable while the store is full."""

import msgspec

from kinmul.coordinator.pool import Pool
from kinmul.engine.client import Engine
from kinmul.errors import KinmulError
from kinmul.genotypes.chunks import digest
from kinmul.ledger.archive import UnarchivedTile
from kinmul.net.policy import Attempt, Declined, Policy
from kinmul.protocol.tiles import ReadPart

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
