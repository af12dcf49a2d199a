"""What the ledger tells of a researcher's earlier jobs, from which the next one's rank is made."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from kinmul.coordinator import admission
from kinmul.ledger import Ledger
from kinmul.ledger.records.jobs import SUMMED_JOBS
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


async def test_the_work_that_has_passed_is_given_in_full_or_not_at_all(desk: Desk, ledger: Ledger):
    """N370. A part of it would let one job after another starve the large one."""
    await run(desk, "admin", 100)
    for count in range(SUMMED_JOBS):
        if count in (0, 30, SUMMED_JOBS - 1):
            assert (await ledger.jobs.precedents("ann", None, [])).served_work == 2560 * count
        await ledger.ownership.commit(await run(desk, "ann", 10), 1, TILES, JobProgress(), finished=True)
    assert (await ledger.jobs.precedents("ann", None, [])).served_work is None


@pytest.mark.parametrize("is_ahead", [True, False], ids=["a batch carried the clock ahead", "it did not"])
async def test_after_many_jobs_the_next_pays_for_all_of_them_and_for_no_others(
    desk: Desk, ledger: Ledger, monkeypatch: pytest.MonkeyPatch, is_ahead: bool
):
    """N1132. Each job has 2,560 multiply-adds."""
    now, rate, count = 1e6, 1e9, SUMMED_JOBS + 10
    monkeypatch.setattr(admission, "time", SimpleNamespace(time=lambda: now))
    await run(desk, "admin", 100)
    for _ in range(count):
        job = await run(desk, "ann", now + 4000 if is_ahead else 10)
        await ledger.ownership.commit(job, 1, TILES, JobProgress(), finished=True)
    await ledger.jobs.delete("ann", job)
    before, jobs = await ledger.jobs.precedents("ann", None, []), Mock(wraps=ledger.jobs)
    wait_s = await admission._rank(jobs, "ann", before, 2560, rate) - now
    assert wait_s == pytest.approx((1 + count * is_ahead) * 2560 * fairness.RESEARCHERS / rate, rel=1e-4)
    assert jobs.served_work.called == is_ahead
