"""Random cohorts, and the plain products that the service's must equal."""

import numpy as np


def cohort(samples: int, markers: int, seed: int) -> np.ndarray:
    return np.random.default_rng(seed).integers(0, 3, (samples, markers), dtype=np.int8)


def product(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """float32 is exact here, since no sum reaches 2²⁴."""
    if 4 * a.shape[1] >= 1 << 24:
        raise ValueError("too many markers for float32")
    return (a.astype(np.float32) @ b.astype(np.float32).T).astype(np.int32)
