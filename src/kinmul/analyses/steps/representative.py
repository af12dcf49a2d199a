"""Finds the markers whose called training samples stand for all of them, along the strong components.

A projection takes a marker's frequency for that of the whole training set, and its slope for that across all
ancestries. If one ancestry mostly lacks the marker, both are wrong, and the marker pulls every projected
sample towards the others. Such a marker gets no loading, which costs precision and moves nobody on average.

Let x be a component, scaled to a mean square of 1. Among a marker's called samples, the mean of x says
whether they lie to one side. The mean of x² says whether the component's carriers are among them, which the
mean of x does not show for a small minority. Either counts only if it differs by more than chance.

Either also counts only if many samples lack the same markers. Samples that each lack their own, as those of
low coverage do, leave every marker equally one-sided, so leaving some out would only lose precision. If k
equal samples lack the same markers, a sum over the called samples varies k times as much between markers as
it would if each lacked them independently.
"""

import math

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.review import SCATTERS
from kinmul.analyses.steps import called_fit, standardised
from kinmul.analyses.steps.interface import Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors

MOST_SHIFT = 0.05  # of the mean of x. It moves a projection by as much of the component's length
MOST_LACKING = 0.25  # of the mean of x²
LEAST_TOGETHER = 10  # that k


def markers(
    vectors: Vectors, trains: NDArray[np.bool_], calls: NDArray[np.int64], rates: Matrix
) -> Steps[NDArray[np.bool_]]:
    """`vectors` are the strong components of the training samples, and `calls` count those at each marker.

    `rates` are all samples' call rates.
    """
    count, found = vectors.shape[1], np.ones(len(calls), bool)
    scatter = np.sqrt(1 / calls - 1 / count)  # of the mean of a random choice, if all have a variance of 1
    for vector in vectors:
        x = vector.astype(float) * math.sqrt(count)
        columns = np.zeros((2, len(trains)))
        columns[:, trains] = [each - dense.total(each) / count for each in (x, x * x)]
        deviations = np.sqrt(dense.total(np.square(columns.T)) / count)
        _, sums = yield from called_fit.sums(columns, slice(None))
        between = dense.total(np.square(sums.T - dense.total(sums.T) / len(calls))) / len(calls)
        independently = dense.total((np.square(columns) * rates * (1 - rates)).T)
        shift, excess = sums / calls * (between > LEAST_TOGETHER * independently)[:, None]
        found &= np.abs(shift) <= np.maximum(MOST_SHIFT, SCATTERS * deviations[0] * scatter)
        found &= -excess <= np.maximum(MOST_LACKING, SCATTERS * deviations[1] * scatter)
    return found


def recentred(frequencies: Vectors, loadings: Vectors, means: Matrix) -> tuple[Vectors, Vectors]:
    """Returns folded frequencies and loadings that add `means` to every projection.

    If arrays differ by ancestry, a component's mean is not 0, while that of the projections is. So each
    frequency moves along its loadings to where the components are 0, by at most half of its way to 0 or 1.
    """
    before, exact = standardised.unfolded(frequencies), loadings.astype(float)
    along = means * exact.shape[1] / dense.total(np.square(exact.T))
    deviations = np.sqrt(2 * before * (1 - before))
    moved = (before - deviations * dense.total(exact * along[:, None]) / 2).clip(before / 2, (1 + before) / 2)
    factors = np.sqrt(2 * moved * (1 - moved)) / np.where(deviations > 0, deviations, 1)
    return standardised.folded(moved), np.asarray(exact * factors, np.float32)
