"""Weighted sums of packed rows, and counts of their codes: in C where it runs, and else in numpy.

A packed byte holds four markers, the first in its lowest two bits. Sums are kept by position in the byte:
`sums[trial, position, byte]` is for marker 4 · byte + position.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.check.codings import EACH_GENOTYPE, Coding
from kinmul.check.freivalds import TRIALS, Sketch
from kinmul.check.library import call, counts_wide, path

MOST_ROWS = ((1 << 31) - 1) // (2 * 255)  # whose weighted sums fit 32 bits
_CELL = 16  # as in c/sums.c, which writes whole cells


class Sums:
    """Σ weight · coding(row) over the integers, for each trial, coding and marker, a few rows at a time."""

    def __init__(self, weights: NDArray[np.uint8], coding: Coding | Sequence[Coding], markers: int) -> None:
        if len(weights) != TRIALS or weights.shape[1] > MOST_ROWS or np.abs(coding).max() > 2:
            raise ValueError(f"sums of {coding} with weights of shape {weights.shape} could overflow")
        self._weights = weights
        self._values = np.array(coding, np.int8, ndmin=2)
        self._markers = markers
        self._width = -(-markers // 4)
        self._sums = np.zeros((TRIALS, len(self._values), 4, -(-self._width // _CELL) * _CELL), np.int32)

    def add(self, first: int, parts: Sequence[NDArray[np.uint8]]) -> None:
        """Adds consecutive rows, of which the first has weight number `first`. Rows never added are zero."""
        parts = [np.ascontiguousarray(part, np.uint8) for part in parts if len(part)]
        height = sum(map(len, parts))
        weights = self._weights[:, first : first + height]
        if weights.shape[1] != height or any(part.shape[1] != self._width for part in parts):
            raise ValueError(f"rows {first} to {first + height} lack weights or are not {self._width} bytes")
        add = self._add_in_numpy if path() == "numpy" else self._add_in_c
        for coding in range(len(self._values)) if parts else ():
            add(coding, weights, parts)

    def sketch(self) -> Sketch:
        """The codings lie end to end. What fills up a row's last byte does not count."""
        for position in range(4):
            self._sums[:, :, position, len(range(position, self._markers, 4)) :] = 0
        return Sketch(self._weights, self._sums.reshape(TRIALS, -1))

    def _add_in_c(self, coding: int, weights: NDArray[np.uint8], parts: Sequence[NDArray[np.uint8]]) -> None:
        starts = row_starts(parts)
        # C takes four rows at a time, so the last row is repeated with a weight of zero.
        rows = np.concatenate([starts, np.repeat(starts[-1], -len(starts) % 4)], dtype=np.int64)
        padded = np.zeros((TRIALS, len(rows)), np.uint8)
        padded[:, : len(starts)] = weights
        into = self._sums[:, coding], self._sums.shape[3], self._sums[0].size
        arguments = rows, len(rows), self._width, padded, self._values[coding], *into
        if call(f"add_rows_{path()}", *arguments):
            raise MemoryError("the check could not allocate its scratch space")

    def _add_in_numpy(
        self, coding: int, weights: NDArray[np.uint8], parts: Sequence[NDArray[np.uint8]]
    ) -> None:
        every_byte = np.arange(256)
        table = np.stack(
            [self._values[coding, every_byte // 4**position % 4] for position in range(4)], axis=1
        )
        table, rows = table.astype(np.float32), np.concatenate(parts)
        for top in range(0, len(rows), 256):  # 256 · 2 · 255 < 2²⁴, so float32 is exact
            factors = weights[:, top : top + 256].astype(np.float32)
            for left in range(0, self._width, 128):  # 512 KiB of floats, which stay in the cache
                values = table.take(rows[top : top + 256, left : left + 128], axis=0)
                sums = (factors @ values.reshape(len(values), -1)).astype(np.int32).reshape(TRIALS, -1, 4)
                self._sums[:, coding, :, left : left + sums.shape[1]] += sums.swapaxes(1, 2)


def row_starts(parts: Sequence[NDArray[np.uint8]]) -> NDArray[np.int64]:
    """The address of each row of these contiguous arrays."""
    firsts, widths, heights = np.array([(part.ctypes.data, *part.shape[::-1]) for part in parts], np.int64).T
    above = np.cumsum(heights) - heights  # an `arange` for each part would give up Python's lock each time
    steps = np.repeat(widths, heights) * np.arange(heights.sum())
    return np.asarray(np.repeat(firsts - above * widths, heights) + steps, np.int64)


def count_codes(packed: NDArray[np.uint8]) -> NDArray[np.int64]:
    """How often each of the four codes stands in each row, with those that fill it up: (rows, 4)."""
    packed = np.ascontiguousarray(packed, np.uint8)
    bits = np.empty((len(packed), 3), np.int64)  # codes with the low bit set, with the high bit, with both
    if path() == "numpy":
        for column, chosen in enumerate((packed & 0x55, packed & 0xAA, packed & packed // 2 & 0x55)):
            bits[:, column] = np.bitwise_count(chosen).sum(axis=1)
    else:
        call(
            "count_bits_wide" if counts_wide() else "count_bits",
            packed,
            *packed.shape,
            bits,
        )
    low, high, both = bits.T
    return np.stack([4 * packed.shape[1] - low - high + both, low - both, high - both, both], axis=1)


def count_by_marker(packed: NDArray[np.uint8], markers: int) -> NDArray[np.int64]:
    """How many rows have each of the four codes at each marker: (markers, 4)."""
    counts = []
    for coding in EACH_GENOTYPE:
        sums = Sums(np.ones((TRIALS, len(packed)), np.uint8), coding, markers)
        sums.add(0, [packed])
        counts.append(sums.sketch().sums[0].reshape(4, -1).T.ravel()[:markers])
    return np.stack([*counts, len(packed) - np.sum(counts, axis=0)], axis=1, dtype=np.int64)
