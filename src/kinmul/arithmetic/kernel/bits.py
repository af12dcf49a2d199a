"""Prices the form BITS, and orders weighted markers for it. c/bits/bits.h explains the form."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

MOST_ROWS = 1024  # on either side of one call
LARGEST_GROUP = 4  # rows times blocks
WEIGHED = 512  # markers in a run that has one weight, as in c/kernel.h
REORDERED = 256  # markers that c/bits/reorder.h copies at once, or a multiple of that
SHORT_SIDE = 96  # under this, other forms win on any genotypes
COMMON_DENSITIES = 0.37, 0.09  # of ONES and TWOS, if allele frequencies are uniform from 0.05 to 0.95
_COUNTER = 0.012  # a list's counter takes as long as if the list had this share of the markers more
_DIFFERENCE_BY_SUM = 0.87  # what `add_difference_by_sum` in c/bits/bits.h leaves of a price


def by_weight(weights: NDArray[np.int32]) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """The markers in runs of equal weight, which are filled up with -1, and each run's weight."""
    ordered, (levels, counts) = np.argsort(weights), np.unique(weights, return_counts=True)
    order = np.insert(ordered, np.repeat(np.cumsum(counts), -counts % WEIGHED), -1)
    return order.astype(np.int32), np.repeat(levels, -(-counts // WEIGHED)).astype(np.int32)


def equal_runs(levels: NDArray[np.int32]) -> list[tuple[int, range]]:
    """Returns each weight with its markers, from the runs' weights in ascending order."""
    weights, firsts, counts = np.unique(levels, return_index=True, return_counts=True)
    spans = zip(weights.tolist(), WEIGHED * firsts, WEIGHED * (firsts + counts), strict=True)
    return [(weight, range(start, end)) for weight, start, end in spans]


@dataclass(frozen=True)
class Factor:
    """All that the price depends on, of one share."""

    height: int
    weights: tuple[int, ...]
    ones: float  # the share of a row's markers that are in this plane
    twos: float


@dataclass(frozen=True)
class Cycles:
    """What each step takes for one marker, on one of the library's paths. See journal/one-bit-lists.md."""

    bits: int  # in a vector
    entry: float  # to count one vector
    listing: float  # to make one list
    reading: float  # to make one row's planes
    table: float  # to make one vector of a table
    usual: float  # for one entry at the price 1

    def cheapest(self, left: Factor, right: Factor) -> tuple[float, bool, int]:
        """The least price of an entry, whether the shares change places for it, and the rows in a group."""
        ones, swapped, group = min(
            (self._term(first, second, first.ones, group), swapped, group)
            for swapped, first, second in ((False, left, right), (True, right, left))
            for group in range(1, LARGEST_GROUP // len(first.weights) + 1)
        )
        rest = sum(
            own.height * len(own.weights) * self.reading + (own.twos and self._term(own, other, own.twos, 1))
            for own, other in ((left, right), (right, left))
        )
        price = (ones + rest) / (self.usual * left.height * right.height)
        if {left.weights, right.weights} == {(1, -1), (1, 1)}:
            return _DIFFERENCE_BY_SUM * price, left.weights == (1, 1), 1
        return price, swapped, group

    def _term(self, listed: Factor, tabled: Factor, density: float, rows: int) -> float:
        blocks = len(listed.weights)
        absent, lists = (1 - density) ** blocks, 2 ** (rows * blocks) - 1
        if not sum(listed.weights):  # a marker that all blocks have is left out too
            absent, lists = absent + density**blocks, lists + 1 - 2**rows
        vectors, calls = -(-tabled.height // self.bits), -(-tabled.height // MOST_ROWS)
        group = (1 - absent**rows + lists * _COUNTER) * vectors * self.entry + calls * lists * self.listing
        tables = -(-listed.height // MOST_ROWS) * vectors * self.table
        return float(len(tabled.weights) * (-(-listed.height // rows) * group + tables))
