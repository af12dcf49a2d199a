"""Forecasts follow the times that similar jobs have taken, and only those that nothing held up."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kinmul.analyses.above import AboveReducer
from kinmul.coordinator.forecasts import Forecasts
from kinmul.ledger.records.ownership import JobProgress
from kinmul.planning import calibration, costs, planner
from kinmul.planning.calibration import Calibration
from kinmul.planning.plan import Request
from tests.scheduling.examples import cohort, pool

POOL = pool(6)


def planned(samples=10_000, markers=60_000, **more):
    request = Request(a=cohort(samples, markers), b=cohort(samples, markers, name="b"), **more)
    return (plan := planner.plan(request, POOL)), costs.forecast(plan, POOL)


def ratio(learnt, job):
    return learnt.corrected(*job).seconds / job[1].seconds


@pytest.mark.parametrize("slowness", [0.2, 5])
def test_one_job_corrects_the_forecasts_of_its_own_kind(slowness):
    learnt, job, larger = Calibration(), planned(), planned(14_000)
    assert learnt.corrected(*job) == job[1]
    learnt.note(*job, slowness * job[1].seconds, is_cold=False)
    assert ratio(learnt, job) == pytest.approx(slowness, rel=0.1)
    assert ratio(learnt, larger) == pytest.approx(slowness, rel=0.2)
    assert ratio(learnt, planned(reducer=AboveReducer(1e9))) == 1


def test_each_shape_follows_the_jobs_that_are_most_like_it_and_old_ones_are_forgotten():
    learnt, short, long = Calibration(), planned(markers=4000), planned(markers=300_000)
    learnt.note(*short, 6 * short[1].seconds, is_cold=False)
    learnt.note(*long, long[1].seconds, is_cold=False)
    assert ratio(learnt, short) > 5 and ratio(learnt, long) < 1.1
    for _ in range(calibration.REMEMBERED):
        learnt.note(*short, short[1].seconds, is_cold=False)
    assert ratio(learnt, short) == pytest.approx(1)


def test_the_fetching_of_a_cold_job_does_not_lengthen_the_forecast_of_a_warm_one():
    learnt, job = Calibration(), planned()
    learnt.note(*job, job[1].cold_seconds, is_cold=True)
    assert ratio(learnt, job) == pytest.approx(1)


@pytest.mark.parametrize(("state", "hindered"), [("done", False), ("done", True), ("cancelled", False)])
async def test_a_coordinator_learns_only_from_a_job_that_was_done_unhindered(state, hindered):
    forecasts, (plan, model) = Forecasts(), planned()
    assert forecasts.seconds("ann", plan, model) == model.cold_seconds
    forecasts.accepted("ann", "j-1", plan, model)
    forecasts.ended("j-1")
    progress = JobProgress(unhindered_s=None if hindered else 5 * model.cold_seconds)
    job = SimpleNamespace(state=state, plan=plan, progress=progress)
    await forecasts.learn(SimpleNamespace(get=AsyncMock(return_value=job)))
    if state == "done" and not hindered:
        assert forecasts.seconds("ann", plan, model) > 4 * model.seconds
    else:
        assert forecasts.seconds("ann", plan, model) == model.seconds


def test_a_forecast_does_not_show_that_another_user_has_the_same_genotypes():
    """N2955."""
    forecasts, (plan, model) = Forecasts(), planned()
    forecasts.accepted("ann", "j-1", plan, model)
    assert forecasts.seconds("ann", plan, model) == model.seconds < model.cold_seconds
    assert forecasts.seconds("bob", plan, model) == model.cold_seconds
