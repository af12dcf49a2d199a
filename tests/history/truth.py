"""Cohorts made from seeds, and the right answers about them by numpy alone."""

import hashlib
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

MISSING = -1
MOST_AT_ONCE = 16  # products; one of the large load's takes a gigabyte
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

    kinship: bool
    within: bool = False
    minimum: float | None = None
    block: tuple[int, ...] | None = None
    above: int | None = None


def answers(asked: dict[tuple[Recipe, Recipe], set[Question]]) -> dict[tuple[Recipe, Recipe, Question], str]:
    """Each product is computed once, whatever was read of it, and one on each core."""
    cores = min(len(os.sched_getaffinity(0)), MOST_AT_ONCE)
    largest_first = sorted(asked, key=lambda pair: -pair[0].samples * pair[1].samples * pair[0].markers)
    with threadpool_limits(1), ThreadPoolExecutor(cores) as pool:
        found = pool.map(lambda pair: list(_answer(*pair, asked[pair])), largest_first)
        return {
            (*pair, question): answer
            for pair, some in zip(largest_first, found, strict=True)
            for question, answer in some
        }


def _answer(first: Recipe, second: Recipe, questions: set[Question]) -> Iterator[tuple[Question, str]]:
    a, b = genotypes(first), genotypes(second)
    if of_table := [question for question in questions if not question.kinship]:
        table = product(a, b)
        yield from ((question, fingerprint(_part(table, question))) for question in of_table)
    if of_pairs := [question for question in questions if question.kinship]:
        counts = _counts(a, b)
        yield from ((question, fingerprint(_pairs(counts, question))) for question in of_pairs)


def _part(table: np.ndarray, question: Question) -> np.ndarray:
    if question.above is not None:
        rows, columns = np.nonzero(table > question.above)
        return np.stack([rows, columns, table[rows, columns]], axis=1)
    top, bottom, left, right = question.block or (None,) * 4
    return table[top:bottom, left:right]


def _counts(a: np.ndarray, b: np.ndarray) -> dict[str, np.ndarray]:
    """Those of KING-robust kinship, over the markers called in both samples."""
    return {
        "nsnp": product(a != MISSING, b != MISSING),
        "hethet": product(a == 1, b == 1),
        "ibs0": product(a == 0, b == 2) + product(a == 2, b == 0),
        "het1": product(a == 1, b != MISSING),
        "het2": product(a != MISSING, b == 1),
    }


def _pairs(counts: dict[str, np.ndarray], question: Question) -> np.ndarray:
    kept = np.ones(counts["nsnp"].shape, bool)
    if question.within:
        kept = np.triu(kept, 1)
    if question.minimum is not None:
        distance = 4 * counts["ibs0"] + counts["het1"] + counts["het2"] - 2 * counts["hethet"]
        kept &= distance <= (0.5 - question.minimum) * 4 * np.minimum(counts["het1"], counts["het2"])
    return np.stack([*np.nonzero(kept), *(counts[name][kept] for name in COUNTS[2:])], axis=1)
