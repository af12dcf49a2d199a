"""A step: the product of a cohort's genotypes with a thin matrix, and how real numbers are rounded for it.

A thin matrix lies with its columns in rows, so that each is contiguous.
"""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

# A plane is a matrix of samples by markers, with a number for each of the four genotype codes.
Plane = Literal["dosage", "missing", "heterozygous"]
CODINGS: dict[Plane, tuple[int, int, int, int]] = {
    "dosage": (0, 1, 2, 0),
    "missing": (0, 0, 0, 1),
    "heterozygous": (0, 1, 0, 0),
}
Over = Literal["markers", "samples"]  # what a product is summed over

LARGEST = 127 * 0x010101  # of a thin matrix's entries, in size. It is three signed bytes, and just under 2²³
MOST_TERMS = 1 << 22  # samples or markers. A sum is then under 2²³ · 4 · 2²² = 2⁴⁷, and exact as a float64

Thin = NDArray[np.int32]  # (planes, columns, markers) or (1, columns, samples)
Sums = NDArray[np.int64]  # (1, columns, samples) or (planes, columns, markers)


@dataclass(frozen=True)
class Step:
    """Over markers it is Σ plane·thin[plane], and over samples it is planeᵀ·thin for each plane."""

    over: Over
    planes: tuple[Plane, ...]
    thin: Thin


def scale_for(largest: float) -> float:
    """By how much a column is multiplied before it is rounded to the nearest integers, with ties to even."""
    return LARGEST / float(largest) if largest else 1.0
