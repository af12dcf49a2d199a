import itertools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.kernel.operand import CALLED, CENTRED, DOSAGE, HETEROZYGOUS, Share, Stop, Stopped, residue_type
from tests.kernel import plain

LARGEST = (1 << 31) - 1
LENSES = [DOSAGE, CALLED, HETEROZYGOUS, CENTRED, (-1, 2, 1, 0)]
PRIMES = [2, 3, 17, 241, 251, 257, 1021, 2039, 4093, 32749, 65521, 65537, 1048573]

lenses = st.sampled_from(LENSES)
blocks = st.sampled_from([0, 0, 0, 1, 2, 5, 16, 70])


def holds(kernel, left, right, markers, prime):
    got = kernel.product(left, right, markers, prime)
    assert got.dtype == residue_type(prime)
    np.testing.assert_array_equal(got, plain.product(left, right, markers, prime))


@settings(deadline=None, max_examples=120)
@given(st.integers(0), blocks, blocks, lenses, lenses, st.sampled_from(PRIMES))
def test_any_two_shares_multiply_exactly(
    kernel, seed, left_blocks, right_blocks, left_lens, right_lens, prime
):
    rng = np.random.default_rng(seed)
    markers = int(np.exp(rng.uniform(0, 8.6)))
    left = plain.random_share(rng, int(rng.integers(70)), markers, left_blocks, prime, left_lens)
    right = plain.random_share(rng, int(rng.integers(70)), markers, right_blocks, prime, right_lens)
    holds(kernel, left, right, markers, prime)


@pytest.mark.parametrize("shape", [(700, 53), (30, 2500), (4200, 4300)])
@pytest.mark.parametrize(("blocks", "prime"), [(0, LARGEST), (2, 251), (2, 1021), (2, 65521)])
def test_tall_shares_multiply_exactly(kernel, shape, blocks, prime):
    rng = np.random.default_rng(1)
    left, right = (plain.random_share(rng, height, 9, blocks, prime, DOSAGE) for height in shape)
    holds(kernel, left, right, 9, prime)


@pytest.mark.parametrize(("left_lens", "right_lens"), list(itertools.product(LENSES, repeat=2)))
def test_rows_of_one_code_multiply_exactly_over_200_000_markers(kernel, left_lens, right_lens):
    # Every code lies beside every other, one row away and 16 or 32 rows away, where kernels pair them.
    codes = np.array([0, 0, 1, 0, 2, 0, 3, 1, 1, 2, 1, 3, 2, 2, 3, 3] * 2 + [0, 1, 2, 3] * 8 + [2, 0, 2])
    rows = [[plain.constant(codes, 200_000)]]
    got = kernel.product(Share(rows, [1], left_lens), Share(rows, [1], right_lens), 200_000, LARGEST)
    wanted = 200_000 * np.outer(np.array(left_lens)[codes], np.array(right_lens)[codes]) % LARGEST
    np.testing.assert_array_equal(got, wanted)


# The primes on either side of each limit: float32 and float64 for the twin, bytes and words for the others.
@pytest.mark.parametrize(
    "prime", [181, 191, 251, 257, 1021, 2039, 2053, 4093, 8191, 8209, 8221, 65521, 4194301]
)
@pytest.mark.parametrize("left_raw", [False, True])
def test_the_largest_residues_do_not_overflow(kernel, prime, left_raw):
    markers = 70_001
    rows = plain.constant([1, 2, 1, 2], markers)
    rows[2:, :-1:500] = 0x54  # odd sums, which a float rounds once it is too narrow
    for weight in {prime // 2, prime // 2 + 1, prime - 1, 127 % prime, 128 % prime, 0x7F80 % prime}:
        right = Share([[rows]], [prime // 2])
        holds(kernel, Share([[rows]], [1 if left_raw else weight]), right, markers, prime)
        holds(kernel, right, Share([[rows]], [1 if left_raw else weight]), markers, prime)


@pytest.mark.parametrize("prime", [251, 65521, 2097143])
@pytest.mark.parametrize("blocks", [500, 1023])
def test_hundreds_of_blocks_with_the_largest_weights_encode_exactly(kernel, prime, blocks):
    rows = [plain.constant([1, 2, 3], 301)]
    holds(kernel, Share([rows], [1]), Share([rows] * blocks, [prime - 1] * blocks), 301, prime)


def test_sums_past_64_bits_are_reduced_on_the_way(kernel):
    prime, markers = 4194301, 2_200_000
    share = Share([[plain.constant([1], markers)]], [prime // 2])
    assert kernel.product(share, share, markers, prime) == markers * (prime // 2) ** 2 % prime


def test_primes_that_would_overflow_are_refused(kernel):
    rows = [plain.constant([1], 8)]
    with pytest.raises(ValueError, match="too large"):
        kernel.product(Share([rows], [2]), Share([rows], [2]), 8, 4194319)
    with pytest.raises(ValueError, match="overflow"):
        kernel.product(Share([rows], [1]), Share([rows] * 2, [1073741788] * 2), 8, 1073741789)


@pytest.mark.parametrize("weight", [1, 2])
def test_a_raised_flag_stops_a_product(kernel, weight):
    share = Share([[plain.constant([1], 100)]], [weight])
    stop = Stop()
    assert kernel.product(share, share, 100, 1021, stop) == 100 * weight**2
    stop.set()
    with pytest.raises(Stopped):
        kernel.product(share, share, 100, 1021, stop)
