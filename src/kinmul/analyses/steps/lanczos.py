"""The largest eigenvalues of a symmetric matrix that is known only by its products, with their vectors.

This is the block Lanczos method with full reorthogonalisation and thick restarts. Components without
structure lie a thousandth apart, and plain power iteration would take thousands of passes to part them.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from blake3 import blake3

from kinmul.analyses.steps.interface import Steps
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors

# A vector errs by about its residual over the gap to the eigenvalues that the basis has not resolved yet. It
# stops when that is under `TOLERANCE`. journal/jobs-of-several-steps.md has the errors that this leaves.
TOLERANCE, RESOLVED = 3e-5, 4
NOISE = 1e-7  # of an eigenvalue: a residual that float32 cannot show
LOOK_EVERY, ALWAYS_LOOK = 3, 128  # passes between looks at the residuals, once the basis has so many vectors
# An image is rounded in proportion to its length. So if the wanted eigenvalues have a wider range than this,
# the search begins anew after some passes, from vectors among which the strong ones are sorted out.
WIDE_RANGE, SORTING_PASSES = 10, 3
_BLOCK = 4  # the kernel's columns come in so many


@dataclass(frozen=True)
class Eigenpairs:
    values: Matrix
    vectors: Vectors
    passes: int
    converged: bool


def width_for(wanted: int) -> int:
    """Vectors in a block. With as many as are wanted, none is missed even if their eigenvalues are equal."""
    return max(8, -(-wanted // _BLOCK) * _BLOCK)


def capacity_for(wanted: int, size: int) -> int:
    """The most vectors in the basis."""
    most = max(192, 6 * width_for(wanted))
    return size if size < most + width_for(wanted) else most


def largest(
    multiply: Callable[[Vectors], Steps[Vectors]], size: int, wanted: int, most_passes: int
) -> Steps[Eigenpairs]:
    width, capacity = min(size, width_for(wanted)), capacity_for(wanted, size)
    basis, projected = np.empty((capacity, size), np.float32), np.zeros((capacity, capacity))
    block = _orthonormal(_arbitrary(width, size, 0), basis[:0], width, 0)
    passes = count = near = 0  # a block's image lies along the basis from `near` on, but for rounding
    mixed = True  # the first block has some of every eigenvector
    while True:
        first, count, passes = count, count + len(block), passes + 1
        basis[first:count] = block
        weights, rest = _without((yield from multiply(block)), basis[near:count])
        column, rest = _without(rest, basis[:count])
        strayed = np.abs(column).max()
        column[near:] += weights
        column[first:] = (column[first:] + column[first:].T) / 2
        projected[:count, first:count], projected[first:count, :count], near = column, column.T, first
        full = count + width > capacity < size
        if full or count <= ALWAYS_LOOK or count == size or passes % LOOK_EVERY == 0 or passes >= most_passes:
            values, mixtures = dense.eigen(projected[:count, :count])
            converged = count == size or _has_converged(values, mixtures[:wanted, first:], rest)
            if mixed and (converged or passes >= SORTING_PASSES) and passes < most_passes:
                mixed = False
                if values[0] > WIDE_RANGE * values[wanted - 1]:
                    block = _orthonormal(dense.combine(mixtures[:width], basis[:count]), basis[:0], width, 0)
                    count = near = 0
                    continue
            if converged or passes >= most_passes:
                vectors = dense.combine(mixtures[:wanted], basis[:count])
                return Eigenpairs(values[:wanted], vectors, passes, converged)
        block = _orthonormal(rest, basis[:count], min(width, size - count), strayed)
        if full:
            kept = capacity // 3
            basis[:kept] = dense.combine(mixtures[:kept], basis[:count])
            projected[:kept, :kept], count, near = np.diag(values[:kept]), kept, 0


def _has_converged(values: Matrix, of_last_block: Matrix, rest: Vectors) -> bool:
    """A Ritz vector's residual is its mixture of what the last block's image has outside the basis."""
    wanted = len(of_last_block)
    if len(values) <= wanted + RESOLVED:
        return False
    gram, mixtures = dense.inner(rest, rest), of_last_block.T
    squares = dense.total(dense.total(gram[:, :, None] * mixtures[:, None]) * mixtures)
    allowed = TOLERANCE * (values[:wanted] - values[wanted + RESOLVED]) + NOISE * np.abs(values[:wanted])
    return bool((squares <= allowed * allowed).all())


def _without(block: Vectors, basis: Vectors) -> tuple[Matrix, Vectors]:
    """How much of each basis vector the block has, and what is left of it without that."""
    weights = dense.inner(basis, block).astype(np.float32).astype(np.float64)
    return weights, dense.combine(-weights.T, basis, block)


def _orthonormal(block: Vectors, basis: Vectors, count: int, strayed: float) -> Vectors:
    """So many unit vectors that span the block, or more if it lacks some, at right angles to the basis.

    The block is at right angles to it already, except for the rounding of weights as large as `strayed`.
    """
    for attempt in range(1, 100):
        values, mixtures = (each[:count] for each in dense.eigen(dense.inner(block, block)))
        real = values > max(1e-14 * values[0], 1e-60)
        block = dense.combine(mixtures / np.sqrt(np.where(real, values, 1))[:, None], block)
        if real.all() and values[-1] > max(values[0], 100 * strayed * strayed) / 16:
            return block
        block[~real] = _arbitrary(int((~real).sum()), block.shape[1], 100 * len(basis) + attempt)
        weights, block = _without(block, basis)
        strayed = np.abs(weights).max(initial=0)
    raise ArithmeticError("no vectors were found to extend the basis")


def _arbitrary(count: int, size: int, seed: int) -> Vectors:
    """Of roughly unit length. numpy's generators do not promise the same numbers in later versions."""
    drawn = np.frombuffer(blake3(b"%d" % seed).digest(2 * count * size), "<i2").reshape(count, size)
    return np.asarray((drawn + 0.5) / (2**14 * np.sqrt(size)), np.float32)
