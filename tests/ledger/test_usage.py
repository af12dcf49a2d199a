"""What each user's jobs have used."""

from datetime import UTC, datetime, timedelta

import pytest

from kinmul.errors import Refused
from kinmul.ledger import Ledger
from kinmul.ledger.database import as_json
from kinmul.ledger.records.ownership import Fenced, JobProgress
from tests.ledger.desk import TILES, Desk


async def test_a_job_counts_once_on_its_day_also_after_it_is_forgotten(desk: Desk, ledger: Ledger):
    old, new = await desk.finished(), await desk.finished()
    progress = as_json(JobProgress(cpu_s={"multiply": 2.5, "check": 0.5}, slow_because='\0"cpu_s":{"a":9}'))
    desk.server.sql(f"UPDATE jobs SET progress = '{progress}'")
    desk.server.sql(f"UPDATE jobs SET ended_at = ended_at - interval '9 days' WHERE id = '{old}'")
    today = datetime.now(UTC).date()

    async def used():
        found = [await ledger.usage.since(today - timedelta(days), "ann") for days in (2, 20)]
        return [(each.jobs, each.cpu_s) for [each] in found]

    assert await used() == [(1, 3), (2, 6)]
    for job in old, new:
        await ledger.jobs.delete("ann", job)
    desk.server.sql("UPDATE jobs SET deleted_at = deleted_at - interval '2 days'")
    for _ in range(2):
        await ledger.garbage.collect()
    assert not desk.server.sql("SELECT id FROM jobs")
    assert await used() == [(1, 3), (2, 6)]
    assert {each.user: each.jobs for each in await ledger.usage.since(today, None)}["bob"] == 0


async def test_a_new_owner_learns_what_the_job_has_used(desk: Desk, ledger: Ledger):
    """N2691."""
    await desk.job()
    [first] = await desk.claim()
    progress = JobProgress(cpu_s={"multiply": 2.5}, slow_because="\0")
    await ledger.ownership.commit(first.job_id, first.epoch, [], progress, finished=False)
    desk.server.sql("UPDATE jobs SET lease_until = now() - interval '1 hour'")
    [second] = await desk.claim("two")
    assert (first.cpu_s_shown, second.cpu_s_shown) == ({}, {"multiply": 2.5})


async def test_marker_lists_count_for_the_quota_until_their_table_goes_and_take_no_room_in_the_store(
    desk: Desk,
):
    """N2693."""
    ledger, cohort = desk.open(quota_bytes=1_500_000, store_bytes=10_000), await desk.cohort()

    async def stored():
        return (await ledger.users.accounts("ann"))[0].stored_bytes

    before, lists = await stored(), bytes(1_000_000)
    job = await desk.job(cohort, lists=lists, through=ledger)
    assert await stored() == before + 1_000_256
    with pytest.raises(Refused, match="about 1,000,256 bytes"):
        await desk.job(cohort, lists=lists, through=ledger)
    await desk.job(cohort, size=1, through=ledger)
    assert len(await desk.claim(through=ledger)) == 2
    assert await ledger.cohorts.begin("bob", "his", 1, 1, 5000)
    await ledger.jobs.delete("ann", job.id)
    assert await stored() == before + 1
    await ledger.garbage.collect()
    assert await stored() == before + 1 and not any(desk.server.sql("SELECT marker_lists FROM jobs"))


@pytest.mark.parametrize("limit", [{"quota_bytes": 450}, {"store_bytes": 500}], ids=str)
async def test_a_job_without_a_minimum_is_held_to_the_quota_and_the_store_too(desk: Desk, limit):
    """N2952. Its tiles take 400 bytes."""
    job = await desk.job(size=100, through=(ledger := desk.open(**limit)))
    [claim] = await desk.claim(through=ledger)
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job.id, claim.epoch, TILES, JobProgress(), finished=True)
    job = await ledger.jobs.get("ann", job.id)
    assert job.state == "failed" and "larger than was expected" in job.error and not job.tiles_committed
