"""Prime fields: finding them, inverting matrices over them, and joining their residues."""

import math
from collections.abc import Iterator, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray


class Singular(ArithmeticError):
    """These replies do not determine the blocks."""


@cache
def is_prime(number: int) -> bool:
    return number > 1 and all(number % factor for factor in range(2, math.isqrt(number) + 1))


def primes_below(limit: int, *, least: int, order: int = 1) -> Iterator[int]:
    """Primes in [least, limit), largest first, whose fields have the `order`-th roots of unity."""
    start = limit - 1 - (limit - 2) % order
    return (number for number in range(start, max(least, 3) - 1, -order) if is_prime(number))


@cache
def generator(prime: int) -> int:
    """An element whose powers are all of the field but zero."""
    order = prime - 1
    divisors = {d for f in range(1, math.isqrt(order) + 1) if order % f == 0 for d in (f, order // f)}
    factors = [divisor for divisor in divisors if is_prime(divisor)]
    return next(g for g in range(2, prime) if all(pow(g, order // f, prime) != 1 for f in factors))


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


def recombine(residues: Sequence[NDArray], primes: Sequence[int], low: int) -> NDArray:
    """The numbers in [low, low + Π primes) that have these residues, by Garner's method."""
    if math.prod(primes) >= 1 << 62:
        raise ValueError(f"the product of the primes {primes} would overflow")
    if len(primes) == 1 and low == 0:
        return residues[0]
    # The largest intermediate is below Π primes or below the square of a prime.
    dtype: type = np.int32 if max(math.prod(primes) - low, max(primes) ** 2) < 1 << 31 else np.int64
    value: NDArray = residues[0].astype(dtype)
    modulus = primes[0]
    for residue, prime in zip(residues[1:], primes[1:], strict=True):
        gap = _reduce(residue.astype(dtype) - value, prime)
        value += _reduce(gap * pow(modulus, -1, prime), prime) * modulus
        modulus *= prime
    return _reduce(value - low, modulus) + low if low else value


def _reduce(values: NDArray, modulus: int) -> NDArray:
    """`values % modulus`. numpy vectorises division by a constant, but not the remainder."""
    return values - values // modulus * modulus
