"""The cost model against jobs on the reference pool that none of its constants was chosen by.

journal/forecasts-and-slow-jobs.md says which runs were used for fitting. Whoever changes a constant after
looking at a run below must move that run out of this list, and record a new one.
"""

import statistics
from pathlib import Path

from tests.planning import forecasts

RESULTS = Path(__file__).with_name("recorded_jobs")
HELD_OUT = [RESULTS / "sizes-third.jsonl", RESULTS / "sizes-final.jsonl"]
# Jobs that share the pool meet the first limit below and miss the second, since the model is of an idle pool.
TRAFFIC = RESULTS / "traffic-for-forecasts.json"


def test_each_kind_of_job_takes_within_a_factor_of_two_of_its_forecast():
    ratios = forecasts.ratios([*HELD_OUT, TRAFFIC])
    assert len(ratios) >= 11
    medians = {kind: statistics.median(each) for kind, each in ratios.items()}
    assert {kind: ratio for kind, ratio in medians.items() if not 0.5 < ratio < 2} == {}


def test_half_of_the_jobs_that_ran_alone_take_within_a_third_of_their_forecast():
    errors = [max(ratio, 1 / ratio) for each in forecasts.ratios(HELD_OUT).values() for ratio in each]
    assert statistics.median(errors) < 4 / 3
