import math

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.errors import Refused
from kinmul.scheduling import fairness, placement, planner, tiling
from kinmul.scheduling.plan import Reducer, Request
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
    reducer = Reducer(kind, within=kind == "kinship" and not m)
    plan = planner.plan(
        Request(a=a, b=b, reducer=reducer, split_both=split and workers > 4), pool(workers, cores)
    )
    assert plan.scheme == "polynomial"
    assert plan.code.points == plan.workers <= plan.seats <= workers
    assert min(plan.p, plan.q) >= 2 or not (split and workers > 4)
    assert plan.workers - plan.needed >= planner.spares(plan.workers) or (split and workers == 5)
    assert all(math.prod(each.primes_from(plan.primes)) > each.high - each.low for each in plan.products)
    assert plan.products[0].high >= (a.max_square_norm if not a.missing else k)
    down, across = plan.grid
    wanted = {r * across + c for r in range(down) for c in range(across) if r <= c or not plan.symmetric}
    assert sorted(plan.chunks) == sorted(wanted)
    assert not plan.symmetric or (not m and len(set(plan.chunk_shape)) == 1)
    for stripe in plan.stripes[:40]:
        made = [r * across + c for rows, cs in tiling.rectangles(plan, stripe) for r in rows for c in cs]
        assert len(made) == len(set(made))
        assert set(made) >= set(stripe.chunks)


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
        ({"a": cohort(1, 2**28), "b": cohort(1, 2**28)}, "no-room", "memory_bytes"),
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


def test_placement_avoids_the_dead_and_slow_prefers_the_warm_and_spreads_over_machines():
    workers = pool(40, per_machine=4)
    for n, change in {0: {"live": False}, 4: {"slow": True}, 9: {"cached": frozenset("ab")}}.items():
        workers[n] = msgspec.structs.replace(workers[n], **change)
    plan = planner.plan(Request(a=cohort(9000), b=cohort(9000, name="b"), p=2, q=3, workers=10), workers)
    chosen = placement.choose(plan, workers, 10)
    assert workers[9] in chosen
    assert not {"w0", "w4"} & {worker.name for worker in chosen}
    assert len({worker.machine for worker in chosen}) == 10


def test_small_jobs_pass_large_ones_and_sweeps_but_a_large_job_gets_its_turn():
    rate, small, large = 1e14, 1e12, 1e15
    big = fairness.rank(0, large, [], rate)
    assert fairness.rank(5, small, [large], rate) < big
    assert fairness.rank(5, small, [], rate) < fairness.rank(0, small, [small] * 100, rate)
    assert fairness.rank(big, small, [], rate) > big


@pytest.mark.parametrize(("kernel", "basis"), [("avx512vnni", "monomial"), ("avx2", "lagrange")])
def test_primes_of_a_byte_are_chosen_only_where_bytes_multiply_fast(kernel, basis):
    a, b = (cohort(6000, norm=100_000, name=name) for name in "ab")
    workers = [msgspec.structs.replace(worker, kernel=kernel) for worker in pool(16, cores=2)]
    assert planner.plan(Request(a=a, b=b, p=4, q=3), workers).basis == basis
