"""In a crowded pool a job begins only when its turn is near. The pool and the owners are the real ones."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from kinmul.coordinator.jobs.owned import HELD, OwnedJob
from kinmul.coordinator.jobs.tending import Tender
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.ledger.records.ownership import Claim
from kinmul.planning.plan import Request
from kinmul.planning.planner import plan
from kinmul.pool.sessions import Pool
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import PROTOCOL, Load, Usage
from kinmul.scheduling import starting
from tests.scheduling.examples import cohort, pool

VIEWS = pool(6)
LONG = plan(Request(a=cohort(30_000), b=cohort(30_000, name="b")), VIEWS)
TINY = plan(Request(a=cohort(300), b=cohort(300, name="b"), workers=6), VIEWS)
BUSY, STUCK = Usage(working=0.6, starved=0.3), Usage(working=0.05, inputs=0.95)


class World:
    """Six live workers that never end a task."""

    def __init__(self):
        self.pool, self.jobs, self.tasks = Pool("one", Mock(), 1e8), {}, {}
        self.pool.tick, self.pool.send = Mock(), Mock()
        blank = {field.name: field.type() for field in msgspec.structs.fields(Member) if field.required}
        shared = "name", "machine", "rate", "cores", "memory_bytes"
        facts = ({name: getattr(view, name) for name in shared} | {"protocol": PROTOCOL} for view in VIEWS)
        self.pool.set_members(Member(**blank | each) for each in facts)
        for session in self.pool.sessions.values():
            session.answering = True
            self.pool._update_liveness(session)
        self.tender = Tender(self.pool)

    def report(self, usage, other_ranks=(), workers=6):
        for session in list(self.pool.sessions.values())[:workers]:
            session.usage, session.loads = usage, tuple(Load(rank, 5) for rank in other_ranks)

    async def claim(self, *ranks, plan=LONG):
        for rank in ranks:
            claim = Claim(f"job{rank}", "ada", 1, plan, rank, {})
            self.jobs[rank] = job = OwnedJob(claim, self.pool, AsyncMock(), Watchdog())
            self.tasks[rank] = asyncio.create_task(self.tender.see_through(job))
            await asyncio.sleep(0)

    async def end(self, *ranks):
        for task in map(self.tasks.pop, ranks):
            task.cancel()
            await asyncio.wait([task])

    async def dealt(self):
        """The ranks of the jobs that have tasks on some worker, after one more tick."""
        await self.tender._tick()
        return sorted({load.rank for each in self.pool.sessions.values() for load in each.loads_before(1e9)})


@pytest.fixture
async def world(monkeypatch):
    monkeypatch.setattr(starting, "UNSEEN_S", 1e6)  # however slow this machine is
    yield (world := World())
    await world.end(*world.tasks)


async def test_jobs_begin_in_the_order_of_their_ranks_as_others_end_and_an_urgent_one_at_once(world):
    world.report(BUSY)
    await world.claim(10, 20, 30, 70, 60, 50, 40, plan=TINY)
    assert await world.dealt() == [10, 20, 30]
    await world.end(10)
    assert await world.dealt() == [20, 30, 40]
    await world.claim(5, plan=TINY)
    assert await world.dealt() == [5, 20, 30, 40]
    await world.end(5, 20, 30, 40)
    assert await world.dealt() == [50, 60, 70]


async def test_a_job_that_is_held_tells_its_user_why_and_then_no_longer(world):
    await world.claim(10, 20, 30, 40)
    assert world.jobs[40]._progress(False).waiting_for == HELD
    await world.end(10)
    await world.dealt()
    assert world.jobs[40]._progress(False).waiting_for is None


async def test_another_coordinators_jobs_count_if_they_are_more_urgent(world):
    world.report(BUSY, other_ranks=(10, 20, 30))
    await world.claim(40, 25, plan=TINY)
    assert await world.dealt() == [10, 20, 25, 30]


async def test_a_job_that_waits_for_another_coordinators_has_the_workers_asked_for_news(world):
    world.report(BUSY, other_ranks=(10, 20, 30))
    await world.claim(40)
    assert 40 not in await world.dealt()
    assert {call.args[0] for call in world.pool.send.call_args_list} == set(world.pool.sessions)
    world.report(BUSY, other_ranks=(20, 30))
    assert 40 in await world.dealt()


async def test_a_job_is_not_held_while_most_workers_could_take_it(world):
    world.report(BUSY)
    world.report(BUSY, other_ranks=(10, 20, 30), workers=3)
    await world.claim(40)
    assert 40 in await world.dealt()


async def test_long_jobs_hold_up_others_only_until_the_workers_show_that_they_are_stuck(world, monkeypatch):
    world.report(STUCK)
    await world.claim(10, 20, 30, 40)
    assert await world.dealt() == [10, 20, 30]
    monkeypatch.setattr(starting, "UNSEEN_S", 0)
    assert await world.dealt() == [10, 20, 30, 40]


async def test_tiny_jobs_that_leave_the_cores_idle_all_run_at_once(world):
    world.report(Usage(working=0.4))
    await world.claim(*range(1, 13), plan=TINY)
    assert await world.dealt() == [*range(1, 13)]


@pytest.mark.parametrize(("usage", "is_crowded"), [(BUSY, True), (STUCK, False)])
async def test_a_running_job_hears_whether_the_pool_is_crowded(world, usage, is_crowded):
    await world.claim(1, plan=TINY)
    world.report(usage, other_ranks=(10, 20))
    world.jobs[1]._next_scan_at = 0
    await world.dealt()
    assert world.jobs[1]._scheduler._lateness.is_crowded == is_crowded
