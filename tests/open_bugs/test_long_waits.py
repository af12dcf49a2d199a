"""Jobs that wait far longer than they need to."""

from kinmul.planning import planner
from kinmul.planning.plan import Request
from tests.open_bugs.marker import BugShows, open_bug
from tests.scheduling import examples
from tests.scheduling.examples import pool
from tests.scheduling.timed import Timed


@open_bug("N1424")
def test_one_stall_costs_a_short_job_at_most_a_quarter_more():
    workers = pool(600, cores=8)
    plan = planner.plan(Request(a=examples.cohort(5000), b=examples.cohort(5000, name="b")), workers)
    struck = Timed(plan, workers)
    struck.groups[0][0].stalled_at = 0
    if struck.run() >= 1.25 * Timed(plan, workers).run():
        raise BugShows
