"""How often the keepers of one part sum its tiles, in simulated time and with the shipped patience.

The holders and makers are real. Their arithmetic is replaced by waiting on a few simulated cores.
"""

import asyncio
import contextlib
import random
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from kinmul.protocol.steps import Keep, MatrixPart
from kinmul.protocol.tasks import Address
from kinmul.worker.steps import holding
from kinmul.worker.steps.links import Reply
from kinmul.worker.steps.matrix import making
from tests.net.clock import Clock, SimulatedLoop
from tests.steps.test_asking import facts

KEEPERS, CORES, TILES, SUM_S = ("a", "b", "c"), 5, 300, 0.5
SUMS = Reply.of(bytes(8 * making.TILE**2))  # of the real size, since a holder keeps only so many bytes


class Keepers:
    def __init__(self, monkeypatch, seed):
        self.clock, self.random, self.summed = Clock(), random.Random(seed), Counter()
        self.slowness = lambda name, now_s: 1.0  # by which all work of a keeper takes longer
        self.paused_until = lambda name, now_s: 0.0
        self.cores = {name: asyncio.Semaphore(CORES) for name in KEEPERS}
        for module in making, holding:
            monkeypatch.setattr(module, "time", self.clock)
        for name, value in {
            "sum_pairs": self.sum_pairs,
            "on_a_core": lambda equipment, *_: self.work(equipment, SUM_S / 10),  # a check, or the counts
            "on_cores": lambda *_: asyncio.sleep(0),
            "_rows": lambda *_: asyncio.sleep(0, (None, None)),
            "_entries": lambda *_: None,
            "TILE": 1,
        }.items():
            monkeypatch.setattr(making, name, value)
        self.holders = {name: holding.Holder(self.equipment(name), Mock(), self) for name in KEEPERS}

    def equipment(self, name):
        return SimpleNamespace(
            name=name,
            budget=SimpleNamespace(threads=CORES, one_product=1 << 30),
            demand=SimpleNamespace(working=lambda _: contextlib.nullcontext()),
            tile_threads=SimpleNamespace(run=lambda *_: asyncio.sleep(0, Mock(tiles=range(TILES)))),
        )

    async def call(self, peer, wish):
        return await self.holders[peer.name].grant(wish)

    async def work(self, equipment, seconds):
        async with self.cores[equipment.name]:
            slowness = self.slowness(equipment.name, self.clock.now - Clock.now)
            await asyncio.sleep(seconds * slowness * self.random.uniform(0.7, 1.3))
            now_s = self.clock.now - Clock.now
            await asyncio.sleep(max(0, self.paused_until(equipment.name, now_s) - now_s))
        return True

    async def sum_pairs(self, equipment, wish):
        self.summed[equipment.name] += 1
        await self.work(equipment, SUM_S)
        return SUMS

    def make(self, awaited=KEEPERS):
        """Has each keeper make the part, and returns the seconds until these have it."""
        tiles = tuple((at, at) for at in range(TILES))
        samples, frequencies = np.arange(TILES, dtype="<i4").tobytes(), bytes(4000)
        part = MatrixPart(cohort=facts(TILES, 1000), samples=samples, frequencies=frequencies, tiles=tiles)

        async def keep(name):
            await asyncio.sleep(0.3 * KEEPERS.index(name))  # their requests do not arrive together
            twins = tuple(Address(each, "host", 0) for each in KEEPERS)
            wish = Keep(job="j", rank=0, leader=twins[0], step=0, part=part, twins=twins)
            await self.holders[name].grant(wish)

        async def all_keep():
            keeping = {name: asyncio.create_task(keep(name)) for name in KEEPERS}
            await asyncio.gather(*(keeping[name] for name in awaited))

        with asyncio.Runner(loop_factory=lambda: SimulatedLoop(self.clock)) as runner:
            runner.run(all_keep())
            return self.clock.now - Clock.now


@pytest.fixture(params=range(3))
def keepers(monkeypatch, request):
    return Keepers(monkeypatch, request.param)


@pytest.mark.parametrize("slowness", [1, 10])
def test_healthy_keepers_sum_each_tile_once(keepers, slowness):
    """They had taken each other for late, and each summed nearly all."""
    keepers.slowness = lambda name, now_s: slowness
    keepers.make()
    assert keepers.summed == dict.fromkeys(KEEPERS, TILES // 3)


def test_a_twin_that_is_paused_for_a_second_now_and_then_keeps_its_share(keepers):
    keepers.paused_until = lambda name, now_s: (now_s // 5 * 5 + 1) * (name == "b")
    keepers.make()
    assert keepers.summed.total() == TILES


@pytest.mark.parametrize("fault", ["frozen", "slow"])
@pytest.mark.parametrize("own_pause_s", [0, 1.5])
def test_the_others_share_the_tiles_of_a_frozen_or_slow_twin(keepers, fault, own_pause_s):
    """A pause of their own does not make them lenient."""
    frozen_until = 1e6 if fault == "frozen" else 0
    keepers.paused_until = lambda name, now_s: frozen_until * (now_s > 4) if name == "b" else own_pause_s
    keepers.slowness = lambda name, now_s: 5 if name == "b" and now_s > 4 else 1
    two_alone_s = TILES * (SUM_S / 2 + 1.5 * SUM_S / 10) / CORES
    assert keepers.make(awaited="ac") < own_pause_s + 1.1 * two_alone_s + 2 * making.LATE_S
    assert keepers.summed["a"] + keepers.summed["c"] < 1.1 * TILES
