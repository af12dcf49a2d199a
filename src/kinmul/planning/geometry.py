"""The rows that a point reads for a stripe, and the rectangles that it multiplies."""

import itertools

from kinmul.planning.plan import Plan, Stripe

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
