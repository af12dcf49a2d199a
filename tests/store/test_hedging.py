"""Whom a request asks, when gateways are frozen or merely uneven."""

import asyncio
from dataclasses import dataclass

import pytest

from kinmul.errors import Unavailable
from kinmul.store import hedging
from kinmul.store.gateway import Missing
from kinmul.store.hedging import Hedger, Suspects


@dataclass(eq=False)
class Stub:
    name: str
    delay_s: float = 0


async def write(hedger, gateways):
    """The gateways that were asked before any had answered, and all that were asked."""
    at_once, asked, answered = set(), set(), []

    async def attempt(gateway):
        asked.add(gateway.name)
        if not answered:
            at_once.add(gateway.name)
        await asyncio.sleep(gateway.delay_s)
        answered.append(gateway)

    assert len((await hedger.gather(gateways, attempt, 2, 60)).values) >= 2
    return at_once, asked


async def test_a_frozen_gateway_is_waited_for_once_and_used_again_when_it_thaws(monkeypatch):
    monkeypatch.setattr(hedging, "SHUN_S", 0)
    hedger, gateways = Hedger(Suspects()), [Stub("a", 3600), Stub("b"), Stub("c")]
    assert await write(hedger, gateways) == ({"a", "b"}, {"a", "b", "c"})
    for _ in range(3):
        at_once, _ = await write(hedger, gateways)
        assert at_once == {"a", "b", "c"}
    gateways[0].delay_s = 0
    await write(hedger, gateways)
    assert await write(hedger, gateways) == ({"a", "b"}, {"a", "b"})


async def test_haste_sends_few_extra_copies_however_often_a_gateway_lags(monkeypatch):
    monkeypatch.setattr(Hedger, "_haste", lambda _: 0)
    monkeypatch.setattr(Hedger, "_patience", lambda _: 60)
    hedger, extra = Hedger(Suspects()), 0
    for turn in range(100):
        _, asked = await write(hedger, [Stub(f"lagging-{turn}", 0.02), Stub("b"), Stub("c")])
        extra += len(asked) - 2
    assert 1 <= extra <= hedging.HASTY_BURST + 100 * hedging.HASTY_SHARE


async def how_many_asked(hedger, need, attempt, seconds):
    asked = []

    async def counted(gateway):
        asked.append(gateway)
        return await attempt(gateway)

    await hedger.gather([Stub(str(number)) for number in range(44)], counted, need, seconds)
    return len(asked)


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(Hedger, "_patience", lambda _: 0.02)
    monkeypatch.setattr(Hedger, "_haste", lambda _: 0.02)
    return Hedger(Suspects())


@pytest.mark.parametrize("need", [1, 2])
async def test_a_store_that_is_late_everywhere_is_not_asked_everywhere(impatient, need):
    for _ in range(3):  # by then, all that it asks are suspects
        assert await how_many_asked(impatient, need, lambda _: asyncio.sleep(3600), 0.5) <= 7


async def test_a_read_waits_for_a_late_holder_before_it_searches_the_whole_store(impatient, monkeypatch):
    monkeypatch.setattr(hedging, "FAR_PATIENCE", 3000)

    async def attempt(gateway):
        if gateway.name != "0":
            raise Missing(gateway.name)
        await asyncio.sleep(0.3)

    for _ in range(2):
        assert await how_many_asked(impatient, 1, attempt, 120) <= hedging.NEAR


@pytest.mark.parametrize("need", [1, 2])
async def test_the_last_nodes_are_found_behind_frozen_dead_and_refusing_ones(impatient, need):
    async def attempt(gateway):
        number = int(gateway.name)
        await asyncio.sleep(3600 if number < 4 else 0)
        if number < 42:
            raise Unavailable("dead") if number < 20 else Missing("not here")

    outcome = await impatient.gather([Stub(str(number)) for number in range(44)], attempt, need, 60)
    assert len(outcome.values) == need
