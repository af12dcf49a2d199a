"""How many holders a decoder asks, when some are frozen or gone, and when all are merely slow."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from kinmul.errors import Unavailable
from kinmul.protocol.replies import Tag, seal
from kinmul.protocol.tasks import Address, Decode, Source
from kinmul.worker.drills import Drill
from kinmul.worker.peers import Peers
from kinmul.worker.tasks import gathering
from tests.net.clock import in_simulated_time

NEEDED, POINTS = 16, 24


class Holders(Peers):
    def __init__(self, behaviour):
        super().__init__(Mock())
        self.asked, self._behaviour = [], behaviour

    async def piece(self, peer, tag, timeout_s, claim, rank):
        self.asked.append(tag.point)
        await self._behaviour(tag.point)
        return [seal(tag, b"x")]

    async def gather(self):
        context = SimpleNamespace(
            plan=SimpleNamespace(needed=NEEDED, systematic=False),
            arrivals={},
            equipment=SimpleNamespace(name="decoder", peers=self, drill=Drill()),
            rank=0,
            roster=[Address(f"holder-{n}", "host", n) for n in range(POINTS)],
            tag=lambda *where: Tag("job", "plan", 1, *where),
        )
        async with asyncio.timeout(20):
            return await gathering.gather(
                context, Decode(1, 0, 0, tuple(Source(n, n, n) for n in range(POINTS)), 1), NEEDED
            )


@pytest.fixture(autouse=True)
def _pieces_of_one_byte(monkeypatch):
    monkeypatch.setattr(gathering.costs, "piece_bytes", lambda _: 1)


@in_simulated_time
async def test_each_frozen_holder_costs_one_more_request_however_often_it_happens():
    holders = Holders(lambda point: asyncio.sleep(3600 if point < 5 else 0))
    holders.pieces.hedge_delay_s = 0.02
    for turn in range(1, 21):  # more backups than the bucket holds
        assert sorted((await holders.gather()).pieces) == list(range(5, NEEDED + 5))
        assert len(holders.asked) == turn * (NEEDED + 5)


@in_simulated_time
async def test_a_holder_that_fails_is_replaced_even_with_an_empty_bucket():
    async def behaviour(point):
        if point < 3:
            raise Unavailable("refused")

    holders = Holders(behaviour)
    holders.pieces.hedges.add(-1000)
    gathered = await holders.gather()
    assert len(gathered.pieces) == NEEDED
    assert sorted((fault.task, fault.kind) for fault in gathered.faults) == [(n, "silent") for n in range(3)]
    assert len(holders.asked) == NEEDED + 3


@in_simulated_time
async def test_holders_that_are_all_slow_get_no_more_backups_than_the_bucket_holds():
    holders = Holders(lambda point: asyncio.sleep(0.3 if point < NEEDED else 3600))
    assert all(
        len(each.pieces) == NEEDED for each in await asyncio.gather(*(holders.gather() for _ in range(40)))
    )
    assert 0 < len(holders.asked) - 40 * NEEDED <= 66  # all spare holders would be 320


@in_simulated_time
async def test_a_holder_that_is_cooling_down_is_asked_last():
    holders = Holders(lambda _: asyncio.sleep(0))
    holders.cool_down(Address("holder-0", "host", 0))
    assert sorted((await holders.gather()).pieces) == list(range(1, NEEDED + 1))


@in_simulated_time
async def test_a_decode_that_lists_a_point_twice_is_refused():
    with pytest.raises(ValueError, match="twice"):
        await gathering.gather(None, Decode(1, 0, 0, (Source(0, 0, 5), Source(1, 1, 5)), 1), 2)
