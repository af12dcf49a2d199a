"""A leader's choice of whom to ask, and an owner's of whom to believe, without any cluster."""

import asyncio

import pytest
from msgspec.structs import replace

from kinmul.errors import Refused, Unavailable
from kinmul.planning.census import Census
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.pool import WorkerView
from kinmul.planning.steps import bands, plan_steps
from kinmul.planning.topology import Topology
from kinmul.protocol.steps import Ask, Crew, Led, Prepare, ShareName
from kinmul.protocol.tasks import Address
from kinmul.protocol.tiles import VerifiedTile
from kinmul.scheduling.steps import FATAL_ERRORS, Leaders, choose_roles, crew_order
from kinmul.worker.inputs.paged import NoRoom
from kinmul.worker.steps import asking, spreading
from kinmul.worker.steps.links import Reply
from tests.steps.local import Pca


def facts(samples=1000, markers=1000):
    return CohortFacts(id="c", digest="d", samples=samples, markers=markers, max_square_norm=1)


def pool(count, per_machine=1, memory=2 << 30):
    return [
        WorkerView(name=f"w{n}", machine=f"m{n // per_machine}", rate=3e11, memory_bytes=memory)
        for n in range(count)
    ]


def plan(cohort, workers):
    return plan_steps(Request(a=cohort, b=cohort, reducer=Pca()), Census(workers))[0]


