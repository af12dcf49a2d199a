"""A cohort with all that quality control treats apart: sexes, children, X, Y, MT and constant markers."""

import bed_reader
import numpy as np

CHROMOSOMES = ["0", "1", "2", "22", "23", "23", "24", "25", "26"]


def write(path, samples=301, markers=900, seed=0, sexes=(0, 1, 1, 2, 2)):
    rng = np.random.default_rng(seed)
    chromosomes = np.array(CHROMOSOMES)[np.arange(markers) * len(CHROMOSOMES) // markers]
    chromosomes[np.flatnonzero(chromosomes == "24")[10:]] = "25"  # or Y would look like an autosome
    sex, frequencies = rng.choice(sexes, samples), rng.beta(0.4, 0.4, markers)
    first, second = rng.random((2, samples, markers)) < frequencies
    inbred = rng.random(first.shape) < rng.choice([0, 0, 0, 0.2, 0.9], markers)
    haploid = (sex == 1)[:, None] & np.isin(chromosomes, ["23", "24"]) & (rng.random(first.shape) < 0.98)
    calls = first.astype(np.int8) + np.where(inbred | haploid, first, second)
    calls[
        rng.random(calls.shape) < rng.exponential(0.01, (samples, 1)) + rng.exponential(0.01, markers)
    ] = -127
    children = rng.random(samples) < 0.2
    calls[:, 7], calls[5], calls[~children, 9], calls[:, 11] = -127, -127, -127, 1
    positions = np.where(chromosomes == "26", 100, 10**8) + np.arange(markers)
    labels = {
        "fid": [f"f{row // 4}" for row in range(samples)],
        "iid": [f"s{row}" for row in range(samples)],
        "father": np.where(children, "s0", "0"),
        "sex": sex,
        "pheno": ["-9"] * samples,
        "sid": [f"rs{column}" for column in range(markers)],
        "chromosome": chromosomes,
        "bp_position": positions,
        "allele_1": np.where((calls > 0).any(axis=0), "A", "0"),
        "allele_2": ["G"] * markers,
    }
    bed_reader.to_bed(path, calls, labels)
    return path
