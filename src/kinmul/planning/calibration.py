"""Corrects the cost model's forecasts by the times that similar jobs have taken on this pool.

The model's constants cannot know a pool's disks, its memory or its data. Only what users are told is
corrected, and never the choice of a plan, which must stay the same from job to job.
journal/forecasts-and-slow-jobs.md has the measurements.
"""

import math
from collections import defaultdict, deque
from dataclasses import replace
from typing import NamedTuple

from kinmul.planning.costs import Forecast
from kinmul.planning.plan import Plan

REMEMBERED = 16  # jobs of each kind
MODEL_WEIGHT = 0.05  # beside the 1 of a job of the same shape. One of four times the markers has 0.25
# The model prices the products of a relationship matrix, and not what is done for each entry and tile.
MATRIX_FACTOR = 2.0


class _Timed(NamedTuple):
    shape: tuple[int, int, int]  # its samples on both sides, and its markers
    log_ratio: float  # of the time that it took to the model's


class Calibration:
    def __init__(self) -> None:
        self._timed = defaultdict[object, deque[_Timed]](lambda: deque(maxlen=REMEMBERED))

    def corrected(self, plan: Plan, model: Forecast) -> Forecast:
        """Applies a geometric mean of earlier jobs' ratios, in which those of a similar shape count most."""
        weights, total = MODEL_WEIGHT, MODEL_WEIGHT * math.log(MATRIX_FACTOR if plan.rounding else 1)
        for each in self._timed.get(_kind(plan), ()):
            weight = math.prod(min(a / b, b / a) for a, b in zip(each.shape, _shape(plan), strict=True))
            weights, total = weights + weight, total + weight * each.log_ratio
        seconds = model.seconds * math.exp(total / weights)
        return replace(model, seconds=seconds, cold_seconds=model.cold_seconds - model.seconds + seconds)

    def note(self, plan: Plan, model: Forecast, took_s: float, *, is_cold: bool) -> None:
        """Give it only jobs that nothing held up. A cold job's delay is first laid to its fetching."""
        if is_cold:
            expected_s = self.corrected(plan, model).seconds
            took_s = max(min(took_s, expected_s), took_s - (model.cold_seconds - model.seconds))
        self._timed[_kind(plan)].append(_Timed(_shape(plan), math.log(took_s / model.seconds)))


def _kind(plan: Plan) -> object:
    return (
        plan.reducer.kind,
        plan.reducer.minimum is None,
        bool(plan.sampling),
        len(plan.products),
        plan.scheme,
    )


def _shape(plan: Plan) -> tuple[int, int, int]:
    return plan.a.samples, plan.b.samples, plan.markers
