"""Cohorts made from seeds, and the right answers about them by the black-box check's formulas."""

import math
import os
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from tests.blackbox.truth import (
    PAIR_FIELDS,
    digest,
    filtered,
    kept_columns,
    pairs_of,
    product,
    relationships_of,
)

MISSING = -1
MOST_AT_ONCE = 8  # products; one of the wide load's takes gigabytes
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
        return filtered(genotypes(recipe._replace(maf=None)), "maf", recipe.maf)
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


def filtered_apart(a: Recipe, b: Recipe) -> bool:
    """Whether filters have left other columns of each."""
    if not (a.maf and b.maf):
        return False
    first, second = (kept_columns(genotypes(each._replace(maf=None)), "maf", each.maf) for each in (a, b))
    return not np.array_equal(first, second)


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
        return relationships_of(genotypes(self.cohort), self.method)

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
        entries = np.stack([entries[name] for name in (PAIR_FIELDS if "nsnp" in names else names)], axis=1)
    exact = entries.astype("<i8", casting="safe")
    return f"{exact.shape} {digest(exact)}"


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
        one: fingerprint(_pairs(one) if one.kinship else _part(table if one.a == first else table.T, one))
        for one in questions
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


def _pairs(question: Question) -> np.ndarray:
    """Band by band, since the counts of all pairs would take gigabytes."""
    a, b, found = genotypes(question.a), genotypes(question.b), []
    for top in range(0, len(a), BAND):
        rows, *others = pairs_of(a[top : top + BAND], b, False, question.minimum)
        found.append(np.stack([top + rows, *others], axis=1))
    pairs = np.concatenate(found)
    return pairs[pairs[:, 0] < pairs[:, 1]] if question.within else pairs
