"""What keeps the bytes down when many jobs share slow links. Bytes are counted here; nothing is timed."""

from collections import Counter

import pytest
from msgspec.structs import replace

from kinmul.scheduling import costs, placement, planner
from kinmul.scheduling.job import Job
from kinmul.scheduling.messages import Check, Outcome
from kinmul.scheduling.plan import Request
from tests.scheduling.examples import cohort, pool

IDLE = [replace(w, link_bytes_s=120e6, rate=2.75e11) for w in pool(600, cores=0.25, per_machine=4)]
BUSY = [replace(w, backlog_s=float(n % 8 == 0)) for n, w in enumerate(IDLE)]
A, B = cohort(12_000, norm=20_000), cohort(14_000, norm=20_000, name="b")
SYSTEMS = pytest.mark.parametrize("options", [{}, {"split_both": True}, {"scheme": "uncoded"}], ids=str)


def machines(crew):
    return [worker.machine for worker in crew]


@SYSTEMS
def test_a_job_moves_fewer_bytes_beside_others_and_is_quicker_alone(options):
    alone, beside = (
        costs.forecast(planner.plan(Request(a=A, b=B, **options), p), IDLE) for p in (IDLE, BUSY)
    )
    assert beside.bytes_moved < 0.75 * alone.bytes_moved
    assert alone.seconds < beside.seconds


@SYSTEMS
def test_a_cohort_returns_to_its_machines_and_their_rows_though_their_workers_are_others(options):
    plan = planner.plan(Request(a=A, b=B, **options), BUSY)
    first = placement.choose(plan, BUSY, plan.seats)
    # They have it cached but are slow now, and their neighbours are a little busier than the rest.
    used, kept = set(machines(first)), frozenset(costs.kept(plan))
    later = [replace(w, cached=kept) if w in first else w for w in BUSY[::-1]]
    later = [replace(w, backlog_s=0.02 * (w.machine in used)) for w in later]
    later = [replace(w, slow=w.name in {each.name for each in first}) for w in later]
    second = placement.choose(plan, later, plan.seats)
    assert machines(second) == machines(first)
    assert not {worker.name for worker in first} & {worker.name for worker in second}


@pytest.mark.parametrize("teams", [2, 8, 9, 10, 18, 27, 35])
def test_one_machine_never_takes_two_workers_from_a_team(teams):
    plan = replace(planner.plan(Request(a=A, b=B, p=1, q=14, workers=17), IDLE), teams=teams)
    for name in "abcdefgh":
        crew = placement.choose(replace(plan, a=replace(A, digest=name)), BUSY, plan.seats)
        assert len(crew) == plan.seats
        assert all(len(set(machines(crew[team::teams]))) == 17 for team in range(teams))


def checkers(plan, crew):
    """Runs a job in which tasks end one by one, in the order given, and says who checked each chunk."""
    job, found, queue = Job("job", 1, plan, (), crew, 0), {}, {}
    while not job.finished:
        for name in sorted(job.decide(0).changed):
            queue |= {task.id: (name, task) for task in job.tasks_of(name)}
        name, task = queue.pop(min(queue))
        if isinstance(task, Check):
            found[task.chunk] = name
        job.reported(name, Outcome("job", 1, task.id, "done"), 0)
    return found


def one_stripe(crew):
    plan = planner.plan(Request(a=cohort(900), b=cohort(13 * 128, name="b"), p=1, q=13, workers=16), crew)
    return replace(plan, grain=(300, 128), stripe_bands=(3, 1))


def test_on_slow_links_a_band_is_checked_by_one_spare_that_has_read_it():
    crew = IDLE[:64:4]
    ((checker, chunks),) = Counter(checkers(one_stripe(crew), crew).values()).items()
    assert checker in [worker.name for worker in crew[13:]]
    assert chunks == 3


def test_on_fast_links_checks_do_not_queue():
    crew = [replace(worker, link_bytes_s=5e9) for worker in IDLE[:64:4]]
    assert len(set(checkers(one_stripe(crew), crew).values())) == 3


def test_a_spare_is_not_preferred_as_a_checker_if_it_is_spare_for_being_slow():
    crew = [replace(worker, slow=seat == 13) for seat, worker in enumerate(IDLE[:64:4])]
    assert crew[13].name not in checkers(one_stripe(crew), crew).values()
