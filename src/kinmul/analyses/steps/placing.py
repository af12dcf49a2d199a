"""Places each sample on PC-Relate's components, in a cohort that lacks many calls.

A sample's sum along a component is divided by the share of the loadings' squares that its calls cover. The
call rate would not do. A component has no loadings at the markers that its carriers lack, so they would be
placed further out than a carrier who has all markers.

A share under the call rate counts as that rate, or a few covered loadings would be magnified.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps import standardised
from kinmul.analyses.steps.interface import Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Step, scale_for

_SPARE = 40  # numbers for each sample, which the search for components has needed and given back


def place(loadings: Vectors, sums: Matrix, rates: Matrix, width: int) -> Steps[Vectors]:
    """The loadings are orthonormal, `sums` are Z times them, and a step has at most `width` columns."""
    size, samples = sums.shape
    scores, span = np.zeros(sums.shape, np.float32), max(1, _SPARE * samples // (size * size))
    called = np.flatnonzero(rates)
    for rows in np.split(called, range(span, len(called), span)):
        for row, covered in zip(rows, (yield from _covered(loadings, rows, width)), strict=True):
            # An ancestry may lie along any mixture of the components.
            shares, mixtures = dense.eigen(covered)
            along = dense.total(mixtures.T * sums[:, row, None]) / np.maximum(shares, rates[row])
            scores[:, row] = dense.total(mixtures * along[:, None])
    return scores


def _covered(loadings: Vectors, rows: NDArray[np.intp], width: int) -> Steps[Matrix]:
    """(rows, components, components): the loadings' inner products over each sample's called markers."""
    covered = np.empty((len(rows), len(loadings), len(loadings)))
    pairs = np.array(np.tril_indices(len(loadings)))
    for top in range(0, pairs.shape[1], width):
        one, other = pairs[:, top : top + width]
        columns = loadings[one].astype(float) * loadings[other]
        scales = np.array([[scale_for(np.abs(column).max())] for column in columns])
        thin = np.zeros((2, *columns.shape), np.int32)
        thin[1] = np.rint(columns * scales)
        [uncalled] = yield Step("markers", standardised.planes_of(has_missing=True), thin)
        exact = thin[1].sum(axis=1, dtype=np.int64)[:, None] - uncalled[:, rows]
        covered[:, one, other] = covered[:, other, one] = (exact / scales).T
    return covered
