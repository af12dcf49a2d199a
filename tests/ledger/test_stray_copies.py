"""A worker that lacks room drops the copies that the ledger will never count on, and no others."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.tending import Tender
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.data.chunks import digest
from kinmul.ledger.records.ownership import JobProgress
from kinmul.protocol.tasks import Address, Hold
from kinmul.worker.segments.holding import take_copy
from kinmul.worker.segments.tile_files import TileFiles
from tests.ledger.desk import verified

DATA = [bytes([tile]) * 100 for tile in range(4)]
IN_ONE_RACK = [replace(verified(tile, digest(DATA[tile])), holders=("maker",)) for tile in range(4)]
COPIED = [replace(each, holders=("maker", "checker")) for each in IN_ONE_RACK]


class Taker:
    """The worker in the other rack, with the job's owner. Three copies take over half of its room."""

    def __init__(self, folder, ledger, claim):
        self.files, self.ledger = TileFiles(folder / "node/worker/tiles", 500), ledger
        self.session = Mock(releases=[], holdings=())
        self.session.member.name = "checker"
        self.own(claim)

    def own(self, claim):
        pool = Mock(sessions={"checker": self.session})
        self.claim, self.owner = claim, OwnedJob(claim, pool, self.ledger, Watchdog())
        self.tender = Tender(pool)
        self.tender._started.add(self.owner)

    async def take(self, *tiles):
        for data in (DATA[tile] for tile in tiles):
            hold = Hold(self.claim.table_id, digest(data), len(data), Address("maker", "127.0.0.1", 0))
            await take_copy(self.files, Mock(segment=AsyncMock(return_value=data)), hold)

    async def commit(self, segments, *, finished=False):
        job = self.claim.job_id, self.claim.epoch
        await self.ledger.ownership.commit(*job, segments, JobProgress(), finished=finished)

    async def report(self):
        self.session.holdings = self.files.holdings()
        await self.tender._release_leftovers()

    def obey(self):
        """Returns the tiles that it still has."""
        while self.session.releases:
            self.files.release(self.session.releases.pop())
        return [
            tile for tile, data in enumerate(DATA) if self.files.size_of(self.claim.table_id, digest(data))
        ]

    async def swept(self):
        await self.report()
        return self.obey()


@pytest.fixture
async def taker(desk, ledger, tmp_path):
    await desk.job()
    [claim] = await desk.claim(lease_s=0)
    return Taker(tmp_path, ledger, claim)


@pytest.mark.parametrize("archived", [False, True])
async def test_a_copy_that_came_after_its_commit_goes(desk, taker, archived):
    await taker.commit(IN_ONE_RACK[:2])
    if archived:
        await desk.archive()
    await taker.take(0, 1, 2)
    await taker.commit(COPIED[2:3])
    assert await taker.swept() == [2]


async def test_a_copy_stays_until_its_commit_has_decided(taker):
    taker.owner._verified += IN_ONE_RACK[:3]
    await taker.take(0, 1, 2)
    assert await taker.swept() == [0, 1, 2]
    await taker.commit([COPIED[0], *IN_ONE_RACK[1:3]])
    taker.owner._verified.clear()
    assert await taker.swept() == [0]


async def test_the_copies_that_a_dead_owner_did_not_commit_go(desk, taker):
    await taker.take(0, 1, 2)
    await taker.commit(COPIED[:1])
    taker.own(*await desk.claim("two"))
    assert await taker.swept() == [0]


async def test_a_late_release_spares_what_was_copied_since_even_if_it_has_the_same_bytes(taker):
    await taker.take(0, 1, 2)
    await taker.report()
    await taker.take(2, 3)
    assert taker.obey() == [2, 3]


async def test_a_worker_with_room_costs_its_owner_nothing(taker):
    await taker.take(0, 1)
    await taker.report()
    assert not taker.session.releases


async def test_an_owner_whose_claim_was_lost_drops_nothing(taker):
    await taker.take(0, 1, 2)
    taker.own(replace(taker.claim, owner="one that had this epoch before"))
    assert await taker.swept() == [0, 1, 2]


async def test_an_archivers_copy_is_kept_until_the_ledger_would_refuse_it(desk, ledger, taker):
    await taker.commit(IN_ONE_RACK, finished=True)
    tiles = sorted(await ledger.archive.in_one_rack(["maker"]), key=lambda each: each.tile)
    await taker.take(0, 1, 2)
    assert await taker.swept() == [0, 1, 2], "an owner may linger after its last commit"
    await ledger.archive.add_holder(tiles[0], "checker")
    await ledger.tables.reopen_unarchived(taker.claim.job_id, tiles[3:])
    taker.own(*await desk.claim("two"))
    assert await taker.swept() == [0]
    await ledger.archive.add_holder(tiles[1], "checker")
    assert (await ledger.archive.on_holders(taker.claim.job_id))[1][1] == ["maker"]
