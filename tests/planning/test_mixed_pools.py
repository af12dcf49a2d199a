"""A worker that joins never gets a job refused, whatever its cores and its memory."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from kinmul.analyses.kinds import BY_KIND
from kinmul.analyses.terms import Rounding
from kinmul.errors import Refused
from kinmul.planning import planner
from kinmul.planning.layout import has_room
from kinmul.planning.plan import Request
from kinmul.planning.pool import WorkerView
from kinmul.scheduling.job import JobScheduler
from tests.scheduling.examples import cohort, pool

CODES = [
    *[{}] * 4,
    {"split_both": True},
    {"p": 3},
    {"p": 2, "q": 2},
    {"workers": 5},
    {"p": 3, "basis": "grid"},
    {"basis": "monomial", "prime_bits": 8},
    {"scheme": "replicated"},
]


def powers(low, high):
    return st.sampled_from([int(2 ** (quarter / 4)) for quarter in range(4 * low, 4 * high + 1)])


@st.composite
def requests(draw):
    kind, markers, missing = draw(st.sampled_from([*BY_KIND])), draw(powers(8, 23)), draw(st.integers(0, 1))
    a, b = (cohort(draw(powers(4, 20)), markers, name=name, missing=missing) for name in "ab")
    rounding = Rounding(
        counts="", fraction_bits=23, limb_bits=31, bounds=(1 << 40,), error=0, markers=markers
    )
    return Request(
        a=a,
        b=a if kind == "grm" or draw(st.booleans()) else b,
        reducer=BY_KIND[kind](),
        rounding=rounding if kind == "grm" else None,
        **draw(st.sampled_from(CODES)),
    )


workers = st.builds(
    WorkerView,
    name=st.just("w"),
    machine=st.just("m"),
    cores=st.sampled_from([0.25, 1, 8, 64, 256]),
    rate=powers(33, 46),
    memory_bytes=powers(26, 36),
    live=st.sampled_from([True, True, False]),
)


@settings(max_examples=200)
@given(requests(), st.lists(workers, min_size=10, max_size=10))
def test_a_job_that_a_pool_accepts_is_accepted_whoever_joins(asked, joining):
    accepted = []
    for count in range(2, len(joining) + 1):
        try:
            plan = planner.plan(asked, joining[:count])
        except Refused:
            assert not accepted
        else:
            accepted.append(count)
            roomy = sum(has_room(plan, each.memory_bytes) for each in joining[:count])
            assert roomy >= min(
                2 if asked.workers else plan.slots, sum(each.live for each in joining[:count])
            )


@pytest.mark.parametrize("samples", [1000, 200_000])
@pytest.mark.parametrize("live", [True, False])
def test_many_cores_with_the_default_memory_do_not_shrink_the_tiles(samples, live):
    request, usual = Request(a=cohort(samples), b=cohort(samples)), pool(7, memory_bytes=2 << 30)
    big = replace(usual[0], name="big", cores=64, rate=64 * usual[0].rate, live=live)
    assert planner.plan(request, [*usual, big]).tile_shape >= planner.plan(request, usual).tile_shape


def test_a_worker_that_is_too_small_for_a_job_gets_no_place_in_it():
    request, usual = Request(a=cohort(5000, 2**18), b=cohort(5000, 2**18)), pool(6, per_machine=3)
    tiny = replace(usual[0], name="tiny", machine="tiny", memory_bytes=128 << 20)
    plan = planner.plan(request, [*usual, tiny])
    assert plan == planner.plan(request, usual)
    job = JobScheduler("job", 1, plan, (), [tiny, *usual], 0.0)
    assert {slot.name for slot in job.state.slots} == {each.name for each in usual}


def test_workers_that_would_force_tiny_tiles_are_left_out():
    request = Request(a=cohort(20_000), b=cohort(20_000), reducer=BY_KIND["kinship"](0.0442, True))
    usual = pool(4, per_machine=1)
    cramped = [replace(usual[0], name=name, machine=name, memory_bytes=70 << 20) for name in "xy"]
    assert planner.plan(request, usual + cramped) == planner.plan(request, usual)
