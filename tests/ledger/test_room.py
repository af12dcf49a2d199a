"""Who gets room in the store. A cohort takes 80 bytes here, and a finished table 400."""

import asyncio

import pytest
from msgspec.structs import replace

from kinmul.errors import Refused
from kinmul.ledger import Ledger
from kinmul.ledger.records import room
from kinmul.ledger.records.ownership import Fenced, JobProgress
from kinmul.ledger.records.upload_chunks import CountedChunk, Upload
from tests.ledger.desk import TILES, Desk, job_request
from tests.open_bugs.marker import BugShows, open_bug


async def started(desk: Desk, through: Ledger | None = None, **limits: int) -> list[str]:
    return [claim.job_id for claim in await desk.claim(through=through, **limits)]


async def test_jobs_that_do_not_fit_wait_and_smaller_ones_pass_them(desk: Desk, ledger: Ledger):
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    burst = [(await desk.job(size=4000, rank=rank)).id for rank in range(4)]
    assert await started(desk) == burst[:2]
    assert (await ledger.jobs.get("ann", burst[2])).short_of_bytes == 4000 + 1000 - (10_000 - 8000 - 4 * 80)
    small = await desk.job(size=100, rank=9)
    assert small.short_of_bytes is None and await started(desk, per_user=3) == [small.id]
    await ledger.jobs.cancel("ann", burst[0])
    assert await started(desk) == [burst[2]]


async def test_later_jobs_cannot_take_for_ever_the_room_that_a_large_one_waits_for(
    desk: Desk, ledger: Ledger
):
    """Each job replaces the oldest. The large one needs 7,000, and leaves 2,920 to those that pass it."""
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    cohort = await desk.cohort()
    expiring = desk.open(keep_tables_s=3600)
    small = [(await desk.job(cohort, size=1000, through=expiring)).id for _ in range(6)]
    assert len(await started(desk)) == 6
    large, begun = await desk.job(cohort, size=6000, rank=1), []
    for oldest in small:
        latest = await desk.job(cohort, size=1000, rank=2, through=expiring)
        begun += await started(desk)
        await ledger.jobs.cancel("ann", oldest)
    assert len(begun) == 2 and latest.held_back and not latest.short_of_bytes
    assert (await started(desk))[0] == large.id


async def test_later_jobs_cannot_take_that_room_for_ever_where_no_table_expires(desk: Desk, ledger: Ledger):
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    cohort = await desk.cohort()
    kept = [(await desk.job(cohort, size=1000)).id for _ in range(6)]
    assert len(await started(desk)) == 6
    large, begun = await desk.job(cohort, size=6000, rank=1), []
    while large.id not in begun and len(begun) < 12:
        await ledger.jobs.cancel("ann", kept.pop(0))
        kept.append((await desk.job(cohort, size=1000, rank=2)).id)
        begun += await started(desk)
    assert large.id in begun


async def test_a_table_that_cannot_fit_beside_its_own_cohort_is_refused(desk: Desk):
    room.report(desk.server.config, 500, 500, 500)
    cohort = await desk.cohort()
    with pytest.raises(Refused, match="none over 370 beside its cohorts"):
        await desk.job(cohort, size=371)
    assert [(await desk.job(cohort, size=370)).id] == await started(desk)


async def test_an_answer_that_outgrows_the_room_beside_its_own_cohort_fails(desk: Desk, ledger: Ledger):
    room.report(desk.server.config, 500, 500, 500)
    job = await desk.job(minimum=1, size=10)
    [claim] = await desk.claim()
    with pytest.raises(Fenced):
        await ledger.ownership.commit(
            job.id, claim.epoch, [replace(TILES[0], size=371)], JobProgress(), finished=False
        )
    assert (await ledger.jobs.get("ann", job.id)).state == "failed"


@pytest.mark.parametrize("kept_by_a_reuser", [False, True])
async def test_reuse_does_not_renew_a_table_whose_room_a_job_waits_for(desk: Desk, kept_by_a_reuser: bool):
    cohort, ledger = await desk.cohort(), desk.open(store_bytes=1000, keep_tables_s=600)
    source = first = await desk.finished(cohort, ledger)
    if kept_by_a_reuser:
        source = (await ledger.jobs.reuse(job_request(cohort), first)).id
        await ledger.jobs.delete("ann", first)
    await desk.job(cohort, size=700, through=ledger)
    assert await started(desk, ledger) == []
    assert await ledger.jobs.reuse(job_request(cohort), source) is None


