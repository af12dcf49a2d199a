"""The arithmetic of `kinmul verify` for principal components: the textbook formulas, in floating point.

It shares no code with the product or with the workers' check, and nothing here is rounded to integers.
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

SEARCHES = 20  # for an omitted component. Each finds it at least half of the time
_LEAST_SHORTFALL = 5e-5  # so that a search ends although it finds an eigenvalue just under its limit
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


def sums_over_calls(codes: NDArray[np.uint8], by_marker: Floats) -> Floats:
    return np.asarray((codes != _NO_CALL) @ by_marker)


def standardised(codes: NDArray[np.uint8], frequencies: Floats) -> Floats:
    variances = 2 * frequencies * (1 - frequencies)
    z = codes - 2 * frequencies
    z *= 1 / np.sqrt(np.where(variances > 0, variances, np.inf))
    z[codes == _NO_CALL] = 0
    return z


def corner_weights(vectors: Floats) -> Floats:
    """Each column has the weights with which a regression on these components predicts an extreme sample."""
    basis, corners = np.linalg.qr(np.column_stack([np.ones(len(vectors)), vectors]))[0], list[int]()
    for _ in basis.T:
        found = np.linalg.qr(basis[corners].T)[0]
        corners.append(int(np.square(basis - basis @ found @ found.T).sum(axis=1).argmax()))
    return np.asarray(basis @ basis[corners].T)


def share_a_marker(left: NDArray[np.uint8], right: NDArray[np.uint8], markers: int) -> NDArray[np.bool_]:
    """Says for each pair of these packed rows whether some marker is called in both."""
    found = np.zeros((len(left), len(right)), bool)
    for first in range(0, markers, _SLAB):
        slabs = (side[:, first // 4 : (first + _SLAB) // 4] for side in (left, right))
        a, b = ((codes_of(each, markers - first) != _NO_CALL).astype(np.float32) for each in slabs)
        found |= a @ b.T > 0
        if found.all():
            break
    return found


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


def largest_beside(
    known: Floats, multiply: Callable[[Floats], Floats], limit: float
) -> Iterator[tuple[float, float]]:
    """Lower bounds on the largest eigenvalue whose vector is at right angles to the known ones' columns.

    It yields one for each pass, with the number of passes that it expects to need. If that eigenvalue exceeds
    `limit`, so does the last bound, but for a chance of 2^-SEARCHES. For Kuczyński and Woźniakowski (1992)
    show that k passes of Lanczos's method fall short by a share ε of the spectrum's width with a probability
    under 1.648·√n·exp(−(2k − 1)·√ε). The width is measured from 0, or from the lowest value found below it.
    """
    known = np.linalg.qr(known)[0]

    def beside(vectors: Floats) -> tuple[Floats, Floats]:
        for _ in range(2):
            vectors = vectors - known @ (known.T @ vectors)
        lengths = np.linalg.norm(vectors, axis=0)
        return vectors / np.where(lengths > 0, lengths, 1), lengths

    current, _ = beside(np.random.default_rng().standard_normal((len(known), SEARCHES)))
    earlier, diagonal, below = np.zeros_like(current), [], [np.zeros(SEARCHES)]
    while True:
        images = multiply(current) - below[-1] * earlier
        diagonal.append((images * current).sum(axis=0))
        lowest, largest = _extremes(np.array(diagonal).T, np.array(below).T[:, 1:])
        if largest >= limit:
            yield largest, len(diagonal)
            return
        shortfall = max((limit - largest) / (limit - min(lowest, 0)), _LEAST_SHORTFALL)
        needed = (np.log(2 * 1.648 * np.sqrt(len(known))) / np.sqrt(shortfall) + 1) / 2
        yield largest, needed
        if len(diagonal) >= needed:
            return
        earlier, (current, lengths) = current, beside(images - diagonal[-1] * current)
        below.append(lengths)


def _extremes(diagonals: Floats, below: Floats) -> tuple[float, float]:
    """The least and the largest eigenvalue of any of these symmetric, tridiagonal matrices."""
    at, matrices = np.arange(size := diagonals.shape[1]), np.zeros((len(diagonals), size, size))
    matrices[:, at, at], matrices[:, at[1:], at[:-1]] = diagonals, below
    values = np.linalg.eigvalsh(matrices)
    return float(values.min()), float(values.max())
