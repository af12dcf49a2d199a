import asyncio

import pytest
from msgspec.structs import replace

from kinmul.coordinator import reports
from kinmul.errors import Refused
from kinmul.ledger import Ledger
from kinmul.ledger.records import room
from kinmul.ledger.records.cohorts import OPEN_UPLOADS, PackedLabels
from kinmul.ledger.records.ownership import Fenced, JobProgress
from kinmul.planning.plan import CohortFacts
from tests.ledger.desk import TILES, Desk, job_request


async def test_one_key_gives_one_job_however_many_coordinators_race(desk: Desk):
    cohort = await desk.cohort(shared=True)
    jobs = await asyncio.gather(*(desk.job(cohort, key="run-7", through=desk.open()) for _ in range(8)))
    assert len({job.id for job in jobs}) == 1
    assert (await desk.job(cohort, key="run-7", user="bob")).id != jobs[0].id


async def test_a_late_copy_of_a_submission_does_not_revive_a_deleted_job(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    await ledger.jobs.delete("ann", (await desk.job(cohort, key="run-7")).id)
    await ledger.garbage.collect()
    with pytest.raises(Refused, match="was deleted"):
        await desk.job(cohort, key="run-7")


@pytest.mark.parametrize("policy", [{"queued_jobs_per_user": 5}, {"quota_bytes": 80 + 5 * 256}])
async def test_a_flood_through_several_coordinators_stops_exactly_at_the_limit(desk: Desk, policy: dict):
    cohort, ledgers = await desk.cohort(), [desk.open(**policy) for _ in range(3)]
    flood = (desk.job(cohort, key=str(n), through=ledgers[n % 3]) for n in range(40))
    outcomes = await asyncio.gather(*flood, return_exceptions=True)
    assert [outcome.reason for outcome in outcomes if isinstance(outcome, Exception)] == ["no-room"] * 35
    accepted = next(outcome for outcome in outcomes if not isinstance(outcome, Exception))
    assert (await desk.job(cohort, key=accepted.key, through=ledgers[0])).id == accepted.id
    await desk.job(user="bob", through=ledgers[0])
    await ledgers[0].jobs.cancel("ann", accepted.id)
    await desk.job(cohort, through=ledgers[0])


@pytest.mark.parametrize("limit", ["quota_bytes", "store_bytes"])
async def test_a_sparse_answer_outgrows_its_reservation_only_while_there_is_room(desk: Desk, limit: str):
    """The cohort takes 80 bytes, the job reserves 256, and each tile takes 100."""
    ledger = desk.open(**{limit: 80 + 350})
    job = await desk.job(minimum=7, through=ledger)
    [claim] = await desk.claim()
    await ledger.ownership.commit(job.id, claim.epoch, TILES[:3], JobProgress(), finished=False)
    assert (await ledger.users.accounts("ann"))[0].stored_bytes == 80 + 300
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job.id, claim.epoch, TILES[3:], JobProgress(), finished=True)
    job = await ledger.jobs.get("ann", job.id)
    assert job.state == "failed" and "430 bytes; raise the minimum" in job.error
    assert (await ledger.users.accounts("ann"))[0].stored_bytes == 80


async def test_a_sparse_answer_cannot_fill_a_store_whose_size_is_only_measured(desk: Desk, ledger: Ledger):
    """A full store lets no job start or end, so this one would hold up every user until it was cancelled."""
    room.report(desk.server.config, 80 + 350, 80 + 350, 80 + 350)
    job = await desk.job(minimum=7)
    [claim] = await desk.claim()
    await ledger.ownership.commit(job.id, claim.epoch, TILES[:3], JobProgress(), finished=False)
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job.id, claim.epoch, TILES[3:], JobProgress(), finished=False)
    job = await ledger.jobs.get("ann", job.id)
    assert job.state == "failed" and "left of the store; raise the minimum" in job.error


@pytest.mark.parametrize("measured", [False, True])
async def test_a_sparse_answer_waits_for_the_room_that_others_have_taken(desk: Desk, measured: bool):
    """Like a table that starts, it leaves a tenth of the store, in which small jobs go on."""
    ledger = desk.open(store_bytes=0 if measured else 10_000)
    if measured:
        room.report(desk.server.config, 10_000, 10_000, 10_000)
    job, tiles = await desk.job(minimum=7), [replace(tile, size=1000) for tile in TILES]
    upload = await ledger.cohorts.begin("bob", "most of the store", 1, 1, 6500)
    [claim] = await desk.claim(through=ledger)
    for _ in range(2):
        await ledger.ownership.commit(job.id, claim.epoch, tiles[:2], JobProgress(), finished=False)
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job.id, claim.epoch, tiles[2:], JobProgress([], 9), finished=True)
    waiting = await ledger.jobs.get("ann", job.id)
    assert (waiting.state, waiting.tiles_committed, waiting.lapsed) == ("running", 2, False)
    assert waiting.short_of_bytes >= 80 + 6500 + 4000 + 1000 - 10_000
    assert "room in the store" in reports._waiting_for(waiting, 5, False, 1)
    assert not waiting.progress.stripes_done
    small = await desk.job(user="bob", size=10, minimum=7)
    assert [claim.job_id for claim in await desk.claim(through=ledger)] == [small.id]
    with pytest.raises(Fenced):
        await ledger.ownership.commit(small.id, 1, tiles[:1], JobProgress(), finished=False)
    second = await ledger.jobs.get("bob", small.id)
    assert (second.state, second.tiles_committed) == ("running", 0) and second.short_of_bytes
    assert await desk.claim(through=ledger) == []
    await ledger.jobs.cancel("bob", small.id)

    await ledger.cohorts.delete("bob", upload.id)
    [claim] = await desk.claim(through=ledger)
    assert set(claim.done) == {0, 1} and not (await ledger.jobs.get("ann", job.id)).short_of_bytes
    await ledger.ownership.commit(job.id, claim.epoch, tiles[2:], JobProgress(), finished=True)
    assert (await ledger.jobs.get("ann", job.id)).state == "done"


