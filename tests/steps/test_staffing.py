"""Whom the owner of a job of several steps enlists, as workers stall, go and come. No cluster is needed."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from kinmul.coordinator.jobs import stepped
from kinmul.coordinator.reports import plan_info
from kinmul.ledger.records.ownership import Claim
from kinmul.planning.census import Census
from kinmul.planning.steps import plan_steps
from kinmul.planning.topology import Topology
from kinmul.pool.sessions import WorkerSession
from kinmul.pool.spreading import Homes
from kinmul.protocol.steps import Crew, Lead, Led
from kinmul.protocol.tasks import PROTOCOL, Address
from kinmul.scheduling.steps import Leaders
from kinmul.worker.steps import asking, leading, service
from tests.steps.local import Pca
from tests.steps.test_asking import answer, called, facts, plan, pool
from tests.steps.test_kept_matrix import request


class Rig:
    """Stands for the pool, the engine and the ledger. Its leaders say what the test has them say."""

    def __init__(self, workers, live):
        self.workers, self.leads, self.progress, self.steps = workers, {}, [], 0
        self.ledger, self.say = AsyncMock(), lambda actor, lead: Led(steps=self.steps)
        self.topology = Topology(frozenset(each.machine for each in workers))
        self.homes = Homes([Address(each.name, "", 0) for each in workers])
        fields = {"host": "", "port": 0, "protocol": PROTOCOL, "quarantined": None}
        self.sessions = {
            each.name: WorkerSession(SimpleNamespace(name=each.name, actor=each.name, **fields))
            for each in workers
        }
        self.set_live(live)

    def set_live(self, count):
        self.live_count = count
        for nth, session in enumerate(self.sessions.values()):
            session.live = nth < count

    def sample(self):
        return []

    def views(self, names=None, rank=0, protocol=0):
        able = (each for each in self.workers if self.sessions[each.name].speaks(protocol))
        return [replace(each, live=self.sessions[each.name].live) for each in able]

    async def call(self, actor, method, payload, *_):
        await asyncio.sleep(0.001)
        if method != "lead":
            return b""
        self.leads[actor] = lead = msgspec.msgpack.decode(payload, type=Lead)
        return msgspec.msgpack.encode(self.say(actor, lead))

    def ban(self, name):
        self.sessions[name].live = False

    async def settle(self):
        """The progress that is recorded once each of the owner's loops has had many turns."""
        enough = len(self.progress) + 30
        while len(self.progress) < enough:
            assert not self.task.done(), self.task.exception()
            await asyncio.sleep(0.001)
        return self.progress[-1]

    @contextlib.asynccontextmanager
    async def running(self, samples, reducer=None):
        asked = replace(request(samples), reducer=reducer) if reducer else request(samples)
        ledger = self.ledger
        ledger.ownership.commit.side_effect = lambda *given, **_: self.progress.append(given[3])
        claim = Claim("j", "ann", 1, plan_steps(asked, Census(self.workers))[0], 0, ())
        self.task = asyncio.create_task(stepped.SteppedJob(claim, self, ledger, self, AsyncMock()).run())
        try:
            yield
        finally:
            self.task.cancel()
            await asyncio.wait([self.task])


@pytest.fixture(autouse=True)
def no_rests(monkeypatch):
    for name in ("LOOK_EVERY_S", "SURVEY_EVERY_S", "PROGRESS_EVERY_S"):
        monkeypatch.setattr(stepped, name, 0.001, raising=False)


def keepers(lead):
    return {each.name for pair in lead.crew.twins for each in pair}


async def test_a_matrix_waits_for_its_keepers_and_takes_up_those_that_return():
    async with (rig := Rig(pool(6), live=2)).running(39_000):
        assert "the 2 that are live cannot hold" in str((await rig.settle()).waiting_for) and not rig.leads
        for live in (4, 6):  # the plan tolerates the loss of two
            rig.set_live(live)
            assert not (await rig.settle()).waiting_for
            assert {len(keepers(lead)) for lead in rig.leads.values()} == {live}


async def test_a_job_that_began_on_two_workers_moves_to_the_whole_pool():
    async with (rig := Rig(pool(12), live=2)).running(16_000):
        assert len((await rig.settle()).workers) == 2
        rig.set_live(12)
        assert len((await rig.settle()).workers) == 12
        assert {len(keepers(lead)) for lead in rig.leads.values()} == {12}


async def test_a_tiny_worker_keeps_no_part():
    tiny, *others = pool(7)
    async with (rig := Rig([replace(tiny, memory_bytes=64 << 20), *others], live=7)).running(39_000):
        await rig.settle()
        assert {frozenset(keepers(lead)) for lead in rig.leads.values()} == {
            frozenset(w.name for w in others)
        }


