"""PC-Relate in plain float64 (Conomos et al. 2016), and what rounding its two products would cost.

    python experiments/pc_relate/reference.py COHORT.bed COHORT.eigenvec COMPONENTS [SAMPLES]

journal/pc-relate.md has the figures.
"""

import sys

import bed_reader
import numpy as np

LEAST_FREQUENCY = 0.01  # a marker counts for a sample only if its own frequency is further from 0 and 1


def factors(calls, scores, trains):
    """The residuals and the deviations, with zeros where a marker does not count. NaN is a missing call."""
    design = np.column_stack([np.ones(len(calls)), scores])
    imputed = np.where(np.isnan(calls), np.nanmean(calls[trains], axis=0), calls)
    own = design @ np.linalg.lstsq(design[trains], imputed[trains], rcond=None)[0] / 2
    counts = ~np.isnan(calls) & (own > LEAST_FREQUENCY) & (own < 1 - LEAST_FREQUENCY)
    return np.where(counts, imputed - 2 * own, 0), np.sqrt(np.where(counts, own * (1 - own), 0))


def kinship(residuals, deviations):
    return residuals @ residuals.T / (4 * deviations @ deviations.T)


def main(bed, eigenvec, components, samples="1500"):
    rows = slice(int(samples))
    calls = bed_reader.open_bed(bed).read(np.s_[rows, :], dtype="float64")
    scores = np.loadtxt(eigenvec, usecols=range(2, 2 + int(components)), ndmin=2)[rows]
    residuals, deviations = factors(calls, scores, np.ones(len(calls), bool))
    exact, apart = kinship(residuals, deviations), ~np.eye(len(calls), dtype=bool)
    print(f"{1 - np.count_nonzero(deviations) / deviations.size:.2%} of the entries do not count")
    rounded = kinship(np.rint(residuals * 63.5) / 63.5, np.rint(deviations * 510) / 510)
    print(f"both factors in a byte: at worst {np.abs(rounded - exact)[apart].max():.1e}")
    lengths = np.linalg.norm(deviations, axis=1)
    bounded = residuals @ residuals.T / (4 * np.outer(lengths, lengths))
    ratio = (exact / bounded)[apart]
    print(f"the true denominator is {1 / ratio.max():.3f} to {1 / ratio.min():.3f} of the lengths' product")


if __name__ == "__main__":
    main(*sys.argv[1:])