async def test_a_sparse_answer_that_can_never_fit_does_not_wait(desk: Desk):
    ledger, job = desk.open(store_bytes=10_000), await desk.job(minimum=7)
    await ledger.cohorts.begin("bob", "most of the store", 1, 1, 6500)
    [claim] = await desk.claim(through=ledger)
    with pytest.raises(Fenced):
        too_large = [replace(TILES[0], size=8001)]
        await ledger.ownership.commit(job.id, claim.epoch, too_large, JobProgress(), finished=False)
    assert "raise the minimum" in (await ledger.jobs.get("ann", job.id)).error


async def test_cancelling_the_job_that_filled_the_store_lets_others_start(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    large = await desk.job(cohort)
    [claim] = await desk.claim()
    await ledger.ownership.commit(large.id, claim.epoch, TILES[:2], JobProgress(), finished=False)
    await ledger.archive.refused(large.id, "the store is full")
    queued = await desk.job(cohort)
    assert await desk.claim() == []
    await ledger.jobs.cancel("ann", large.id)
    assert f"tables/{large.id}" in await desk.tombstones()
    assert [claim.job_id for claim in await desk.claim()] == [queued.id]


async def test_unfinished_uploads_are_limited_and_count_towards_the_quota(desk: Desk, ledger: Ledger):
    with pytest.raises(Refused, match="1,001 bytes"):
        await desk.open(quota_bytes=1000).cohorts.begin("ann", "big", 1, 1, 1001)
    uploads = [await ledger.cohorts.begin("ann", str(n), 1, 1, 1) for n in range(OPEN_UPLOADS)]
    with pytest.raises(Refused, match="unfinished uploads"):
        await ledger.cohorts.begin("ann", "one more", 1, 1, 1)
    assert (await ledger.cohorts.begin("ann", "0", 1, 1, 1)).id == uploads[0].id
    assert (await ledger.users.accounts("ann"))[0].stored_bytes == OPEN_UPLOADS


async def test_labels_count_towards_the_quota_for_as_long_as_they_are_kept(desk: Desk):
    ledger, labels = desk.open(quota_bytes=5000), PackedLabels({}, bytes(2900), bytes(100))

    async def stored() -> int:
        return (await ledger.users.accounts("ann"))[0].stored_bytes

    uploads = [await ledger.cohorts.begin("ann", key, 8, 40, 80) for key in "ab"]
    first, second = (
        CohortFacts(id=each.id, digest="d" * 64, samples=8, markers=40, max_square_norm=160)
        for each in uploads
    )
    await ledger.cohorts.complete("ann", first, labels, "name", False)
    with pytest.raises(Refused, match="3,000 bytes, and you already store 3,160"):
        await ledger.cohorts.complete("ann", second, labels, "name", False)
    assert (await ledger.cohorts.find("ann", "name"))["name"].facts == first

    one, other = [await desk.finished(first) for _ in range(2)]
    await ledger.cohorts.delete("ann", first.id)
    await ledger.jobs.delete("ann", one)
    await ledger.garbage.collect()
    assert await stored() == 80 + 400 + 2900
    assert (await ledger.tables.get("ann", other)).row_labels == labels.sample_labels
    await ledger.jobs.delete("ann", other)
    await ledger.garbage.collect()
    assert await stored() == 80

    assert await ledger.cohorts.complete("ann", second, labels, None, False)
    await ledger.cohorts.delete("ann", second.id)
    assert await stored() == 0 and not any(desk.server.sql("SELECT sample_labels FROM cohorts"))


async def test_no_job_is_accepted_on_a_cohort_that_is_gone_or_not_shared(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    with pytest.raises(Refused):
        await desk.job(cohort, user="bob")
    await ledger.cohorts.delete("ann", cohort.id)
    with pytest.raises(Refused):
        await desk.job(cohort)


async def test_one_user_cannot_reuse_anothers_table(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort(shared=True)
    job_id = await desk.finished(cohort)
    assert not (await ledger.jobs.precedents("bob", None, ["c"])).stored
    assert await ledger.jobs.reuse(job_request(cohort, "bob"), job_id) is None
