"""The form AMX at its edges."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.arithmetic.kernel import amx, library, native
from kinmul.arithmetic.kernel.forms import Form
from kinmul.arithmetic.kernel.operand import CENTRED, DOSAGE, Share, Stop, Stopped
from kinmul.data.packing import pack
from tests import needs
from tests.kernel import plain
from tests.kernel.test_bits import expected
from tests.kernel.test_small_weights import LARGEST, codings, draw, forms_used, primes  # noqa: F401
from tests.kernel.test_terms import plainly

PATH = native.PATHS[0]
on_amx = pytest.mark.skipif(not library.has_amx(), reason=needs.hardware("a CPU with AMX"))
weights = st.lists(st.integers(-7, 7), min_size=1, max_size=amx.MOST_BLOCKS)


def holds(left, right, markers, prime=LARGEST):
    got = PATH.product(left, right, markers, prime, None, Form.AMX)
    assert np.array_equal(got, expected(left, right, markers, prime))


def linear_terms(rng, markers, bits):
    start, slope = rng.integers(-(1 << bits), 1 << bits, (2, markers, 1, 3))
    return (start + slope * np.arange(3)[:, None] + rng.integers(0, 2, (markers, 3, 3))).astype(np.int32)


@on_amx
@settings(max_examples=150)
@given(st.integers(0), weights, weights, codings, codings, primes)
def test_any_small_shares_multiply_exactly(seed, u, v, left_coding, right_coding, prime):
    rng = np.random.default_rng(seed)
    markers = int(np.exp(rng.uniform(0, 8.5)))
    left = draw(rng, int(rng.integers(70)), markers, u, prime, left_coding)
    holds(left, draw(rng, int(rng.integers(70)), markers, v, prime, right_coding), markers, prime)


@on_amx
@pytest.mark.parametrize("markers", [1021, 1025])  # one slab, whose sums are not kept, and two
@pytest.mark.parametrize("heights", [(1, 1025), (31, 33), (1024, 1024), (2049, 17), (1100, 2100)], ids=str)
def test_heights_at_the_edges_of_squares_and_bands(heights, markers, forms_used):  # noqa: F811
    rng = np.random.default_rng(heights)
    holds(*(draw(rng, height, markers, (1, -1), LARGEST, DOSAGE) for height in heights), markers)
    assert forms_used == [Form.AMX]


@on_amx
@pytest.mark.parametrize("size", [63, 64])  # the second does not fit a signed byte
def test_the_largest_entries_do_not_overflow(size, forms_used):  # noqa: F811
    markers = ((1 << 31) - 1) // (4 * size * size)
    for signs, coding in itertools.product(((1, 1), (1, -1), (-1, -1)), (DOSAGE, CENTRED)):
        rows = [plain.constant(range(4), markers)]
        holds(*(Share([rows], [sign * size % LARGEST], coding) for sign in signs), markers)
    assert (Form.AMX in forms_used) == (size == 63)


@on_amx
def test_products_can_run_at_once_and_be_stopped():
    shares = [draw(np.random.default_rng(n), 200 + n, 8000, (1, 2), LARGEST, DOSAGE) for n in range(4)]
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda share: holds(share, share, 8000), shares * 3))
    (stop := Stop()).set()
    with pytest.raises(Stopped):
        PATH.product(shares[0], shares[0], 8000, LARGEST, stop, Form.AMX)


@on_amx
@pytest.mark.parametrize(("markers", "bits"), [(1, 28), (255, 6), (1301, 28)])
def test_linear_terms_are_summed_exactly_on_the_matrix_unit(markers, bits, forms_used):  # noqa: F811
    rng = np.random.default_rng(markers)
    left, right = (rng.choice(4, (height, markers), p=[0.3, 0.3, 0.3, 0.1]) for height in (259, 300))
    left[-3:], terms = 3, linear_terms(rng, markers, bits)
    got = PATH.sum_terms([pack(left[:-3]), 3], [[pack(right)]], [terms])
    assert np.array_equal(got, plainly(left, right, terms)) and set(forms_used) == {Form.AMX}


@pytest.mark.parametrize("bits", [0, 7, 31])
def test_digits_add_up_to_the_terms(bits):
    terms = np.random.default_rng(0).integers(-(1 << bits), 1 << bits, (300, 3, 3), np.int32)
    total = terms[:, [0, 0, 0]].astype(np.int64)
    for coding, place, values in amx.digits(terms):
        by_marker = values.swapaxes(1, 2).reshape(-1, 4).astype(np.int64)
        assert not by_marker[300:].any() and not by_marker[:, 3].any()
        total += np.array(coding)[:3, None] * by_marker[:300, None, :3] * 256**place
    assert np.array_equal(total, terms)
