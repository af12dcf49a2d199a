"""The C kernel's ways of multiplying: which can take two factors, and how long their sums may run."""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from kinmul.kernel.operand import Lens

REDUCTION = 6  # takes about as long as this many steps
_ROOM = (1 << 31) - (1 << 17)  # in a 32-bit sum that starts from a loosely reduced 16-bit residue
_LONGEST_RUN = 1024  # a whole slab
_SHORTEST_RUN = 8  # below which splitting one side is cheaper
_MOST_BLOCKS = 4096  # whose weighted sum in one limb is below 2²¹, and so is reduced in one go
_MOST_MARKERS = 1 << 27  # so that sums over the integers, and the terms that correct them, fit 32 bits


class Form(IntEnum):
    """As `enum form` in c/kernel.h."""

    LISTS = 0
    QUADS = 1
    BYTES = 2
    WORDS = 3
    SPLIT = 4


@dataclass(frozen=True)
class Arithmetic:
    form: Form
    prime: int
    run: int = 0  # steps of four bytes or two words between reductions; LISTS and QUADS reduce only once


def suits_genotypes(lenses: tuple[Lens, Lens], markers: int, prime: int) -> bool:
    """Whether LISTS and QUADS can multiply raw blocks seen through these lenses."""
    return all(max(lens) - min(lens) <= 2 for lens in lenses) and markers <= _MOST_MARKERS and prime < 1 << 31


def listings(lens: Lens) -> NDArray[np.int64]:
    """How many times a marker with each code stands in a list: the u of c/side.h."""
    return np.abs(np.array(lens) - (max(lens) if lens[0] == max(lens) else min(lens)))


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
