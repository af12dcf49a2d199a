import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.check import freivalds, library
from tests import matrices


@pytest.fixture(scope="module", params=library.usable_paths(), autouse=True)
def path(request):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("KINMUL_CHECK", request.param)
        yield request.param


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


@pytest.mark.parametrize("shape", [(1, 1), (15, 17), (16, 16), (255, 513), (257, 511), (530, 1040)], ids=str)
def test_every_entry_is_weighed_at_any_shape(shape):
    entries = np.random.default_rng(0).integers(-(2**31), 2**31, shape, np.int32)
    left, right = map(freivalds.fresh_weights, shape)
    wanted = ((left @ entries.astype(np.int64)).astype(object) * right.astype(object)).sum(axis=1).tolist()
    assert freivalds.observed(entries, left, right) == freivalds.observed(entries.T, right, left) == wanted
    with pytest.raises(ValueError, match="do not fit"):
        freivalds.observed(entries, left, right[:, 1:])


def test_the_bound_is_under_the_promised_one():
    assert (2 / 256) ** freivalds.TRIALS == 2.0**freivalds.ERROR_BOUND_LOG2 < 2.0**-64
