"""A PCA of arrays that differ by ancestry, or that share few markers."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.steps import pca
from kinmul.analyses.steps.interface import NoAnswer
from kinmul.analyses.steps.standardised import unfolded
from kinmul.client.verify import pca_verification
from kinmul.data.cohorts.sources import open_source
from tests.steps.local import Pca, run


def two_populations(sizes, markers, drift):
    rng = np.random.default_rng(0)
    common, size = rng.uniform(0.1, 0.9, markers), 1 / drift - 1
    frequencies = rng.beta(common * size, (1 - common) * size, (2, markers))
    return rng.binomial(2, frequencies.repeat(sizes, axis=0)).astype(np.uint8)


def planned(components, trains):
    return pca.Pca.of(components, trains, pca.PASSES).as_planned(has_missing=True)


@pytest.mark.parametrize(
    ("sizes", "fully_typed"), [((150, 150), 0), ((150, 150), 30), ((540, 60), 0)], ids=["half", "most", "few"]
)
def test_an_ancestry_that_trained_on_a_small_array_is_projected_onto_itself(sizes, fully_typed):
    """The last forty are of that ancestry too, but have all markers and do not train."""
    calls, (first, end) = two_populations([sizes[0], sizes[1] + 40], 12_000, 0.1), np.cumsum(sizes)
    calls[first + fully_typed : end, 4000:] = 3
    answer = run(planned(2, np.arange(len(calls)) < end), calls)
    others, own, projected = (each.mean() for each in np.split(answer.by_sample[:, 1], [first, end]))
    assert (projected - others) / (own - others) == pytest.approx(1, abs=pca.MOST_MISPLACEMENT)
    assert np.array_equal(np.isnan(answer.by_marker[:, 0]), np.arange(12_000) >= 4000)


def share_of_the_way(calls, components, end):
    """The last twenty do not train, and belong with the training samples from the hundredth on."""
    scores = run(planned(components, np.arange(len(calls)) < end), calls).by_sample[:, 1]
    others, own, projected = (each.mean() for each in np.split(scores, [100, end]))
    return (projected - others) / (own - others)


@pytest.mark.parametrize("components", [2, 10])
@pytest.mark.parametrize(("size", "failed"), [(2, 0), (8, 0), (8, 0.4), (14, 0.2), (20, 0.5), (40, 0.4)])
def test_a_small_ancestry_on_a_small_array_is_projected_as_if_it_had_all_markers(size, failed, components):
    """N2882. Even with all markers, a projection falls short by what few samples fit of their own noise."""
    calls, end = two_populations([100, size + 20], 8000, 0.4), 100 + size
    calls[100:end][np.random.default_rng(1).random((size, 8000)) < failed] = calls[0, 0] = 3
    with_all_markers = share_of_the_way(calls, components, end)
    calls[100:end, 4000:] = 3
    assert with_all_markers > 0.85
    assert share_of_the_way(calls, components, end) == pytest.approx(with_all_markers, abs=0.05)


def test_single_samples_take_away_no_loading_even_if_they_lack_the_same_markers():
    calls, rng = two_populations([200, 40], 6000, 0.1), np.random.default_rng(1)
    haploid = 2 * (rng.random((9, 6000)) < calls[:9] / 2)
    calls[:9] = np.where(rng.random((9, 6000)) < rng.beta(1.4, 0.6, 6000), 3, haploid)
    assert not np.isnan(run(planned(10, np.ones(240, bool)), calls).by_marker).any()


def uneven_cohort(seed):
    """Up to four ancestries of any size, which differ in their arrays, failed calls and ploidy."""
    rng = np.random.default_rng(seed)
    common, sizes = rng.uniform(0.05, 0.95, 3000), [80, *rng.choice([2, 5, 12, 60], rng.integers(1, 4))]
    groups = []
    for size in sizes:
        calls = rng.binomial(2, rng.beta(4 * common, 4 * (1 - common)), (size + 3, 3000))
        calls = 2 * rng.binomial(1, calls / 2) if rng.random() < 0.2 else calls
        calls[rng.choice([3, 3 + size // 2]) :, rng.choice([1000, 2900, 3000]) :] = 3
        calls[rng.random(calls.shape) < rng.choice([0.001, 0.02, 0.4])] = 3
        groups.append(calls)
    trains = np.concatenate([np.arange(size + 3) >= 3 for size in sizes])
    return np.vstack(groups).astype(np.uint8), trains, int(rng.choice([1, 3, 6]))


@pytest.mark.parametrize(("seed", "earlier"), [*((seed, None) for seed in range(12)), (4, 5), (4, 6), (5, 6)])
def test_verify_finds_the_same_loadings(seed, earlier):
    """Those of an earlier version come without their provenance."""
    calls, trains, components = uneven_cohort(seed)
    analysis = planned(components, trains)
    answer = run(replace(analysis, version=earlier or analysis.version), calls)
    scores, loadings, values = (
        each[:, 1:].astype(float) for each in (answer.by_sample, answer.by_marker, answer.summary)
    )
    numbers = scores, unfolded(answer.by_marker[:, 0]), loadings, values[0]
    saved = pca_verification.Saved(
        [], None, *numbers, trains, {}, None if earlier else analysis.version, False
    )
    source = open_source(np.where(calls == 3, -1, calls.astype(np.int8)), missing="pairwise")
    pca_verification.compare(Path("saved"), saved, source, None)


@pytest.mark.parametrize("on_small_array", [0, 0.5])
def test_markers_keep_their_loadings_if_calls_are_missing_regardless_of_ancestry(on_small_array):
    calls, rng = two_populations([360, 40], 6000, 0.1), np.random.default_rng(1)
    calls[rng.random(calls.shape) < 0.02] = calls[rng.random(400) < on_small_array, 2000:] = 3
    assert np.isnan(run(planned(3, np.ones(400, bool)), calls).by_marker[:, 0]).mean() < 0.001


@pytest.mark.parametrize("kind", ["outliers", "an ancestry", "typed twice"])
def test_samples_that_lack_their_own_markers_take_away_no_loading(kind):
    calls, rng = two_populations([200, 40], 6000, 0.1), np.random.default_rng(1)
    if kind == "typed twice":
        calls[:9], calls[:9, 1500:] = calls[9:18], 3
    else:
        few = calls[:9] if kind == "outliers" else calls[200:]
        few[:] = np.where(rng.random(few.shape) < 0.7, 3, 2 * (rng.random(few.shape) < few / 2))
    assert not np.isnan(run(planned(10, np.ones(240, bool)), calls).by_marker).any()


def two_arrays(shared, on_second, drift=0.01):
    calls = two_populations([150, 150], 10_000 - shared, drift)
    calls[~on_second, 5000:] = calls[on_second, : 5000 - shared] = 3
    return calls


@pytest.mark.parametrize("keeps_matrix", [False, True])
@pytest.mark.parametrize("every", [2, 20])
def test_components_that_are_the_noise_of_small_overlaps_are_refused(every, keeps_matrix):
    analysis = Pca(components=3, keeps_matrix=keeps_matrix).as_planned(has_missing=True)
    with pytest.raises(NoAnswer, match=r"so few called markers that component 1 may be chance.*; analyse"):
        run(analysis, two_arrays(20, np.arange(300) % every == 0))


def test_the_components_above_that_noise_can_be_had():
    calls, everybody = two_arrays(100, np.arange(300) % 2 == 0, drift=0.2), np.ones(300, bool)
    with pytest.raises(NoAnswer, match=r"component 2 may be chance.*--pcs 1,"):
        run(planned(3, everybody), calls)
    assert (
        np.corrcoef(run(planned(1, everybody), calls).by_sample[:, 1], np.arange(300) < 150)[0, 1] ** 2 > 0.9
    )


def test_arrays_that_share_a_tenth_of_their_markers_and_a_failed_sample_are_not_refused():
    calls = two_arrays(500, np.arange(300) % 2 == 0, drift=0.02)
    calls[0, np.arange(calls.shape[1]) % 20 > 0] = 3
    scores = run(planned(10, np.ones(300, bool)), calls).by_sample[:, 1:]
    assert max(np.corrcoef(each, np.arange(300) < 150)[0, 1] ** 2 for each in scores.T) > 0.8


def test_calls_that_are_mostly_missing_at_random_are_not_refused():
    calls = two_populations([300, 300], 800, 0.022)
    calls[np.random.default_rng(1).random(calls.shape) < 0.7] = 3
    scores = run(planned(2, np.ones(600, bool)), calls).by_sample[:, 1]
    assert np.corrcoef(scores, np.arange(600) < 300)[0, 1] ** 2 > 0.5


def test_no_result_of_the_earlier_rules_is_reused_and_no_earlier_worker_gets_the_new_ones():
    earlier = Pca(version=pca.SHARING_MARKERS)
    assert (earlier.protocol, earlier.as_planned(has_missing=True).protocol) == (20, 21)
