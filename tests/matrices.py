"""Random cohorts, and the plain products that the service's must equal."""

import logging

import numpy as np

log = logging.getLogger(__name__)
log.setLevel(logging.INFO)


def cohort(samples: int, markers: int, seed: int) -> np.ndarray:
    """A failure's report lists the seeds, since a cohort's digest decides where its jobs are placed."""
    log.info("a cohort of %d x %d from seed %d", samples, markers, seed)
    return np.random.default_rng(seed).integers(0, 3, (samples, markers), dtype=np.int8)


def product(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """float32 is exact here, since no sum reaches 2²⁴."""
    if 4 * a.shape[1] >= 1 << 24:
        raise ValueError("too many markers for float32")
    return (a.astype(np.float32) @ b.astype(np.float32).T).astype(np.int32)


def relationships(
    a: np.ndarray, b: np.ndarray, cohort: np.ndarray, method: str = "gcta"
) -> tuple[np.ndarray, np.ndarray]:
    """Between these rows, by the allele frequencies of `cohort`, and how many markers each pair shares."""
    called = (cohort < 3).sum(axis=0)
    frequency = (cohort * (cohort < 3)).sum(axis=0) / np.maximum(2 * called, 1)
    variance = 2 * frequency * (1 - frequency)
    if method == "vanraden":
        variance = np.full_like(variance, variance[called > 0].mean())
    scale = np.sqrt(np.where(variance > 0, variance, np.inf))
    left, right = ((rows - 2 * frequency) * (rows < 3) / scale for rows in (a, b))
    markers = product((a < 3) & ((variance > 0) | (method != "gcta")), b < 3)
    with np.errstate(invalid="ignore"):
        return left @ right.T / markers, markers
