"""The true genotypes, and each filter and analysis in plain numpy."""

import math
from dataclasses import replace
from functools import cache

import numpy as np

from kinmul.data.labels import Marker
from tests.genotypes.writers import Study
from tests.pc_relate import plain

PEOPLE, SITES = 150, 4000


@cache
def everybody(people=PEOPLE, sites=SITES):
    """Families of two ancestries, with rare variants, indels, an X, and sites at which nobody varies."""
    calls = plain.families(people, sites, missing=0, lowest=0.02, groups=2)
    calls[:, ::11] = 0
    alleles = [("AT", "A"), ("C", "CGG"), "AG", "CT", "GA", "TG", "AC", "TC", "GT", "CA"]
    chromosomes = [*"111111222222333333", "X", "X"]
    markers = [
        Marker(f"rs{at}", chromosomes[20 * at // sites], 100 * at + 100, *alleles[at % 10])
        for at in range(sites)
    ]
    return Study(calls, [f"s{row}" for row in range(people)], markers)


def numbered(data):
    return replace(data, samples=[str(1 + row) for row in range(len(data.samples))])


def with_failed_calls(data, random):
    """Some samples and markers fail more often, and some samples only on X."""
    people, sites = data.calls.shape
    chance = 0.005 + 0.1 * (random.random((people, 1)) < 0.05) + 0.2 * (random.random(sites) < 0.05)
    chance += 0.9 * np.outer(random.random(people) < 0.05, ~is_autosomal(data))
    return replace(data, calls=np.where(random.random(chance.shape) < chance, 3, data.calls))


def is_autosomal(data):
    return np.array([marker.chromosome != "X" for marker in data.markers])


def is_snp(data):
    return np.array([len(marker.counted + marker.other) == 2 for marker in data.markers])


def filtered(sides, filters, *, autosomes):
    """As plink2 filters. Lists are of IIDs and names here, and two cohorts are counted together."""
    kept = []
    for data in sides:
        names, chromosomes = np.array([marker[:2] for marker in data.markers]).T
        rows = np.isin(data.samples, filters.get("keep", data.samples))
        rows &= ~np.isin(data.samples, filters.get("remove", []))
        columns = np.isin(names, filters.get("extract", names)) & ~np.isin(names, filters.get("exclude", []))
        data = data.take(rows, columns & np.isin(chromosomes, filters.get("chr", "1,2,3,X").split(",")))
        kept.append(data.take((data.calls == 3).mean(axis=1) <= filters.get("mind", 1)))
    calls = np.vstack([data.calls for data in kept])
    counts, p = np.stack([(calls == code).sum(axis=0) for code in range(4)], axis=1), frequencies(calls)
    columns = counts[:, 3] / len(calls) <= filters.get("geno", 1)
    columns &= np.minimum(p, 1 - p) >= filters.get("maf", 0)
    if "hwe" in filters:
        passes = [_hardy_weinberg(*each) >= filters["hwe"] for each in counts[:, :3].tolist()]
        columns &= passes | ~is_autosomal(kept[0])  # X is not tested without sexes
    return [data.take(columns=columns & (is_autosomal(data) | (not autosomes))) for data in kept]


@cache
def _hardy_weinberg(zeros, ones, twos):
    people, rare = zeros + ones + twos, ones + 2 * min(zeros, twos)
    ways = {
        hets: 2**hets * math.comb(people, hets) * math.comb(people - hets, (rare - hets) // 2)
        for hets in range(rare % 2, rare + 1, 2)
    }
    return sum(each for each in ways.values() if each <= ways[ones]) / sum(ways.values())


def frequencies(calls):
    return (calls % 3).sum(axis=0) / np.maximum(2 * (calls < 3).sum(axis=0), 1)


def products(a, b):
    return a.astype(np.float32) @ b.T.astype(np.float32)  # exact, for so few markers


def king(a, b):
    """The columns of a .kin0 file, each as a matrix."""
    hets = products(a == 1, b < 3), products(a < 3, b == 1)
    both, opposite = products(a == 1, b == 1), products(a == 0, b == 2) + products(a == 2, b == 0)
    kinship = 0.5 - (sum(hets) - 2 * both + 4 * opposite).astype(float) / (4 * np.minimum(*hets))
    return {"NSNP": products(a < 3, b < 3), "HETHET": both, "IBS0": opposite, "KINSHIP": kinship}


def _standardised(calls, p):
    return (calls < 3) * (calls - 2 * p) / np.sqrt(np.where(p % 1, 2 * p * (1 - p), np.inf))


def grm(calls, method):
    p, called = frequencies(calls), calls < 3
    z = _standardised(calls, p)
    if method == "vanraden":
        z = called * (calls - 2 * p)
        return z @ z.T / (called * 2 * p * (1 - p) @ called.T)
    if method == "gcta":
        called = called & (p % 1 > 0)
    return z @ z.T / products(called, called)


def first_component(training):
    """Its entries, and the function that projects other calls at some of the markers."""
    values, vectors = np.linalg.eigh(grm(training, "plink2"))
    vector, p = vectors[:, -1] * np.sign(max(vectors[:, -1], key=abs)), frequencies(training)
    loadings = vector / (training < 3).mean(axis=1) @ _standardised(training, p) / values[-1]
    shares = (called := (training < 3).sum(axis=0)) / called.mean()
    loadings /= np.where(np.abs(shares - 1) > 0.05, shares, 1)

    def project(calls, columns=slice(None)):
        return _standardised(calls, p[columns]) @ loadings[columns] / (calls < 3).sum(axis=1)

    return vector, project
