"""N1138: a job whose room later uploads have taken."""

import pytest

from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.planning.plan import CohortFacts


async def test_a_job_whose_room_a_later_upload_has_taken_starts_once_that_is_deleted(desk):
    ledger, cohort = desk.open(store_bytes=10_000), await desk.cohort()
    earlier = await desk.job(cohort, size=5000, through=ledger)
    assert await desk.claim(through=ledger)
    await desk.job(cohort, size=7000, through=ledger)
    upload = await ledger.cohorts.begin("bob", "later", 1, 1, 3000)
    await ledger.jobs.cancel("ann", earlier.id)
    assert not await desk.claim(through=ledger)
    await ledger.cohorts.delete("bob", upload.id)
    await ledger.garbage.collect()
    assert await desk.claim(through=ledger)


@pytest.mark.parametrize(
    ("user", "size", "state"), [("bob", 3000, "failed"), ("bob", 1500, "running"), ("ann", 3000, "queued")]
)
async def test_it_fails_only_if_others_later_cohorts_leave_too_little_whatever_else_goes(
    desk, user, size, state
):
    ledger, cohort = desk.open(store_bytes=10_000), await desk.cohort()
    earlier = await desk.job(cohort, size=5000, through=ledger)
    assert await desk.claim(through=ledger)
    job = await desk.job(cohort, size=7000, through=ledger)
    upload = await ledger.cohorts.begin(user, "later", 1, 1, size)
    await ledger.garbage.collect()
    assert (await ledger.jobs.get("ann", job.id)).state == "queued"  # that upload may yet be abandoned
    facts = CohortFacts(id=upload.id, digest="e" * 64, samples=1, markers=1, max_square_norm=1)
    await ledger.cohorts.complete(user, facts, PackedLabels({}, b"", b""), None, False)
    await ledger.jobs.cancel("ann", earlier.id)
    await ledger.garbage.collect()
    await desk.claim(through=ledger)
    job = await ledger.jobs.get("ann", job.id)
    assert job.state == state and ("others have stored since" in (job.error or "")) == (state == "failed")
