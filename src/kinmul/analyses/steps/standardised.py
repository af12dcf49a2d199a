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
from kinmul.arithmetic.thin import dense, scaling
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Plane, Step, Thin, scale_for

MOST_ERROR = 2.0**-19  # as the root of a mean square
ABOVE_NOISE = 1.25  # times `largest_by_chance`, from which an eigenvalue stands out. Linkage raises the noise
_UNIT_ERROR = math.sqrt(1 / 12)  # of rounding to an integer


def planes_of(has_missing: bool) -> tuple[Plane, ...]:
    return ("dosage", "missing") if has_missing else ("dosage",)


def largest_by_chance(samples: int, markers: float) -> float:
    """Marchenko and Pastur's largest eigenvalue of the relationship matrix of strangers."""
    return (root := 1 + math.sqrt(samples / markers)) * root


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
    def __init__(self, genotypes: Genotypes, frequencies: Vectors, *, fine: bool = False) -> None:
        """The frequencies are `folded`. If it is `fine`, what rounding leaves is always multiplied too."""
        self.frequencies, self.fine = frequencies, fine
        self._genotypes, self._planes = genotypes, planes_of(genotypes.has_missing)
        self._means = 2 * unfolded(frequencies)
        self._parts_of_means = 2 * np.stack([frequencies, np.signbit(frequencies)], dtype=np.float32)
        variances = self._means * (1 - self._means / 2)
        self.weights = np.divide(1, np.sqrt(variances), np.zeros_like(variances), where=variances > 0)
        self._spread = math.sqrt(dense.total(variances))

    def values(self) -> Matrix:
        """(markers, 3): what 0, 1 and 2 copies stand for."""
        return np.asarray((np.arange(3) - self._means[:, None]) * self.weights[:, None])

    def times(self, by_marker: Vectors) -> Steps[Matrix]:
        """Z·x for each row x."""
        if by_marker.shape[1] != len(self.weights):
            raise ValueError(f"rows of {by_marker.shape[1]} numbers do not suit {len(self.weights)} markers")
        limbs = _Limbs(len(self._planes), *by_marker.shape)
        for column, (row, length) in enumerate(zip(by_marker, _lengths(by_marker), strict=True)):
            if self.fine:
                both = np.stack([weighted := row * self.weights, weighted * self._means])
                for scale, rounded in twice_rounded(both[: len(self._planes)], 1):
                    limbs.add(column, scale)[:] = rounded
            else:
                self._round(limbs, column, row, self.weights, length / (self._spread or 1))
        thin = limbs.thin
        centres = dense.total(dense.inner(thin[0].astype(np.float32), self._parts_of_means).T)
        [sums] = yield Step("markers", self._planes, thin)
        products, earlier = np.empty((len(by_marker), self._genotypes.samples)), None
        for (column, scale), own, centre in zip(limbs.scales, sums, centres, strict=True):
            if column == earlier:
                products[column] += (own - centre) * (1 / scale)
            else:
                out, earlier = products[column], column
                np.multiply(np.subtract(own, centre, out), 1 / scale, out)
        return products

    def transposed_times(self, by_sample: Vectors) -> Steps[Vectors]:
        """Zᵀ·y for each row y."""
        limbs, samples = _Limbs(1, *by_sample.shape), by_sample.shape[1]
        for column, (row, length) in enumerate(zip(by_sample, _lengths(by_sample), strict=True)):
            self._round(limbs, column, row, None, 0 if self.fine else length / math.sqrt(samples))
        sums = yield Step("samples", self._planes, limbs.thin)
        products = np.zeros((len(by_sample), self._genotypes.markers), np.float32)
        for nth, (column, scale) in enumerate(limbs.scales):
            total = int(limbs.thin[0, nth].sum(dtype=np.int64))
            scaling.add_centred(sums[:, nth], total, self._means, self.weights, 1 / scale, products[column])
        return products

    def squares(self) -> Steps[Matrix]:
        """The sum of the squares of each sample's row of Z."""
        none, one, two = np.square(self.values()).T
        terms = np.stack([(two - none) / 2, -none, one - (none + two) / 2])
        planes: tuple[Plane, ...] = (*self._planes, "heterozygous")
        limbs = list(twice_rounded(terms, 1))  # since the terms of a rare allele cancel
        thin = np.stack([each for _, each in limbs], axis=1).astype(np.int32)
        [sums] = yield Step("markers", planes, thin if self._genotypes.has_missing else thin[[0, 2]])
        return dense.total(sums / np.array([[scale] for scale, _ in limbs])) + dense.total(none)

    def _round(
        self, limbs: "_Limbs", column: int, row: Vectors, weights: Matrix | None, typical: float
    ) -> None:
        """Adds one or two columns of integers. `typical` is the size of an entry that matters."""
        headroom = (
            1 if weights is None else 2
        )  # a marker's entry times its mean, which is up to 2, must fit too
        scale = scale_for(headroom * scaling.largest(row, weights))
        if _UNIT_ERROR / scale <= MOST_ERROR * typical:
            scaling.round_row(row, weights, scale, limbs.add(column, scale), self._means)
            return
        for scale, rounded in twice_rounded(scaling.weighted(row, weights), headroom):
            place = limbs.add(column, scale)
            place[0] = rounded
            if len(place) > 1:
                place[1] = np.rint(rounded * self._means)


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


def twice_rounded(column: Matrix, headroom: int) -> Iterator[tuple[float, Matrix]]:
    """A column of integers and another of what that leaves, each with its scale."""
    scale = scale_for(headroom * max(column.max(), -column.min()))
    scaled = np.multiply(column, scale, column)
    rest, finer = scaled - np.rint(scaled), scale_for(headroom / 2)
    yield scale, np.rint(scaled, scaled)
    yield scale * finer, np.rint(rest * finer)
