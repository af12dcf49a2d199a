import asyncio

import pytest

from kinmul.ledger import Ledger
from kinmul.ledger.database import Database
from kinmul.ledger.records.ownership import Fenced, JobProgress
from tests.ledger.desk import TILES, Desk, verified
from tests.ledger.tables import digests


async def test_coordinators_that_claim_at_once_never_share_a_job_nor_pass_a_users_limit(desk: Desk):
    cohort = await desk.cohort()
    for _ in range(30):
        await desk.job(cohort)
    rounds = [desk.claim(f"owner-{n}", desk.open(), limit=3, per_user=20) for n in range(10)]
    claimed = [claim.job_id for claims in await asyncio.gather(*rounds) for claim in claims]
    assert len(claimed) == len(set(claimed)) == 20


async def test_jobs_start_by_rank_and_small_ones_pass_their_users_large_ones(desk: Desk, ledger: Ledger):
    late, early = [await desk.job(rank=rank, size_class=2) for rank in (2, 1)]
    assert [claim.job_id for claim in await desk.claim(per_user=1)] == [early.id]
    small, others = await desk.job(rank=3), await desk.job(user="bob", rank=4, size_class=2)
    assert (await ledger.jobs.get("bob", others.id)).place == 3
    assert [claim.job_id for claim in await desk.claim(per_user=1)] == [small.id, others.id]
    waiting = await desk.open(running_jobs_per_user=1).jobs.get("ann", late.id)
    assert (waiting.state, waiting.place, waiting.at_limit) == ("queued", 1, True)


async def test_a_job_stays_queued_while_too_few_workers_live(desk: Desk):
    pinned, free = await desk.job(pinned=True), await desk.job()
    assert await desk.claim(live_workers=1) == []
    assert [claim.job_id for claim in await desk.claim(live_workers=3)] == [free.id]
    assert [claim.job_id for claim in await desk.claim(live_workers=4)] == [pinned.id]


async def test_a_takeover_resumes_from_what_was_committed_and_fences_the_old_owner(
    desk: Desk, ledger: Ledger
):
    job = await desk.job()
    [old] = await desk.claim("old", lease_s=0)
    await ledger.ownership.commit(job.id, old.epoch, TILES[:1], JobProgress(stripes_done=1), finished=False)
    [new] = await desk.claim("new")
    assert (new.epoch, set(new.done), new.plan.digest) == (old.epoch + 1, {0}, job.plan.digest)

    before = await ledger.jobs.get("ann", job.id)
    forged = [verified(tile, "f" * 64) for tile in range(4)]
    for finished in (False, True):
        with pytest.raises(Fenced):
            await ledger.ownership.commit(job.id, old.epoch, forged, JobProgress(), finished=finished)
    await ledger.ownership.fail(job.id, old.epoch, "gave up")
    assert await ledger.ownership.renew("old", {job.id: old.epoch}, 600) == set()
    assert await ledger.jobs.get("ann", job.id) == before

    await ledger.ownership.commit(job.id, new.epoch, TILES[1:], JobProgress(), finished=True)
    assert await digests(ledger, job.id) == {each.tile: each.digest for each in TILES}
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job.id, old.epoch, forged, JobProgress(), finished=True)


