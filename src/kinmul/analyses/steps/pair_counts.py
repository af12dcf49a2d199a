"""Sums over each pair of samples, which missing calls make necessary.

plink2 divides each entry of Z·Zᵀ by the number of markers at which both samples have a call. Dividing by the
markers and both call rates is nearly the same, and is a product. The difference is not, so it takes a time
that grows with the square of the samples. For a few, each leader works it out. For more, the pool computes
the whole matrix.
"""

import itertools
import math
from functools import lru_cache, partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps.interface import Genotypes, Read, Steps
from kinmul.analyses.steps.standardised import Standardised, planes_of
from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding.encode import raw_product
from kinmul.arithmetic.kernel.operand import CALLED, Packed, Rows
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Step, scale_for

MOST_SAMPLES = 5_000  # that a leader counts itself: 10 core-seconds at 60,000 markers
_UNITS = 2.0**23  # in a term of 1, as in a relationship matrix
_TILE, SLAB = 512, 1 << 16  # samples and markers at a time


def working_bytes(samples: int, markers: int) -> int:
    return 8 * samples**2 + min(markers, SLAB) * (samples // 4 + 400)


@lru_cache(2)
def terms_of(frequencies: bytes) -> NDArray[np.int64]:
    """(markers, 3, 3): what each pair of genotypes adds. The frequencies are folded, as float32."""
    folded = np.frombuffer(frequencies, "<f4")
    return _terms(Standardised(Genotypes(0, len(folded), has_missing=True), folded).values())


def sums(
    left: Rows, right: Rows, terms: NDArray[np.int64], stop: kernel.Stop | None = None
) -> NDArray[np.int64]:
    return kernel.sum_terms(left, [right], [terms], stop)


def counts(left: Rows, right: Rows, markers: int, stop: kernel.Stop | None = None) -> NDArray[np.int32]:
    return raw_product(left, right, (CALLED, CALLED), markers, stop)


def relationships(summed: NDArray[np.int64], counted: NDArray[np.int64]) -> Matrix:
    """A pair that shares no marker gets 0. New plans refuse it before, in `shared_markers.py`."""
    return np.asarray(summed / (np.maximum(counted, 1) * _UNITS))


def _terms(values: Matrix) -> NDArray[np.int64]:
    return np.asarray(np.rint(values[:, :, None] * values[:, None] * _UNITS), np.int64)


def distortion(
    genotypes: Genotypes, vector: Vectors, trains: NDArray[np.bool_], rates: Matrix
) -> Steps[float]:
    """About how far a unit eigenvector is from the exact one, if it was found without the `correction`.

    A sample's entry is too large by the ratio of its true to its estimated shared markers, as a mean over
    the other samples with their squared entries as weights. Only the spread of those ratios moves the vector.
    """
    squares, planes = np.square(vector, dtype=float), planes_of(has_missing=True)
    own_rates, weights = rates[trains], np.zeros(genotypes.samples, np.int32)
    weights[trains] = own = np.rint(squares / own_rates * scale_for((squares / own_rates).max()))
    _, [lacking] = yield Step("samples", planes, weights[None, None])
    calling = weights.sum(dtype=np.int64) - lacking  # the weight of those who have each marker
    thin, scale = np.zeros((2, 1, genotypes.markers), np.int32), scale_for(float(calling.max()))
    thin[1] = np.rint(calling * scale)
    [[lost]] = yield Step("markers", planes, thin)
    true = (thin.sum(dtype=np.int64) - lost[trains]) / (scale * genotypes.markers * own_rates) - own
    estimated = (whole := dense.total(own * own_rates)) - own * own_rates  # both without the sample itself
    excess = (true - estimated) / whole
    return math.sqrt(dense.total(squares * np.square(excess - dense.total(squares * excess))))


def correction(samples: NDArray[np.intp], values: Matrix, rates: Matrix) -> Steps[Vectors]:
    """For these samples, with these call rates. `values` has each marker's three standardised genotypes.

    A pair that shares no marker gets 0, as in `relationships`.
    """
    summed, counted = (np.zeros((len(samples), len(samples)), np.float32) for _ in range(2))
    bands = [slice(top, top + _TILE) for top in range(0, len(samples), _TILE)]
    tiles = list(itertools.combinations_with_replacement(bands, 2))

    def add(terms: NDArray[np.int64], tile: tuple[slice, slice], packed: Packed) -> None:
        left, right = ([packed[band]] for band in tile)
        summed[tile] += sums(left, right, terms)
        counted[tile] += counts(left, right, len(terms))

    for first in range(0, len(values), SLAB):
        terms = _terms(values[first : first + SLAB])
        yield Read(samples, range(first, first + len(terms)), [partial(add, terms, tile) for tile in tiles])
    for rows, columns in tiles:
        predicted = len(values) * (rates[rows, None] * rates[columns])
        summed[rows, columns] *= (
            1 / np.maximum(counted[rows, columns], 1, dtype=float) - 1 / predicted
        ) / _UNITS
        summed[columns, rows] = summed[rows, columns].T
    return summed
