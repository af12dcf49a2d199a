"""A job's plan: all that decides its replies and its table, and nothing about who computes them.

The table is cut into *tiles*, and a *stripe* is a rectangle of tiles that a worker answers in one task.

In a systematic code, which is the default, a stripe is p x q tiles. Its rows of A are p *blocks* and its rows
of B are q, and the reply at each of the first pq points is one of its tiles.

In a textbook code, each tile is p x q blocks and is decoded by itself. Every point answers it with a *piece*.
"""

import itertools
import math
from bisect import bisect_left, bisect_right
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.kinds import AnyReducer
from kinmul.analyses.sampling import Sampling
from kinmul.analyses.table import TableReducer
from kinmul.analyses.terms import Rounding
from kinmul.arithmetic.coding.code import Basis, Code
from kinmul.arithmetic.kernel import GenotypeCoding
from kinmul.data.chunks import chunk_rows, digest

Scheme = Literal["polynomial", "uncoded", "replicated"]  # the last two are baselines
TABLE_ROWS = 512  # the kernel is fastest on multiples of this, from twice it up
MOST_LOOKED_UP, SMALLEST_PANEL = 2048, 32 << 20  # samples, and bytes
SPAN_MARKERS = 257 * 256  # an odd number of cache lines, so that rows do not all meet in one set
SCREEN = -1  # as a product's `limb`: each marker has its weight from `analyses/grm_screen.py`
SAMPLED = -2  # likewise: only the markers that `analyses/sampling.py` draws count, each with its weight


