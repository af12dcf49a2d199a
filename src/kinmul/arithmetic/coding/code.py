"""A code is two coefficient vectors for each point: uₙ over A's blocks and vₙ over B's.

The reply at point n is (Σ uₙ[i]·Aᵢ)·(Σ vₙ[j]·Bⱼ)ᵀ = Σ uₙ[i]·vₙ[j]·Cᵢⱼ, one linear equation in the pq blocks
of the table.

grid       Ã(x) and B̃(y) in two variables, from a table of small codes: see grid.py. This is the default.

The other two bases take any p, q and number of points. They have Ã(x) = Σ Aᵢ·xⁱ and a B̃ of degree q − 1 in
xᵖ. Their product is then a polynomial of degree pq − 1, which any pq distinct points determine.

monomial   B̃(x) = Σ Bⱼ·xᵖʲ, at the points 0, 1, 2, …
lagrange   B̃(x) = Σ Bⱼ·ℓⱼ(xᵖ), at cosets of the p-th roots of unity. On coset j < q, B̃ is Bⱼ itself, so the
           first pq points multiply raw genotypes on one side, and on both if p = 1. When q = 1 the two sides
           change places, so that a small B is the one that everybody holds whole.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic import kernel
from kinmul.arithmetic.coding import field, grid

Basis = Literal["grid", "monomial", "lagrange"]


def root_order(basis: Basis, p: int, q: int) -> int:
    """The order of the roots of unity that such a code's fields must have."""
    return p if basis == "lagrange" and q > 1 else 1


@dataclass(frozen=True)
class Code:
    basis: Basis
    p: int
    q: int
    points: int
    primes: tuple[int, ...]

    def __post_init__(self) -> None:
        if min(self.p, self.q) < 1 or self.points < self.p * self.q:
            raise ValueError(f"{self.p} x {self.q} blocks cannot be had from {self.points} points")
        if len(set(self.primes)) != len(self.primes) or not self.primes:
            raise ValueError(f"the primes {self.primes} must be distinct, and at least one")
        for prime in self.primes:
            if not field.is_prime(prime) or prime <= self.points:
                raise ValueError(f"{prime} is not a prime above the number of points, {self.points}")
            if (prime - 1) % root_order(self.basis, self.p, self.q):
                raise ValueError(f"there are no roots of unity of order {self.p} modulo {prime}")
        if self.basis == "grid" and (spares := self.points - self.p * self.q):
            known = len(grid.spare_weights(self.p, self.q))
            if spares > known or not set(self.primes) <= set(grid.PRIMES):
                raise ValueError(
                    f"the {self.p} x {self.q} grid code is proven for {known} spares under the primes "
                    f"{grid.PRIMES}, not for {spares} under {self.primes}"
                )

    def vectors(self, point: int, prime: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """uₙ and vₙ modulo one of the primes."""
        return _vectors(self.basis, self.p, self.q, point, prime)

    def blocks_mixed(self, point: int) -> tuple[int, int]:
        """How many blocks go into this point's share of A, and of B. One is a raw block, as it is."""
        if self.basis == "grid" and point < self.p * self.q:
            return 1, 1
        if self.basis == "lagrange" and point < self.p * self.q:
            return (1 if self.q == 1 else self.p), 1
        return self.p, self.q

    def is_small(self, point: int) -> bool:
        """Whether its weights are the same small integers under every prime, so one product serves all."""
        return (
            self.basis == "grid"
            or self.blocks_mixed(point) == (1, 1)
            or (self.basis == "lagrange" and self.blocks_mixed(point) == (2, 1) and self.q > 1)
        )

    def decoder(self, points: Sequence[int], prime: int) -> NDArray[np.int64]:
        """The matrix that turns the replies at these pq points into the blocks, Cᵢⱼ at row j·p + i."""
        if len(set(points)) != len(points) or len(points) != self.p * self.q:
            raise ValueError(f"decoding takes {self.p * self.q} distinct points, not {sorted(points)}")
        if not all(0 <= point < self.points for point in points):
            raise ValueError(f"the points {sorted(points)} are not all among the code's {self.points}")
        return _decoder(self, tuple(points), prime)


@lru_cache(maxsize=16)
def _decoder(code: Code, points: tuple[int, ...], prime: int) -> NDArray[np.int64]:
    vectors = (code.vectors(point, prime) for point in points)
    inverse = kernel.invert(np.array([np.outer(v, u).ravel() % prime for u, v in vectors], np.int64), prime)
    inverse.flags.writeable = False
    return inverse


@lru_cache(maxsize=4096)
def _vectors(basis: Basis, p: int, q: int, point: int, prime: int) -> tuple[tuple[int, ...], tuple[int, ...]]:
    if basis == "grid":
        u, v = (tuple(weight % prime for weight in side) for side in grid.weights(p, q, point))
        return u, v
    if basis == "lagrange" and q == 1:
        return _lagrange_weights(1, p, point, prime), (1,)
    if basis == "monomial":
        x = point
        v = tuple(pow(x, p * j, prime) for j in range(q))
    else:
        coset, root = divmod(point, p)
        x = _leader(p, coset, prime) * pow(field.generator(prime), root * (prime - 1) // p, prime) % prime
        v = _lagrange_weights(p, q, coset, prime)
    return tuple(pow(x, i, prime) for i in range(p)), v


def _leader(p: int, coset: int, prime: int) -> int:
    """One point of this coset. For p = 2 they are ±1, ±2, …: the same small numbers under every prime."""
    return coset + 1 if p <= 2 else pow(field.generator(prime), coset, prime)


@lru_cache(maxsize=1024)
def _lagrange_weights(p: int, q: int, coset: int, prime: int) -> tuple[int, ...]:
    """ℓⱼ(xᵖ) for each j, for any x in this coset."""
    if coset < q:
        return tuple(int(j == coset) for j in range(q))
    nodes, scales = _lagrange_nodes(p, q, prime)
    y = pow(_leader(p, coset, prime), p, prime)
    whole = math.prod(y - node for node in nodes) % prime
    return tuple(whole * pow((y - n) * s, -1, prime) % prime for n, s in zip(nodes, scales, strict=True))


@lru_cache(maxsize=64)
def _lagrange_nodes(p: int, q: int, prime: int) -> tuple[list[int], list[int]]:
    nodes = [pow(_leader(p, j, prime), p, prime) for j in range(q)]
    return nodes, [math.prod(node - other for other in nodes if other != node) % prime for node in nodes]
