"""The cost model against jobs that were really run. Nothing is timed here."""

import itertools
from pathlib import Path

import pytest

from benchmarks import forecasts
from kinmul.scheduling.planner import SHARING

MEASURED = forecasts.load(Path(forecasts.__file__).parent / "results" / "forecasts.csv")
FACTOR = 2.0
IDLE_CPU_S = 0.1  # the cluster's own, while a job is measured; the model rightly leaves it out
CLEARLY = 1.5  # a smaller difference between two medians of three may be chance


def test_forecasts_are_within_a_factor_of_two():
    for row in MEASURED:
        told = row.forecast()
        assert 1 / FACTOR < told.seconds / row.seconds < FACTOR, row
        assert 1 / FACTOR < (told.cpu_s + IDLE_CPU_S) / row.cpu_s < FACTOR, row


@pytest.mark.parametrize(
    "cost",
    [
        lambda took, _: took.seconds,
        lambda took, _: took.cpu_s,
        lambda took, cores: took.seconds + SHARING * took.cpu_s / cores,
    ],
    ids=["seconds", "cpu", "the planner's score"],
)
def test_a_code_that_was_clearly_worse_for_a_job_is_forecast_to_be_worse(cost):
    (cores,) = {row.pool * row.cores for row in MEASURED}
    pairs = [
        (better, worse)
        for better, worse in itertools.permutations(MEASURED, 2)
        if better.job == worse.job
        and better.cpu_s > 2 * IDLE_CPU_S
        and cost(worse, cores) > CLEARLY * cost(better, cores)
    ]
    assert len(pairs) > 40
    for better, worse in pairs:
        assert cost(worse.forecast(), cores) > cost(better.forecast(), cores), (better, worse)
