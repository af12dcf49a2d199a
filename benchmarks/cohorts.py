"""Cohorts of any size that cost nothing to keep, and whose products can be checked entry by entry.

A population has 1,024 founders, drawn marker by marker. A sample takes each of its three chromosomes from
a random founder, so there are 10⁹ different samples, and making one is a copy. An entry of A·Bᵀ is then a
sum of three entries of the founders' own small tables. Nothing here uses kinmul's code.
"""

import itertools
from collections import defaultdict
from dataclasses import dataclass
from functools import cache, cached_property
from typing import Literal

import numpy as np
from numpy.typing import NDArray

Values = Literal["rare", "common"]
Weighed = tuple[NDArray[np.int64], NDArray[np.int64]]  # a weight for each column, and a sum for each row

FOUNDERS = 1024
CHROMOSOMES = 3
_FLOAT32_EXACT = 1 << 24
_CACHED_ENTRIES = 1 << 17


@dataclass(frozen=True)
class Population:
    """Two kinds of data. The kernel is slower on `common`, so headline figures use that.

    `rare` has minor allele frequencies log-uniform from 0.01 to 0.5, and a fifth of its markers count the
    major allele. `common` has frequencies uniform from 0.05 to 0.95.
    """

    markers: int
    values: Values = "common"

    def __post_init__(self) -> None:
        if not CHROMOSOMES <= self.markers < _FLOAT32_EXACT // 4:
            raise ValueError(f"{self.markers} markers: use {CHROMOSOMES} to {_FLOAT32_EXACT // 4 - 1}")

    @property
    def chromosomes(self) -> list[slice]:
        return split(self.markers, CHROMOSOMES)


@dataclass(frozen=True)
class Cohort:
    """Samples by markers, made on demand. The same fields give the same genotypes in any process."""

    population: Population
    samples: int
    seed: tuple[int, ...]

    dtype = np.dtype(np.int8)

    @property
    def shape(self) -> tuple[int, int]:
        return self.samples, self.population.markers

    @cached_property
    def ancestry(self) -> NDArray[np.intp]:
        """Chromosomes by samples: the founder that each comes from."""
        return np.random.default_rng(self.seed).integers(FOUNDERS, size=(CHROMOSOMES, self.samples))

    def __getitem__(self, index: slice | tuple[slice, slice]) -> NDArray[np.int8]:
        rows, columns = index if isinstance(index, tuple) else (index, slice(None))
        first, last, _ = columns.indices(self.population.markers)
        ancestry, genotypes = self.ancestry[:, rows], founders(self.population)
        block = np.empty((ancestry.shape[1], last - first), np.int8)
        for parents, chromosome in zip(ancestry, self.population.chromosomes, strict=True):
            low, high = max(first, chromosome.start), min(last, chromosome.stop)
            if low < high:
                block[:, low - first : high - first] = genotypes[parents, low:high]
        return block

    def __reduce__(self) -> tuple[type, tuple]:
        return Cohort, (self.population, self.samples, self.seed)  # without the cached ancestry


def split(length: int, parts: int) -> list[slice]:
    """Consecutive slices of nearly equal length."""
    return [slice(*ends) for ends in itertools.pairwise(length * i // parts for i in range(parts + 1))]


@cache
def founders(population: Population) -> NDArray[np.int8]:
    random = np.random.default_rng(population.markers)
    if population.values == "common":
        frequency = random.uniform(0.05, 0.95, population.markers)
    else:
        minor = np.exp(random.uniform(np.log(0.01), np.log(0.5), population.markers))
        frequency = np.where(random.random(population.markers) < 0.2, 1 - minor, minor)
    threshold = np.rint(frequency * 65536).astype(np.uint16)
    genotypes = np.empty((FOUNDERS, population.markers), np.int8)
    for row in genotypes:
        alleles = random.integers(65536, size=(2, population.markers), dtype=np.uint16) < threshold
        np.add(*alleles.view(np.int8), out=row)
    return genotypes


@cache
def founder_tables(population: Population) -> list[NDArray[np.int32]]:
    """For each chromosome, founders by founders. Every partial sum is below 2²⁴, so float32 is exact."""
    parts = (founders(population)[:, part].astype(np.float32) for part in population.chromosomes)
    return [(part @ part.T).astype(np.int32) for part in parts]


def wrong_entries(block: NDArray, a: Cohort, b: Cohort, rows: slice, columns: slice) -> int:
    """How many entries of `block` differ from (A·Bᵀ)[rows, columns]. All do if its shape is wrong."""
    left, right = a.ancestry[:, rows], b.ancestry[:, columns]
    height, width = left.shape[1], right.shape[1]
    if block.shape != (height, width):
        return max(1, height * width)
    wrong, step = 0, max(1, _CACHED_ENTRIES // width)
    for top in range(0, height, step):
        band = slice(top, top + step)
        terms = zip(founder_tables(a.population), left[:, band], right, strict=True)
        expected = sum(table[down].take(across, axis=1, mode="wrap") for table, down, across in terms)
        wrong += int(np.count_nonzero(block[band] != expected))
    return wrong


def weigh(table: NDArray) -> Weighed:
    """Sums up each row of a table with random weights, so that the table need not be kept for its test."""
    weights = np.random.default_rng().integers(1, 1 << 16, size=table.shape[1])
    step = max(1, _CACHED_ENTRIES // len(weights))
    return weights, np.concatenate([table[top : top + step] @ weights for top in range(0, len(table), step)])


def wrong_rows(weighed: Weighed, a: Cohort, b: Cohort) -> int:
    """Counts the rows of a weighed table that are not those of A·Bᵀ. This is Freivalds' test."""
    weights, sums = weighed
    if (len(sums), len(weights)) != (a.samples, b.samples):
        return a.samples
    expected = sum(
        (table @ np.bincount(across, weights, FOUNDERS).astype(np.int64))[down]
        for table, down, across in zip(founder_tables(a.population), a.ancestry, b.ancestry, strict=True)
    )
    return int(np.count_nonzero(sums != expected))


def least_of_relatives(population: Population) -> int:
    """An entry this large needs two samples that have two chromosomes from the same founders."""
    tables = founder_tables(population)
    apart = [int(table[~np.eye(FOUNDERS, dtype=bool)].max()) for table in tables]
    return 1 + sum(apart) + max(int(table.max()) - own for table, own in zip(tables, apart, strict=True))


def relatives(a: Cohort, b: Cohort) -> set[tuple[int, int, int]]:
    """Row, column and value of every entry of A·Bᵀ from `least_of_relatives` up: three in a million."""
    pairs = []
    for one, other in itertools.combinations(range(CHROMOSOMES), 2):
        left, right = ((side.ancestry[one] * FOUNDERS + side.ancestry[other]).tolist() for side in (a, b))
        families = defaultdict(list)
        for column, family in enumerate(right):
            families[family].append(column)
        pairs += [(row, column) for row, family in enumerate(left) for column in families.get(family, ())]
    rows, columns = np.array(pairs, np.intp).reshape(-1, 2).T
    terms = zip(founder_tables(a.population), a.ancestry[:, rows], b.ancestry[:, columns], strict=True)
    entries = np.stack([rows, columns, sum(table[down, across] for table, down, across in terms)], axis=1)
    return set(map(tuple, entries[entries[:, 2] >= least_of_relatives(a.population)].tolist()))
