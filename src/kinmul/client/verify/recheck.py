"""The arithmetic of `kinmul verify`: Freivalds' test once more, in plain numpy.

It shares no code with the product or with the workers' check, so that it can find what both got wrong. If
C = A·Bᵀ then sᵀ·C·r = (sᵀ·A)·(rᵀ·B). Otherwise the difference is a polynomial of degree two in the entries of
s and r, which random bytes make zero with probability at most 2/256 in each trial.
"""

import os

import numpy as np
from numpy.typing import NDArray

TRIALS = 10
ERROR_BOUND_LOG2 = -7 * TRIALS
_SIDE = 512  # of the blocks that are turned into floats. Each function says why its sums are then exact


def draw_weights(samples: int) -> NDArray[np.uint8]:
    """One row for each sample, one column for each trial."""
    return np.frombuffer(os.urandom(samples * TRIALS), np.uint8).reshape(samples, TRIALS)


def weigh_genotypes(packed: NDArray[np.uint8], weights: NDArray[np.uint8], markers: int) -> NDArray[np.int64]:
    """Σ weight · dosage over these samples, as (markers, TRIALS). A missing call, code 3, counts nothing."""
    sums = np.zeros((packed.shape[1], 4, TRIALS), np.int64)
    for top, left in _blocks(packed):
        block, factors = packed[top, left], weights[top].astype(np.float32)
        missing = block & (block >> 1) & 0b01010101
        dosages = block ^ (3 * missing)
        for marker in range(4):  # 512 · 255 · 2 < 2²⁴
            floats = ((dosages >> (2 * marker)) & 3).astype(np.float32)
            sums[left, marker] += (floats.T @ factors).astype(np.int64)
    return sums.reshape(-1, TRIALS)[:markers]


def weigh_entries(
    entries: NDArray[np.integer], rows: NDArray[np.uint8], columns: NDArray[np.uint8]
) -> list[int]:
    """sᵀ·C·r for each trial, for a block of the table with entries of up to 32 bits."""
    totals = np.zeros(TRIALS, object)
    for top, left in _blocks(entries):
        across = entries[top, left].astype(np.float64) @ columns[left].astype(np.float64)  # 2⁹·2³²·2⁸ < 2⁵³
        totals += _column_products(across.astype(np.int64), rows[top].astype(np.int64))
    return list(totals)


def inner_products(left: NDArray[np.int64], right: NDArray[np.int64]) -> list[int]:
    """(sᵀ·A)·(rᵀ·B) for each trial, from the two results of `weigh_genotypes`."""
    return list(_column_products(left, right))


def _column_products(left: NDArray[np.int64], right: NDArray[np.int64]) -> NDArray[np.object_]:
    """Σ left · right down each column, in Python's integers wherever 64 bits might not do."""
    largest = max(1, int(np.abs(left).max()) * int(np.abs(right).max()))
    step = ((1 << 63) - 1) // largest
    terms = left * right if step else left.astype(object) * right.astype(object)
    partial_sums = np.add.reduceat(terms, range(0, len(terms), max(1, step)))
    return np.array(partial_sums.astype(object).sum(axis=0), object)


def _blocks(matrix: NDArray[np.integer]) -> list[tuple[slice, slice]]:
    tops, lefts = (
        [slice(at, min(at + _SIDE, size)) for at in range(0, size, _SIDE)] for size in matrix.shape
    )
    return [(top, left) for top in tops for left in lefts]
