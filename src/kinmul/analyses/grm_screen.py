"""Rules out most pairs of a sparse relationship matrix by one cheap product.

A pair is kept only if Σ (T − bar) ≥ 0, over the markers that count for it. T are the rounded terms, and the
*bar* is just under the cutoff. The screen's product is P = Σ W·(a − 1)(b − 1), with a coarse *weight* W for
each marker. Each code at each marker has a *margin* u, such that for all 16 pairs of codes

    T[a, b] − bar ≤ 2^SHIFT · W·(a − 1)(b − 1) + u[a] + u[b],

where a missing call makes all but the margins zero. So a kept pair has 2^SHIFT · P + Σ u[a] + Σ u[b] ≥ 0.
"""

import math
from collections.abc import Sequence
from functools import reduce

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.interface import ExactTile
from kinmul.analyses.terms import FRACTION_BITS, Counts, RealTerms
from kinmul.arithmetic.kernel.operand import CENTRED, Rows, Stop
from kinmul.arithmetic.kernel.pairs import COUNT_BITS, sum_pair_terms, sum_row_terms

SHIFT = 19  # so W is 16 / variance, which is at least 32
WEIGHT_BITS = 5  # that are significant. The kernel is the faster, the fewer different weights there are
MOST_WEIGHT = 1 << 14
LARGEST_TERM = 1 << 19  # beyond which a recount's sums could overflow
MOST_SURVIVORS = 0.015  # of a tile's pairs. Two recounts of more take longer than the full products
SAFE_DEVIATIONS = 3.0  # by which an unrelated pair must miss the bound, for a job to be screened
_SLAB = 4096  # markers at a time, so that only the result is large
_PRODUCTS = np.outer(CENTRED, CENTRED)

# A line for each marker: 16 terms as `sum_pair_terms` takes them, the 4 margins, and the weight.
Screen = NDArray[np.int64]


def prepare(terms: RealTerms, counts: Counts, cutoff: float, *, skip_zeros: bool) -> Screen:
    """With `skip_zeros`, a marker whose terms are all zero does not count."""
    screen, bar = np.empty((len(terms), 21), np.int64), math.floor(cutoff * 2**FRACTION_BITS) - 1
    for at in range(0, len(terms), _SLAB):
        some = terms[at : at + _SLAB]
        whole, counted = np.zeros((2, len(some), 4, 4), np.int64)
        whole[:, :3, :3] = np.rint(some * 2.0**FRACTION_BITS)
        counted[:, :3, :3] = some.any(axis=(1, 2), keepdims=True) | (not skip_zeros)
        coarse = _coarse(whole[:, 0, 0] - 2 * whole[:, 0, 1] + whole[:, 1, 1])
        rest = whole - bar * counted - (coarse[:, None, None] * _PRODUCTS << SHIFT)
        margins = _margins(rest, counts[at : at + _SLAB])
        both = ((whole << COUNT_BITS) + counted).reshape(-1, 16)
        screen[at : at + _SLAB] = np.column_stack([both, margins, coarse])
    return screen


def weights(screen: Screen) -> NDArray[np.int32]:
    return screen[:, 20].astype(np.int32)


def pays(screen: Screen, counts: Counts) -> bool:
    """Whether it would rule out nearly all pairs of unrelated people with these allele frequencies."""
    shares = counts / counts[0].sum()
    product = 2.0**SHIFT * weights(screen) @ (shares @ CENTRED) ** 2
    bound = product + 2 * (shares * screen[:, 16:20]).sum()
    return bool(-bound > SAFE_DEVIATIONS * 2**FRACTION_BITS * math.sqrt(np.count_nonzero(weights(screen))))


def sample_margins(screen: Screen, rows: Rows) -> NDArray[np.int64]:
    """Σ u of each of these samples."""
    return sum_row_terms(rows, screen[:, 16:20])


def survivors(
    tile: ExactTile, margins: Sequence[NDArray[np.int64]], *, between: bool = False
) -> NDArray[np.intp] | None:
    """The (row, column) of the diagonal and of the pairs that may be kept, in order. None if too many."""
    may = (tile.unpadded[0] << SHIFT) + margins[1] >= -margins[0][:, None]
    diagonal = tile.rows == tile.columns and not between
    if diagonal:
        may = np.triu(may, 1)
    if np.count_nonzero(may) > MOST_SURVIVORS * may.size:
        return None
    if diagonal:
        np.fill_diagonal(may, True)
    return np.column_stack(np.divmod(np.flatnonzero(may), len(tile.columns)))


def recount(
    screen: Screen, left: Rows, right: Rows, pairs: NDArray[np.intp], stop: Stop
) -> NDArray[np.int64]:
    """Each pair's sum of terms, and its number of markers."""
    return sum_pair_terms(left, right, pairs, screen[:, :16], stop)


def _coarse(exact: NDArray[np.int64]) -> NDArray[np.int64]:
    dropped = np.maximum(np.frexp(exact)[1] - WEIGHT_BITS, SHIFT).astype(np.int64)
    rounded: NDArray[np.int64] = (exact + (1 << dropped - 1)) >> dropped << dropped - SHIFT
    return rounded.clip(0, MOST_WEIGHT)


def _margins(rest: NDArray[np.int64], counts: Counts) -> NDArray[np.int64]:
    """The least margins that cover each marker's symmetric 4 x 4 `rest`. The commonest code chooses first."""
    margins, firsts = np.full(counts.size, 1 << 60), np.arange(0, counts.size, 4)
    for places in firsts + np.sort(-4 * counts + np.arange(4), axis=1).T % 4:
        own = rest.reshape(-1, 4).take(places, axis=0)
        margins[places] = reduce(np.maximum, (own - margins.reshape(-1, 4)).T, (own.take(places) + 1) >> 1)
    return margins.reshape(-1, 4)
