"""Cohorts made from seeds, and the right answers about them by numpy alone."""

import hashlib
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

MISSING = -1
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
    if entries.dtype.names:
        entries = np.stack([entries[name] for name in COUNTS], axis=1)
    exact = np.ascontiguousarray(entries.astype("<i8", casting="safe"))
    return f"{exact.shape} {hashlib.sha256(exact).hexdigest()[:32]}"


def product(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """Exact, since no sum here reaches 2^24."""
    return (a.astype(np.float32) @ b.astype(np.float32).T).astype(np.int64)


@lru_cache(maxsize=100_000)
def table(a: Recipe, b: Recipe, block: tuple[int, ...] | None) -> str:
    top, bottom, left, right = block or (0, a.samples, 0, b.samples)
    return fingerprint(product(genotypes(a)[top:bottom], genotypes(b)[left:right]))


@lru_cache(maxsize=100_000)
def pairs(first: Recipe, second: Recipe, within: bool, minimum: float | None) -> str:
    """The counts of KING-robust kinship, over the markers called in both samples."""
    a, b = genotypes(first), genotypes(second)
    counts: dict[str, Any] = {
        "nsnp": product(a != MISSING, b != MISSING),
        "hethet": product(a == 1, b == 1),
        "ibs0": product(a == 0, b == 2) + product(a == 2, b == 0),
        "het1": product(a == 1, b != MISSING),
        "het2": product(a != MISSING, b == 1),
    }
    counts["row"], counts["column"] = np.indices((len(a), len(b)))
    kept = counts["row"] < counts["column"] if within else np.ones((len(a), len(b)), bool)
    if minimum is not None:
        distance = 4 * counts["ibs0"] + counts["het1"] + counts["het2"] - 2 * counts["hethet"]
        kept &= distance <= (0.5 - minimum) * 4 * np.minimum(counts["het1"], counts["het2"])
    return fingerprint(np.stack([counts[name][kept] for name in COUNTS], axis=1))
