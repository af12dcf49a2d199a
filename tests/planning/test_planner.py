import math

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.kinds import BY_KIND
from kinmul.analyses.terms import Rounding
from kinmul.errors import Refused
from kinmul.planning import geometry, layout, planner
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.pool import WorkerView
from tests.scheduling.examples import cohort, pool

sizes = st.one_of(st.integers(1, 300), st.integers(1, 200_000))


@settings(max_examples=150)
@given(
    sizes,
    st.one_of(st.none(), sizes),
    st.integers(1, 200_000),
    st.floats(0, 4),
    st.sampled_from([2, 3, 5, 16, 40, 300, 1000]),
    st.sampled_from([0.25, 1, 8]),
    st.sampled_from(["table", "kinship"]),
    st.booleans(),
)
def test_every_plan_is_exact_covers_the_table_and_has_its_spares(n, m, k, norm, workers, cores, kind, split):
    a = cohort(n, k, int(norm * k), missing=n % 2 * (kind == "kinship"))
    b = cohort(m, k, int(norm * k), "b") if m else a
    reducer = BY_KIND[kind](within=kind == "kinship" and not m)
    plan = planner.plan(
        Request(a=a, b=b, reducer=reducer, split_both=split and workers > 4), pool(workers, cores)
    )
    assert plan.scheme == "polynomial"
    assert plan.code.points == plan.workers <= plan.slots <= workers
    assert min(plan.p, plan.q) >= 2 or not (split and workers > 4)
    assert plan.workers - plan.needed >= planner.spares(plan.workers) or (workers, plan.needed) == (5, 4)
    assert all(math.prod(each.primes_from(plan.primes)) > each.high - each.low for each in plan.products)
    assert plan.products[0].high >= (a.max_square_norm if not a.missing else k)
    down, across = plan.grid
    wanted = {r * across + c for r in range(down) for c in range(across) if r <= c or not plan.symmetric}
    assert sorted(plan.tiles) == sorted(wanted)
    assert plan.stripe_count == len(plan.stripes)
    assert not plan.symmetric or (not m and len(set(plan.tile_shape)) == 1)
    for stripe in plan.stripes[:40]:
        made = [r * across + c for rows, cs in geometry.rectangles(plan, stripe) for r in rows for c in cs]
        assert len(made) == len(set(made))
        assert set(made) >= set(stripe.tiles)


def test_spares_are_twelve_percent_and_outlast_a_random_loss():
    assert planner.spares(16) == 3
    for workers in range(3, 400):
        spares = planner.spares(workers)
        overrun = sum(
            math.comb(workers, lost) * 0.05**lost * 0.95 ** (workers - lost)
            for lost in range(spares + 1, workers + 1)
        )
        assert spares >= 0.12 * workers
        assert overrun < 0.01


@pytest.mark.parametrize("shape", [(200_000, 60_000), (60_000, 200_000), (400_000, 120_000)])
@pytest.mark.parametrize("kind", ["table", "kinship"])
@pytest.mark.parametrize(("workers", "cores", "gib"), [(3, 1, 2), (110, 1, 2), (600, 8, 24)])
def test_the_largest_real_cohorts_are_within_the_limit_on_tiles(shape, kind, workers, cores, gib):
    request = Request(a=cohort(*shape), b=cohort(*shape, name="b"), reducer=BY_KIND[kind]())
    plan = planner.plan(request, pool(workers, cores, memory_bytes=gib << 30))
    assert math.prod(plan.grid) <= layout.MANY_TILES


@pytest.mark.parametrize(("samples", "workers", "cores"), [(10_000, 6, 5), (50_000, 6, 5), (50_000, 600, 1)])
def test_a_large_job_has_the_sides_that_the_kernel_is_fastest_on(samples, workers, cores):
    fast = [msgspec.structs.replace(each, rate=1.2e12 * cores) for each in pool(workers, cores)]
    side = planner.plan(Request(a=cohort(samples), b=cohort(samples)), fast).tile_shape[0]
    assert side >= 1024 and side % 512 == 0


def test_a_named_code_is_used_as_it_is():
    plan = planner.plan(Request(a=cohort(999), b=cohort(50, name="b"), p=16, q=16, workers=300), pool(320))
    assert (plan.p, plan.q, plan.workers, plan.pinned) == (16, 16, 300, True)


@pytest.mark.parametrize("norm", [251 * 241 - 1, 251 * 241, 65520, 65521, 1021 * 1019 - 1, 1021 * 1019])
@pytest.mark.parametrize("bits", [None, 8, 10, 16])
def test_the_primes_outreach_the_bound_on_both_sides_of_each_limit(norm, bits):
    plan = planner.plan(
        Request(a=cohort(9, 300_000, norm), b=cohort(9, 300_000, norm, "b"), prime_bits=bits), pool(8)
    )
    assert math.prod(plan.primes) > norm >= math.prod(plan.primes[:-1])


