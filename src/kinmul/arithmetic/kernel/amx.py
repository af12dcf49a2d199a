"""Prices the form AMX, and cuts markers' terms into bytes for it. c/amx.h explains the form."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel.operand import DOSAGE, GenotypeCoding, Share, Terms

MOST_BLOCKS = 8  # as in c/amx.h
MOST_TERM_MARKERS = 1 << 21  # so that a digit's sums stay under 2³⁰
MOST_DIGITS = 6  # with more, or with a side under SHORT_SIDE, lists of terms are quicker
SHORT_SIDE = 256
_SQUARE = 32
_UNPACKING = 28  # a row of one block takes as long as multiplying it by so many others
_SOONER_OUT = 1100  # what the other forms pay beyond this one to read an entry's counters


def suits(left: Share, right: Share, prime: int) -> bool:
    """Given `forms.suits_integers`: whether every entry of both shares fits a signed byte."""
    return all(2 * share.size(prime) <= 127 and len(share.blocks) <= MOST_BLOCKS for share in (left, right))


def price(unit: float, left: Share, right: Share, markers: int) -> float:
    """Of a multiply-add, where `unit` is that of two very tall shares."""
    rows, columns = (share.height + -share.height % _SQUARE for share in (left, right))
    work = rows * columns + _UNPACKING * (rows * len(left.blocks) + columns * len(right.blocks))
    return unit * work / (left.height * right.height) - _SOONER_OUT / max(1, markers)


class Digit(NamedTuple):
    """One product of bytes, which adds 256^place times its entries to a sum of terms."""

    coding: GenotypeCoding  # of the left rows
    place: int
    values: NDArray[np.int8]  # of the right rows' codes, as `struct arithmetic` has them


def digits(terms: Terms) -> Iterator[Digit]:
    """They add up to the terms less those of the left genotype 0.

    T[a, b] = T[0, b] + a·(T[1, b] − T[0, b]) + [a = 2]·(T[2, b] − 2·T[1, b] + T[0, b]). A standardised
    matrix's terms are linear in a but for their rounding, so the last part has a single digit.
    """
    zero, one, two = np.moveaxis(terms.astype(np.int64), 1, 0)
    for coding, rest in (DOSAGE, one - zero), ((0, 0, 1, 0), two - 2 * one + zero):
        place = 0
        while rest.any():
            values = np.zeros((len(rest) + -len(rest) % 256, 4), np.int8)
            values[: len(rest), :3] = lowest = rest.astype(np.int8)
            yield Digit(coding, place, np.ascontiguousarray(values.reshape(-1, 4, 4, 4).swapaxes(1, 2)))
            rest, place = (rest - lowest) >> 8, place + 1
