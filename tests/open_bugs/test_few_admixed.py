"""PC-Relate's search for ancestry, with three admixed people in a cohort."""

import numpy as np

from tests.open_bugs.marker import BugShows, open_bug
from tests.pc_relate.test_arithmetic import components_of, continents


@open_bug("N1626")
def test_three_admixed_people_get_a_component():
    rng, frequencies = continents(2)
    frequencies[:, :8000] = [[0.005], [0.15]]
    calls = rng.binomial(2, frequencies[0], (600, frequencies.shape[1]))
    calls[:3] = rng.binomial(1, frequencies, (3, *frequencies.shape)).sum(axis=1)
    if not np.size(components_of(calls)):
        raise BugShows
