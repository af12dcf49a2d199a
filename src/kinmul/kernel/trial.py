"""What a worker learns about its kernel before it joins: that it is right, and how fast."""

import time

import numpy as np
from numpy.typing import NDArray

from kinmul.kernel.chosen import combine, count_codes, invert, name, product, recombine, reduce, sketch
from kinmul.kernel.operand import DOSAGE, Packed, Share

_MARKERS = 8400  # more than two slabs of any kernel, and a ragged end
_LARGEST_PRIME = (1 << 31) - 1


class WrongAnswer(ArithmeticError):
    """This machine's kernel must not be used."""


def prove() -> None:
    """Raise `WrongAnswer` unless extreme values come out right.

    Ordinary genotypes would not do: some CPUs' byte products saturate, but only on full-range bytes.
    """
    packed, values = _extreme_rows()
    # Kernels go one way when the first rows are mostly 0, and another when they are not.
    for order in (slice(None), slice(None, None, -1)):
        raw = Share([[packed[order]]], [1])
        _expect("raw x raw", product(raw, raw, _MARKERS, _LARGEST_PRIME), values[order] @ values[order].T)
    for prime in (251, 1021, 65521):
        # Enough blocks that they are encoded, and not multiplied one by one.
        coded = Share([[packed], [packed[::-1]], *[[len(packed)]] * 14], [prime // 2] + [prime - 1] * 15)
        share = prime // 2 * values - values[::-1]
        wanted = values[::-1] @ share.T % prime
        _expect(f"raw x coded mod {prime}", product(raw, coded, _MARKERS, prime), wanted)
        _expect(f"coded x coded mod {prime}", product(coded, coded, _MARKERS, prime), share @ share.T % prime)
        matrix = np.repeat([[prime // 2], [prime // 2 + 1], [prime - 1]], 600, axis=1)
        pieces = np.tile(np.repeat(matrix[:, 0], 23), (600, 1))
        _expect(f"combine mod {prime}", combine(matrix, list(pieces), prime), matrix @ pieces % prime)
    _prove_residues()
    trials = np.full((2, len(packed)), 255, np.uint8)
    _expect("sketch", sketch([packed], DOSAGE, trials, _MARKERS), trials @ values)
    _expect("count", count_codes(packed)[:, 1:3] @ [1, 2], values.sum(axis=1))


def _prove_residues() -> None:
    primes = 65521, 251
    numbers = np.array([[-8_000_000, -1, 0, 32760, 32761, 8_000_000]] * 2)
    residues = [reduce(numbers % _LARGEST_PRIME, _LARGEST_PRIME, prime) for prime in primes]
    out = np.empty(numbers.shape, np.int32)
    recombine(residues, primes, -8_000_000, out)
    _expect("reducing and recombining", out, numbers)
    matrix = np.triu(np.full((20, 20), 32760))[::-1]
    _expect("invert", invert(matrix, 65521) @ matrix % 65521, np.eye(20))


def rate() -> float:
    """Raw multiply-adds a second of CPU time on one core, unpacking included. Takes about 40 ms.

    It is for minor allele frequencies that are log-uniform from 0.01 to 0.5. The C kernel takes up to 2.5
    times as long on denser genotypes.
    """
    rng, markers = np.random.default_rng(0), 16_384
    alleles = rng.random((2, 16, markers), np.float32) < 0.01 * 50 ** rng.random(markers, np.float32)
    packed = np.tile(
        alleles.sum(axis=0, dtype=np.uint8).reshape(16, -1, 4) @ np.array([1, 4, 16, 64], np.uint8), (48, 1)
    )
    # The better of two, since a first run also waits for its memory, which can take ten times as long.
    small = max(_time(packed[:256, :1024]) for _ in range(2))
    return max(_time(packed) for _ in range(2)) if small > 1e11 else small  # typical, if there is the time


def _time(packed: Packed) -> float:
    share, markers = Share([[packed]], [1]), 4 * packed.shape[1]
    start, runs = time.thread_time(), 0
    while (seconds := time.thread_time() - start) < 0.003:
        product(share, share, markers, _LARGEST_PRIME)
        runs += 1
    return runs * len(packed) ** 2 * markers / seconds


def _extreme_rows() -> tuple[Packed, NDArray[np.int64]]:
    """Rows of one code each and random rows, which show misplaced markers; and their dosages."""
    packed = np.random.default_rng(0).integers(0, 256, (8, _MARKERS // 4), np.uint8)
    packed[[0, 1, 2, 3, 5, 6, 7]] = np.array([0x00, 0xFF, 0x00, 0x00, 0x55, 0xAA, 0xAA])[:, None]
    codes = (packed[:, :, None] >> np.array([0, 2, 4, 6])) & 3
    return packed, np.array(DOSAGE)[codes].reshape(len(packed), -1)


def _expect(what: str, got: NDArray, wanted: NDArray) -> None:
    if not np.array_equal(got, wanted):
        raise WrongAnswer(f"the {name()} kernel gets {what} wrong on this machine; take it out of the pool")
