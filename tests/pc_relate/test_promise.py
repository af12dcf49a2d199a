"""PC-Relate keeps the error rates that docs/pc-relate.md promises."""

from collections import Counter

import pytest

from tests.pc_relate import rates, simulated


@pytest.mark.parametrize("kind", simulated.KINDS)
def test_errors_are_rare_where_twenty_share_an_ancestry_and_the_review_names_most_others(kind):
    found = sum((rates.errors(simulated.cohort(kind, seed)) for seed in range(20)), Counter())
    assert not found["refused"]
    assert found["promised false"] < found["promised strangers"] / 100_000
    assert found["promised wrong degree"] < found["promised relatives"] / 100
    assert found["false and named"] > found["false"] / 2
    assert found["right and named"] < found["relatives"] / 10
