"""Having two machines find the large entries of a stored table, each by itself.

An answer counts only if both give the same bytes. For any other tile the reader is told to fetch the tile
and look for itself, so a machine that is wrong, slow or away costs only a download.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import count

import msgspec

from kinmul.engine.client import Engine
from kinmul.errors import KinmulError, Unavailable
from kinmul.ledger.records.segments import StoredSegment
from kinmul.net.policy import Attempt, Declined, Policy
from kinmul.planning.plan import Plan
from kinmul.pool.sessions import Pool
from kinmul.protocol.tiles import Select, TileAt

log = logging.getLogger(__name__)

TILES_PER_CALL = 4
CANDIDATES = 3  # workers that may be asked for each of the two answers
LATE_S = 0.5
DEADLINE_S = 8.0

_decode_answer = msgspec.msgpack.Decoder(list[bytes | None]).decode


class Selector:
    def __init__(self, pool: Pool, engine: Engine) -> None:
        self._pool, self._engine = pool, engine
        self._policy = Policy("worker", min_delay_s=LATE_S, burst=8, in_flight=64)
        self._turns = count()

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
            places.append(TileAt(digest, rows, columns, size, *files))
        request = Select(segment.table_id, plan.tile_shape, plan.markers, minimum, tuple(places), receipts)
        sides = self._two_sides(holders)
        answers = await asyncio.gather(*(self._ask(side if all(sides) else [], request) for side in sides))
        agreed = {}
        for tile, first, second in zip(tiles, *answers, strict=True):
            if first and second and first != second:
                log.warning(
                    "one of %s and one of %s disagree on tile %d",
                    *sides,
                    tile,
                    extra={"job": request.table},
                )
            agreed[tile] = first if first == second else None
        return agreed

    def _two_sides(self, holders: Sequence[str]) -> tuple[list[str], list[str]]:
        """Two lists of workers with no machine in common. The holders come first, then others in rotation.

        On a pool of one machine, each worker stands for a machine.
        """
        sessions = self._pool.sessions
        one_machine = len(self._pool.machines) == 1
        live = [name for name, session in sessions.items() if session.live]
        turn = 2 * next(self._turns) % max(1, len(live))
        # Nobody else has a tile that is not archived, so a holder is asked even if it has just been silent.
        holders = [name for name in holders if name in sessions and sessions[name].member.quarantined is None]
        by_machine: dict[str, str] = {}
        for name in [*holders, *live[turn:], *live[:turn]]:
            by_machine.setdefault(name if one_machine else sessions[name].member.machine, name)
        chosen = list(by_machine.values())[: 2 * CANDIDATES]
        return chosen[::2], chosen[1::2]

    async def _ask(self, workers: list[str], request: Select) -> list[bytes | None]:
        async def send(attempt: Attempt) -> list[bytes | None]:
            try:
                actor = self._pool.sessions[attempt.endpoint].member.actor
                return _decode_answer(
                    await self._engine.call(actor, "select", msgspec.msgpack.encode(request))
                )
            except (KeyError, KinmulError, msgspec.DecodeError) as error:
                raise Declined(repr(error)) from error

        try:
            return await self._policy.call(workers, send, timeout_s=DEADLINE_S)
        except Unavailable:
            return [None] * len(request.tiles)
