"""A later sample keeps its scale, although it has only markers that many training samples lack (N2060)."""

import numpy as np
import pytest

from kinmul.analyses.steps.pca import Projection
from tests.steps.local import Pca, populations, run

FEW = 400  # of 10,000 markers


def loadings_of(training):
    return run(Pca(components=1).as_planned(has_missing=True), training).by_marker.T.copy()


def placed(calls, loadings):
    return run(Projection(components=1).as_planned(has_missing=True), calls, loadings).by_sample[:, 1]


def scale_of_projections(lacking, few=FEW):
    """How far out later samples lie, where 1 is right, if so many training samples lack their markers."""
    calls = populations(300, 10_000, groups=2)
    training, later = calls[:200].copy(), calls[200:]
    training[:lacking, :few] = later[:, few:] = 3
    found, right = (placed(later, loadings_of(cohort)) for cohort in (training, calls[:200]))
    return abs(found @ right / (right @ right))


@pytest.mark.parametrize("lacking", [2, 8, 20, 50, 100])
def test_a_later_sample_keeps_its_scale_at_markers_that_training_samples_lack(lacking):
    assert abs(scale_of_projections(lacking) - 1) < 0.05


def test_it_is_not_placed_at_all_by_markers_that_hardly_any_training_sample_has():
    assert np.isnan(scale_of_projections(195))


def test_the_loadings_of_the_usual_markers_stay_plain_sums():
    calls = populations(200, 2000, groups=2)
    calls[:100, :20] = 3
    plain = run(Pca(components=1, version=5), calls).by_marker.T
    evened = loadings_of(calls)
    assert np.array_equal(evened[:, 20:], plain[:, 20:])
    assert np.allclose(evened[1, :20], plain[1, :20] * 199 / 100)
