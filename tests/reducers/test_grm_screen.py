"""Neither screen of a sparse matrix loses an entry, and both recounts give the full products' sums."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.analyses import grm_screen
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.terms import FRACTION_BITS, pack_counts
from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import Share, Stop, chosen
from kinmul.arithmetic.kernel.operand import CENTRED
from kinmul.check import library, matrix
from tests import matrices
from tests.kernel import plain


def cohort(rng, samples, markers, missing, rarest=0.002):
    frequencies = 0.5 * (2 * rarest) ** rng.random(markers)
    calls = rng.binomial(
        2, np.where(rng.random(markers) < 0.3, 1 - frequencies, frequencies), (samples, markers)
    )
    calls[1:10:2] = np.where(rng.random((5, markers)) < rng.random((5, 1)), calls[:10:2], calls[1:10:2])
    calls[rng.random(calls.shape) < missing] = 3
    calls[:2, 0] = 1
    return calls, (calls[:, :, None] == np.arange(4)).sum(axis=0)


def both_screens(reducer, calls, counts):
    """For the maker and for the check: the pairs that pass, and their recount."""
    rows, span, screen = [plain.pack(calls)], range(len(calls)), reducer.screen(counts)
    table = matrix.summands(pack_counts(counts), reducer.method, FRACTION_BITS, reducer.minimum)
    product = kernel.weighted_product(*[Share([rows], [1], CENTRED)] * 2, grm_screen.weights(screen))
    assert np.array_equal(product, kernel.sum_terms(rows, [rows], [matrix.product_terms(table).T]))
    margins = grm_screen.sample_margins(screen, rows)
    made = grm_screen.survivors(ExactTile([product], span, span, len(counts)), [margins] * 2)
    checked = matrix.candidates(product, [matrix.allowances(table, rows)] * 2, diagonal=True)
    yield made, grm_screen.recount(screen, rows, rows, made, Stop())
    yield checked, matrix.recount(table, [rows, rows], checked)


@settings(max_examples=120)
@given(
    st.integers(0),
    st.sampled_from(["gcta", "plink2", "vanraden"]),
    st.sampled_from([1, 2, 3, 7, 255, 257, 1502]),
    st.sampled_from([0, 0.02, 0.9]),
    st.booleans(),
)
def test_an_entry_that_is_the_cutoff_itself_passes_both_screens(seed, method, markers, missing, in_numpy):
    rng = np.random.default_rng(seed)
    calls, counts = cohort(rng, 24, markers, missing * rng.random((24, 1)))
    rows, whole = [plain.pack(calls)], GrmReducer(method=method)
    terms = np.rint(whole.terms(counts) * 2**FRACTION_BITS).astype(np.int64)
    sums, shared = (
        kernel.sum_terms(rows, [rows], [terms]),
        matrices.relationships(calls, calls, calls, method)[1],
    )
    values = whole.rounding(counts, "").mean([sums], shared)
    cutoff = rng.choice([*values[(values > 0) & (values <= 4)], 1e-9])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(grm_screen, "MOST_SURVIVORS", 1)
        if in_numpy:
            patch.setattr(chosen, "name", lambda: "numpy")
            patch.setattr(library, "path", lambda: "numpy")
        for pairs, recounted in both_screens(GrmReducer(cutoff, method=method), calls, counts):
            assert {*map(tuple, pairs)} >= {*map(tuple, np.argwhere(np.triu(values >= cutoff)))}
            assert np.array_equal(recounted.T, [sums[*pairs.T], shared[*pairs.T]])


@pytest.mark.parametrize("missing", [0, 0.01])
def test_nearly_all_unrelated_pairs_are_ruled_out(missing):
    calls, counts = cohort(np.random.default_rng(0), 200, 40_000, missing, rarest=0.02)
    assert GrmReducer(0.05).rounding(counts, "").screen
    assert all(len(pairs) < 200 + 20 for pairs, _ in both_screens(GrmReducer(0.05), calls, counts))


@pytest.mark.parametrize(
    ("cutoff", "missing"), [(None, 0), (0, 0), (-1, 0), (0.01, 0), (0.1, 0.2), (1e300, 0)]
)
def test_a_job_is_not_screened_if_most_pairs_would_pass(cutoff, missing):
    _, counts = cohort(np.random.default_rng(0), 100, 5000, missing)
    assert GrmReducer(cutoff).rounding(counts, "").screen is None
