"""Real leaders and holders in one process, with a plan that needs more workers than a test's cluster has."""

import asyncio
import errno
import weakref
from collections import Counter, defaultdict
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.data import chunks
from kinmul.data.packing import pack
from kinmul.errors import Corrupt, Unavailable
from kinmul.planning.memory import MemoryBudget
from kinmul.protocol.steps import Ask, Crew, Fetch, Lead, MakeSketch, Prepare, ShareName, Slice
from kinmul.protocol.tasks import Address
from kinmul.worker.drills import Drill
from kinmul.worker.inputs.cache import DiskCache, Recent
from kinmul.worker.inputs.paged import NoRoom, PagedMemory
from kinmul.worker.inputs.rows import Input
from kinmul.worker.resources.turns import Demand, Effort, Gate, Threads
from kinmul.worker.steps import asking, checking, holding, leading, spreading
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


class Disk(PagedMemory):
    """A worker that keeps nothing in memory or in its cache, and has so many bytes of disk."""

    def __init__(self, folder, room):
        super().__init__(0, DiskCache(folder, 0))
        self.room, self.taken = room, 0

    def _map(self, size):
        with self._lock:
            if self.taken + size > self.room:
                raise OSError(errno.ENOSPC, "No space left on device")
            self._count(size)
        weakref.finalize(mapping := super()._map(size), self._count, -size)
        return mapping

    def _count(self, size):
        with self._lock:
            self.taken += size


class Pool:
    def __init__(self, folder):
        self.memory, self.threads = PagedMemory(1 << 30, DiskCache(folder, 0)), Threads(2, 0)
        self.drills, self.granted, self.frozen = {}, Counter(), set()
        self.freeze_at = {}  # the step from which a worker no longer answers
        self.holders = {
            name: Holder(self.equipment(name), self.memory, self)
            for name in ["leader", *(each.name for each in CREW)]
        }

    def give_disk(self, name, disk):
        self.holders[name] = Holder(self.equipment(name), disk, self, rivals := [])
        rivals.append(self.holders[name])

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
        (leader := leading.Leader(asked, *own, self)).hear(asked)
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
        if wish.piece not in answers:
            raise NoRoom("its disk is full")
        return answers[wish.piece]

    server = ends.server(Links("there", "key", ends.CALLING, grant).routes())
    there, links = (
        Address("there", "127.0.0.1", await server.start("127.0.0.1", 0)),
        Links("here", "key", ends.CALLING, grant),
    )
    assert (await links.call(there, Fetch("j", b"whole"))).body == b"a piece"
    with pytest.raises(Unavailable, match="reply of there was damaged"):
        await links.call(there, Fetch("j", b"damaged"))
    with pytest.raises(NoRoom, match="disk is full"):
        await links.call(there, Fetch("j", b"large"))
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


async def bytes_of(workers, folder, point):
    holder = Holder(workers.equipment("w0"), disk := Disk(folder, 1 << 30), workers)
    await holder.grant(Prepare("j", 1, slot(point)))
    return disk.taken


def one_worker(workers, disk):
    """Returns a function that gives a job's holder."""
    holders = defaultdict(lambda: Holder(workers.equipment("w0"), disk, workers, holders.values()))
    return holders.__getitem__


async def test_the_most_urgent_job_gets_the_room_for_its_shares(workers, tmp_path):
    either = max([await bytes_of(workers, tmp_path, point) for point in (0, 1)])
    holder = one_worker(workers, Disk(tmp_path, either))

    async def prepare(job, rank, point):
        await holder(job).grant(Prepare(job, rank, slot(point)))

    await prepare("later", 2, 0)
    await prepare("urgent", 1, 0)
    with pytest.raises(Unavailable, match="more urgent jobs fill the disk of w0"):
        await prepare("later", 2, 0)
    with pytest.raises(NoRoom, match="w0: its disk has no room"):
        await prepare("urgent", 1, 1)
    await prepare("more urgent", 0, 1)


async def test_a_spare_takes_no_room_from_a_block_and_gives_up_its_own(workers, tmp_path):
    holder = one_worker(workers, Disk(tmp_path, await bytes_of(workers, tmp_path, 2)))
    await holder("urgent").grant(spare := Prepare("urgent", 1, slot(2)))
    await holder("later").grant(Prepare("later", 2, slot(0)))
    with pytest.raises(NoRoom):
        await holder("urgent").grant(spare)


async def test_others_make_way_for_a_share_that_a_leader_checks_a_reply_with(workers, tmp_path):
    holder = one_worker(workers, Disk(tmp_path, await bytes_of(workers, tmp_path, 0)))
    await holder("later").grant(Prepare("later", 2, slot(0)))
    assert await holder("urgent").make_afresh("urgent", slot(0)[0], Effort(1))


async def test_a_job_outlives_lost_workers_however_small_the_caches_are(workers, tmp_path):
    """N3070, N3071."""
    for name in list(workers.holders):
        workers.give_disk(name, Disk(tmp_path, 1 << 30))
    await workers.lead(absent=("w0", "w1", "w2"))


async def test_a_job_whose_block_fits_no_disk_fails_with_the_cause(workers, tmp_path, monkeypatch):
    monkeypatch.setattr(asking, "NO_ROOM_S", 0)
    monkeypatch.setattr(holding, "gc", Mock())  # hundreds of refusals in one process would take minutes
    for name in list(workers.holders):
        workers.give_disk(name, Disk(tmp_path, 1000))
    with pytest.raises(NoRoom, match=r"leader: its disk has no room .*No space left") as raised:
        await asyncio.wait_for(workers.lead(), 120)
    assert not isinstance(raised.value, Unavailable), "the job would wait for ever"
