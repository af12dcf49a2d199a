"""The arithmetic of `kinmul verify` for principal components: the textbook formulas, in floating point.

It shares no code with the product or with the workers' check, and nothing here is rounded to integers.
"""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

SEARCH_PASSES, _SEARCH_WIDTH = 8, 32
_NO_CALL, _SLAB = 3, 2048


def codes_of(packed: NDArray[np.uint8], markers: int) -> NDArray[np.uint8]:
    every_byte = np.array([[byte // 4**place % 4 for place in range(4)] for byte in range(256)], np.uint8)
    return every_byte.view("<u4")[:, 0].take(packed).view(np.uint8)[:, :markers]


def totals(codes: NDArray[np.uint8]) -> NDArray[np.int64]:
    """For each marker, the number of these samples that are called, and of their copies of the allele."""
    called = codes != _NO_CALL
    return np.stack([called.sum(axis=0, dtype=np.int64), (codes * called).sum(axis=0, dtype=np.int64)])


def calls(codes: NDArray[np.uint8]) -> NDArray[np.int64]:
    return np.asarray(np.count_nonzero(codes != _NO_CALL, axis=1))


def standardised(codes: NDArray[np.uint8], frequencies: Floats) -> Floats:
    variances = 2 * frequencies * (1 - frequencies)
    z = codes - 2 * frequencies
    z *= 1 / np.sqrt(np.where(variances > 0, variances, np.inf))
    z[codes == _NO_CALL] = 0
    return z


def pairs_shortfall(bands: Sequence[NDArray[np.uint8]], frequencies: Floats) -> Floats:
    """What each pair gains if its sum is divided by its own number of markers.

    That is instead of by all markers times both call rates. The pairs are those within one band of packed
    rows, or between two.
    """
    shape, own = (len(bands[0]), len(bands[-1])), [np.zeros(len(band)) for band in bands]
    sums, shared = np.zeros(shape), np.zeros(shape, np.float32)
    for first in range(0, len(frequencies), _SLAB):
        some = frequencies[first : first + _SLAB]
        codes = [codes_of(band[:, first // 4 : (first + _SLAB) // 4], len(some)) for band in bands]
        z = [standardised(each, some) for each in codes]
        called = [(each != _NO_CALL).astype(np.float32) for each in codes]
        sums += z[0] @ z[-1].T
        shared += called[0] @ called[-1].T
        own = [count + each.sum(axis=1) for count, each in zip(own, called, strict=True)]
    return np.asarray(sums / np.maximum(shared, 1) - sums / np.outer(own[0], own[-1] / len(frequencies)))


def largest_beside(known: Floats, multiply: Callable[[Floats], Floats]) -> float:
    """A lower bound on the largest eigenvalue whose vector is at right angles to the known ones' columns.

    It comes from a few passes of a block Krylov search, so it is within a few percent of that eigenvalue.
    """
    (size, count), images = known.shape, list[Floats]()
    basis, block = known, np.random.default_rng().standard_normal((size, _SEARCH_WIDTH))
    while len(images) < SEARCH_PASSES and basis.shape[1] < size:
        block = np.linalg.qr(np.hstack([basis, block]))[0][:, basis.shape[1] :]
        basis = np.hstack([basis, block])
        images.append(block := multiply(block))
    return float(np.linalg.eigvalsh(basis[:, count:].T @ np.hstack(images))[-1])
