"""The rounding of a relationship matrix's terms, against exact fractions."""

import math
from fractions import Fraction
from functools import partial

import numpy as np
import pytest

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.terms import LARGEST_SUM, MOST_ERROR, choose_rounding, pack_counts
from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding import encode, grid
from kinmul.arithmetic.coding.code import Code
from kinmul.check import terms as check
from kinmul.data.packing import pack
from kinmul.errors import Refused

METHODS = "gcta", "vanraden"


def counts_of(samples, markers, rarest):
    """Of a cohort with missing calls, singletons, markers with one allele and one marker without a call."""
    rng = np.random.default_rng(markers)
    p = rarest * (0.5 / rarest) ** rng.random(markers)
    p = np.where(rng.random(markers) < 0.2, 1 - p, p)
    shares = 0.98 * np.column_stack([(1 - p) ** 2, 2 * p * (1 - p), p**2])
    counts = rng.multinomial(samples, np.column_stack([shares, np.full(markers, 0.02)]))
    counts[:5] = [
        (samples, 0, 0, 0),
        (0, 0, samples - 1, 1),
        (0, 0, 0, samples),
        (samples - 1, 1, 0, 0),
        (1, 0, samples - 1, 0),
    ]
    return counts


def exact_terms(counts, method):
    frequencies = [
        Fraction(one + 2 * two, 2 * (none + one + two) or 1) for none, one, two, _ in counts.tolist()
    ]
    variances = [2 * p * (1 - p) for p in frequencies]
    mean = sum(variances) / int(np.count_nonzero(counts[:, :3].sum(axis=1)))
    return lambda m, a, b: (
        variances[m]
        and (a - 2 * frequencies[m]) * (b - 2 * frequencies[m]) / (variances[m] if method == "gcta" else mean)
    )


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize(("samples", "markers"), [(60, 40), (200_000, 3000), (10_000, 60_000)])
def test_every_entry_is_within_the_declared_error_however_few_markers_a_pair_shares(samples, markers, method):
    counts = counts_of(samples, markers, 0.01 if markers == 60_000 else 1 / samples)
    terms = GrmReducer(method=method).terms(counts)
    rounding, exact = choose_rounding(terms, ""), exact_terms(counts, method)
    rng = np.random.default_rng(0)
    codes = np.full((12, markers), 3, np.uint8)
    for row, called in enumerate((0, 4, 5, 6, 7, 10, 20, 40, 40, 400, 400, 1000)):
        codes[row, :called] = rng.integers(0, 3, min(called, markers))
    codes[1, :3] = 3  # so that it shares only a singleton with the others
    shared = (codes[:, None] < 3) & (codes < 3)
    sums = [kernel.sum_terms([pack(codes)], [[pack(codes)]], [limb]) for limb in rounding.limbs(terms)]
    got = rounding.mean(sums, shared.sum(axis=2, dtype=np.int32))
    assert rounding.error < MOST_ERROR and np.isnan(got[0]).all()
    for i, j in zip(*np.nonzero(np.tril(shared.any(axis=2))), strict=True):
        each = [exact(m, int(codes[i, m]), int(codes[j, m])) for m in np.flatnonzero(shared[i, j])]
        # Fractions with thousands of different denominators are slow to add, and 2⁻⁸⁰ is close enough.
        mean = Fraction(sum(round(term * 2**80) for term in each), len(each) * 2**80)
        assert abs(Fraction(got[i, j]) - mean) <= rounding.error


@pytest.mark.parametrize(
    ("samples", "markers", "rarest", "limbs"),
    [(20, 60_000, 0.02, 1), (10_000, 60_000, 0.02, 2), (200_000, 60_000, 1e-5, 2), (10**6, 10**6, 0.01, 2)],
)
def test_rare_or_many_markers_take_more_limbs_and_no_sum_can_overflow(samples, markers, rarest, limbs):
    terms = GrmReducer().terms(counts_of(samples, markers, rarest))
    rounding = choose_rounding(terms, "")
    assert len(rounding.bounds) == limbs and max(rounding.bounds) <= LARGEST_SUM
    assert 2 * LARGEST_SUM < math.prod(grid.PRIMES) < 1 << 62
    total = sum(
        limb.astype(np.int64) << at * rounding.limb_bits for at, limb in enumerate(rounding.limbs(terms))
    )
    assert np.array_equal(total, np.rint(terms * 2.0**rounding.fraction_bits))
    for limb, bound in zip(rounding.limbs(terms), rounding.bounds, strict=True):
        assert max(limb.max(axis=(1, 2)).sum(), -limb.min(axis=(1, 2)).sum()) <= bound


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("samples", [7, 10_000, 1_000_000])
def test_the_check_comes_to_the_same_limbs_by_itself(samples, method):
    counts = counts_of(samples, 20_000, 1 / samples)
    rounding = choose_rounding(terms := GrmReducer(method=method).terms(counts), "")
    digit = partial(check.digit, places=len(rounding.bounds), bits=rounding.limb_bits)
    digits = [
        check.of_relationship(
            pack_counts(counts), method, rounding.fraction_bits, partial(digit, place=place)
        )
        for place in range(len(rounding.bounds))
    ]
    assert np.array_equal(np.moveaxis(digits, 3, 1), rounding.limbs(terms))


def test_weights_that_cannot_be_rounded_finely_enough_are_refused():
    with pytest.raises(Refused, match="--maf"):
        choose_rounding(GrmReducer().terms(counts_of(50_000_000, 100, 0.1)), "")
    with pytest.raises(Refused, match="two alleles"):
        GrmReducer().terms(np.array([(5, 0, 0, 0), (0, 0, 4, 1)]))


@pytest.mark.parametrize("largest", [(1 << 31) // 1001, (1 << 31) - 1])
@pytest.mark.parametrize(
    "code", [Code("grid", 3, 3, 12, grid.PRIMES), Code("monomial", 2, 5, 12, grid.PRIMES)]
)
def test_a_spare_does_not_overflow_on_the_largest_terms(code, largest):
    rng = np.random.default_rng(0)
    blocks = rng.integers(0, 4, (2, 5, 6, 1001))
    blocks[:, :, 0] = 2
    terms = np.full((1001, 4, 4), largest, np.int32)
    terms[:, 0], terms[:, 3], terms[:, :, 3] = -largest, 0, 0
    products = terms[np.arange(1001), blocks[0][:, None, :, None], blocks[1][None, :, None]].sum(axis=-1)
    got = encode.terms_reply(
        code, 11, lambda side, block: [pack(blocks[side, block])], terms[:, :3, :3], code.primes
    )
    for residues, prime in zip(got, code.primes, strict=True):
        u, v = code.vectors(11, prime)
        wanted = np.einsum("i,j,ijrc->rc", u, v, products[: code.p, : code.q] % prime) % prime
        assert np.array_equal(residues, wanted)
