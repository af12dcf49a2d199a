"""The arithmetic of `kinmul verify`."""

import numpy as np
import pytest

from kinmul.client.verify import recheck
from tests.kernel import plain


@pytest.mark.parametrize("shape", [(1, 1), (600, 2051), (3, 200_003)])
def test_genotypes_are_weighed_exactly_and_missing_calls_count_nothing(shape):
    codes, weights = np.random.default_rng(0).integers(0, 4, shape), recheck.draw_weights(shape[0])
    got = recheck.weigh_genotypes(plain.pack(codes), weights, shape[1])
    np.testing.assert_array_equal(got, (codes % 3).T @ weights)


@pytest.mark.parametrize("value", [2**31 - 1, -(2**31), 1, 0])
def test_sums_are_exact_at_the_largest_weights_and_entries(value):
    full = np.full((2000, recheck.TRIALS), 255, np.uint8)
    entries = np.full((700, 2000), value, np.int32)
    assert set(recheck.weigh_entries(entries, full[:700], full)) == {value * 255 * 255 * 700 * 2000}


@pytest.mark.parametrize("samples", [20_000, 200_000, 20_000_000])
def test_inner_products_do_not_overflow(samples):
    sums = np.full((60_000, recheck.TRIALS), 510 * samples)
    assert set(recheck.inner_products(sums, sums)) == {(510 * samples) ** 2 * 60_000}
