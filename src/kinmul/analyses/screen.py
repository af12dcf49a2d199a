"""Rules out most pairs of a kinship job by its first product alone.

A pair's distance is its two samples' squared norms over their shared markers, less twice that product. A
sample's norm there is at least its whole norm less the other's missing calls. And a pair reaches the kinship
t only if its distance is at most (2 − 4t) · min(het), where a whole sample's het is never less than the
shared. journal/screening-kinship.md has the proof.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic import kernel

_STEP = 1 << 16  # pairs at a time, so that the temporaries stay in the cache
# Two machines recount a pair in about the time that one product takes for so many entries.
ENTRIES_PER_RECOUNT = 64


def pays(minimum: float | None, markers: int, missing_share: float) -> bool:
    """Whether few pairs of strangers would survive. A wrong guess costs only time."""
    return minimum is not None and missing_share < _bearable(minimum, markers)


def _bearable(minimum: float, markers: int) -> float:
    """The share of missing calls, which the bound adds to a kinship, at which strangers begin to survive.

    Their kinship is under 2 / √markers in 49 cases of 50.
    """
    return minimum - 2 / math.sqrt(markers)


def most_survivors(tile: ExactTile, products: int) -> int:
    """Beyond this, so many more products are quicker. They also pay for each row, as a thin tile shows."""
    height, width = len(tile.rows), len(tile.columns)
    return products * height * width // ENTRIES_PER_RECOUNT + 2 * (height + width)


def could_rule_out(tile: ExactTile, pairs: NDArray[np.intp], minimum: float | None) -> int:
    """Counts the pairs for which this screen `pays`. Samples that lack many calls pass it with everybody."""
    called = sum(side[:, :3].sum(axis=1)[own] for side, own in zip(tile.counts, pairs.T, strict=True))
    return int(np.count_nonzero(1 - called / (2 * tile.markers) < _bearable(minimum or 0, tile.markers)))


def survivors(
    tile: ExactTile, minimum: float, *, has_missing: bool, within: bool, most: float = math.inf
) -> NDArray[np.intp] | None:
    """The (row, column) of each pair that may reach the minimum, in order. None if they are over `most`."""
    # A distance is a whole number, so the 1 more than covers the rounding here and in the kinship itself.
    (norm_a, lost_a, reach_a), (norm_b, lost_b, reach_b) = (
        (
            zeros + twos if has_missing else ones + 4 * twos,  # of CENTRED, or of DOSAGE
            tile.markers - (zeros + ones + twos),
            (max(0.0, 2 - 4 * minimum) * ones).astype(np.int64) + 1,
        )
        for zeros, ones, twos, _ in (counts.T for counts in tile.counts)
    )
    # A first pass takes the mean of the two reaches for the lesser, so that rows and columns come apart.
    bar_a = ((2 * (norm_a - lost_a) - reach_a) // 4).astype(np.int32)
    bar_b = ((2 * (norm_b - lost_b) - reach_b) // 4).astype(np.int32)
    product, found, count = tile.unpadded[0], [np.empty((0, 2), np.intp)], 0
    for near in _reaching_in_parts(product, bar_a, bar_b):
        i, j = near.T
        least = norm_a[i] - lost_b[j] + norm_b[j] - lost_a[i] - 2 * product[i, j].astype(np.int64)
        kept = least <= np.minimum(reach_a[i], reach_b[j])
        if within:
            kept &= i + tile.rows.start < j + tile.columns.start
        found.append(near[kept])
        if (count := count + len(found[-1])) > most:
            return None
    return np.concatenate(found)


def _reaching_in_parts(
    product: kernel.Entries, of_rows: NDArray[np.int32], of_columns: NDArray[np.int32]
) -> Iterator[NDArray[np.intp]]:
    """Yields the pairs that reach their bars, in order. They are nearly always few enough for one part."""
    if (pairs := kernel.reaching(product, (of_rows, of_columns), max(_STEP, len(of_columns)))) is not None:
        yield pairs
        return
    half = len(of_rows) // 2
    yield from _reaching_in_parts(product[:half], of_rows[:half], of_columns)
    for pairs in _reaching_in_parts(product[half:], of_rows[half:], of_columns):
        yield pairs + np.array([half, 0])
