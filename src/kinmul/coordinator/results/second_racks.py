"""Has a segment that lies in one rack copied to another, while the store does not take it.

A job never waits for a checker in another rack, since that one may have stalled. It waits for the archive
instead, and this lets it end while the store is away.
"""

import asyncio
import logging
import random

import msgspec

from kinmul.engine.client import Engine
from kinmul.errors import KinmulError
from kinmul.ledger.records.archive import Archive, UnarchivedTile
from kinmul.planning.topology import rack_of
from kinmul.pool.sessions import Pool
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import Hold

AT_ONCE = 4  # a worker holds each segment in memory meanwhile
HOLD_S = 30.0  # beyond a call's usual time. The largest segment then needs under 2 MB/s

log = logging.getLogger(__name__)


async def spread(archive: Archive, pool: Pool, engine: Engine) -> None:
    """One round. What fails is tried in the next, most likely with another worker."""
    live = {name: session.member for name, session in pool.sessions.items() if session.live}
    if len(set(map(rack_of, live.values()))) < 2:
        return
    waiting = iter(await archive.in_one_rack(live))

    async def copy_some() -> None:
        for tile in waiting:
            holder = live[random.choice([name for name in tile.holders if name in live])]
            if others := [each for each in live.values() if _outlasts(each, holder)]:
                await _copy(archive, engine, tile, holder, random.choice(others))

    await asyncio.gather(*(copy_some() for _ in range(AT_ONCE)))


def _outlasts(worker: Member, holder: Member) -> bool:
    return rack_of(worker) != rack_of(holder) and worker.machine != holder.machine


async def _copy(archive: Archive, engine: Engine, tile: UnarchivedTile, holder: Member, to: Member) -> None:
    request = Hold(tile.table_id, tile.digest, tile.size_bytes, holder.address)
    try:
        await engine.call(to.actor, "hold", msgspec.msgpack.encode(request), HOLD_S)
        await archive.add_holder(tile, to.name)
    except KinmulError as error:
        log.info("%s could not take a copy of a segment: %s", to.name, error)
