"""Encode, multiply, lose some replies and decode, against plain integer multiplication."""

import math
import random

import numpy as np
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from kinmul.arithmetic.coding import encode
from kinmul.arithmetic.coding.code import Code, root_order
from kinmul.arithmetic.coding.decode import decode
from kinmul.arithmetic.coding.field import primes_below
from kinmul.arithmetic.kernel.operand import CENTRED, DOSAGE
from kinmul.data.cohorts.sources import open_source
from tests import matrices


def coded_product(code, a, b, points, coding=DOSAGE, low=0):
    packed = [open_source(each).packed(0, len(each)) for each in (a, b)]
    block_shape = -(-len(a) // code.p), -(-len(b) // code.q)

    def blocks(side, block):
        rows = packed[side][block * block_shape[side] : (block + 1) * block_shape[side]]
        return [
            part
            for part in (rows if len(rows) else 0, block_shape[side] - len(rows))
            if np.ndim(part) or part
        ]

    replies = {n: encode.reply(code, n, blocks, (coding, coding), code.primes, a.shape[1]) for n in points}
    pieces = {prime: {n: replies[n][at] for n in points} for at, prime in enumerate(code.primes)}
    tile = decode(code, pieces, low)
    assert not tile[len(a) :].any()
    assert not tile[:, len(b) :].any()
    return tile[: len(a), : len(b)]


def code_for(basis, p, q, points, bits, span):
    primes = []
    for prime in primes_below(1 << bits, least=points + 1, order=root_order(basis, p, q)):
        primes.append(prime)
        if math.prod(primes) >= span:
            return Code(basis, p, q, points, tuple(primes))
    return None


@settings(max_examples=150)
@given(
    basis=st.sampled_from(["monomial", "lagrange"]),
    p=st.integers(1, 6),
    q=st.integers(1, 6),
    spare=st.integers(0, 8),
    bits=st.sampled_from([8, 10, 14, 16, 20]),
    shape=st.tuples(st.integers(1, 40), st.integers(1, 40), st.integers(1, 700)),
    signed=st.booleans(),
    seed=st.integers(0, 2**32),
)
def test_any_pq_replies_give_the_exact_product(basis, p, q, spare, bits, shape, signed, seed):
    n, m, k = shape
    code = code_for(basis, p, q, p * q + spare, bits, 4 * k + 1)
    assume(code)
    a, b = matrices.cohort(n, k, seed), matrices.cohort(m, k, seed + 1)
    points = random.Random(seed).sample(range(code.points), p * q)
    got = coded_product(code, a, b, points, CENTRED if signed else DOSAGE, -k if signed else 0)
    assert (got == (a.astype(np.int64) - signed) @ (b.astype(np.int64) - signed).T).all()


@pytest.mark.parametrize(
    ("basis", "p", "q", "points", "bits"),
    [
        ("monomial", 16, 16, 300, 10),
        ("lagrange", 16, 16, 300, 16),
        ("lagrange", 1, 256, 300, 16),
        ("lagrange", 256, 1, 300, 16),
        ("monomial", 14, 15, 240, 8),
        ("monomial", 20, 20, 460, 10),
    ],
)
@pytest.mark.parametrize("lost", ["first", "random"])
def test_large_codes_decode_without_all_their_spares(basis, p, q, points, bits, lost):
    code = code_for(basis, p, q, points, bits, 4 * 90 + 1)
    a, b = matrices.cohort(p + 3, 90, 1), matrices.cohort(q + 5, 90, 2)
    survivors = (
        range(points - p * q, points) if lost == "first" else random.Random(3).sample(range(points), p * q)
    )
    assert (coded_product(code, a, b, survivors) == matrices.product(a, b)).all()


@pytest.mark.parametrize("basis", ["monomial", "lagrange"])
@pytest.mark.parametrize("bits", [8, 10, 14, 16, 20])
@pytest.mark.parametrize("p", [1, 2])
def test_all_twos_with_200000_markers(basis, bits, p):
    twos = np.full((5, 200_000), 2, np.int8)
    code = code_for(basis, p, 3, 3 * p + 3, bits, 800_001)
    assert (coded_product(code, twos, twos, range(3, code.points)) == 800_000).all()


def rows_whose_products_are(values):
    """Row i of the first times the second's one row is values[i]."""
    markers = max(values) // 4 + 4
    b = np.full((1, markers), 2, np.int8)
    b[0, :3] = 1
    a = np.zeros((len(values), markers), np.int8)
    for row, value in enumerate(values):
        a[row, : value % 4] = 1
        a[row, 3 : 3 + value // 4] = 2
    return a, b


@pytest.mark.parametrize("primes", [(251, 241), (251, 241, 239), (1021, 1019), (65521,), (65521, 251)])
@pytest.mark.parametrize("basis", ["monomial", "lagrange"])
def test_entries_on_both_sides_of_every_prime_and_width(primes, basis):
    edges = [
        *primes,
        *(math.prod(primes[:n]) for n in range(2, 4)),
        1 << 7,
        1 << 8,
        1 << 15,
        1 << 16,
        1 << 20,
    ]
    values = [e + d for e in edges for d in (-1, 0, 1) if e + d < min(math.prod(primes), 1 << 21)]
    a, b = rows_whose_products_are(values)
    assert list(coded_product(Code(basis, 2, 2, 7, primes), a, b, [1, 3, 5, 6])[:, 0]) == values


def test_an_entry_as_large_as_the_primes_product_is_lost_so_the_bound_matters():
    a, b = rows_whose_products_are([251 * 241 - 1, 251 * 241])
    assert list(coded_product(Code("monomial", 2, 1, 3, (251, 241)), a, b, [0, 2])[:, 0]) == [
        251 * 241 - 1,
        0,
    ]


@pytest.mark.parametrize("points", [[0, 1, 2], [0, 1, 2, 2], [0, 1, 2, 9]])
def test_the_decoder_does_not_trust_its_caller(points):
    with pytest.raises(ValueError, match="points"):
        Code("monomial", 2, 2, 6, (251,)).decoder(points, 251)
