"""An archived tile leaves its holder in the end, also one that was silent at the time."""

import asyncio
from unittest.mock import MagicMock, Mock

import msgspec

from kinmul.coordinator.results.archiver import Archiver
from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.ledger.records.archive import UnarchivedTile
from kinmul.pool.sessions import Pool
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import PROTOCOL, Assignment, Report
from kinmul.protocol.tiles import Release
from kinmul.worker.segments.tile_files import TileFiles

DATA = b"a tile"


async def test_a_release_reaches_a_holder_that_was_silent_and_whose_first_calls_fail(tmp_path):
    async def call(actor, method, payload, hold_s):
        calls.append(payload)
        if len(calls) < 3:
            raise Unavailable("it is paused")
        for release in msgspec.msgpack.decode(payload, type=Assignment).releases:
            files.release(release)
        await asyncio.sleep(0.01)
        return msgspec.msgpack.encode(Report())

    files, calls, pool = TileFiles(tmp_path, 1000), [], Pool("one", Mock(call=call), 1e8)
    await files.put("job", digest(DATA), DATA, (1, 7))
    blank = {field.name: field.type() for field in msgspec.structs.fields(Member) if field.required}
    pool.set_members([Member(**blank | {"name": "w", "protocol": PROTOCOL})])
    archiver = Archiver(MagicMock(), Mock(), Mock(), pool, Mock(), Mock(), Mock())
    archiver._release_tiles([UnarchivedTile("job", 0, 1, digest(DATA), len(DATA), ("w",))])
    while len(calls) < 4:
        pool.tick()
        await asyncio.sleep(0.02)
    pool.set_members([])
    assert not files.size


async def test_a_late_release_spares_the_same_bytes_of_a_repair(tmp_path):
    files = TileFiles(tmp_path, 1000)
    for epoch in (1, 3):
        await files.put("job", digest(DATA), DATA, (epoch, 7))
    files.release(Release("job", (digest(DATA),), epoch=1))
    assert await files.get("job", digest(DATA)) == DATA
    files.release(Release("job", epoch=4, keep=(digest(DATA),)))
    files.release(Release("job", (digest(DATA),), epoch=3))
    assert not files.size
