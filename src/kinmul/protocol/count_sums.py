"""A checksum of the counts of each marker's genotypes, which survives their being added up.

Two machines agree on the counts of each part of a cohort, and on their checksum, but one coordinator adds the
parts. The checksum is linear, so those of the parts add up to that of the whole. Whoever uses the total
can therefore tell whether it is the sum of what the workers said, over each of the right samples once.

Every count and every sample has a pseudo-random odd weight, and the sum is taken modulo 2⁶⁴. One wrong count
always changes it. Counts are under 2³², so several cancel with probability at most 2⁻³⁰.
"""

from collections.abc import Iterable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

BYTES = 8
_SLAB = 1 << 16  # numbers that are weighed at a time, so that their weights take little memory


def checksum(cohort: str, counts: NDArray[np.integer], rows: NDArray[np.int64], marker: int = 0) -> int:
    """Of `counts`, which is (markers, 4), over these samples of the cohort with this digest.

    The counts begin at `marker`. The samples are weighed with the first marker only, so that they count once.
    """
    # In slabs, since two samples may lie a billion apart.
    slabs = [] if marker else np.split(rows, np.flatnonzero(np.diff(rows // _SLAB)) + 1)
    samples = (
        _weighed(f"samples of {cohort}", np.bincount(each - each.min()), int(each.min())) for each in slabs
    )
    return total([*samples, _weighed(f"counts of {cohort}", counts.ravel(), 4 * marker)])


def of_tallies(
    cohort: str, weights: NDArray[np.integer], rows: NDArray[np.int64], tallies: NDArray[np.int64]
) -> int:
    """Of these samples' tallies, which are (lists, rows, 3). It depends on the weights that were used."""
    seed = f"tallies of {cohort} by {blake3(np.ascontiguousarray(weights, '<i4').data.cast('B')).hexdigest()}"
    # Each sample has a last number 1, so that none can be left out. A weight's sum may have 53 bits.
    values = np.column_stack([*(tallies & 0xFFFFFFFF), *(tallies >> 32), np.ones(len(rows), np.int64)])
    ends, found = np.flatnonzero(np.diff(rows // _SLAB)) + 1, []
    for some, own in zip(np.split(rows, ends), np.split(values, ends), strict=True):
        spread = np.zeros((some[-1] + 1 - some[0], values.shape[1]), np.int64)
        spread[some - some[0]] = own
        found.append(_weighed(seed, spread.ravel(), int(some[0]) * values.shape[1]))
    return total(found)


def total(checksums: Iterable[int]) -> int:
    return sum(checksums) % (1 << 8 * BYTES)


def _weighed(seed: str, values: NDArray[np.integer], first: int) -> int:
    stream, found = blake3(seed.encode()), 0
    for at in range(0, len(values), _SLAB):
        some = values[at : at + _SLAB].astype(np.uint64)
        weights = np.frombuffer(stream.digest(BYTES * len(some), seek=BYTES * (first + at)), "<u8")
        found += int(some @ (weights | np.uint64(1)))
    return found
