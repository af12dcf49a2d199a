"""PC-Relate's regression where many calls are missing, without a cluster."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import UNSET

from kinmul.analyses.steps import called_fit, placing
from kinmul.client.verify import ancestry, recheck_pc_relate
from kinmul.data.cohorts.sources import open_source
from kinmul.data.packing import pack
from tests.pc_relate.plain import BOUND, families, founders, kinships
from tests.pc_relate.test_arithmetic import by_definition, continents, fitted, regressed
from tests.steps.local import exact_components, run, standardised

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


@pytest.mark.parametrize("columns_at_once", [UNSET, 1])
def test_an_ancestrys_only_fully_typed_sample_is_placed_among_the_others(columns_at_once):
    calls, trains = two_platforms(ROWS >= 170, (ROWS >= 170) & (ROWS != 180)), np.arange(201) < 200
    model = fitted(calls, trains, columns_at_once=columns_at_once)
    above, below = by_definition(calls, *model).T
    found, [places, in_group] = above / below, model[0].T[1:]
    assert np.flatnonzero(in_group).tolist() == [180, 200]
    assert np.allclose(places[170:], places[170:180].mean(), rtol=0.2)
    assert abs(found[200, 180] - 0.25) < 0.03
    found[180, 200] = 0
    assert np.triu(found, 1).max() < 0.0442


@pytest.mark.parametrize("components", [3, 16])
def test_each_samples_place_is_that_of_float64(components):
    calls = families(120, 2001)
    calls[30:, :700], calls[7, 5:], calls[8] = 3, 3, 3
    loadings = np.linalg.svd(z := standardised(calls), full_matrices=False)[2][:components]
    sums, rates = loadings @ z.T, (calls < 3).mean(axis=1)
    shares, mixtures = np.linalg.eigh((loadings * (calls[:, None] < 3)) @ loadings.T)
    divisors = np.maximum(shares, np.where(rates > 0, rates, 1)[:, None])
    expected = mixtures / divisors[:, None] @ mixtures.mT @ sums.T[:, :, None]

    def placed(width):
        steps = placing.place(loadings.astype("f"), sums, rates, width)
        return run(SimpleNamespace(steps=lambda *_: steps), calls)

    assert np.allclose(placed(16), expected[:, :, 0].T, 1e-4, 1e-3)
    assert placed(2).tobytes() == placed(16).tobytes()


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
