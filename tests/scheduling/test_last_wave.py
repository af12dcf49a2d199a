"""The planner's own plans, in simulated time: what stalled workers cost, and what the coordinator does."""

import itertools
import math
import random
import statistics
from functools import partial

import pytest
from msgspec.structs import replace

from kinmul.analyses.kinship import KinshipReducer
from kinmul.planning import costs, planner
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Multiply
from tests.scheduling.examples import cohort, pool
from tests.scheduling.timed import LATENCY_S, Timed

A, B = cohort(3000), cohort(3000, name="b")
JOBS = {
    "110 workers": (Request(a=A, b=B), pool(110)),
    "600 workers": (Request(a=A, b=B), pool(600, cores=8, per_machine=2)),
    "with itself": (Request(a=A, b=A), pool(110)),
    "kinship": (Request(a=A, b=A, reducer=KinshipReducer(within=True)), pool(110)),
    "one machine": (Request(a=A, b=B), pool(6, cores=4, per_machine=6)),
    "so small that it has parity": (Request(a=cohort(300), b=cohort(300, name="b")), pool(24)),
    "1 x 2 of 4": (Request(a=A, b=B), pool(4)),
    "4 x 4 of 20": (Request(a=A, b=B, p=4, q=4, workers=20), pool(20)),
    "textbook 2 x 2 of 6": (Request(a=A, b=B, p=2, q=2, workers=6, basis="lagrange"), pool(6)),
    "textbook 3 x 3 of 12": (Request(a=A, b=B, p=3, q=3, workers=12, basis="monomial"), pool(12)),
}
WIDE = {"wide": (Request(a=A, b=B, p=5, q=5, workers=29, basis="lagrange"), pool(29))}


def last_wave_of(job):
    """Its plan, and the tiles that are done when one stripe or two are left for each group."""
    request, workers = (JOBS | WIDE)[job]
    plan = planner.plan(request, workers)
    plan = replace(plan, groups=min(2, plan.groups))
    return plan, workers, {tile for stripe in plan.stripes[: -2 * plan.groups] for tile in stripe.tiles}


@pytest.mark.parametrize("job", JOBS | WIDE)
def test_the_last_wave_needs_no_timeout_whoever_stalls_and_whenever(job):
    plan, workers, done = last_wave_of(job)
    healthy_s = Timed(plan, workers, timeouts=False, done=done).run()
    for point, moment in itertools.product(range(plan.workers), range(16)):
        world = Timed(plan, workers, timeouts=False, done=done)
        world.groups[-1][point].stalled_at = healthy_s * moment / 16
        assert world.run() < math.inf, f"point {point} stalled at {moment}/16"


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("whole", [False, True], ids=["last wave", "whole job"])
def test_no_timeout_has_to_run_out_for_as_many_stalls_as_the_code_has_spares(job, whole):
    """Each stalls at a moment of its own: as a maker, as a checker, or as the holder of a reply."""
    plan, workers, done = last_wave_of(job)
    done, draw = () if whole else done, random.Random(job)
    healthy_s = Timed(plan, workers, timeouts=False, done=done).run()
    for _ in range(60):
        world = Timed(plan, workers, timeouts=False, done=done)
        for worker in draw.sample(world.groups[-1], plan.workers - plan.needed):
            worker.stalled_at = healthy_s * draw.choice([0, draw.random(), draw.uniform(0.7, 2)])
        assert world.run() < math.inf, [each.stalled_at for each in world.groups[-1]]


@pytest.mark.parametrize(
    ("workers", "cores", "samples", "most"), [(24, 1, 8000, 1.1), (6, 5, 15_000, 1.1), (24, 1, 45_000, 1.05)]
)
def test_the_code_costs_next_to_nothing_when_nobody_is_late(workers, cores, samples, most):
    def seconds(scheme):
        request = Request(a=cohort(samples), b=cohort(samples, name="b"), scheme=scheme)
        return Timed(planner.plan(request, pool(workers, cores)), pool(workers, cores)).run()

    assert seconds("polynomial") < most * seconds("uncoded")


