import asyncio

from kinmul.errors import Refused
from kinmul.ledger import Ledger
from kinmul.ledger.ownership import Progress
from tests.ledger.desk import CHUNKS, Desk, order


async def test_cancelled_failed_and_deleted_jobs_are_buried_and_no_others(desk: Desk, ledger: Ledger):
    kept, deleted = await desk.finished(), await desk.finished()
    cancelled, failed, running = [(await desk.job()).id for _ in range(3)]
    await desk.claim()
    await ledger.jobs.delete("ann", deleted)
    await ledger.jobs.cancel("ann", cancelled)
    await ledger.ownership.fail(failed, 1, "no room")
    await ledger.garbage.bury()
    asked = [f"tables/{job}" for job in (kept, deleted, cancelled, failed, running, "never-heard-of")]
    assert set(await ledger.garbage.buried(asked)) == {
        f"tables/{job}" for job in (deleted, cancelled, failed)
    }


async def test_a_reused_table_lives_until_its_last_job_is_deleted(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    first = await desk.finished(cohort)
    second = await ledger.jobs.reuse(order(cohort), first)
    await ledger.jobs.delete("ann", first)
    third = await ledger.jobs.reuse(order(cohort), second.id)
    await ledger.jobs.delete("ann", second.id)
    assert f"tables/{first}" not in await desk.graves()
    assert len((await ledger.tables.get("ann", third.id)).chunks) == 4
    assert (await ledger.users.accounts("ann"))[0].stored_bytes == 80 + 400
    await ledger.jobs.delete("ann", third.id)
    assert f"tables/{first}" in await desk.graves()


async def test_a_deleted_cohort_lives_until_its_jobs_end(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort("bob", shared=True)
    job = await desk.job(cohort)
    await ledger.cohorts.delete("bob", cohort.id)
    assert f"cohorts/{cohort.id}" not in await desk.graves()
    await desk.claim()
    await ledger.ownership.commit(job.id, 1, CHUNKS, Progress(), finished=True)
    assert f"cohorts/{cohort.id}" in await desk.graves()
    assert await ledger.tables.get("ann", job.id)
    placed = await ledger.tables.place("ann", job.id, [0])
    assert "was deleted" in await ledger.tables.reopen(placed[0])
    assert await desk.claim() == []


async def test_a_submission_that_races_a_deletion_is_refused_or_keeps_its_cohort(desk: Desk, ledger: Ledger):
    async def delete(cohort_id: str, other: Ledger) -> None:
        await other.cohorts.delete("ann", cohort_id)
        await other.garbage.bury()

    other = desk.open()
    for _ in range(60):
        cohort = await desk.cohort()
        job, _ = await asyncio.gather(desk.job(cohort), delete(cohort.id, other), return_exceptions=True)
        await ledger.garbage.bury()
        assert isinstance(job, Refused) == bool(await ledger.garbage.buried([f"cohorts/{cohort.id}"]))


async def test_an_abandoned_upload_is_buried_and_cannot_be_completed(desk: Desk, ledger: Ledger):
    upload, cohort = await ledger.cohorts.begin("ann", "k", 1, 1, 1), await desk.cohort()
    assert f"staging/{upload.id}" not in await desk.graves()
    graves = await desk.graves(desk.open(abandon_uploads_s=0))
    assert graves == {f"staging/{upload.id}", f"cohorts/{upload.id}", f"staging/{cohort.id}"}
    assert await ledger.cohorts.touch("ann", upload.id) is None
    assert (await ledger.cohorts.begin("ann", "k", 1, 1, 1)).fresh


async def test_a_table_expires_only_if_it_was_accepted_with_a_period(desk: Desk, ledger: Ledger):
    hasty = desk.open(keep_tables_s=1e-6)
    kept, brief = await desk.finished(), await desk.finished(through=hasty)
    assert (await ledger.jobs.get("ann", brief)).expires_at
    assert {f"tables/{kept}", f"tables/{brief}"} & await desk.graves(hasty) == {f"tables/{brief}"}


async def test_in_the_end_only_graves_remain(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    first = await desk.finished(cohort)
    for job_id in (first, (await ledger.jobs.reuse(order(cohort), first)).id):
        await ledger.jobs.delete("ann", job_id)
    await ledger.cohorts.delete("ann", cohort.id)
    desk.server.sql("UPDATE jobs SET deleted_at = deleted_at - interval '2 days'")
    for _ in range(2):
        await ledger.garbage.bury()
    assert not desk.server.sql(
        "SELECT id FROM jobs UNION SELECT id FROM cohorts UNION SELECT job_id FROM chunks"
    )
