"""Inputs for which kinmul gives a wrong answer, since it cannot tell them from others."""

from dataclasses import replace

import numpy as np
import pytest

from kinmul import Refused
from kinmul.analyses.review import small_groups
from kinmul.analyses.steps import pca
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.test_joint_files import people
from tests.genotypes.writers import codes, write
from tests.open_bugs.marker import BugShows, open_bug
from tests.pc_relate.plain import kinships
from tests.pc_relate.test_arithmetic import components_of
from tests.steps.local import run
from tests.steps.test_arrays import planned, two_populations


@pytest.mark.parametrize("size", [4, pytest.param(260, marks=open_bug("N2881"))])
def test_a_bed_from_a_merge_of_studies_needs_its_word(tmp_path, size):
    data = people(520)
    listed = data.calls.reshape(-1, size, data.calls.shape[1]).any(axis=1).repeat(size, axis=0)
    path = write(replace(data, calls=np.where(listed, data.calls, 3)), tmp_path / "merged.bed")
    try:
        found = codes(open_source(path, missing="pairwise"))
    except Refused as error:
        assert "--absent merged" in str(error)
    else:
        if not np.array_equal(found, data.calls):
            raise BugShows(f"{(found == 3).mean():.1%} of the calls are 0/0, and are read as missing")


@pytest.mark.parametrize("typed", [24_000, pytest.param(12_000, marks=open_bug("N2882"))])
def test_an_ancestry_of_eight_on_a_small_array_is_projected_onto_itself(typed):
    """The last forty are of that ancestry too, but have all markers and do not train."""
    calls, end = two_populations([100, 8 + 40], 24_000, 0.4), 108
    calls[100:end, typed:] = 3
    scores = run(planned(2, np.arange(len(calls)) < end), calls).by_sample[:, 1]
    others, own, projected = (each.mean() for each in np.split(scores, [100, end]))
    if abs((share := (projected - others) / (own - others)) - 1) > pca.MOST_MISPLACEMENT:
        raise BugShows(f"they get {share:.2f} of the way to their own ancestry")


def herd(size):
    """Returns the components and kinships of calves with one grandsire on both sides, among 300 strangers."""
    rng = np.random.default_rng(0)
    strangers = rng.binomial(2, frequencies := rng.uniform(0.1, 0.9, 9000), (301, 9000))
    parents = sum(rng.binomial(1, each, (2, size, 9000)) for each in (strangers[-1] / 2, frequencies))
    calls = np.vstack([rng.binomial(1, parents / 2).sum(axis=0), strangers[:-1]])
    scores = components_of(calls)
    return scores, kinships(calls, scores, np.ones(len(calls), bool))[np.triu_indices(size, 1)]


@open_bug("N2883")
def test_the_pairs_of_an_inbred_family_are_listed():
    """Their kinship is 0.125."""
    if (found := herd(12)[1]).min() < 0.0442:
        raise BugShows(f"their kinships are at most {found.max():.3f}")


@pytest.mark.parametrize("size", [12, pytest.param(60, marks=open_bug("N2883"))])
def test_an_inbred_family_is_listed_or_named(size):
    scores, found = herd(size)
    named = small_groups(np.column_stack([np.ones(len(scores), np.float32), scores]))
    if found.min() < 0.0442 and named != [list(range(size))]:
        raise BugShows(f"their kinships are at most {found.max():.3f}, and the groups named are {named}")
