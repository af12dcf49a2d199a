"""Workers that are short of memory run fewer tasks at once, and not countless tiny ones."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.kinds import BY_KIND
from kinmul.planning import planner
from kinmul.planning.plan import Request
from tests.scheduling.examples import cohort, pool


@pytest.mark.parametrize("markers", [1001, 4099, 20_011])
@pytest.mark.parametrize("cores", [1, 3, 8, 32])
@pytest.mark.parametrize("kind", ["grm", "kinship"])
def test_a_screened_job_gets_no_tiny_tiles(kind, cores, markers):
    a, reducer = cohort(2219, markers), BY_KIND[kind].asked(0.15, one_cohort=True)
    frequencies = np.random.default_rng(1).uniform(0.05, 0.95, markers)
    shares = [(1 - frequencies) ** 2, 2 * frequencies * (1 - frequencies), frequencies**2, 0 * frequencies]
    counts = (a.samples * np.stack(shares, axis=1)).astype(np.int64)
    rounding = reducer.rounding(counts, "0" * 64) if kind == "grm" else None
    workers = [replace(each, cores=cores, rate=cores * 6e11) for each in pool(8, memory_bytes=256 << 20)]
    plan = planner.plan(Request(a=a, b=a, reducer=reducer, rounding=rounding), workers)
    assert math.prod(plan.tile_shape) >= 64 * 64