async def test_workers_too_small_to_lead_do_not_while_larger_ones_are_only_away():
    workers = [replace(each, memory_bytes=16 << 20) for each in pool(4)] + pool(6)[4:]
    async with (rig := Rig(workers, live=4)).running(1000, Pca()):
        assert "memory" in str((await rig.settle()).waiting_for) and not rig.leads
        rig.set_live(6)
        await rig.settle()
        assert rig.leads.keys() == {"w4", "w5"}


async def test_leaders_hear_of_absent_workers_outside_this_owners_crew():
    async with (rig := Rig(pool(6), live=5)).running(6000):
        await rig.settle()
        assert {lead.absent for lead in rig.leads.values()} == {("w5",)}


async def test_the_steps_done_do_not_go_back_when_leaders_start_again():
    async with (rig := Rig(pool(6), live=6)).running(6000):
        for rig.steps in (9, 0):
            assert (await rig.settle()).steps_done == 9


async def test_a_verdict_goes_with_its_process():
    (rig := Rig(pool(2), live=2)).say = lambda actor, _: answer("wrong" if actor == "w0" else "right")
    async with rig.running(6000):
        assert "a third machine" in (await rig.settle()).waiting_for
        rig.sessions["w0"].member.actor = "mended"
        await asyncio.wait([rig.task], timeout=30)
    assert [each.digest for each in rig.ledger.ownership.commit.call_args.args[2]] == ["right"]


async def test_a_recorded_accusation_is_dropped_and_a_released_worker_can_be_caught_again():
    known = {name: asking.Workers(Address(name, "", 0), Crew(()), accused={"w2"}) for name in ("w0", "w1")}

    def say(actor, lead):
        if actor not in known:
            return Led()
        leading.Leader.hear(SimpleNamespace(_workers=known[actor]), lead)
        return Led(accused=tuple(known[actor].accused))

    (rig := Rig(pool(3), live=3)).say = say
    for _owner in range(2):
        async with rig.running(6000):
            await rig.settle()
            rig.set_live(3)
            await rig.settle()
        assert rig.ledger.members.quarantine.call_count == 1
    async with rig.running(6000):
        for count in (2, 3):
            for each in known.values():
                each.accused.add("w2")
            await rig.settle()
            rig.set_live(3)
            assert (await rig.settle()).quarantined == ["w2"]
            assert rig.ledger.members.quarantine.call_count == count


async def test_a_leader_starts_again_only_with_a_much_larger_crew(monkeypatch):
    leader = MagicMock(return_value=MagicMock(answer=asyncio.Event().wait, report=Led))
    for name, stand_in in {"Leader": leader, "Links": MagicMock(), "tls": MagicMock()}.items():
        monkeypatch.setattr(service, name, stand_in)
    equipment = MagicMock(budget=SimpleNamespace(total=1 << 30, replies=0), cache=SimpleNamespace(limit=0))
    jobs = service.StepJobs(MagicMock(), equipment, lambda: Address("w0", "", 0))
    for size in (2, 3, 12, 2, 12):
        crew = Crew(tuple(Address(f"w{n}", "", 0) for n in range(size)))
        asked = Lead("j", 1, plan(facts(), pool(2)), 0, crew, (), 0.001)
        await jobs.handle("lead", msgspec.msgpack.encode(asked))
    await jobs.handle("dismiss", msgspec.msgpack.encode({"job": "j"}))
    assert [len(call.args[0].crew.holders) for call in leader.call_args_list] == [2, 12]


def test_other_leaders_are_called_if_all_stall_but_ever_more_slowly():
    leaders, names = called(workers := pool(24, per_machine=2))
    times = []
    for now in range(1, 1000):
        for name in names:
            leaders.heard(name, Led(steps=min(now, 100)), now)
        times += [now] * len(leaders.call(workers, leaders.lacking(bool, now), bool, now))
    assert 110 < times[0] == times[1] < 120 and len(times) <= 16
    assert len({each.worker.machine for each in list(leaders.called.values())[:12]}) == 12


def test_a_step_within_the_forecast_is_no_stall():
    leaders = Leaders(plan(facts(), workers := pool(6)), Topology, 500)
    leaders.call(workers, 3, bool, 0)
    assert (leaders.lacking(bool, 500), leaders.lacking(bool, 600)) == (0, 2)


def test_groups_that_share_a_band_tolerate_their_own_spares():
    assert plan_info(replace(plan(facts(), pool(2)), p=10, q=3, workers=16, groups=3), None).tolerates == 2
