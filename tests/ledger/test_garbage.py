import asyncio
from collections import Counter
from random import Random

from kinmul.errors import Refused
from kinmul.ledger import Ledger
from kinmul.ledger.records.garbage import FIRST_RESCAN_S, SCAN_LEASE_S
from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import TILES, Desk, job_request
from tests.ledger.tables import digests


async def test_cancelled_failed_and_deleted_jobs_are_collected_and_no_others(desk: Desk, ledger: Ledger):
    kept, deleted = await desk.finished(), await desk.finished()
    cancelled, failed, running = [(await desk.job()).id for _ in range(3)]
    await desk.claim()
    await ledger.jobs.delete("ann", deleted)
    await ledger.jobs.cancel("ann", cancelled)
    await ledger.ownership.fail(failed, 1, "no room")
    asked = [f"tables/{job}" for job in (kept, deleted, cancelled, failed, running, "never-heard-of")]
    assert set(asked) & await desk.tombstones() == {f"tables/{job}" for job in (deleted, cancelled, failed)}


async def test_a_reused_table_lives_until_its_last_job_is_deleted(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    first = await desk.finished(cohort)
    second = await ledger.jobs.reuse(job_request(cohort), first)
    await ledger.jobs.delete("ann", first)
    third = await ledger.jobs.reuse(job_request(cohort), second.id)
    await ledger.jobs.delete("ann", second.id)
    assert f"tables/{first}" not in await desk.tombstones()
    assert len(await digests(ledger, third.id)) == 4
    assert (await ledger.users.accounts("ann"))[0].stored_bytes == 80 + 400
    await ledger.jobs.delete("ann", third.id)
    assert f"tables/{first}" in await desk.tombstones()


async def test_a_deleted_cohort_lives_until_its_tables_are_archived(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort("bob", shared=True)
    job = await desk.job(cohort)
    await ledger.cohorts.delete("bob", cohort.id)
    assert f"cohorts/{cohort.id}" not in await desk.tombstones()
    await desk.claim()
    await ledger.ownership.commit(job.id, 1, TILES, JobProgress(), finished=True)
    assert f"cohorts/{cohort.id}" not in await desk.tombstones()
    await desk.archive()
    assert f"cohorts/{cohort.id}" in await desk.tombstones()
    assert await ledger.tables.get("ann", job.id)
    placed = await ledger.tables.locate("ann", job.id, [0])
    assert "was deleted" in await ledger.tables.reopen(placed[0])
    assert await desk.claim() == []


async def test_a_submission_that_races_a_deletion_is_refused_or_keeps_its_cohort(desk: Desk, ledger: Ledger):
    async def delete(cohort_id: str, other: Ledger) -> None:
        await other.cohorts.delete("ann", cohort_id)
        await other.garbage.collect()

    other = desk.open()
    for _ in range(60):
        cohort = await desk.cohort()
        job, _ = await asyncio.gather(desk.job(cohort), delete(cohort.id, other), return_exceptions=True)
        assert isinstance(job, Refused) == (f"cohorts/{cohort.id}" in await desk.tombstones())


async def test_an_abandoned_upload_is_collected_and_cannot_be_completed(desk: Desk, ledger: Ledger):
    upload, cohort = await ledger.cohorts.begin("ann", "k", 1, 1, 1), await desk.cohort()
    assert f"staging/{upload.id}" not in await desk.tombstones()
    tombstones = await desk.tombstones(desk.open(abandon_uploads_s=0))
    assert tombstones == {f"staging/{upload.id}", f"cohorts/{upload.id}", f"staging/{cohort.id}"}
    assert await ledger.cohorts.touch("ann", upload.id) is None
    assert (await ledger.cohorts.begin("ann", "k", 1, 1, 1)).fresh


async def test_a_table_expires_only_if_it_was_accepted_with_a_period(desk: Desk, ledger: Ledger):
    hasty = desk.open(keep_tables_s=1e-6)
    kept, brief = await desk.finished(), await desk.finished(through=hasty)
    assert (await ledger.jobs.get("ann", brief)).expires_at
    assert {f"tables/{kept}", f"tables/{brief}"} & await desk.tombstones(hasty) == {f"tables/{brief}"}


async def test_in_the_end_only_tombstones_remain(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    first = await desk.finished(cohort)
    for job_id in (first, (await ledger.jobs.reuse(job_request(cohort), first)).id):
        await ledger.jobs.delete("ann", job_id)
    await ledger.cohorts.delete("ann", cohort.id)
    desk.server.sql("UPDATE jobs SET deleted_at = deleted_at - interval '2 days'")
    for _ in range(2):
        await ledger.garbage.collect()
    assert not desk.server.sql(
        "SELECT id FROM jobs UNION SELECT id FROM cohorts UNION SELECT job_id FROM segments"
    )


async def test_a_prefix_is_handed_to_one_collector_and_comes_due_again_ever_more_rarely(
    desk: Desk, ledger: Ledger
):
    def wait(seconds: float) -> None:
        desk.server.sql(f"UPDATE tombstones SET due_at = due_at - interval '{seconds} s'")

    prefix = f"staging/{(await desk.cohort()).id}"
    assert await ledger.garbage.take_due(9) == [prefix]
    assert await desk.open().garbage.take_due(9) == []
    wait(SCAN_LEASE_S)  # the first collector has died
    for scans in range(20):
        assert await ledger.garbage.take_due(9) == [prefix]
        await ledger.garbage.scanned([prefix])
        wait(FIRST_RESCAN_S * 2**scans)
    await ledger.garbage.scanned([prefix])
    wait(FIRST_RESCAN_S * 2**19)
    assert await ledger.garbage.take_due(9) == []


async def test_a_new_deletion_goes_before_overdue_repeats(desk: Desk, ledger: Ledger):
    desk.server.sql(
        "INSERT INTO tombstones SELECT n, 1, now() - interval '1 day' FROM generate_series(1, 50) AS n"
    )
    cohort = await desk.cohort()
    assert await ledger.garbage.take_due(1) == [f"staging/{cohort.id}"]


async def test_the_running_totals_equal_a_recount_whatever_happens(desk: Desk, ledger: Ledger):
    random, cohorts, jobs = Random(0), [await desk.cohort()], [await desk.finished()]

    async def reuse() -> None:
        if job := await ledger.jobs.reuse(job_request(cohorts[-1]), random.choice(jobs)):
            jobs.append(job.id)

    async def submit() -> None:
        jobs.append((await desk.job(cohorts[-1])).id)

    async def end() -> None:
        for claim in await desk.claim(limit=1):
            if random.random() < 0.2:
                await ledger.ownership.fail(claim.job_id, claim.epoch, "no room")
            else:
                await ledger.ownership.commit(claim.job_id, claim.epoch, TILES, JobProgress(), finished=True)

    async def replace_cohort() -> None:
        await ledger.cohorts.delete("ann", cohorts[-1].id)
        cohorts.append(await desk.cohort())

    async def collect_days_later() -> None:
        desk.server.sql("UPDATE jobs SET deleted_at = deleted_at - interval '2 days'")
        await ledger.garbage.collect()

    steps = [reuse, reuse, submit, end, end, replace_cohort, collect_days_later]
    steps += [lambda: ledger.jobs.delete("ann", random.choice(jobs))] * 2
    steps += [lambda: ledger.jobs.cancel("ann", jobs[-1])]
    recount = """
        SELECT (SELECT coalesce(sum(size_bytes), 0) FROM cohorts WHERE state IN ('staging', 'ready')
                OR id IN (SELECT a FROM jobs WHERE state IN ('queued', 'running') OR tiles_unarchived > 0))
            + (SELECT coalesce(sum(table_bytes), 0) FROM jobs WHERE state IN ('queued', 'running', 'done')
                AND id IN (SELECT table_id FROM jobs WHERE NOT deleted))"""
    for _ in range(250):
        await random.choice(steps)()
        assert [(await ledger.users.accounts("ann"))[0].stored_bytes] == desk.server.sql(recount)
        states = Counter(desk.server.sql("SELECT state FROM jobs WHERE NOT deleted"))
        assert Counter(await ledger.jobs.counts()) == states

    for job_id in jobs:
        await ledger.jobs.delete("ann", job_id)
    for _ in range(3):
        await collect_days_later()
    assert desk.server.sql("SELECT id FROM jobs UNION SELECT job_id FROM segments") == []
    assert desk.server.sql("SELECT id FROM cohorts WHERE state <> 'ready'") == []
