"""Real leaders and holders in one process, with a plan that needs more workers than a test's cluster has."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.data import chunks
from kinmul.data.packing import pack
from kinmul.errors import Corrupt, KinmulError, Unavailable
from kinmul.planning.memory import MemoryBudget
from kinmul.protocol.steps import Ask, Crew, Fetch, Lead, MakeSketch, Prepare, ShareName, Slice
from kinmul.protocol.tasks import Address
from kinmul.worker.drills import Drill
from kinmul.worker.inputs.cache import DiskCache, Recent
from kinmul.worker.inputs.paged import PagedMemory
from kinmul.worker.inputs.rows import Input
from kinmul.worker.resources.turns import Demand, Gate, Threads
from kinmul.worker.steps import asking, checking, leading, shares, spreading
from kinmul.worker.steps.holding import Holder
from kinmul.worker.steps.links import Links, Reply
from tests.net import pool as ends
from tests.steps.local import Pca, populations, run
from tests.steps.test_asking import facts, plan, pool

CALLS = populations(9000, 601, missing=0.01)
COHORT = replace(facts(*CALLS.shape), missing=int((CALLS == 3).sum()))
# Two bands of two groups, each of four blocks and of two spares in two parts.
PLAN = replace(plan(COHORT, pool(2)), reducer=Pca(components=2), p=4, q=2, workers=8, groups=4)
CREW = tuple(Address(f"w{n}", f"host{n}", 0) for n in range(32))
HELPERS = tuple(CREW[group + (point + 1) % 4] for group in range(0, 32, 8) for point in range(4))


class Chunks:
    """In place of a worker's `Inputs`."""

    packed = np.split(pack(CALLS), range(0, len(CALLS), chunks.chunk_rows(COHORT.markers))[1:])

    def __init__(self, drill):
        self.drill = drill

    async def open(self, cohort):
        return Input(cohort, [""] * len(self.packed), None)

    async def load(self, _, indices, __):
        return {index: self.drill.read(self.packed[index]) for index in indices}

    async def prefetch(self, *_):
        """All are here."""

    def verify(self, *_):
        """None rots."""


class Pool:
    def __init__(self, folder):
        self.memory, self.threads = PagedMemory(1 << 30, DiskCache(folder, 0)), Threads(2, 0)
        self.drills, self.granted, self.frozen = {}, Counter(), set()
        self.freeze_at = {}  # the step from which a worker no longer answers
        self.holders = {
            name: Holder(self.equipment(name), self.memory, self)
            for name in ["leader", *(each.name for each in CREW)]
        }

    def equipment(self, name):
        drill = self.drills.setdefault(name, Drill())
        threads = {"product_threads": self.threads, "tile_threads": self.threads, "product_gate": Gate(1)}
        budget = MemoryBudget(1 << 30, threads=1)
        return SimpleNamespace(
            name=name,
            drill=drill,
            inputs=Chunks(drill),
            demand=Demand(),
            budget=budget,
            sketches=Recent(1 << 30),
            **threads,
        )

    async def call(self, peer, wish):
        if isinstance(wish, Ask) and wish.step >= self.freeze_at.get(peer.name, 1e9):
            self.frozen.add(peer.name)
        if peer.name in self.frozen:
            await asyncio.Event().wait()
        self.granted[peer.name, type(wish)] += 1
        return await self.holders[peer.name].grant(wish)

    async def lead(self, absent=()):
        """What the leader says once it has the answer that one process gives."""
        asked = Lead("j", 1, PLAN, 0, Crew(CREW), (), 0, absent, HELPERS)
        own = Address("leader", "own", 0), self.equipment("leader"), self.holders["leader"]
        (leader := leading.Leader(asked, *own, self.memory, self)).hear(asked)
        answer = await leader.answer()
        assert answer.tile(0, len(CALLS)).tobytes() == run(PLAN.reducer, CALLS).tile(0, len(CALLS)).tobytes()
        return leader.report()


@pytest.fixture
def workers(tmp_path, monkeypatch):
    monkeypatch.setattr(leading, "INLINE_BYTES", 1000)
    monkeypatch.setattr(spreading, "PIECE_BYTES", 8000)
    monkeypatch.setattr(checking, "LEAST_ROWS", 100)
    return Pool(tmp_path)


async def test_holders_make_the_sketches_trade_slices_and_pass_thin_matrices_on(workers):
    assert not (await workers.lead()).accused
    for wish in (MakeSketch, Slice):
        assert {name for name, kind in workers.granted if kind is wish} == {each.name for each in HELPERS}
    assert workers.granted["w0", Fetch] > 0


async def test_a_step_too_wide_for_one_message_is_multiplied_in_parts(workers, monkeypatch):
    monkeypatch.setattr(leading, "MOST_NUMBERS", 3 * len(CALLS))
    assert (await workers.lead()).steps * 1.5 < max(workers.granted[each.name, Ask] for each in CREW)


