"""Cohorts made from seeds, and the right answers about them by numpy alone."""

import hashlib
import math
import os
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

MISSING = -1
MOST_AT_ONCE = 8  # products; one of the wide load's takes gigabytes
COUNTS = ("row", "column", "nsnp", "hethet", "ibs0", "het1", "het2")
REAL_SIZE = 10**12  # multiply-adds, from which a table is held against random vectors, not computed again
MANY_MARKERS = 9_000  # with fewer, real allele frequencies would make most pairs look related
BAND = 2048  # rows that are held as floats at once


class Recipe(NamedTuple):
    seed: int
    samples: int
    markers: int
    missing: bool = False
    maf: float | None = None  # the cohort was filtered by it


@lru_cache(maxsize=256)
def genotypes(recipe: Recipe) -> np.ndarray:
    if recipe.maf:
        calls = genotypes(recipe._replace(maf=None))
        return calls[:, np.minimum(p := _frequencies(calls), 1 - p) >= recipe.maf]
    random = np.random.default_rng(recipe.seed)
    shape = recipe.samples, recipe.markers
    if recipe.markers < MANY_MARKERS:
        calls = random.integers(0, 3, shape, dtype=np.int8)
    else:
        calls = _population(random, shape, rare=bool(recipe.seed % 2))
    calls[-1] = calls[0]  # twins, so that kinship has something to find
    if recipe.samples > 2:
        calls[1, 32:] = 2  # near the largest entry that the primes must hold
    if recipe.missing:
        calls[random.integers(0, 20, shape, dtype=np.int8) == 0] = MISSING
    return calls


def _population(random: np.random.Generator, shape: tuple[int, int], rare: bool) -> np.ndarray:
    """Rare or common variants, which take different ways through the kernel."""
    markers = shape[1]
    p = (
        np.exp(random.uniform(np.log(0.01), np.log(0.5), markers))
        if rare
        else random.uniform(0.05, 0.95, markers)
    )
    cuts = (255 * np.where(random.random(markers) < 0.2, 1 - p, p)).astype(np.uint8)
    calls = np.zeros(shape, np.int8)
    for top in range(0, shape[0], BAND):
        for _ in range(2):
            calls[top : top + BAND] += random.integers(0, 256, calls[top : top + BAND].shape, np.uint8) < cuts
    return calls


def _frequencies(calls: np.ndarray) -> np.ndarray:
    return calls.clip(0).sum(axis=0) / (2 * (calls != MISSING).sum(axis=0)).clip(1)


def vectors(columns: int) -> np.ndarray:
    """A wrong table has the right product with these with probability 2^-64. All sums stay under 2^53."""
    return np.random.default_rng(columns).integers(0, 2**16, (columns, 4)).astype(np.float64)


def times(table: Any, right: np.ndarray) -> np.ndarray:
    bands = (table[top : top + BAND] for top in range(0, table.shape[0], BAND))
    return np.concatenate([band.astype(np.float64) @ right for band in bands])


def projected(table: Any) -> str:
    return fingerprint(times(table, vectors(table.shape[1])).astype(np.int64))


class Matrix(NamedTuple):
    """A relationship matrix. It is compared as it is read, since no hash can allow for rounding."""

    cohort: Recipe
    method: str
    minimum: float | None

    @classmethod
    def asked_for(cls, sent: dict[str, Any], cohort: Recipe) -> "Matrix | None":
        options = sent["options"]
        return cls(cohort, options["method"], options["minimum"]) if sent["reducer"] == "grm" else None

    def formula(self) -> tuple[np.ndarray, np.ndarray]:
        """The entries and their numbers of markers, as docs/grm.md gives them."""
        calls = genotypes(self.cohort)
        called, p = calls != MISSING, _frequencies(calls)
        variance = 2 * p * (1 - p)
        if self.method == "vanraden":
            variance = np.full_like(p, variance[called.any(axis=0)].mean())
        scaled = np.where(called, calls - 2 * p, 0) / np.sqrt(np.where(variance > 0, variance, 1))
        markers = product(called & ((variance > 0) | (self.method != "gcta")), called)
        return scaled @ scaled.T / markers, markers

    def error(self, got: np.ndarray) -> float:
        """The largest. An entry on the wrong side of the cutoff is off by its distance from it."""
        right, markers = self.formula()
        if self.minimum is None:
            return float(np.abs(got - right).max()) if got.shape == right.shape else math.inf
        at, kept = (got["row"], got["column"]), np.zeros(right.shape, bool)
        kept[at] = True
        whole = kept.diagonal().all() and np.tril(kept).sum() == len(got)
        if not whole or (got["markers"] != markers[at]).any():
            return math.inf
        misplaced = np.tril(kept != (right >= self.minimum), -1)
        return float(np.abs([*(got["value"] - right[at]), *(right[misplaced] - self.minimum)]).max())


