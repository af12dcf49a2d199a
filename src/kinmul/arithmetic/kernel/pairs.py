"""KING's counts for single pairs of samples, where a whole product would count too many."""

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import chosen, library
from kinmul.arithmetic.kernel.operand import Packed, Rows, Stop

_CACHED_BYTES = 400 << 10  # of right rows, which stay in the L2 cache while the left rows pass
_BYTES_AT_ONCE = 64 << 20  # of left rows between two looks at `stop`: a few milliseconds


def usable_paths() -> list[str]:
    """The fastest first. It uses no wider instructions than the chosen kernel does."""
    allowed = {"numpy": (), "avx2": ("popcnt",)}.get(chosen.name(), ("vpopcnt", "popcnt"))
    return [*filter(library.usable, allowed), "numpy"]


def count_pairs(
    left: Rows, right: Rows, pairs: NDArray[np.intp], markers: int, stop: Stop, path: str | None = None
) -> NDArray[np.int32]:
    """Five counts for each (left row, right row) of `pairs`, over the markers that both have called.

    They are: those markers, both heterozygous, opposite homozygotes, left heterozygous, right heterozygous.
    Rows of padding must come last, and be in no pair.
    """
    if (path := path or usable_paths()[0]) == "numpy":
        return _count_in_numpy(left, right, pairs, stop)
    width = (markers + 3) // 4
    order = np.argsort(pairs[:, 1] * width // _CACHED_BYTES, kind="stable")
    addresses = np.stack(
        [_starts(left, width)[pairs[order, 0]], _starts(right, width)[pairs[order, 1]]], axis=1
    )
    counts, step = np.zeros((len(pairs), 5), np.int32), max(1, _BYTES_AT_ONCE // (width + 1024))
    for at in range(0, len(pairs), step):
        stop.check()
        some = addresses[at : at + step]
        library.call(path, "count_pairs", some, len(some), width, counts[at:])
    counts[order] = counts.copy()
    return counts


def _starts(rows: Rows, width: int) -> NDArray[np.int64]:
    parts = _unpadded(rows)
    if any(part.shape[1] != width or (width > 1 and part.strides[1] != 1) for part in parts):
        raise ValueError(f"each row must be {width} packed bytes in one piece")
    return np.concatenate([library.address(part) + part.strides[0] * np.arange(len(part)) for part in parts])


def _count_in_numpy(left: Rows, right: Rows, pairs: NDArray[np.intp], stop: Stop) -> NDArray[np.int32]:
    first, second = ([row for part in _unpadded(rows) for row in part] for rows in (left, right))
    counts = np.empty((len(pairs), 5), np.int32)
    for at, (row, column) in enumerate(pairs):
        stop.check()
        a, b = first[row], second[column]
        called = ~(a & a >> 1 | b & b >> 1) & 0x55
        opposite = called & ~(a | b) & (a ^ b) >> 1
        counts[at] = np.bitwise_count([called, called & a & b, opposite, called & a, called & b]).sum(axis=1)
    return counts


def _unpadded(rows: Rows) -> list[Packed]:
    return [part for part in rows if not isinstance(part, int)]
