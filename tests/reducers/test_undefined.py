"""Which entries of a matrix are undefined, and which samples' entries are on another scale."""

import numpy as np
import pytest

from kinmul.analyses import chips, undefined
from kinmul.analyses.grm import RELATIONSHIP, GrmReducer, variances
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.marker_lists import NO_LISTS
from kinmul.analyses.storage import lists_in
from kinmul.client import undefined_notes
from kinmul.data.labels import SourceLabels
from kinmul.data.packing import pack
from kinmul.data.tallies import RowTallier
from tests.reducers.test_grm_screen import both_screens, cohort


def counts_of(calls):
    return (calls[:, :, None] == np.arange(4)).sum(axis=0)


def rescaled(calls):
    weights = chips.weights(variances(counts_of(calls), NO_LISTS))
    return chips.rescaled(weights, RowTallier(weights[None])(pack(calls.astype(np.uint8)))[0])


def test_no_undefined_pair_is_lost_by_the_screen(monkeypatch):
    monkeypatch.setattr("kinmul.analyses.grm_screen.MOST_SURVIVORS", 1)
    calls, _ = cohort(np.random.default_rng(0), 24, 600, 0.01)
    calls[:3, 300:] = calls[3:7, :300] = calls[9] = 3
    reducer, counts = GrmReducer(0.4, method="plink2").as_planned(has_missing=True), counts_of(calls)
    for pairs, sums in both_screens(reducer, calls, counts):
        rounding, recounted = reducer.rounding(counts, ""), np.hstack([pairs, sums])
        tile = ExactTile([], range(24), range(24), 600, rounding=rounding, recounted=recounted)
        _, records = lists_in(reducer.laid_out(tile).tobytes(), RELATIONSHIP, undefined.UNDEFINED)
        assert (
            np.bincount(records["sample"], records["entries"], 24).tolist()
            == (~((calls < 3) @ (calls < 3).T)).sum(0).tolist()
        )


def test_an_earlier_sparse_matrix_names_only_those_whom_the_bound_does_not_clear():
    ids = SourceLabels(list("abcde"))
    assert undefined_notes.describe_doubt(np.array([100, 51, 70, 50, 99]), 100, ids) == []
    empty, said = undefined_notes.describe_doubt(np.array([100, 50, 0, 50, 99]), 100, ids)
    assert "may share no marker (2): b, d." in said and "(1): c." in empty


@pytest.mark.parametrize("seed", range(5))
def test_calls_that_are_missing_at_random_rescale_nobody(seed):
    random = np.random.default_rng(seed)
    calls = random.binomial(2, 0.5 * 0.002 ** random.random(3000), (400, 3000))
    calls[random.random(calls.shape) > 0.001 ** random.random((400, 1))] = 3
    calls[:, :100] = calls[0] = 3
    assert rescaled(calls) is None


@pytest.mark.parametrize(("lacks", "factor"), [(np.less, 1.4), (np.greater, 0.7)])
def test_three_animals_on_a_chip_of_other_frequencies_are_found_among_many(lacks, factor):
    random = np.random.default_rng(0)
    calls = random.binomial(2, frequencies := random.uniform(0.02, 0.5, 6000), (400, 6000))
    calls[random.random(calls.shape) < 0.02] = 3
    calls[np.ix_([7, 70, 300], lacks(frequencies, 0.3))] = 3
    found = rescaled(calls)
    assert (found.samples, sorted(found.rows)) == (3, [7, 70, 300])
    assert found.factors == pytest.approx((factor, factor), abs=0.05)