async def test_a_job_that_no_tables_going_would_help_holds_nobody_back(desk: Desk, ledger: Ledger):
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    await ledger.cohorts.begin("bob", "in its way", 1, 1, 3000)
    await desk.job(size=7000)
    small = await desk.job(size=1000, rank=1)
    assert await started(desk) == [small.id]


async def test_a_job_that_waits_for_tables_which_never_expire_holds_nobody_back(desk: Desk):
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    cohort = await desk.cohort()
    await desk.job(cohort, size=2000)
    assert await started(desk)
    await desk.job(cohort, size=8000)
    small = await desk.job(user="bob", size=1000, rank=1)
    assert await started(desk) == [small.id]


async def test_room_is_held_back_only_when_the_tables_in_the_way_are_about_to_expire(desk: Desk):
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    cohort, month = await desk.cohort(), desk.open(keep_tables_s=30 * 86400)
    await desk.finished(cohort, month)
    running = await desk.job(cohort, size=2000, through=month)
    assert await started(desk) == [running.id]
    await desk.job(cohort, size=8000)
    small = await desk.job(user="bob", size=1000, rank=1)
    assert not small.held_back and await started(desk) == [small.id]
    await desk.ledger.jobs.cancel("bob", small.id)

    await desk.ledger.ownership.commit(running.id, 1, TILES, JobProgress(), finished=True)
    await desk.archive()
    await desk.ledger.cohorts.begin("bob", "open", 1, 1, 500)
    small = await desk.job(user="bob", size=1000, rank=1)
    assert not small.held_back
    desk.server.sql("UPDATE jobs SET expires_at = now() + interval '30 min' WHERE state = 'done'")
    assert await started(desk) == [] and (await desk.ledger.jobs.get("bob", small.id)).held_back


