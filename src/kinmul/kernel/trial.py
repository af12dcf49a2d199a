"""What a worker learns about its kernel before it joins: that it is right, and how fast."""

import time

import numpy as np
from numpy.typing import NDArray

from kinmul.kernel.operand import DOSAGE, Packed, Share
from kinmul.kernel.portable import combine, count_codes, name, product, sketch

_MARKERS = 8400  # more than two slabs of any kernel, and a ragged end
_LARGEST_PRIME = (1 << 31) - 1


class WrongAnswer(ArithmeticError):
    """This machine's kernel must not be used."""


def prove() -> None:
    """Raise `WrongAnswer` unless extreme values come out right.

    Ordinary genotypes would not do: some CPUs' byte products saturate, but only on full-range bytes.
    """
    packed, values = _extreme_rows()
    raw = Share([[packed]], [1])
    _expect("raw x raw", product(raw, raw, _MARKERS, _LARGEST_PRIME), values @ values.T)
    for prime in (251, 1021, 65521):
        weights = [prime // 2, prime - 1]
        coded = Share([[packed], [packed[::-1].copy()]], weights)
        share = weights[0] * values + weights[1] * values[::-1]
        _expect(f"raw x coded mod {prime}", product(raw, coded, _MARKERS, prime), values @ share.T % prime)
        _expect(f"coded x coded mod {prime}", product(coded, coded, _MARKERS, prime), share @ share.T % prime)
        matrix = np.repeat([[prime // 2], [prime // 2 + 1], [prime - 1]], 600, axis=1)
        pieces = np.tile(np.repeat(matrix[:, 0], 23), (600, 1))
        _expect(f"combine mod {prime}", combine(matrix, list(pieces), prime), matrix @ pieces % prime)
    trials = np.full((2, len(packed)), 255, np.uint8)
    _expect("sketch", sketch([packed], DOSAGE, trials, _MARKERS), trials @ values)
    _expect("count", count_codes(packed)[:, 1:3] @ [1, 2], values.sum(axis=1))


def rate() -> float:
    """Raw multiply-adds a second of CPU time on one core, unpacking included. Takes about 20 ms."""
    rows, markers = 384, 3584
    share = Share([[np.random.default_rng(0).integers(0, 256, (rows, markers // 4), np.uint8)]], [1])
    times: list[float] = []
    while sum(times) < 0.02:
        start = time.thread_time()
        product(share, share, markers, _LARGEST_PRIME)
        times.append(time.thread_time() - start)
    # Where the clock ticks coarsely, a single run can seem to take no time.
    return rows * rows * markers / (min(times) or sum(times) / len(times))


def _extreme_rows() -> tuple[Packed, NDArray[np.int64]]:
    """Rows of one code each and random rows, which show misplaced markers; and their dosages."""
    packed = np.random.default_rng(0).integers(0, 256, (8, _MARKERS // 4), np.uint8)
    packed[[0, 1, 2, 5, 6, 7]] = np.array([0x55, 0xAA, 0x00, 0x55, 0xAA, 0xFF])[:, None]
    codes = (packed[:, :, None] >> np.array([0, 2, 4, 6])) & 3
    return packed, np.array(DOSAGE)[codes].reshape(len(packed), -1)


def _expect(what: str, got: NDArray, wanted: NDArray) -> None:
    if not np.array_equal(got, wanted):
        raise WrongAnswer(f"the {name()} kernel gets {what} wrong on this machine; take it out of the pool")
