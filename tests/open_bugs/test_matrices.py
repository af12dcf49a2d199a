"""What is still wrong with the relationship matrices' options."""

import numpy as np

from kinmul.analyses.grm import GrmReducer
from tests.open_bugs.marker import BugShows, open_bug


@open_bug("N2694")
def test_a_matrix_of_many_samples_at_few_markers_is_semi_definite_enough_for_rrblup():
    """With the terms T and each sample's genotypes Z, Z·T·Zᵀ has the eigenvalues of Lᵀ·T·L if L·Lᵀ = Zᵀ·Z."""
    random, samples, markers = np.random.default_rng(1), 20_000, 50
    calls = random.binomial(2, random.uniform(0.1, 0.5, markers), (samples, markers))
    calls[random.random(calls.shape) < 0.01] = 3
    marked = (calls[:, :, None] == np.arange(4)).astype(np.float64)
    counts, reducer = marked.sum(axis=0).astype(np.int64), GrmReducer(None, at_mean=True)
    rounding = reducer.rounding(counts, "")
    terms = rounding.joined(rounding.limbs(reducer.terms(counts))) * 2.0**-rounding.fraction_bits
    called = marked[:, :, :3].reshape(samples, -1)
    factor = np.linalg.cholesky(called.T @ called)
    small = factor.T @ (terms @ factor.reshape(markers, 3, -1)).reshape(factor.shape) / markers
    if np.linalg.eigvalsh(small)[0] < -1e-6:
        raise BugShows
