"""The check's own screen of a sparse relationship matrix, and its own sums for the pairs that pass it.

journal/the-matrix-screen.md defines the screen's product. As in `pairs.py`, this need not pass the same pairs
as the maker.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.check import library, sums, terms
from kinmul.check.codings import ALLELES_LESS_ONE

_UNIT = 1 << 19  # of a weight, in the units of the terms
_TALLY = 1 << 10  # a summand is so many times its term, plus 1 if the marker counts. As in c/pairs.c
_SIGNS = np.multiply.outer(ALLELES_LESS_ONE, ALLELES_LESS_ONE)[:, :, None]

# (markers, 21): a summand for each pair of codes, then each code's allowance, and then the weight.
Summands = NDArray[np.int64]


def summands(
    counts: bytes,
    method: str,
    fraction_bits: int,
    cutoff: float,
    given: terms.Given = terms.NOTHING,
    *,
    haploid: bool = False,
) -> Summands:
    """At each marker, a pair's term less the cutoff is at most its weighted product and two allowances."""
    if not 0 < cutoff <= 4:
        raise ValueError(f"a cutoff of {cutoff} could overflow the screen")
    frequent = np.frombuffer(counts, "<i4").reshape(-1, 4).T
    counted = terms.of_each_call(terms.that_count(counts, method, given))
    found = np.empty((frequent.shape[1], 21), np.int64)
    for span, whole in terms.rounded(counts, method, fraction_bits, None, given, haploid=haploid):
        exact = (whole[0, 0] + whole[1, 1] - whole[0, 1] - whole[1, 0]) / _UNIT
        step = np.ldexp(1.0, (np.frexp(exact)[1] - 5).clip(0))
        weights = (np.floor(exact / step + 0.5) * step).clip(0, 16_384).astype(np.int64)
        no_call = (0, 1), (0, 1), (0, 0)
        whole, ones = np.pad(whole, no_call), np.pad(counted[:, :, span], no_call)
        excess = whole - np.int64(np.ldexp(cutoff, fraction_bits) - 1) * ones - _UNIT * weights * _SIGNS
        found[span, :16] = (whole * _TALLY + ones).reshape(16, -1).T
        found[span, 16:20], found[span, 20] = _allowances(excess, frequent[:, span]).T, weights
    return found


def product_terms(table: Summands) -> NDArray[np.int32]:
    """The terms of the screen's product, as (3, 3, markers)."""
    return (_SIGNS[:3, :3] * table[:, 20].copy()).astype(np.int32)


def allowances(table: Summands, parts: Sequence[NDArray[np.uint8]]) -> NDArray[np.int64]:
    """Each of these samples' allowances, added up over the markers."""
    parts, own = [np.ascontiguousarray(part, np.uint8) for part in parts], table[:, 16:20]
    if library.path() == "numpy":
        markers = np.arange(len(own))
        return np.array([own[markers, _codes(row, markers)].sum() for part in parts for row in part])
    found = np.zeros(sum(map(len, parts)), np.int64)
    library.call(
        "add_allowances", sums.row_starts(parts), len(found), own, own.strides[0] // 8, len(own), found
    )
    return found


def candidates(
    entries: NDArray[np.integer], allowed: Sequence[NDArray[np.int64]], *, diagonal: bool
) -> NDArray[np.intp]:
    """The (row, column) of each pair that may reach the cutoff or is on the matrix's diagonal, in order."""
    most = entries[: len(allowed[0]), : len(allowed[1])] * np.int64(_UNIT)
    most += allowed[1]
    hopeful = most >= -allowed[0][:, None]
    if diagonal:
        hopeful = np.triu(hopeful | np.eye(len(hopeful), dtype=bool))
    return np.column_stack(np.unravel_index(np.flatnonzero(hopeful), hopeful.shape))


def recount(
    table: Summands, sides: Sequence[Sequence[NDArray[np.uint8]]], pairs: NDArray[np.intp]
) -> NDArray[np.int64]:
    """Each pair's sum of terms and number of markers. Sides and pairs are as in `pairs.recount`."""
    sides = [[np.ascontiguousarray(part, np.uint8) for part in side] for side in sides]
    found, markers = np.zeros((len(pairs), 2), np.int64), np.arange(len(table))
    if library.path() == "numpy":
        rows = [[row for part in side for row in part] for side in sides]
        for at, pair in enumerate(pairs):
            a, b = (_codes(rows[side][pair[side]], markers) for side in (0, 1))
            found[at] = np.sum(np.divmod(table[markers, 4 * a + b], _TALLY), axis=1)
    else:
        starts = [sums.row_starts(side)[chosen] for side, chosen in zip(sides, pairs.T, strict=True)]
        library.call("add_summands", *starts, len(pairs), table, table.strides[0] // 8, len(table), found)
    return found


def _codes(row: NDArray[np.uint8], markers: NDArray[np.integer]) -> NDArray[np.integer]:
    return np.asarray(row[markers // 4] >> markers % 4 * 2 & 3)


def _allowances(excess: NDArray[np.int64], frequent: NDArray[np.int32]) -> NDArray[np.int64]:
    """(4, markers), such that any two cover their codes' `excess`. The rarer code of two pays."""
    found = (np.diagonal(excess).T + 1) // 2
    rank = np.argsort(np.argsort(-frequent, axis=0), axis=0)
    for turn in (1, 2, 3):
        needed = np.where(rank < turn, excess - found, found[:, None]).max(axis=1)
        found = np.where(rank == turn, needed, found)
    return found