async def test_a_large_job_gets_its_turn_where_tables_last_for_days_and_others_go_on_meanwhile(desk: Desk):
    """Bob stores a table every half day, which keeps the store over half full. Ann's other jobs are small."""
    dates = "accepted_at", "started_at", "granted_at", "ended_at", "expires_at"
    ledger, cohort = desk.open(store_bytes=10_000, keep_tables_s=3 * 86400), await desk.cohort(shared=True)
    for step in range(6 + 2 * (1 + 3) + 1):
        if step == 6:
            large = await desk.job(cohort, size=6000, through=ledger)
        await desk.job(cohort, user="bob", size=1000, rank=1, through=ledger)
        small = await desk.job(cohort, size=8, rank=2, through=ledger)
        claims = await desk.claim(through=ledger)
        assert small.id in [claim.job_id for claim in claims]
        for claim in claims:
            size = (await ledger.jobs.get(None, claim.job_id)).table_bytes
            tiles = [replace(tile, size=size // 4) for tile in TILES]
            await ledger.ownership.commit(claim.job_id, claim.epoch, tiles, JobProgress(), finished=True)
        await desk.archive()
        for table, columns in ("jobs", dates), ("room_turn", ("since", "until")):
            earlier = ", ".join(f"{each} = {each} - interval '12 h 1 s'" for each in columns)
            desk.server.sql(f"UPDATE {table} SET {earlier}")
        await ledger.garbage.collect()
    assert (await ledger.jobs.get("ann", large.id)).state == "done"


@pytest.mark.parametrize("stuck", ["waiting", "running"])
async def test_no_room_is_held_back_while_the_wait_is_also_for_workers(
    desk: Desk, ledger: Ledger, stuck: str
):
    """A pinned job needs four workers here."""
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    cohort = await desk.cohort()
    await desk.job(cohort, size=2000, pinned=stuck == "running", through=desk.open(keep_tables_s=60))
    assert await started(desk)
    await desk.job(cohort, size=8000, pinned=stuck == "waiting")
    small = await desk.job(user="bob", size=1000, rank=1)
    assert await started(desk, live_workers=4) == [] and (await ledger.jobs.get("bob", small.id)).held_back
    assert await started(desk, live_workers=3, limit=0) == []
    assert not (await ledger.jobs.get("bob", small.id)).held_back
    assert await started(desk, live_workers=3) == [small.id]


@pytest.mark.parametrize("long", ["started_at = now() - interval '11 min'", "forecast_s = 86400"])
async def test_no_room_is_held_back_until_a_long_job_has_ended(desk: Desk, long: str):
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    cohort = await desk.cohort()
    await desk.job(cohort, size=2000, through=desk.open(keep_tables_s=60))
    assert await started(desk)
    await desk.job(cohort, size=8000)
    small = await desk.job(user="bob", size=1000, rank=1)
    assert await started(desk) == []
    desk.server.sql(f"UPDATE jobs SET {long} WHERE state = 'running'")
    assert await started(desk) == [small.id]


async def test_a_burst_leaves_a_tenth_of_the_store_for_uploads(desk: Desk, ledger: Ledger):
    room.report(desk.server.config, 10_000, 10_000, 10_000)
    cohort = await desk.cohort()
    for _ in range(30):
        await desk.job(cohort, size=500)
    assert len(await started(desk)) == 17
    await ledger.cohorts.begin("bob", "fits", 1, 1, 1420)
    with pytest.raises(Refused, match="10,000 of its 10,000 are taken or reserved"):
        await ledger.cohorts.begin("bob", "does not", 1, 1, 1)


async def test_one_users_open_uploads_leave_room_for_others_and_go_with_the_token(desk: Desk):
    ledger, taken = desk.open(store_bytes=10**10), []
    for size in (10**10 >> halvings for halvings in range(12)):
        try:
            taken.append((await ledger.cohorts.begin("bob", str(size), 1, 1, size)).id)
        except Refused as refusal:
            assert f"{size:,} bytes" in str(refusal)
    assert (await ledger.users.accounts("bob"))[0].stored_bytes > 0.79 * 10**10
    await ledger.cohorts.begin("ann", "hers", 1, 1, 10**8)
    job = await desk.job(size=10**8, through=ledger)
    assert await started(desk, ledger) == [job.id]

    await ledger.users.set_token("bob", "replaced")
    listed = await ledger.erasure.stored_by("admin", "bob", None, 100)
    assert {item.id: item.kind for item in listed} == dict.fromkeys(taken, "upload")
    await ledger.users.set_token("bob", None)
    assert (await ledger.users.accounts("bob"))[0].stored_bytes == 0
    assert (await ledger.cohorts.begin("ann", "hers", 1, 1, 10**8)).fresh is False


@pytest.mark.parametrize("limit", ["quota_bytes", "store_bytes"])
async def test_a_deleted_cohort_counts_for_as_long_as_a_job_keeps_it(desk: Desk, limit: str):
    ledger, kept, unused = desk.open(**{limit: 1000}), await desk.cohort(), await desk.cohort()
    job = await desk.job(kept)
    for cohort in (kept, unused):
        await ledger.cohorts.delete("ann", cohort.id)
    room_left = 1000 - 80 - (256 if limit == "quota_bytes" else 0)
    for _ in range(2):
        with pytest.raises(Refused):
            await ledger.cohorts.begin("ann", "too large", 1, 1, room_left + 1)
        assert [each.stored_bytes for each in await ledger.users.accounts("ann")] == [80 + 256]
        await ledger.garbage.collect()
    await ledger.cohorts.begin("ann", "fits", 1, 1, room_left)
    await ledger.jobs.cancel("ann", job.id)
    await ledger.cohorts.begin("ann", "the rest", 1, 1, 1000 - room_left)


async def test_coordinators_never_give_the_same_room_twice(desk: Desk):
    cohort, ledgers = await desk.cohort(), [desk.open(store_bytes=1000) for _ in range(4)]
    await asyncio.gather(*(desk.job(cohort, through=each) for each in 2 * ledgers))
    claims = await asyncio.gather(*(started(desk, each, limit=1) for each in 2 * ledgers))
    assert sum(map(len, claims)) == (1000 - 100 - 80) // 256


async def test_only_a_table_that_could_never_fit_is_refused(desk: Desk):
    cohort = await desk.cohort()
    room.report(desk.server.config, 10_000, 0, 0)
    assert (await desk.job(cohort, size=8000)).state == "queued"
    with pytest.raises(Refused, match="none over 8,000"):
        await desk.job(cohort, size=8001)
    room.report(desk.server.config, 10_000, 9800, 9720)  # as an empty store with this cohort reports itself
    assert len(await started(desk, desk.open())) == 1


async def test_the_measured_room_counts_only_what_is_not_written_yet(desk: Desk, ledger: Ledger):
    """Something that the ledger does not know has taken most of the store."""

    async def free() -> int:
        return 50_000 + 10_000 - (await ledger.jobs.get("ann", large.id)).short_of_bytes

    assert room.report(desk.server.config, 100_000, 100_000, 20_000) is False
    running, large = await desk.job(size=8000), await desk.job(size=50_000)
    assert room.report(desk.server.config, 100_000, 100_000, 20_000) is True  # so the store compacts sooner
    [claim] = await desk.claim()
    assert await free() == 12_000
    await ledger.ownership.commit(running.id, claim.epoch, TILES[:3], JobProgress(), finished=False)
    await ledger.cohorts.begin("bob", "open", 1, 1, 50)
    assert await free() == 20_000 - 2000 - 300 - 50
    await desk.archive()
    assert await free() == 20_000 - 2000 - 50


@open_bug("N3183")
async def test_what_an_open_upload_has_written_counts_once(desk: Desk, ledger: Ledger):
    """It takes three fifths of the store, and all of it is written."""
    cohort = await desk.cohort()
    room.report(desk.server.config, 100_000, 100_000, 100_000)
    await ledger.cohorts.begin("bob", "open", 1, 1, 60_000)
    [upload_id] = desk.server.sql("SELECT id FROM cohorts WHERE state = 'staging'")
    upload = Upload("bob", upload_id, 1, 1)
    await ledger.upload_chunks.reserve(upload, {0: "digest"})
    await ledger.upload_chunks.record(upload, [CountedChunk(0, "digest", 4, 0)])
    room.report(desk.server.config, 100_000, 100_000, 40_000)
    job = await desk.job(cohort, size=400)
    if await started(desk) != [job.id]:
        raise BugShows("a small job waits while two fifths of the store are free")


async def test_while_a_store_of_unknown_size_refuses_no_job_fails_starts_or_ends(desk: Desk, ledger: Ledger):
    done, cohort = await desk.done(), await desk.cohort()
    running = await desk.job(cohort, size=400)  # which its tiles fill
    [claim] = await desk.claim()
    await ledger.ownership.commit(running.id, claim.epoch, TILES[:2], JobProgress(), finished=False)
    for job_id in (done, running.id):
        await ledger.archive.refused(job_id, "the store is full")
    await ledger.ownership.commit(running.id, claim.epoch, TILES[2:], JobProgress(), finished=True)
    queued = await desk.job(cohort)
    assert queued.short_of_bytes and await started(desk) == []
    assert [(await ledger.jobs.get("ann", each)).state for each in (done, running.id)] == ["done", "running"]
    with pytest.raises(Refused, match="the store is full"):
        await desk.cohort()
    for table in await ledger.archive.backlog({}):
        await ledger.archive.archived(table.tiles[:1])
    assert (await ledger.jobs.get("ann", running.id)).state == "done"
    assert await started(desk) == [queued.id]


async def test_a_refusal_ends_when_no_tile_is_left_to_offer_again(desk: Desk, ledger: Ledger):
    """Only an archived tile ends it otherwise, and this job may compute none until there is room."""
    job = await desk.job()
    [claim] = await desk.claim()
    await ledger.ownership.commit(job.id, claim.epoch, TILES[:2], JobProgress(), finished=False)
    await ledger.archive.refused(job.id, "the store is full")
    desk.server.sql("UPDATE jobs SET waits_for_bytes = 100")
    [table] = await ledger.archive.backlog({})
    await ledger.tables.reopen_unarchived(job.id, table.tiles[:1])
    assert await started(desk) == []
    await ledger.tables.reopen_unarchived(job.id, table.tiles[1:])
    await ledger.archive.refused(job.id, "a late answer")
    assert await started(desk) == [job.id] and await desk.cohort()
