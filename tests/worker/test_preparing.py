"""What the tiles of a band share is made once, and those that wait for it leave their places to others."""

import asyncio
from collections import defaultdict
from functools import partial
from types import SimpleNamespace

from kinmul.worker.resources.turns import Effort, Gate
from kinmul.worker.tasks.preparing import Need, prepare


class Bands:
    """Each takes until it is `released`. The worker has two places."""

    def __init__(self):
        gate, self.kept, self.begun, self.released = Gate(2), {}, [], asyncio.Event()
        self.context = SimpleNamespace(
            preparing=defaultdict(asyncio.Lock), tile_turn=lambda effort, **_: gate.turn(effort.rank)
        )

    async def _make(self, band, _):
        self.begun.append(band)
        await self.released.wait()
        self.kept[band] = True

    def tile(self, *bands):
        needs = [Need(band, self.kept.get, partial(self._make, band)) for band in bands]
        return asyncio.create_task(prepare(self.context, needs, Effort(0)))


async def settle():
    for _ in range(20):
        await asyncio.sleep(0)


async def test_tiles_that_wait_for_one_band_do_not_hold_up_another():
    bands = Bands()
    tiles = [*(bands.tile("a") for _ in range(5)), bands.tile("a", "b"), bands.tile("c")]
    await settle()
    assert len(bands.begun) == len(set(bands.begun)) == 2
    bands.released.set()
    await asyncio.gather(*tiles, bands.tile("b", "c"))
    assert sorted(bands.begun) == ["a", "b", "c"]


async def test_another_tile_takes_over_the_band_of_a_cancelled_one():
    bands = Bands()
    first, second = bands.tile("a"), bands.tile("a")
    await settle()
    first.cancel()
    await settle()
    bands.released.set()
    await second
    assert bands.begun == ["a", "a"] and bands.kept == {"a": True}
