"""Having two machines find the large entries of a stored table, each by itself.

An answer counts only if both give the same bytes. For any other tile the reader is told to fetch the tile
and look for itself, so a machine that is wrong, slow or away costs only a download.
"""

import asyncio
from collections import defaultdict
from collections.abc import Mapping, Sequence

import msgspec

from kinmul.engine.client import Engine
from kinmul.errors import KinmulError
from kinmul.ledger.records.segments import StoredSegment
from kinmul.net.policy import Declined, Policy
from kinmul.planning.plan import Plan
from kinmul.pool.agreement import Call, Jury, Question
from kinmul.pool.sessions import Pool
from kinmul.protocol.tiles import Select, TileAt

TILES_PER_CALL = 4
LATE_S = 0.5
DEADLINE_S = 8.0

Found = tuple[bytes | None, ...]

_decode_answer = msgspec.msgpack.Decoder(Found).decode


class Selector:
    def __init__(self, pool: Pool, engine: Engine) -> None:
        self._jury = Jury(pool, engine, None, LATE_S / 5)  # one that differs may only lack a tile
        self._policy = Policy("worker", min_delay_s=LATE_S, burst=8, in_flight=64)

    async def select(
        self, plan: Plan, tiles: Mapping[int, StoredSegment], minimum: int, *, receipts: bool = False
    ) -> dict[int, bytes | None]:
        """By tile, the stored form of its entries of at least `minimum`, or None."""
        by_holders = defaultdict(list)
        for tile, segment in tiles.items():
            by_holders[tuple(segment.holders)].append((tile, segment))
        found = await asyncio.gather(
            *(
                self._agreed(plan, dict(some[start : start + TILES_PER_CALL]), holders, minimum, receipts)
                for holders, some in by_holders.items()
                for start in range(0, len(some), TILES_PER_CALL)
            )
        )
        return {tile: data for answers in found for tile, data in answers.items()}

    async def _agreed(
        self,
        plan: Plan,
        tiles: dict[int, StoredSegment],
        holders: Sequence[str],
        minimum: int,
        receipts: bool,
    ) -> dict[int, bytes | None]:
        places = []
        for tile, segment in tiles.items():
            rows, columns = ((side.start, side.stop) for side in plan.samples_of(tile))
            start, size, digest = segment.parts[tile]
            files = (segment.digest, start), (segment.object, segment.start + start)
            places.append(TileAt(digest, rows, columns, size, *files, segment.source or ""))
        request = Select(segment.table_id, plan.tile_shape, plan.markers, minimum, tuple(places), receipts)

        async def read(reply: bytes) -> Found:
            try:
                return _decode_answer(reply)
            except msgspec.DecodeError as error:
                raise Declined(repr(error)) from error

        call = Call("select", request, read, self._policy, DEADLINE_S)
        question = Question(f"table {request.table}", lambda _: call, preferred=holders, both_at_once=True)
        try:
            return dict(zip(tiles, await self._jury.agreed(question), strict=True))
        except KinmulError:
            return dict.fromkeys(tiles)
