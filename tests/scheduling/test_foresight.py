"""What is foreseen from the shapes of two uploads is what their job then reads."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.sampling import Sampling
from kinmul.data.chunks import chunk_count, chunk_rows, row_bytes
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.scheduling.foresight import Foresight
from tests.scheduling.examples import cohort, pool
from tests.scheduling.fetching import Fetching

POOL = [replace(each, rate=8 * 7e11) for each in pool(24, 8, memory_bytes=16 << 30)]


def related_pairs():
    everyone, sampling = cohort(150_000, 175_000), Sampling(bits=90, lam=1, mu=1, lines=(), share=0.25)
    return Request(a=everyone, b=everyone, reducer=KinshipReducer(0.0442, within=True), sampling=sampling)


def dense_table():
    return Request(a=cohort(60_000), b=cohort(50_000, name="b"))


def without_digests(plan):
    a, b = (replace(side, digest=f"upload {side.id}") for side in (plan.a, plan.b))
    return replace(plan, a=a, b=b)


def rows_fetched(world):
    assert world.run() < math.inf
    return sum(each.total() for each in world.fetched.values()) / row_bytes(world.plan.markers)


@pytest.mark.parametrize("request_", [related_pairs, dense_table])
def test_a_job_finds_most_of_its_rows_fetched_and_hardly_any_were_fetched_in_vain(request_):
    plan = planner.plan(request_(), POOL)
    cold_rows, warm = rows_fetched(Fetching(plan, POOL, 200e6)), Fetching(plan, POOL, 200e6)
    foresight, step, rows_ahead = Foresight(without_digests(plan), POOL), chunk_rows(plan.markers), 0
    workers = {worker.view.name: worker for group in warm.groups for worker in group}
    for side, height in dict(zip((plan.a, plan.b), plan.tile_shape, strict=True)).items():
        chunks = np.arange(chunk_count(side.samples, side.markers))
        for name, is_read in foresight.readers(side.id, chunks).items():
            whole = {*(chunks * step // height).tolist()} - {*(chunks[~is_read] * step // height).tolist()}
            warm.cached[workers[name]].update({(side.digest, band): None for band in whole})
            rows_ahead += is_read.sum() * step
    assert rows_ahead < cold_rows
    assert rows_fetched(warm) < cold_rows / 3
