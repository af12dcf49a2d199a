"""What each user's jobs have used."""

from datetime import UTC, datetime, timedelta

from kinmul.ledger import Ledger
from kinmul.ledger.database import as_json
from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import Desk
from tests.open_bugs.marker import BugShows, open_bug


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


@open_bug("N2693")
async def test_a_jobs_marker_lists_count_as_stored(desk: Desk, ledger: Ledger):
    await desk.job()
    desk.server.sql("UPDATE jobs SET marker_lists = convert_to(repeat('x', 1000000), 'UTF8')")
    if (await ledger.users.accounts("ann"))[0].stored_bytes < 1_000_000:
        raise BugShows
