"""What missing calls add to a relationship matrix, beyond the part of it that is a product.

plink2 divides each entry of Z·Zᵀ by the number of markers at which both samples have a call. Dividing by the
markers and both call rates is nearly the same, and is a product. The difference is not, so each leader works
it out for every pair, in a time that grows with the square of the samples.
"""

import itertools
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps.interface import Read, Steps
from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding.encode import raw_product
from kinmul.arithmetic.kernel.operand import CALLED, Packed
from kinmul.arithmetic.thin.dense import Matrix, Vectors

MOST_SAMPLES = 5_000  # beyond which plink2 itself suggests `approx`, which counts no pairs either
_UNITS = 2.0**23  # in a term of 1, as in a relationship matrix
_TILE, _SLAB = 512, 1 << 16  # samples and markers at a time


def working_bytes(samples: int, markers: int) -> int:
    return 8 * samples**2 + min(markers, _SLAB) * (samples // 4 + 400)


def correction(samples: NDArray[np.intp], values: Matrix, rates: Matrix) -> Steps[Vectors]:
    """For these samples, with these call rates. `values` has each marker's three standardised genotypes.

    A pair that shares no marker is taken to be unrelated.
    """
    sums, counts = (np.zeros((len(samples), len(samples)), np.float32) for _ in range(2))
    bands = [slice(top, top + _TILE) for top in range(0, len(samples), _TILE)]
    tiles = list(itertools.combinations_with_replacement(bands, 2))

    def add(terms: NDArray[np.int64], tile: tuple[slice, slice], packed: Packed) -> None:
        left, right = ([packed[band]] for band in tile)
        sums[tile] += kernel.sum_terms(left, [right], [terms])
        counts[tile] += raw_product(left, right, (CALLED, CALLED), len(terms))

    for first in range(0, len(values), _SLAB):
        some = values[first : first + _SLAB]
        terms = np.rint(some[:, :, None] * some[:, None] * _UNITS).astype(np.int64)
        yield Read(samples, range(first, first + len(some)), [partial(add, terms, tile) for tile in tiles])
    for rows, columns in tiles:
        predicted = len(values) * (rates[rows, None] * rates[columns])
        sums[rows, columns] *= (
            1 / np.maximum(counts[rows, columns], 1, dtype=float) - 1 / predicted
        ) / _UNITS
        sums[columns, rows] = sums[rows, columns].T
    return sums
