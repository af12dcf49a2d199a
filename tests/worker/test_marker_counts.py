"""The counts that a relationship matrix's terms are made from, which backups leave out, and their memory."""

import tracemalloc
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from kinmul.analyses.terms import pack_counts
from kinmul.data import chunks
from kinmul.errors import Corrupt, KinmulError
from kinmul.planning import memory
from kinmul.protocol import count_sums, numbers
from kinmul.protocol.tasks import CountCalls, Multiply
from kinmul.worker import service
from kinmul.worker.inputs.fetching import Fetcher
from kinmul.worker.requests import deriving
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import marker_counts, multiplying
from tests.check.jobs import JOBS, Rig


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """Neither the store nor any worker has the counts."""

    async def lost(self, *_):
        raise Corrupt("the store has lost it")

    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    monkeypatch.setattr(Fetcher, "fetch", lost)
    rig = Rig(JOBS["grm"], tmp_path)
    await rig.start(keep_counts=False)
    return rig


async def test_a_worker_counts_the_cohort_again_if_the_counts_are_lost(rig):
    for tile, digest in (await rig.make_tiles()).items():
        assert rig.is_right(tile, digest) and await rig.check(tile) == "done"


async def test_counts_other_than_the_plans_are_never_used(rig):
    rounding = msgspec.structs.replace(rig.plan.rounding, counts=chunks.digest(b"other counts"))
    rig.context.plan = msgspec.structs.replace(rig.plan, rounding=rounding)
    with pytest.raises(KinmulError, match="counts other genotypes"):
        await rig.make_tiles()


async def test_a_wrong_number_of_markers_that_count_is_never_used(rig):
    rounding = msgspec.structs.replace(rig.plan.rounding, markers=rig.plan.rounding.markers - 1)
    rig.context.plan = msgspec.structs.replace(rig.plan, rounding=rounding)
    with pytest.raises(KinmulError, match="weights do not follow"):
        await rig.make_tiles()


async def added_up(rig, parts):
    """The counts and the checksum that a coordinator makes of the workers' answers for these samples."""
    counter = deriving.Derivations(rig.equipment)
    answers = [await counter.count_with_checksum(CountCalls(rig.plan.a, numbers.compress(p))) for p in parts]
    counts = sum(np.frombuffer(each[: -count_sums.BYTES], "<i4").reshape(-1, 4) for each in answers)
    return counts, count_sums.total(int.from_bytes(each[-count_sums.BYTES :]) for each in answers)


@pytest.mark.parametrize("centred", [False, True], ids=["terms", "centred"])
@pytest.mark.parametrize("fault", [None, "bit", "bit in an old plan", "swap", "part twice", "sample twice"])
async def test_counts_that_a_coordinator_has_spoilt_are_never_used(rig, fault, centred):
    first, second = np.split(np.arange(rig.plan.a.samples), 2)
    wrong = {"part twice": first, "sample twice": np.r_[first[-1], second[1:]]}
    counts, checksum = await added_up(rig, [first, wrong.get(fault, second)])
    if fault == "swap":  # every marker's counts still add up to the number of samples
        counts[5, :2] += 1, -1
    elif fault in ("bit", "bit in an old plan"):
        counts[0, 2] ^= 1 << 12
    digest = chunks.digest(packed := pack_counts(counts))
    await rig.equipment.inputs.keep(digest, packed)
    rig.context.plan = msgspec.structs.replace(
        rig.plan,
        rounding=None if centred else msgspec.structs.replace(rig.plan.rounding, counts=digest),
        centred_by=digest if centred else None,
        counts_checksum=None if fault == "bit in an old plan" else checksum,
    )
    with pytest.raises(KinmulError, match="weights do not follow") if fault else nullcontext():
        assert await marker_counts.fetch(rig.context, Effort(0)) == packed


@pytest.mark.parametrize("flipped", [{"fraction_bits": 23 ^ 16}, {"mean_bits": 28 ^ 8}], ids=str)
async def test_a_plan_that_rounds_too_coarsely_makes_no_tile(rig, flipped):
    rounding = msgspec.structs.replace(rig.plan.rounding, **flipped)
    rig.context.plan = msgspec.structs.replace(rig.plan, rounding=rounding)
    with pytest.raises(KinmulError, match="weights do not follow"):
        await rig.make_tiles()


async def test_a_bug_in_counting_that_every_worker_has_gives_no_counts(rig, monkeypatch):
    request = CountCalls(rig.plan.a, numbers.compress(np.arange(rig.plan.a.samples)))
    counts = await deriving.Derivations(rig.equipment).count(request)
    assert chunks.digest(counts) == rig.plan.rounding.counts
    right = deriving.count_by_marker
    monkeypatch.setattr(deriving, "count_by_marker", lambda *rows: right(*rows)[:, [2, 1, 0, 3]])
    with pytest.raises(KinmulError, match="two counts"):
        await deriving.Derivations(rig.equipment).count(request)


@pytest.mark.parametrize(
    "screen", [{}, {"minimum": 0.3, "twins": True}, {"minimum": 0.3, "copies": 60}], ids=str
)
async def test_terms_take_no_more_memory_than_the_planner_allows(tmp_path, monkeypatch, screen):
    async def peak(work):
        tracemalloc.start()
        try:
            await work
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    monkeypatch.setattr(service, "Heap", lambda _: None)
    rig = Rig(replace(JOBS["grm parity"], markers=200_001, missing=True, **screen), tmp_path)
    await rig.start()
    rig.equipment.sketches.resize(0)  # they have a share of their own
    await rig.make_tiles()
    for point in (0, 4):  # on the grid, and a spare
        making = multiplying.compute(rig.context, Multiply(50, 0, point), Effort(0))
        assert await peak(making) < memory.product_bytes(rig.plan)
    assert await peak(rig.check(0)) < memory.tile_task_bytes(rig.plan)


async def test_a_thread_that_is_held_up_after_its_answer_keeps_none_of_its_inputs(monkeypatch):
    """Until it gets a core again it still has its work, as `kept` has here."""
    kept, submit = [], ThreadPoolExecutor.submit
    monkeypatch.setattr(
        ThreadPoolExecutor, "submit", lambda pool, work: kept.append(work) or submit(pool, work)
    )
    alive = weakref.ref(sketch := np.ones(9))
    assert await Threads(1, 0).run(Effort(0), sketch.sum) == 9
    del sketch
    assert kept and alive() is None


async def test_chunks_that_are_counted_together_give_the_same_counts(rig):
    chosen = np.arange(1, rig.plan.a.samples, 2)
    rig = Rig(replace(JOBS["grm"], markers=200_001), rig.folder / "long")  # 16 chosen rows in a chunk
    await rig.start()
    counts = await deriving.Derivations(rig.equipment).count(CountCalls(rig.plan.a, numbers.compress(chosen)))
    wanted = [(rig.codes[0][chosen] == code).sum(axis=0) for code in range(4)]
    assert np.array_equal(np.frombuffer(counts, "<i4").reshape(-1, 4).T, wanted)
