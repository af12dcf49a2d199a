"""Counts each ancestry's training calls at each marker, if its samples lack the same markers.

A marker's slope along an ancestry is learnt from that ancestry's samples alone. Where they have no calls, the
marker pulls every projected sample of theirs towards the others, so it must get no loading.

**Ancestries.** The samples fill a simplex in the strong components. Its corners are the ancestries, however
the components mix them. A regression on the components predicts a corner with a weight for each training
sample, which is 1/k for each of k equal members and else 0. The ancestry's call rate has the same weights.

**The same markers.** If its members each lack their own markers, as at low coverage, then no other sample's
markers are better or worse than the rest, and nobody is misplaced. Otherwise a member's markers carry more of
the ancestry than all markers do, and a fully typed sample lies too near to the others by as much. That excess
is the covariance of two different members' calls over the markers, relative to the square of their mean.
It does not depend on how many members there are, or on how many of their calls have failed at random.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps import called_fit, shared_markers, standardised
from kinmul.analyses.steps.interface import Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import scale_for

Counts = NDArray[np.int64]
Mask = NDArray[np.bool_]

MOST_MISPLACEMENT = 0.05  # of a component's length, by which projections may miss it. The manual promises it
_NO_DIRECTION = 1e-12  # of a unit vector's square. Any less is rounding


def can_fit(calls: Counts) -> Mask:
    """Whether each marker has enough training samples for a fitted loading.

    With n of them, the regression's ridge leaves about n / (n + RIDGE) of a slope. The loadings are scaled
    to suit the marker of the median call, so another marker may fall short of it by `MOST_MISPLACEMENT`.
    Leaving a marker out costs a projection some precision, but does not move it on average.
    """
    ordered = np.sort(calls)
    usual = int(ordered[np.searchsorted(2 * ordered.cumsum(), ordered.sum())])
    own, of_usual = calls * (usual + called_fit.RIDGE), usual * (calls + called_fit.RIDGE)
    return np.asarray(100 * (of_usual - own) <= round(100 * MOST_MISPLACEMENT) * of_usual)


def markers(vectors: Vectors, trains: Mask, calls: Counts) -> Steps[tuple[Mask, bool]]:
    """Returns the markers that every ancestry can fit, and whether any ancestry lacks the same markers.

    `vectors` are the strong components of the training samples, and `calls` count those at each marker.
    """
    found, any_together = np.ones(len(calls), bool), False
    if not len(vectors):
        return found, any_together
    # A call is weighed by its rarity, so that an array counts only if it goes with ancestry.
    rarities = np.rint(scale_for(1) * calls.min() / calls).astype(np.int64)
    [by_sample] = (yield from shared_markers.sums_over_calls(rarities[None]))[:, trains] / len(calls)
    for weights in _corners(vectors):
        columns = np.zeros((2, len(trains)))
        columns[:, trains] = weights, np.square(weights)
        _, (rates, of_squares) = yield from called_fit.sums(columns, slice(None))
        shares, mean = rates * rarities, dense.total(weights * by_sample)
        products = dense.total(np.square(shares) - of_squares * np.square(rarities)) / len(calls)
        covariance = products - mean * mean + dense.total(np.square(weights * by_sample))
        together = bool(covariance > MOST_MISPLACEMENT * mean * mean)
        # A few markers hardly move that mean. By Hoeffding's bound, chance leaves under one so far short.
        members = 1 / dense.total(np.square(weights))
        by_chance = 2 * members * np.square(np.maximum(mean - shares, 0) / rarities) <= math.log(len(calls))
        found &= can_fit(np.rint(members * rates.clip(0, 1)).astype(np.int64)) | (by_chance & (not together))
        any_together |= together
    return found, any_together


def _corners(vectors: Vectors) -> Iterator[Matrix]:
    """Yields each corner's weights. The next corner is the sample furthest from the span of the earlier."""
    basis = np.full((1, vectors.shape[1]), 1 / math.sqrt(vectors.shape[1]))
    for vector in vectors.astype(float):
        rest = vector - _mixed(dense.total((basis * vector).T), basis)
        if (square := dense.total(np.square(rest))) > _NO_DIRECTION:
            basis = np.vstack([basis, rest / math.sqrt(square)])
    left = basis.copy()
    for _ in basis:
        corner = (distances := dense.total(np.square(left))).argmax()
        yield _mixed(basis[:, corner], basis)
        left -= np.outer(left[:, corner], _mixed(left[:, corner], left) / distances[corner])


def _mixed(factors: Matrix, rows: Matrix) -> Matrix:
    return dense.total(factors[:, None] * rows)


def near(frequencies: Vectors, wanted: Matrix) -> Vectors:
    """Moves folded frequencies towards the wanted ones, by at most half of their way to 0 or 1."""
    before = standardised.unfolded(frequencies)
    return standardised.folded(np.where(before % 1 > 0, wanted.clip(before / 2, (1 + before) / 2), before))


def recentred(frequencies: Vectors, loadings: Vectors, offsets: Matrix) -> tuple[Vectors, Vectors]:
    """Returns folded frequencies and loadings that add `offsets` to every projection.

    If arrays differ by ancestry, a component's mean is not 0, while that of the projections is. So each
    frequency moves along its loadings to where the components are 0.
    """
    before, exact = standardised.unfolded(frequencies), loadings.astype(float)
    along = offsets * exact.shape[1] / dense.total(np.square(exact.T))
    deviations = np.sqrt(2 * before * (1 - before))
    moved = near(frequencies, before - deviations * _mixed(along, exact) / 2)
    after = standardised.unfolded(moved)
    factors = np.sqrt(2 * after * (1 - after)) / np.where(deviations > 0, deviations, 1)
    return moved, np.asarray(exact * factors, np.float32)
