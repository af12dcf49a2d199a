"""The arithmetic of `kinmul verify` for PC-Relate: the regression and every pair again, in plain float64.

It shares no code with the workers or their check. A sample's design is 1 and then its components.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Packed = NDArray[np.uint8]

_BYTES = 128  # of each row at a time
_PREDICTORS = 17  # the terms of a design that predict a missing call
_TIE = 1e-12  # a mean over 2²² samples that is not the limit lies over 10⁻⁹ from it
_CALLS = np.array([[byte >> shift & 3 for shift in (0, 2, 4, 6)] for byte in range(256)], np.uint8)


def totals(packed: Packed, weights: Floats, markers: int) -> Floats:
    """(2, terms, markers): these samples' copies and missing calls, times each column of weights."""
    slabs = (_calls(packed, start, markers) for start in range(0, packed.shape[1], _BYTES))
    return np.dstack([weights.T @ np.stack([calls % 3, calls == 3], dtype=np.float64) for calls in slabs])


def coefficients(weights: Floats, copies: Floats, missing: Floats) -> Floats:
    """By least squares, with a marker's mean for a missing call. Weights are the designs that train."""
    means = copies[0] / np.maximum(weights[:, 0].sum() - missing[0], 1)
    return np.asarray(np.linalg.pinv(weights.T @ weights) @ (copies + missing * means))


def lacks_many_calls(weights: Floats, missing_squares: Floats) -> bool:
    """By the rule of docs/pc-relate.md. `missing_squares` are the `totals` of the squared weights."""
    squares = np.square(weights).sum(axis=0)[1:, None]
    shares = missing_squares[1:] / np.where(squares > 0, squares, 1)
    return bool((np.sqrt(np.square(shares).mean(axis=1)) > 0.0447).any())


def products(weights: Floats) -> Floats:
    """(samples, terms · predictors): each term of a design times each that predicts."""
    return (weights[:, :, None] * weights[:, None, :_PREDICTORS]).reshape(len(weights), -1)


def missing_totals(packed: Packed, weights: Floats, markers: int) -> Floats:
    """The second half of `totals`."""
    slabs = (_calls(packed, start, markers) for start in range(0, packed.shape[1], _BYTES))
    return np.hstack([weights.T @ (calls == 3).astype(np.float64) for calls in slabs])


def predicting_coefficients(weights: Floats, copies: Floats, missing_products: Floats) -> Floats:
    """By least squares, with a missing call predicted by a ridge regression among the called samples."""
    whole, size = weights.T @ weights, min(weights.shape[1], _PREDICTORS)
    uncalled = missing_products.T.reshape(-1, len(whole), size)
    ridges = 4 * (weights[:, 1:size] ** 4).sum(axis=0) / whole[0, 0]
    called = whole[:size, :size] - uncalled[:, :size] + np.diag([0, *np.where(ridges > 0, ridges, 1)])
    called[:, 0, 0] = np.maximum(called[:, 0, 0], 1)
    predicted = uncalled @ np.linalg.solve(called, copies[:size].T[:, :, None])
    return np.asarray(np.linalg.pinv(whole) @ (copies + predicted[:, :, 0].T))


def kinships(
    packed: Sequence[Packed], designs: Sequence[Floats], coefficients: Floats
) -> tuple[Floats, Floats]:
    """Of one side's samples with the other's, and the most by which kinmul may differ from each."""
    sums, doubts = np.zeros((2, 2, *map(len, packed)))
    sizes = [np.zeros((2, len(each))) for each in packed]
    # An expected count is rounded to 2⁻¹⁹, and so in effect is each slope. Float32 adds the rest.
    errors = [2.0**-19 * (1 + (each.shape[1] + 3) / 32) * np.abs(each).sum(axis=1) for each in designs]
    for start in range(0, packed[0].shape[1], _BYTES):
        some = coefficients[:, 4 * start : 4 * (start + _BYTES)]
        left, right = (
            _factors(
                _calls(packed[side], start, coefficients.shape[1]),
                designs[side] @ some,
                errors[side],
                sizes[side],
                has_slopes=len(coefficients) > 1,
            )
            for side in (0, 1)
        )
        sums += left.both @ right.both.mT
        _add_doubts(left, right, doubts)
    (own, steep), other = sizes[0][:, :, None], sizes[1]
    above = errors[0][:, None] * other[0] + errors[1] * own + doubts[0]
    below = errors[0][:, None] * steep + errors[1] * other[1] + doubts[1]
    with np.errstate(divide="ignore", invalid="ignore"):
        values = sums[0] / sums[1]
        return values, (above + np.abs(values) * below) / np.maximum(sums[1] - below, 0)


class _Factors(NamedTuple):
    both: Floats  # residuals and deviations, or 0 where a marker does not count
    at_most: Floats  # their sizes, where it may count
    doubtful: NDArray[np.bool_]  # where the expected count lies within its error of the limit


def _factors(calls: Packed, expected: Floats, errors: Floats, sizes: Floats, *, has_slopes: bool) -> _Factors:
    """To `sizes` it adds what an error in the expected counts multiplies: Σ|residual| and Σ 1 / deviation."""
    inside = np.where(calls < 3, 0.98 - np.abs(expected - 1), -1)
    if not has_slopes:  # a mean that is exactly the limit rounds as the limit does, so it never counts
        inside[np.abs(inside) < _TIE] = -1
    both = np.stack([calls - expected, np.sqrt(np.maximum(expected * (2 - expected), 0.039))])
    doubtful, counts = np.abs(inside) <= errors[:, None], inside > 0
    at_most = (np.abs(both) + np.multiply.outer([1, 6], errors)[:, :, None]) * (counts | doubtful)
    sizes += [each.sum(axis=1) for each in (at_most[0] * counts, counts / both[1])]
    both *= counts
    return _Factors(both, at_most, doubtful)


def _add_doubts(left: _Factors, right: _Factors, found: Floats) -> None:
    """The most that both sums gain or lose at the markers that may count for either sample, or not."""
    for one, other, into in (left, right, found), (right, left, found.mT):
        rows = np.flatnonzero(one.doubtful.any(axis=1))
        into[:, rows] += (one.at_most[:, rows] * one.doubtful[rows]) @ other.at_most.mT


def _calls(packed: NDArray[np.uint8], start: int, markers: int) -> NDArray[np.uint8]:
    calls = _CALLS.take(packed[:, start : start + _BYTES], axis=0)
    return calls.reshape(len(packed), -1)[:, : markers - 4 * start]
