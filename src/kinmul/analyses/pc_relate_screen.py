"""Rules out most pairs of PC-Relate by the plain product P of their genotypes x = g − 1, or 0 if missing.

Let m be a sample's expected count less 1, r its residual and z = r + m, so that z = x where the marker
counts. Then r₁·r₂ = z₁·z₂ − m₁·r₂ − r₁·m₂ − m₁·m₂, and those last three terms have a low rank. At each
marker, for any *shift* σ and any *usual* deviation u,

    z₁z₂ ≤ x₁x₂ + a₁ + a₂     where a = |z + σ − x| + max(0, |z + σ| − 1)² / 2 − σz,
    d₁d₂ ≥ b₁ + b₂            where b = d² / 2 − (d − u)², and d is the deviation.

A pair reaches a kinship t > 0 only if r₁·r₂ ≥ t·d₁·d₂. So its P is at least the low-rank part, less both
samples' sums of their *margins* a − t·b. journal/pc-relate.md has the proof, with that for the rounding.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic.kernel.operand import Stop
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.residuals import HIGHEST, LOWEST, SLAB, Samples, in_slabs

_RARE = 0.06  # mean copies of an allele, under which most samples gain by a shift
_ROWS = 64  # at a time, so that the temporaries stay in the cache


def prepare(coefficients: Vectors) -> Vectors:
    """The `slabs` of `Samples`. A shift puts z + σ nearer to x where a rare allele does not count."""
    mean = coefficients[0]
    rarer = np.minimum(mean, 2 - mean).clip(0)
    shifts = np.sign(mean - 1) * np.minimum(1.5 * rarer, LOWEST) * (rarer < _RARE)
    usual = np.sqrt(rarer * (2 - rarer)) * ((mean > LOWEST) & (mean < HIGHEST))
    return in_slabs(coefficients, shifts, usual)


def gram(slabs: Vectors) -> Matrix:
    """The matrix between two designs that gives their m₁·m₂."""
    total = np.zeros((slabs.shape[1] - 2,) * 2)
    for slab in slabs:
        centred = slab[:-2].astype(np.float64)
        centred[0] -= 1
        total += centred @ centred.T
    return total


def profiles(samples: Samples, gram: Matrix, minimum: float) -> Matrix:
    """(2, samples, terms). One sample's first half times another's second, and the reverse, is their bar."""
    designs, sums = samples.designs.astype(np.float64), samples.summaries(min(minimum, 1))
    halves, margins = sums[:, :-1] + designs @ gram / 2, sums[:, -1]
    largest = 1 + np.abs(designs) @ np.abs(samples.slabs[:, :-2]).max(axis=(0, 2))  # that m can be
    rounding = (2.0**-14 + 2.0**-30 * largest) * largest * (len(samples.slabs) * SLAB + np.abs(margins))
    halves[:, 0] -= margins + rounding  # since every design begins with 1
    return np.stack([designs, halves])


def survivors(tile: ExactTile, sides: list[Matrix], *, diagonal: bool) -> NDArray[np.intp]:
    """The (row, column) of each pair that may reach the minimum, in order. With no `profiles`, all may."""
    product = tile.unpadded[0]
    may = np.ones(product.shape, bool)
    if sides:
        left, right = np.hstack(list(sides[0])), np.hstack(list(sides[1][::-1])).T.copy()
        for top in range(0, len(product), _ROWS):
            may[top : top + _ROWS] = product[top : top + _ROWS] >= left[top : top + _ROWS] @ right
    if tile.rows == tile.columns:
        may = np.triu(may)
        np.fill_diagonal(may, diagonal)
    return np.column_stack(np.divmod(np.flatnonzero(may), len(tile.columns)))


def is_crowded(pairs: NDArray[np.intp], minimum: float, markers: int) -> bool:
    """Whether so many pairs have survived that a second screen would probably save time."""
    height, width = (np.count_nonzero(np.bincount(side)) for side in pairs.T)
    return bool(minimum * markers**0.5 > 1 and len(pairs) > height * width / 30 + 4 * (height + width))


def second_screen(samples: Samples, pairs: NDArray[np.intp], minimum: float, stop: Stop) -> NDArray[np.bool_]:
    """Whether each pair may reach the minimum, by r₁·r₂ in float32. Pairs are as in `Samples.products`."""
    lefts, slabs = int(pairs[:, 0].max()) + 1, samples.slabs
    above = np.zeros((lefts, len(samples.rows) - lefts), np.float32)
    needed, step = np.zeros(len(samples.rows)), max(2, min(16, 512 // len(samples.rows)))
    for first in range(0, len(slabs), step):
        stop.check()
        usual = slabs[first : first + step, -1].ravel()
        r, d = samples.factors(first, len(usual) // SLAB)
        above += r[:lefts] @ r[lefts:].T
        # Σ b, and what rounding may hide: no term is rounded over 2¹³ + 2¹² times, by 2⁻²⁴ each.
        least = 1.99 * (d @ usual) - 1.002 * (np.vecdot(d, d) / 2 + usual @ usual)
        needed += minimum * least - 2.0**-11 * np.vecdot(r, r)
    return np.asarray(above[pairs[:, 0], pairs[:, 1] - lefts] >= needed[pairs].sum(axis=1))
