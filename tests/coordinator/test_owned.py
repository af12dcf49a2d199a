"""An owner that has no workers, hears from none, or has had no ledger."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

import msgspec
import pytest

from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.errors import Unavailable
from kinmul.ledger.records.ownership import Claim, Fenced
from kinmul.planning.census import Census
from kinmul.planning.plan import Request
from kinmul.planning.planner import plan
from kinmul.planning.topology import Topology
from kinmul.pool.sessions import Pool
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import PROTOCOL, Report
from kinmul.protocol.tiles import VerifiedTile
from kinmul.scheduling import fairness
from kinmul.scheduling.job import JobScheduler
from tests.scheduling.examples import cohort, pool

PLAN = plan(Request(a=cohort(30_000), b=cohort(30_000, name="b")), pool(6))


async def test_committed_stripes_still_count_while_a_new_owner_has_no_worker():
    done = dict.fromkeys(PLAN.stripes[0].tiles + PLAN.stripes[1].tiles + PLAN.stripes[2].tiles[1:], "digest")
    ledger = AsyncMock()
    ledger.ownership.commit.side_effect = Fenced
    claim = Claim("job", "ada", 2, PLAN, 0, done, cpu_s_shown={"multiply": 7})
    await OwnedJob(claim, Pool("one", Mock(), 1e8), ledger, Watchdog()).run()
    told = ledger.ownership.commit.call_args.args[3]
    assert (told.stripes_done, told.cpu_s) == (2, {"multiply": 7})


async def test_a_job_that_has_outgrown_its_forecast_tells_its_workers_and_the_ledger_a_later_rank():
    """N1132."""
    views, ledger = pool(6), AsyncMock()
    sessions = {
        each.name: Mock(member=Mock(host="h", port=1), tenants={}, backlog_s=lambda _: 0) for each in views
    }
    workers = Mock(sessions=sessions, views=lambda *_: views, round_trip_s=0, lag_s=0, census=Census(views))
    workers.topology = Topology(frozenset(each.machine for each in views))
    work, rate = workers.census.capacity.core_rate, workers.census.rate  # forecast to take one CPU-second
    claim = Claim("job", "ada", 1, PLAN, fairness.rank(0, work, [], rate), {}, work=work)
    claim = msgspec.structs.replace(claim, cpu_s_shown={"multiply": 7, "check": 1})  # N2691
    (owner := OwnedJob(claim, workers, ledger, Watchdog())).tick()
    for cpu_s, counted in (1.5, 1), (100, 100), (150, 100):
        owner._scheduler.cpu_s["multiply"] = cpu_s
        await owner._commit(with_timeline=False)
        told = ledger.ownership.commit.call_args.args[3]
        assert (told.rank, told.work) == pytest.approx(
            (fairness.rank(0, counted * work, [], rate), counted * work)
        )
        assert told.cpu_s == {"multiply": 7 + cpu_s, "check": 1}
        assert owner.assignment_for(owner._scheduler.state.slots[0].name).rank == told.rank
    owner._leave_workers()


@pytest.mark.parametrize("unfit", [{"quarantined": "it miscomputed"}, {"draining": True}, {"protocol": 0}])
def test_a_worker_that_takes_no_tasks_is_no_loss_that_the_pool_can_bear(unfit):
    blank = {field.name: field.type() for field in msgspec.structs.fields(Member) if field.required}
    members = [Member(**blank | {"name": name, "machine": name, "protocol": PROTOCOL}) for name in "abc"]
    workers = Pool("one", Mock(), 1e8)
    workers.set_members(members)
    assert workers.bearable_losses == 1
    workers.set_members([msgspec.structs.replace(members[0], **unfit), *members[1:]])
    assert workers.bearable_losses == 0


@pytest.mark.parametrize("remembered", [[], ["old"]], ids=["restored", "registered here"])
def test_a_quarantined_workers_machine_is_awaited_only_if_this_pool_has_had_it(remembered):
    blank = {field.name: field.type() for field in msgspec.structs.fields(Member) if field.required}
    new, old = (Member(**blank | {"name": name, "machine": name}) for name in ("new", "old"))
    workers = Pool("one", Mock(), 1e8)
    workers.set_members([new, msgspec.structs.replace(old, quarantined="it miscomputed")], remembered)
    assert workers.topology.machines == {"new", *remembered}


async def test_workers_are_missed_when_calls_to_them_neither_fail_nor_return():
    """As when packets vanish. Another coordinator then takes its jobs, which test_changing_pool.py holds."""
    answers = [msgspec.msgpack.encode(Report())]

    async def call(*_):
        return answers.pop() if answers else await asyncio.Event().wait()

    workers = Pool("one", Mock(call=call), 1e8)
    place = {
        "name": "w",
        "machine": "m",
        "host": "h",
        "port": 1,
        "actor": "a",
        "pid": 1,
        "node_start": "",
        "version": "",
        "kernel": "",
    }
    workers.set_members([Member(**place, protocol=PROTOCOL, cores=1, rate=1, memory_bytes=1)])
    async with asyncio.timeout(120):
        for live in (1, 0):
            while workers.live_count != live:
                workers.tick()
                await asyncio.sleep(0.05)
    workers.set_members([])


def started(ledger) -> OwnedJob:
    views = pool(6)
    sessions = {
        view.name: Mock(member=Mock(host="h", port=1), tenants={}, backlog_s=lambda _: 0) for view in views
    }
    workers = Mock(
        sessions=sessions, views=lambda *_: views, round_trip_s=0, lag_s=0, topology=Topology({"m0", "m1"})
    )
    owner = OwnedJob(Claim("job", "ada", 1, PLAN, 0, {}), workers, ledger, Watchdog())
    owner.tick()
    return owner


async def test_what_piled_up_while_the_ledger_was_away_is_committed_in_calls_that_meet_their_deadline():
    async def commit(_job, _epoch, batch, progress, **_):
        if len(batch) > 10_000 or len(progress.timeline) > 50_000:
            raise Unavailable("the ledger did not answer within 5 s")
        assert progress.timeline_from == len(rows)
        tiles.extend(batch)
        rows.extend(progress.timeline)
        assert not progress.stripes_done or tiles == made

    tiles, rows, ledger = [], [], Mock(ownership=Mock(commit=commit))
    owner = started(ledger)
    made = [VerifiedTile(tile, "digest", 1, "entries", ()) for tile in range(60_001)]
    owner._verified += made
    owner._job.state.timeline += [("w", "check", number, 0, 0, "done") for number in range(150_000)]
    with patch.object(type(owner._job), "stripes_done", 1):
        await owner._commit(with_timeline=True)
    owner._leave_workers()
    assert tiles == made and [row[2] for row in rows] == list(range(150_000))


async def test_catching_up_takes_back_no_stripe_of_an_unanswered_commit_and_delays_no_quarantine():
    owner = started(ledger := AsyncMock())
    ledger.ownership.commit.side_effect = [Unavailable("its answer was lost"), None, None]
    with patch.object(type(owner._job), "stripes_done", 1):
        with pytest.raises(Unavailable):
            await owner._commit(with_timeline=True)
        owner._verified += [VerifiedTile(tile, "digest", 1, "entries", ()) for tile in range(3000)]
        owner._accused.append(("w", "it miscomputes"))
        await owner._commit(with_timeline=True)
    owner._leave_workers()
    assert [call.args[3].stripes_done for call in ledger.ownership.commit.call_args_list] == [1, 1, 1]
    assert ledger.mock_calls[1][0] == "members.quarantine"


@pytest.mark.parametrize("remembered", [{"m0"}, {"m0", "m1"}], ids=["restored", "registered here"])
def test_a_job_awaits_the_same_machines_as_the_pool(remembered):
    *live, quarantined = pool(7, per_machine=6)
    workers = [*live, msgspec.structs.replace(quarantined, live=False)]
    assert (
        JobScheduler("job", 1, PLAN, [], workers, 0, machines=remembered).state.topology.machines
        == remembered
    )
