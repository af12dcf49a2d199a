"""Principal components where a few samples, or a whole batch, lack many of their calls."""

import numpy as np
import pytest
from blake3 import blake3

from kinmul.analyses.steps import pair_counts
from kinmul.analyses.steps.interface import NoAnswer
from kinmul.analyses.steps.pca import Projection
from kinmul.arithmetic.thin import library
from tests.steps.local import Pca, exact_components, populations, run, sine, standardised


def planned(analysis):
    return analysis.as_planned(has_missing=True)


@pytest.fixture
def with_a_blank():
    calls = populations(100, 30_000)
    calls[7, 3:] = 3
    return calls


def test_a_nearly_empty_sample_may_train():
    calls = populations(300, 60_000, groups=4)
    calls[7, 10:] = 3
    answer = run(planned(Pca(most_passes=100)), calls)
    assert sine(answer.by_sample[:, 1:], exact_components(calls, 10)[1]) < 1e-4


def test_a_nearly_empty_sample_is_projected_as_exactly_as_any(with_a_blank):
    answer = run(planned(Pca().of(5, trains := np.arange(100) != 7, 100)), with_a_blank)
    exact = standardised(with_a_blank, trains)[7] @ answer.by_marker[:, 1:] / 3
    projected = run(planned(Projection(components=5)), with_a_blank, answer.by_marker.T.copy())
    assert np.array_equal(projected.by_sample[7, 1:], answer.by_sample[7, 1:])
    assert np.abs(answer.by_sample[7, 1:] - exact).max() < 1e-7


@pytest.mark.parametrize("components", [2, 19])
def test_the_samples_of_either_array_are_projected_as_far_out_as_if_they_had_trained(components):
    calls, trains, small = populations(1000, 5000), np.arange(1000) < 800, np.arange(1000) % 10 < 7
    true = exact_components(calls, 2)[1]
    calls[small, 1000:] = 3
    answer = run(planned(Pca().of(components, trains, 500)), calls)
    projected = run(planned(Projection(components=components)), calls, answer.by_marker.T.copy())
    assert np.array_equal(projected.by_sample[~trains, 1:], answer.by_sample[~trains, 1:])
    expected = true @ np.linalg.lstsq(true[trains], answer.by_sample[trains, 1:3])[0]
    for rows in trains & small, trains & ~small, ~trains & small, ~trains & ~small:
        ratio = np.sum(projected.by_sample[rows, 1:3] * expected[rows]) / np.square(expected[rows]).sum()
        assert 0.9 < ratio < 1.1


def test_a_small_array_is_not_projected_far_out_on_a_component_that_is_noise():
    calls, trains = populations(200, 20_000, groups=1), np.arange(200) < 160
    calls[::2, 1000:] = 3
    scores = np.abs(run(planned(Pca().of(1, trains, 500)), calls).by_sample[:, 1])
    assert scores[~trains].max() < scores[trains].max()


@pytest.mark.parametrize(("version", "bits"), [(4, "82f3ada5396ae26a"), (5, "c8fe3dd8965a56e7")])
def test_summed_and_fitted_loadings_have_their_recorded_bits_on_every_path(monkeypatch, version, bits):
    """A lost tile must be computed again to its recorded hash, also by a later version."""
    noise = np.frombuffer(blake3(b"genotypes").digest(93 * 700), np.uint8).reshape(93, 700)
    calls = np.where(noise[3:] < 128, noise[np.arange(90) % 3], noise[3:]) % 3
    calls[::2, 300:] = 3
    for path in library.usable_paths():
        monkeypatch.setenv("KINMUL_KERNEL", path)
        answer = run(Pca(components=3, version=version), calls)
        assert blake3(answer.tile(0, 90).tobytes()).hexdigest(8) == bits


@pytest.mark.parametrize("lacking", [100, 2000])
def test_an_approximation_fails_if_calls_are_missing_by_batch(monkeypatch, lacking):
    monkeypatch.setattr(pair_counts, "MOST_SAMPLES", 0)
    calls = populations(600, 4000, missing=0.01)
    answer = run(planned(Pca(components=2)), calls)
    assert sine(answer.by_sample[:, 1:], exact_components(calls, 2)[1]) < 1e-3
    calls[::2, :lacking] = 3
    assert sine(run(Pca(components=2), calls).by_sample[:, 1:], exact_components(calls, 2)[1]) > 1e-3
    with pytest.raises(NoAnswer, match="missing by batch"):
        run(planned(Pca(components=2)), calls)
