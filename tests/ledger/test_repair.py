"""Which cohorts a lost tile is computed from. All cohorts here have the same contents."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from kinmul.coordinator import maintenance, reports
from kinmul.coordinator.results.examiner import Examiner
from kinmul.errors import Unavailable
from kinmul.ledger import Ledger
from kinmul.ledger.records.ownership import JobProgress
from kinmul.ops import doctor
from kinmul.store.client import GivenUp
from tests.ledger.desk import TILES, Desk, job_request


async def orphaned_table(desk: Desk) -> str:
    """A table of ann's whose cohort is gone."""
    cohort = await desk.cohort()
    job_id = await desk.finished(cohort)
    await desk.ledger.cohorts.delete("ann", cohort.id)
    assert f"cohorts/{cohort.id}" in await desk.tombstones()
    return job_id


async def report(ledger: Ledger, job_id: str, tile: int) -> str | None:
    return await ledger.tables.reopen((await ledger.tables.locate("ann", job_id, [tile]))[tile])


async def test_a_strangers_private_cohort_is_not_used_but_a_later_upload_is(desk: Desk, ledger: Ledger):
    job_id = await orphaned_table(desk)
    await desk.cohort("bob")
    assert "was deleted" in await report(ledger, job_id, 0)
    again = await desk.cohort()
    assert await report(ledger, job_id, 0) is None
    [claim] = await desk.claim()
    assert claim.plan.a == claim.plan.b == again


async def test_a_repair_says_what_it_waits_for(desk: Desk, ledger: Ledger):
    job_id = await desk.finished()
    await report(ledger, job_id, 0)
    [claim] = await desk.claim()
    for tiles, reason in ([], "a worker on another machine"), (TILES, None):
        progress = JobProgress(waiting_for=reason)
        await ledger.ownership.commit(job_id, claim.epoch, tiles, progress, finished=bool(tiles))
        job = await reports.report(Mock(config=desk.server.config), await ledger.jobs.get("ann", job_id))
        assert job.waiting_for == reason


async def test_a_repair_prefers_a_cohort_that_the_scrub_has_not_found_damaged(desk: Desk, ledger: Ledger):
    job_id, sound, newer = await orphaned_table(desk), await desk.cohort(), await desk.cohort()
    await ledger.cohorts.scrubbed(newer.id, "rot")
    assert await report(ledger, job_id, 0) is None
    [claim] = await desk.claim()
    assert claim.plan.a == sound


async def test_a_repair_keeps_its_cohort_until_it_ends(desk: Desk, ledger: Ledger):
    job_id, twin = await orphaned_table(desk), await desk.cohort("bob", shared=True)
    assert await report(ledger, job_id, 0) is None
    await ledger.cohorts.delete("bob", twin.id)
    assert f"cohorts/{twin.id}" not in await desk.tombstones()
    assert await report(ledger, job_id, 1) is None
    [claim] = await desk.claim()
    assert claim.plan.a == twin
    await ledger.ownership.commit(job_id, claim.epoch, TILES, JobProgress(), finished=True)
    assert f"cohorts/{twin.id}" not in await desk.tombstones()
    await desk.archive()
    assert f"cohorts/{twin.id}" in await desk.tombstones()


async def test_a_reused_tables_own_cohort_serves_though_it_is_no_longer_shared(desk: Desk, ledger: Ledger):
    first, twin = await orphaned_table(desk), await desk.cohort("bob", shared=True)
    second = await ledger.jobs.reuse(job_request(twin), first)
    await ledger.cohorts.change("bob", twin.id, None, shared=False)
    assert await report(ledger, second.id, 0) is None
    [claim] = await desk.claim()
    assert claim.plan.a == twin


async def test_a_tile_that_is_out_of_reach_is_computed_again_if_it_can_be_but_never_called_lost(
    desk: Desk, ledger: Ledger, monkeypatch: pytest.MonkeyPatch
):
    monkeypatch.setattr(maintenance.bucket, "require_own", AsyncMock())
    service = Mock(ledger=ledger, examiner=Examiner(Mock(get_checked=AsyncMock(side_effect=GivenUp("500")))))
    service.store.keys = AsyncMock(side_effect=GivenUp("500"))
    job_id = await orphaned_table(desk)
    placed = (await ledger.tables.locate("ann", job_id, [0]))[0]
    with pytest.raises(Unavailable):
        await maintenance.examine(service, placed, 0)
    assert (await ledger.jobs.get("ann", job_id)).error is None
    await desk.cohort()
    assert (await maintenance.examine(service, placed, 0)).outcome == "repairing"


async def test_the_doctor_names_a_result_that_cannot_be_repaired(desk: Desk, ledger: Ledger):
    async def findings() -> list[str]:
        return await asyncio.to_thread(doctor._results, desk.server.config)

    job_id = await orphaned_table(desk)
    reuser = await ledger.jobs.reuse(job_request(twin := await desk.cohort()), job_id)
    assert await findings() == []
    await ledger.cohorts.delete("ann", twin.id)
    assert "is lost" in await report(ledger, job_id, 0)
    found = await findings()
    assert len(found) == 2 and f"ann's result {job_id}" in str(found) and reuser.id in str(found)
    await ledger.jobs.delete("ann", reuser.id)
    assert len(await findings()) == 1
    await desk.cohort()
    assert await report(ledger, job_id, 0) is None and await findings() == []
