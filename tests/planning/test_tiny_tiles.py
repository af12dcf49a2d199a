"""Workers that are short of memory run fewer tasks at once, and not countless tiny ones."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.kinds import BY_KIND
from kinmul.planning import planner
from kinmul.planning.plan import Request
from tests.scheduling.examples import cohort, pool


def planned(kind, samples, markers, cores, memory_mib):
    a, reducer = cohort(samples, markers), BY_KIND[kind].asked(0.15, one_cohort=True)
    frequencies = np.random.default_rng(1).uniform(0.05, 0.95, markers)
    shares = [(1 - frequencies) ** 2, 2 * frequencies * (1 - frequencies), frequencies**2, 0 * frequencies]
    counts = (a.samples * np.stack(shares, axis=1)).astype(np.int64)
    rounding = reducer.rounding(counts, "0" * 64) if kind == "grm" else None
    workers = [
        replace(each, cores=cores, rate=cores * 6e11) for each in pool(8, memory_bytes=memory_mib << 20)
    ]
    return planner.plan(Request(a=a, b=a, reducer=reducer, rounding=rounding), workers)


@pytest.mark.parametrize("markers", [1001, 4099, 20_011])
@pytest.mark.parametrize("cores", [1, 3, 8, 32])
@pytest.mark.parametrize("kind", ["grm", "kinship"])
def test_a_screened_job_gets_no_tiny_tiles(kind, cores, markers):
    assert math.prod(planned(kind, 2219, markers, cores, 256).tile_shape) >= 64 * 64


@pytest.mark.parametrize(("samples", "markers"), [(20_000, 20_011), (50_000, 60_000)])
@pytest.mark.parametrize(("cores", "memory_mib"), [(3, 256), (24, 256), (24, 2048), (32, 2048)])
@pytest.mark.parametrize("kind", ["grm", "kinship"])
def test_more_cores_do_not_cut_a_large_job_into_small_tiles(kind, cores, memory_mib, samples, markers):
    assert math.prod(planned(kind, samples, markers, cores, memory_mib).tile_shape) >= 256 * 256
