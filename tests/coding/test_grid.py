"""The proof of the table of grid codes: every loss pattern, under every prime."""

import itertools
import math
import random
from fractions import Fraction

import numpy as np
import pytest

from kinmul.arithmetic.coding import encode, grid
from kinmul.arithmetic.coding.code import Code
from kinmul.arithmetic.coding.decode import decode_block
from kinmul.arithmetic.kernel.operand import CALLED, CENTRED, DOSAGE, HETEROZYGOUS
from kinmul.data.cohorts.sources import open_source
from tests import matrices

SHAPES = [(p, q) for p, q in itertools.product(range(1, 17), repeat=2) if grid.spare_weights(p, q)]


def whole_code(p, q):
    return Code("grid", p, q, p * q + len(grid.spare_weights(p, q)), grid.PRIMES)


def replies_of(code, a, b, codings=(DOSAGE, DOSAGE)):
    """`a` and `b` are (blocks, rows, markers). The result is [prime][point]."""
    packed = [[open_source(block).packed(0, len(block)) for block in side] for side in (a, b)]
    replies = [
        encode.reply(code, point, lambda side, n: [packed[side][n]], codings, code.primes, a.shape[2])
        for point in range(code.points)
    ]
    return {prime: [reply[at] for reply in replies] for at, prime in enumerate(code.primes)}


def decoded(code, replies, survivors, point, low=0):
    pieces = {prime: {n: each[n] for n in survivors} for prime, each in replies.items()}
    return decode_block(code, pieces, point, low)


def blocks_of(count, rows, markers, seed):
    """The first row of each block is all twos, so that its entries need two primes."""
    blocks = matrices.cohort(count * rows, markers, seed).reshape(count, rows, markers)
    blocks[:, 0] = 2
    return blocks


def test_the_table_has_the_promised_codes():
    promised = [(1, 1), (1, 2), (1, 3), (1, 4), (2, 2), (2, 3), (2, 4), (3, 3), (3, 4), (4, 4), (4, 5)]
    assert set(SHAPES) == {*promised, *((q, p) for p, q in promised)}
    for p, q in SHAPES:
        spares = grid.spare_weights(p, q)
        assert len(spares) >= max(4, 0.12 * (p * q + len(spares)))
        assert all(2 * sum(map(abs, side)) < 256 for spare in spares for side in spare)


@pytest.mark.parametrize(("p", "q"), SHAPES)
def test_a_spare_holds_the_values_of_the_two_polynomials_at_a_point_of_its_own(p, q):
    def values(point, count):
        return np.array([point[0] ** power * point[1] ** (count - 1 - power) for power in range(count)])

    points = grid.spare_points(p, q)
    assert len({*points, *itertools.product(grid.NODES[p], grid.NODES[q])}) == p * q + len(points)
    for point, spare in zip(points, grid.spare_weights(p, q), strict=True):
        for x, weights in zip(point, spare, strict=True):
            count = len(weights)
            mixed = np.array(weights) @ [values(node, count) for node in grid.NODES[count]]
            pairs = list(zip(mixed.tolist(), values(x, count).tolist(), strict=True))
            assert len({Fraction(got, wanted) for got, wanted in pairs if wanted} - {0}) == 1
            assert not any(got for got, wanted in pairs if not wanted)


@pytest.mark.parametrize(("p", "q"), SHAPES)
def test_every_set_of_pq_replies_gives_the_exact_product(p, q):
    """Codes with fewer spares, or one prime, have only some of these sets."""
    code, a, b = whole_code(p, q), blocks_of(p, 3, 60_000, 1), blocks_of(q, 2, 60_000, 2)
    replies, wanted = replies_of(code, a, b), [matrices.product(x, y) for x in a for y in b]
    for survivors in itertools.combinations(range(code.points), p * q):
        for lost in set(range(p * q)) - set(survivors):
            assert np.array_equal(decoded(code, replies, survivors, lost), wanted[lost]), survivors


@pytest.mark.parametrize(("p", "q"), SHAPES)
@pytest.mark.parametrize("codings", [(CENTRED, CENTRED), (HETEROZYGOUS, CALLED), (DOSAGE, CENTRED)])
def test_other_genotype_codings_decode(p, q, codings):
    code, a, b = whole_code(p, q), blocks_of(p, 40, 3001, 3), blocks_of(q, 70, 3001, 4)
    replies = replies_of(code, a, b, codings)
    lost = random.Random(0).sample(range(p * q), min(p * q, code.points - p * q))
    survivors = sorted(set(range(code.points)) - set(lost))[: p * q]
    for point in lost:
        left, right = np.array(codings[0])[a[point // q]], np.array(codings[1])[b[point % q]]
        assert np.array_equal(decoded(code, replies, survivors, point, -2 * 3001), left @ right.T)


def test_a_spare_whose_sums_pass_32_bits_is_exact():
    code, markers = whole_code(4, 5), 300_003
    a, b = (
        np.array([np.full((2, markers), 2 * (weight > 0), np.int8) for weight in side])
        for side in grid.weights(4, 5, code.points - 1)
    )
    sides = (sum(2 * weight for weight in side if weight > 0) for side in grid.weights(4, 5, code.points - 1))
    entry = markers * math.prod(sides)
    assert entry > 1 << 32
    for prime, replies in replies_of(code, a, b).items():
        assert (replies[-1] == entry % prime).all()


def test_any_grid_works_without_spares():
    code, a, b = Code("grid", 7, 6, 42, (251, 241)), blocks_of(7, 2, 99, 5), blocks_of(6, 3, 99, 6)
    replies = replies_of(code, a, b)
    assert np.array_equal(decoded(code, replies, range(42), 3 * 6 + 4), matrices.product(a[3], b[4]))


@pytest.mark.parametrize(
    ("p", "points", "primes"), [(2, 9, grid.PRIMES), (2, 6, (251,)), (5, 26, grid.PRIMES)]
)
def test_a_grid_code_that_is_not_proven_is_refused(p, points, primes):
    with pytest.raises(ValueError, match="proven"):
        Code("grid", p, p, points, primes)
