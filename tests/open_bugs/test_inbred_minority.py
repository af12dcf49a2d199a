"""PC-Relate's search for ancestry, in a minority that is both diverse and inbred."""

import numpy as np

from tests.open_bugs.marker import BugShows, open_bug
from tests.pc_relate.test_arithmetic import components_of, continents


@open_bug("N1625")
def test_two_ancestries_make_one_component():
    rng, frequencies = continents(2)
    frequencies[:, :8000] = [[0], [0.15]]
    calls = rng.binomial(2, own := frequencies.repeat([200, 30], axis=0))
    inbred = (rng.random(calls.shape) < 0.4) & (np.arange(230) >= 200)[:, None]
    count = components_of(np.where(inbred, 2 * rng.binomial(1, own), calls)).shape[1]
    assert count
    if count > 1:
        raise BugShows(f"{count} components stand out")
