"""Freivalds' test over the integers, with random vectors on both sides.

If C = A·Bᵀ then sᵀ·C·r = (sᵀ·A)·(rᵀ·B) for all s and r. If not, the difference is a polynomial of degree two
in their entries, which uniform bytes make zero with probability at most 2/256 (Schwartz-Zippel). The vectors
come from the system's generator and never leave the machine that checks.
"""

import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from kinmul.check.library import call, path

TRIALS = 10
ERROR_BOUND_LOG2 = -7 * TRIALS


@dataclass(frozen=True)
class Sketch:
    """Random combinations of some rows of an input."""

    weights: NDArray[np.uint8]  # (TRIALS, rows)
    sums: NDArray[np.integer]  # weights · rows, with the markers in an order that all sketches share


Expectation = Callable[[Sketch, Sketch], list[int]]  # what sᵀ·C·r must be in each trial


def fresh_weights(rows: int) -> NDArray[np.uint8]:
    return np.frombuffer(secrets.token_bytes(TRIALS * rows), np.uint8).reshape(TRIALS, rows)


def passes(
    entries: NDArray[np.integer], left: Sketch, right: Sketch, expectation: Expectation | None = None
) -> bool:
    """Whether `entries` is the product of the rows that were sketched: by default their ordinary product."""
    if entries.shape != (left.weights.shape[1], right.weights.shape[1]):
        return False
    return observed(entries, left.weights, right.weights) == (expectation or expected)(left, right)


def expected(left: Sketch, right: Sketch) -> list[int]:
    """(sᵀ·A)·(rᵀ·B) for each trial."""
    largest = (2 * 255) ** 2 * left.weights.shape[1] * right.weights.shape[1]
    step = ((1 << 63) - 1) // largest  # so many markers cannot overflow an int64
    totals = np.zeros(TRIALS, object)
    compiled = path() != "numpy" and all(
        each.dtype == np.int32 and each.flags.c_contiguous and each.shape == (TRIALS, left.sums.shape[1])
        for each in (left.sums, right.sums)
    )
    for at in range(0, left.sums.shape[1], step):
        a, b = left.sums[:, at : at + step], right.sums[:, at : at + step]
        if compiled:
            call("multiply_sums", a, b, left.sums.shape[1], a.shape[1], more := np.empty(TRIALS, np.int64))
        else:
            more = np.einsum("tk,tk->t", a, b, dtype=np.int64)
        totals += more.astype(object)
    return list(totals)


def observed(entries: NDArray[np.integer], left: NDArray[np.uint8], right: NDArray[np.uint8]) -> list[int]:
    """sᵀ·C·r for each trial, exactly, for any entries of up to 32 bits, and for signed ones of 64."""
    if (left.shape, right.shape) != tuple((TRIALS, size) for size in entries.shape):
        raise ValueError(f"weights of {left.shape} and {right.shape} do not fit entries of {entries.shape}")
    if entries.dtype == np.int32 and path() != "numpy":
        return _weigh("entries", np.ascontiguousarray(entries), left, right)[0]
    if entries.dtype == np.int64:
        halves = (entries >> 32).astype(np.int32), entries.astype(np.uint32)
        upper, lower = (observed(half, left, right) for half in halves)
        return [(high << 32) + low for high, low in zip(upper, lower, strict=True)]
    if entries.dtype.kind not in "iu" or entries.dtype.itemsize > 4:
        raise ValueError(f"entries of type {entries.dtype} could overflow the check")
    totals = np.zeros(TRIALS, object)
    for first in range(0, entries.shape[1], 8192):  # 8192 · 255 · 2³² < 2⁵³
        factors = right[:, first : first + 8192].T.astype(np.float64)
        columns = entries[:, first : first + 8192]
        step = max(1, (1 << 17) // columns.shape[1])  # rows whose floats stay in the cache
        parts = [
            columns[top : top + step].astype(np.float64) @ factors for top in range(0, len(columns), step)
        ]
        sums = np.concatenate(parts).astype(np.int64)
        for half, shift in ((sums >> 27, 27), (sums & ((1 << 27) - 1), 0)):  # 2²⁸ rows · 255 · 2²⁷ < 2⁶³
            totals += np.einsum("tr,rt->t", left, half, dtype=np.int64).astype(object) << shift
    return list(totals)


def observed_packed(
    parts: Sequence[NDArray[np.integer]],
    left: NDArray[np.uint8],
    right: NDArray[np.uint8],
    minimum: int,
    room: int,
) -> tuple[list[int], NDArray[np.int32]] | None:
    """`observed` of a tile that is never expanded, and the row, column and value of its large entries.

    `parts` come from `protocol.bitpacking.read`, for the weights' shape. It gives None if more than `room`
    entries reach the minimum, or if this machine has no compiled path.
    """
    height, width = left.shape[1], right.shape[1]
    if [len(part) for part in parts[:2]] != [height + -height % 32, width + -width % 16]:
        raise ValueError(f"weights for {height} x {width} entries do not fit this tile")
    if path() == "numpy" or not 0 < minimum < 1 << 31:
        return None
    found = np.empty((room, 3), np.int32)
    packed = np.array([*(part.ctypes.data for part in parts), minimum, room, found.ctypes.data], np.int64)
    totals, count = _weigh("packed", packed, left, right)
    if count < 0:
        raise MemoryError("the check could not allocate its scratch space")
    return (totals, found[:count]) if count <= room else None


def _weigh(
    form: str, tile: NDArray[np.integer], left: NDArray[np.uint8], right: NDArray[np.uint8]
) -> tuple[list[int], int]:
    totals = np.empty((TRIALS, 16), np.uint8)
    weights = (np.ascontiguousarray(each, np.uint8) for each in (left, right))
    returned = call(f"weigh_{form}_{path()}", tile, left.shape[1], right.shape[1], *weights, totals)
    return [int.from_bytes(total.tobytes(), "little", signed=True) for total in totals], returned
