"""Finding prime fields, and their generators."""

import math
from collections.abc import Iterator
from functools import cache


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