async def test_a_renewed_lease_cannot_be_taken(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [claim] = await desk.claim("one", lease_s=0)
    assert await ledger.ownership.renew("one", {job.id: claim.epoch}, 600) == {job.id}
    assert await desk.claim("two") == []


async def test_a_job_is_done_only_with_every_tile_and_finishing_twice_is_harmless(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [claim] = await desk.claim()
    with pytest.raises(ValueError, match="never committed"):
        await ledger.ownership.commit(
            job.id, claim.epoch, [*TILES[:3], verified(9)], JobProgress(), finished=True
        )
    assert await ledger.tables.get("ann", job.id) is None
    for _ in range(2):
        await ledger.ownership.commit(job.id, claim.epoch, TILES[3:], JobProgress(), finished=True)
    done = await ledger.jobs.get("ann", job.id)
    assert (done.state, done.table_bytes, done.expires_at) == ("done", 400, None)


@pytest.mark.parametrize("ending", ["cancel", "delete"])
async def test_the_owner_of_a_cancelled_job_can_change_nothing(desk: Desk, ledger: Ledger, ending: str):
    job = await desk.job()
    [claim] = await desk.claim()
    await getattr(ledger.jobs, ending)("ann", job.id)
    assert await ledger.ownership.renew("one", {job.id: claim.epoch}, 600) == set()
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job.id, claim.epoch, TILES, JobProgress(), finished=True)
    assert desk.server.sql("SELECT state FROM jobs") == ["cancelled"]


async def test_a_timeline_stays_until_another_is_given(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [claim] = await desk.claim()
    for timeline in ([("w", "multiply", 0, 0.5, None, "")], None):
        await ledger.ownership.commit(job.id, claim.epoch, [], JobProgress(timeline=timeline), finished=False)
    assert await ledger.jobs.timeline("ann", job.id) == [["w", "multiply", 0, 0.5, None, ""]]


async def test_a_timeline_of_any_length_is_kept_once_though_parts_are_sent_twice(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [claim] = await desk.claim()
    assert await ledger.jobs.timeline("ann", job.id) == []
    rows = [("w", "multiply", number, 0.5, 1.0, "done") for number in range(45_000)]
    for first, last in (0, 10), (0, 15_000), (0, 10), (15_000, 45_000), (15_000, 45_000):
        progress = JobProgress(timeline=rows[first:last], timeline_from=first)
        await ledger.ownership.commit(job.id, claim.epoch, [], progress, finished=False)

    async def stripes(start: int) -> list[int]:
        return [row[2] for row in await ledger.jobs.timeline("ann", job.id, start)]

    assert [n for start in (0, 20_000, 40_000, 60_000) for n in await stripes(start)] == [*range(45_000)]
    assert await stripes(-3) == [44_997, 44_998, 44_999]
    assert await stripes(-(10**6)) == [*range(20_000)]
    assert await ledger.jobs.timeline("bob", job.id) is None


async def test_a_table_stays_done_while_its_lost_tiles_are_recomputed(desk: Desk, ledger: Ledger):
    job_id = await desk.finished()
    placed = await ledger.tables.locate("ann", job_id, [1, 2])
    assert await ledger.tables.reopen(placed[1]) is None
    [first] = await desk.claim()
    assert set(first.done) == {0, 2, 3}
    assert await ledger.tables.reopen(placed[1]) is None
    assert await desk.claim() == [], "a second report of one tile must not restart its repair"

    assert await ledger.tables.reopen(placed[2]) is None
    [second] = await desk.claim()
    assert set(second.done) == {0, 3}
    with pytest.raises(Fenced):
        await ledger.ownership.commit(job_id, first.epoch, TILES[1:2], JobProgress(), finished=True)
    job = await ledger.jobs.get("ann", job_id)
    assert (job.state, job.repairing) == ("done", True)
    assert len(await digests(ledger, job_id)) == 4

    await ledger.ownership.commit(job_id, second.epoch, TILES, JobProgress(), finished=True)
    mended = await ledger.jobs.get("ann", job_id)
    assert (mended.repairing, mended.error, mended.ended_at) == (False, None, job.ended_at)


async def test_a_failed_repair_leaves_the_job_done_but_its_table_is_not_reused(desk: Desk, ledger: Ledger):
    job_id = await desk.finished()
    assert (await ledger.jobs.precedents("ann", None, ["c"])).stored
    await ledger.tables.reopen((await ledger.tables.locate("ann", job_id, [0]))[0])
    [claim] = await desk.claim()
    await ledger.ownership.fail(job_id, claim.epoch, "the store is full")
    job = await ledger.jobs.get("ann", job_id)
    assert (job.state, job.repairing, job.error) == ("done", False, "the store is full")
    assert not (await ledger.jobs.precedents("ann", None, ["c"])).stored


async def test_another_coordinator_hears_of_a_jobs_end(desk: Desk):
    news = desk.open().jobs.endings()
    heard = asyncio.ensure_future(anext(news))
    async with asyncio.timeout(60):
        while not desk.server.sql(
            "SELECT 1 FROM pg_stat_activity WHERE query ~ 'LISTEN ended$' AND state = 'idle'"
        ):
            await asyncio.sleep(0.05)
        job_id = await desk.finished()
        assert await heard == (job_id, "done")
    await news.aclose()


async def test_a_job_fails_when_three_owners_fail_in_a_row_but_never_of_lapsed_leases(
    desk: Desk, ledger: Ledger
):
    async def fail_twice() -> None:
        for _ in range(2):
            [claim] = await desk.claim(lease_s=0)
            await desk.claim(lease_s=0)  # a crash is reported when the job has another owner
            for _ in range(2):  # any call may be repeated
                await ledger.ownership.owner_failed(job.id, claim.epoch, "it raised \0 \ud800")

    job = await desk.job()
    await fail_twice()
    for _ in range(30):
        [claim] = await desk.claim(lease_s=0)
    await ledger.ownership.commit(job.id, claim.epoch, TILES[:1], JobProgress(), finished=False)
    await fail_twice()
    [claim] = await desk.claim()
    await ledger.ownership.commit(
        job.id, claim.epoch, TILES[:1], JobProgress(), finished=False
    )  # no progress
    await ledger.ownership.owner_failed(job.id, claim.epoch, "it raised KeyError")
    failed = await ledger.jobs.get("ann", job.id)
    assert failed.state == "failed" and "KeyError" in failed.error


async def test_a_plan_that_cannot_be_read_does_not_stop_other_jobs_from_being_claimed(desk: Desk):
    broken, sound = await desk.job(), await desk.job()
    desk.server.sql(f"UPDATE jobs SET plan = '{{}}' WHERE id = '{broken.id}'")
    assert [claim.job_id for claim in await desk.claim()] == [sound.id]


async def test_accepting_a_job_writes_nothing_for_each_tile(desk: Desk):
    await desk.job()
    assert desk.server.sql("SELECT count(*) FROM segments") == [0]


LOSE_THE_CLAIM = "UPDATE jobs SET state = 'queued', epoch = 0, owner = NULL, lease_until = NULL"


async def test_a_claim_that_a_failover_loses_before_it_is_confirmed_gives_no_job(
    desk: Desk, monkeypatch: pytest.MonkeyPatch
):
    async def run_and_fail_over(*args, **options):
        rows = await run(*args, **options)
        monkeypatch.undo()
        desk.server.sql(LOSE_THE_CLAIM)
        assert [claim.epoch for claim in await desk.claim("two")] == [1]
        return rows

    await desk.job()
    run = Database.run
    monkeypatch.setattr(Database, "run", run_and_fail_over)
    assert await desk.claim("one") == []


async def test_an_owner_whose_confirmed_claim_was_lost_can_change_nothing(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [old] = await desk.claim("old")
    desk.server.sql(LOSE_THE_CLAIM)
    [new] = await desk.claim("new")
    before = await ledger.jobs.get("ann", job.id)
    for finished in (False, True):
        with pytest.raises(Fenced):
            await ledger.ownership.commit(job.id, 1, TILES, JobProgress(), finished=finished, owner=old.owner)
    await ledger.ownership.fail(job.id, 1, "gave up", old.owner)
    assert await ledger.jobs.get("ann", job.id) == before
    await ledger.ownership.commit(job.id, 1, TILES, JobProgress(), finished=True, owner=new.owner)


async def test_only_the_present_owner_learns_which_tiles_a_worker_must_keep(desk: Desk, ledger: Ledger):
    job = await desk.job()
    [old] = await desk.claim("old", lease_s=0)
    await ledger.ownership.commit(job.id, old.epoch, TILES[:1], JobProgress(), finished=False)
    [new] = await desk.claim("new")
    held = await ledger.archive.digests_held(job.id, new.epoch, ["maker", "neighbour"])
    assert held == {"maker": [TILES[0].digest], "neighbour": []}
    assert await ledger.archive.digests_held(job.id, old.epoch, ["maker"]) == {}
