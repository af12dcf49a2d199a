"""Each sample's heterozygous and missing calls over some markers, for --mind and quality control.

A marker has a weight, or SKIPPED. A tally has three numbers for each sample: its heterozygous calls, its
missing calls, and the sum of the weights of the markers at which they are missing.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.native import library
from kinmul.data.packing import MISSING, count_by_sample, pack, transpose, unpack

SKIPPED = -1
WEIGHT_BITS = 30  # no weight is above 2³⁰, so that a sum over 2³² markers fits 63 bits
HETS, MISSED, WEIGHED = range(3)

Weights = NDArray[np.int64]
Tally = NDArray[np.int64]  # (samples, 3)


class RowTallier:
    """Tallies packed rows, which are samples, once for each list of weights."""

    def __init__(self, weights: Weights) -> None:
        self._weights, self._markers = np.ascontiguousarray(weights, np.int64), weights.shape[1]
        self._masks = pack((weights != SKIPPED) * np.uint8(MISSING))

    def __call__(self, rows: Packed) -> NDArray[np.int64]:
        """(lists, rows, 3)."""
        found = np.zeros((len(self._weights), len(rows), 3), np.int64)
        for tally, weights, mask in zip(found, self._weights, self._masks, strict=True):
            chosen = rows & mask
            tally[:, [HETS, MISSED]] = count_by_sample(chosen, self._markers)[:, [1, MISSING]]
            if weights.max() > 0 and tally[:, MISSED].any():
                tally[:, WEIGHED] = _weigh_rows(chosen, weights)
        return found


def add_columns(calls: Packed, weights: Weights, tally: Tally) -> None:
    """Adds markers, which are the rows of `calls` and are not skipped, to the tally of their samples."""
    if calls.shape != (len(weights), row_bytes(len(tally))) or not tally.flags.c_contiguous:
        raise ValueError(f"{calls.shape} bytes are not {len(weights):,} markers of {len(tally):,} samples")
    if library.usable(calls):
        weights = np.ascontiguousarray(weights, np.int64)
        library.call("tally_columns", calls, len(calls), len(tally), weights, tally.ravel())
    else:
        tally += RowTallier(weights[None])(transpose(calls, len(tally)))[0]


def _weigh_rows(rows: Packed, weights: Weights) -> NDArray[np.int64]:
    sums = np.zeros(len(rows), np.int64)
    if library.usable(rows):
        library.call("weigh_rows", rows, len(rows), len(weights), weights, sums)
    else:
        at, markers = np.nonzero(unpack(rows, len(weights)) == MISSING)
        np.add.at(sums, at, weights[markers])
    return sums
