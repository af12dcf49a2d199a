"""Freivalds' test of products of genotypes G with thin matrices, over the integers.

If S = G·X then rᵀ·S = (rᵀ·G)·X for every r, and likewise for Gᵀ. If not, a vector of uniform 40-bit numbers
hides the difference with probability at most 2⁻⁴⁰, and two such vectors with 2⁻⁸⁰. They never leave the
machine that checks, so one sketch rᵀ·G serves all of a job's steps.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.check.codings import ALLELES, IS_HETEROZYGOUS, Coding
from kinmul.check.freivalds import TRIALS, fresh_weights
from kinmul.check.library import call, path
from kinmul.check.sums import Sums

ERROR_BOUND_LOG2 = -80  # for each product
MOST = 1 << 22  # samples or markers, so that a sketch is under 2 · 2⁴⁰ · 2²² = 2⁶³
_SUM_BITS = 48  # no true sum has more. Weighted sums are then under 2⁴⁸ · 2⁴⁰ · 2²², and fit 128 bits
_STRETCH = 32  # as in c/thin.c

PLANES: dict[str, Coding] = {"dosage": ALLELES, "missing": (0, 0, 0, 1), "heterozygous": IS_HETEROZYGOUS}

Wide = NDArray[np.int64]  # (2, length): a row for each of the two tests


class Sketch:
    """Of some consecutive samples: `add` them all, `finish`, and then test any number of products."""

    def __init__(
        self, samples: int, markers: int, over_markers: Sequence[str], over_samples: Sequence[str]
    ) -> None:
        """The last two are the planes of the products that are summed over markers, and over samples."""
        if max(samples, markers) > MOST:
            raise ValueError(f"a sketch of {samples} samples and {markers} markers could overflow")
        self._markers = markers
        of_samples, of_markers = fresh_weights(samples), fresh_weights(markers)
        self._of_samples, self._of_markers = _joined(of_samples), _joined(of_markers)
        padded = np.pad(of_markers, ((0, 0), (0, -markers % (4 * _STRETCH))))
        self._laid_out = padded.reshape(TRIALS, -1, _STRETCH, 4).transpose(1, 3, 0, 2).copy()
        self._down = {plane: Sums(of_samples, PLANES[plane], markers) for plane in over_markers}
        self._along = {plane: np.zeros((samples, TRIALS), np.int32) for plane in over_samples}
        self._sketches: dict[tuple[str, str], Wide] = {}

    @property
    def tasks(self) -> list[tuple[str, str]]:
        """What is summed over, and the plane, of each of its parts. Threads may add to different ones."""
        return [*(("markers", each) for each in self._down), *(("samples", each) for each in self._along)]

    def add(self, task: tuple[str, str], first: int, parts: Sequence[NDArray[np.uint8]]) -> None:
        """Consecutive packed rows, of which the first is sample number `first` of this sketch."""
        over, plane = task
        if over == "markers":
            self._down[plane].add(first, parts)
            return
        for part in parts:
            self._add_along(PLANES[plane], part, self._along[plane][first : first + len(part)])
            first += len(part)

    def finish(self) -> None:
        for plane, sums in self._down.items():
            by_marker = sums.sketch().sums.reshape(TRIALS, 4, -1).swapaxes(1, 2).reshape(TRIALS, -1)
            self._sketches["markers", plane] = _joined(by_marker[:, : self._markers])
        self._sketches |= {("samples", plane): _joined(sums.T) for plane, sums in self._along.items()}
        self._down, self._along = {}, {}

    def passes(
        self, over: str, planes: Sequence[str], thin: NDArray[np.int32], sums: NDArray[np.int64]
    ) -> bool:
        """Whether `sums` is that product of these samples' planes with `thin`.

        Both are (planes or 1, columns, length). Over markers the planes' products are added up.
        """
        weights = self._of_samples if over == "markers" else self._of_markers
        if sums.shape != (1 if over == "markers" else len(planes), thin.shape[1], weights.shape[1]):
            return False
        expected = np.array(
            [
                _dots(thin[nth if over == "markers" else 0], self._sketches[over, plane])
                for nth, plane in enumerate(planes)
            ]
        )
        try:
            found = np.array([_dots(each, weights) for each in sums])
        except OverflowError:
            return False
        return bool((found == (expected.sum(axis=0) if over == "markers" else expected)).all())

    def _add_along(self, coding: Coding, rows: NDArray[np.uint8], sums: NDArray[np.int32]) -> None:
        if rows.shape != (len(sums), -(-self._markers // 4)):
            raise ValueError(f"rows of the shape {rows.shape} are not this sketch's")
        padded = np.zeros((len(rows), len(self._laid_out), _STRETCH), np.uint8)
        padded.reshape(len(rows), -1)[:, : rows.shape[1]] = rows
        values = np.array([*coding, *[0] * 12], np.int8)
        if path() != "numpy":
            call("add_along_rows", padded, len(rows), len(self._laid_out), self._laid_out, values, sums)
            return
        for position in range(4):  # float64 is exact, since the sums are under 2³¹
            weights = self._laid_out[:, position].swapaxes(1, 2).reshape(-1, TRIALS).astype(np.float64)
            sums += (values[padded.reshape(len(rows), -1) // 4**position % 4] @ weights).astype(np.int32)


def _joined(trials: NDArray[np.integer]) -> Wide:
    """Five trials with weights of one byte are the digits of one with 40 bits."""
    digits = trials.astype(np.int64).reshape(2, TRIALS // 2, -1)
    joined: Wide = (digits << 8 * np.arange(TRIALS // 2)[:, None]).sum(axis=1)
    return np.ascontiguousarray(joined)


def _dots(numbers: NDArray[np.signedinteger], factors: Wide) -> NDArray[np.object_]:
    """(rows, 2) exact dot products, as Python's integers."""
    numbers = np.ascontiguousarray(numbers)
    if numbers.shape[1] != factors.shape[1]:
        raise ValueError(f"rows of {numbers.shape[1]} numbers do not suit {factors.shape[1]} factors")
    if path() == "numpy":
        return np.array(numbers.astype(object) @ factors.T.astype(object))
    totals = np.empty((len(numbers), 2, 2), np.uint64)
    if call(f"dots_of_{numbers.itemsize}", numbers, *numbers.shape, factors, _SUM_BITS, totals):
        raise OverflowError
    return np.array(totals[:, :, 0].astype(object) + totals[:, :, 1].view(np.int64).astype(object) * 2**64)
