"""What the ledger promises about tiles that lie only on workers."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.ledger import Ledger
from kinmul.ledger.records import archive
from kinmul.ledger.records.archive import UnarchivedTile
from kinmul.ledger.records.ownership import Fenced, JobProgress
from kinmul.protocol.tiles import Release
from tests.ledger.desk import TILES, Desk, job_request


async def backlog(ledger: Ledger) -> list[UnarchivedTile]:
    return [tile for table in await ledger.archive.backlog({}) for tile in table.tiles]


async def counts(ledger: Ledger, job_id: str) -> tuple[str, int, int]:
    job = await ledger.jobs.get("ann", job_id)
    return job.state, job.tiles_committed, job.tiles_unarchived


@pytest.mark.parametrize(
    ("holders", "setting"),
    [(("maker", "neighbour"), False), (("maker", "forgotten"), False), (("maker", "checker"), True)],
    ids=["one machine", "a holder has left", "wait_for_archive"],
)
async def test_a_job_waits_for_the_archive_without_an_owner(desk: Desk, holders: tuple, setting: bool):
    ledger, job = desk.open(wait_for_archive=setting), await desk.job()
    [claim] = await desk.claim()
    tiles = [*TILES[:3], replace(TILES[3], holders=holders)]
    for _ in range(2):
        await ledger.ownership.commit(job.id, claim.epoch, tiles, JobProgress(), finished=True)
    assert await desk.claim() == []
    waiting = await backlog(ledger)
    await ledger.archive.archived(waiting[:3])
    assert await counts(ledger, job.id) == ("running", 4, 1)
    assert await ledger.tables.get("ann", job.id) is None
    for _ in range(2):
        await ledger.archive.archived(waiting)
    assert await counts(ledger, job.id) == ("done", 4, 0)


async def test_only_a_copy_of_that_very_segment_in_another_rack_ends_the_wait(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [claim] = await desk.claim()
    tiles = [*TILES[:3], replace(TILES[3], holders=("maker",))]
    await ledger.ownership.commit(job.id, claim.epoch, tiles, JobProgress(), finished=True)
    assert await ledger.archive.in_one_rack(["checker"]) == []
    [tile] = await ledger.archive.in_one_rack(["maker", "checker"])
    for other in {"epoch": tile.epoch + 1}, {"digest": "0" * 64}, {"ledger": "restored"}, {"tile": 2}:
        await ledger.archive.add_holder(replace(tile, **other), "checker")
    for _ in range(2):
        await ledger.archive.add_holder(tile, "neighbour")
    assert await counts(ledger, job.id) == ("running", 4, 4)
    await ledger.archive.add_holder(tile, "checker")
    assert await counts(ledger, job.id) == ("done", 4, 4)
    assert (await backlog(ledger))[3].holders == ("maker", "neighbour", "checker")


async def test_tiles_are_counted_once_however_often_they_are_committed(desk: Desk, ledger: Ledger):
    job = await desk.job()
    tiles = [replace(TILES[0], decoded=True), replace(TILES[1], decoded=True, repeated=True), TILES[2]]
    for _ in range(2):
        [claim] = await desk.claim(lease_s=0)
        await ledger.ownership.commit(job.id, claim.epoch, tiles * 2, JobProgress(), finished=False)
        await ledger.tables.reopen_unarchived(job.id, (await backlog(ledger))[:1])
    record = await ledger.jobs.get("ann", job.id)
    assert (record.tiles_total, record.tiles_decoded, record.tiles_repeated) == (4, 2, 1)
    assert await counts(ledger, job.id) == ("running", 3, 3)
    assert await ledger.archive.size_bytes() == 300


async def test_a_running_job_is_not_done_without_a_tile_that_was_lost_meanwhile(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [old] = await desk.claim()
    await ledger.ownership.commit(job.id, old.epoch, TILES[:2], JobProgress(), finished=False)
    await ledger.tables.reopen_unarchived(job.id, (await backlog(ledger))[:1])
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job.id, old.epoch, TILES[2:], JobProgress(), finished=True)
    [new] = await desk.claim()
    assert set(new.done) == {1}


async def test_a_recomputed_tile_may_differ_in_its_bytes_but_not_in_its_entries(desk: Desk, ledger: Ledger):
    job_id = await desk.done()
    await ledger.tables.reopen_unarchived(job_id, (await backlog(ledger))[:2])
    [claim] = await desk.claim()
    tiles = [replace(TILES[0], digest="e" * 64), replace(TILES[1], digest="f" * 64, entries_hash="other")]
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job_id, claim.epoch, tiles, JobProgress(), finished=True)
    placed = await ledger.tables.locate("ann", job_id, [0, 1])
    assert (placed[0].good, placed[0].digest) == (True, "e" * 64)
    assert (placed[1].good, placed[1].digest) == (False, TILES[1].digest)
    assert "tile 1 was lost" in (await ledger.jobs.get("ann", job_id)).error


async def test_late_news_of_an_earlier_copy_changes_nothing(desk: Desk, ledger: Ledger):
    job_id = await desk.done()
    earlier = await backlog(ledger)
    await ledger.tables.reopen_unarchived(job_id, earlier)
    [claim] = await desk.claim()
    await ledger.ownership.commit(job_id, claim.epoch, TILES, JobProgress(), finished=True)
    await ledger.archive.archived(earlier)
    await ledger.tables.reopen_unarchived(job_id, earlier)
    assert await counts(ledger, job_id) == ("done", 4, 4)
    assert await desk.claim() == []


async def test_a_holder_that_returns_saves_a_tile_whose_repair_has_failed(desk: Desk, ledger: Ledger):
    job_id = await desk.done()
    await ledger.tables.reopen_unarchived(job_id, await backlog(ledger))
    [claim] = await desk.claim()
    await ledger.ownership.fail(job_id, claim.epoch, "too few workers")
    assert await ledger.archive.needed([job_id]) == {job_id}
    await desk.archive()
    assert (await ledger.tables.locate("ann", job_id, [0]))[0].good
    assert (await ledger.jobs.get("ann", job_id)).error is None


async def test_a_reused_table_keeps_its_inputs_when_all_else_is_deleted(desk: Desk, ledger: Ledger):
    first, second = await desk.cohort(), await desk.cohort()
    original = await desk.done(first)
    reused = await ledger.jobs.reuse(job_request(second), original)
    assert reused.tiles_unarchived == 4
    await ledger.jobs.delete("ann", original)
    for cohort in (first, second):
        await ledger.cohorts.delete("ann", cohort.id)
    assert not {f"cohorts/{first.id}", f"tables/{original}"} & await desk.tombstones()

    await ledger.tables.reopen_unarchived(original, await backlog(ledger))
    [claim] = await desk.claim()
    assert claim.plan.a == first
    await ledger.ownership.commit(original, claim.epoch, TILES, JobProgress(), finished=True)
    assert f"cohorts/{first.id}" not in await desk.tombstones()
    await desk.archive()
    assert f"cohorts/{first.id}" in await desk.tombstones()


@pytest.mark.parametrize("ending", ["cancel", "delete"])
async def test_a_table_that_nobody_will_read_leaves_the_backlog(desk: Desk, ledger: Ledger, ending: str):
    cohort = await desk.cohort()
    job = await desk.job(cohort)
    [claim] = await desk.claim()
    await ledger.ownership.commit(job.id, claim.epoch, TILES, JobProgress(), finished=ending == "delete")
    await getattr(ledger.jobs, ending)("ann", job.id)
    assert (await ledger.archive.needed([job.id]), await backlog(ledger)) == (set(), [])
    await ledger.cohorts.delete("ann", cohort.id)
    assert f"cohorts/{cohort.id}" in await desk.tombstones()
    assert desk.server.sql("SELECT count(*) FROM unarchived_segments") == [0]


async def test_the_scrubber_leaves_tiles_alone_until_they_are_archived(desk: Desk, ledger: Ledger):
    await desk.done()
    assert await ledger.tables.next_to_scrub(0) is None
    await desk.archive()
    assert await ledger.tables.next_to_scrub(0)


async def test_new_jobs_wait_while_the_backlog_is_over_its_limit_but_repairs_do_not(desk: Desk):
    ledger, first = desk.open(archive_backlog_bytes=399), await desk.done()
    second = await desk.job()
    assert await desk.claim(through=ledger) == []
    waiting = await backlog(ledger)
    await ledger.tables.reopen_unarchived(first, waiting[:1])
    assert [claim.job_id for claim in await desk.claim(through=ledger)] == [first]
    await ledger.archive.archived(waiting[3:])
    assert [claim.job_id for claim in await desk.claim(through=ledger)] == [second.id]


async def test_an_upload_is_noticed_while_it_is_under_way(desk: Desk, ledger: Ledger):
    await ledger.cohorts.begin("ann", "key", 1, 1, 1)
    for age, noticed in (("-1 h", True), ("1 h", False)):
        desk.server.sql(f"UPDATE cohorts SET touched_at = now() - interval '{age}'")
        assert await ledger.archive.is_anyone_uploading() is noticed


async def test_a_new_owner_releases_the_tiles_that_it_has_told_their_holders_to_keep(
    desk: Desk, ledger: Ledger
):
    job, holder = await desk.job(), Mock(releases=[], holdings=())
    holder.member.name, [claim] = "maker", await desk.claim()
    await ledger.ownership.commit(job.id, claim.epoch, TILES[:1], JobProgress(), finished=False)
    owner = OwnedJob(claim, Mock(sessions={"maker": holder}), ledger, Watchdog())
    await owner.release_leftovers([holder])
    assert holder.releases.pop().keep == (TILES[0].digest,)
    await ledger.archive.archived(await backlog(ledger))
    await owner.release_archived()
    assert holder.releases == [Release(job.id, (TILES[0].digest,), epoch=claim.epoch)]


async def test_an_owner_releases_the_tiles_that_another_coordinator_has_archived(desk: Desk, ledger: Ledger):
    """That one may have died before it could tell their holders."""
    job, sessions = await desk.job(), {name: Mock(releases=[]) for name in ("maker", "checker")}
    [claim] = await desk.claim()
    owner = OwnedJob(claim, Mock(sessions=sessions), ledger, Watchdog())
    owner._verified += TILES[:3]
    await owner._commit(with_timeline=False)
    await ledger.archive.archived((await backlog(ledger))[1:2])
    for _ in range(2):
        await owner.release_archived()
        for session in sessions.values():
            assert session.releases == [Release(job.id, (TILES[1].digest,), epoch=claim.epoch)]


@pytest.mark.parametrize("is_large", [True, False])
async def test_a_large_table_may_rest_while_it_is_computed_or_read(
    desk: Desk, ledger: Ledger, is_large: bool
):
    async def may_rest(**news) -> bool:
        [table] = await ledger.archive.backlog({}, **news)
        return table.may_rest

    job = await desk.job()
    [claim] = await desk.claim()
    tiles = [replace(tile, size=archive.RESTS_BEYOND_BYTES // (2 if is_large else 4)) for tile in TILES]
    await ledger.ownership.commit(job.id, claim.epoch, tiles[:3], JobProgress(), finished=False)
    assert await may_rest() == is_large
    await ledger.ownership.commit(job.id, claim.epoch, tiles, JobProgress(), finished=True)
    desk.server.sql("UPDATE jobs SET ended_at = now() - interval '1 minute'")
    assert not await may_rest()
    assert await may_rest(read=[job.id]) == is_large
    desk.server.sql("UPDATE archive_leases SET read_until = now()")
    assert not await may_rest()
    await ledger.archive.refused(job.id, "the store is full")
    assert not await may_rest(read=[job.id])


async def test_a_table_does_not_rest_once_its_cohort_is_deleted(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [claim] = await desk.claim()
    tile = replace(TILES[0], size=2 * archive.RESTS_BEYOND_BYTES)
    await ledger.ownership.commit(job.id, claim.epoch, [tile], JobProgress(), finished=False)
    assert [table.may_rest for table in await ledger.archive.backlog({})] == [True]
    assert await ledger.cohorts.delete("ann", job.a)
    assert [table.may_rest for table in await ledger.archive.backlog({})] == [False]


async def test_the_archiver_learns_of_a_reader_at_another_coordinator_and_of_a_drain(
    desk: Desk, ledger: Ledger
):
    job_id = await desk.done()
    await ledger.archive.backlog({}, archiver="one")
    desk.server.sql("UPDATE archive_leases SET lease_until = now() + interval '5 s'")
    await ledger.archive.backlog({}, archiver="other", read=[job_id])
    archive.hurry(desk.server.config, [job_id])
    told = "SELECT isfinite(read_until) AND isfinite(hurried_until) FROM archive_leases"
    assert desk.server.sql(told) == [True]
