"""VanRaden's (2008) first genomic relationship matrix, from the exact table S = G·Gᵀ.

With s the markers' allele counts over the cohort's own n samples, and u = G·s:

    GRMᵢⱼ = 2 · (n² · Sᵢⱼ − n · (uᵢ + uⱼ) + s·s) / Σ s · (2n − s)

n² · S passes 2⁵³, and the terms nearly cancel, so all but the last division is done in integers.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from kinmul.errors import Refused
from kinmul.genotypes.packing import count_missing, unpack
from kinmul.genotypes.sources import Source


@dataclass(frozen=True)
class Centring:
    """What turns a cohort's table into its relationship matrix."""

    row_sums: NDArray[np.int64]  # u, which is also the sum of each row of S
    square: int  # s·s
    variance: int  # Σ s · (2n − s)

    def relate(self, entries: NDArray, top: int, left: int) -> NDArray[np.float64]:
        """The matrix's block in place of this block of S."""
        n, (height, width) = len(self.row_sums), entries.shape
        # The result is Σ (n·gᵢ − s)(n·gⱼ − s), so int64 holds it even where a sum on the way wraps round.
        centred = entries.astype(np.int64)
        centred *= n * n
        centred -= n * self.row_sums[top : top + height, None]
        centred -= n * self.row_sums[left : left + width] - self.square
        return centred / (self.variance / 2)


def count_alleles(source: Source) -> NDArray[np.int64]:
    """s. Refuses a cohort that has no relationship matrix."""
    if 4 * source.samples**2 * source.markers >= 1 << 63:
        size = f"{source.samples:,} samples and {source.markers:,} markers"
        raise Refused(
            "bad-input", f"{source.name}: {size} overflow 64 bits; use fewer markers with --extract"
        )
    counts, missing = np.zeros(source.markers, np.int64), 0
    for span in source.spans():
        rows = source.read(*span)
        missing += count_missing(rows, source.markers)
        counts += unpack(rows, source.markers).sum(axis=0, dtype=np.uint16)  # a chunk has at most 4096 rows
    if missing:
        raise Refused(
            "bad-input",
            f"{source.name} has {missing:,} missing calls, and a relationship matrix needs every call; "
            "impute them, or keep only complete markers with `plink2 --geno 0`",
        )
    if not np.any(counts * (2 * source.samples - counts)):
        raise Refused(
            "bad-input", f"no marker of {source.name} has two alleles, so there is nothing to scale by"
        )
    return counts


def centre(source: Source, counts: NDArray[np.int64]) -> Centring:
    chunks = (unpack(source.read(*span), source.markers) for span in source.spans())
    row_sums = np.concatenate([np.einsum("ij,j->i", codes, counts) for codes in chunks])
    return Centring(row_sums, int(counts @ counts), int(counts @ (2 * source.samples - counts)))
