"""A PCA is refused exactly if its matrix is undefined, and a marker without a loading does not count."""

import numpy as np
import pytest

from kinmul.analyses.steps import marker_subset, pair_counts, shared_markers
from kinmul.analyses.steps.interface import NoAnswer
from kinmul.analyses.steps.pca import Projection
from tests.steps.local import Pca, exact_components, plainly, populations, run, sine


def planned(analysis):
    return analysis.as_planned(has_missing=True)


def steps_taken(calls, trains=None, width=4):
    trains = np.ones(len(calls), bool) if trains is None else trains
    steps = shared_markers.require_for_training((calls < 3).sum(axis=1), calls.shape[1], trains, width)
    sums, count = None, 0
    try:
        while True:
            step = steps.send(sums)
            sums, count = plainly(calls, step.over, step.planes, step.thin), count + 1
    except StopIteration:
        return count


@pytest.fixture
def two_panels():
    calls = populations(120, 1200)
    calls[:30, 600:] = calls[30:60, :600] = 3
    return calls


def test_the_verdict_is_that_of_counting_every_pair():
    verdicts = []
    for seed in range(400):
        random = np.random.default_rng(seed)
        samples, markers = random.integers(2, 25), random.integers(1, 40)
        arrays = random.random((random.integers(1, 6), markers)) < random.uniform(0.2, 1)
        called = random.choice(arrays, samples) & (random.random((samples, markers)) < random.uniform(0.5, 1))
        trains = (random.random(samples) < 0.8) & called.any(axis=1)
        if trains.any():
            verdicts.append((called[trains] @ called[trains].T).all())
            calls, width = np.where(called, 1, 3), random.integers(1, 5)
            if verdicts[-1]:
                steps_taken(calls, trains, width)
            else:
                with pytest.raises(NoAnswer):
                    steps_taken(calls, trains, width)
    assert 100 < sum(verdicts) < len(verdicts) - 100


def test_an_ordinary_cohort_takes_no_step_and_a_small_array_two():
    calls = populations(400, 2000, missing=0.02)
    assert steps_taken(calls) == 0
    calls[::2, 400:] = 3
    assert steps_taken(calls) == 2


@pytest.mark.parametrize("way", ["counted", "kept", "approximate"])
def test_panels_without_a_common_marker_are_refused(monkeypatch, two_panels, way):
    if way != "counted":
        monkeypatch.setattr(pair_counts, "MOST_SAMPLES", 0)
    analysis = planned(Pca().of(2, np.ones(120, bool), 100, every_pair=way == "kept"))
    with pytest.raises(NoAnswer, match=r"sample 1 .* no called marker with sample 31 .* and 29 more.*--keep"):
        run(analysis, two_panels)


def test_one_common_marker_is_refused_as_too_few_but_a_stored_result_can_be_repaired(two_panels):
    two_panels[:60, 0] = 1
    with pytest.raises(NoAnswer, match="so few called markers"):
        run(planned(Pca(components=2)), two_panels)
    answer = run(Pca(components=2, version=6), two_panels)
    assert sine(answer.by_sample[:, 1:], exact_components(two_panels, 2)[1]) < 1e-4


def test_both_panels_are_projected_if_those_train_who_have_both(two_panels):
    scores = run(planned(Pca().of(1, np.arange(120) >= 60, 100)), two_panels).by_sample[:60, 1]
    whole = run(Pca().of(1, np.arange(120) >= 60, 100), populations(120, 1200)).by_sample[:60, 1]
    assert np.corrcoef(scores, whole)[0, 1] > 0.95


def test_a_panel_has_no_place_on_the_components_of_the_other(two_panels):
    scores = run(planned(Pca().of(1, np.arange(120) < 30, 100)), two_panels).by_sample[:, 1]
    assert np.isnan(scores).nonzero()[0].tolist() == list(range(30, 60))


@pytest.mark.parametrize("way", ["counted", "kept", "approximate"])
def test_markers_that_no_training_sample_has_change_no_bit(monkeypatch, way):
    monkeypatch.setattr(marker_subset, "_NARROWEST_READ", 4)
    monkeypatch.setattr(pair_counts, "SLAB", 512)
    if way != "counted":
        monkeypatch.setattr(pair_counts, "MOST_SAMPLES", 0)
    calls, trains = populations(300, 3001, missing=0.005), np.arange(300) < 250
    known = np.random.default_rng(0).random(3001) < 0.6
    calls[np.ix_(trains, ~known)] = 3
    analysis = planned(Pca().of(2, trains, 100, every_pair=way == "kept"))
    answer, without = run(analysis, calls), run(analysis, calls.compress(known, axis=1))
    assert np.array_equal(answer.summary, without.summary)
    assert np.array_equal(answer.by_sample, without.by_sample)
    assert np.array_equal(answer.by_marker[known], without.by_marker)
    assert np.isnan(answer.by_marker[~known, 0]).all() and not answer.by_marker[~known, 1:].any()


@pytest.mark.parametrize("typed", [0, 1, 2, 5, 20, 100])
@pytest.mark.parametrize("shared", [3850, 3700, 2000])
def test_a_projection_keeps_its_scale_if_few_training_samples_have_some_markers(typed, shared):
    calls, trains = populations(300, 4000, groups=2), np.arange(300) < 200
    whole, others = run(Pca().of(1, trains, 100), calls).by_sample[200:, 1], calls[200:].copy()
    calls[typed:200, shared:] = 3
    answer = run(planned(Pca().of(1, trains, 100)), calls)
    scores = answer.by_sample[200:, 1]
    assert abs(abs(scores @ whole / (whole @ whole)) - 1) < 0.05
    projected = run(planned(Projection(components=1)), others, answer.by_marker.T.copy()).by_sample
    assert np.abs(projected[:, 1] - scores).max() < 1e-6
    assert np.allclose(projected[:, 0], np.isfinite(answer.by_marker[:, 0]).mean())


@pytest.mark.parametrize("typed", [1, 5, 20])
def test_a_small_array_with_markers_of_its_own_keeps_its_scale_though_few_of_its_samples_train(typed):
    calls, trains = populations(600, 12_000, groups=2), np.arange(600) < 500
    whole = run(Pca().of(1, trains, 100), calls).by_sample[500:, 1]
    calls[typed:500, :450] = calls[:typed, 1000:] = calls[500:, 1000:] = 3
    scores = run(planned(Pca().of(1, trains, 100)), calls).by_sample[500:, 1]
    assert abs(abs(scores @ whole / (whole @ whole)) - 1) < 0.1


def test_a_sample_without_any_call_is_no_reason_to_refuse():
    calls = populations(60, 600)
    calls[7] = 3
    assert np.isnan(run(planned(Pca(components=1)), calls).by_sample[:, 1]).nonzero()[0].tolist() == [7]
