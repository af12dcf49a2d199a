"""Jobs that wait far longer than they need to."""

import contextlib

from kinmul.errors import Refused
from kinmul.planning import planner
from kinmul.planning.plan import Request
from tests.ledger.conftest import desk, server  # noqa: F401
from tests.open_bugs.marker import BugShows, open_bug
from tests.scheduling import examples
from tests.scheduling.examples import pool
from tests.scheduling.timed import Timed


@open_bug("N1138")
async def test_later_cohorts_do_not_take_the_room_that_a_job_waits_for(desk):  # noqa: F811
    ledger, cohort = desk.open(store_bytes=10_000), await desk.cohort()
    earlier = await desk.job(cohort, size=5000, through=ledger)
    assert await desk.claim(through=ledger)
    await desk.job(cohort, size=7000, through=ledger)
    assert not await desk.claim(through=ledger)
    with contextlib.suppress(Refused):
        await ledger.cohorts.begin("bob", "later", 1, 1, 3000)
    await ledger.jobs.cancel("ann", earlier.id)
    if not await desk.claim(through=ledger):
        raise BugShows


@open_bug("N1424")
def test_one_stall_costs_a_short_job_at_most_a_quarter_more():
    workers = pool(600, cores=8)
    plan = planner.plan(Request(a=examples.cohort(5000), b=examples.cohort(5000, name="b")), workers)
    struck = Timed(plan, workers)
    struck.groups[0][0].stalled_at = 0
    if struck.run() >= 1.25 * Timed(plan, workers).run():
        raise BugShows
