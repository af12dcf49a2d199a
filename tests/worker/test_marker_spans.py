"""Tasks that take the markers span by span make the same tiles, within the memory that was planned."""

import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.kinds import BY_KIND
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.table import TableReducer
from kinmul.analyses.terms import Rounding
from kinmul.config import WorkerSettings
from kinmul.data.native import library
from kinmul.planning import layout, memory, planner
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.pool import WorkerView
from kinmul.protocol.tasks import Multiply
from kinmul.worker import service
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import multiplying
from tests.check.jobs import JOBS, Rig

REDUCERS = [TableReducer(), KinshipReducer(0.0442, True), GrmReducer(None, True)]
TEXTBOOK = ["missing", "spares", "words", "grm textbook", "crowded textbook"]


@pytest.fixture(autouse=True)
def leave_the_allocator(monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)


async def peak(work):
    tracemalloc.start()
    try:
        await work
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


async def started(job, folder, **changes):
    rig = Rig(replace(JOBS[job], **changes), folder / "node" / "worker")
    await rig.start()
    return rig


@pytest.mark.parametrize(
    "job",
    [
        "parity missing",
        "screen parity",
        "crowded",
        "above",
        "grm parity",
        "grm groups",
        "vanraden",
        *TEXTBOOK,
    ],
)
async def test_tiles_have_the_bytes_of_those_made_whole_and_pass(job, tmp_path, monkeypatch):
    if job == "vanraden":
        monkeypatch.setitem(BY_KIND, job := "grm", lambda minimum: GrmReducer(minimum, method="vanraden"))
    whole, split = [await started(job, tmp_path / str(s), markers=66_001, spans=s) for s in (False, True)]
    assert len(split.plan.marker_spans) == 2 and await split.make_tiles() == await whole.make_tiles()
    assert [await split.check(tile) for tile in range(4)] == ["done"] * 4
    assert await split.audit(1) == "done"


@pytest.mark.parametrize("compiled", [True, False])
async def test_chunks_that_rot_or_vanish_on_the_disk_are_fetched_again(tmp_path, monkeypatch, compiled):
    if not compiled:
        monkeypatch.setattr(library, "_LIBRARY", None)
    rig = await started("spans", tmp_path)
    inputs, source = rig.equipment.inputs, (await rig.context.sides())[0]
    asked = source, [0, 2, 4], rig.plan.marker_spans[1], Effort(0), rig.equipment.tile_threads
    right, fetched = await inputs.load_span(*asked), []
    files = [rig.folder / "cache" / source.digests[index] for index in (2, 4)]
    sound = {file.name: file.read_bytes() for file in files}

    async def fetch(cohort, digest, routes):
        fetched.append(digest)
        return sound[digest]

    monkeypatch.setattr(inputs, "_get", fetch)
    rotten = bytearray(sound[files[0].name])
    rotten[20_000] ^= 1
    files[0].write_bytes(rotten)
    files[1].unlink()
    assert all([np.array_equal(await inputs.load_span(*asked), right) for _ in range(2)])
    assert fetched == list(sound)


@pytest.mark.parametrize("job", ["screen parity", "grm parity", "spares"])
async def test_tasks_take_no_more_memory_than_the_planner_allows(job, tmp_path):
    rig = await started(job, tmp_path, markers=300_001, spans=True)
    await rig.make_tiles()
    for point in (0, 4):  # on the grid, and a spare
        making = multiplying.compute(rig.context, Multiply(50, 0, point), Effort(0))
        assert await peak(making) < memory.product_bytes(rig.plan)
    assert await peak(rig.check(0)) < memory.tile_task_bytes(rig.plan)


def for_genomes(cores, reducer, samples=2000, **code):
    size = {"memory_bytes": WorkerSettings().working_bytes, "cores": cores, "rate": 5e11 * cores}
    pool = [WorkerView(name=name, machine=name, **size) for name in "abcdef"]
    a = CohortFacts(
        id="a", digest="a", samples=samples, markers=5_000_000, max_square_norm=10**7, missing=10**6
    )
    rounding = Rounding(counts="", fraction_bits=23, limb_bits=23, bounds=(1 << 44, 1 << 30), error=0)
    return planner.plan(
        Request(a=a, b=a, reducer=reducer, rounding=rounding if reducer.has_terms else None, **code), pool
    )


@pytest.mark.parametrize("cores", [1, 8])
@pytest.mark.parametrize("reducer", REDUCERS)
def test_genomes_get_large_tiles_for_every_thread_with_the_default_memory(cores, reducer):
    plan = for_genomes(cores, reducer)
    assert min(plan.tile_shape) >= (248 if reducer.has_terms else 496)
    assert (
        memory.product_bytes(plan) <= memory.MemoryBudget(WorkerSettings().working_bytes, cores).one_product
    )


@pytest.mark.parametrize("cores", [1, 8])
@pytest.mark.parametrize("samples", [12, 2000])
@pytest.mark.parametrize("basis", ["lagrange", "monomial"])
@pytest.mark.parametrize("reducer", REDUCERS)
def test_a_textbook_code_takes_genomes_with_the_default_memory(cores, samples, basis, reducer):
    plan = for_genomes(cores, reducer, samples, basis=basis, p=2, q=2, workers=6)
    assert plan.basis == basis and min(plan.tile_shape) >= min(samples, 120)
    assert layout.has_room(plan, WorkerSettings().working_bytes)


@pytest.mark.parametrize("job", ["screen parity", "crowded"])
async def test_a_raw_product_and_a_check_keep_within_their_smaller_shares(job, tmp_path):
    rig = await started(job, tmp_path, markers=300_001)
    await rig.make_tiles()
    making = multiplying.compute(rig.context, Multiply(50, 0, 0), Effort(0))
    assert await peak(making) < memory.product_bytes(rig.plan, on_grid=True)
    assert await rig.check(0) == "done"  # so the sketches and the counts are known
    inputs, held = rig.equipment.inputs, []
    inputs.load = lambda *asked, load=inputs.load: held.append(len(asked[1])) or load(*asked)
    assert await rig.check(0) == "done" and max(held, default=0) <= memory.RECOUNTED_CHUNKS
    rig.equipment.sketches.resize(0)  # they have a share of their own
    assert await peak(rig.check(0)) < memory.tile_task_bytes(rig.plan, only_checks=True)
