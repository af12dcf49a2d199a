"""PC-Relate keeps the error rates that docs/pc-relate.md promises."""

from collections import Counter

import numpy as np
import pytest

from kinmul.analyses.kinship import THIRD_DEGREE
from tests.pc_relate import rates, simulated
from tests.pc_relate.test_arithmetic import fitted


@pytest.mark.parametrize("kind", simulated.KINDS)
def test_errors_are_rare_where_twenty_share_an_ancestry_and_the_review_names_most_others(kind):
    found = sum((rates.errors(simulated.cohort(kind, seed)) for seed in range(20)), Counter())
    assert not found["refused"]
    assert found["promised false"] < found["promised strangers"] / 100_000
    assert found["promised wrong degree"] < found["promised relatives"] / 100
    assert found["false and named"] > found["false"] / 2
    assert found["right and named"] < found["relatives"] / 10


@pytest.mark.parametrize(
    ("samples", "markers", "sharing"), [(2000, 6000, 20), (3000, 3000, 40), (7500, 1500, 100)]
)
def test_the_faintest_ancestry_that_makes_relatives_is_found_if_enough_share_it(samples, markers, sharing):
    """Without its component, strangers of that ancestry would just reach the third degree."""
    rng, size = np.random.default_rng(0), 1 / THIRD_DEGREE - 1
    home = rng.uniform(0.05, 0.95, markers)
    calls = rng.binomial(2, home, (samples, markers)).astype(np.uint8)
    calls[:sharing] = rng.binomial(2, rng.beta(home * size, (1 - home) * size), (sharing, markers))
    scores, _ = fitted(calls, np.ones(samples, bool))
    assert scores.shape[1] == 2
    assert np.square(scores[:sharing, 1]).sum() > samples / 2
