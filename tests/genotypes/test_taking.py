"""Markers are taken out of packed rows alike with and without the compiled library."""

import numpy as np
import pytest

from kinmul.data.native import library
from kinmul.data.packing import UNCALLED, ZEROS, pack
from kinmul.data.taking import MarkerTaker


@pytest.mark.parametrize("compiled", [True, False])
@pytest.mark.parametrize("markers", [1, 31, 32, 33, 64, 1001])
def test_any_choice_gives_what_indexing_does(markers, compiled, monkeypatch):
    if not compiled:
        monkeypatch.setattr(library, "_LIBRARY", None)
    random = np.random.default_rng(markers)
    calls = random.integers(0, 4, (7, markers))
    ascending = [np.union1d(np.flatnonzero(random.random(markers) < share), [0]) for share in (0.05, 0.9, 1)]
    for chosen in (*ascending, random.integers(UNCALLED, markers, 2 * markers + 5)):
        swapped, expected = np.flatnonzero(random.random(len(chosen)) < 0.3), calls[:, chosen.clip(0)]
        expected[:, chosen == ZEROS], expected[:, chosen == UNCALLED] = 0, 3
        expected[:, swapped] = np.array([2, 1, 0, 3])[expected[:, swapped]]
        assert np.array_equal(MarkerTaker(markers, chosen, swapped)(pack(calls)), pack(expected))


@pytest.mark.parametrize("marker", [-3, 8])
def test_a_marker_that_is_not_there_is_an_error(marker):
    with pytest.raises(IndexError):
        MarkerTaker(8, np.array([marker]), np.array([], int))
