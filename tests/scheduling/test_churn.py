"""A job outlives all of its workers: every few seconds the oldest is killed, and a new one joins."""

import itertools

import pytest

from kinmul.planning import planner
from kinmul.planning.plan import Request
from tests.scheduling.examples import cohort, pool
from tests.scheduling.timed import Timed, Worker

WORKERS, FETCH_S = 6, 0.5


def seconds(options, markers, every_s=None, limit_s=2000):
    views = pool(500, memory_bytes=2 << 30)
    request = Request(
        a=cohort(40_000, markers), b=cohort(40_000, markers, name="b"), p=2, q=2, workers=WORKERS, **options
    )
    run, turns = Timed(planner.plan(request, views[:WORKERS]), views[:WORKERS]), itertools.count()

    def replace_the_oldest():
        oldest, new = views[turn := next(turns)], views[turn + WORKERS]
        run.workers[oldest.name].stalled_at = run.now
        run.workers[new.name] = Worker(new, inputs_at=run.now + FETCH_S)
        run.at(every_s, replace_the_oldest)

    if every_s:
        run.at(every_s, replace_the_oldest)
    return run.run(limit_s)


@pytest.mark.parametrize("options", [{}, {"basis": "monomial"}], ids=str)
@pytest.mark.parametrize(("markers", "every_s"), [(12_000, 2), (60_000, 5)])
def test_a_job_keeps_going_while_workers_come_and_go(options, markers, every_s):
    limit_s = 2.5 * seconds(options, markers)
    assert seconds(options, markers, every_s, limit_s) < limit_s


@pytest.mark.parametrize(("markers", "every_s"), [(12_000, 1), (60_000, 3.5)])
def test_so_does_a_textbook_job_with_short_lived_workers(markers, every_s):
    """Each lives for under eight products."""
    limit_s = 5 * seconds({"basis": "monomial"}, markers)
    assert seconds({"basis": "monomial"}, markers, every_s, limit_s) < limit_s
