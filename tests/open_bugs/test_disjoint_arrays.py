"""PC-Relate on arrays that share too few markers for the others to be left out."""

import numpy as np

from tests.open_bugs.marker import BugShows, open_bug
from tests.pc_relate.test_arithmetic import continents, fitted
from tests.pc_relate.test_arrays import kinships_of


@open_bug("N1621")
def test_a_parent_and_child_on_the_larger_array_are_of_the_first_degree():
    rng, (home, abroad) = continents(2, 40_000)
    calls = rng.binomial(2, np.repeat([home, abroad], [170, 31], axis=0)).astype(np.uint8)
    calls[200] = rng.binomial(1, [calls[199] / 2, abroad]).sum(axis=0)
    calls[170:198, 1200:] = 3
    found = kinships_of(calls, fitted(calls, np.arange(201) < 200))[199, 200]
    assert 0.0884 < found < 0.354
    if found < 0.177:
        raise BugShows(f"their kinship is {found:.3f}")
