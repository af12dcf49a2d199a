"""The rows that a point reads for a stripe, and the rectangles that it multiplies."""

import itertools

import numpy as np
from numpy.typing import NDArray

from kinmul.planning.plan import Plan, Stripe

Numbers = NDArray[np.signedinteger]

STEPS = 4  # a stripe on the diagonal is computed as a staircase of up to this many rectangles


def band_rows(plan: Plan, side: int, band: int) -> range:
    """Side 0 is A and side 1 is B. The last band may reach past the cohort's end."""
    return range(band * plan.tile_shape[side], (band + 1) * plan.tile_shape[side])


def block_rows(plan: Plan, side: int, bands: range, block: int) -> list[range]:
    """One block's rows in each of these bands."""
    height = plan.block_shape[side]
    if plan.systematic:  # the stripe's bands are its blocks
        return [band_rows(plan, side, bands.start + block)]
    starts = (band_rows(plan, side, band).start + block * height for band in bands)
    return [range(start, start + height) for start in starts]


def rectangles(plan: Plan, stripe: Stripe) -> list[tuple[range, range]]:
    """Bands of A by bands of B, which together cover the stripe's tiles once."""
    if plan.systematic or len(stripe.tiles) == len(stripe.rows) * len(stripe.columns):
        return [(stripe.rows, stripe.columns)]
    first, last = max(stripe.columns.start, stripe.rows.start), stripe.columns.stop
    edges = sorted({first + (last - first) * step // STEPS for step in range(STEPS + 1)})
    return [
        (range(stripe.rows.start, min(stripe.rows.stop, right)), range(left, right))
        for left, right in itertools.pairwise(edges)
    ]


def first_bands(plan: Plan, stripes: Numbers) -> tuple[Numbers, Numbers]:
    """Each stripe's first band of A, and of B."""
    before, (tall, wide) = np.array(plan.stripes_before), plan.stripe_bands
    columns = np.searchsorted(before, stripes, "right") - 1
    return (stripes - before[columns]) * tall, columns * wide


def tiles_of(plan: Plan, stripes: Numbers) -> NDArray[np.int32]:
    """A row for each stripe, with -1 for a tile that is not stored. A grid's go by their points."""
    (down, across), (tall, wide) = plan.grid, plan.stripe_bands
    tops, lefts = (each.astype(np.int32) for each in first_bands(plan, stripes))
    tiles = np.empty((tall * wide, len(stripes)), np.int32)
    for place, (below, beside) in enumerate(itertools.product(range(tall), range(wide))):
        rows, columns = tops + below, lefts + beside
        stored = (rows < down) & (columns < across) & ((rows <= columns) | (not plan.symmetric))
        tiles[place] = np.where(stored, rows * across + columns, -1)
    return tiles.T
