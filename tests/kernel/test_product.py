import itertools
import threading
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.arithmetic.kernel import portable
from kinmul.arithmetic.kernel.operand import (
    CALLED,
    CENTRED,
    DOSAGE,
    HETEROZYGOUS,
    Share,
    Stop,
    Stopped,
    residue_type,
)
from tests.kernel import plain

LARGEST = (1 << 31) - 1
CODINGS = [DOSAGE, CALLED, HETEROZYGOUS, CENTRED, (-1, 2, 1, 0)]
PRIMES = [2, 3, 17, 241, 251, 257, 1021, 2039, 4093, 32749, 65521, 65537, 1048573]

codings = st.sampled_from(CODINGS)
blocks = st.sampled_from([0, 0, 0, 1, 2, 5, 16, 70])


def holds(way, left, right, markers, prime):
    got = way.product(left, right, markers, prime)
    assert got.dtype == residue_type(prime)
    np.testing.assert_array_equal(got, plain.product(left, right, markers, prime))


@settings(max_examples=120)
@given(st.integers(0), blocks, blocks, codings, codings, st.sampled_from(PRIMES))
def test_any_two_shares_multiply_exactly(
    way, seed, left_blocks, right_blocks, left_coding, right_coding, prime
):
    rng = np.random.default_rng(seed)
    markers = int(np.exp(rng.uniform(0, 8.6)))
    left = plain.random_share(rng, int(rng.integers(70)), markers, left_blocks, prime, left_coding)
    right = plain.random_share(rng, int(rng.integers(70)), markers, right_blocks, prime, right_coding)
    holds(way, left, right, markers, prime)


@pytest.mark.parametrize("shape", [(700, 53), (30, 2500), (4200, 4300)])
@pytest.mark.parametrize(("blocks", "prime"), [(0, LARGEST), (2, 251), (2, 1021), (2, 65521)])
def test_tall_shares_multiply_exactly(way, shape, blocks, prime):
    rng = np.random.default_rng(1)
    left, right = (plain.random_share(rng, height, 9, blocks, prime, DOSAGE) for height in shape)
    holds(way, left, right, 9, prime)


@pytest.mark.parametrize(("left_coding", "right_coding"), list(itertools.product(CODINGS, repeat=2)))
def test_rows_of_one_code_multiply_exactly_over_200_000_markers(way, left_coding, right_coding):
    # Every code lies beside every other, one row away and 16 or 32 rows away, where kernels pair them.
    codes = np.array([0, 0, 1, 0, 2, 0, 3, 1, 1, 2, 1, 3, 2, 2, 3, 3] * 2 + [0, 1, 2, 3] * 8 + [2, 0, 2])
    rows = [[plain.constant(codes, 200_000)]]
    got = way.product(Share(rows, [1], left_coding), Share(rows, [1], right_coding), 200_000, LARGEST)
    wanted = 200_000 * np.outer(np.array(left_coding)[codes], np.array(right_coding)[codes]) % LARGEST
    np.testing.assert_array_equal(got, wanted)


