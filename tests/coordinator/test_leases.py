"""Whether a job changes hands: real runners on a real ledger, with a pool that the test makes up."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import pytest

from kinmul.config import Node, PolicySettings, WorkerSettings
from kinmul.coordinator import runner
from kinmul.coordinator.jobs.pulse import MISSED_BEATS, Silences
from kinmul.errors import Unavailable
from kinmul.ledger.records.pulses import Reading
from tests.ledger.conftest import desk, long_deadline, server  # noqa: F401

pytestmark = pytest.mark.usefixtures("long_deadline")


@pytest.fixture
async def rig(desk, monkeypatch):  # noqa: F811
    """Two coordinators, whose rounds the test runs on a clock that it sets. The first owns a job."""

    def owned_job(claim, *_):
        return Mock(claim=claim, dealt_at=0, run=asyncio.Event().wait)

    monkeypatch.setattr(runner, "OwnedJob", owned_job)
    monkeypatch.setattr(runner, "CLAIM_EVERY_S", 0)
    for part in ("Confirmer", "Archiver"):
        monkeypatch.setattr(runner, part, Mock())
    rig = Rig(desk)
    monkeypatch.setattr(runner, "time", Mock(monotonic=lambda: rig.now))
    rig.owner, rig.other = rig.coordinator("owner"), rig.coordinator("other")
    rig.job = await desk.job()
    await rig.owner._claim()
    yield rig
    for each in (rig.owner, rig.other):
        for _, task in each._owned.values():
            task.cancel()


class Rig:
    now = 0.0

    def __init__(self, opened):
        self.desk = opened

    def coordinator(self, name):
        config = Mock(policy=PolicySettings(), worker=WorkerSettings(), nodes_of=lambda _: [name])
        made = runner.Runner(config, name, self.desk.open(), AsyncMock(), MagicMock(), Mock())
        made._pool, made._ready = Mock(live_count=5, lacks_second_machine=False), True
        return made

    def outage(self, seconds):
        self.now += seconds
        self.desk.server.sql(f"UPDATE jobs SET lease_until = lease_until - interval '{seconds} s'")

    async def run(self, seconds, *coordinators):
        """In each second, all try to claim before anybody renews."""
        for _ in range(seconds):
            self.outage(1)
            for step in ("_watch_leases", "_claim", "_renew"):
                for each in coordinators:
                    await getattr(each, step)()

    async def held_by(self):
        job = await self.desk.ledger.jobs.get("ann", self.job.id)
        return job.owner, job.epoch


async def test_an_outage_of_the_ledger_takes_no_job_from_its_owner(rig):
    rig.outage(60)
    await rig.run(5, rig.owner, rig.other)
    assert await rig.held_by() == ("owner", 1)


@pytest.mark.parametrize("seconds", [3, 30])
async def test_a_pause_of_the_head_takes_no_job_from_its_owner(rig, seconds):
    rig.owner._pool.live_count = rig.other._pool.live_count = 0
    await rig.run(seconds, rig.owner, rig.other)
    for each in (rig.other, rig.owner):
        each._pool.live_count = 5
        await rig.run(1, rig.owner, rig.other)
    await rig.run(10, rig.owner, rig.other)
    assert await rig.held_by() == ("owner", 1)


async def test_an_owner_that_alone_has_no_workers_loses_its_job(rig):
    rig.owner._pool.live_count = 0
    await rig.run(15, rig.owner, rig.other)
    assert await rig.held_by() == ("other", 2)


async def test_an_owner_that_alone_reaches_only_one_machine_loses_its_job(rig):
    rig.owner._pool.lacks_second_machine = True
    await rig.run(15, rig.owner, rig.other)
    assert await rig.held_by() == ("other", 2)


async def test_a_job_that_was_overdue_before_an_outage_of_the_ledger_is_not_taken_after_it(rig):
    for _ in range(8):
        rig.outage(1)
        await rig.other._watch_leases()
    await rig.owner._renew()
    with patch.object(rig.other._ledger.ownership, "lapsed", side_effect=Unavailable("it is away")):
        rig.outage(60)
        with pytest.raises(Unavailable):
            await rig.other._watch_leases()
    await rig.other._claim()
    assert await rig.held_by() == ("owner", 1)


@pytest.mark.parametrize("live", [0, 5])
async def test_a_dead_owners_job_is_taken_over(rig, live):
    rig.other._pool.live_count = live
    await rig.run(12, rig.other)
    assert await rig.held_by() == ("other", 2)


@pytest.mark.parametrize("step_s", [-7200, 7200])
async def test_a_step_of_the_ledgers_clock_neither_unseats_a_live_owner_nor_keeps_a_dead_one(rig, step_s):
    step = f"UPDATE jobs SET lease_until = lease_until - interval '{step_s} s'"
    rig.desk.server.sql(step)
    await rig.run(5, rig.owner, rig.other)
    assert await rig.held_by() == ("owner", 1)
    rig.desk.server.sql(step)
    await rig.run(12, rig.other)
    assert await rig.held_by() == ("other", 2)


@pytest.mark.parametrize(("many", "other"), [(2, 0), (0, 2)], ids=["small passes", "large passes"])
async def test_jobs_of_one_size_cannot_take_all_of_a_coordinators_places(rig, many, other):
    rig.owner._policy = PolicySettings(running_jobs=8)
    cohort = await rig.desk.cohort()

    async def running_after(count, size_class):
        for _ in range(count):
            await rig.desk.job(cohort, size_class=size_class)
        for _ in range(2):
            await rig.owner._claim()
        return len(rig.owner._owned)

    assert await running_after(8, many) == 8
    assert await running_after(3, 1) == 10
    assert await running_after(1, other) == 11


@pytest.mark.parametrize(
    ("ran_s", "silent", "held_by"),
    [(0, "owner", ("other", 2)), (600, "owner", ("owner", 1)), (0, "third", ("owner", 1))],
    ids=["young", "old", "another's silence"],
)
async def test_a_silent_owner_loses_only_jobs_that_had_run_for_less_than_its_silence(
    rig, ran_s, silent, held_by
):
    rig.desk.server.sql(f"UPDATE jobs SET started_at = now() - interval '{ran_s + 60} s'")
    await rig.desk.ledger.pulses.end_leases({silent: 60})
    await rig.other._claim()
    assert await rig.held_by() == held_by


async def test_coordinators_that_fall_silent_in_turn_move_a_job_only_once(rig):
    for silent, taker in ("owner", rig.other), ("other", rig.owner):
        await rig.desk.ledger.pulses.end_leases({silent: 60})
        await taker._claim()
    assert await rig.held_by() == ("other", 2)


async def test_silence_is_counted_in_the_observers_own_beats_and_ends_with_one_beat(desk):  # noqa: F811
    pulses, silences = desk.ledger.pulses, Silences()

    async def silent_after(beats):
        return [set(silences.after(await pulses.beat("observer"))) for _ in range(beats)][-1]

    await silent_after(1)
    for _ in range(2):
        await pulses.beat("owner")
        assert await silent_after(MISSED_BEATS) == set()
        assert await silent_after(1) == {"owner"}


def test_a_coordinator_that_is_slow_to_find_a_restarted_ledger_is_not_silent():
    silences = Silences()
    for beat in range(3):
        silences.after(Reading("before", {"observer": beat, "owner": beat}))
    assert not any(silences.after(Reading("after", {"observer": beat, "owner": 2})) for beat in range(100))


def test_a_coordinator_that_has_not_found_the_new_primary_is_unheard():
    silences = Silences()
    for beat in range(MISSED_BEATS):
        assert not silences.unheard(["observer", "owner"])
        silences.after(Reading("after", {"observer": beat}))
    assert silences.unheard(["observer", "owner"]).keys() == {"owner"}
    silences.after(Reading("after", {"observer": MISSED_BEATS, "owner": 0}))
    assert not silences.unheard(["observer", "owner"])


@pytest.mark.parametrize(("lost", "held_by"), [("10.0.0.1", ("other", 2)), ("10.0.0.2", ("owner", 1))])
async def test_an_old_job_is_taken_at_once_only_if_its_unheard_owners_machine_is_lost(rig, lost, held_by):
    rig.desk.server.sql("UPDATE jobs SET started_at = now() - interval '1 hour'")
    rig.other._coordinators = [Node(name="owner", role="coordinator", host="10.0.0.1", port=7000)]
    rig.other._pool.has_lost = lambda machine: machine == lost
    pulse = Mock(silent_s={}, unheard_s={"owner": 0.5}, silence=AsyncMock(side_effect=[None, EOFError]))
    with pytest.raises(EOFError):
        await rig.other.relieve_the_silent(pulse)
    await rig.other._claim()
    assert await rig.held_by() == held_by