def planned_job(workers, cores, samples, scheme):
    """On eight machines, or on one for each worker."""
    views = pool(workers, cores, per_machine=max(1, workers // 8))
    request = Request(a=cohort(samples), b=cohort(samples, name="b"), scheme=scheme)
    return partial(Timed, planner.plan(request, views), views)


def mean_seconds_if_struck(job, *, whole_machine):
    """Each worker of the first group stalls in turn, at the start and halfway."""
    healthy_s, seconds = (healthy := job()).run(), []
    for struck, share in itertools.product(healthy.groups[0], (0, 0.5)):
        world = job()
        for worker in world.workers.values():
            if worker.view == struck.view or (whole_machine and worker.view.machine == struck.view.machine):
                worker.stalled_at = share * healthy_s
        seconds.append(world.run())
    return statistics.mean(seconds)


SIZES = [(24, 1, 2000), (24, 1, 8000), (6, 5, 5000), (6, 5, 15_000)]


@pytest.mark.parametrize("size", SIZES)
def test_the_code_takes_hardly_more_cpu_when_nobody_is_late(size):
    coded, uncoded = (planned_job(*size, scheme)() for scheme in ("polynomial", "uncoded"))
    assert max(coded.run(), uncoded.run()) < math.inf
    assert coded.cpu_s < 1.03 * uncoded.cpu_s


@pytest.mark.parametrize("whole_machine", [False, True], ids=["a worker", "a machine"])
@pytest.mark.parametrize("size", SIZES)
def test_a_struck_job_is_no_slower_for_its_code(size, whole_machine):
    coded_s, uncoded_s = (
        mean_seconds_if_struck(planned_job(*size, scheme), whole_machine=whole_machine)
        for scheme in ("polynomial", "uncoded")
    )
    assert coded_s <= uncoded_s


@pytest.mark.parametrize(("samples", "pays"), [(300, True), (2000, False)])
def test_a_job_has_parity_only_if_that_ends_before_a_repeat(samples, pays):
    job = planned_job(24, 1, samples, "polynomial")

    def otherwise():
        world = job()
        world.job.state.with_parity = not pays
        return world

    assert job().job.state.with_parity == pays
    assert mean_seconds_if_struck(job, whole_machine=True) < mean_seconds_if_struck(
        otherwise, whole_machine=True
    )


@pytest.mark.parametrize("size", [(24, 1, 32_000), (6, 5, 36_000)])
def test_a_long_job_has_parity_at_under_three_hundredths_of_its_cpu(size):
    coded, plain = (planned_job(*size, "polynomial")() for _ in range(2))
    plain.job.state.with_parity = False
    assert coded.run() < 1.01 * plain.run()
    assert any(task.point >= 4 for task in coded.begun(Multiply)) and coded.cpu_s < 1.03 * plain.cpu_s


def test_without_the_code_the_last_wave_does_need_a_timeout():
    plan = planner.plan(Request(a=cohort(200), b=cohort(200, name="b"), scheme="uncoded"), pool(6))
    for scheme, ends in ("uncoded", False), ("replicated", True):
        world = Timed(replace(plan, scheme=scheme), pool(6), timeouts=False)
        world.groups[0][0].stalled_at = 0
        assert (world.run() < math.inf) == ends


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("whole", [False, True], ids=["last wave", "whole job"])
def test_a_job_ends_with_as_many_stalled_as_its_code_has_spares(job, whole):
    plan, workers, done = last_wave_of(job)
    members = {worker.view.name for group in Timed(plan, workers).groups for worker in group}
    workers, done = (
        [each for each in workers if each.name in members],
        () if whole else done,
    )  # none can step in
    healthy_s = Timed(plan, workers, done=done).run()
    patterns = list(itertools.combinations(range(plan.workers), plan.workers - plan.needed))
    for number, points in enumerate(patterns[:: -(-len(patterns) // 15)]):
        world = Timed(plan, workers, done=done)
        for group, point in itertools.product(world.groups, points):
            group[point].stalled_at = healthy_s * (number % 3) / 3
        assert world.run() < math.inf, points


@pytest.mark.parametrize(
    ("samples", "workers", "code", "most"),
    [
        (3000, 110, {}, 8),
        (15_000, 600, {}, 12),
        (60_000, 110, {}, 25),
        (10_000, 300, {"p": 16, "q": 16, "workers": 300}, 12),
    ],
)
def test_a_job_costs_each_worker_few_assignments(samples, workers, code, most):
    """They grow with the logarithm of a job's length, since reports come at a fixed share of what remains."""
    plan = planner.plan(Request(a=cohort(samples), b=cohort(samples, name="b"), **code), pool(workers))
    world = Timed(plan, pool(workers))
    assert world.run() < math.inf
    assert world.calls.total() / len(world.calls) <= most


@pytest.mark.parametrize("samples", [(5000, 5000), (15_000, 15_000), (2000, 200_000)])
def test_on_workers_with_many_cores_parity_is_ready_when_the_grid_is(samples, monkeypatch):
    """If all of a job's products ran at once, a stall would cost the whole of the dearer parity product."""
    monkeypatch.setattr(costs, "parity_pays", lambda *_: True)  # as for a named code, but in many groups
    workers = pool(600, cores=8)
    plan = planner.plan(Request(a=cohort(samples[0]), b=cohort(samples[1], name="b")), workers)
    healthy, struck = Timed(plan, workers), Timed(plan, workers)
    healthy.checks_take_cores = struck.checks_take_cores = False
    struck.groups[0][0].stalled_at = 0
    assert struck.run() < 1.25 * healthy.run()


@pytest.mark.parametrize("samples", [(5000, 5000), (15_000, 15_000), (2000, 200_000)])
@pytest.mark.parametrize("parity", [False, True], ids=["as planned", "with parity"])
def test_a_stall_costs_a_short_job_at_most_a_quarter_and_a_decode(samples, parity, monkeypatch):
    if parity:
        monkeypatch.setattr(costs, "parity_pays", lambda *_: True)
    workers = pool(600, cores=8)
    plan = planner.plan(Request(a=cohort(samples[0]), b=cohort(samples[1], name="b")), workers)
    struck = Timed(plan, workers)
    struck.groups[0][0].stalled_at = 0
    decoding_s = struck.timing.check_s + 8 * LATENCY_S  # the owner orders the decode, and then its check
    assert struck.run() < 1.25 * Timed(plan, workers).run() + decoding_s
