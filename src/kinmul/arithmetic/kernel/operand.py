"""What the kernels take: packed genotype rows, and weighted sums of them.

A packed row holds four markers a byte: marker m is bits 2·(m % 4) and up of byte m // 4. Codes 0 to 2
count alleles. Code 3 is a missing call, and also fills the last byte.
"""

import math
import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

Packed = NDArray[np.uint8]  # (rows, ceil(markers / 4)), C-contiguous
Entries = NDArray[np.signedinteger]  # of an exact product: 32 bits, or 64 for sums of terms
Residues = NDArray[np.unsignedinteger]  # of the width that `residue_type` gives for their prime

# The number that each of the four codes stands for, from -1 to 2. The last is always 0.
GenotypeCoding = tuple[int, int, int, int]
DOSAGE: GenotypeCoding = (0, 1, 2, 0)
CALLED: GenotypeCoding = (1, 1, 1, 0)
HETEROZYGOUS: GenotypeCoding = (0, 1, 0, 0)
CENTRED: GenotypeCoding = (-1, 0, 1, 0)
# Not numbers, but a name for KING's HETHET − 2·IBS0 over the markers called in both samples. Both shares
# must have it. It is the sum of KING_PARTS: each a factor, a left coding and a right coding.
KING: GenotypeCoding = (0, 1, 2, 3)
KING_PARTS = (
    (1, HETEROZYGOUS, HETEROZYGOUS),
    (-2, (1, 0, 0, 0), (0, 0, 1, 0)),
    (-2, (0, 0, 1, 0), (1, 0, 0, 0)),
)

# A number for each marker and each pair of genotypes: (markers, 3, 3). With a missing call it is always 0.
Terms = NDArray[np.signedinteger]
MOST_REACH = 1 << 44  # `term_reach` must stay under this, so that every kernel is exact

WIDE = 2**31 - 1  # a prime under which small products are simply integers

# Rows that lie in several chunks, top to bottom. An int stands for that many rows of zeros.
Rows = Sequence[Packed | int]


def height(rows: Rows) -> int:
    return sum(part if isinstance(part, int) else len(part) for part in rows)


def term_reach(terms: Sequence[Terms]) -> NDArray[np.int64]:
    """For each marker, the sum over these blocks of the size of the largest term."""
    reach = np.zeros(len(terms[0]), np.int64)
    for each in terms:
        nine = each.reshape(-1, 9).T
        reach += np.maximum(reduce(np.maximum, nine), -reduce(np.minimum, nine).astype(np.int64))
    if reach.max(initial=0) >= MOST_REACH:
        raise ValueError(f"terms that add up to {reach.max():,} at one marker would overflow")
    return reach


@dataclass(frozen=True)
class Share:
    """The matrix Σ weights[i] · coding(blocks[i]), which a kernel builds a slab of markers at a time."""

    blocks: Sequence[Rows]  # all of one height
    weights: Sequence[int]  # from 0 to the prime - 1
    coding: GenotypeCoding = DOSAGE

    def __post_init__(self) -> None:
        if len(self.blocks) != len(self.weights) or len({height(block) for block in self.blocks}) != 1:
            raise ValueError("a share needs blocks of one height, and one weight for each")

    @cached_property
    def addressed(self) -> dict[int, Any]:
        """For the C kernel to keep its rows' addresses, by the markers. It asks often while it prices."""
        return {}

    @cached_property
    def height(self) -> int:
        return height(self.blocks[0])

    @property
    def raw(self) -> bool:
        """Whether this is one block as it is, so that its entries are tiny."""
        return len(self.weights) == 1 and self.weights[0] == 1

    def centred_weights(self, prime: int) -> list[int]:
        """The numbers nearest to zero that the weights stand for."""
        return [int(weight) - prime * (2 * int(weight) > prime) for weight in self.weights]

    def size(self, prime: int) -> int:
        """Σ|weight|, of the centred weights."""
        return sum(map(abs, self.centred_weights(prime)))

    def reach(self, prime: int) -> int:
        """How far from zero its entries can be, once they are centred on it."""
        return 2 if self.raw else min(prime // 2, 2 * self.size(prime))


def is_king(left: Share, right: Share) -> bool:
    """Whether the product of these shares is KING's."""
    if (left.coding == KING) != (right.coding == KING):
        raise ValueError("the coding KING must be on both sides")
    return left.coding == KING


def weighted_reach(left: Share, right: Share, weights: NDArray[np.int32]) -> NDArray[np.int64]:
    """The most that each marker adds to the size of an entry of a weighted product."""
    largest = math.prod(share.size(WIDE) * max(map(abs, share.coding)) for share in (left, right))
    reach = weights * np.int64(largest)
    if weights.min(initial=0) < 0 or reach.max(initial=0) > WIDE // 2:
        raise ValueError(f"weights from {weights.min():,} to {weights.max():,} would overflow")
    return reach


def some_markers(rows: Rows, start: int, end: int) -> Rows:
    """These rows' markers from `start`, which is a multiple of four."""
    return [part if isinstance(part, int) else part[:, start // 4 : (end + 3) // 4] for part in rows]


class Stopped(Exception):
    """The product was no longer wanted."""


class Singular(ArithmeticError):
    """The matrix has no inverse."""


class Stop:
    """A flag by which another thread ends a product early, or pauses it."""

    _GO, _STOP, _PAUSE = range(3)  # as in c/kernel.h

    def __init__(self) -> None:
        self.flag = np.zeros(1, np.int32)

    def set(self) -> None:
        self.flag[0] = self._STOP

    def pause(self, paused: bool) -> None:
        if self.flag[0] != self._STOP:
            self.flag[0] = self._PAUSE if paused else self._GO

    def check(self) -> None:
        while self.flag[0] == self._PAUSE:
            time.sleep(0.002)
        if self.flag[0]:
            raise Stopped


def residue_type(prime: int) -> np.dtype:
    """The narrowest unsigned type that holds every residue."""
    return np.min_scalar_type(prime - 1)
