"""PC-Relate's regression where many calls are missing, without a cluster."""

import numpy as np
import pytest

from kinmul.analyses.steps import called_fit
from kinmul.client.verify import ancestry, recheck_pc_relate
from kinmul.data.cohorts.sources import open_source
from kinmul.data.packing import pack
from tests.pc_relate.plain import BOUND, families, founders, kinships
from tests.pc_relate.test_arithmetic import by_definition, continents, fitted, regressed
from tests.steps.local import exact_components

ROWS = np.arange(200)


def two_platforms(abroad, lacking):
    """200 strangers, and then a child of sample 180 with somebody else from abroad."""
    rng, frequencies = continents(2, 8000)
    calls = rng.binomial(2, frequencies[abroad.astype(int)]).astype(np.uint8)
    child = rng.binomial(1, [calls[180] / 2, frequencies[1]]).sum(axis=0)
    calls[lacking, :4000] = 3
    return np.vstack([calls, child]).astype(np.uint8)


@pytest.mark.parametrize("given", [True, False], ids=["given components", "found components"])
@pytest.mark.parametrize(
    "lacking",
    [ROWS % 10 > 0, (ROWS >= 170) & (ROWS % 10 > 0), (ROWS < 170) & (ROWS % 50 > 0), ROWS < 170],
    ids=["nine in ten", "most of the minority", "most of the majority", "the majority"],
)
def test_markers_that_many_samples_lack_leave_no_ancestry_in_the_others(lacking, given):
    calls, trains = two_platforms(ROWS >= 170, lacking), np.arange(201) < 200
    if given:
        answer = regressed(calls, np.arange(201)[:, None] >= 170, trains)
    model = (answer.by_sample, answer.by_marker.T) if given else fitted(calls, trains)
    above, below = by_definition(calls, *model).T
    found = above / below
    assert np.triu(found[:200, :200], 1).max() < 0.0442
    assert 0.177 < found[200, 180] < 0.354 and np.delete(found[200], [180, 200]).max() < 0.0442


@pytest.mark.parametrize("components", [2, 19])
def test_the_fit_is_that_of_float64_and_of_verify_in_any_spans(monkeypatch, components):
    calls, trains = families(120, 2001), founders(120)
    scores = exact_components(calls, components)[1].astype("f")
    calls[30:, :700], calls[trains, 700], calls[1:, 701], calls[scores[:, 0] > -0.05, 1500:] = 3, 3, 3, 3
    model = regressed(calls, scores, trains)
    above, below = by_definition(calls, model.by_sample, model.by_marker.T).T
    assert np.abs(above / below - kinships(calls, scores, trains)).max() < BOUND

    monkeypatch.setattr(called_fit, "_span", lambda *_: 900)
    monkeypatch.setattr(ancestry, "_SUMS", 5000 * components)
    assert regressed(calls, scores, trains).by_marker.tobytes() == model.by_marker.tobytes()
    designs = np.column_stack([np.ones(120), model.by_sample[:, 1:]])
    source = open_source(np.where(calls == 3, -1, calls.astype("i1")), missing="pairwise")
    again = ancestry.fit(source, designs * trains[:, None])
    values, bounds = recheck_pc_relate.kinships([pack(calls)] * 2, [designs] * 2, again)
    assert np.median(bounds) < 1e-3 and (np.abs(above / below - values) <= bounds).all()


def test_a_few_missing_calls_stand_for_their_means_as_in_other_programs():
    calls = families(200, 3000, missing=0.03)
    earlier = fitted(calls, founders(200), predicts_missing=False)
    assert all(map(np.array_equal, fitted(calls, founders(200)), earlier))
