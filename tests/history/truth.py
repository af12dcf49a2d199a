"""Cohorts made from seeds, and the right answers about them by numpy alone."""

import hashlib
import os
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

MISSING = -1
MOST_AT_ONCE = 8  # products; one of the wide load's takes gigabytes
COUNTS = ("row", "column", "nsnp", "hethet", "ibs0", "het1", "het2")


class Recipe(NamedTuple):
    seed: int
    samples: int
    markers: int
    missing: bool = False


@lru_cache(maxsize=256)
def genotypes(recipe: Recipe) -> np.ndarray:
    random = np.random.default_rng(recipe.seed)
    shape = recipe.samples, recipe.markers
    calls = random.integers(0, 3, shape, dtype=np.int8)
    calls[-1] = calls[0]  # twins, so that kinship has something to find
    if recipe.samples > 2:
        calls[1, 32:] = 2  # near the largest entry that the primes must hold
    if recipe.missing:
        calls[random.integers(0, 20, shape, dtype=np.int8) == 0] = MISSING
    return calls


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
    table = product(genotypes(first).clip(0), genotypes(second).clip(0))
    return {
        question: fingerprint(
            (_pairs if question.kinship else _part)(table if question.a == first else table.T, question)
        )
        for question in questions
    }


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
