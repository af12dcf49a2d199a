"""What the kernels take: packed genotype rows, and weighted sums of them.

A packed row holds four markers a byte: marker m is bits 2·(m % 4) and up of byte m // 4. Codes 0 to 2
count alleles. Code 3 is a missing call, and also fills the last byte.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Packed = NDArray[np.uint8]  # (rows, ceil(markers / 4)), C-contiguous

# The number that each of the four codes stands for, from -1 to 2. The last is always 0.
Lens = tuple[int, int, int, int]
DOSAGE: Lens = (0, 1, 2, 0)
CALLED: Lens = (1, 1, 1, 0)
HETEROZYGOUS: Lens = (0, 1, 0, 0)
CENTRED: Lens = (-1, 0, 1, 0)

# Rows that lie in several chunks, top to bottom. An int stands for that many rows of zeros.
Rows = Sequence[Packed | int]


def height(rows: Rows) -> int:
    return sum(part if isinstance(part, int) else len(part) for part in rows)


@dataclass(frozen=True)
class Share:
    """The matrix Σ weights[i] · lens(blocks[i]), which a kernel builds a slab of markers at a time."""

    blocks: Sequence[Rows]  # all of one height
    weights: Sequence[int]  # from 0 to the prime - 1
    lens: Lens = DOSAGE

    def __post_init__(self) -> None:
        if len(self.blocks) != len(self.weights) or len({height(block) for block in self.blocks}) != 1:
            raise ValueError("a share needs blocks of one height, and one weight for each")

    @property
    def height(self) -> int:
        return height(self.blocks[0])

    @property
    def raw(self) -> bool:
        """Whether this is one block as it is, so that its entries are tiny."""
        return len(self.weights) == 1 and self.weights[0] == 1

    def centred_weights(self, prime: int) -> list[int]:
        """The numbers nearest to zero that the weights stand for."""
        return [int(weight) - prime * (2 * int(weight) > prime) for weight in self.weights]

    def reach(self, prime: int) -> int:
        """How far from zero its entries can be, once they are centred on it."""
        return 2 if self.raw else min(prime // 2, 2 * sum(map(abs, self.centred_weights(prime))))


class Stopped(Exception):
    """The product was no longer wanted."""


class Singular(ArithmeticError):
    """The matrix has no inverse."""


class Stop:
    """A flag that another thread raises to end a product early."""

    def __init__(self) -> None:
        self.flag = np.zeros(1, np.int32)

    def set(self) -> None:
        self.flag[0] = 1

    def check(self) -> None:
        if self.flag[0]:
            raise Stopped


def residue_type(prime: int) -> np.dtype:
    """The narrowest unsigned type that holds every residue."""
    return np.min_scalar_type(prime - 1)
