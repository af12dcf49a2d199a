"""What the ledger tells of a researcher's earlier jobs, from which the next one's rank is made."""

from unittest.mock import AsyncMock, Mock

import pytest

from kinmul.analyses.kinds import WITH_NUMBERS
from kinmul.coordinator import admission
from kinmul.ledger import Ledger
from kinmul.ledger.records.jobs import LATEST_SERVED
from kinmul.ledger.records.ownership import JobProgress
from kinmul.scheduling import fairness
from tests.ledger.desk import TILES, Desk


async def run(desk: Desk, user: str, rank: float) -> str:
    job = await desk.job(user=user, rank=rank)
    assert [claim.job_id for claim in await desk.claim()] == [job.id]
    return job.id


@pytest.mark.parametrize("then", ["another's job starts", "it is deleted"])
async def test_a_job_that_has_passed_a_large_one_counts_until_that_ends(
    desk: Desk, ledger: Ledger, then: str
):
    large, small = await run(desk, "admin", 100), await run(desk, "ann", 10)
    await ledger.ownership.commit(small, 1, TILES, JobProgress(), finished=True)
    if then == "it is deleted":
        await ledger.jobs.delete("ann", small)
        await ledger.garbage.collect()
    else:
        await run(desk, "bob", 11)
    assert (await ledger.jobs.precedents("ann", None, [])).served == [(10, 2560)]
    await ledger.ownership.commit(large, 1, TILES, JobProgress(), finished=True)
    assert (await ledger.jobs.precedents("ann", None, [])).served == []


async def test_the_work_that_has_passed_is_given_in_full(desk: Desk, ledger: Ledger):
    """N370. A part of it would let one job after another starve the large one."""
    await ledger.ownership.commit(await run(desk, "ann", 10), 1, TILES, JobProgress(), finished=True)
    await run(desk, "admin", 100)
    await ledger.ownership.commit(await run(desk, "bob", 10), 1, TILES, JobProgress(), finished=True)
    for count in range(1, LATEST_SERVED + 10):
        await ledger.ownership.commit(
            job := await run(desk, "ann", 10), 1, TILES, JobProgress(), finished=True
        )
        if count in (1, 30):
            await ledger.jobs.delete("ann", job)
            await ledger.garbage.collect()
        if count in (1, 30, LATEST_SERVED + 9):
            assert (await ledger.jobs.precedents("ann", None, [])).served_work == 2560 * count


async def rank_at_admission(ledger: Ledger, monkeypatch, now: float, work: float, rate: float) -> float:
    """What a coordinator gives Ann's next job. Nothing is planned, and the job is not recorded."""
    planned = (Mock(protocol=0, has_marker_lists=False), Mock(effort=work)), 0
    monkeypatch.setattr(admission, "time", Mock(time=lambda: now))
    monkeypatch.setattr(admission, "_request", AsyncMock(return_value=(None, {})))
    monkeypatch.setattr(admission, "_plan_what_is_new", AsyncMock(return_value=planned))
    monkeypatch.setattr(admission, "room_for", lambda _: 0)
    service = Mock(ledger=Mock(jobs=AsyncMock(precedents=ledger.jobs.precedents)))
    service.config.policy.queued_jobs_per_user, service.runner.census().rate = 1, rate
    asked = Mock(key=None, reuse=False, reducer=next(iter(WITH_NUMBERS)))
    await admission._admit(service, Mock(user="ann", asked=asked, reusable=lambda _: None))
    return service.ledger.jobs.accept.await_args.args[1].rank


async def test_a_tiny_job_passes_a_medium_one_however_many_its_researcher_has_had(
    desk: Desk, ledger: Ledger, monkeypatch: pytest.MonkeyPatch
):
    """N1132. Another's batch has carried the clock far ahead, and the rank of Ann's first job with it."""
    now, rate, medium = 1e6, 1e9, 1e9
    long = JobProgress(work=1e5 * rate / fairness.RESEARCHERS)  # so it has started just now
    await ledger.ownership.commit(await run(desk, "admin", now + 1e5), 1, [], long, finished=False)
    await ledger.ownership.commit(await run(desk, "ann", now + 4000), 1, TILES, JobProgress(), finished=True)
    for _ in range(3):  # the ledger keeps only sums of so many, so one job stands for 20,000
        await ledger.ownership.commit(
            await run(desk, "ann", now + 4000), 1, TILES, JobProgress(work=2560 * 20_000), finished=True
        )
    assert (await ledger.jobs.precedents("ann", None, [])).served_work == 2560 * 60_001
    tiny = await rank_at_admission(ledger, monkeypatch, now, 2560, rate)
    assert tiny - now == pytest.approx(2560 * 60_002 * fairness.RESEARCHERS / rate)
    assert tiny < fairness.rank(now, medium, [], rate)


async def test_a_rank_that_has_moved_counts_for_later_jobs_and_never_moves_back(desk: Desk, ledger: Ledger):
    job = await run(desk, "ann", 10)
    for progress in JobProgress(rank=50, work=9000), JobProgress(rank=10, work=2560), JobProgress():
        await ledger.ownership.commit(job, 1, [], progress, finished=False)
        assert (await ledger.jobs.precedents("bob", None, [])).in_service == (50, 9000)


async def test_a_clock_that_a_restore_has_set_back_tells_nothing(desk: Desk, ledger: Ledger):
    await ledger.ownership.commit(await run(desk, "ann", 10), 1, TILES, JobProgress(), finished=True)
    await run(desk, "admin", 100)
    await ledger.ownership.commit(await run(desk, "ann", 10), 1, TILES, JobProgress(), finished=True)
    desk.server.sql("UPDATE totals SET work = 0")
    assert (await ledger.jobs.precedents("ann", None, [])).served_work is None


async def test_a_job_that_waits_for_something_does_not_set_the_clock_of_the_ranks(desk: Desk, ledger: Ledger):
    stuck, _ = await run(desk, "ann", 10), await run(desk, "admin", 100)
    for waiting_for, rank in (None, 10), ("a worker on another machine", 100), (None, 10):
        await ledger.ownership.commit(stuck, 1, [], JobProgress(waiting_for=waiting_for), finished=False)
        assert (await ledger.jobs.precedents("bob", None, [])).in_service[0] == rank
