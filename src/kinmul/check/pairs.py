"""The check's own screen of a kinship tile, and its own count of the pairs that pass it.

It need not pass the same pairs as the maker's screen. Each passes all that reach the minimum.
"""

from collections.abc import Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from kinmul.check import library, sums
from kinmul.check.codings import ALLELES, Coding

_SCALE = 1 << 20
_ROWS = 32  # that are taken together, so that they stay in the cache
_USUAL_ROOM = 1 << 14  # for a tile's candidates. If there are more, it is searched again


def candidates(
    entries: NDArray[np.integer],
    coding: Coding,
    counts: Sequence[NDArray[np.int64]],
    markers: int,
    minimum: float,
) -> NDArray[np.intp]:
    """The (row, column) of each pair whose kinship may be the minimum or more, or no number, in order.

    `entries` is the checked product under `coding`, and `counts` are each side's from `count_codes`.
    """
    if not minimum >= 0:
        raise ValueError(f"a minimum of {minimum} could overflow the screen")
    # Such a pair has Σ (a − b)² ≤ share / _SCALE · het for both samples. The minimum is taken a little lower.
    share = max(0, 2 * _SCALE - int(4 * _SCALE * min(minimum, 1)) + 1)
    allowed = [side[:, 1] * share // _SCALE for side in counts]
    # Each missing call of one sample takes at most the largest square out of the other's Σ a².
    squares = np.array(coding) ** 2
    own = [side @ squares - squares.max() * (markers - side[:, :3].sum(axis=1)) for side in counts]
    entries = entries[: len(own[0]), : len(own[1])]
    if library.path() == "numpy" or entries.dtype != np.int32 or entries.strides[1] != 4:
        found = [np.empty((0, 2), np.intp)]
        for top in range(0, len(entries), _ROWS):
            rows = slice(top, top + _ROWS)
            distance = own[0][rows, None] + own[1] - entries[rows] * np.int64(2)
            found.append(
                np.argwhere(distance <= np.minimum(allowed[0][rows, None], allowed[1])) + np.array([top, 0])
            )
        return np.concatenate(found)
    sides = [np.array(each, np.int64) for each in zip(own, allowed, strict=True)]
    search = partial(library.call, "list_near", entries, entries.strides[0] // 4, *entries.shape, *sides)
    count = search(pairs := np.empty((_USUAL_ROOM, 2), np.int64), _USUAL_ROOM)
    if count > _USUAL_ROOM:
        search(pairs := np.empty((count, 2), np.int64), count)
    return pairs[:count]


def recount(sides: Sequence[Sequence[NDArray[np.uint8]]], pairs: NDArray[np.intp]) -> NDArray[np.int64]:
    """NSNP, HETHET, IBS0, and each sample's heterozygous calls among those NSNP, for each pair.

    A side is some packed rows in parts, and a pair has the number of a row of each side.
    """
    sides = [[np.ascontiguousarray(part, np.uint8) for part in side] for side in sides]
    [width] = {part.shape[1] for side in sides for part in side}
    tallies = np.empty((len(pairs), 5), np.int64)
    if library.path() == "numpy":
        first, second = ([row for part in side for row in part] for side in sides)
        for at, (row, column) in enumerate(pairs):
            tallies[at] = _tally(first[row], second[column])
    else:
        order = np.argsort(pairs[:, 1] // _ROWS, kind="stable")
        starts = [sums.row_starts(side)[chosen] for side, chosen in zip(sides, pairs[order].T, strict=True)]
        wide = library.counts_wide()
        library.call(
            "tally_pairs_wide" if wide else "tally_pairs", *starts, order, len(pairs), width, tallies
        )
    lacking, first_only, second_only, both, opposite = tallies.T
    return np.column_stack([4 * width - lacking, both, opposite, first_only + both, second_only + both])


def multiply(sides: Sequence[Sequence[NDArray[np.uint8]]], pairs: NDArray[np.intp]) -> NDArray[np.int64]:
    """The table's entry for each pair, as one column. Sides and pairs are as in `recount`."""
    sides = [[np.ascontiguousarray(part, np.uint8) for part in side] for side in sides]
    [width] = {part.shape[1] for side in sides for part in side}
    entries = np.empty((len(pairs), 1), np.int64)
    if library.path() == "numpy":
        first, second = ([row for part in side for row in part] for side in sides)
        for at, (row, column) in enumerate(pairs):
            entries[at] = ALLELES @ _table(first[row], second[column]) @ ALLELES
    else:
        starts = [sums.row_starts(side)[chosen] for side, chosen in zip(sides, pairs.T, strict=True)]
        wide = library.counts_wide()
        library.call("multiply_pairs_wide" if wide else "multiply_pairs", *starts, len(pairs), width, entries)
    return entries


def _table(first: NDArray[np.uint8], second: NDArray[np.uint8]) -> NDArray[np.intp]:
    """How often each two codes meet."""
    a, b = (row[:, None] // np.array([1, 4, 16, 64], np.uint8) % 4 for row in (first, second))
    return np.bincount((4 * a + b).ravel(), minlength=16).reshape(4, 4)


def _tally(first: NDArray[np.uint8], second: NDArray[np.uint8]) -> list[int]:
    """As `tally_pairs` in c/pairs.c."""
    table = _table(first, second)[:3, :3]
    return [
        4 * len(first) - table.sum(),
        table[1, ::2].sum(),
        table[::2, 1].sum(),
        table[1, 1],
        table[0, 2] + table[2, 0],
    ]
