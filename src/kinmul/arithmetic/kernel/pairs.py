"""KING's counts and sums of terms for single pairs of samples, where a whole product would count too many."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import chosen, library
from kinmul.arithmetic.kernel.operand import DOSAGE, GenotypeCoding, Packed, Rows, Stop, height

COUNT_BITS = 9  # as in c/pairs.c
_CACHED_BYTES = 400 << 10  # of right rows, which stay in the L2 cache while the left rows pass
_BYTES_AT_ONCE = 64 << 20  # of left rows between two looks at `stop`: a few milliseconds
_PAIRS_AT_ONCE = 512  # the same, for sums of terms
# Counting pair by pair takes as long as one product if a side has so many rows.
_ROWS_FOR_A_PRODUCT = {"vpopcnt": 2.5, "popcnt": 0.5, "numpy": 0}
_FEWEST_MARKERS = 8192  # or a pair's own overhead would rule


def usable_paths() -> list[str]:
    """The fastest first. It uses no wider instructions than the chosen kernel does."""
    allowed = {"numpy": (), "avx2": ("popcnt",)}.get(chosen.name(), ("vpopcnt", "popcnt"))
    return [*filter(library.usable, allowed), "numpy"]


def count_pairs(
    left: Rows, right: Rows, pairs: NDArray[np.intp], markers: int, stop: Stop, path: str | None = None
) -> NDArray[np.int32]:
    """Five counts for each (left row, right row) of `pairs`, over the markers that both have called.

    They are: those markers, both heterozygous, opposite homozygotes, left heterozygous, right heterozygous.
    Rows of padding must come last, and be in no pair.
    """
    if (path := path or usable_paths()[0]) == "numpy":
        return _count_in_numpy(left, right, pairs, stop)
    return _for_pairs(path, "count_pairs", 5, left, right, pairs, markers, stop)


def multiply_pairs(
    left: Rows, right: Rows, pairs: NDArray[np.intp], markers: int, stop: Stop, path: str | None = None
) -> NDArray[np.int32]:
    """Returns each listed pair's entry of A·Bᵀ, as a column."""
    if (path := path or usable_paths()[0]) != "numpy":
        return _for_pairs(path, "multiply_pairs", 1, left, right, pairs, markers, stop)
    terms = np.broadcast_to(np.outer(DOSAGE, DOSAGE).ravel() << COUNT_BITS, (markers, 16))
    return sum_pair_terms(left, right, pairs, terms, stop)[:, :1].astype(np.int32)


