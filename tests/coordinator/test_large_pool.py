"""What a coordinator does for one job does not grow with its pool."""

import asyncio
from collections import Counter
from contextlib import suppress
from unittest.mock import Mock

import httpx
import msgspec
import pytest

from kinmul.client.transport.service import ServiceConnection
from kinmul.coordinator import user_limits as turns
from kinmul.errors import Unavailable
from kinmul.planning.plan import Request
from kinmul.planning.planner import plan
from kinmul.pool import ring
from kinmul.pool import sessions as pool
from kinmul.protocol import models
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import PROTOCOL, Assignment, Report
from kinmul.scheduling.events import TimePassed
from kinmul.scheduling.health import Health
from kinmul.scheduling.job import JobScheduler
from kinmul.scheduling.state import SlotState
from tests.scheduling import examples

PANEL = "ab" * 32


def member(number: int, machine: str) -> Member:
    texts = dict.fromkeys(("name", "host", "actor", "node_start", "version", "kernel"), f"worker-{number}")
    sizes = dict.fromkeys(("port", "pid", "cores", "rate", "memory_bytes"), 1)
    return Member(**texts, **sizes, machine=machine, protocol=PROTOCOL)


class Workers:
    """Each answers its first call, and holds back every later one until it is given news."""

    def __init__(self) -> None:
        self.calls: Counter[str] = Counter()
        self.held: dict[str, asyncio.Future[Report]] = {}
        self.told: dict[str, Assignment] = {}

    async def call(self, actor, method, payload, hold_s) -> bytes:
        self.calls[actor] += 1
        self.told[actor] = msgspec.msgpack.decode(payload, type=Assignment)
        if not self.told[actor].hold_s:
            return msgspec.msgpack.encode(Report())
        self.held[actor] = asyncio.get_running_loop().create_future()
        return msgspec.msgpack.encode(await self.held[actor])


async def settle() -> None:
    for _ in range(10):
        await asyncio.sleep(0)


@pytest.fixture
async def thousand():
    """All but one share a machine."""
    made = pool.Pool("one", Mock(call=(workers := Workers()).call), 1e8)
    made.set_members(member(number, "apart" if number == 777 else "large") for number in range(1000))
    made.tick()
    await settle()
    yield made, workers
    made.set_members([])


async def test_a_job_looks_at_few_workers_and_still_learns_of_the_second_machine(thousand):
    workers, _ = thousand
    assert workers.live_count == 1000
    for names in workers.shortlist(PANEL, 24), workers.sample():
        assert 24 < len(names) < 200
        assert {each.machine for each in workers.views(names)} == {"apart", "large"}


async def test_a_cohort_keeps_its_workers_until_they_are_not_to_be_had(thousand):
    workers, _ = thousand
    usual = workers.shortlist(PANEL, 24)
    assert workers.shortlist(PANEL, 24) == usual
    for name in usual:
        workers.ban(name)
    assert sum(each.live for each in workers.views(workers.shortlist(PANEL, 24))) == 24


async def test_a_released_worker_is_not_taken_for_slow(thousand):
    workers, _ = thousand
    first, *others = [session.member for session in workers.sessions.values()]
    workers.set_members([msgspec.structs.replace(first, quarantined="it was wrong"), *others])
    assert workers.live_count == 999
    workers.set_members([first, *others])
    assert [(each.live, each.slow) for each in workers.views([first.name])] == [(True, False)]


async def test_a_worker_that_another_misses_is_called_and_avoided_until_it_answers(thousand):
    workers, engine = thousand
    before, held = engine.calls.copy(), engine.held["worker-2"]
    engine.held["worker-1"].set_result(Report(silent=(("worker-2", 0),)))
    await settle()
    assert (engine.calls - before).keys() == {"worker-1", "worker-2"}
    assert [each.name for each in workers.views() if each.slow] == ["worker-2"]
    held.set_result(Report())
    await settle()
    assert not any(each.slow for each in workers.views())


@pytest.mark.parametrize("size", [8, 1000])
async def test_idle_workers_hear_who_is_down_and_a_large_pool_without_further_calls(size):
    workers = pool.Pool("one", Mock(call=(engine := Workers()).call), 1e8)
    workers.set_members(member(number, "machine") for number in range(size))
    workers.tick()
    await settle()
    engine.held["worker-2"].set_exception(Unavailable("it was killed"))
    engine.held["worker-1"].set_result(Report())
    await settle()
    informed = {name for name, told in engine.told.items() if told.down == ("worker-2",)} - {"worker-2"}
    assert informed == ({"worker-1"} if size > 8 else engine.told.keys() - {"worker-2"})
    workers.set_members([])


