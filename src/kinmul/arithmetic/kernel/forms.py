"""The C kernel's ways of multiplying: which can take two factors, and how long their sums may run."""

import math
from dataclasses import dataclass
from enum import IntEnum

from kinmul.arithmetic.kernel.operand import KING, GenotypeCoding, Share

REDUCTION = 6  # takes about as long as this many steps
_ROOM = (1 << 31) - (1 << 17)  # in a 32-bit sum that starts from a loosely reduced 16-bit residue
_LONGEST_RUN = 1024  # a whole slab
_SHORTEST_RUN = 8  # below which splitting one side is cheaper
_MOST_BLOCKS = 4096  # whose weighted sum in one limb is below 2²¹, and so is reduced in one go
_MOST_MARKERS = 1 << 27  # so that sums over the integers, and the terms that correct them, fit 32 bits


class Form(IntEnum):
    """As `enum form` in c/kernel.h."""

    BITS = 0
    LISTS = 1
    DIFFERENCES = 2
    QUADS = 3
    AMX = 4
    SMALL = 5
    BYTES = 6
    WORDS = 7
    SPLIT = 8


@dataclass(frozen=True)
class Arithmetic:
    form: Form
    prime: int
    run: int = 0  # steps of four bytes or two words between reductions; the first five forms have no runs
    group: int = 1  # in BITS: the left rows that are listed together


def suits_genotypes(codings: tuple[GenotypeCoding, GenotypeCoding], markers: int, prime: int) -> bool:
    """Whether BITS can multiply raw blocks with these codings. So can LISTS and QUADS, but for KING."""
    return (
        all(max(coding) - min(coding) <= 2 or coding == KING for coding in codings)
        and markers <= _MOST_MARKERS
        and prime < 1 << 31
    )


def suits_integers(left: Share, right: Share, markers: int, prime: int) -> bool:
    """Whether both shares fit a byte, and their product over the integers 32 bits. Its terms may wrap."""
    sizes = left.size(prime), right.size(prime)
    return (
        suits_genotypes((left.coding, right.coding), markers, prime)
        and max(*sizes, len(left.blocks), len(right.blocks)) <= 127
        and 4 * sizes[0] * sizes[1] * markers < 1 << 31
    )


def suits_differences(left: Share, right: Share, prime: int) -> bool:
    """Given `suits_integers`: whether the left is one block less another, and the right takes three bits."""
    return sorted(left.centred_weights(prime)) == [-1, 1] and right.size(prime) <= 3


def for_small(sizes: tuple[int, int], prime: int, *, exact_bytes: bool) -> Arithmetic | None:
    """Given `suits_integers`; None if even one step could overflow.

    One side's bytes are from 0 to twice its size, and the other's within ± its size. Without VNNI a step adds
    two of their products to a 16-bit sum.
    """
    run = _LONGEST_RUN if exact_bytes else min(_LONGEST_RUN, ((1 << 15) - 1) // max(1, 4 * math.prod(sizes)))
    return Arithmetic(Form.SMALL, prime, run) if run else None


def for_residues(
    reaches: tuple[int, int], blocks: int, prime: int, *, exact_bytes: bool
) -> Arithmetic | None:
    """For factors this far from zero, made of so many blocks; None if the C kernel cannot take them."""
    if prime >= 1 << 16 or blocks > _MOST_BLOCKS:
        return None
    if prime < 1 << 8 and exact_bytes:
        return Arithmetic(Form.BYTES, prime, _run(4 * 255 * 128))
    if (run := _run(2 * reaches[0] * reaches[1])) >= _SHORTEST_RUN:
        return Arithmetic(Form.WORDS, prime, run)
    return Arithmetic(Form.SPLIT, prime, _run(2 * 128 * max(reaches)))


def _run(largest_step: int) -> int:
    return min(_LONGEST_RUN, _ROOM // max(1, largest_step))
