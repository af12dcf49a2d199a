"""N1138, a limit that docs/limits.md states."""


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
