"""Counts the undefined entries of a relationship matrix.

An entry is undefined if its two samples share no called marker that counts. A whole matrix holds NaN there.
A sparse one lists no such entry off its diagonal, so its tiles end in a list of `UNDEFINED` records.
"""

import numpy as np
from numpy.typing import NDArray

# So many entries in this sample's row of the whole square are undefined. A sample may have several records.
# Between two cohorts, sample j of the second is −1 − j.
UNDEFINED = np.dtype([("sample", "<i4"), ("entries", "<i4")])

Records = NDArray[np.void]


def in_tile(is_nan: NDArray[np.bool_], rows: range, columns: range) -> Records:
    """The records of a tile's undefined entries. A tile off the diagonal stands for its mirror image too."""
    if not is_nan.any():
        return np.empty(0, UNDEFINED)
    if rows == columns:
        return _records(np.array(rows), is_nan.sum(axis=1))
    return _records(np.array([*rows, *columns]), np.concatenate([is_nan.sum(axis=1), is_nan.sum(axis=0)]))


def of_pairs(rows: NDArray[np.integer], columns: NDArray[np.integer]) -> Records:
    """The records of these undefined entries of one triangle."""
    return _records(*np.unique(np.concatenate([rows, columns[rows != columns]]), return_counts=True))


def _records(samples: NDArray[np.integer], entries: NDArray[np.integer]) -> Records:
    records = np.empty(len(samples), UNDEFINED)
    records["sample"], records["entries"] = samples, entries
    return records[entries > 0]