def _for_pairs(
    path: str,
    name: str,
    results: int,
    left: Rows,
    right: Rows,
    pairs: NDArray[np.intp],
    markers: int,
    stop: Stop,
) -> NDArray[np.int32]:
    width = (markers + 3) // 4
    order = np.argsort(pairs[:, 1] * width // _CACHED_BYTES, kind="stable")
    addresses = np.stack(
        [_starts(left, width)[pairs[order, 0]], _starts(right, width)[pairs[order, 1]]], axis=1
    )
    counts, step = np.zeros((len(pairs), results), np.int32), max(1, _BYTES_AT_ONCE // (width + 1024))
    for at in range(0, len(pairs), step):
        stop.check()
        some = addresses[at : at + step]
        library.call(path, name, some, len(some), width, counts[at:])
    counts[order] = counts.copy()
    return counts


def suits_pairs(left: Rows, right: Rows, markers: int, products: int) -> bool:
    """Whether a side has so few rows that `products_by_pairs` is the quicker way."""
    few = min(height(_unpadded(left)), height(_unpadded(right)))
    return markers >= _FEWEST_MARKERS and few < products * _ROWS_FOR_A_PRODUCT[usable_paths()[0]]


def products_by_pairs(
    left: Rows,
    right: Rows,
    codings: Sequence[tuple[GenotypeCoding, GenotypeCoding]],
    markers: int,
    stop: Stop,
    path: str | None = None,
) -> list[NDArray[np.int32]]:
    """Any number of products in one pass, from how often each pair has each two genotypes.

    Rows of padding must come last.
    """
    out = np.zeros((len(codings), height(left), height(right)), np.int32)
    if not (_unpadded(left) and _unpadded(right)):
        return list(out)
    width, path = (markers + 3) // 4, path or usable_paths()[0]
    starts = _starts(left, width), _starts(right, width)
    turn = -1 if len(starts[0]) < len(starts[1]) else 1
    many, few = starts[::turn]
    joint, step = np.zeros((len(many), len(few), 9), np.int32), max(1, _BYTES_AT_ONCE // (width * len(few)))
    for at in range(0, len(many), step):
        stop.check()
        some = many[at : at + step]
        library.call(path, "count_joint", some, len(some), few, len(few), width, joint[at:])
    for entries, both in zip(out, codings, strict=True):
        of_many, of_few = ((zero, one - zero, two - zero) for zero, one, two, _ in both[::turn])
        found = joint @ np.outer(of_many, of_few).ravel()
        entries[: len(starts[0]), : len(starts[1])] = found if turn == 1 else found.T
    return list(out)


def sum_pair_terms(
    left: Rows, right: Rows, pairs: NDArray[np.intp], terms: NDArray[np.int64], stop: Stop
) -> NDArray[np.int64]:
    """Each pair's sum of terms, and its count of markers.

    terms[marker, 4 · left code + right code] is the term times 2^COUNT_BITS, plus 1 if the marker counts.
    """
    sums, markers = np.zeros((len(pairs), 2), np.int64), np.arange(len(terms))
    if chosen.name() == "numpy":
        first, second = ([row for part in _unpadded(rows) for row in part] for rows in (left, right))
        for at, (row, column) in enumerate(pairs):
            stop.check()
            a, b = (each[markers >> 2] >> 2 * (markers & 3) & 3 for each in (first[row], second[column]))
            found = terms[markers, 4 * a + b]
            sums[at] = (found >> COUNT_BITS).sum(), (found & 1).sum()
        return sums
    width = (len(terms) + 3) // 4
    addresses = np.column_stack([_starts(left, width)[pairs[:, 0]], _starts(right, width)[pairs[:, 1]]])
    for at in range(0, len(pairs), _PAIRS_AT_ONCE):
        stop.check()
        some = addresses[at : at + _PAIRS_AT_ONCE]
        library.call(
            "plain", "sum_pair_terms", some, len(some), terms, terms.strides[0] // 8, len(terms), sums[at:]
        )
    return sums


def sum_row_terms(rows: Rows, terms: NDArray[np.int64]) -> NDArray[np.int64]:
    """Σ terms[marker, code] of each row but the padding."""
    terms = np.pad(terms, ((0, -len(terms) % 4), (0, 0)))
    if chosen.name() == "numpy":
        codes = (row[:, None] >> (0, 2, 4, 6) & 3 for part in _unpadded(rows) for row in part)
        return np.array([np.take_along_axis(terms, each.reshape(-1, 1), 1).sum() for each in codes])
    starts = _starts(rows, len(terms) // 4)
    sums = np.zeros(len(starts), np.int64)
    library.call(
        "plain", "sum_row_terms", starts, len(starts), np.ascontiguousarray(terms), len(terms) // 4, sums
    )
    return sums


def _starts(rows: Rows, width: int) -> NDArray[np.int64]:
    parts = _unpadded(rows)
    if any(part.shape[1] != width or (width > 1 and part.strides[1] != 1) for part in parts):
        raise ValueError(f"each row must be {width} packed bytes in one piece")
    return library.row_addresses([(library.address(part), part.strides[0], len(part)) for part in parts])


def _count_in_numpy(left: Rows, right: Rows, pairs: NDArray[np.intp], stop: Stop) -> NDArray[np.int32]:
    first, second = ([row for part in _unpadded(rows) for row in part] for rows in (left, right))
    counts = np.empty((len(pairs), 5), np.int32)
    for at, (row, column) in enumerate(pairs):
        stop.check()
        a, b = first[row], second[column]
        called = ~(a & a >> 1 | b & b >> 1) & 0x55
        opposite = called & ~(a | b) & (a ^ b) >> 1
        counts[at] = np.bitwise_count([called, called & a & b, opposite, called & a, called & b]).sum(axis=1)
    return counts


def _unpadded(rows: Rows) -> list[Packed]:
    return [part for part in rows if not isinstance(part, int)]
