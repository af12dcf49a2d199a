"""Freivalds' test of products of genotypes G with thin matrices, over the integers.

If S = G·X then rᵀ·S = (rᵀ·G)·X for every r, and likewise for Gᵀ. If not, a vector of uniform 40-bit numbers
hides the difference with probability at most 2⁻⁴⁰, and two such vectors with 2⁻⁸⁰. No product depends on
them, so one sketch rᵀ·G serves all of a job's steps. It is a sum of parts, which several machines may make.
"""

import hashlib
import secrets
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.check.codings import ALLELES, IS_HETEROZYGOUS, Coding
from kinmul.check.freivalds import TRIALS
from kinmul.check.library import call, path
from kinmul.check.sums import Sums

ERROR_BOUND_LOG2 = -80  # for each product
MOST = 1 << 22  # samples or markers, so that a sketch is under 2 · 2⁴⁰ · 2²² = 2⁶³
_SUM_BITS = 48  # no true sum has more. Weighted sums are then under 2⁴⁸ · 2⁴⁰ · 2²², and fit 128 bits
_STRETCH = 32  # as in c/thin.c

PLANES: dict[str, Coding] = {"dosage": ALLELES, "missing": (0, 0, 0, 1), "heterozygous": IS_HETEROZYGOUS}

Wide = NDArray[np.int64]  # (2, length): a row for each of the two tests
Task = tuple[str, str]  # what some products are summed over, and one of their planes


def fresh_seed() -> bytes:
    return secrets.token_bytes(32)


class SketchPart:
    """What some consecutive rows add to the `Sketch` that has this seed: `add` them all, and `finish`."""

    def __init__(self, rows: range, markers: int, tasks: Sequence[Task], seed: bytes) -> None:
        self._markers, self._tasks = markers, tasks
        of_samples, of_markers = _weights(rows.stop, markers, seed)
        padded = np.pad(of_markers, ((0, 0), (0, -markers % (4 * _STRETCH))))
        self._laid_out = padded.reshape(TRIALS, -1, _STRETCH, 4).transpose(1, 3, 0, 2).copy()
        own = of_samples[:, rows.start :]
        self._down = {plane: Sums(own, PLANES[plane], markers) for over, plane in tasks if over == "markers"}
        self._along = {
            plane: np.zeros(own.shape[::-1], np.int32) for over, plane in tasks if over == "samples"
        }

    def add(self, task: Task, first: int, parts: Sequence[NDArray[np.uint8]]) -> None:
        """Consecutive packed rows, from number `first` of its own. Threads may add to different tasks."""
        over, plane = task
        if over == "markers":
            self._down[plane].add(first, parts)
            return
        for part in parts:
            self._add_along(PLANES[plane], part, self._along[plane][first : first + len(part)])
            first += len(part)

    def finish(self) -> bytes:
        def trials(over: str, plane: str) -> NDArray[np.integer]:
            if over == "samples":
                return self._along[plane].T
            sums = self._down[plane].sketch().sums
            return sums.reshape(TRIALS, 4, -1).swapaxes(1, 2).reshape(TRIALS, -1)[:, : self._markers]

        return b"".join(_joined(trials(*task)).astype("<i8").tobytes() for task in self._tasks)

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


class Sketch:
    """Of some consecutive samples: `add` parts that cover them all, and then test any number of products."""

    def __init__(self, samples: int, markers: int, tasks: Sequence[Task], seed: bytes) -> None:
        """The seed must be a `fresh_seed`."""
        self._of_samples, self._of_markers = map(_joined, _weights(samples, markers, seed))
        lengths = {"markers": markers, "samples": samples}
        self._sketches = {task: np.zeros((2, lengths[task[0]]), np.int64) for task in tasks}

    def equals(self, twin: "Sketch") -> bool:
        return all(map(np.array_equal, self._sketches.values(), twin._sketches.values()))

    def add(self, rows: range, part: bytes | memoryview) -> None:
        """Raises `ValueError`, and adds nothing, if the part has the wrong size."""
        own = slice(rows.start, rows.stop)
        places = [each if over == "markers" else each[:, own] for (over, _), each in self._sketches.items()]
        ends = np.cumsum([each.size for each in places])
        numbers = np.frombuffer(part, "<i8").reshape(ends[-1])
        for place, each in zip(places, np.split(numbers, ends[:-1]), strict=True):
            place += each.reshape(place.shape)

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


def _weights(samples: int, markers: int, seed: bytes) -> tuple[NDArray[np.uint8], NDArray[np.uint8]]:
    """(TRIALS, samples) and (TRIALS, markers). Those of fewer samples are the first of these."""
    if max(samples, markers) > MOST:
        raise ValueError(f"a sketch of {samples} samples and {markers} markers could overflow")
    drawn = np.frombuffer(hashlib.shake_128(seed).digest(TRIALS * (markers + samples)), np.uint8)
    weights = drawn.reshape(-1, TRIALS).T
    return weights[:, markers:].copy(), weights[:, :markers].copy()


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
