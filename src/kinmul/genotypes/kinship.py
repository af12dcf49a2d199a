"""KING-robust kinship (Manichaikul et al. 2010) from exact products of genotypes.

Over the markers called in both samples, with distance = Σ (gᵢ − gⱼ)² and het counting heterozygous calls:

    kinship = 1/2 − distance / (4 · min(hetᵢ, hetⱼ))

Where min(het) is 0 that is −∞, or NaN if the distance is 0 too. Like plink2, a minimum drops only the pairs
that are below it, so it drops −∞ and keeps NaN.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.genotypes.tables import PAIR
from kinmul.kernel.operand import CALLED, CENTRED, DOSAGE, HETEROZYGOUS, Lens

_STEP = 1 << 15  # entries at a time, so that the temporaries stay in the cache


def lenses(has_missing: bool) -> tuple[tuple[Lens, Lens], ...]:
    """The products that `reduce` takes, in its order. Only CENTRED · CENTRED can be negative."""
    hethet = (HETEROZYGOUS, HETEROZYGOUS)
    if not has_missing:
        return (DOSAGE, DOSAGE), hethet
    return (CENTRED, CENTRED), hethet, (CALLED, CALLED), (HETEROZYGOUS, CALLED), (CALLED, HETEROZYGOUS)


def reduce(
    products: Sequence[NDArray],
    a_counts: NDArray[np.int64],
    b_counts: NDArray[np.int64],
    *,
    markers: int,
    origin: tuple[int, int],
    minimum: float | None,
    within: bool,
) -> NDArray:
    """The PAIR records of one chunk, ordered by row and then column.

    Integer sums and IEEE 754's correctly rounded division and subtraction decide, so all CPUs agree.
    """
    height, width = products[0].shape
    step = max(1, _STEP // max(1, width))
    found = [np.empty(0, PAIR)]
    for top in range(0, height, step):
        band = [product[top : top + step] for product in products]
        nsnp, het1, het2, distance = _terms(band, a_counts[top:height][:step], b_counts[:width], markers)
        if minimum is None:
            wanted = np.ones(distance.shape, bool)
        else:
            wanted = ~(_coefficient(distance, np.minimum(het1, het2)) < minimum)
        if within and origin[0] + top + step > origin[1]:
            wanted = np.triu(wanted, origin[0] + top - origin[1] + 1)
        if not wanted.any():
            continue
        at = np.divmod(np.flatnonzero(wanted), width)
        pairs = np.empty(len(at[0]), PAIR)
        pairs["row"], pairs["column"] = at[0] + origin[0] + top, at[1] + origin[1]
        for name, counts in (("nsnp", nsnp), ("hethet", band[1]), ("het1", het1), ("het2", het2)):
            pairs[name] = np.broadcast_to(counts, wanted.shape)[at]
        pairs["ibs0"] = (distance[at] - _ibs1(pairs)) // 4
        found.append(pairs)
    return np.concatenate(found)


def coefficients(pairs: NDArray) -> NDArray[np.float64]:
    """The kinship of each PAIR record: the very number that `reduce` held against the minimum."""
    return _coefficient(4 * pairs["ibs0"] + _ibs1(pairs), np.minimum(pairs["het1"], pairs["het2"]))


def six_digits(pairs: NDArray) -> NDArray[np.float64]:
    """The kinship as plink2 prints it: within 5e-9 of a tie in the last digit, it takes the even one."""
    value = coefficients(pairs)
    with np.errstate(divide="ignore", invalid="ignore"):
        scale = 10.0 ** (5 - np.floor(np.log10(np.abs(value))))
        rounded = np.rint(np.round(value * scale, 8)) / scale
    return np.where(np.isfinite(rounded), rounded, value)


def _ibs1(pairs: NDArray) -> NDArray[np.int32]:
    return pairs["het1"] + pairs["het2"] - 2 * pairs["hethet"]


def _coefficient(distance: NDArray, fewer_het: NDArray) -> NDArray[np.float64]:
    with np.errstate(divide="ignore", invalid="ignore"):
        return 0.5 - distance / (4 * fewer_het)


def _terms(band: Sequence[NDArray], a: NDArray, b: NDArray, markers: int) -> tuple[NDArray, ...]:
    """(nsnp, het1, het2, distance), which broadcast to the band's shape.

    Each result is at most 4 · MAX_MARKERS, so int32 holds it even where a sum on the way wraps round.
    """
    inner = band[0].astype(np.int32, copy=False)
    if len(band) > 2:
        nsnp, het1, het2 = (product.astype(np.int32, copy=False) for product in band[2:])
        return nsnp, het1, het2, 2 * (nsnp - inner) - het1 - het2
    a, b = a.astype(np.int32), b.astype(np.int32)
    het1, het2 = a[:, 1, None], b[:, 1].copy()
    return np.array(markers), het1, het2, (het1 + 4 * a[:, 2, None]) + (het2 + 4 * b[:, 2]) - 2 * inner
