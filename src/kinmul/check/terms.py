"""Freivalds' test of a product in which each marker has a term for each pair of genotypes.

If Cᵢⱼ = Σₘ terms[m, Aᵢₘ, Bⱼₘ], then C is a sum of nine ordinary products, one for each pair of genotypes. So
sᵀ·C·r = Σₘ Σₐ Σᵦ terms[m, a, b] · (sᵀ·[A = a])ₘ · (rᵀ·[B = b])ₘ, and freivalds.py's bound holds as it is.

The check does not trust the product's terms. It works them out from the counts, by docs/grm.md's definition.
"""

import math
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from kinmul.check import library
from kinmul.check.freivalds import TRIALS, Sketch

_SLAB = 4096  # markers whose terms are worked out at a time, so that only the result is large


def mean_variance(counts: bytes) -> float:
    """Over the markers that have a call. `counts` has four int32 each."""
    table = np.frombuffer(counts, "<i4").reshape(-1, 4)
    has_call = np.asarray(table[:, :3].any(axis=1))

    def variances() -> Iterator[float]:
        for at in range(0, len(table), _SLAB):
            none, one, two, _ = table[at : at + _SLAB][has_call[at : at + _SLAB]].T
            counted, other = 2.0 * two + one, 2.0 * none + one
            yield from (counted * other / 2 / np.square((counted + other) / 2)).tolist()

    return math.fsum(variances()) / int(has_call.sum())


def rounded(
    counts: bytes, method: str, fraction_bits: int, variance: float | None = None, *, haploid: bool = False
) -> Iterator[tuple[slice, NDArray[np.int64]]]:
    """The rounded terms of a few markers at a time, as (3, 3, markers).

    If `counts` are those of only some markers, VanRaden's method needs the `mean_variance` of all.
    """
    none, one, two, _ = np.frombuffer(counts, "<i4").reshape(-1, 4).T
    counted, other = 2.0 * two + one, 2.0 * none + one
    samples, divisor = (counted + other) / 2, counted * other / 2
    if method == "vanraden":
        squares = np.square(samples[samples > 0])
        divisor[samples > 0] = squares * (variance or mean_variance(counts))
    elif method not in ("gcta", "plink2"):
        raise ValueError(f"the check does not know the method {method!r}")
    if haploid:
        divisor *= 2
    divisor[(counted == 0) | (other == 0)] = np.inf
    for at in range(0, len(divisor), _SLAB):
        span = slice(at, at + _SLAB)
        deviations = np.array([-counted[span], samples[span] - counted[span], other[span]])
        terms = np.ldexp(deviations[:, None] * deviations / divisor[span], fraction_bits)
        yield span, np.rint(terms).astype(np.int64)


def of_relationship(
    counts: bytes,
    method: str,
    fraction_bits: int,
    digit: Callable[[NDArray[np.int64]], NDArray[np.int64]],
    variance: float | None = None,
    *,
    haploid: bool = False,
) -> NDArray[np.int32]:
    """One digit of the rounded terms, as (3, 3, markers)."""
    found = np.empty((3, 3, len(counts) // 16), np.int32)
    for span, whole in rounded(counts, method, fraction_bits, variance, haploid=haploid):
        found[:, :, span] = digits = digit(whole)
        if not np.array_equal(found[:, :, span], digits):
            raise ValueError("terms of over 32 bits could overflow the check")
    return found


def of_marker_count(counts: bytes, method: str) -> NDArray[np.int32]:
    """The terms, as (3, 3, markers), whose sum is a pair's number of markers: 1, or 0 for one left out."""
    none, one, two, _ = np.frombuffer(counts, "<i4").reshape(-1, 4).T
    both_alleles = (one > 0) | ((none > 0) & (two > 0))
    return np.broadcast_to((both_alleles | (method != "gcta")).astype(np.int32), (3, 3, len(one)))


def digit(terms: NDArray[np.int64], *, place: int, places: int, bits: int) -> NDArray[np.int64]:
    """The digit at this place in base 2^bits, where place 0 is the lowest.

    Each digit is at least −base/2 and under base/2, except the last, which takes what is left.
    """
    half = 1 << bits - 1
    for each in range(places - 1):
        low = ((terms + half) & (2 * half - 1)) - half
        if each == place:
            return low
        terms = (terms - low) >> bits
    return terms


def expected(left: Sketch, right: Sketch, terms: NDArray[np.int32]) -> list[int]:
    """sᵀ·C·r for each trial. Each sketch is three, end to end: of where the genotype is 0, 1 and 2."""
    lefts, rights = (each.sums.reshape(TRIALS, 3, 4, -1) for each in (left, right))
    if library.path() == "numpy":
        return _expected_in_numpy(lefts, rights, terms, left.weights.shape[1])
    markers, stride = terms.shape[2], lefts.shape[3]
    if rights.shape != lefts.shape or terms.shape[:2] != (3, 3) or markers > 4 * stride:
        raise ValueError(f"terms of shape {terms.shape} do not fit sketches of {lefts.shape}, {rights.shape}")
    lefts, rights, terms = (np.ascontiguousarray(each, np.int32) for each in (lefts, rights, terms))
    totals = np.empty((TRIALS, 16), np.uint8)
    library.call("weigh_terms", lefts, rights, stride, terms, markers, totals)
    return [int.from_bytes(total.tobytes(), "little", signed=True) for total in totals]


def expected_of_wide(left: Sketch, right: Sketch, terms: NDArray[np.int64]) -> list[int]:
    """As `expected`, for terms of up to 62 bits."""
    lower = terms.astype(np.int32, order="C")
    totals = expected(left, right, lower)
    if np.array_equal(lower, terms):
        return totals
    uppers = expected(left, right, (terms - lower >> 32).astype(np.int32))
    return [(upper << 32) + total for upper, total in zip(uppers, totals, strict=True)]


def _expected_in_numpy(
    lefts: NDArray[np.integer], rights: NDArray[np.integer], terms: NDArray[np.int32], rows: int
) -> list[int]:
    # A sample has one genotype, so a marker's three sums add up to at most 255 · rows < 2³⁰. So `weighted`
    # is under 2⁶¹, its halves are under 2³¹, and so many markers cannot overflow an int64.
    step = min(2048, (1 << 32) // (255 * rows))
    totals = np.zeros(TRIALS, object)
    for position in range(4):  # in a packed byte, by which sums.py orders the markers
        ordered = terms[:, :, position::4]
        for at in range(0, ordered.shape[2], step):
            span = slice(at, min(at + step, ordered.shape[2]))
            a, b = (each[:, :, position, span].astype(np.int64) for each in (lefts, rights))
            weighted = np.einsum("abm,tbm->tam", ordered[:, :, span].astype(np.int64), b)
            for half, shift in ((weighted >> 31, 31), (weighted & ((1 << 31) - 1), 0)):
                totals += np.einsum("tam,tam->t", a, half).astype(object) << shift
    return list(totals)
