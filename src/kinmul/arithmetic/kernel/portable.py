"""Exact integer arithmetic on floating-point BLAS. It runs wherever numpy does."""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel.bits import equal_runs
from kinmul.arithmetic.kernel.forms import Form
from kinmul.arithmetic.kernel.operand import (
    KING_PARTS,
    WIDE,
    Entries,
    Packed,
    Residues,
    Rows,
    Share,
    Singular,
    Stop,
    Terms,
    height,
    is_king,
    residue_type,
    some_markers,
    term_reach,
    weighted_reach,
)

SLAB = 2048  # markers at a time
TERM_SLAB = 256  # in sums of terms, which take three floats for each
_CODES = (np.arange(256)[:, None] >> np.array([0, 2, 4, 6])) & 3  # the four codes in each byte


def name() -> str:
    return "numpy"


def product(
    left: Share, right: Share, markers: int, prime: int, stop: Stop | None = None, prefer: Form | None = None
) -> Residues:
    """left · rightᵀ modulo `prime`, as (left.height, right.height) residues.

    A C kernel takes its cheapest form, or `prefer` if that can multiply these shares. That is for tests.
    """
    total = np.zeros((left.height, right.height), np.int64)
    if is_king(left, right):
        for factor, a, b in KING_PARTS:
            total += np.int64(factor) * product(
                replace(left, coding=a), replace(right, coding=b), markers, prime, stop
            )
        return (total % prime).astype(residue_type(prime))
    dtype = _float_type(left.reach(prime) * right.reach(prime), prime)
    for count, start in enumerate(range(0, markers, SLAB), start=1):
        if stop:
            stop.check()
        span = slice(start // 4, (min(start + SLAB, markers) + 3) // 4)
        slab: NDArray[np.number] = (
            _encode(left, span, prime).astype(dtype) @ _encode(right, span, prime).astype(dtype).T
        )
        total += slab.astype(np.int64)
        if count % 512 == 0:  # 512 · 2⁵³ < 2⁶³
            total %= prime
    return (total % prime).astype(residue_type(prime))


def weighted_product(
    left: Share,
    right: Share,
    weights: NDArray[np.int32],
    stop: Stop | None = None,
    prefer: Form | None = None,
) -> NDArray[np.int64]:
    """left · diag(weights) · rightᵀ over the integers. The shares' own weights are given modulo WIDE.

    No marker may add 2³⁰ or more to an entry. A C kernel is fast if few weights differ.
    """
    weighted_reach(left, right, weights)
    total = np.zeros((left.height, right.height), np.int64)
    for start in range(0, len(weights), SLAB):
        if stop:
            stop.check()
        some = weights[start : start + SLAB].astype(np.float64)
        span = slice(start // 4, (start + len(some) + 3) // 4)
        a, b = (_encode(share, span, WIDE)[:, : len(some)] for share in (left, right))
        total += (a * some @ b.T).astype(np.int64)
    return total


def reorder(rows: Rows, start: int, end: int, order: NDArray[np.int32]) -> Packed:
    """A copy of the markers from `start` to `end` in this order, where -1 stands for a missing call.

    `start` is a multiple of four, and the order's length one of REORDERED. Rows of padding are left out.
    """
    copies: list[NDArray[np.integer]] = [np.empty((0, len(order) // 4), np.uint8)]
    for part in some_markers(rows, start, end):
        if not isinstance(part, int):
            codes = part[:, order >> 2] >> (order % 4 * 2).astype(np.uint8) & 3 | (order < 0) * np.uint8(3)
            copies.append(codes[:, ::4] | codes[:, 1::4] << 2 | codes[:, 2::4] << 4 | codes[:, 3::4] << 6)
    return np.concatenate(copies).astype(np.uint8, copy=False)


def product_of_runs(
    left: Share, right: Share, levels: NDArray[np.int32], stop: Stop | None = None, prefer: Form | None = None
) -> NDArray[np.int32]:
    """Multiplies as `weighted_product` does, where each run of WEIGHED markers has one weight.

    Entries must be under 2³⁰.
    """
    total = np.zeros((left.height, right.height), np.int32)
    for level, markers in equal_runs(levels):
        a, b = (
            replace(share, blocks=[some_markers(each, markers.start, markers.stop) for each in share.blocks])
            for share in (left, right)
        )
        total += level * signed(product(a, b, len(markers), WIDE, stop))
    return total


def sum_terms(
    left: Rows, right: Sequence[Rows], terms: Sequence[Terms], stop: Stop | None = None
) -> NDArray[np.int64]:
    """Σ terms[block][marker, left's genotype, the block's genotype] over all markers and right blocks.

    The result has an entry for each left row and each row of a block, and is exact if it fits 64 bits.
    """
    term_reach(terms)
    total = np.zeros((height(left), height(right[0])), np.int64)
    for start in range(0, len(terms[0]), TERM_SLAB):
        if stop:
            stop.check()
        markers = np.arange(start, min(start + TERM_SLAB, len(terms[0])))
        chosen = np.zeros((total.shape[1], len(markers), 3), np.int64)
        for block, each in zip(right, terms, strict=True):
            by_code = np.pad(each[markers], ((0, 0), (0, 0), (0, 1)))
            chosen += by_code[markers - start, :, _codes(block, markers)]
        is_genotype = _codes(left, markers)[:, :, None] == np.arange(3)
        a, b = (
            each.reshape(len(each), 3 * len(markers)).astype(np.float64) for each in (is_genotype, chosen)
        )
        total += (a @ b.T).astype(np.int64)  # TERM_SLAB · 2⁴⁴ < 2⁵³
    return total


def combine(matrix: NDArray[np.int64], pieces: Sequence[Residues], prime: int) -> Residues:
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


def signed(residues: NDArray[np.integer]) -> NDArray[np.int32]:
    """Turns residues modulo WIDE, in place, into the numbers nearest to zero that they stand for."""
    entries = residues.view(np.int32)
    entries -= (entries >> 30) * np.int32(WIDE)
    return entries


def reaching(entries: Entries, bars: Sequence[NDArray[np.int32]], most: int) -> NDArray[np.intp] | None:
    """Returns the (row, column) of each entry that is at least its row's bar plus its column's, in order.

    Entries beyond the bars are left out. It returns None if there are over `most`. An entry less its column's
    bar must fit 32 bits.
    """
    of_rows, of_columns = bars
    reaches = entries[: len(of_rows), : len(of_columns)] - of_columns >= of_rows[:, None]
    return np.argwhere(reaches) if np.count_nonzero(reaches) <= most else None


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
    return np.asarray(work[:, size:] % prime, np.int64)


def recombine(residues: Sequence[Residues], primes: Sequence[int], low: int, out: Entries) -> None:
    """Fill `out` with the numbers in [low, low + Π primes) that have these residues, by Garner's method.

    Those that do not fit in `out` wrap round. Only wrong residues give any, and the check sees to those.
    """
    if math.prod(primes) >= 1 << 62:
        raise ValueError(f"the product of the primes {primes} would overflow")
    # The largest intermediate is below Π primes or below the square of a prime.
    dtype: type = np.int32 if max(math.prod(primes) - low, max(primes) ** 2) < 1 << 31 else np.int64
    value: NDArray[np.integer] = residues[0].astype(dtype)
    modulus = primes[0]
    for residue, prime in zip(residues[1:], primes[1:], strict=True):
        gap = remainder(residue.astype(dtype) - value, prime)
        value += remainder(gap * pow(modulus, -1, prime), prime) * modulus
        modulus *= prime
    out[...] = remainder(value - low, modulus) + low if low else value


def reduce(residues: Residues, modulus: int, prime: int) -> Residues:
    """The numbers nearest to zero that have these residues modulo `modulus`, as residues of `prime`."""
    values = residues.astype(np.int64)
    return remainder(values - (values > modulus // 2) * modulus, prime).astype(residue_type(prime))


def remainder(values: NDArray[np.integer], modulus: int) -> NDArray[np.integer]:
    """`values % modulus`. numpy vectorises division by a constant, but not the remainder."""
    multiples: NDArray[np.integer] = values // modulus * modulus
    return values - multiples


def _float_type(largest: int, prime: int) -> type:
    """The narrowest that holds a slab's sums, which stay within SLAB · largest, as whole numbers."""
    if SLAB * largest >= 1 << 53:
        raise ValueError(f"the prime {prime} is too large for coded shares")
    return np.float32 if SLAB * largest < 1 << 24 else np.float64


def _codes(rows: Rows, markers: NDArray[np.int64]) -> NDArray[np.int64]:
    """Rows of zeros are read as missing calls, whose terms are zero."""
    parts = [
        np.full((part, len(markers)), 3)
        if isinstance(part, int)
        else _CODES[part[:, markers // 4], markers % 4]
        for part in rows
    ]
    return np.concatenate(parts)


def _encode(share: Share, span: slice, prime: int) -> NDArray[np.int32]:
    """One slab of a share, with residues centred on zero."""
    weights = share.centred_weights(prime)
    largest = 2 * sum(map(abs, weights))
    wraps = largest > share.reach(prime)
    if wraps and largest + prime >= 1 << 31:
        raise ValueError(f"{len(share.blocks)} blocks modulo {prime} would overflow")
    out = np.zeros((share.height, span.stop - span.start, 4), np.int32)
    for block, weight in zip(share.blocks, weights, strict=True):
        table = (np.array(share.coding, np.int32) * weight)[_CODES]
        top = 0
        for part in block:
            if not isinstance(part, int):
                out[top : top + len(part)] += table.take(part[:, span], axis=0)
            top += height([part])
    if wraps:
        out -= (out + prime // 2) // prime * prime
    return out.reshape(share.height, 4 * out.shape[1])
