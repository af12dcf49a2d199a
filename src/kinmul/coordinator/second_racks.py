"""Has a checked segment that lies in one rack copied to another. See journal/checks-and-copies.md.

A job's owner does so before it commits the segment. If that fails, the job waits for the archive, and an
archiver that gets nowhere tries again. So a job ends also while the store is away.
A copy that comes too late is still written, and `OwnedJob.release_leftovers` clears it away.
"""

import asyncio
import logging
import random
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import cache

import msgspec

from kinmul.errors import KinmulError
from kinmul.ledger.records.archive import Archive
from kinmul.planning.topology import rack_of
from kinmul.pool.sessions import Pool
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import Hold
from kinmul.protocol.tiles import VerifiedTile

AT_ONCE = 4  # for each worker, which holds each segment in memory meanwhile
HOLD_S = 30.0  # beyond a call's usual time. The largest segment then needs under 2 MB/s
# A commit waits for its copies only about as long as the archive would take. None begins after the first of
# these, and each has as long again, with the time that its bytes take at the second.
PATIENCE_S, SLOWEST_BYTES_S = 0.5, 20e6

log = logging.getLogger(__name__)


async def with_copies(pool: Pool, table_id: str, segments: Sequence[VerifiedTile]) -> list[VerifiedTile]:
    """Returns the segments, with a further holder for each that lay in one rack and was copied in time."""
    done, last_start = list(segments), time.monotonic() + PATIENCE_S
    turns = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(AT_ONCE))
    takers = cache(lambda holder: _takers(pool, pool.sessions[holder].member, only_well=True))

    async def copy(place: int, holder: Member, to: Member) -> None:
        segment = segments[place]
        request = Hold(table_id, segment.digest, segment.size, holder.address)
        async with turns[to.name]:
            patience_s = PATIENCE_S + segment.size / SLOWEST_BYTES_S
            if time.monotonic() < last_start and await _copy(pool, request, to, patience_s):
                done[place] = msgspec.structs.replace(segment, holders=(*segment.holders, to.name))

    copies = []
    for place, segment in enumerate(segments):
        holders = [pool.sessions[name] for name in segment.holders if name in pool.sessions]
        if segment.size and len({rack_of(each.member) for each in holders}) == 1:
            holder = max(reversed(holders), key=lambda each: each.answering).member
            if others := takers(holder.name):
                copies.append(copy(place, holder, random.choice(others)))
    await asyncio.gather(*copies)
    return done


async def spread(archive: Archive, pool: Pool) -> None:
    """Copies some committed segments. What fails is tried the next time, most likely with another worker."""
    live = {name: session.member for name, session in pool.sessions.items() if session.live}
    if len(set(map(rack_of, live.values()))) < 2:
        return
    waiting = iter(await archive.in_one_rack(live))

    async def copy_some() -> None:
        for tile in waiting:
            holder = live[random.choice([name for name in tile.holders if name in live])]
            request = Hold(tile.table_id, tile.digest, tile.size_bytes, holder.address)
            if others := _takers(pool, holder, only_well=False):
                to = random.choice(others)
                if await _copy(pool, request, to, HOLD_S):
                    await archive.add_holder(tile, to.name)

    await asyncio.gather(*(copy_some() for _ in range(AT_ONCE)))


def _takers(pool: Pool, holder: Member, *, only_well: bool) -> list[Member]:
    """Returns the live workers whose copy would outlast this holder's rack."""
    cramped = (name for name, each in pool.sessions.items() if each.lacks_room)
    unwell = {*pool.health.unwell(time.monotonic()), *cramped} if only_well else set()
    live = (each.member for name, each in pool.sessions.items() if each.live and name not in unwell)
    return [each for each in live if rack_of(each) != rack_of(holder) and each.machine != holder.machine]


async def _copy(pool: Pool, request: Hold, to: Member, patience_s: float) -> bool:
    """Returns whether that worker has synced the segment."""
    try:
        async with asyncio.timeout(patience_s):
            await pool.engine.call(to.actor, "hold", msgspec.msgpack.encode(request), HOLD_S)
    except (KinmulError, TimeoutError) as error:
        log.info("%s has not taken a copy of a segment: %r", to.name, error)
        return False
    return True