def fingerprint(entries: np.ndarray) -> str:
    if names := entries.dtype.names:
        entries = np.stack([entries[name] for name in (COUNTS if "nsnp" in names else names)], axis=1)
    exact = np.ascontiguousarray(entries.astype("<i8", casting="safe"))
    return f"{exact.shape} {hashlib.sha256(exact).hexdigest()[:32]}"


def product(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """Exact, since no sum here reaches 2^24."""
    return (a.astype(np.float32) @ b.astype(np.float32).T).astype(np.int32)


class Question(NamedTuple):
    """What was read of the product of two cohorts."""

    a: Recipe
    b: Recipe
    kinship: bool = False
    within: bool = False
    minimum: float | None = None
    block: tuple[int, ...] | None = None
    above: int | None = None


def answers(questions: Iterable[Question]) -> dict[Question, str]:
    """Each product is computed once, whatever was read of it or its transpose, and one on each core."""
    asked = defaultdict(set)
    for question in questions:
        asked[min(question.a, question.b), max(question.a, question.b)].add(question)
    largest_first = sorted(asked, key=lambda pair: -pair[0].samples * pair[1].samples * pair[0].markers)
    cores = min(len(os.sched_getaffinity(0)), MOST_AT_ONCE)
    with threadpool_limits(1), ThreadPoolExecutor(cores) as pool:
        found = pool.map(lambda pair: _answer(*pair, asked[pair]), largest_first)
        return {question: answer for some in found for question, answer in some.items()}


def _answer(first: Recipe, second: Recipe, questions: set[Question]) -> dict[Question, str]:
    if first.samples * second.samples * first.markers >= REAL_SIZE:
        return {question: _projected_product(question.a, question.b) for question in questions}
    table = product(genotypes(first).clip(0), genotypes(second).clip(0))
    return {
        question: fingerprint(
            (_pairs if question.kinship else _part)(table if question.a == first else table.T, question)
        )
        for question in questions
    }


def _projected_product(a: Recipe, b: Recipe) -> str:
    inner = times(genotypes(b).T, vectors(b.samples))
    return fingerprint(times(genotypes(a), inner).astype(np.int64))


def _part(table: np.ndarray, question: Question) -> np.ndarray:
    if question.above is not None:
        rows, columns = np.nonzero(table > question.above)
        return np.stack([rows, columns, table[rows, columns]], axis=1)
    top, bottom, left, right = question.block or (None,) * 4
    return table[top:bottom, left:right]


def _pairs(table: np.ndarray, question: Question) -> np.ndarray:
    """The counts of KING-robust kinship, over the markers called in both samples."""
    a, b = genotypes(question.a), genotypes(question.b)
    kept = np.ones(table.shape, bool) if question.minimum is None else _related(a, b, table, question.minimum)
    kept = np.triu(kept, 1) if question.within else kept
    rows, columns = kept.any(axis=1), kept.any(axis=0)
    a, b, among = a[rows], b[columns], kept[np.ix_(rows, columns)]
    counts = (
        product(a != MISSING, b != MISSING),
        product(a == 1, b == 1),
        product(a == 0, b == 2) + product(a == 2, b == 0),
        product(a == 1, b != MISSING),
        product(a != MISSING, b == 1),
    )
    return np.stack([*np.nonzero(kept), *(count[among] for count in counts)], axis=1)


def _related(a: np.ndarray, b: np.ndarray, table: np.ndarray, minimum: float) -> np.ndarray:
    distance = _where_called(a.clip(0) ** 2, b) + _where_called(b.clip(0) ** 2, a).T - 2 * table
    return distance <= (0.5 - minimum) * 4 * np.minimum(_where_called(a == 1, b), _where_called(b == 1, a).T)


def _where_called(values: np.ndarray, other: np.ndarray) -> np.ndarray:
    """The sum of each row of `values` over the markers called in each sample of `other`."""
    called = other != MISSING
    return product(values, called[:1] if called.all() else called)