@pytest.mark.parametrize("step", [0, 6])
async def test_divided_spares_pass_frozen_relays_and_helpers(workers, monkeypatch, step):
    monkeypatch.setattr(asking, "LEAST_PATIENCE_S", 1e6)
    workers.freeze_at = dict.fromkeys(["w0", "w1", "w24", "w28"], step)
    said = await workers.lead()
    assert said.decoded >= 2 * (said.steps - step) and not said.accused and not said.repeated


async def test_a_wrong_part_of_a_spare_is_found(workers, monkeypatch):
    monkeypatch.setattr(asking, "LEAST_PATIENCE_S", 1e6)
    workers.drills["w5"].name = "miscompute"
    assert (await workers.lead(absent=("w2", "w3"))).accused == ("w5",)


async def test_a_helper_and_neighbour_that_misreads_gets_nobody_else_accused(workers, monkeypatch):
    monkeypatch.setattr(asking, "LEAST_PATIENCE_S", 1e6)
    workers.drills["w1"].name = "misread"
    assert (await workers.lead(absent=("w4", "w6"))).accused == ("w1",)  # so no spare passes it


@pytest.mark.parametrize("unmade", ["sketching.part", "shares.make"])
async def test_a_leader_gives_up_on_a_cohort_that_it_cannot_read_itself(workers, monkeypatch, unmade):
    """Where only the shares fail, the sketch was made while a cache still had the chunk."""

    async def lost(*_):
        raise Corrupt("the store has lost a part of the cohort")

    for name in {unmade, "shares.make"}:
        monkeypatch.setattr(f"kinmul.worker.steps.{name}", lost)
    with pytest.raises(Corrupt, match="lost a part"):
        await asyncio.wait_for(workers.lead(), 120)


async def test_a_call_must_be_signed_itself_and_its_answer_must_be_whole():
    answers = {b"whole": Reply.of(b"a piece"), b"damaged": Reply.of(b"a piece")._replace(body=b"another")}

    async def grant(wish):
        return answers[wish.piece]

    server = ends.server(Links("there", "key", ends.CALLING, grant).routes())
    there, links = (
        Address("there", "127.0.0.1", await server.start("127.0.0.1", 0)),
        Links("here", "key", ends.CALLING, grant),
    )
    assert (await links.call(there, Fetch("j", b"whole"))).body == b"a piece"
    with pytest.raises(Unavailable, match="reply of there was damaged"):
        await links.call(there, Fetch("j", b"damaged"))
    links._key = "another"  # as for somebody who has replayed the socket's handshake
    with pytest.raises(Unavailable, match="request was damaged"):
        await links.call(there, Fetch("j", b"whole"))
    links.hang_up()
    await links._session.close()
    await server.close()


def slot(point):
    """Its two shares, as a leader has them made."""
    planes = "dosage", "missing"
    return tuple(
        ShareName(COHORT, (0, len(CALLS)), 2, point, over, planes) for over in ("markers", "samples")
    )


@pytest.fixture
def cramped(workers, tmp_path):
    """Prepares a job's slot on one worker, whose disk has the room that a leader requires and no more."""
    memory, holders = PagedMemory(0, DiskCache(tmp_path, sum(map(shares.raw_bytes, slot(0))))), {}

    async def prepare(job, rank, point):
        if job not in holders:
            holders[job] = Holder(workers.equipment("w0"), memory, workers, holders.values())
        await holders[job].grant(Prepare(job, rank, slot(point)))

    return prepare


async def test_the_most_urgent_job_gets_the_room_for_its_shares(cramped):
    await cramped("later", 2, 0)
    await cramped("urgent", 1, 0)
    for job, rank, point in ("later", 2, 0), ("urgent", 1, 1):
        with pytest.raises(Unavailable, match="cache_bytes"):
            await cramped(job, rank, point)
    await cramped("more urgent", 0, 1)


async def test_a_spare_takes_no_room_from_a_block_and_gives_up_its_own(workers, tmp_path):
    sizes, spare = [], Prepare("urgent", 1, slot(2))
    counting = SimpleNamespace(allocate=lambda size: sizes.append(size) or workers.memory.allocate(size))
    await Holder(workers.equipment("w0"), counting, workers).grant(spare)
    memory, holders = PagedMemory(0, DiskCache(tmp_path, sum(sizes))), []
    holders += [Holder(workers.equipment("w0"), memory, workers, holders) for _ in range(2)]
    await holders[0].grant(spare)
    await holders[1].grant(Prepare("later", 2, slot(0)))
    with pytest.raises(Unavailable, match="no room"):
        await holders[0].grant(spare)


async def test_a_job_whose_block_fits_no_worker_fails_with_the_cause(workers, tmp_path):
    workers.memory = PagedMemory(100_000, DiskCache(tmp_path, 100_000))
    with pytest.raises(KinmulError, match="has room for 100,000; raise") as raised:
        await workers.lead()
    assert not isinstance(raised.value, Unavailable), "the job would wait for ever"