def is_lookup(few: int, many: int, markers: int) -> bool:
    """Whether reading the larger cohort, the *panel*, costs about as much as multiplying it, or more."""
    return few <= min(MOST_LOOKED_UP, many // 8) and many * markers // 4 >= SMALLEST_PANEL


class Version(NamedTuple):
    """What a cohort was before a batch was appended to it."""

    id: str
    samples: int


class ViewOf(msgspec.Struct, frozen=True):
    """Where a view's chunks come from."""

    parent: "CohortFacts"  # never a view itself
    choice: str  # the digest of a `protocol.choices.Choice`


class CohortFacts(msgspec.Struct, frozen=True, kw_only=True):
    """A confirmed cohort. Every figure was computed by the service from the stored chunks."""

    id: str
    digest: str  # of its index, and so of its content
    samples: int
    markers: int
    max_square_norm: int  # the largest Σ genotype² of any sample
    missing: int = 0  # calls
    earlier: tuple[Version, ...] | msgspec.UnsetType = msgspec.UNSET  # oldest first, if it has grown
    view: ViewOf | msgspec.UnsetType = msgspec.UNSET  # if the store has only its index

    @property
    def first_version(self) -> str:
        return self.earlier[0].id if self.earlier else self.id

    def stored_under(self, chunk: int) -> str:
        """The cohort under whose prefix the store has this chunk: the first version in which it was full."""
        earlier, end = self.earlier or (), (chunk + 1) * chunk_rows(self.markers)
        at = bisect_left(earlier, end, key=lambda version: version.samples)
        return earlier[at].id if at < len(earlier) else self.id


class Product(msgspec.Struct, frozen=True, omit_defaults=True):
    """left(A) · right(B)ᵀ, whose entries are proven to lie in [low, high].

    With a `limb`, each marker that is called in both samples adds that limb of the reducer's term, and not 1.
    """

    left: GenotypeCoding
    right: GenotypeCoding
    low: int
    high: int
    limb: int | None = None  # those of a matrix's weights follow those of its terms
    group: int | None = None  # it is only over those markers of this group that count

    def primes_from(self, primes: tuple[int, ...]) -> tuple[int, ...]:
        """As many of these primes as it takes to tell all possible entries apart."""
        for count in range(1, len(primes) + 1):
            if math.prod(primes[:count]) > self.high - self.low:
                return primes[:count]
        raise ValueError(f"the primes {primes} cannot tell {self.low} to {self.high} apart")


class Rescaled(msgspec.Struct, frozen=True, kw_only=True):
    """Only in stored plans of 0.3.0: the samples whose entries in VanRaden's matrix are on another scale."""

    samples: int  # their number
    rows: tuple[int, ...]  # the first few
    factors: tuple[float, float]  # the least and the largest by which their entries are multiplied


class Request(msgspec.Struct, frozen=True, kw_only=True):
    """What a researcher asked for. Whatever is None is the planner's to choose."""

    a: CohortFacts
    b: CohortFacts
    reducer: AnyReducer = TableReducer()
    rounding: Rounding | None = None  # if the reducer has terms
    centred_by: str | None = None  # if it centres instead: the digest of the markers' counts
    counts_checksum: int | None = None  # in either case: what the workers' checksums of those add up to
    counts_of_b: str | None = None  # between two cohorts: the digest of the second's counts
    sampling: Sampling | None = None  # if a part of the markers is to rule out most pairs
    scheme: Scheme = "polynomial"
    p: int | None = None
    q: int | None = None
    workers: int | None = None
    split_both: bool = False
    basis: Basis | None = None
    prime_bits: int | None = None


class Earlier(msgspec.Struct, frozen=True, kw_only=True):
    """A result for earlier versions of a plan's cohorts, which has the same tile shape."""

    job: str
    samples: tuple[int, int]  # the first of A, and of B, that it has too
    across: int  # its bands of B
    same_code: bool  # so each of its segments is still the work of one point
    same_lists: bool  # its tiles are to the byte what this plan would make, and not only in their pairs
    saves_s: float  # it is worth waiting so long until the store has it
    sampled: bool | msgspec.UnsetType = msgspec.UNSET  # some of its tiles come from a sampled screen


@dataclass(frozen=True)
class Stripe:
    rows: range  # bands of A
    columns: range  # bands of B
    tiles: tuple[int, ...]


class Plan(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """Ledgers, backups and provenance hold plans as JSON, so two fields are stored under older names."""

    a: CohortFacts
    b: CohortFacts
    products: tuple[Product, ...]
    reducer: AnyReducer
    scheme: Scheme
    basis: Basis
    p: int
    q: int
    workers: int
    primes: tuple[int, ...]
    block_shape: tuple[int, int] = msgspec.field(name="grain")  # rows in a block of A, and of B
    stripe_bands: tuple[int, int]
    groups: int = msgspec.field(default=1, name="teams")  # coding groups, each of `workers` workers
    symmetric: bool = False  # tiles below the diagonal are left out; a table's mirror those above
    pinned: bool = False  # the researcher named the code
    earlier: Earlier | msgspec.UnsetType = msgspec.UNSET
    rounding: Rounding | None = None  # if the reducer has terms
    centred_by: str | None = None  # if it centres instead: the digest of the markers' counts
    counts_checksum: int | None = None  # as in `Request`. Plans of commit fe26d86 and earlier have none
    rescaled: Rescaled | msgspec.UnsetType = msgspec.UNSET
    # Tasks hold their rows for one span of the markers at a time. That changes no reply.
    splits_markers: bool | msgspec.UnsetType = msgspec.UNSET
    # PC-Relate's model of ancestry. It is the job's second cohort in the ledger, and `b` is then `a`.
    model: CohortFacts | msgspec.UnsetType = msgspec.UNSET
    sampling: Sampling | msgspec.UnsetType = msgspec.UNSET  # as in `Request`
    counts_of_b: str | msgspec.UnsetType = msgspec.UNSET  # as in `Request`

    def __post_init__(self) -> None:
        if self.scheme == "uncoded" and self.stripe_bands != (1, 1):  # as commit 3f03ce4 planned it
            msgspec.structs.force_setattr(self, "stripe_bands", (1, 1))
        # Earlier versions stored plink2's matrix, in which every marker counts, under the name "gcta".
        counts_all = self.rounding and self.rounding.markers is None
        if counts_all and isinstance(self.reducer, GrmReducer) and self.reducer.method == "gcta":
            msgspec.structs.force_setattr(self, "reducer", self.reducer.with_method("plink2"))

    @cached_property
    def digest(self) -> str:
        return digest(msgspec.json.encode(self))

    @cached_property
    def code(self) -> Code:
        if self.scheme != "polynomial":
            return Code("grid", 1, 1, 1, self.primes)
        return Code(self.basis, self.p, self.q, self.workers, self.primes)

    @property
    def protocol(self) -> int:
        """The least protocol that a node must speak to take part."""
        return self.reducer.protocol

    @property
    def systematic(self) -> bool:
        return self.basis == "grid" or self.scheme != "polynomial"

    def point_of(self, tile: int) -> int | None:
        """The point whose reply is this tile, if the code is systematic."""
        row, column = self.bands_of(tile)
        return row % self.p * self.q + column % self.q if self.systematic else None

    def tile_at(self, stripe: int, point: int) -> int | None:
        """The tile that this point's reply is, unless the table does not store it."""
        return next((tile for tile in self.stripe(stripe).tiles if self.point_of(tile) == point), None)

    def stripe_of(self, tile: int) -> int:
        (row, column), (tall, wide) = self.bands_of(tile), self.stripe_bands
        return self.stripes_before[column // wide] + row // tall

    def relative_price(self, point: int) -> float:
        """How many times as long as the first point's this point's product takes, before `discount`."""
        if not point >= self.needed > 1:
            return 1.0
        if self.basis != "grid":
            return 3.0 if self.basis == "lagrange" else 1.0
        if self.rounding:  # a sum of terms passes once over each block of A, with larger tables
            return 1.5 * self.p
        # Only shares of two blocks with the smallest weights suit the kernel's lists. Others are dense bytes.
        return 2.0 if self.needed == 2 or (self.p == self.q == 2 and point < self.needed + 2) else 3.3

    @property
    def discount(self) -> float:
        """The share of its usual price that a raw product of this shape costs, by lists of single bits.

        A spare's parity gets none.
        """
        if (self.rounding and not self.screened) or not self.systematic:
            return 1.0
        padding = sum(-(-side // TABLE_ROWS) * TABLE_ROWS / side for side in self.reply_shape) / 2
        return min(1.0, 0.47 * padding + sum(45 / side for side in self.reply_shape))

    @property
    def reply_shape(self) -> tuple[int, int]:
        """The entries that a point computes for a whole stripe."""
        tall, wide = (1, 1) if self.systematic else self.stripe_bands
        return tall * self.block_shape[0], wide * self.block_shape[1]

    @property
    def needed(self) -> int:
        """Replies that decode a stripe."""
        return self.p * self.q

    @property
    def slots(self) -> int:
        """Workers in all, on a pool that has room for every group."""
        return self.workers * self.groups

    @cached_property
    def layers(self) -> tuple[tuple[Product, int], ...]:
        """Each product with each of its primes. A piece is one array of residues for each, end to end."""
        return tuple((each, prime) for each in self.products for prime in each.primes_from(self.primes))

    @property
    def entry_type(self) -> np.dtype[np.signedinteger]:
        """Of a tile's products, as they travel and are decoded."""
        return np.dtype("<i8" if self.rounding else "<i4")

    @property
    def marker_counts(self) -> str | None:
        """The digest of the counts of each marker's genotypes, if the reducer needs them."""
        return self.rounding.counts if self.rounding else self.centred_by

    @property
    def markers(self) -> int:
        return self.a.markers

    @property
    def multiplied_markers(self) -> int:
        """About how many are in each coded product. A sampled one fills up its last run of each weight."""
        return int(self.sampling.share * self.markers) + 768 if self.sampling else self.markers

    @property
    def held_markers(self) -> int:
        """How many a task holds at a time."""
        return min(self.markers, SPAN_MARKERS) if self.splits_markers else self.markers

    @property
    def marker_spans(self) -> list[range]:
        whole = range(self.markers)
        return [whole[at : at + self.held_markers] for at in whole[:: self.held_markers]]

    @property
    def has_missing(self) -> bool:
        return self.a.missing + self.b.missing > 0

    @property
    def has_marker_lists(self) -> bool:
        return isinstance(self.reducer, GrmReducer) and bool(self.reducer.lists)

    @property
    def passes(self) -> int:
        """How many of its products each marker is in."""
        return len(self.products) // self.reducer.matrices

    @property
    def panel_side(self) -> int | None:
        """0 if this is a lookup in A, 1 if it is one in B, and else None."""
        few, many = sorted((self.a.samples, self.b.samples))
        return int(many == self.b.samples) if is_lookup(few, many, self.markers) else None

    @cached_property
    def most_products(self) -> int:
        """That a tile may hold."""
        full = len(self.reducer.codings(has_missing=self.has_missing))
        if self.rounding and self.rounding.screen:
            return 1 + len(self.rounding.bounds) + full
        return 1 + full if self.sampling else max(len(self.products), full)

    @property
    def product_counts(self) -> set[int]:
        """How many a tile may hold. After a sampled product that left too many pairs come the usual ones."""
        return {len(self.products), self.most_products, 2 if self.sampling else self.most_products}

    @property
    def is_sampled(self) -> bool:
        """Whether any of its tiles, its own or adopted, comes from a sampled screen."""
        return bool(self.sampling or (self.earlier and self.earlier.sampled))

    @property
    def least_entry(self) -> int:
        """The reducer's, if the coded product has the table's own entries."""
        return 0 if self.sampling else self.reducer.least_entry

    @property
    def screened(self) -> bool:
        """Whether only the first of the reducer's products is coded. See `screen.py` and `grm_screen.py`."""
        return len(self.products) < self.most_products

    @property
    def tile_shape(self) -> tuple[int, int]:
        height, width = self.block_shape
        return (height, width) if self.systematic else (self.p * height, self.q * width)

    @cached_property
    def grid(self) -> tuple[int, int]:
        """Bands of A and of B. Tiles are numbered along the rows of this grid."""
        height, width = self.tile_shape
        return -(-self.a.samples // height), -(-self.b.samples // width)

    @property
    def old_bands(self) -> tuple[int, int]:
        """The first bands of A and of B that have no newcomer. Where they cross, nothing is computed."""
        old = self.earlier.samples if self.earlier else self.reducer.newcomers
        down, across = (
            self.grid[side] if old[side] == cohort.samples else old[side] // self.tile_shape[side]
            for side, cohort in enumerate((self.a, self.b))
        )
        return down, across

    @property
    def old_tiles(self) -> int:
        down, across = self.old_bands
        return down * (down + 1) // 2 if self.symmetric else down * across

    def bands_of(self, tile: int) -> tuple[int, int]:
        return divmod(tile, self.grid[1])

    def samples_of(self, tile: int) -> tuple[range, range]:
        """Its rows and its columns, without those that only pad it at the table's edge."""
        (row, column), (height, width) = self.bands_of(tile), self.tile_shape
        return (
            range(row * height, min((row + 1) * height, self.a.samples)),
            range(column * width, min((column + 1) * width, self.b.samples)),
        )

    def stripe(self, index: int) -> Stripe:
        """Stripes are numbered down the table's columns."""
        (down, across), (tall, wide) = self.grid, self.stripe_bands
        column = bisect_right(self.stripes_before, index) - 1
        top, left = (index - self.stripes_before[column]) * tall, column * wide
        rows, columns = range(top, min(top + tall, down)), range(left, min(left + wide, across))
        tiles = (r * across + c for r in rows for c in columns if r <= c or not self.symmetric)
        return Stripe(rows, columns, tuple(tiles))

    @cached_property
    def stripes(self) -> tuple[Stripe, ...]:
        """All of them, which for a large table takes seconds."""
        return tuple(map(self.stripe, range(self.stripe_count)))

    @property
    def stripe_count(self) -> int:
        """The length of `stripes`, without the cost of listing them."""
        return self.stripes_before[-1]

    @cached_property
    def stripes_before(self) -> list[int]:
        """For each column of stripes, and last for the table's end."""
        (down, across), (tall, wide) = self.grid, self.stripe_bands
        bands = (
            min(left + wide, across, down) if self.symmetric else down for left in range(0, across, wide)
        )
        return list(itertools.accumulate((-(-each // tall) for each in bands), initial=0))

    @cached_property
    def tiles(self) -> tuple[int, ...]:
        """Every tile that is stored."""
        return tuple(tile for stripe in self.stripes for tile in stripe.tiles)
