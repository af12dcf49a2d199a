"""PC-Relate's two factors, which are made from packed rows and two thin matrices whenever they are needed.

A sample's *design* is 1 and then its components. Its *expected* count f at a marker is that design times the
marker's *coefficients*, added up in order in float32. The marker *counts* for the sample if it is called and
0.02 < f < 1.98. Then the *residual* is g − f and the *deviation* is √(f·(2 − f)), and otherwise both are 0.

Both are rounded to multiples of 2⁻¹⁹. So a product of two is a multiple of `UNIT` under 4, a sum of 8,192
products is exact in float64 in any order, and a sum of 2²² fits an int64.
"""

import ctypes
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel.operand import CENTRED, Stop
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.library import PORTABLE, call, path

UNIT = 2.0**-38
LOWEST, HIGHEST = np.float32(0.02), np.float32(1.98)
SLAB = 512  # markers, as in c/residuals.c
_MOST_SLABS = 8192 // SLAB
_CACHED = 1 << 17  # entries of each factor at a time
_CROWDED = 1 / 8  # from this share of all pairs of their samples on, two matrix products are quicker


class _CSamples(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_void_p) for name in ("rows", "designs", "coefficients")),
        *((name, ctypes.c_int64) for name in ("count", "terms", "width")),
    ]


def in_slabs(coefficients: Vectors, shifts: Vectors, usual: Vectors) -> Vectors:
    """(slabs, terms + 2, SLAB), with each marker's shift and usual deviation for `Samples.summaries`.

    Markers that fill the last slab expect one copy, so that they add nothing to any sum.
    """
    rows = np.pad(np.vstack([coefficients, shifts, usual]), ((0, 0), (0, -len(usual) % SLAB)))
    rows[0, len(usual) :] = 1
    room = np.empty(rows.size + 16, np.float32)
    aligned = room[-room.ctypes.data % 64 // 4 :][: rows.size].reshape(-1, len(rows), SLAB)
    aligned[:] = rows.reshape(len(rows), -1, SLAB).swapaxes(0, 1)
    return aligned


@dataclass(frozen=True)
class Samples:
    rows: Sequence[NDArray[np.uint8]]  # each sample's packed calls
    designs: Vectors  # (samples, terms), contiguous
    slabs: Vectors  # from `in_slabs`

    def factors(self, first: int, count: int) -> Vectors:
        """(2, samples, markers): the residuals and the deviations in so many slabs."""
        if path() == PORTABLE:
            return np.concatenate([self._in_numpy(first + nth)[2] for nth in range(count)], axis=2)
        out = np.empty((2, len(self.rows), count * SLAB), np.float32)
        call("factors", self._for_c[0], first, count, out)
        return out

    def summaries(self, minimum: float) -> Matrix:
        """Each sample's residuals times each row of coefficients (the first less 1), and its margins' sum.

        `analyses/pc_relate_screen.py` defines the margins, and allows for the rounding, in which CPUs differ.
        """
        out = np.zeros((len(self.rows), self.designs.shape[1] + 1))
        if path() != PORTABLE:
            call("summarise", self._for_c[0], np.array(minimum, np.float32), out)
            return out
        for nth, slab in enumerate(self.slabs):
            (codes, expected, both), (shift, usual) = self._in_numpy(nth), slab[-2:]
            r, d = both.astype(np.float64)
            z = r + expected - 1
            margins = np.abs(z + shift - np.take(CENTRED, codes)) + (np.abs(z + shift) - 1).clip(0) ** 2 / 2
            out[:, :-1] += r @ slab[:-2].T
            out[:, 0] -= r.sum(axis=1)
            out[:, -1] += (margins - shift * z - minimum * (d * d / 2 - (d - usual) ** 2)).sum(axis=1)
        return out

    def products(self, pairs: NDArray[np.intp], stop: Stop) -> NDArray[np.int64]:
        """For each pair of rows, the inner products of their residuals and of their deviations, in `UNIT`.

        All first rows of the pairs must lie before all second ones.
        """
        pairs, lefts = np.ascontiguousarray(pairs, np.int64), int(pairs[:, 0].max()) + 1
        by_matrix = path() == PORTABLE or len(pairs) >= 256 + _CROWDED * lefts * (len(self.rows) - lefts)
        shape = (lefts, len(self.rows) - lefts) if by_matrix else (len(pairs),)
        totals, some = np.zeros((2, len(pairs)), np.int64), np.empty(shape)
        step = min(_MOST_SLABS, max(1, _CACHED // SLAB // len(self.rows)))
        for start in range(0, len(self.slabs), _MOST_SLABS):
            sums, end = np.zeros((2, *shape)), min(start + _MOST_SLABS, len(self.slabs))
            for first in range(start, end, step):
                stop.check()
                for own, factor in zip(sums, self.factors(first, min(step, end - first)), strict=True):
                    if by_matrix:
                        np.matmul(
                            factor[:lefts].astype(np.float64), factor[lefts:].astype(np.float64).T, some
                        )
                    else:
                        call("pair_products", factor, factor.shape[1], pairs, len(pairs), some)
                    own += some
            sums = sums[:, pairs[:, 0], pairs[:, 1] - lefts] if by_matrix else sums
            totals += (sums / UNIT).astype(np.int64)
        return totals.T

    @cached_property
    def _for_c(self) -> tuple[_CSamples, NDArray[np.int64]]:
        """With the table of addresses that it points to."""
        (count, terms), width = self.designs.shape, len(self.rows[0])
        fits = count == len(self.rows) and self.slabs.shape == (-(-4 * width // SLAB), terms + 2, SLAB)
        fits &= self.designs.flags.c_contiguous and self.designs.dtype == np.float32
        if not (fits and all(row.strides == (1,) or width == 1 for row in self.rows)):
            raise ValueError(f"designs of {self.designs.shape} do not fit these rows and coefficients")
        starts = np.array([row.__array_interface__["data"][0] for row in self.rows], np.int64)
        addresses = (each.ctypes.data for each in (starts, self.designs, self.slabs))
        return _CSamples(*addresses, count, terms, width), starts

    def _in_numpy(self, nth: int) -> tuple[NDArray[np.integer], Vectors, Vectors]:
        """One slab's codes, expected counts and factors."""
        packed = np.array([row[nth * SLAB // 4 :][: SLAB // 4] for row in self.rows])
        packed = np.pad(packed, ((0, 0), (0, SLAB // 4 - packed.shape[1])), constant_values=0xFF)
        codes = (packed[:, :, None] >> np.arange(0, 8, 2, dtype=np.uint8) & 3).reshape(-1, SLAB)
        expected = np.tile(self.slabs[nth, 0], (len(codes), 1))
        for scores, coefficients in zip(self.designs.T[1:], self.slabs[nth, 1:-2], strict=True):
            expected += scores[:, None] * coefficients
        both = np.rint(np.stack([expected, np.sqrt(np.abs(expected * (2 - expected)))]) * 2**19) / 2**19
        both[0] = codes - both[0]
        return codes, expected, both * ((codes < 3) & (expected > LOWEST) & (expected < HIGHEST))
