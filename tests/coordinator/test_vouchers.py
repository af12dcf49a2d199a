"""An owner commits a tile only under the digest that both its maker and its checker have named for it."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.ledger.records.ownership import Claim
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.planning.topology import Topology
from kinmul.protocol.tasks import Check, Decode, Multiply, Outcome
from kinmul.protocol.vouchers import voucher
from tests.scheduling.examples import cohort, pool


def named(tile):
    return {"digest": f"bytes of {tile}", "size": 100 + tile, "entries_hash": f"entries of {tile}"}


async def run(faulty, spoil, views=None, code=None, *, ends=True):
    """`spoil` changes each passed check for which `faulty(checker, maker)`. By default, on four machines."""
    views, code = views or pool(4), code or {"scheme": "uncoded"}
    plan = planner.plan(Request(a=cohort(16), b=cohort(24, name="b"), **code), views)
    plan = replace(plan, block_shape=(8, 8))
    sessions = {
        view.name: Mock(member=Mock(host="h", port=1), tenants={}, releases=[], backlog_s=lambda _: 0)
        for view in views
    }
    workers = Mock(sessions=sessions, views=lambda *_: views, round_trip_s=0, lag_s=0)
    workers.topology = Topology(frozenset(view.machine for view in views))
    owner = OwnedJob(Claim("job", "ada", 1, plan, 0, {}), workers, AsyncMock(), Watchdog())
    owner.tick()
    job, made, struck = owner._scheduler, {}, 0
    for _ in range(200):
        for name in list(job.state.by_name):
            assignment = owner.assignment_for(name)
            for task in assignment.tasks:
                done = Outcome("job", 1, task.id, "done")
                if isinstance(task, Multiply):
                    made[task.id] = name, assignment.key
                    owner.reported(name, done)
                elif isinstance(task, Decode):
                    if len(used := [each.task for each in task.replies if each.task in made]) >= plan.needed:
                        made[task.id] = name, assignment.key
                        owner.reported(name, replace(done, used=tuple(used[: plan.needed])))
                elif isinstance(task, Check) and task.source.task in made:
                    maker, key = made[task.source.task]
                    done = replace(
                        done, voucher=voucher(key, task.tile, **named(task.tile)), **named(task.tile)
                    )
                    if faulty(name, maker):
                        done, struck = spoil(done, task.tile, assignment.key, key), struck + 1
                    owner.reported(name, done)
            owner._decide()
    owner._leave_workers()
    assert struck and owner._error is None
    committed = {each.tile: {field: getattr(each, field) for field in named(0)} for each in owner._verified}
    assert committed == {tile: named(tile) for tile in plan.tiles if ends}
    return job


def forge(outcome, tile, own_key, _):
    return replace(outcome, voucher=voucher(own_key, tile, **named(tile + 1)), **named(tile + 1))


def mix_up(outcome, tile, _, makers_key):
    """As when a bit flips in the task's number of a true report."""
    return replace(outcome, voucher=voucher(makers_key, tile + 1, **named(tile + 1)), **named(tile + 1))


LIES = {
    "digest": lambda outcome, *_: replace(outcome, digest="other"),
    "size": lambda outcome, *_: replace(outcome, size=1),
    "hash of the entries": lambda outcome, *_: replace(outcome, entries_hash="other"),
    "a product's report": lambda outcome, *_: Outcome("job", 1, outcome.task, "done"),
    "a voucher of its own": forge,
    "another tile's report": mix_up,
}


@pytest.mark.parametrize("lie", LIES)
async def test_one_checkers_word_commits_nothing_and_gets_no_maker_blamed(lie):
    job = await run(lambda checker, _: checker == "w1", LIES[lie])
    assert not job.quarantined


async def test_a_maker_whose_vouchers_are_wrong_does_not_stop_the_job():
    job = await run(lambda _, maker: maker == "w1", lambda outcome, *_: replace(outcome, voucher="wrong"))
    assert set(job.quarantined) <= {"w1"}


CODES = {
    "uncoded": {"scheme": "uncoded"},
    "systematic": {"p": 1, "q": 2},
    "textbook": {"p": 1, "q": 2, "basis": "monomial"},
}


def misvouch(outcome, *_):
    return replace(outcome, voucher="wrong")


@pytest.mark.parametrize("code", CODES)
@pytest.mark.parametrize("per_machine", [1, 2])
async def test_a_machine_whose_vouchers_are_wrong_does_not_stop_a_job_on_two(code, per_machine):
    views = pool(2 * per_machine, per_machine=per_machine)
    faulty = {view.name for view in views[per_machine:]}
    job = await run(lambda _, maker: maker in faulty, misvouch, views, CODES[code])
    assert set(job.quarantined) <= faulty


@pytest.mark.parametrize("code", CODES)
@pytest.mark.parametrize(("per_machine", "machine"), [(1, 0), (1, 1), (2, 0), (3, 0)])
async def test_a_checker_that_spoils_vouchers_does_not_stop_a_job_on_two_machines(code, per_machine, machine):
    views = pool(2 * per_machine, per_machine=per_machine)
    faulty = {view.name for view in views[machine * per_machine :][:per_machine]}
    job = await run(lambda checker, _: checker in faulty, misvouch, views, CODES[code])
    assert not job.quarantined


async def test_a_textbook_job_whose_checkers_all_spoil_says_so_and_stops_making_its_tiles_again():
    spoiled = []

    def spoil(outcome, *_):
        spoiled.append(outcome)
        return misvouch(outcome)

    job = await run(lambda *_: True, spoil, pool(2), CODES["textbook"], ends=False)
    assert "another machine" in job.waiting_for and not job.quarantined
    assert len(spoiled) < 20 * len(job.plan.tiles)
