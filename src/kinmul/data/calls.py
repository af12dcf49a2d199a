"""Turns calls into two-bit codes. Files record a call either as alleles or as a dosage."""

import numpy as np
from numpy.typing import NDArray

from kinmul.data.packing import MISSING

NO_COPY = -2  # fills the place of a chromosome copy that the sample does not have


def from_alleles(alleles: NDArray[np.signedinteger]) -> tuple[NDArray[np.uint8], NDArray[np.bool_]]:
    """Codes for (markers, samples, ploidy) allele numbers, and which markers have more than two copies.

    A haploid call counts as homozygous, as PLINK stores it, and a half call as missing.
    """
    first = alleles[..., 0]
    second = alleles[..., 1] if alleles.shape[2] > 1 else first
    if alleles.min() >= 0:
        codes = first + second
    else:
        second = np.where(second == NO_COPY, first, second)
        codes = np.where((first < 0) | (second < 0), MISSING, first + second)
    return (codes & 3).astype(np.uint8), (alleles[..., 2:] != NO_COPY).any(axis=(1, 2))


def from_dosages(dosages: NDArray[np.floating]) -> tuple[NDArray[np.uint8], NDArray[np.bool_]]:
    """Codes for (markers, samples) dosages, NaN where missing, and which markers have any but 0, 1, 2."""
    absent = np.isnan(dosages).view(np.uint8)
    none, one, two = ((dosages == copies).view(np.uint8) for copies in range(3))
    return one + 2 * two + MISSING * absent, ~(none | one | two | absent).all(axis=1)
