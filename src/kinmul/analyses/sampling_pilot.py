"""Finds the share of markers at which a sampled screen is cheapest, by trying it on a few hundred samples.

The pilot has a draw of its own, and only affects speed. Outlying samples are in it as often as in the cohort.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from kinmul.analyses.sampling import CERTAIN, Classes, Criterion, Drawn, Sampling
from kinmul.analyses.sampling_design import Floats, design
from kinmul.analyses.screen import ENTRIES_PER_RECOUNT
from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import Packed, Share, Stop

_LEAST_RATE = 2.0**-10
_SMALLEST_STEP = 1.1  # from one rate to the next


def choose(
    criterion: Criterion, markers: Floats, classes: Classes, sides: Sequence[Packed], stop: Stop
) -> Sampling:
    """A table without seeds, with the share of the pairs between these two sides that survive it.

    Real strangers are never easier to rule out than the model's, so the rates rise from what those need.
    """
    lots = np.random.default_rng().integers(CERTAIN, size=len(classes), dtype=np.uint16)
    rate, tried = _least_rate(criterion, markers), list[Sampling]()
    while True:
        table = design(criterion, markers, rate).sampling
        drawn = Drawn(table, classes, lots < np.array([line.chance for line in table.lines])[classes])
        left = _survivors(criterion, drawn, sides, len(classes), stop)
        tried.append(replace(table, survivors=left))
        step = 1.5 if left > 0.05 else 1.2 if left > 0.002 else _SMALLEST_STEP
        has_risen = len(tried) > 1 and left < 0.5 and _cost(tried[-1]) > _cost(tried[-2])
        if rate == 1 or has_risen or _SMALLEST_STEP * table.share >= _cost(tried[-1]):
            return min(tried, key=_cost)
        rate = min(1.0, rate * step)


def _cost(sampling: Sampling) -> float:
    """Returns the cost of the product and the recounts, in full products."""
    return sampling.share + ENTRIES_PER_RECOUNT * sampling.survivors


def _least_rate(criterion: Criterion, markers: Floats) -> float:
    """Within 6%."""
    low, high = _LEAST_RATE, 1.0
    for _ in range(7):
        middle = (low * high) ** 0.5
        low, high = (middle, high) if design(criterion, markers, middle).headroom < 0 else (low, middle)
    return high


def _survivors(
    criterion: Criterion, drawn: Drawn, sides: Sequence[Packed], markers: int, stop: Stop
) -> float:
    shares, margins = [], []
    for rows in sides:
        drawn.gather([rows], range(markers), gathered := drawn.empty_rows(len(rows)))
        shares.append(Share([[gathered]], [1], criterion.coding))
        margins.append(drawn.margins([rows], range(markers)))
    product = kernel.product_of_runs(shares[0], shares[1], drawn.levels, stop)
    left, right = drawn.bars(margins, criterion.least)
    return float(np.mean(product >= left[:, None] + right))
