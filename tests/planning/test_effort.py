"""A job is ranked by all that it costs, so small ones pass it for as long as it runs."""

import pytest

from kinmul.analyses.kinds import BY_KIND
from kinmul.planning import costs, planner
from kinmul.planning.plan import Request
from kinmul.scheduling import fairness
from tests.scheduling.examples import cohort, pool


@pytest.mark.parametrize("markers", [4, 16, 512, 60_000])
def test_a_tiny_job_passes_a_long_one_that_has_taken_ten_times_its_forecast(markers):
    workers = pool(12)
    rate = sum(each.rate for each in workers)

    def forecast(a, **asked):
        return costs.forecast(planner.plan(Request(a=a, b=a, **asked), workers), workers)

    long = forecast(cohort(100_000, markers), reducer=BY_KIND["above"].asked(1e6, one_cohort=True))
    tiny = forecast(cohort(128, 1000))
    assert fairness.rank(10 * long.seconds, tiny.effort, [], rate) < fairness.rank(0, long.effort, [], rate)
