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
async def test_of_two_machines_the_one_that_can_read_a_chunk_is_believed(place):
    assert (await Machines(2, place, LIES["calls it bad"]).confirm()).missing == 0


async def test_an_upload_goes_on_while_the_only_other_machine_is_down():
    service = Machines(2, 1, MISCOUNT)
    for session in service.sessions.values():
        session.live = session.member.machine != service.faulty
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


async def test_not_every_chunk_waits_long_for_a_second_machine_that_cannot_count(monkeypatch):
    monkeypatch.setattr(confirming, "SECOND_S", 0.2)
    monkeypatch.setattr(confirming, "HURRIED_S", 0.05)
    service, allowed = Machines(2, 1, LIES["fails"]), []
    confirmer = confirming.Confirmer(service, service, service, 2)
    call = confirmer._recounting.call
    confirmer._recounting.call = lambda *given, timeout_s: (
        allowed.append(timeout_s) or call(*given, timeout_s=timeout_s)
    )
    for cohort in "abc":
        await confirmer.confirm(cohort, len(CHUNK), MARKERS, [digest(CHUNK)])
    assert allowed == [0.2, 0.05, 0.05]