@pytest.mark.parametrize(
    ("asked", "reason", "words"),
    [
        ({"p": 3, "q": 3, "workers": 8}, "bad-input", "needs 9 workers"),
        ({"p": 0}, "bad-input", "at least 1"),
        ({"p": 1, "q": 4, "split_both": True}, "bad-input", "at least 2"),
        ({"p": 16, "q": 16, "workers": 300}, "too-few-workers", "the pool has 16"),
        ({"b": cohort(5, 59_998)}, "bad-input", "60,000 and 59,998"),
        ({"a": cohort(1, 2**29), "b": cohort(1, 2**29)}, "bad-input", "overflow"),
        ({"a": cohort(1, 2**29 - 1), "b": cohort(1, 2**29 - 1)}, "no-room", "memory_bytes"),
        ({"a": cohort(20_000_000, 4), "b": cohort(20_000_000, 4)}, "no-room", "tiles.* may have 8,388,608"),
        ({"a": cohort(2**30, 1), "b": cohort(2**30, 1, name="b"), "p": 2}, "no-room", "may have 8,388,608"),
        ({"p": 65_535, "q": 65_535}, "bad-input", "at most 4,096 workers"),
    ],
)
def test_impossible_jobs_are_refused_with_the_numbers(asked, reason, words):
    with pytest.raises(Refused, match=words) as refusal:
        planner.plan(Request(**{"a": cohort(10), "b": cohort(10), **asked}), pool(16))
    assert refusal.value.reason == reason


@pytest.mark.parametrize("asked", [{"split_both": True}, {"p": 2, "q": 2}])
def test_a_plan_has_a_spare_even_while_the_living_only_just_suffice(asked):
    workers = [msgspec.structs.replace(worker, live=n < 4) for n, worker in enumerate(pool(16))]
    plan = planner.plan(Request(a=cohort(900), b=cohort(900, name="b"), **asked), workers)
    assert (plan.p, plan.q, plan.workers) == (2, 2, 5)


@pytest.mark.parametrize(("kernel", "basis"), [("avx512vnni", "monomial"), ("avx2", "lagrange")])
def test_primes_of_a_byte_are_chosen_only_where_bytes_multiply_fast(kernel, basis):
    a, b = (cohort(6000, norm=100_000, name=name) for name in "ab")
    workers = [msgspec.structs.replace(worker, kernel=kernel) for worker in pool(22, cores=2)]
    assert planner.plan(Request(a=a, b=b, p=9, q=2, workers=22), workers).basis == basis


def test_a_matrix_on_slow_cores_is_not_cut_into_tiles_so_small_that_their_terms_cost_most():
    """On AVX2, 256 x 256 tiles made the checks of 10,000 samples take half as long as the products."""
    cohort = CohortFacts(id="a", digest="a", samples=10_000, markers=60_000, max_square_norm=240_000)
    rounding = Rounding(counts="", fraction_bits=28, limb_bits=16, bounds=(2 * 10**9,) * 2, error=4e-9)
    request = Request(a=cohort, b=cohort, reducer=GrmReducer(within=True), rounding=rounding)
    workers = [
        WorkerView(name=f"{n}", machine=f"{n}", cores=4, rate=8e11, memory_bytes=4 << 30) for n in range(8)
    ]
    assert min(planner.plan(request, workers).tile_shape) >= 512


@pytest.mark.parametrize("cores", [1, 8])
def test_a_matrix_of_a_million_markers_fits_the_default_memory(cores):
    cohort = CohortFacts(
        id="a", digest="a", samples=5000, markers=10**6, max_square_norm=4 * 10**6, missing=1
    )
    rounding = Rounding(counts="", fraction_bits=28, limb_bits=12, bounds=(2 * 10**9,) * 3, error=4e-9)
    request = Request(a=cohort, b=cohort, reducer=GrmReducer(within=True), rounding=rounding)
    workers = [
        WorkerView(name=f"{n}", machine=f"{n}", cores=cores, rate=8e11, memory_bytes=2 << 30)
        for n in range(8)
    ]
    assert min(planner.plan(request, workers).tile_shape) >= 256


@pytest.mark.parametrize(("rows", "columns"), [(2099, 1241), (4005, 7897), (4908, 14_582), (4908, 23_952)])
def test_a_few_absent_workers_do_not_change_a_plan_that_still_fits(rows, columns):
    request = Request(a=cohort(rows, norm=100_000), b=cohort(columns, norm=100_000, name="b"))
    workers = [msgspec.structs.replace(each, rate=1e12, link_bytes_s=120e6) for each in pool(110)]
    absent = [msgspec.structs.replace(each, live=False) for each in workers[:6]]
    assert planner.plan(request, absent + workers[6:]) == planner.plan(request, workers)


@pytest.mark.parametrize("workers", [5, 6, 16, 40, 300, 600])
def test_by_default_both_inputs_are_encoded_from_five_workers_on(workers):
    for n, m in (9, 9), (9, 5000), (700, 300), (8000, 2000), (200_000, 60_000):
        request = Request(
            a=cohort(n, 60_000, 60_000),
            b=cohort(m, 60_000, 60_000, "b"),
            reducer=BY_KIND["table"](within=False),
        )
        plan = planner.plan(request, pool(workers, 1))
        assert min(plan.p, plan.q) >= 2, (n, m)