class Rig:
    """A group of four blocks and two spares, each of which has so many parts."""

    def __init__(self, reserve=0, parts=1):
        slots = [(point, (0, 1)) for point in range(4)] + [
            (4 + n // parts, (n % parts, parts)) for n in range(2 * parts)
        ]
        self.shares = [
            ShareName(facts(), (0, 1000), 4, point, "markers", ("dosage",), part) for point, part in slots
        ]
        crew = tuple(Address(f"w{n}", "", 0) for n in range(len(slots) + reserve))
        self.workers = asking.Workers(Address("leader", "", 0), Crew(crew[: len(slots)], crew[len(slots) :]))
        self.group = asking.Group(
            self.workers, 0, [Prepare("j", 0, (each,)) for each in self.shares], self.send
        )
        self.frozen, self.dead, self.asked, self.prepared = set(), set(), [], []
        self.thawed, self.has_room = asyncio.Event(), lambda name, point: True

    async def send(self, holder, wish):
        (self.asked if isinstance(wish, Ask) else self.prepared).append(holder.name)
        if holder.name in self.dead:
            raise Unavailable("it is dead")
        if not self.has_room(holder.name, (wish.share if isinstance(wish, Ask) else wish.shares[0]).point):
            raise NoRoom(f"{holder.name} has no room")
        if holder.name in self.frozen:
            await self.thawed.wait()
        return Reply.of(f"{wish.step} {wish.share}".encode() if isinstance(wish, Ask) else b"")

    async def step(self, number):
        """Who sent each slot's reply."""
        ask = Ask("j", 0, self.workers.own, number, self.shares[0], 1, ())
        found = await self.group.first_replies(ask, spreading.Tree(self.workers.own))
        assert all(reply.body == f"{number} {share}".encode() for share, (_, reply) in found.items())
        return {self.shares.index(share): name for share, (name, _) in found.items()}


async def test_spares_make_their_shares_at_first_and_then_rest():
    readying = asyncio.create_task((rig := Rig()).group.keep_ready())
    assert list(await rig.step(0)) == list(await rig.step(1)) == [0, 1, 2, 3]
    assert rig.prepared == [f"w{n}" for n in range(6)] and rig.asked == [f"w{n}" for n in range(4)] * 2
    readying.cancel()


async def test_one_spare_passes_a_frozen_holder_until_an_idle_worker_has_its_share(monkeypatch):
    monkeypatch.setattr(asking, "LEAST_PATIENCE_S", 1e6)
    (rig := Rig(reserve=1, parts=2)).frozen = {"w1", "w8"}
    for number in range(0, 12, 2):
        for senders in await asyncio.gather(rig.step(number), rig.step(number + 1)):
            assert list(senders) == [0, 2, 3, 4, 5]
    assert rig.prepared == ["w8"] and not {"w6", "w7"} & {*rig.asked}
    rig.thawed.set()
    await rig.step(12)
    rig.asked.clear()
    assert (await rig.step(13))[1] == "w8" and sorted(rig.asked) == ["w0", "w2", "w3", "w8"]


async def test_as_many_frozen_holders_as_spares_are_passed_without_a_timeout(monkeypatch):
    monkeypatch.setattr(asking, "LEAST_PATIENCE_S", 1e6)
    await (rig := Rig()).step(0)
    rig.frozen = {"w0", "w2"}
    for number in range(1, 5):
        assert list(await rig.step(number)) == [1, 3, 4, 5]
    assert rig.asked.count("w0") == 2 and not rig.workers.repeated  # nothing piles up for it
    rig.group.drop()


@pytest.mark.parametrize("fault", ["frozen", "dead"])
@pytest.mark.parametrize("lost", [3, 5, 6])
async def test_beyond_the_spares_others_stand_in_and_at_last_the_leader(monkeypatch, fault, lost):
    monkeypatch.setattr(asking, "LEAST_PATIENCE_S", 0.001)
    monkeypatch.setattr(asking, "SILENCE_S", 0.001)
    setattr(rig := Rig(), fault, out := {f"w{n}" for n in range(lost)})
    for number in range(3):
        assert len(senders := await rig.step(number)) == 4 and not out & {*senders.values()}
    rig.group.drop()


async def test_an_idle_worker_takes_the_point_of_one_that_is_down_or_accused():
    rig = Rig(reserve=2)
    rig.workers.absent, rig.workers.accused = frozenset({"w0"}), {"w1"}
    senders = await rig.step(0)
    assert {senders[0], senders[1]} == {"w6", "w7"} and not {"w0", "w1"} & {*rig.asked}


async def test_a_worker_that_has_no_room_for_its_spare_still_stands_in_for_a_block(monkeypatch):
    monkeypatch.setattr(asking, "NO_ROOM_S", 0)
    monkeypatch.setattr(asking, "REST_S", 1e6)
    (rig := Rig()).has_room = lambda name, point: name == ("w5", "w1", "w2", "w3", None, None)[point]
    rig.workers.absent = frozenset({"w0"})
    for number in range(3):
        assert await asyncio.wait_for(rig.step(number), 60) == {0: "w5", 1: "w1", 2: "w2", 3: "w3"}


async def test_spares_make_up_for_blocks_that_fit_nobody_and_others_for_the_lost(monkeypatch):
    monkeypatch.setattr(asking, "NO_ROOM_S", 0)
    monkeypatch.setattr(asking, "LEAST_PATIENCE_S", 1e6)
    (rig := Rig()).has_room = lambda name, point: point > 1
    rig.workers.absent = frozenset({"w3"})
    assert list(await asyncio.wait_for(rig.step(0), 60)) == [2, 3, 4, 5]


async def test_a_leader_gives_up_once_nobody_who_is_left_has_room_and_no_sooner(monkeypatch):
    monkeypatch.setattr(asking, "NO_ROOM_S", 0)
    (rig := Rig(reserve=2)).has_room = lambda name, point: name == f"w{point}" and point < 4
    rig.dead = {"w0"}  # as is one whose disk more urgent jobs fill
    step = asyncio.create_task(rig.step(0))
    while rig.asked.count("w0") < 3 and not step.done():
        await asyncio.sleep(0.05)
    assert not step.done()
    rig.workers.absent = frozenset({"w0"})
    with pytest.raises(NoRoom, match="leader has no room"):
        await asyncio.wait_for(step, 60)


def test_no_thin_matrix_is_relayed_by_a_doubtful_holder():
    holders = [Address(f"w{n}", f"host{n}", 0) for n in range(40)]
    tree = spreading.Tree(leader := holders[9])
    sources = [tree.sources(each, doubtful=each in holders[:2]) for each in holders if each != leader]
    relays = [each[0].name for each in sources[2:]]
    assert max(map(relays.count, relays)) == spreading.FAN_OUT and max(map(len, sources)) == 5
    assert all(each[-1] == leader and not {*holders[:2]} & {*each} for each in sources)


def test_a_holder_that_is_asked_late_fetches_from_one_that_has_replied():
    leader, *holders = (Address(f"w{n}", f"host{n}", 0) for n in range(9))
    tree = spreading.Tree(leader)
    for each in holders[:-1]:
        tree.sources(each, doubtful=False)
    tree.note_reply(holders[5])
    assert tree.sources(holders[-1], doubtful=False) == (holders[5], leader)


def test_a_thin_matrix_enters_each_machine_once():
    tree = spreading.Tree(Address("leader", "own", 0))
    holders = [Address(f"w{n}", f"host{n % 7}", 0) for n in range(56)]
    assert sum(tree.sources(each, doubtful=False)[0].host != each.host for each in holders) == 7


def answer(digest, **more):
    return Led(segments=(VerifiedTile(0, digest, 1, digest, ()),), **more)


def called(workers):
    leaders = Leaders(plan(facts(), workers), Topology)
    return leaders, leaders.call(workers, leaders.lacking(bool, 0), bool, 0)


def test_an_answer_counts_once_two_machines_give_it_and_a_third_that_differs_is_quarantined():
    leaders, names = called(pool(8, per_machine=2))
    assert names == ["w0", "w2", "w4"]
    leaders.heard("w0", answer("wrong"), 1)
    leaders.heard("w2", answer("right"), 1)
    assert leaders.segments is None and not leaders.quarantined
    leaders.heard("w4", answer("right"), 1)
    assert [(each.digest, each.holders) for each in leaders.segments] == [("right", ("w2", "w4"))]
    assert list(leaders.quarantined) == ["w0"]


def test_two_leaders_on_one_machine_are_one_witness():
    leaders, _ = called(workers := pool(4, per_machine=2))
    assert leaders.call(workers, 1, lambda name: name != "w0", 0) == ["w1"]
    for name in ("w0", "w1"):
        leaders.heard(name, answer("same", accused=("w3",)), 1)
    assert leaders.segments is None and not leaders.quarantined
    leaders.heard("w2", Led(accused=("w3",)), 1)
    assert list(leaders.quarantined) == ["w3"]


def test_one_machine_cannot_fail_a_job():
    leaders, _ = called(workers := pool(3))
    leaders.heard("w1", Led(no_answer="no"), 0)
    for now in range(100, 1000, 100):
        leaders.heard("w0", Led(trouble="a bug", is_error=True), now)
        assert leaders.call(workers, 1, bool, now + 50) == ["w0"] and not leaders.failure
    leaders.heard("w2", Led(no_answer="no"), 1000)
    assert leaders.failure == "no"


@pytest.mark.parametrize("is_error", [True, False])
def test_errors_on_two_machines_fail_a_job_and_outages_never_do(is_error):
    leaders, _ = called(workers := pool(2))
    for now in range(100, 100 + 100 * FATAL_ERRORS, 100):
        for name in ("w0", "w1"):
            leaders.heard(name, Led(trouble="trouble", is_error=is_error), now)
        leaders.call(workers, 2, bool, now + 50)
    assert leaders.failure == ("trouble" if is_error else None)


def test_another_leader_is_called_if_none_seconds_the_first_answer():
    leaders, _ = called(pool(6))
    leaders.heard("w0", answer("a"), 10)
    assert leaders.lacking(bool, 11) == 0 and leaders.lacking(lambda name: name == "w0", 11) == 1
    assert leaders.lacking(bool, 30) == 1


def test_a_machine_has_at_most_one_point_of_a_group_on_the_target_pool():
    made = plan(facts(200_000, 60_000), workers := pool(600, per_machine=8))
    assert (made.p, made.workers) == (10, 16) and made.groups > 1
    roles = choose_roles(made, crew_order(workers))
    machines = [each.machine for each in roles.holders]
    assert all(len({*machines[first : first + 16]}) == 16 for first in range(0, made.slots, 16))
    assert (
        len(
            {each.machine for each in roles.leaders}
            - {each.machine for each in roles.holders + roles.reserve}
        )
        == 4
    )
    raw = [each for slot, each in enumerate(roles.holders) if slot % 16 < 10]
    assert all(len({each.machine for each in one}) == 7 for one in zip(raw, *roles.helpers, strict=True))
    assert [row for band in bands(made) for row in band] == list(range(200_000))


def test_a_million_samples_fit_workers_of_the_default_size():
    assert plan(replace(facts(1_000_000, 100_000), missing=1), pool(4)).p == 3


@pytest.mark.parametrize(
    ("cohort", "workers", "message"),
    [
        (facts(markers=2**22 + 1), pool(4), "takes 4,194,304 of either"),
        (facts(2_000_000), pool(4), "raise worker.memory_bytes"),
        (facts(), pool(1), "needs 2 workers"),
    ],
)
def test_what_the_pool_cannot_do_is_refused(cohort, workers, message):
    with pytest.raises(Refused, match=message):
        plan(cohort, workers)
