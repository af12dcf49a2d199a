"""Whatever is looked up in a panel, each worker gets the same rows of it."""

import pytest

from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.table import TableReducer
from kinmul.planning import planner
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.pool import WorkerView


def cohort(samples, markers, missing=0.0):
    shape = {"samples": samples, "markers": markers, "missing": int(missing * samples * markers)}
    return CohortFacts(id=str(samples), digest=str(samples), max_square_norm=2 * markers, **shape)


@pytest.mark.parametrize("workers", [6, 150, 600])
@pytest.mark.parametrize("shape", [(1_000_000, 175_000), (10_000_000, 3552), (200_000, 60_000)])
def test_the_panel_alone_decides_how_it_is_cut(workers, shape):
    pool = [
        WorkerView(name=str(n), machine=str(n % 75), rate=5e11, memory_bytes=2 << 30) for n in range(workers)
    ]
    plans = [
        planner.plan(Request(a=cohort(*shape), b=cohort(few, shape[1], missing), reducer=reducer), pool)
        for few in (1, 9, 200, 1000, 2000)
        for missing in (0, 0.4)
        for reducer in (TableReducer(), KinshipReducer(0.0884))
    ]
    assert len({(plan.p, plan.q, plan.workers, plan.groups, plan.block_shape[0]) for plan in plans}) == 1


@pytest.mark.parametrize(("lacking", "products"), [(0.1, 1), (0.2, 5), (0.9, 5)])
def test_newcomers_who_lack_few_of_the_panels_markers_are_screened(lacking, products):
    sides = {"a": cohort(100_000, 175_000), "b": cohort(1000, 175_000, lacking)}
    assert len(planner.products_of(Request(**sides, reducer=KinshipReducer(0.0442)))) == products


@pytest.mark.parametrize(("gib", "groups"), [(4, 64), (2, 64), (1, 96)])
def test_a_million_take_only_as_much_of_a_large_pool_as_keeps_them_in_memory(gib, groups):
    pool = [
        WorkerView(name=str(n), machine=str(n % 125), rate=5e11, memory_bytes=gib << 30) for n in range(1000)
    ]
    request = Request(a=cohort(1_000_000, 175_000), b=cohort(1, 175_000), reducer=KinshipReducer(0.0884))
    assert planner.plan(request, pool).groups == groups
