"""Inputs for which kinmul gives a wrong answer, since it cannot tell them from others."""

from collections import Counter
from fractions import Fraction
from itertools import product
from math import comb, prod

import numpy as np
import pytest

from kinmul.analyses.review import small_groups
from tests.open_bugs.marker import BugShows, open_bug
from tests.pc_relate.plain import kinships
from tests.pc_relate.test_arithmetic import components_of, continents, fitted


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


@pytest.mark.parametrize("grandsire", [(0, 0), (0, 1), (1, 1)])
def test_the_calves_genotypes_are_those_of_strangers_from_another_population(grandsire):
    """It follows every way in which two calves can inherit, through four parents."""
    p, found = Fraction(3, 10), Counter()
    gametes = [
        ((of_grandsire, of_granddam)[passed], (p if of_granddam else 1 - p) / 4)
        for of_grandsire, of_granddam, passed in product(grandsire, (0, 1), (0, 1))
    ]
    for four in product(gametes, repeat=4):
        alleles, chances = zip(*four, strict=True)
        found[sum(alleles[:2]), sum(alleles[2:])] += prod(chances)
    q = (Fraction(sum(grandsire), 2) + p) / 2
    stranger = [comb(2, copies) * q**copies * (1 - q) ** (2 - copies) for copies in range(3)]
    assert found == {(a, b): stranger[a] * stranger[b] for a, b in product(range(3), repeat=2)}


def require_strangers(calls, group):
    """All samples train, and those of the group are strangers to each other."""
    found = kinships(calls, components_of(calls), np.ones(len(calls), bool))
    assert np.triu(found[group:, group:], 1).max() < 0.0442
    if (highest := np.triu(found[:group, :group], 1).max()) >= 0.0442:
        raise BugShows(f"two strangers have a kinship of {highest:.3f}")


@open_bug("N740")
def test_two_strangers_from_abroad_have_no_kinship():
    rng, frequencies = continents(2)
    require_strangers(rng.binomial(2, frequencies.repeat([2, 300], axis=0)), 2)


@open_bug("N1971")
def test_the_strangers_of_a_faint_minority_have_no_kinship():
    rng = np.random.default_rng(0)
    home = rng.uniform(0.05, 0.95, 9000)
    calls = rng.binomial(2, home, (900, 9000))
    calls[:3] = rng.binomial(2, rng.beta(home * 13, (1 - home) * 13), (3, 9000))
    require_strangers(calls, 3)


@open_bug("N1626")
def test_hybrids_whose_other_population_is_absent_have_no_kinship():
    """KING takes them for relatives, so the command lets only one of them train."""
    rng, frequencies = continents(2)
    frequencies[:, :8000] = [[0.005], [0.15]]
    calls = rng.binomial(2, frequencies[0], (303, frequencies.shape[1])).astype(np.uint8)
    calls[:3] = rng.binomial(1, frequencies, (3, *frequencies.shape)).sum(axis=1)
    trains = np.arange(303) >= 2
    found = kinships(calls, fitted(calls, trains)[0][:, 1:], trains)
    assert np.triu(found[3:, 3:], 1).max() < 0.0442
    if (highest := np.triu(found[:3, :3], 1).max()) >= 0.0442:
        raise BugShows(f"two strangers have a kinship of {highest:.3f}")
