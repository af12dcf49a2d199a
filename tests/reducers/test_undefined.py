"""Which entries of a matrix are undefined."""

import numpy as np

from kinmul.analyses import undefined
from kinmul.analyses.grm import RELATIONSHIP, GrmReducer
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.storage import lists_in
from kinmul.client import undefined_notes
from kinmul.data.labels import SourceLabels
from tests.reducers.test_grm_screen import both_screens, cohort


def counts_of(calls):
    return (calls[:, :, None] == np.arange(4)).sum(axis=0)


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
