"""The counts that a relationship matrix's terms are made from, which backups leave out, and their memory."""

import tracemalloc
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from kinmul.errors import Corrupt, KinmulError
from kinmul.genotypes import chunks
from kinmul.planning import memory
from kinmul.protocol import numbers
from kinmul.protocol.tasks import CountCalls, Multiply
from kinmul.worker import deriving, multiplying, service
from kinmul.worker.fetching import Fetcher
from kinmul.worker.turns import Effort
from tests.check.jobs import JOBS, Rig


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """Neither the store nor any worker has the counts."""

    async def lost(self, cohort, digest, route):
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


async def test_a_bug_in_counting_that_every_worker_has_gives_no_counts(rig, monkeypatch):
    request = CountCalls(rig.plan.a, numbers.compress(np.arange(rig.plan.a.samples)))
    counts = await deriving.Derivations(rig.equipment).count(request)
    assert chunks.digest(counts) == rig.plan.rounding.counts
    right = deriving.count_by_marker
    monkeypatch.setattr(deriving, "count_by_marker", lambda *rows: right(*rows)[:, [2, 1, 0, 3]])
    with pytest.raises(KinmulError, match="two counts"):
        await deriving.Derivations(rig.equipment).count(request)


async def test_terms_take_no_more_memory_than_the_planner_allows(tmp_path, monkeypatch):
    async def peak(work):
        tracemalloc.start()
        try:
            await work
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    monkeypatch.setattr(service, "Heap", lambda _: None)
    rig = Rig(replace(JOBS["grm parity"], markers=200_001, missing=True), tmp_path)
    await rig.start()
    rig.equipment.sketches.resize(0)  # they have a share of their own
    await rig.make_tiles()
    for point in (0, 4):  # on the grid, and a spare
        making = multiplying.compute(rig.context, Multiply(50, 0, point), Effort(0), sync=False)
        assert await peak(making) < memory.product_bytes(rig.plan)
    assert await peak(rig.check(0)) < memory.tile_task_bytes(rig.plan)


async def test_chunks_that_are_counted_together_give_the_same_counts(rig):
    chosen = np.arange(1, rig.plan.a.samples, 2)
    rig = Rig(replace(JOBS["grm"], markers=200_001), rig.folder / "long")  # 16 chosen rows in a chunk
    await rig.start()
    counts = await deriving.Derivations(rig.equipment).count(CountCalls(rig.plan.a, numbers.compress(chosen)))
    wanted = [(rig.codes[0][chosen] == code).sum(axis=0) for code in range(4)]
    assert np.array_equal(np.frombuffer(counts, "<i4").reshape(-1, 4).T, wanted)