async def test_jobs_and_fetches_stop_counting_on_a_silent_worker_while_it_is_still_live(thousand):
    workers, engine = thousand
    told, held = asyncio.Queue(), engine.held["worker-2"]
    job = Mock(
        protocol=PROTOCOL,
        assignment_for=lambda *_, **__: None,
        load_on=lambda _: None,
        worker_silent=told.put_nowait,
    )
    job.protocol = PROTOCOL
    workers.sessions["worker-2"].tenants["job"] = job
    workers.send("worker-2")
    assert await told.get() == "worker-2"
    assert [(each.name, each.live) for each in workers.views() if each.slow] == [("worker-2", True)]
    assert [each.name for each in workers._list_shunned(0)] == ["worker-2"]
    held.set_result(Report())
    await settle()
    assert not any(each.slow for each in workers.views())


@pytest.mark.parametrize("served", [True, False])
async def test_a_request_is_told_to_keep_waiting_only_if_earlier_ones_succeed(monkeypatch, served):
    monkeypatch.setattr(turns, "TIMEOUT_S", 0.2)
    waiting, ends = turns.Turns(), [asyncio.Event() for _ in range(4)]

    async def request(end: asyncio.Event) -> None:
        async with waiting.of("ada"):
            await end.wait()
            if not served:
                raise Unavailable("the ledger is away")

    *earlier, last = (asyncio.create_task(request(end)) for end in ends)
    await asyncio.sleep(0)
    ends[0].set()
    with pytest.raises(Unavailable) as refusal:
        await last
    assert isinstance(refusal.value, turns.Queued) == served
    for task in earlier:
        task.cancel()
        with suppress(asyncio.CancelledError, Unavailable):
            await task


def test_a_client_that_is_told_to_keep_waiting_outlasts_its_timeout(monkeypatch):
    """Backing off between the refusals takes at least 1.5 s."""
    problem = {"reason": "unavailable", "message": "queued"}
    answers = [httpx.Response(503, json=problem, headers={models.QUEUED_HEADER: "1"}) for _ in range(6)]
    answers.append(httpx.Response(200, json=7))
    monkeypatch.setattr("kinmul.net.policy.FIRST_BACKOFF_S", 0.5)
    monkeypatch.setattr("kinmul.net.policy.MAX_BACKOFF_S", 0.5)
    service = ServiceConnection("http://coordinator", "token", ca=None, timeout_s=1.4)
    service.connections.http = httpx.Client(transport=httpx.MockTransport(lambda _: answers.pop(0)))
    assert service.call(int, "POST", "/jobs") == 7


@pytest.mark.parametrize("lag_s", [0, 60])
def test_a_coordinators_own_lag_makes_no_task_late(lag_s):
    workers = examples.pool(12)
    request = Request(a=examples.cohort(8000), b=examples.cohort(8000, name="b"))
    job = JobScheduler("job", 1, plan(request, workers), (), workers, 0)
    job.handle([], 0)
    job.handle([TimePassed(lag_s)], 50)
    assert all(slot.state is SlotState.PROMPT for slot in job.state.slots) == bool(lag_s)


async def test_new_jobs_avoid_a_worker_that_is_cut_off_from_the_others(thousand):
    made, workers = thousand
    watcher, alone, *following = sorted(made.sessions, key=ring.place)[: ring.MOST_WATCHED + 2]

    async def avoided_after(missed: dict[str, list[str]]) -> list[tuple[str, str]]:
        for name, others in missed.items():
            workers.held[name].set_result(Report(silent=tuple((other, 1.0) for other in others)))
            await settle()
        made.health = Health()
        made.tick()
        return [(view.name, view.side) for view in made.views() if view.slow]

    assert await avoided_after({alone: following, watcher: [alone]}) == [(alone, alone)]
    assert await avoided_after({watcher: []}) == []


async def test_what_many_jobs_decide_in_one_turn_of_the_loop_goes_out_in_one_call(thousand):
    made, workers = thousand
    session, before = made.sessions["worker-1"], workers.calls["worker-1"]
    for job in range(10):
        session.tenants[str(job)] = Mock(protocol=PROTOCOL, assignment_for=Mock(return_value=None))
        made.send("worker-1")
    await settle()
    assert workers.calls["worker-1"] == before + 1 and not session.stale
    assert all(tenant.assignment_for.call_count == 1 for tenant in session.tenants.values())


async def test_a_tick_looks_only_at_the_workers_that_are_due(thousand, monkeypatch):
    made, _ = thousand
    monkeypatch.setattr(pool, "time", Mock(monotonic=lambda: made._ticked_at))
    monkeypatch.setattr(made, "_look", look := Mock())
    made._look_by(made.sessions["worker-1"], 0)
    made.tick()
    assert [call.args[0].member.name for call in look.call_args_list] == ["worker-1"]


async def test_a_machine_is_lost_only_when_none_of_its_workers_answers():
    workers = pool.Pool("one", Mock(call=(engine := Workers()).call), 1e8)
    workers.set_members(member(number, "struck" if number < 2 else "sound") for number in range(4))
    assert not workers.has_lost("struck")  # none has been called yet
    workers.tick()
    await settle()
    for number, is_lost in (0, False), (1, True):
        engine.held[f"worker-{number}"].set_exception(Unavailable("it was killed"))
        await settle()
        assert [workers.has_lost(each) for each in ("struck", "sound", "unknown")] == [is_lost, False, False]
    workers.set_members([])
