"""Whose word the coordinator takes for a stored cohort's counts and derived chunks."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from kinmul.client.transport.service import SILENCE_S
from kinmul.coordinator.cohorts import deriving
from kinmul.coordinator.results.selecting import Selector
from kinmul.engine.client import CALL_S
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.net.policy import Budget, Policy, TryAgain
from kinmul.planning.plan import CohortFacts
from kinmul.planning.topology import Topology
from kinmul.pool import agreement
from kinmul.pool.sessions import WorkerSession
from kinmul.protocol import numbers
from kinmul.protocol.tasks import PROTOCOL, CountCalls, Derive
from kinmul.scheduling.health import Health

PARENT = CohortFacts(id="c", digest="d", samples=1, markers=1, max_square_norm=0, missing=0)
REQUEST = Derive("upload", 0, PARENT, *(numbers.compress([0]),) * 3)


class Workers:
    """Stands for the pool, the engine and the ledger. A name's letter is its machine; None is silence."""

    def __init__(self, **answers):
        self.answers, self.quarantined, self.staged, self.live_count = answers, set(), None, len(answers)
        self.health = Health()
        self.topology = Topology({name[0] for name in answers})
        self.sessions = {
            name: WorkerSession(
                member=SimpleNamespace(name=name, actor=name, machine=name[0], protocol=PROTOCOL),
                live=answer is not None,
            )
            for name, answer in answers.items()
        }

    def send(self, name):
        """A worker is probed if its answer is late, as it can be on a busy machine."""

    async def call(self, actor, method, payload):
        if self.answers[actor] in msgspec.msgpack.decode(payload, type=Derive).store_if:
            self.staged = self.answers[actor]
        return self.answers[actor]

    async def quarantine(self, name, reason, job):
        self.quarantined.add(name)

    def ban(self, name):
        pass

    async def select(self):
        async def call(actor, method, payload):
            return msgspec.msgpack.encode([self.answers[actor]])

        plan = SimpleNamespace(samples_of=lambda _: [range(1)] * 2, tile_shape=(1, 1), markers=1)
        names = dict.fromkeys(("table_id", "digest", "object", "source"), "")
        segment = SimpleNamespace(**names, start=0, holders={}, parts={0: (0, 1, "")})
        return (await Selector(self, SimpleNamespace(call=call)).select(plan, {0: segment}, 1))[0]

    async def derive(self):
        return await deriving.Deriver(self, self, self).derive("user", [REQUEST])


@pytest.mark.parametrize(
    "answers",
    [
        {"a1": b"bad", "a2": b"bad", "b": b"good", "c": b"good"},
        {"a1": b"bad", "a2": b"good", "b": b"good"},
        {"a1": b"bad", "a2": b"good", "a3": b"good"},
        {"a": b"bad", "b": b"worse", "c": b"good", "d": b"good"},
    ],
)
async def test_the_answer_of_two_machines_wins_and_only_the_outvoted_are_quarantined(answers):
    workers = Workers(**answers)
    for _ in range(200):  # the workers are asked in a random order
        assert await workers.derive() == ["good"] and workers.staged == b"good"
    assert workers.quarantined == {name for name, answer in answers.items() if answer != b"good"}


@pytest.mark.parametrize(
    ("answers", "why"),
    [
        ({"a1": b"bad", "a2": b"bad", "b": None}, "only 1 answered"),
        ({"a1": b"bad", "a2": b"bad", "b1": b"good", "b2": b"good"}, "differ"),
    ],
)
async def test_one_machines_word_is_never_enough_while_the_pool_has_another(answers, why, monkeypatch):
    monkeypatch.setattr(deriving, "DEADLINE_S", 0.02)
    monkeypatch.setattr(deriving, "SLOWEST_BYTES_S", 1000)  # so that no worker is ever given up on
    monkeypatch.setattr(deriving, "LATE_S", 0.01)
    workers = Workers(**answers)
    for _ in range(10):  # the workers are asked in a random order
        with pytest.raises(Unavailable, match=why):
            await workers.derive()
    assert not workers.quarantined


async def test_one_machines_word_is_not_enough_once_the_other_has_left(monkeypatch):
    monkeypatch.setattr(deriving, "DEADLINE_S", 0.02)
    monkeypatch.setattr(deriving, "SLOWEST_BYTES_S", 1000)
    monkeypatch.setattr(deriving, "LATE_S", 0.01)
    workers = Workers(a1=b"bad", a2=b"bad")
    workers.topology.machines.add("b")
    with pytest.raises(Unavailable, match="only 1 answered"):
        await workers.derive()
    assert await workers.select() is None


async def test_large_entries_are_those_that_two_machines_find_and_nobody_is_blamed():
    workers = Workers(a1=b"bad", a2=b"bad", b=b"good", c=b"good")
    assert {await workers.select() for _ in range(50)} == {b"good"} and not workers.quarantined


