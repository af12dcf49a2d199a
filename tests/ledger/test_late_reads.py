"""Which segments a coordinator has computed again when gateways report that they are late."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kinmul.coordinator.results.late_reads import GAVE_UP_S, REPORT_S, SHORTEST_REPAIR_S, LateReads
from kinmul.ledger.records.ownership import Fenced, JobProgress
from tests.ledger.desk import TILES, job_request

PAIR, OTHERS = ("maker", "checker"), ("third", "fourth")


class AnyTable:
    def __eq__(self, _):
        return True

    __hash__ = None


def pool(*down, empty=()):
    sessions = {name: SimpleNamespace(answering=name not in down) for name in (*PAIR, *OTHERS)}
    for name, session in sessions.items():
        session.live = session.answering
        session.holdings = [SimpleNamespace(job="another" if name in empty else AnyTable())]
    live = len(sessions) - len(down)
    return SimpleNamespace(
        sessions=sessions, live_count=live, lacks_second_machine=False, send=lambda _: None
    )


async def repair(desk, job, holders=PAIR):
    [claim] = await desk.claim()
    tiles = [replace(tile, holders=holders) for tile in TILES]
    await desk.ledger.ownership.commit(job, claim.epoch, tiles, JobProgress(), finished=True)
    return claim


def set_kind(desk, kind):
    desk.server.sql(
        f"""UPDATE jobs SET plan = jsonb_set(plan::jsonb, '{{reducer,kind}}', '"{kind}"')::json"""
    )


async def late(desk, job, workers, tile=0):
    await desk.ledger.segments.want(job, [tile])
    return await LateReads(desk.ledger).compute_again(workers)


async def test_only_the_late_holders_segments_are_computed_again_and_only_for_a_reader(desk, ledger):
    job = await desk.done()
    desk.server.sql("UPDATE unarchived_segments SET holders = '{maker,third}' WHERE tile > 1")
    assert not await LateReads(ledger).compute_again(pool(*PAIR))
    assert await late(desk, job, pool())
    assert not await late(desk, job, pool(), tile=1), "that would start the repair afresh"
    assert [set(holders) for _, holders in (await ledger.archive.on_holders(job)).values()].count(
        {*PAIR}
    ) == 2
    claim = await repair(desk, job)
    assert claim.lost == ((0,), (1,)) and claim.former_holders == {*PAIR}


async def test_a_segment_is_computed_a_second_time_at_once_only_if_its_holders_are_down(desk):
    job = await desk.done()
    assert await late(desk, job, pool())
    await repair(desk, job)
    assert not await late(desk, job, pool())
    assert not await late(desk, job, pool("maker"))
    assert await late(desk, job, pool(*PAIR))


async def test_a_job_of_several_steps_is_repeated_at_once_only_if_its_holders_are_down(desk):
    job = await desk.done()
    set_kind(desk, "pca")
    assert not await late(desk, job, pool())
    assert await late(desk, job, pool(*PAIR))


async def test_a_holder_without_a_copy_counts_as_down(desk):
    job, clock = await desk.done(), [0.0]

    async def is_passed(workers):
        reads = LateReads(desk.ledger, lambda: clock[0])
        await desk.ledger.segments.want(job, [0])
        assert not await reads.compute_again(workers), "its last report may be older than its copy"
        clock[0] += REPORT_S
        await desk.ledger.segments.want(job, [0])
        return await reads.compute_again(workers)

    assert await late(desk, job, pool())
    await repair(desk, job)
    assert not await is_passed(pool(empty=["maker"]))
    assert await is_passed(pool("checker", empty=["maker"]))
    await repair(desk, job)
    assert await is_passed(pool(*OTHERS, empty=PAIR)), "they can compute it themselves"


@pytest.mark.parametrize(
    ("kind", "job_s", "waits"), [("table", 5, [0, 10, 20]), ("pca", 5, [5, 20, 40]), ("pca", 0, [2, 8, 16])]
)
async def test_slow_holders_are_passed_after_a_wait_that_doubles(desk, kind, job_s, waits):
    job, clock = await desk.done(), [0.0]
    reads, timed = LateReads(desk.ledger, lambda: clock[0]), f"ended_at - interval '{job_s} s'"
    for wait_s in waits:
        set_kind(desk, kind)
        desk.server.sql(f"UPDATE jobs SET forecast_s = 100, started_at = {timed}")
        began = clock[0]
        while not await desk.ledger.segments.want(job, [0]) and not await reads.compute_again(pool()):
            clock[0] += 1
            assert clock[0] - began <= wait_s
        assert clock[0] - began == wait_s
        set_kind(desk, "table")
        await repair(desk, job)


async def test_a_reader_that_has_given_up_does_not_shorten_the_next_ones_wait(desk):
    job, clock = await desk.done(), [0.0]
    reads = LateReads(desk.ledger, lambda: clock[0])
    set_kind(desk, "pca")
    for clock[0] in 0, GAVE_UP_S + SHORTEST_REPAIR_S:
        await desk.ledger.segments.want(job, [0])
        assert not await reads.compute_again(pool())


async def test_nothing_is_reopened_that_no_other_worker_could_compute(desk):
    job = await desk.done()
    assert not await late(desk, job, pool(*OTHERS))
    assert not await late(desk, job, pool(*PAIR, "third"))


async def test_a_table_without_its_inputs_is_not_called_lost_because_its_holders_are_late(desk, ledger):
    job = await desk.done()
    desk.server.sql("UPDATE cohorts SET state = 'collected'")
    assert not await late(desk, job, pool())
    assert (await ledger.jobs.get("ann", job)).error is None


async def test_a_repair_whose_new_copies_share_a_rack_does_not_wait_for_the_store(desk, ledger):
    job = await desk.done()
    assert await late(desk, job, pool())
    await repair(desk, job, ("maker", "neighbour"))
    assert not (await ledger.jobs.get("ann", job)).repairing


async def test_a_table_is_readable_during_its_repair_unless_the_store_has_lost_a_segment(desk, ledger):
    job = await desk.done()
    assert await late(desk, job, pool()) and await ledger.tables.is_readable(job)
    await desk.archive()
    await ledger.tables.reopen_archived(job, [0])
    assert not await ledger.tables.is_readable(job)


async def test_a_table_is_reused_during_its_repair_unless_the_store_has_lost_a_segment(desk, ledger):
    job = await desk.done(cohort := await desk.cohort())
    assert await late(desk, job, pool())
    assert (await ledger.jobs.precedents("ann", None, ["c"])).stored
    assert (await ledger.jobs.reuse(job_request(cohort), job)).table_id == job
    await desk.archive()
    await ledger.tables.reopen_archived(job, [0])
    assert not (await ledger.jobs.precedents("ann", None, ["c"])).stored
    assert await ledger.jobs.reuse(job_request(cohort), job) is None


@pytest.mark.parametrize("claimed", [False, True], ids=["before it has begun", "while it runs"])
async def test_a_repair_ends_when_the_old_holders_have_archived_all_that_it_was_to_compute(
    desk, ledger, claimed
):
    job = await desk.done()
    assert await late(desk, job, pool())
    claims = await desk.claim() if claimed else []
    [table] = await ledger.archive.backlog({})
    await ledger.archive.archived([each for each in table.tiles if each.tile > 0])
    assert (await ledger.jobs.get("ann", job)).repairing
    await ledger.archive.archived(table.tiles)
    for claim in claims:
        with pytest.raises(Fenced):
            await ledger.ownership.commit(job, claim.epoch, TILES, JobProgress(), finished=False)
    ended = await ledger.jobs.get("ann", job)
    assert (ended.state, ended.repairing, ended.error, ended.tiles_unarchived) == ("done", False, None, 0)
    assert await desk.claim() == []


async def test_a_failed_repair_is_forgotten_once_the_old_holders_have_archived_the_table(desk, ledger):
    job = await desk.done()
    assert await late(desk, job, pool())
    [claim] = await desk.claim()
    await ledger.ownership.fail(job, claim.epoch, "its cohort is damaged")
    await desk.archive()
    assert (await ledger.jobs.get("ann", job)).error is None
    assert all(segment.good and segment.is_archived for segment in await ledger.tables.segments(job))


async def test_a_running_job_is_not_interrupted_for_an_early_reader(desk, ledger):
    job = await desk.job()
    [claim] = await desk.claim()
    await ledger.ownership.commit(job.id, claim.epoch, TILES[:2], JobProgress(), finished=False)
    assert not await late(desk, job.id, pool(*PAIR))
    await ledger.ownership.commit(job.id, claim.epoch, TILES[2:], JobProgress(), finished=True)
    assert await late(desk, job.id, pool(*PAIR))
