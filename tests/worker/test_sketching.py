"""A checker of A·Aᵀ sketches each band as seldom as it safely can."""

import asyncio

import msgspec
import numpy as np
import pytest

from kinmul.config import Node
from kinmul.data import chunks, packing
from kinmul.ops import configure
from kinmul.planning import planner
from kinmul.planning.plan import CohortFacts, Request
from kinmul.protocol.tasks import Address
from kinmul.worker import service
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import sketching
from kinmul.worker.tasks.context import ANY_JOB, JobContext
from kinmul.worker.tasks.jobs import JobTasks
from tests import matrices
from tests.scheduling.examples import pool

BAND, BANDS, MARKERS = 12, 3, 200
A = matrices.cohort(BAND * BANDS, MARKERS, 1)
TABLE = matrices.product(A, A).astype(np.int32).reshape(BANDS, BAND, BANDS, BAND)


@pytest.fixture
async def context(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    node = Node(name="checker", role="worker", host="127.0.0.1", port=1)
    store = msgspec.structs.replace(node, name="store", role="store")
    site = service.Site(node.name, "machine", "start", node.host, node.port, tmp_path, cores=2)
    equipment = service._equip(configure.fresh([node, store]), site)
    packed = packing.pack(A).tobytes()
    index = chunks.write_index(len(A), MARKERS, [chunks.digest(packed)])
    for data in (packed, index):
        await equipment.inputs.keep(chunks.digest(data), data)
    a = CohortFacts(id="a", digest=chunks.digest(index), samples=len(A), markers=MARKERS, max_square_norm=800)
    plan = planner.plan(Request(a=a, b=a, p=1, q=2, workers=3), pool(3, 1))
    plan = msgspec.structs.replace(plan, block_shape=(BAND, BAND), symmetric=True)
    made = JobContext("job", 1, msgspec.json.encode(plan), equipment)
    for slot, name in enumerate((node.name, "second", "third")):
        made.roster[slot] = Address(name, node.host, node.port)
    return made


async def passes(context, row, column, error=0):
    return await sketching.passes(context, row * BANDS + column, [TABLE[row, :, column] + error], Effort(0))


async def test_checks_that_come_together_sketch_a_band_once_for_both_sides(context, monkeypatch):
    made, sketch = [], sketching.sketch
    monkeypatch.setattr(sketching, "sketch", lambda *arguments: made.append(1) or sketch(*arguments))
    assert all(await asyncio.gather(*(passes(context, *at) for at in [(0, 1), (0, 2), (1, 2)])))
    assert len(made) == BANDS


@pytest.mark.parametrize("column", [0, 1], ids=["on the diagonal", "beside it"])
async def test_an_error_that_equal_weights_would_cancel_is_caught(context, column):
    error = np.zeros((BAND, BAND), np.int32)
    error[0, 1], error[1, 0] = 1, -1
    assert await passes(context, 0, column)
    assert not await passes(context, 0, column, error)


async def test_a_panels_sketch_serves_later_jobs_until_a_wrong_tile_has_met_it(context, monkeypatch):
    monkeypatch.setattr(type(context.plan), "panel_side", 0)
    made, sketch = [], sketching.sketch
    monkeypatch.setattr(sketching, "sketch", lambda *given: made.append(given[1]) or sketch(*given))
    plan = msgspec.json.encode(context.plan)
    jobs = [JobContext(name, 1, plan, context.equipment) for name in "abcd"]
    assert await passes(jobs[0], 0, 1) and await passes(jobs[1], 0, 1)
    assert not await passes(jobs[2], 0, 1, error=1)
    assert made == [0, 1, 1, 1], "the other side has fresh weights in each job"
    assert await passes(jobs[3], 0, 1)
    assert made[4:] == [0, 1]


async def test_a_job_that_ends_leaves_its_room_to_the_sketches_of_others_and_of_panels(context, monkeypatch):
    """R2621."""
    monkeypatch.setattr(type(context.plan), "panel_side", 0)
    plan = msgspec.json.encode(context.plan)
    paused, short = (JobContext(name, 1, plan, context.equipment) for name in ("paused", "short"))
    assert await passes(paused, 0, 1) and await passes(short, 0, 1)
    JobTasks(short, "coordinator", lambda: None).drop()
    assert {key.job for key in context.equipment.sketches.keys()} == {"paused", ANY_JOB}  # noqa: SIM118
