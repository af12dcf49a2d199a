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
    scale = 1 if method == "vanraden" else np.sqrt(np.where(variance > 0, variance, np.inf))
    left, right = ((rows - 2 * frequency) * (rows < 3) / scale for rows in (a, b))
    markers = product((a < 3) & ((variance > 0) | (method != "gcta")), b < 3)
    with np.errstate(invalid="ignore"):
        return left @ right.T / ((a < 3) * variance @ (b < 3).T if method == "vanraden" else markers), markers


def by_formula(
    a: np.ndarray,
    b: np.ndarray | None = None,
    method: str = "gcta",
    *,
    frequencies: np.ndarray | None = None,
    weights: np.ndarray | None = None,
    mean: bool = False,
) -> tuple[np.ndarray, np.ndarray]:
    """The matrix of docs/grm.md with any of its options, and each entry's number of markers."""
    everybody, b = (a, a) if b is None else (np.vstack([a, b]), b)
    called = (everybody < 3).sum(axis=0)
    known = (called > 0) | (frequencies is not None)
    p = (everybody % 3).sum(axis=0) / np.maximum(2 * called, 1) if frequencies is None else frequencies
    w, v = np.ones(len(p)) if weights is None else np.asarray(weights, float), 2 * p * (1 - p)
    shares = 1
    if method == "vanraden":
        w, v, shares = w * known, np.ones_like(v), v
    w = w * (v > 0) if method == "gcta" else w
    left, right = ((rows - 2 * p) * (rows < 3) for rows in (a, b))
    has_a, has_b = ((rows < 3) | mean for rows in (a, b))
    with np.errstate(invalid="ignore", divide="ignore"):
        entries = left * (w / np.where(v > 0, v, np.inf)) @ right.T / (has_a * (w * shares) @ has_b.T)
    return np.where(np.isinf(entries), np.nan, entries), product(has_a & (w > 0), has_b)
