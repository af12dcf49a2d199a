"""One machine's word neither refuses an upload nor fixes its count of missing calls."""

import itertools
from unittest.mock import AsyncMock

import msgspec
import pytest

from kinmul.coordinator.cohorts import confirming
from kinmul.data import chunk_counts
from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.planning.topology import Topology
from kinmul.protocol.tasks import Confirmed
from tests.coordinator.test_confirming_under_load import CHUNK, MARKERS, Service

MISCOUNT = Confirmed(missing=1)
LIES = {
    "calls it bad": Confirmed(bad="is absent"),
    "miscounts": MISCOUNT,
    "fails": Confirmed(unavailable="?"),
}


class Machines(Service):
    """Of three workers each. Those of the machine that is asked in this `place` give this answer."""

    def __init__(self, count, place, answer):
        super().__init__(3 * count)
        self.open.set()
        for number, session in enumerate(self.sessions.values()):
            session.member.machine = f"m{number // 3}"
        order = [self.sessions[each.name].member.machine for each in self.homes.of(digest(CHUNK), 3 * count)]
        self.topology = Topology(frozenset(order))
        self.faulty, self.answer = list(dict.fromkeys(order))[place], answer
        self.members, self.banned = AsyncMock(), []

    def confirm(self):
        confirmer = confirming.Confirmer(self, self, self, 2, self.members)
        return confirmer.confirm("cohort", len(CHUNK), MARKERS, [digest(CHUNK)])

    def ban(self, name):
        self.banned.append(self.sessions[name].member.machine)

    async def call(self, actor, method, payload):
        if self.sessions[actor].member.machine == self.faulty:
            return msgspec.msgpack.encode(self.answer)
        return await super().call(actor, method, payload)


@pytest.fixture(autouse=True)
def no_hedging(monkeypatch):
    monkeypatch.setattr(confirming, "LATE_S", 30)


@pytest.mark.parametrize("place", [0, 1])
@pytest.mark.parametrize("lie", LIES)
async def test_two_machines_outvote_a_third(lie, place):
    service = Machines(3, place, LIES[lie])
    assert (await service.confirm()).missing == 0
    assert service.banned == [service.faulty] * (lie == "miscounts")
    assert service.members.quarantine.call_count == len(service.banned)


@pytest.mark.parametrize("place", [0, 1])
@pytest.mark.parametrize("lie", ["calls it bad", "fails"])
async def test_an_upload_is_neither_confirmed_nor_refused_if_only_one_machine_can_read_it(
    monkeypatch, lie, place
):
    monkeypatch.setattr(confirming, "SECOND_S", 0.2)
    service = Machines(2, place, LIES[lie])
    with pytest.raises(Unavailable):
        await service.confirm()
    service.faulty = None
    assert (await service.confirm()).missing == 0 and not service.banned


async def test_a_lone_machines_count_is_not_stored_while_the_other_is_down():
    service = Machines(3, 0, MISCOUNT)
    for session in service.sessions.values():
        session.live = session.member.machine == service.faulty
    with pytest.raises(Unavailable, match="two machines must agree on the calls of chunk 0"):
        await service.confirm()
    for session in service.sessions.values():
        session.live = True
    assert (await service.confirm()).missing == 0


async def test_a_count_on_which_two_machines_differ_is_not_stored():
    service = Machines(2, 0, MISCOUNT)
    with pytest.raises(Unavailable, match="no other machine to settle it"):
        await service.confirm()
    assert not service.banned


@pytest.mark.parametrize("once", [1, 2])
async def test_a_passing_miscount_on_one_of_two_machines_is_not_remembered(monkeypatch, once):
    service, counts, measure = Machines(2, 0, None), itertools.count(1), chunk_counts.count
    service.faulty = None
    monkeypatch.setattr(
        chunk_counts, "count", lambda *given: (0, 1) if next(counts) == once else measure(*given)
    )
    assert (await service.confirm()).missing == 0
