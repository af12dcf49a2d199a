"""Reading parts of segments from whichever holder answers first, or from the store."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from http import HTTPStatus
from typing import cast

from kinmul.config import MIB, Config
from kinmul.data.chunks import digest
from kinmul.errors import Corrupt, Unavailable
from kinmul.ledger.records.segments import Segments, StoredSegment
from kinmul.net import http, tls
from kinmul.net.policy import Attempt, Declined, Policy
from kinmul.protocol.segments import EMPTY_TILE
from kinmul.store import keys
from kinmul.store.client import Mismatch, Missing, Store

LATE_S = 0.05  # after which the second holder is asked too
SILENT_S = 1.0  # after which the ledger is asked again where the segment lies
LOOK_AGAIN_S = 0.1
PARTS_PER_REQUEST = 64  # to a holder. Their names must fit the request's first line
GAP_BYTES = MIB // 2  # between two parts of an object, which take less time to read than a request does
THREADED_BYTES = MIB // 4  # parts that are larger, on average, are hashed beside the event loop
AT_ONCE = 32  # requests for one reader

Outcome = bytes | Corrupt | Unavailable


class Wanted:
    """One tile of a segment, or all of it."""

    __slots__ = "part", "segment", "tile"

    def __init__(self, segment: StoredSegment, tile: int | None = None) -> None:
        self.segment, self.tile = segment, tile
        self.part = segment.whole if tile is None else segment.part_of(tile)


class Reader:
    """All bytes that it returns have their digest. One call reads one table."""

    def __init__(self, config: Config, segments: Segments, store: Store) -> None:
        self._segments, self._store = segments, store
        self._workers = http.HttpClient(config.secrets.pool_key, tls.pool_context(config))
        # A frozen holder can hold up every read that is under way, and each of those needs a backup.
        self._policy = Policy("holder", min_delay_s=LATE_S, burst=2 * AT_ONCE, in_flight=http.MAX_ASKING)

    async def read(self, wanted: Sequence[Wanted], wait_s: float) -> list[Outcome]:
        """Waits so long for segments that no holder sends: they may be archived or made again meanwhile."""
        deadline, wanted = time.monotonic() + wait_s, list(wanted)
        outcomes = await self.read_once(wanted)
        while late := [at for at, outcome in enumerate(outcomes) if isinstance(outcome, Unavailable)]:
            table_id, names = wanted[0].segment.table_id, [wanted[at].segment.tile for at in late]
            await self._segments.want(table_id, names)
            if time.monotonic() >= deadline:
                break
            latest = {each.tile: each for each in await self._segments.named(table_id, names)}
            if not latest:
                raise Missing("the table was deleted")
            if all(latest[wanted[at].segment.tile] == wanted[at].segment for at in late):
                await asyncio.sleep(LOOK_AGAIN_S)
            again = [Wanted(latest[wanted[at].segment.tile], wanted[at].tile) for at in late]
            for at, each, outcome in zip(late, again, await self.read_once(again), strict=True):
                wanted[at], outcomes[at] = each, outcome
        return outcomes

    async def read_once(self, wanted: Sequence[Wanted]) -> list[Outcome]:
        """Parts that lie in one object, or with the same holders, share a request."""
        outcomes: list[Outcome] = [b"" if each.tile is None else EMPTY_TILE for each in wanted]
        requests = iter(_requests(wanted))

        async def stream() -> None:
            for places in requests:
                some = [wanted[at] for at in places]
                found: Sequence[Outcome]
                try:
                    found = await (self._from_store if some[0].segment.is_archived else self._from_holders)(
                        some
                    )
                except (Corrupt, Unavailable) as error:
                    found = [error] * len(some)
                for at, outcome in zip(places, found, strict=True):
                    outcomes[at] = outcome

        await asyncio.gather(*(stream() for _ in range(min(AT_ONCE, len(wanted)))))
        return outcomes

    async def _from_store(self, wanted: Sequence[Wanted]) -> list[Outcome]:
        """`wanted` are in the order of one object."""
        key = keys.table_tile(*wanted[0].segment.place)
        starts = [each.segment.start + each.part.start for each in wanted]
        data = await self._store.get_range(key, first := starts[0], starts[-1] + wanted[-1].part.size)
        found = await _checked(data, [start - first for start in starts], wanted)
        rotten = Mismatch(f"the store has {key}, but it fails its hash")
        return [rotten if each is None else each for each in found]

    async def _from_holders(self, wanted: Sequence[Wanted]) -> list[Outcome]:
        segment = wanted[0].segment
        names = ",".join(f"{each.segment.digest}.{each.part.start}.{each.part.size}" for each in wanted)

        async def send(attempt: Attempt) -> list[Outcome]:
            reply = await self._workers.request(attempt, "GET", f"/segments/{segment.table_id}/{names}")
            starts = itertools.accumulate((each.part.size for each in wanted[:-1]), initial=0)
            found = await _checked(bytes(reply.body), starts, wanted)
            if reply.status != HTTPStatus.OK or None in found:
                raise Declined("it has no sound copy")
            return cast(list[Outcome], found)

        holders = random.sample(list(segment.holders.values()), len(segment.holders))
        with contextlib.suppress(Unavailable):
            return await self._policy.call(holders, send, timeout_s=SILENT_S + self._policy.hedge_delay_s)
        if not segment.good and (why := await self._segments.why_beyond_repair(segment.table_id)):
            raise Missing(why)
        raise Unavailable(
            f"tile {segment.tile} of job {segment.table_id} is not archived yet, and no worker that holds it "
            "answers; it is not lost, so try again when the workers are up"
        )


def _requests(wanted: Sequence[Wanted]) -> list[list[int]]:
    """The positions of the parts that each request fetches. An empty part needs none."""
    by_source: dict[Hashable, list[int]] = defaultdict(list)
    for at, each in enumerate(wanted):
        if each.part.size:
            segment = each.segment
            by_source[segment.place if segment.is_archived else frozenset(segment.holders)].append(at)
    requests = []
    for source, places in by_source.items():
        if isinstance(source, tuple):
            requests += _near_each_other(wanted, places)
        else:
            requests += [
                places[at : at + PARTS_PER_REQUEST] for at in range(0, len(places), PARTS_PER_REQUEST)
            ]
    return requests


def _near_each_other(wanted: Sequence[Wanted], places: list[int]) -> list[list[int]]:
    runs, end = list[list[int]](), -math.inf
    for start, at in sorted((wanted[at].segment.start + wanted[at].part.start, at) for at in places):
        if start > end + GAP_BYTES:
            runs.append([])
        runs[-1].append(at)
        end = start + wanted[at].part.size
    return runs


async def _checked(data: bytes, starts: Iterable[int], wanted: Sequence[Wanted]) -> list[bytes | None]:
    """The parts that begin there, and None for each that lacks its digest."""

    def check() -> list[bytes | None]:
        parts = zip(starts, (each.part for each in wanted), strict=True)
        found = ((data[start : start + part.size], part.digest) for start, part in parts)
        return [each if digest(each) == wanted_digest else None for each, wanted_digest in found]

    return await asyncio.to_thread(check) if len(data) > THREADED_BYTES * len(wanted) else check()
