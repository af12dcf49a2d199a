"""Dividing a table among coding groups, so that each reads few rows of either cohort."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

Numbers = NDArray[np.int64]

BANDS_AT_ONCE, SMALL_REGION = 4, 64  # the second in stripes
SHORT_REGION = 32  # stripes. A region with fewer ends before many of its rows could be saved


def divide(
    corners: ArrayLike,
    parts: int,
    work: NDArray[np.floating] | None = None,
    together: int = 1,
    shares: Sequence[float] = (),
    ends_by_rows: bool = False,
) -> list[Numbers]:
    """Compact regions with these shares of the work, or equal ones. Each cut is across the longer side.

    Each stripe is given as its first row and first column in the table, and the number to return it by.
    Each run of `together` regions is compact too.
    The same table and number of parts give the same regions, so the workers' caches stay warm.
    """
    rows, columns, numbers = np.asarray(corners, np.int64).reshape(-1, 3).T.copy()
    weights = np.ones(len(numbers)) if work is None else work
    in_first = np.zeros(len(numbers), bool)

    def halve(by_row: Numbers, by_column: Numbers, shares: Sequence[float]) -> list[Numbers]:
        """Both list the same stripes, in the two orders, so nothing is sorted again."""
        parts = len(shares)
        if not len(by_row):
            return [by_row] * parts
        if parts == 1:
            return [numbers[by_row[_outwards(rows[by_row], columns[by_row], ends_by_rows)]]]
        height, width = rows[by_row[-1]] - rows[by_row[0]], columns[by_column[-1]] - columns[by_column[0]]
        ordered = by_row if height > width else by_column
        # Cutting a square in thirds first makes squarer ninths than cutting it in halves would.
        unit = together if parts > together else 1
        units = -(-parts // unit)
        first = units // (3 if units % 2 and not units % 3 else 2) * unit
        so_far = np.cumsum(weights[ordered])
        wanted = so_far[-1] * sum(shares[:first]) / sum(shares)
        cut = int(np.searchsorted(so_far - weights[ordered] / 2, wanted, "right"))
        if len(ordered) >= parts:  # no group goes without
            cut = min(max(cut, first), len(ordered) - parts + first)
        in_first[ordered[:cut]], in_first[ordered[cut:]] = True, False
        down, across = in_first[by_row], in_first[by_column]
        rest = by_row[~down], by_column[~across]
        return halve(by_row[down], by_column[across], shares[:first]) + halve(*rest, shares[first:])

    by_column = np.lexsort((rows, columns))
    return halve(by_column[np.argsort(rows[by_column], kind="stable")], by_column, shares or [1] * parts)


def _outwards(rows: Numbers, columns: Numbers, ends_by_rows: bool) -> Numbers:
    """In a growing square from one corner, so that the first rows to arrive already give much work.

    A large region's rows do not fit a worker's memory. So its square grows by several bands at a time, and
    each band that is read again serves that many tiles.

    With `ends_by_rows`, the square grows over only a third of the rows. Those are finished, and then the
    others from the top down, so that a client can write whole rows of the table while the job runs.
    """
    rows, columns = rows - rows.min(), columns - columns.min()
    band = max(side[side > 0].min(initial=side.max()) for side in (rows, columns))
    step = max(1, band * min(BANDS_AT_ONCE, len(rows) // SMALL_REGION))
    down, across = rows // step, columns // step
    square = down.max() // 3 if ends_by_rows and len(rows) >= SHORT_REGION else down.max()
    panels = np.maximum(down, square)
    return np.lexsort((np.where(down < across, -1, columns), np.maximum(down, across), panels))
