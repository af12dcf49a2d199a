"""An owner commits a tile only under the digest that both its maker and its checker have named for it."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from kinmul.coordinator.owned import OwnedJob
from kinmul.coordinator.watchdog import Watchdog
from kinmul.ledger.ownership import Claim
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Check, Multiply, Outcome
from kinmul.protocol.vouchers import voucher
from tests.scheduling.examples import cohort, pool


def named(tile):
    return {"digest": f"bytes of {tile}", "size": 100 + tile, "entries_hash": f"entries of {tile}"}


async def run(faulty, spoil):
    """Six tiles on four machines. `spoil` changes each passed check for which `faulty(checker, maker)`."""
    views = pool(4)
    plan = planner.plan(Request(a=cohort(16), b=cohort(24, name="b"), scheme="uncoded"), views)
    plan = replace(plan, block_shape=(8, 8))
    sessions = {
        view.name: Mock(member=Mock(host="h", port=1), tenants={}, releases=[], backlog_s=lambda _: 0)
        for view in views
    }
    workers = Mock(sessions=sessions, views=lambda *_: views, round_trip_s=0, lag_s=0)
    workers.machines = {view.machine for view in views}
    owner = OwnedJob(Claim("job", "ada", 1, plan, 0, {}), workers, AsyncMock(), Watchdog())
    owner.tick()
    job, made, struck = owner._scheduler, {}, 0
    for _ in range(200):
        for name in list(job.state.by_name):
            assignment, _ = owner.assignment_for(name)
            for task in assignment.tasks:
                done = Outcome("job", 1, task.id, "done")
                if isinstance(task, Multiply):
                    tile = plan.tile_at(task.stripe, task.point)
                    made[task.id] = name, assignment.key, voucher(assignment.key, tile, **named(tile))
                    owner.reported(name, done)
                elif isinstance(task, Check) and task.source.task in made:
                    maker, key, vouched = made[task.source.task]
                    done = replace(done, voucher=vouched, **named(task.tile))
                    if faulty(name, maker):
                        done, struck = spoil(done, task.tile, assignment.key, key), struck + 1
                    owner.reported(name, done)
            owner._decide()
    owner._leave_workers()
    assert struck and owner._error is None
    committed = {each.tile: {field: getattr(each, field) for field in named(0)} for each in owner._verified}
    assert committed == {tile: named(tile) for tile in plan.tiles}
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