# The primes on either side of each limit: float32 and float64 for the twin, bytes and words for the others.
@pytest.mark.parametrize(
    "prime", [181, 191, 251, 257, 1021, 2039, 2053, 4093, 8191, 8209, 8221, 23167, 23173, 65521, 4194301]
)
@pytest.mark.parametrize("left_raw", [False, True])
def test_the_largest_residues_do_not_overflow(way, prime, left_raw):
    markers = 70_001
    rows = plain.constant([1, 2, 1, 2], markers)
    rows[2:, :-1:500] = 0x54  # odd sums, which a float rounds once it is too narrow
    for weight in {prime // 2, prime // 2 + 1, prime - 1, 127 % prime, 128 % prime, 0x7F80 % prime}:
        right = Share([[rows]], [prime // 2])
        holds(way, Share([[rows]], [1 if left_raw else weight]), right, markers, prime)
        holds(way, right, Share([[rows]], [1 if left_raw else weight]), markers, prime)


@pytest.mark.parametrize("prime", [251, 65521, 2097143])
@pytest.mark.parametrize("blocks", [500, 1022])
def test_hundreds_of_blocks_with_the_largest_weights_encode_exactly(way, prime, blocks):
    rows = [plain.constant([1, 2, 3], 301)]
    for weight in (prime - 1, prime // 2):
        holds(way, Share([rows], [1]), Share([rows] * blocks, [weight] * blocks), 301, prime)


@pytest.mark.parametrize("prime", [251, 65521])
@pytest.mark.parametrize("blocks", [4096, 4097])
def test_large_sums_near_half_the_prime_are_centred_exactly(way, prime, blocks):
    # A quotient taken in float32 is one out for some of these, which would not fit a byte or a word.
    steps = [[plain.pack(np.arange(128)[None] > step)] for step in range(127)]
    heavy = blocks - len(steps) - 1
    shift = (prime // 2 - 64 + 2 * heavy) % prime
    ones, twos = ([plain.constant([code], 128)] for code in (1, 2))
    share = Share([twos] * heavy + [ones] + steps, [prime - 1] * heavy + [shift] + [1] * len(steps))
    holds(way, Share([[plain.pack(np.eye(128))]], [1]), share, 128, prime)


@pytest.mark.parametrize("prime", [3, 5])
def test_sums_too_large_for_a_float_are_reduced_exactly(way, prime):
    markers = 20_000_000
    rows = np.full((8, markers // 4), 0xAA, np.uint8)
    rows[:, :8] = np.where(np.arange(8) < np.arange(8)[:, None], 0xA9, 0xAA)
    share = Share([[rows]], [1])
    head = plain.values([rows], DOSAGE, 32)
    wanted = (head @ head.T + 4 * (markers - 32)) % prime
    np.testing.assert_array_equal(way.product(share, share, markers, prime), wanted)


def test_sums_past_64_bits_are_reduced_on_the_way(way):
    prime, markers = 4194301, 2_200_000
    share = Share([[plain.constant([1], markers)]], [prime // 2])
    assert way.product(share, share, markers, prime) == markers * (prime // 2) ** 2 % prime


def test_primes_that_would_overflow_are_refused():
    rows = [plain.constant([1], 8)]
    wide = Share([rows], [2097159])
    with pytest.raises(ValueError, match="too large"):
        portable.product(wide, wide, 8, 4194319)
    twos = [plain.constant([2], 8)]
    holds(portable, Share([twos], [1]), Share([twos] * 2, [357913938] * 2), 8, 715827881)
    with pytest.raises(ValueError, match="overflow"):
        portable.product(Share([twos], [1]), Share([twos] * 3, [357913938] * 3), 8, 715827881)


@pytest.mark.parametrize("coding", [DOSAGE, CENTRED])
@pytest.mark.parametrize("markers", [30, 2100])
@pytest.mark.parametrize("weights", [[1, LARGEST - 7], [LARGEST - 1, 30, 32], [0, 0]])
def test_small_weights_serve_with_the_largest_prime(kernel, coding, markers, weights):
    rng = np.random.default_rng(markers)
    raw = plain.random_share(rng, 9, markers, 0, LARGEST, coding)
    small = replace(plain.random_share(rng, 100, markers, len(weights), LARGEST, coding), weights=weights)
    holds(kernel, raw, small, markers, LARGEST)
    holds(kernel, small, raw, markers, LARGEST)


@pytest.mark.parametrize("prime", [251, 1021, 65521, 1048573])
@pytest.mark.parametrize("blocks", [(0, 0), (0, 1), (0, 2), (3, 0), (2, 2)])
def test_a_few_blocks_of_rare_alleles_multiply_exactly_whichever_way_is_cheapest(kernel, blocks, prime):
    rng = np.random.default_rng(prime)

    def share(height, count):
        weights = rng.integers(prime // 3, prime, count).tolist() or [1]
        codes = rng.choice(4, (len(weights), height, 20_000), p=[0.85, 0.1, 0.03, 0.02])
        return Share([[plain.pack(block)] for block in codes], weights)

    holds(kernel, share(250, blocks[0]), share(9, blocks[1]), 20_000, prime)


@pytest.mark.parametrize("markers", [255, 256, 1792, 2047, 2048, 2049, 32_767, 32_768, 65_536])
def test_all_twos_are_counted_at_the_ends_of_slabs_and_at_powers_of_two(way, markers):
    twos = Share([[plain.constant([2] * 3, markers)]], [1])
    assert (way.product(twos, twos, markers, LARGEST) == 4 * markers).all()


def test_rows_need_not_be_contiguous(way):
    packed = np.random.default_rng(0).integers(0, 256, (40, 600), np.uint8)
    holds(way, Share([[packed[::-3, 100:400]]], [1]), Share([[packed[:, ::2]]], [1]), 1200, LARGEST)


@pytest.mark.parametrize("weight", [1, 2])
def test_a_raised_flag_stops_a_product(way, weight):
    share = Share([[plain.constant([1], 100)]], [weight])
    stop = Stop()
    assert way.product(share, share, 100, 1021, stop) == 100 * weight**2
    stop.set()
    with pytest.raises(Stopped):
        way.product(share, share, 100, 1021, stop)


@pytest.mark.parametrize("weight", [1, 30_000])
def test_another_thread_can_run_and_stop_a_product_that_would_take_many_minutes(way, weight):
    markers = 1 << 27
    share = Share([[np.broadcast_to(np.full(markers // 4, 0xAA, np.uint8), (1500, markers // 4))]], [weight])
    stop = Stop()
    threading.Timer(0.1, stop.set).start()
    with pytest.raises(Stopped):
        way.product(share, share, markers, 65521, stop)
