"""What the ledger tells of a researcher's earlier jobs, from which the next one's rank is made."""

import pytest

from kinmul.ledger import Ledger
from kinmul.ledger.records.jobs import SUMMED_JOBS
from kinmul.ledger.records.ownership import JobProgress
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
