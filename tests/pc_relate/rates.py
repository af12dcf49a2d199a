"""Counts PC-Relate's errors on a simulated cohort. The model is the product's, and the sums are numpy's."""

from collections import Counter

import numpy as np

from kinmul.analyses import unrelated
from kinmul.analyses.kinship import SUPPORT, THIRD_DEGREE, doubted
from kinmul.analyses.pc_relate import ADJUSTED_PAIR
from kinmul.analyses.steps.ancestry import VERSION
from kinmul.analyses.steps.interface import NoAnswer
from tests.pc_relate.test_arithmetic import fitted

SHARED_BY = 20  # training samples, from which docs/pc-relate.md promises that an ancestry is removed


def errors(cohort, version=VERSION):
    """Counts pairs of each sort. Those that the promise covers are counted again, as "promised SORT".

    A pair is left out if the true allele frequencies get it wrong too.
    """
    pairs = _counts(cohort.calls)
    at, fewer_het = (pairs["row"], pairs["column"]), np.minimum(pairs["het1"], pairs["het2"])
    trains = _training_set(pairs, *cohort.calls.shape)
    try:
        scores, coefficients = fitted(cohort.calls, trains, version)
    except NoAnswer:
        return Counter(cohorts=1, refused=1)
    found = pairs["kinship"] = _kinships(cohort.calls, coefficients[0] + scores[:, 1:] @ coefficients[1:])[at]
    ideal = _kinships(cohort.calls, 2 * cohort.shares.astype("f") @ cohort.frequencies)[at]
    true = cohort.kinship[at]

    strangers = (true == 0) & (ideal < THIRD_DEGREE)
    relatives = (true >= 0.12) & (fewer_het >= 1000) & (abs(ideal - true) < 0.2 * true)
    right = (found > true / 2**0.5) & (found < true * 2**0.5)
    listed = (found >= THIRD_DEGREE) & (fewer_het * found**2 >= SUPPORT)
    named = doubted(pairs)
    sorts = {
        "strangers": strangers,
        "false": strangers & listed,
        "false and named": strangers & named,
        "relatives": relatives,
        "wrong degree": relatives & ~right,
        "lost": relatives & (found < THIRD_DEGREE),
        "right and named": relatives & right & named,
    }
    common = _has_a_common_ancestry(cohort.shares, trains)
    promised = common[pairs["row"]] & common[pairs["column"]]
    counts = Counter(cohorts=1)
    for name, among in sorts.items():
        counts[name], counts[f"promised {name}"] = int(among.sum()), int((among & promised).sum())
    return counts


def _counts(calls):
    """All pairs' records, with KING's counts."""
    none, one, two = ((calls == copies).astype("f") for copies in range(3))
    het, opposite = one @ (none + one + two).T, none @ two.T
    at = np.triu_indices(len(calls), 1)
    pairs = np.zeros(len(at[0]), ADJUSTED_PAIR)
    pairs["row"], pairs["column"] = at
    pairs["het1"], pairs["het2"] = het[at], het.T[at]
    pairs["hethet"], pairs["ibs0"] = (one @ one.T)[at], (opposite + opposite.T)[at]
    return pairs


def _training_set(pairs, samples, markers):
    """As the command chooses it, for samples that are neither duplicates nor nearly empty."""
    fewer_het = np.minimum(pairs["het1"], pairs["het2"])
    distance = 4 * pairs["ibs0"] + pairs["het1"] + pairs["het2"] - 2 * pairs["hethet"]
    king = 0.5 - distance / (4 * np.maximum(fewer_het, 1))
    related = (king > max(THIRD_DEGREE, 4 / markers**0.5)) & (fewer_het * king**2 >= SUPPORT)
    return np.isin(np.arange(samples), unrelated.choose(samples, pairs[related][["row", "column"]].tolist()))


def _kinships(calls, expected):
    counts = (calls < 3) & (expected > 0.02) & (expected < 1.98)
    residuals, deviations = (calls - expected) * counts, np.sqrt(expected * (2 - expected) * counts)
    return residuals @ residuals.T / np.maximum(deviations @ deviations.T, 1e-9)


def _has_a_common_ancestry(shares, trains):
    """A sample of a population with n training samples has the leverage 1/n. That also suits admixed ones."""
    gram = shares[trains].T @ shares[trains] + 1e-6 * np.eye(shares.shape[1])
    return np.einsum("ij,ij->i", shares @ np.linalg.inv(gram), shares) <= 1 / SHARED_BY
