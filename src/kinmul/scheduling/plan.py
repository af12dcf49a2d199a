"""A job's plan: all that decides its replies and its table, and nothing about who computes them.

The rows of A are cut into *bands*, and each band into p *blocks* of `grain[0]` rows; likewise B with q.
One band of each makes a *chunk* of the table, which is a codeword of its own: each point answers it with a
*piece* of shape `grain`. A *stripe* is a rectangle of chunks that a worker answers in one go, so that
encoding a band serves many chunks.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Literal

import msgspec

from kinmul.coding.code import Basis, Code
from kinmul.genotypes.chunks import digest
from kinmul.kernel import Lens

Scheme = Literal["polynomial", "uncoded"]


class Cohort(msgspec.Struct, frozen=True, kw_only=True):
    """A confirmed cohort. Every figure was computed by the service from the stored chunks."""

    id: str
    digest: str  # of its index, and so of its content
    samples: int
    markers: int
    max_square_norm: int  # the largest Σ genotype² of any sample
    missing: int = 0  # calls


class Product(msgspec.Struct, frozen=True):
    """left(A) · right(B)ᵀ, whose entries are proven to lie in [low, high]."""

    left: Lens
    right: Lens
    low: int
    high: int

    def primes_from(self, primes: tuple[int, ...]) -> tuple[int, ...]:
        """As many of these primes as it takes to tell all possible entries apart."""
        for count in range(1, len(primes) + 1):
            if math.prod(primes[:count]) > self.high - self.low:
                return primes[:count]
        raise ValueError(f"the primes {primes} cannot tell {self.low} to {self.high} apart")


class Reducer(msgspec.Struct, frozen=True):
    """What is stored: the one product as it is, or the pairs whose kinship is at least `minimum`."""

    kind: Literal["table", "kinship"] = "table"
    minimum: float | None = None
    within: bool = False  # one cohort with itself: each pair once, with row < column


class Request(msgspec.Struct, frozen=True, kw_only=True):
    """What a researcher asked for. Whatever is None is the planner's to choose."""

    a: Cohort
    b: Cohort
    reducer: Reducer = Reducer()
    scheme: Scheme = "polynomial"
    p: int | None = None
    q: int | None = None
    workers: int | None = None
    split_both: bool = False
    basis: Basis | None = None
    prime_bits: int | None = None


@dataclass(frozen=True)
class Stripe:
    rows: range  # bands of A
    columns: range  # bands of B
    chunks: tuple[int, ...]


class Plan(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    a: Cohort
    b: Cohort
    products: tuple[Product, ...]
    reducer: Reducer
    scheme: Scheme
    basis: Basis
    p: int
    q: int
    workers: int
    primes: tuple[int, ...]
    grain: tuple[int, int]  # rows in a block of A, and of B
    stripe_bands: tuple[int, int]
    teams: int = 1  # of `workers` each, which use the same code on different stripes
    symmetric: bool = False  # chunks below the diagonal are left out; a table's mirror those above
    pinned: bool = False  # the researcher named the code

    @cached_property
    def digest(self) -> str:
        return digest(msgspec.json.encode(self))

    @cached_property
    def code(self) -> Code:
        return Code(self.basis, self.p, self.q, self.workers, self.primes)

    @property
    def needed(self) -> int:
        """Replies that decode a stripe."""
        return self.p * self.q

    @property
    def seats(self) -> int:
        """Workers in all."""
        return self.workers * self.teams

    @cached_property
    def layers(self) -> tuple[tuple[Product, int], ...]:
        """Each product with each of its primes. A piece is one array of residues for each, end to end."""
        return tuple((each, prime) for each in self.products for prime in each.primes_from(self.primes))

    @property
    def markers(self) -> int:
        return self.a.markers

    @property
    def chunk_shape(self) -> tuple[int, int]:
        return self.p * self.grain[0], self.q * self.grain[1]

    @cached_property
    def grid(self) -> tuple[int, int]:
        """Bands of A and of B. Chunks are numbered along the rows of this grid."""
        height, width = self.chunk_shape
        return -(-self.a.samples // height), -(-self.b.samples // width)

    def bands_of(self, chunk: int) -> tuple[int, int]:
        return divmod(chunk, self.grid[1])

    @cached_property
    def stripes(self) -> tuple[Stripe, ...]:
        (down, across), (tall, wide) = self.grid, self.stripe_bands
        stripes = []
        for left in range(0, across, wide):
            for top in range(0, down, tall):
                rows, columns = range(top, min(top + tall, down)), range(left, min(left + wide, across))
                chunks = [r * across + c for r in rows for c in columns if r <= c or not self.symmetric]
                if chunks:
                    stripes.append(Stripe(rows, columns, tuple(chunks)))
        return tuple(stripes)

    @cached_property
    def chunks(self) -> tuple[int, ...]:
        """Every chunk that is stored."""
        return tuple(chunk for stripe in self.stripes for chunk in stripe.chunks)
