"""Products with the standardised genotypes Z, whose entries are (g − 2p) / √(2p(1 − p)).

A missing call stands for 0, and so does a marker with one allele. Z is never formed: the workers multiply the
raw genotypes and the missing calls exactly, and the means and weights go into the thin matrix.

**Rounding.** Each column is scaled so that it just fits 24 bits, and is rounded to the nearest integers. If a
few entries dwarf the rest, so that this would err by over `MOST_ERROR` of the column's length, then what it
leaves is multiplied too, as one more column.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps.interface import Genotypes, Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Plane, Step, Thin, scale_for

MOST_ERROR = 2.0**-19  # as the root of a mean square
_UNIT_ERROR = math.sqrt(1 / 12)  # of rounding to an integer


def planes_of(has_missing: bool) -> tuple[Plane, ...]:
    return ("dosage", "missing") if has_missing else ("dosage",)


def folded(frequencies: Matrix) -> Vectors:
    """A frequency p over a half becomes −(1 − p), or float32 would lose a rare other allele's digits."""
    return np.where(frequencies > 0.5, -(1 - frequencies), frequencies + 0.0).astype(np.float32)


def unfolded(frequencies: Vectors) -> Matrix:
    return frequencies.astype(np.float64) + np.signbit(frequencies)


def frequencies(genotypes: Genotypes, chosen: NDArray[np.bool_]) -> Steps[Vectors]:
    """Of the counted allele among the calls of these samples, and 0 where they have none. They are folded."""
    sums = yield Step("samples", planes_of(genotypes.has_missing), chosen.astype(np.int32)[None, None])
    calls = chosen.sum() - sums[1:, 0].sum(axis=0)
    return folded(sums[0, 0] / np.maximum(2 * calls, 1))


def call_rates(genotypes: Genotypes) -> Steps[Matrix]:
    """The share of the markers at which each sample has a call."""
    if not genotypes.has_missing:
        return np.ones(genotypes.samples)
    ones = np.zeros((2, 1, genotypes.markers), np.int32)
    ones[1] = 1
    sums = yield Step("markers", planes_of(has_missing=True), ones)
    return np.asarray((genotypes.markers - sums[0, 0]) / genotypes.markers)


class Standardised:
    def __init__(self, genotypes: Genotypes, frequencies: Vectors) -> None:
        """The frequencies are `folded`."""
        self._genotypes, self._planes = genotypes, planes_of(genotypes.has_missing)
        self._means = 2 * unfolded(frequencies)
        self._parts_of_means = 2 * np.stack([frequencies, np.signbit(frequencies)], dtype=np.float32)
        variances = self._means * (1 - self._means / 2)
        self._weights = np.divide(1, np.sqrt(variances), np.zeros_like(variances), where=variances > 0)
        self._spread = math.sqrt(dense.total(variances))

    def times(self, by_marker: Vectors) -> Steps[Matrix]:
        """Z·x for each row x."""
        limbs, row = _Limbs(len(self._planes), *by_marker.shape), np.empty(by_marker.shape[1])
        for column, length in enumerate(_lengths(by_marker)):
            row[:] = by_marker[column]
            row *= self._weights
            # A mean is up to 2, and its product with an entry must fit too.
            for scale, rounded in _rounded(row, 2, length / (self._spread or 1)):
                place = limbs.add(column, scale)
                place[0] = rounded
                if len(place) > 1:
                    place[1] = np.rint(np.multiply(rounded, self._means, rounded), rounded)
        thin = limbs.thin
        centres = dense.total(dense.inner(thin[0].astype(np.float32), self._parts_of_means).T)
        [sums] = yield Step("markers", self._planes, thin)
        products = np.zeros((len(by_marker), self._genotypes.samples))
        for (column, scale), own, centre in zip(limbs.scales, sums, centres, strict=True):
            products[column] += (own - centre) * (1 / scale)
        return products

    def transposed_times(self, by_sample: Vectors) -> Steps[Vectors]:
        """Zᵀ·y for each row y."""
        limbs, samples = _Limbs(1, *by_sample.shape), by_sample.shape[1]
        for column, (row, length) in enumerate(zip(by_sample, _lengths(by_sample), strict=True)):
            for scale, rounded in _rounded(row.astype(np.float64), 1, length / math.sqrt(samples)):
                limbs.add(column, scale)[0] = rounded
        sums = yield Step("samples", self._planes, limbs.thin)
        products = np.zeros((len(by_sample), self._genotypes.markers), np.float32)
        for nth, (column, scale) in enumerate(limbs.scales):
            everybody = limbs.thin[0, nth].sum(dtype=np.int64)
            centred = (everybody - sums[1, nth] if len(sums) > 1 else everybody) * self._means
            np.subtract(sums[0, nth], centred, centred)
            centred *= self._weights
            centred *= 1 / scale
            products[column] += centred.astype(np.float32)
        return products

    def squares(self) -> Steps[Matrix]:
        """The sum of the squares of each sample's row of Z."""
        none, one, two = (np.square((copies - self._means) * self._weights) for copies in range(3))
        terms = np.stack([(two - none) / 2, -none, one - (none + two) / 2])
        planes: tuple[Plane, ...] = ("dosage", "missing", "heterozygous")
        limbs = list(_rounded(terms, 1, 0))  # always two, since the terms of a rare allele cancel
        [sums] = yield Step("markers", planes, np.stack([each for _, each in limbs], axis=1).astype(np.int32))
        return dense.total(sums / np.array([[scale] for scale, _ in limbs])) + dense.total(none)


class _Limbs:
    """A thin matrix that is filled a column at a time. It may get up to twice as many as are expected."""

    def __init__(self, planes: int, expected: int, length: int) -> None:
        self.scales: list[tuple[int, float]] = []  # the real column that each stands for, and its scale
        self._room = np.empty((planes, expected, length), np.int32)

    @property
    def thin(self) -> Thin:
        return self._room[:, : len(self.scales)]

    def add(self, column: int, scale: float) -> Thin:
        """Where to write it, in each plane."""
        if len(self.scales) == self._room.shape[1]:
            self._room = np.concatenate([self._room, self._room], axis=1)
        self.scales.append((column, scale))
        return self._room[:, len(self.scales) - 1]


def _lengths(rows: Vectors) -> Matrix:
    blocks = (rows[top : top + 4] for top in range(0, len(rows), 4))
    squares: Matrix = np.concatenate([dense.inner(block, block).diagonal() for block in blocks])
    return np.sqrt(squares)


def _rounded(column: Matrix, headroom: int, typical: float) -> Iterator[tuple[float, Matrix]]:
    """One or two columns of integers, each with its scale. `typical` is the size of an entry that matters."""
    scale = scale_for(headroom * max(column.max(), -column.min()))
    scaled = np.multiply(column, scale, column)
    if _UNIT_ERROR / scale <= MOST_ERROR * typical:
        yield scale, np.rint(scaled, scaled)
        return
    rest, finer = scaled - np.rint(scaled), scale_for(headroom / 2)
    yield scale, np.rint(scaled, scaled)
    yield scale * finer, np.rint(rest * finer)
