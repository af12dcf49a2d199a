"""Exact integer arithmetic on floating-point BLAS. It runs wherever numpy does."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.kernel.operand import Lens, Packed, Rows, Share, Stop, height, residue_type, usual_reach

SLAB = 2048  # markers at a time
_CODES = (np.arange(256)[:, None] >> np.array([0, 2, 4, 6])) & 3  # the four codes in each byte


def name() -> str:
    return "numpy"


def cost(left_blocks: int, right_blocks: int, prime: int) -> float:
    """The price of a multiply-add between shares of so many blocks, encoding apart. Raw x raw costs 1."""
    largest = usual_reach(left_blocks, prime) * usual_reach(right_blocks, prime)
    return 1.0 if SLAB * largest < 1 << 24 else 2.0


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
