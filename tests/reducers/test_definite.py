"""Rounding leaves no eigenvalue under rrBLUP's limit in a matrix that is semi-definite by its formula."""

import numpy as np
import pytest

from kinmul.analyses.grm import GrmReducer

LIMIT = -1e-6


def rounded_terms(reducer, counts):
    reducer = reducer.as_planned(has_missing=counts[:, 3].any())
    rounding = reducer.rounding(counts, "")
    return rounding.joined(rounding.limbs(reducer.terms(counts))) * 2.0**-rounding.fraction_bits


@pytest.mark.parametrize("method", ["gcta", "plink2"])
def test_the_sum_of_all_entries_of_complete_calls_is_not_negative(method):
    """Over the samples, that sum bounds the lowest eigenvalue from above."""
    random = np.random.default_rng(0)
    for _ in range(20):
        p = random.uniform(0.05, 0.5, 10_000)
        counts = random.multinomial(40_000, np.column_stack([(1 - p) ** 2, 2 * p * (1 - p), p**2, 0 * p]))
        terms, called = rounded_terms(GrmReducer(method=method), counts), counts[:, :3]
        assert np.einsum("ma,mab,mb->", called, terms, called) / 10_000 / 40_000 >= 0


@pytest.mark.parametrize(
    ("samples", "markers", "missing"), [(20_000, 50, 0.01), (20_000, 50, 0), (1500, 300, 0.01)]
)
def test_a_matrix_of_many_samples_at_few_markers_is_semi_definite_enough_for_rrblup(
    samples, markers, missing
):
    """With the terms T and each sample's genotypes Z, Z·T·Zᵀ has the eigenvalues of Lᵀ·T·L if L·Lᵀ = Zᵀ·Z."""
    random = np.random.default_rng(1)
    calls = random.binomial(2, random.uniform(0.1, 0.5, markers), (samples, markers))
    calls[random.random(calls.shape) < missing] = 3
    marked = (calls[:, :, None] == np.arange(4)).astype(np.float64)
    reducer = GrmReducer(None, at_mean=True) if missing else GrmReducer()
    terms = rounded_terms(reducer, marked.sum(axis=0).astype(np.int64))
    called = marked[:, :, :3].reshape(samples, -1)
    values, vectors = np.linalg.eigh(called.T @ called)
    factor = vectors * np.sqrt(values.clip(0))
    small = factor.T @ (terms @ factor.reshape(markers, 3, -1)).reshape(factor.shape) / markers
    assert np.linalg.eigvalsh(small)[0] > LIMIT


@pytest.mark.parametrize("earlier", [GrmReducer(), GrmReducer(at_mean=True), GrmReducer(method="vanraden")])
def test_no_matrix_of_an_earlier_rule_is_reused_and_no_earlier_worker_gets_the_new_one(earlier):
    planned = earlier.as_planned(has_missing=earlier != GrmReducer())
    assert planned != earlier and (earlier.protocol, planned.protocol) == (20, 21)
