"""Finds the samples that are more heterozygous than the cohort's ancestries explain.

Contamination adds heterozygous calls at every marker. Ancestry adds them only at some:

- A child of two populations has more where those two differ. A cohort that holds both populations has too few
  heterozygous calls at the very same markers (Wahlund's effect), so those markers can be recognised.
- A person from a more diverse population has more where an allele is rare in the cohort.

So F is measured again, at the common markers at which the cohort lacks the fewest heterozygous calls.
journal/heterozygous-outliers.md has the rates of false and of missed samples.
"""

import numpy as np
from numpy.typing import NDArray

from kinmul.data.cohorts.frequencies import Counts, Flags
from kinmul.data.cohorts.source import Source
from kinmul.data.hardy import Floats
from kinmul.data.packing import MISSING
from kinmul.data.report_lines import Report
from kinmul.data.tallies import HETS, MISSED, SKIPPED, WEIGHED, WEIGHT_BITS

FEWEST_SAMPLES = 50  # as in plink2's --het. With fewer, allele frequencies are too rough
# An outlier's F is below HIGHEST_F, and so many standard deviations below the median that it is no chance.
HIGHEST_F, DEVIATIONS = -0.15, 5
# One locus is heterozygous in at most half of a population, and collapsed copies of a gene in everybody.
# A marker that is nearer to the second leaves contamination no calls to change.
_MOST_HETEROZYGOUS = 3 / 4
_DEVIATION_PER_MAD = 1.4826  # of a normal distribution


def heterozygous_outliers(source: Source, counts: Counts, usable: Flags) -> tuple[NDArray[np.intp], Report]:
    """Returns the outliers' rows, the most heterozygous first, and the columns of a .het for them.

    `counts` are those of all samples, and the `usable` markers are autosomal and have both alleles.
    """
    chosen, rates = _markers_without_ancestry(counts, usable)
    weights = np.full((1, source.markers), SKIPPED)
    weights[0, chosen] = np.rint(np.ldexp(rates, WEIGHT_BITS))
    is_judged = source.samples >= FEWEST_SAMPLES and len(chosen) > 0
    tally = source.tally(weights)[0] if is_judged else np.zeros((0, 3), np.int64)
    called = len(chosen) - tally[:, MISSED]
    expected = np.ldexp(weights[0, chosen].sum() - tally[:, WEIGHED], -WEIGHT_BITS)
    rows = np.flatnonzero(expected > 0)
    called, expected, observed = called[rows], expected[rows], tally[rows, HETS]
    f = 1 - observed / expected
    # A sample with few calls varies more by chance than the others do.
    far = _far_below(f, np.sqrt((1 - expected / called) / expected))
    columns: Report = {
        "O(HOM)": (called - observed)[far],
        "E(HOM)": (called - expected)[far],
        "OBS_CT": called[far],
        "F": f[far],
    }
    return rows[far], columns


def _markers_without_ancestry(counts: Counts, usable: Flags) -> tuple[NDArray[np.intp], Floats]:
    """Returns the markers that say least about ancestry, and a clean sample's chance of being heterozygous.

    Of the commonest markers, which hold half of the heterozygosity, it takes the most heterozygous quarter.
    Both shares are counted in calls, so that markers which few samples have cannot crowd out the others.
    """
    called = counts[:, :MISSING].sum(axis=1)
    varies = counts[:, :2].any(axis=1) & counts[:, 1:MISSING].any(axis=1)
    markers = np.flatnonzero(usable & varies & (counts[:, 1] <= _MOST_HETEROZYGOUS * called))
    called = called[markers]
    none, one, two = counts[markers, :MISSING].T / called
    expected = 2 * (none + one / 2) * (two + one / 2)
    common = _first_share(np.argsort(-expected, kind="stable"), expected * called, 1 / 2)
    chosen = _first_share(common[np.argsort(-one[common] / expected[common], kind="stable")], called, 1 / 4)
    # The choice favours markers that are too heterozygous by chance, so their own rate is the fair one.
    return markers[chosen], np.maximum(one, expected)[chosen]


def _first_share(order: NDArray[np.intp], sizes: NDArray[np.number], share: float) -> NDArray[np.intp]:
    """The first places of `order`, as many as hold at most this share of the sizes at all its places."""
    return order[: np.count_nonzero(np.cumsum(sizes[order]) <= share * sizes[order].sum())]


def _far_below(f: Floats, own_deviations: Floats) -> NDArray[np.intp]:
    """The places of the outliers among these values of F, the lowest first."""
    if not len(f):
        return np.zeros(0, np.intp)
    middle = np.median(f)
    deviations = np.maximum(_DEVIATION_PER_MAD * np.median(np.abs(f - middle)), own_deviations)
    far = np.flatnonzero(f < np.minimum(HIGHEST_F, middle - DEVIATIONS * deviations))
    return far[np.argsort(f[far], kind="stable")]
