"""The arithmetic of `kinmul verify` for a relationship matrix: the textbook formula, in floating point.

It shares no code with the product or with the workers' check, and no method either: nothing here is rounded
to integers. Freivalds' test would be far quicker, but among rounded entries it sees only gross errors, and it
cannot tell what a sparse file leaves out. So every entry is computed again.
"""

import numpy as np
from numpy.typing import NDArray

_SLAB_BYTES = 256  # of packed rows that are turned into floats at a time
_NO_CALL = 3


def totals(packed: NDArray[np.uint8], markers: int) -> NDArray[np.int64]:
    """For each marker, the number of these samples that are called, and of their copies of the allele."""
    codes = _codes(packed)[:, :markers]
    called = codes != _NO_CALL
    return np.stack([called.sum(axis=0, dtype=np.int64), (codes * called).sum(axis=0, dtype=np.int64)])


def standardisation(totals: NDArray[np.int64], method: str, *, haploid: bool = False) -> NDArray[np.float64]:
    """For each marker, the mean to take from its genotypes, their factor, and 1 if the marker counts."""
    called, copies = totals
    frequency = copies / np.maximum(2 * called, 1)
    variance = 2 * frequency * ((2 * called - copies) / np.maximum(2 * called, 1))
    if haploid:  # its calls are 0 and 2
        variance *= 2
    if method == "vanraden":
        variance = np.full_like(variance, variance.sum() / max(1, np.count_nonzero(called)))
    counts = variance > 0 if method == "gcta" else np.ones(len(called))
    return np.stack([2 * frequency, 1 / np.sqrt(np.where(variance > 0, variance, np.inf)), counts])


def relationships(
    rows: NDArray[np.uint8], columns: NDArray[np.uint8], standardisation: NDArray[np.float64]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The entries between two sets of packed samples, and how many markers are called in both."""
    sums, shared = np.zeros((2, len(rows), len(columns)))
    for at in range(0, rows.shape[1], _SLAB_BYTES):
        mean, factor, counts = standardisation[:, 4 * at : 4 * (at + _SLAB_BYTES)]
        a, b = (_codes(side[:, at : at + _SLAB_BYTES])[:, : len(mean)] for side in (rows, columns))
        in_a, in_b = (a != _NO_CALL) & (counts > 0), (b != _NO_CALL) & (counts > 0)
        sums += ((a - mean) * factor * in_a) @ ((b - mean) * factor * in_b).T
        shared += len(mean) if in_a.all() and in_b.all() else in_a.astype("f4") @ in_b.astype("f4").T
    with np.errstate(invalid="ignore"):
        return sums / shared, shared


def _codes(packed: NDArray[np.uint8]) -> NDArray[np.uint8]:
    return np.stack([packed >> shift & 3 for shift in (0, 2, 4, 6)], axis=2).reshape(len(packed), -1)
