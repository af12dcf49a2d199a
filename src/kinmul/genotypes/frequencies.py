"""--geno and --maf, which choose markers by their calls."""

from collections.abc import Sequence
from fractions import Fraction
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from kinmul.genotypes.labels import Step
from kinmul.genotypes.packing import MISSING
from kinmul.genotypes.reading import Reading

if TYPE_CHECKING:
    from kinmul.genotypes.sources import Source


def filter_markers(sources: Sequence["Source"], reading: Reading) -> list["Source"]:
    """`sources` have the same markers, and keep the same.

    So their samples are counted together, as plink2 would count them in the merged cohort.
    """
    if reading.geno is None and reading.maf is None:
        return list(sources)
    counts = np.sum([source.count_codes() for source in sources], axis=0)
    kept = np.ones(len(counts), bool)
    steps = []
    for option, threshold, test, reason in (
        ("geno", reading.geno, _called_enough, "dropped_often_missing"),
        ("maf", reading.maf, _common_enough, "dropped_rare"),
    ):
        if threshold is not None:
            before = int(kept.sum())
            kept &= test(counts, Fraction(str(float(threshold))))
            left = int(kept.sum())
            steps.append(
                Step(option, float(threshold), 0, left, {reason: before - left} if left < before else {})
            )
    columns = np.flatnonzero(kept).tolist()
    return [
        source.noting(step._replace(samples=source.samples) for step in steps).take(columns)
        for source in sources
    ]


# The thresholds are the decimals that the user wrote, and Python's integers compare with them exactly.
def _called_enough(counts: NDArray[np.int64], most_missing: Fraction) -> NDArray[np.bool_]:
    return counts[:, MISSING] <= int(int(counts[0].sum()) * most_missing)


def _common_enough(counts: NDArray[np.int64], least: Fraction) -> NDArray[np.bool_]:
    """A marker without any call has no frequency, and passes as it does in plink2. --geno drops it."""
    counted, other = (counts[:, 1] + 2 * counts[:, homozygous] for homozygous in (2, 0))
    minor, alleles = np.minimum(counted, other).astype(object), (counted + other).astype(object)
    return np.asarray(minor * least.denominator >= alleles * least.numerator, bool)
