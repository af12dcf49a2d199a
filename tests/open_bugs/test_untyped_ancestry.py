"""PC-Relate at markers that none of an ancestry's training samples has."""

import numpy as np

from tests.open_bugs.marker import BugShows, open_bug
from tests.pc_relate.test_arithmetic import by_definition, fitted
from tests.pc_relate.test_missing_calls import ROWS, two_platforms


@open_bug("N1345")
def test_two_fully_typed_strangers_of_that_ancestry_are_unrelated():
    calls = two_platforms(ROWS >= 170, (ROWS >= 170) & (ROWS < 198))
    above, below = by_definition(calls, *fitted(calls, np.arange(201) < 198)).T
    found = above / below
    assert np.triu(found[:199, :199], 1).max() < 0.0442
    if found[198, 199] >= 0.0442:
        raise BugShows(f"their kinship is {found[198, 199]:.3f}")
