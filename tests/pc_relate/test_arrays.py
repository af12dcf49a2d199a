"""PC-Relate at markers that nearly all of an ancestry's training samples lack, without a cluster."""

import numpy as np
import pytest
from blake3 import blake3
from msgspec import UNSET

from kinmul.analyses.steps import called_fit
from kinmul.analyses.steps.interface import NoAnswer
from kinmul.analyses.steps.unfitted import MOST_GROUPS
from tests.pc_relate.plain import families, founders
from tests.pc_relate.test_arithmetic import (
    by_definition,
    continents,
    each_path,  # noqa: F401
    fitted,
    model_of,
    regressed,
    screens,
)
from tests.pc_relate.test_missing_calls import ROWS, two_platforms

# ruff: noqa: F811

RECORDED = "8d6ed5093359 fcd36fc2b72b"


def untyped_ancestry():
    """The calls, and those that train. Samples 198 and 199 are strangers, and 200 is a child of 180."""
    return two_platforms(ROWS >= 170, (ROWS >= 170) & (ROWS < 198)), np.arange(201) < 198


def kinships_of(calls, model):
    above, below = by_definition(calls, *model).T
    return np.triu(above / below, 1)


@pytest.mark.parametrize("given", [True, False], ids=["given components", "found components"])
def test_two_fully_typed_strangers_of_that_ancestry_are_unrelated(given):
    calls, trains = untyped_ancestry()
    abroad = np.arange(201)[:, None] >= 170
    if given:
        model = model_of(regressed(calls, abroad, trains, groups=MOST_GROUPS), has_groups=True)
    else:
        model = fitted(calls, trains)
    found = kinships_of(calls, model)
    assert np.argwhere(found >= 0.0442).tolist() == [[180, 200]] and abs(found[180, 200] - 0.25) < 0.03
    assert np.flatnonzero(model[0][:, 2]).tolist() == [198, 199, 200]


def test_no_screen_loses_a_pair_of_a_group(each_path):
    calls, trains = untyped_ancestry()
    found = kinships_of(calls, model := fitted(calls, trains))
    assert all(passed[found >= 0.01].all() for passed in screens(calls, *model, 0.01))


def test_three_fully_typed_training_samples_do_not_become_a_component():
    calls = two_platforms(ROWS >= 170, (ROWS >= 170) & (ROWS % 10 > 0))
    found = kinships_of(calls, fitted(calls, np.arange(201) < 200))
    assert np.argwhere(found >= 0.0442).tolist() == [[180, 200]] and abs(found[180, 200] - 0.25) < 0.03


def test_a_failed_sample_does_not_keep_markers_from_being_left_out():
    rng, (home, abroad) = continents(2, 30_000)
    calls = rng.binomial(2, np.repeat([home, abroad], [170, 32], axis=0)).astype(np.uint8)
    calls[170:198, 4000:], calls[0, rng.random(30_000) < 0.8] = 3, 3
    assert kinships_of(calls, fitted(calls, np.arange(202) < 200))[1:].max() < 0.0442


def test_one_population_with_few_fully_typed_training_samples_has_no_relatives():
    rng, [frequencies] = continents(1, 60_000)
    calls = rng.binomial(2, frequencies, (102, 60_000)).astype(np.uint8)
    calls[:95, 3000:] = 3
    assert kinships_of(calls, fitted(calls, np.arange(102) < 100)).max() < 0.0442


def test_an_array_without_the_rare_markers_makes_no_components_of_noise():
    calls = np.hstack([families(150, 8000, groups=1), np.zeros((150, 8000), np.uint8)])
    calls[10:, 8000:] = 3
    assert fitted(calls, founders(150))[0].shape[1] == 1


def test_a_small_array_makes_no_components_of_noise():
    rng, [frequencies] = continents(1)
    calls = rng.binomial(2, frequencies, (300, len(frequencies))).astype(np.uint8)
    calls[:150, 1000:] = 3
    scores, _ = fitted(calls, np.ones(300, bool))
    assert scores.shape[1] == 1


@pytest.mark.parametrize("poor", ["a small array", "a failed sample"])
def test_the_noise_of_poorly_typed_samples_hides_no_ancestry_of_the_others(poor):
    rng, frequencies = continents(2)
    calls = rng.binomial(2, frequencies.repeat([296, 4], axis=0)).astype(np.uint8)
    calls[np.s_[:200, 1000:] if poor == "a small array" else np.s_[0, 2:]] = 3
    assert kinships_of(calls, fitted(calls, np.ones(300, bool)))[296:].max() < 0.0442


def test_a_parent_and_child_on_the_larger_array_are_of_the_first_degree():
    rng, (home, abroad) = continents(2, 40_000)
    calls = rng.binomial(2, np.repeat([home, abroad], [170, 31], axis=0)).astype(np.uint8)
    calls[200] = rng.binomial(1, [calls[199] / 2, abroad]).sum(axis=0)
    calls[170:198, 1200:] = 3
    assert 0.177 < kinships_of(calls, fitted(calls, np.arange(201) < 200))[199, 200] < 0.354


def test_a_small_ancestry_is_kept_although_the_shared_markers_alone_would_miss_it():
    rng, (home, abroad) = continents(2, 30_000)
    calls = rng.binomial(2, np.repeat([home, abroad], [397, 3], axis=0)).astype(np.uint8)
    calls[:40, 1900:] = 3
    calls[:40, :1900] = rng.binomial(2, 1 - home[:1900], (40, 1900))
    assert kinships_of(calls, fitted(calls, np.ones(400, bool)))[397:].max() < 0.0442


def test_no_marker_is_left_out_that_a_relative_on_another_array_needs():
    calls, _ = untyped_ancestry()
    calls[198, 4000:], calls[199] = 3, calls[198]
    calls[200, :4000] = 3
    found = fitted(calls, np.arange(201) < 199)
    above, below = by_definition(calls, *found)[198, 199]
    assert above / below > 0.354


@pytest.mark.parametrize(("shared", "groups", "remedy"), [(800, MOST_GROUPS, "--geno"), (4000, 0, "groups")])
def test_false_relatives_are_refused_if_their_markers_cannot_be_left_out(shared, groups, remedy):
    calls, trains = untyped_ancestry()
    calls[170:198, :-shared] = 3
    with pytest.raises(NoAnswer, match=f"3 samples would pass for relatives, such as numbers 199 .*{remedy}"):
        fitted(calls, trains, groups=groups)


@pytest.mark.parametrize("missing", [0.01, 0.3, 0.6])
def test_calls_that_are_missing_at_random_make_no_group(missing):
    assert fitted(families(200, 20_000, missing), founders(200))[0].shape[1] == 3


@pytest.mark.parametrize("columns_at_once", [UNSET, 1])
def test_the_groups_have_their_recorded_bits_in_any_spans(each_path, monkeypatch, columns_at_once):
    """A lost tile must be computed again to its recorded hash, also by a later version."""
    noise = np.frombuffer(blake3(b"arrays").digest(63 * 4000), np.uint8).reshape(63, 4000)
    calls = np.where(noise[3:] < 128, noise[np.arange(60) % 3], noise[3:]) % 3
    calls[3:57:3, 2000:] = 3
    if columns_at_once:
        monkeypatch.setattr(called_fit, "_span", lambda *_: 900)
    model = fitted(calls, np.arange(60) < 57, 3, columns_at_once=columns_at_once)
    assert np.flatnonzero(model[0][:, 3]).tolist() == [0, 57]
    assert " ".join(blake3(each.tobytes()).hexdigest(6) for each in model) == RECORDED
