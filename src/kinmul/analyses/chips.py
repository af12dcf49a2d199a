"""Finds the samples whose entries in VanRaden's matrix are on another scale, as those of a smaller chip are.

That matrix divides every pair's mean by the mean variance 2p(1 − p) of *all* markers. If the markers at which
a sample has a call have f times that variance, its entries with fully typed samples are f times too large.

A sample is named if its f is further from 1 than a random choice of as many markers could put it. By
Bernstein's inequality, which holds without replacement too (Hoeffding 1963), the mean of k variances that are
drawn at random lies within σ·√(2L / k) + 2bL / 3k of the mean of all, but for a chance of 2·exp(−L). Here σ
is the variances' standard deviation, and b their largest distance from their mean.
"""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.data.tallies import MISSED, SKIPPED, WEIGHED, WEIGHT_BITS, Tally, Weights

FALSE_ALARM = 1e-6  # the most chance that any sample is named, if calls are missing at random
_LISTED = 11  # one more than a sentence names


class Rescaled(msgspec.Struct, frozen=True, kw_only=True):
    """The samples whose entries are too large or too small."""

    samples: int  # their number
    rows: tuple[int, ...]  # the first few, the worst first. A second cohort's follow the first's
    factors: tuple[float, float]  # the least and the largest by which their entries are multiplied


def weights(variances: NDArray[np.float64]) -> Weights:
    """Returns each marker's variance in whole units, for a tally. A marker that has none is skipped."""
    return np.where(np.isnan(variances), SKIPPED, np.rint(variances * 2**WEIGHT_BITS)).astype(np.int64)


def rescaled(weights: Weights, tally: Tally) -> Rescaled | None:
    """Finds the samples on another scale, from their tallies by those weights.

    Returns None if chance explains all factors.
    """
    variances = weights[weights != SKIPPED]
    calls = len(variances) - tally[:, MISSED]
    rows = np.flatnonzero(calls)
    mean = variances.mean()
    factors = (variances.sum() - tally[rows, WEIGHED]) / calls[rows] / mean
    errors = np.abs(factors - 1)
    beyond = errors > _by_chance(variances / mean, calls[rows])
    if not beyond.any():
        return None
    worst = rows[beyond][np.argsort(-errors[beyond], kind="stable")]
    extremes = round(float(factors[beyond].min()), 3), round(float(factors[beyond].max()), 3)
    return Rescaled(samples=len(worst), rows=tuple(worst[:_LISTED].tolist()), factors=extremes)


def _by_chance(relative: NDArray[np.float64], calls: NDArray[np.int64]) -> NDArray[np.float64]:
    """How far from 1 the mean of so many of these may lie."""
    exponent = math.log(2 * len(calls) / FALSE_ALARM) / calls
    return np.asarray(relative.std() * np.sqrt(2 * exponent) + 2 / 3 * np.abs(relative - 1).max() * exponent)
