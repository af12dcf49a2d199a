"""Summed loadings shrink a later sample that has only markers which many training samples lack."""

import pytest

from kinmul.analyses.steps.pca import Projection
from tests.open_bugs.marker import BugShows, open_bug
from tests.steps.local import Pca, populations, run

FEW = 400  # of 10,000 markers


def scale_of_projections(lacking):
    """How far out later samples lie, where 1 is right, if so many training samples lack their markers."""
    calls = populations(300, 10_000, groups=2)
    training, later = calls[:200].copy(), calls[200:]
    training[:lacking, :FEW] = later[:, FEW:] = 3
    scores = []
    for cohort in training, calls[:200]:
        loadings = run(Pca(components=1).as_planned(has_missing=True), cohort).by_marker.T.copy()
        scores.append(run(Projection(components=1).as_planned(has_missing=True), later, loadings).by_sample)
    found, right = (each[:, 1] for each in scores)
    return abs(found @ right / (right @ right))


@open_bug("N2060")
def test_a_later_sample_keeps_its_scale_at_markers_that_half_of_the_training_samples_lack():
    scale = scale_of_projections(100)
    if scale < 0.9:
        raise BugShows(f"they lie at {scale:.2f} of their place")


@pytest.mark.parametrize("lacking", [2, 8])
def test_it_does_at_markers_that_the_manuals_filter_would_keep(lacking):
    assert abs(scale_of_projections(lacking) - 1) < 0.05
