"""The form BITS at its edges, and KING's product."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.kernel import bits, chosen, library
from kinmul.arithmetic.kernel.forms import Form
from kinmul.arithmetic.kernel.native import Native
from kinmul.arithmetic.kernel.operand import CENTRED, DOSAGE, KING, Share, Stop, Stopped
from tests.kernel import plain
from tests.kernel.test_small_weights import CODINGS, LARGEST, draw, population

COMPILED = [each for each in chosen.usable() if isinstance(each, Native)]
SCORES = np.array([[0, 0, -2, 0], [0, 1, 0, 0], [-2, 0, 0, 0], [0, 0, 0, 0]])  # HETHET − 2·IBS0, by codes
WEIGHTS = [(1,), (1,), (1,), (-3,), (1, -1), (1, 1), (1, 2), (-2, 1), (0, 5), (1, -1, 1), (7, -7, 2, -2)]


class Fixed:
    """Stands in for the prices, so that every size of group is tried."""

    def __init__(self, group):
        self.group = group

    def cheapest(self, left, right):
        swapped = self.group % 2 == 0
        return 0, swapped, min(self.group, bits.LARGEST_GROUP // len((right if swapped else left).weights))


on_paths = pytest.mark.parametrize("path", COMPILED, ids=Native.name)
with_every_group = pytest.mark.parametrize(
    "path",
    [replace(path, bit_cycles=Fixed(group)) for path in COMPILED for group in (1, 2, 3, 4)],
    ids=lambda path: f"{path.name()}-{path.bit_cycles.group}",
)


def by_bits(path, left, right, markers, prime=LARGEST, stop=None):
    return path.product(left, right, markers, prime, stop, Form.BITS)


def expected(left, right, markers, prime=LARGEST):
    scores = SCORES if left.coding == KING else np.outer(left.coding, right.coding)

    def values(share, coding):
        pairs = zip(share.blocks, share.centred_weights(prime), strict=True)
        return sum(float(weight) * plain.values(block, coding, markers) for block, weight in pairs)

    return sum(values(left, np.eye(4)[code]) @ values(right, scores[code]).T for code in range(3)) % prime


@with_every_group
@settings(max_examples=40)
@given(
    st.integers(0),
    st.sampled_from(WEIGHTS),
    st.sampled_from(WEIGHTS),
    st.just((KING, KING)) | st.sampled_from([*itertools.product(CODINGS, repeat=2)]),
    st.sampled_from([251, 65521, LARGEST]),
)
def test_any_small_shares_multiply_exactly(path, seed, u, v, codings, prime):
    rng = np.random.default_rng(seed)
    markers = int(np.exp(rng.uniform(0, 9.2)))
    left, right = (
        draw(rng, int(rng.integers(70)), markers, weights, prime, coding)
        for weights, coding in zip((u, v), codings, strict=True)
    )
    assert np.array_equal(by_bits(path, left, right, markers, prime), expected(left, right, markers, prime))


@on_paths
@pytest.mark.parametrize(
    "heights", [(1, 1025), (255, 257), (512, 513), (769, 768), (1024, 1024), (2049, 1100)]
)
def test_heights_at_the_edges_of_vectors_and_of_calls(path, heights):
    rng = np.random.default_rng(heights)
    frequencies = rng.random(601)
    left, right = (Share([population(rng, frequencies, each, 0.05)], [1], CENTRED) for each in heights)
    assert np.array_equal(by_bits(path, left, right, 601), expected(left, right, 601))


@with_every_group
@pytest.mark.parametrize("markers", [1, 16, 128, 513, 1024, 1792, 1793, 3584, 3585, 65_536, 104_448])
def test_rows_of_one_code_fill_lists_and_counters_to_the_brim(path, markers):
    """All twos, no alternative allele, no call, and each of them outvoted by the others."""
    for codes, coding, weights in itertools.product(
        ([0] * 4, [1] * 4, [2] * 4, [3], [0, 0, 0, 1, 2, 2, 3], [2, 2, 2, 1, 0, 0, 3]),
        (DOSAGE, KING),
        ((1,), (-63, 1)),
    ):
        blocks = [np.roll(codes, block) for block in range(len(weights))]
        share, one = (
            Share([[plain.constant(each, count)] for each in blocks], [w % LARGEST for w in weights], coding)
            for count in (markers, 1)
        )
        assert np.array_equal(by_bits(path, share, share, markers), markers * expected(one, one, 1) % LARGEST)


@on_paths
@pytest.mark.parametrize("coding", [DOSAGE, CENTRED])
@pytest.mark.parametrize("markers", [1, 3585, 104_448])
def test_a_difference_by_a_sum_is_exact_for_all_sixteen_pairs_of_codes_and_for_any(path, coding, markers):
    def shares(blocks):
        return [Share(blocks, weights, coding) for weights in ([1, LARGEST - 1], [1, 1])]

    long, one = (
        shares([[plain.constant(each, count)] for each in np.divmod(np.arange(16), 4)])
        for count in (markers, 1)
    )
    assert np.array_equal(by_bits(path, *long, markers), markers * expected(*one, 1) % LARGEST)
    rng, markers = np.random.default_rng(markers), min(markers, 4000)
    frequencies = rng.random(markers)
    left, right = (
        shares([population(rng, frequencies, height, 0.05) for _ in range(2)])[side]
        for side, height in enumerate((530, 300))
    )
    assert np.array_equal(by_bits(path, right, left, markers), expected(right, left, markers))


@on_paths
def test_the_most_markers_do_not_overflow(path):
    markers, codes = 1 << 27, [0, 1, 2]
    rows = [np.full((1, markers // 4), 0x55 * code, np.uint8) for code in codes]
    for coding, scores in (DOSAGE, np.outer(codes, codes)), (KING, SCORES[:3, :3]):
        share = Share([rows], [1], coding)
        assert np.array_equal(by_bits(path, share, share, markers), markers * scores % LARGEST)


@pytest.mark.parametrize(("u", "v"), [((1,), (1,)), ((1, -1), (1, 2)), ((30_000, 7), (9, 20_000, 1, 2, 3))])
def test_every_kernel_has_kings_product_under_any_weights(kernel, u, v):
    rng = np.random.default_rng(0)
    left, right = draw(rng, 40, 4001, u, 65521, KING), draw(rng, 50, 4001, v, 65521, KING)
    assert np.array_equal(kernel.product(left, right, 4001, 65521), expected(left, right, 4001, 65521))
    with pytest.raises(ValueError, match="both sides"):
        kernel.product(left, replace(right, coding=DOSAGE), 4001, 65521)


@pytest.mark.parametrize(("u", "v"), [((1,), (1,)), ((1, -1), (1, 2)), ((1, 1), (1, -1))])
@pytest.mark.parametrize(
    ("heights", "markers", "levels"),
    [((1, 2), 1, [7]), ((300, 1030), 1201, [0, 1, 62]), ((9, 5), 140_001, [33, 1 << 14]), ((3, 3), 99, [0])],
)
def test_a_weighted_product_is_exact(kernel, u, v, heights, markers, levels):
    rng = np.random.default_rng(markers)
    weights = rng.choice(np.array(levels, np.int32), markers)
    shares = [
        draw(rng, height, markers, each, LARGEST, CENTRED)
        for height, each in zip(heights, (u, v), strict=True)
    ]
    a, b = (
        sum(
            float(w) * plain.values(block, CENTRED, markers)
            for block, w in zip(share.blocks, each, strict=True)
        )
        for share, each in zip(shares, (u, v), strict=True)
    )
    for form in Form.BITS, Form.AMX:
        assert np.array_equal(kernel.weighted_product(*shares, weights, None, form), a * weights @ b.T)


def test_a_weighted_product_may_pass_32_bits(kernel):
    share, weights = Share([[plain.constant(range(4), 200_001)]], [1]), np.full(200_001, 1 << 14, np.int32)
    wanted = np.outer(DOSAGE, DOSAGE) * weights.sum()
    assert np.array_equal(kernel.weighted_product(share, share, weights), wanted)
    with pytest.raises(ValueError, match="overflow"):
        kernel.weighted_product(share, share, weights << 14)


def test_a_raw_tile_of_kings_product_keeps_its_signs():
    rows = [plain.constant(range(4), 1001)]
    assert np.array_equal(encode.raw_product(rows, rows, (KING, KING), 1001), 1001 * SCORES)


@on_paths
def test_products_at_once_do_not_share_their_scratch_space(path, monkeypatch):
    monkeypatch.setattr(library, "_idle_scratch", kept := [])
    shares = [draw(np.random.default_rng(n), 200 + n, 8000, (1,), LARGEST, DOSAGE) for n in range(4)]
    wanted = [expected(share, share, 8000) for share in shares]
    with ThreadPoolExecutor(4) as threads:
        got = threads.map(lambda share: by_bits(path, share, share, 8000), shares * 25)
        assert all(map(np.array_equal, got, wanted * 25))
    assert len(kept) <= 4


@on_paths
def test_the_largest_call_has_room_and_another_thread_can_stop_it(path):
    markers, stop = 1 << 22, Stop()
    rows = np.broadcast_to(np.full(markers // 4, 0x55, np.uint8), (bits.MOST_ROWS, markers // 4))
    share = Share([[rows]] * bits.LARGEST_GROUP, [2, 3, 3, 3])
    threading.Timer(0.1, stop.set).start()
    with pytest.raises(Stopped):
        by_bits(path, share, share, markers, stop=stop)
