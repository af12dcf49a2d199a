import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.check import freivalds
from tests import matrices


def sketch_of(rows):
    weights = freivalds.fresh_weights(len(rows))
    return freivalds.Sketch(weights, (weights.astype(np.int64) @ rows).astype(np.int32))


@settings(max_examples=100)
@given(st.integers(1, 50), st.integers(1, 50), st.integers(1, 300), st.integers(0, 31), st.randoms())
def test_the_product_passes_and_one_flipped_bit_fails(n, m, k, bit, draw):
    a, b = matrices.cohort(n, k, n), matrices.cohort(m, k, k)
    entries, left, right = matrices.product(a, b), sketch_of(a), sketch_of(b)
    assert freivalds.passes(entries, left, right)
    entries.view(np.uint32)[draw.randrange(n), draw.randrange(m)] ^= 1 << bit
    assert not freivalds.passes(entries, left, right)


@pytest.mark.parametrize("error", [251, 65521, 251 * 241, 1021 * 1019])
def test_errors_that_vanish_modulo_the_codes_primes_or_in_sums_fail(error):
    a, b = matrices.cohort(8, 100, 1), matrices.cohort(8, 100, 2)
    entries = matrices.product(a, b)
    entries[:2, :2] += np.array([[error, -error], [-error, error]], np.int32)
    assert not freivalds.passes(entries, sketch_of(a), sketch_of(b))


def test_sums_are_exact_at_the_largest_weights_and_entries():
    full = np.full((freivalds.TRIALS, 20_000), 255, np.uint8)
    for value in (2**31 - 1, -(2**31)):
        entries = np.full((300, 20_000), value, np.int32)
        assert set(freivalds.observed(entries, full[:, :300], full)) == {value * 255 * 255 * 300 * 20_000}
    sketch = freivalds.Sketch(full, np.full((freivalds.TRIALS, 200_000), 510 * 20_000, np.int32))
    assert set(freivalds.expected(sketch, sketch)) == {(510 * 20_000) ** 2 * 200_000}


def test_the_bound_is_under_the_promised_one():
    assert (2 / 256) ** freivalds.TRIALS == 2.0**freivalds.ERROR_BOUND_LOG2 < 2.0**-64
