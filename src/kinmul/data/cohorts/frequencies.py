"""--geno and --maf, which choose markers by their calls."""

from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from kinmul.data.packing import MISSING


# The thresholds are the decimals that the user wrote, and Python's integers compare with them exactly.
def called_enough(counts: NDArray[np.int64], most_missing: Fraction) -> NDArray[np.bool_]:
    return counts[:, MISSING] <= int(int(counts[0].sum()) * most_missing)


def common_enough(counts: NDArray[np.int64], least: Fraction) -> NDArray[np.bool_]:
    """A marker without any call has no frequency, and passes as it does in plink2. --geno drops it."""
    counted, other = (counts[:, 1] + 2 * counts[:, homozygous] for homozygous in (2, 0))
    minor, alleles = np.minimum(counted, other).astype(object), (counted + other).astype(object)
    return np.asarray(minor * least.denominator >= alleles * least.numerator, bool)
