"""Freivalds' test of a product in which each marker has a term for each pair of genotypes.

If Cᵢⱼ = Σₘ terms[m, Aᵢₘ, Bⱼₘ], then C is a sum of nine ordinary products, one for each pair of genotypes. So
sᵀ·C·r = Σₘ Σₐ Σᵦ terms[m, a, b] · (sᵀ·[A = a])ₘ · (rᵀ·[B = b])ₘ, and freivalds.py's bound holds as it is.

The check does not trust the product's terms. It works them out from the counts, by docs/grm.md's definition.
"""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.check import library
from kinmul.check.freivalds import TRIALS, Sketch

_SLAB = 4096  # markers whose terms are worked out at a time, so that only the result is large


class Given(NamedTuple):
    """What the user has said of each marker. The weights are as the job has scaled them."""

    frequencies: NDArray[np.float64] | None = None
    weights: NDArray[np.float64] | None = None
    lifted: bool = False  # each term that is needed has 2⁻²⁷ added


NOTHING = Given()


def _alleles(counts: bytes, given: Given) -> tuple[NDArray[np.float64], ...]:
    """Returns each marker's copies of the counted allele and of the other, and the samples that have them."""
    if given.frequencies is not None:
        return given.frequencies * 2, 2 - given.frequencies * 2, np.ones(len(given.frequencies))
    none, one, two, _ = np.frombuffer(counts, "<i4").reshape(-1, 4).T
    counted, other = 2.0 * two + one, 2.0 * none + one
    return counted, other, (counted + other) / 2


def variances(counts: bytes, given: Given) -> NDArray[np.float64]:
    """Each marker's 2p(1 − p), or 0 if it has no frequency."""
    counted, other, samples = _alleles(counts, given)
    return np.asarray(counted * other / 2 / np.square(samples.clip(1)))


def mean_variance(counts: bytes, given: Given = NOTHING, among: NDArray[np.bool_] | None = None) -> float:
    """Over those of these markers that have a frequency. `counts` has four int32 each."""

    def parts(power: int) -> Iterator[float]:
        for at in range(0, len(counts) // 16, _SLAB):
            span = slice(at, at + _SLAB)
            frequencies, weights = (None if each is None else each[span] for each in given[:2])
            counted, other, samples = _alleles(counts[16 * at : 16 * span.stop], Given(frequencies))
            used = (samples > 0) if among is None else (samples > 0) & among[span]
            each = (counted[used] * other[used] / 2 / np.square(samples[used])) ** power
            yield from (each if weights is None else each * weights[used]).tolist()

    return math.fsum(parts(1)) / math.fsum(parts(0))


def that_count(
    counts: bytes, method: str, given: Given = NOTHING, *, at_mean: bool = False
) -> NDArray[np.bool_]:
    """The markers over which an entry is a mean."""
    counted, other, samples = _alleles(counts, given)
    left_out = np.zeros(len(samples), bool)
    if method == "gcta" or (method == "vanraden" and at_mean):
        left_out = (counted == 0) | (other == 0) if method == "gcta" else samples == 0
    return np.asarray(~left_out)


def rounded(
    counts: bytes,
    method: str,
    fraction_bits: int,
    variance: float | None = None,
    given: Given = NOTHING,
    *,
    haploid: bool = False,
) -> Iterator[tuple[slice, NDArray[np.int64]]]:
    """The rounded terms of a few markers at a time, as (3, 3, markers).

    If `counts` are those of only some markers, VanRaden's method needs the `mean_variance` of all.
    """
    counted, other, samples = _alleles(counts, given)
    divisor = counted * other / 2
    if method == "vanraden":
        squares = np.square(samples[samples > 0])
        divisor[samples > 0] = squares * (variance or mean_variance(counts, given))
    elif method not in ("gcta", "plink2"):
        raise ValueError(f"the check does not know the method {method!r}")
    if haploid:
        divisor *= 2
    if method != "vanraden" or given.frequencies is None:
        divisor[(counted == 0) | (other == 0)] = np.inf
    for at in range(0, len(divisor), _SLAB):
        span = slice(at, at + _SLAB)
        deviations = np.array([-counted[span], samples[span] - counted[span], other[span]])
        terms = deviations[:, None] * deviations / divisor[span]
        weights = np.ones(terms.shape[2]) if given.weights is None else given.weights[span]
        terms = terms * weights + 2.0**-27 * given.lifted * (np.isfinite(divisor[span]) & (weights > 0))
        yield span, np.rint(np.ldexp(terms, fraction_bits)).astype(np.int64)


def of_relationship(
    counts: bytes,
    method: str,
    fraction_bits: int,
    digit: Callable[[NDArray[np.int64]], NDArray[np.int64]],
    variance: float | None = None,
    given: Given = NOTHING,
    *,
    haploid: bool = False,
) -> NDArray[np.int32]:
    """One digit of the rounded terms, as (3, 3, markers)."""
    found = np.empty((3, 3, len(counts) // 16), np.int32)
    for span, whole in rounded(counts, method, fraction_bits, variance, given, haploid=haploid):
        found[:, :, span] = _narrow(digit(whole))
    return found


def of_each_call(values: NDArray[np.integer] | NDArray[np.bool_]) -> NDArray[np.int32]:
    """The terms, as (3, 3, markers), by which a marker adds its value whenever both samples have a call."""
    return np.broadcast_to(_narrow(values), (3, 3, len(values)))


def _narrow(terms: NDArray[np.integer] | NDArray[np.bool_]) -> NDArray[np.int32]:
    if not np.array_equal(narrow := terms.astype(np.int32), terms):
        raise ValueError("terms of over 32 bits could overflow the check")
    return narrow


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


def expected_among(
    left: Sketch, right: Sketch, terms: NDArray[np.int32], among: NDArray[np.bool_]
) -> list[int]:
    """Returns what `expected` gives over these markers alone."""
    if not among.any():
        return [0] * TRIALS
    first, end = int(among.argmax()) // 4, -(-(len(among) - int(among[::-1].argmax())) // 4)  # packed bytes
    left, right = (
        Sketch(each.weights, each.sums.reshape(TRIALS, 12, -1)[:, :, first:end]) for each in (left, right)
    )
    return expected(left, right, terms[:, :, 4 * first : 4 * end] * among[4 * first : 4 * end])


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