async def test_a_silent_worker_is_passed_while_it_is_live_and_no_backup_is_due(monkeypatch):
    monkeypatch.setattr(deriving, "Policy", lambda name, **_: Policy(name, min_delay_s=1e6))
    monkeypatch.setattr(deriving, "DEADLINE_S", 1e6)
    workers, frozen = Workers(a=b"good", b=b"good", c=b"good"), []
    call = workers.call

    async def freeze_the_first(actor, *rest):
        if not frozen:
            frozen.append(actor)
            workers.health.fell_silent(actor)
        return await (asyncio.Event().wait() if actor in frozen else call(actor, *rest))

    workers.call = freeze_the_first
    assert await workers.derive() == ["good"]


async def test_two_machines_count_at_the_same_time(monkeypatch):
    monkeypatch.setattr(deriving, "LATE_S", 1e6)
    monkeypatch.setattr(deriving, "DEADLINE_S", 1e6)
    workers, both = Workers(a1=b"", a2=b"", b=b""), asyncio.Barrier(2)

    async def call(actor, method, payload):
        await both.wait()
        return bytes(32)

    workers.call = call
    assert not (await deriving.Deriver(workers, workers, workers).count("user", PARENT)).any()


@pytest.mark.parametrize(("samples", "requests"), [(500, 1), (10_000, 8), (100_000, 49)])
async def test_a_count_is_spread_over_the_pool_but_not_in_tiny_requests(samples, requests):
    workers, asked = Workers(**dict.fromkeys("abcdefgh", b"")), set()

    async def call(actor, method, payload):
        asked.add(rows := msgspec.msgpack.decode(payload, type=CountCalls).rows)
        return np.tile(np.array([len(numbers.expand(rows, samples)), 0, 0, 0], "<i4"), 60_000).tobytes()

    workers.call = call
    cohort = msgspec.structs.replace(PARENT, samples=samples, markers=60_000)
    counts = await deriving.Deriver(workers, workers, workers).count("user", cohort)
    assert len(asked) == requests and (counts == [samples, 0, 0, 0]).all()


async def test_a_worker_is_given_the_time_to_read_what_it_counts():
    workers, given = Workers(a=b"", b=b""), []

    async def call(actor, method, payload, hold_s=0):
        given.append(hold_s + CALL_S)
        return bytes(16 * deriving.COUNTED_MARKERS)

    workers.call = call
    cohort = msgspec.structs.replace(PARENT, samples=512, markers=8_000_000)
    await deriving.Deriver(workers, workers, workers).count("user", cohort)
    assert min(given) >= 512 * 2_000_000 / deriving.SLOWEST_BYTES_S


async def test_without_live_workers_the_reason_is_given_long_before_a_client_hangs_up(monkeypatch):
    seconds = itertools.count()
    monkeypatch.setattr(agreement, "time", SimpleNamespace(monotonic=seconds.__next__))
    monkeypatch.setattr(deriving, "LATE_S", 0.01)
    with pytest.raises(Unavailable) as answer:
        await Workers(a=None, b=None).derive()
    assert next(seconds) < SILENCE_S / 2

    async def ask(attempt):
        raise TryAgain(str(answer.value))

    with pytest.raises(Unavailable, match=r"^too few workers are live"):
        await Policy("coordinator", min_delay_s=1).call(["url"], ask, timeout_s=1)


@pytest.mark.parametrize("is_lost", [True, False])
async def test_a_chunk_that_two_machines_cannot_read_is_refused_only_if_the_store_confirms_that(is_lost):
    workers, asked = Workers(a=b"good", b=b"good", c=b"good"), []

    async def call(*given):
        if not asked:
            raise Corrupt("the store has lost a part of cohort c")
        return await workers.call(*given)

    async def refuse_if_lost(failure):
        asked.append(failure)
        if is_lost:
            raise Refused("bad-input", failure)

    deriver = deriving.Deriver(workers, SimpleNamespace(call=call), workers, refuse_if_lost)
    with pytest.raises(Refused, match="lost a part") if is_lost else contextlib.nullcontext():
        assert await deriver.derive("user", [REQUEST]) == ["good"]


async def test_that_refusal_does_not_wait_for_the_retries_that_all_users_share(monkeypatch):
    monkeypatch.setattr(Budget, "take", lambda *_, **__: False)
    workers = Workers(a1=b"", a2=b"", b=b"")

    async def call(*_):
        raise Corrupt("the store has lost a part of cohort c")

    async def refuse_if_lost(failure):
        raise Refused("bad-input", failure)

    deriver = deriving.Deriver(workers, SimpleNamespace(call=call), workers, refuse_if_lost)
    with pytest.raises(Refused, match="lost a part"):
        await deriver.derive("user", [REQUEST])
