"""Exact integer arithmetic on floating-point BLAS. It runs wherever numpy does."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.kernel.operand import Lens, Packed, Rows, Share, Singular, Stop, height, residue_type

SLAB = 2048  # markers at a time
_CODES = (np.arange(256)[:, None] >> np.array([0, 2, 4, 6])) & 3  # the four codes in each byte


def name() -> str:
    return "numpy"


def product(left: Share, right: Share, markers: int, prime: int, stop: Stop | None = None) -> NDArray:
    """left · rightᵀ modulo `prime`, as (left.height, right.height) residues."""
    dtype = _float_type(left.reach(prime) * right.reach(prime), prime)
    total = np.zeros((left.height, right.height), np.int64)
    for count, start in enumerate(range(0, markers, SLAB), start=1):
        if stop:
            stop.check()
        span = slice(start // 4, (min(start + SLAB, markers) + 3) // 4)
        slab: NDArray = _encode(left, span, prime).astype(dtype) @ _encode(right, span, prime).astype(dtype).T
        total += slab.astype(np.int64)
        if count % 512 == 0:  # 512 · 2⁵³ < 2⁶³
            total %= prime
    return (total % prime).astype(residue_type(prime))


def sketch(rows: Rows, lens: Lens, weights: NDArray[np.uint8], markers: int) -> NDArray[np.int32]:
    """weights · lens(rows) over the integers: (trials, height) by (height, markers)."""
    if height(rows) * 2 * 255 >= 1 << 31:
        raise ValueError(f"a sketch of {height(rows)} rows would overflow")
    table = np.array(lens, np.float32)[_CODES]
    out = np.zeros((len(weights), (markers + 3) // 4 * 4), np.int32)
    top = 0
    for part in rows:
        if not isinstance(part, int):
            step = max(1, min(4096, (1 << 20) // part.shape[1]))  # 4096 · 2 · 255 < 2²⁴
            for start in range(0, len(part), step):
                some = part[start : start + step]
                factors = weights[:, top + start : top + start + len(some)].astype(np.float32)
                out += (factors @ table.take(some, axis=0).reshape(len(some), -1)).astype(np.int32)
        top += height([part])
    return out[:, :markers]


def combine(matrix: NDArray[np.int64], pieces: Sequence[NDArray], prime: int) -> NDArray:
    """matrix · pieces modulo `prime`: (outputs, inputs) residues by `inputs` flat arrays of residues."""
    if len(pieces) * (prime - 1) ** 2 >= 1 << 53:
        raise ValueError(f"{len(pieces)} terms modulo {prime} would overflow")
    out = np.empty((len(matrix), len(pieces[0])), residue_type(prime))
    factors = matrix.astype(np.float64)
    step = max(1024, (1 << 20) // len(pieces))
    for start in range(0, out.shape[1], step):
        columns = np.array([piece[start : start + step] for piece in pieces], np.float64)
        out[:, start : start + step] = (factors @ columns).astype(np.int64) % prime
    return out


def count_codes(packed: Packed) -> NDArray[np.int64]:
    """How often each of the four codes stands in each row, filler included: (rows, 4)."""
    low, high = packed & 0x55, (packed >> 1) & 0x55
    ones, twos, threes = (
        np.bitwise_count(bits).sum(axis=1, dtype=np.int64) for bits in (low & ~high, high & ~low, low & high)
    )
    return np.stack([4 * packed.shape[1] - ones - twos - threes, ones, twos, threes], axis=1)


def invert(matrix: NDArray[np.int64], prime: int) -> NDArray[np.int64]:
    """The inverse of a square matrix of residues, by Gauss-Jordan elimination."""
    size = len(matrix)
    # Only the pivot's row and column are reduced at each step, so an entry gathers up to size · prime².
    if size * prime**2 >= 1 << 63:
        raise ValueError(f"inverting {size} rows modulo {prime} would overflow")
    work = np.concatenate([matrix, np.eye(size, dtype=np.int64)], axis=1)
    for step in range(size):
        column = work[:, step] % prime
        candidates = np.flatnonzero(column[step:])
        if not len(candidates):
            raise Singular(f"the matrix has no inverse modulo {prime}")
        pivot = step + candidates[0]
        if pivot != step:
            work[[step, pivot]] = work[[pivot, step]]
            column[[step, pivot]] = column[[pivot, step]]
        work[step] = work[step] % prime * pow(int(column[step]), -1, prime) % prime
        column[step] = 0
        others = np.flatnonzero(column)  # few, when most replies are raw blocks
        work[others, step:] -= column[others, None] * work[step, step:]
    return work[:, size:] % prime


def recombine(residues: Sequence[NDArray], primes: Sequence[int], low: int, out: NDArray[np.int32]) -> None:
    """Fill `out` with the numbers in [low, low + Π primes) that have these residues, by Garner's method.

    Those that do not fit in 32 bits wrap round. Only wrong residues give any, and the check sees to those.
    """
    if math.prod(primes) >= 1 << 62:
        raise ValueError(f"the product of the primes {primes} would overflow")
    # The largest intermediate is below Π primes or below the square of a prime.
    dtype: type = np.int32 if max(math.prod(primes) - low, max(primes) ** 2) < 1 << 31 else np.int64
    value: NDArray = residues[0].astype(dtype)
    modulus = primes[0]
    for residue, prime in zip(residues[1:], primes[1:], strict=True):
        gap = remainder(residue.astype(dtype) - value, prime)
        value += remainder(gap * pow(modulus, -1, prime), prime) * modulus
        modulus *= prime
    out[...] = remainder(value - low, modulus) + low if low else value


def reduce(residues: NDArray, modulus: int, prime: int) -> NDArray:
    """The numbers nearest to zero that have these residues modulo `modulus`, as residues of `prime`."""
    values = residues.astype(np.int64)
    return remainder(values - (values > modulus // 2) * modulus, prime).astype(residue_type(prime))


def remainder(values: NDArray, modulus: int) -> NDArray:
    """`values % modulus`. numpy vectorises division by a constant, but not the remainder."""
    return values - values // modulus * modulus


def _float_type(largest: int, prime: int) -> type:
    """The narrowest that holds a slab's sums, which stay within SLAB · largest, as whole numbers."""
    if SLAB * largest >= 1 << 53:
        raise ValueError(f"the prime {prime} is too large for coded shares")
    return np.float32 if SLAB * largest < 1 << 24 else np.float64


def _encode(share: Share, span: slice, prime: int) -> NDArray[np.int32]:
    """One slab of a share, with residues centred on zero."""
    weights = share.centred_weights(prime)
    largest = 2 * sum(map(abs, weights))
    wraps = largest > share.reach(prime)
    if wraps and largest + prime >= 1 << 31:
        raise ValueError(f"{len(share.blocks)} blocks modulo {prime} would overflow")
    out = np.zeros((share.height, span.stop - span.start, 4), np.int32)
    for block, weight in zip(share.blocks, weights, strict=True):
        table = (np.array(share.lens, np.int32) * weight)[_CODES]
        top = 0
        for part in block:
            if not isinstance(part, int):
                out[top : top + len(part)] += table.take(part[:, span], axis=0)
            top += height([part])
    if wraps:
        out -= (out + prime // 2) // prime * prime
    return out.reshape(share.height, 4 * out.shape[1])
