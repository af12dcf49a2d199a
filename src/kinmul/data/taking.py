"""Takes some markers out of packed rows, in any order and counting either allele."""

from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.native import library
from kinmul.data.packing import MISSING, UNCALLED, ZEROS, count_other_allele, pack, transpose

_WORD = 32  # codes


class MarkerTaker:
    """Of rows with so many `columns`, takes the `chosen`, which may include ZEROS and UNCALLED.

    Those at the places `swapped` count their other allele.
    """

    def __init__(self, columns: int, chosen: NDArray[np.int64], swapped: NDArray[np.int64]) -> None:
        if not UNCALLED <= chosen.min(initial=0) <= chosen.max(initial=0) < columns:
            raise IndexError(f"there are only {columns:,} markers to take")
        self._columns, self._chosen, self._swapped = columns, chosen, swapped

    def __call__(self, packed: Packed) -> Packed:
        if packed.shape[1] < (width := row_bytes(self._columns)):
            raise ValueError(f"rows of {packed.shape[1]:,} bytes do not hold {self._columns:,} markers")
        if not (library.usable(packed) and library.call("extracts_bits")):
            return self._by_transposing(packed)
        out, runs = np.empty((len(packed), row_bytes(len(self._chosen))), np.uint8), self._runs
        if library.call("take_codes", packed, width, runs.ravel(), len(runs), self._changes, out, *out.shape):
            raise MemoryError("there is no room to take markers from a row")
        return out

    @cached_property
    def _runs(self) -> NDArray[np.uint64]:
        """A `struct run` of codes.c for each run of markers that ascend within a word, before and after."""
        source = self._chosen.clip(0).astype(np.uint32)
        begins = np.ones(len(source), bool)
        begins[1:] = (source[1:] <= source[:-1]) | (source[1:] // _WORD != source[:-1] // _WORD)
        begins[::_WORD] = True
        firsts = np.flatnonzero(begins)
        masks = np.bitwise_or.reduceat(np.uint64(3) << 2 * (source % _WORD), firsts)
        return np.column_stack([masks, source[firsts] // _WORD | firsts.astype(np.uint64) << 32])

    @cached_property
    def _changes(self) -> Packed:
        """Three rows of whole words: the bits to keep, those to set, and a 1 for each code to swap."""
        count = len(self._chosen)
        codes = np.zeros((3, count + -count % _WORD), np.uint8)
        codes[0, :count][self._chosen >= 0] = 3
        codes[1, :count][self._chosen == UNCALLED] = codes[1, count:] = MISSING
        codes[2, self._swapped] = 1
        return pack(codes)

    def _by_transposing(self, packed: Packed) -> Packed:
        by_marker = transpose(packed, self._columns).take(self._chosen.clip(0), axis=0)
        by_marker[self._chosen == ZEROS], by_marker[self._chosen == UNCALLED] = 0, 0xFF
        by_marker[self._swapped] = count_other_allele(by_marker[self._swapped])
        return transpose(by_marker, len(packed))
