"""The arithmetic of `kinmul verify` for a relationship matrix: the textbook formula, in floating point.

It shares no code with the product or with the workers' check, and no method either: nothing here is rounded
to integers. Freivalds' test would be far quicker, but among rounded entries it sees only gross errors, and it
cannot tell what a sparse file leaves out. So every entry is computed again.
"""

import numpy as np
from numpy.typing import NDArray

_SLAB_BYTES = 256  # of packed rows that are turned into floats at a time
_NO_CALL = 3
_TINY = 1e-300  # so that no weight above 0 becomes 0


def totals(packed: NDArray[np.uint8], markers: int) -> NDArray[np.int64]:
    """For each marker, the number of these samples that are called, and of their copies of the allele."""
    codes = _codes(packed)[:, :markers]
    called = codes != _NO_CALL
    return np.stack([called.sum(axis=0, dtype=np.int64), (codes * called).sum(axis=0, dtype=np.int64)])


def standardisation(
    totals: NDArray[np.int64],
    method: str,
    frequencies: NDArray[np.float64] | None = None,
    weights: NDArray[np.float64] | None = None,
    *,
    haploid: bool = False,
    at_mean: bool = False,
    by_all_markers: bool = False,
) -> NDArray[np.float64]:
    """Returns four numbers for each marker: the mean to take from its genotypes, their factor, its weight if
    it counts, and what it adds to a pair's divisor. `by_all_markers` is VanRaden's formula before 0.3.1.
    """
    called, copies = totals
    frequency, other = np.array([copies, 2 * called - copies]) / np.maximum(2 * called, 1)
    is_known = called > 0
    if frequencies is not None:
        frequency, other, is_known = frequencies, 1 - frequencies, np.full(len(called), True)
    variance = (4 if haploid else 2) * frequency * other  # a haploid species' calls are 0 and 2
    weight = (
        np.ones(len(called)) if weights is None else np.where(weights > 0, weights / weights.max() + _TINY, 0)
    )
    relative = 1.0
    if method == "vanraden":
        usual = weight @ variance / (weight @ is_known or 1)
        relative = 1.0 if by_all_markers else variance / (usual or 1)
        variance = np.full_like(variance, usual)
        weight = weight * is_known if at_mean else weight
    elif method == "gcta":
        weight = weight * (variance > 0)
    factor = np.sqrt(weight / np.where(variance > 0, variance, np.inf))
    return np.stack([2 * frequency, factor, weight, weight * relative])


def relationships(
    rows: NDArray[np.uint8],
    columns: NDArray[np.uint8],
    standardisation: NDArray[np.float64],
    *,
    at_mean: bool = False,
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The entries between two sets of packed samples, and over how many markers each is a mean."""
    sums, weights, shared = np.zeros((3, len(rows), len(columns)))
    for at in range(0, rows.shape[1], _SLAB_BYTES):
        some = standardisation[:, 4 * at : 4 * (at + _SLAB_BYTES)]
        mean, factor, _, weight = some[:, used := np.flatnonzero(some[2])]
        if not len(used):
            continue
        a, b = (_codes(side[:, at : at + _SLAB_BYTES]).take(used, axis=1) for side in (rows, columns))
        in_a, in_b = a != _NO_CALL, b != _NO_CALL
        sums += ((a - mean) * factor * in_a) @ ((b - mean) * factor * in_b).T
        if at_mean or (in_a.all() and in_b.all()):
            shared, weights = shared + len(used), weights + weight.sum()
        else:
            shared += (both := in_a.astype("f4") @ in_b.astype("f4").T)
            weights += both if (weight == 1).all() else in_a * weight @ in_b.T
    return sums / np.where(weights > 0, weights, np.nan), shared


def _codes(packed: NDArray[np.uint8]) -> NDArray[np.uint8]:
    return np.stack([packed >> shift & 3 for shift in (0, 2, 4, 6)], axis=2).reshape(len(packed), -1)
