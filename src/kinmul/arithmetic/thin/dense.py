"""Dense algebra that gives the same bits on every CPU, so that two machines can be asked to agree on it.

It uses no BLAS. Long vectors are float32 and lie in rows. The product of two is exact as a float64, and every
sum has a fixed order. The C in c/dense.c and the numpy here round alike.
"""

import math

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.thin.library import PORTABLE, call, path

Vectors = NDArray[np.float32]
Matrix = NDArray[np.float64]

_LANES = 8  # of an inner product: each adds every eighth term, in order


def inner(a: Vectors, b: Vectors) -> Matrix:
    """A·Bᵀ."""
    a, b = np.ascontiguousarray(a, np.float32), np.ascontiguousarray(b, np.float32)
    if a.shape[1] != b.shape[1]:
        raise ValueError(f"vectors of {a.shape[1]} and {b.shape[1]} numbers have no inner product")
    if len(b) > 16:
        return np.hstack([inner(a, b[top : top + 16]) for top in range(0, len(b), 16)])
    lanes, length = np.zeros((-(-len(a) // 4) * 4, 16, _LANES)), a.shape[1]
    if path() == PORTABLE:
        left, right = (np.pad(each, ((0, 0), (0, -length % _LANES))).astype(np.float64) for each in (a, b))
        for row, each in enumerate(left):
            lanes[row, : len(b)] += np.cumsum((each * right).reshape(len(b), -1, _LANES), axis=1)[:, -1]
    else:
        call("inner", a, len(a), b, len(b), length, length, lanes)
    return np.cumsum(lanes[: len(a), : len(b)], axis=2)[:, :, -1]


def combine(weights: Matrix, rows: Vectors, start: Vectors | None = None) -> Vectors:
    """start + weights·rows, with the weights rounded to float32 first, and the sums last."""
    rows, length = np.ascontiguousarray(rows, np.float32), rows.shape[1]
    padded = np.zeros((len(weights), -(-len(rows) // 8) * 8))
    padded[:, : len(rows)] = weights.astype(np.float32)
    out = (
        np.zeros((len(weights), length), np.float32)
        if start is None
        else np.array(start, np.float32, order="C")
    )
    if path() == PORTABLE:
        sums = out.astype(np.float64)
        for each, row in zip(padded.T, rows, strict=False):
            sums += each[:, None] * row
        return (sums + 0.0).astype(np.float32)
    call("combine", padded, len(weights), rows, len(rows), length, length, out)
    return out


def eigen(symmetric: Matrix) -> tuple[Matrix, Matrix]:
    """The eigenvalues from the largest down, and an eigenvector in each row.

    Householder reflections make the matrix tridiagonal, and implicit QL sweeps make that diagonal.
    """
    a, size = np.array(symmetric, np.float64, order="C"), len(symmetric)
    values, vectors = np.zeros(size), np.eye(size)
    if not np.isfinite(a).all() or (
        _eigen_in_numpy(a, values, vectors)
        if path() == PORTABLE
        else call("eigen", a, size, values, vectors, np.zeros(2 * size))
    ):
        raise ArithmeticError("the eigenvalues of a small matrix were not found")
    order = np.argsort(-values, kind="stable")
    return values[order] + 0.0, vectors[order] + 0.0


def total(terms: Matrix) -> Matrix:
    """The sum of the rows, from the first to the last."""
    summed: Matrix = np.cumsum(terms, axis=0)[-1] + 0.0
    return summed


def _eigen_in_numpy(a: Matrix, values: Matrix, vectors: Matrix) -> bool:
    """True if it does not converge."""
    size, beside = len(a), np.zeros(len(a))
    for k in range(size - 1, 0, -1):
        u = a[k, :k]
        values[k], norm = a[k, k], math.sqrt(total(u * u))
        beside[k - 1] = norm if u[-1] < 0 else -norm
        u[-1] -= beside[k - 1]
        u /= math.sqrt(total(u * u)) or math.inf
        w = total(u[:, None] * a[:k, :k])
        w = 2 * (w - total(u * w) * u)
        a[:k, :k] -= u[:, None] * w + w[:, None] * u
    values[0] = a[0, 0]
    for k in range(1, size):
        vectors[:k, :k] -= 2 * a[k, :k, None] * total(a[k, :k, None] * vectors[:k, :k])
    vectors[:] = vectors.T.copy()
    negligible = 2.0**-53 * (np.abs(values) + np.abs(beside)).max()
    for low in range(size):
        for _ in range(61):
            if (high := low + int(np.argmax(np.abs(beside[low:]) <= negligible))) == low:
                break
            _sweep(values, beside, low, high, vectors)
        else:
            return True
    return False


def _sweep(d: Matrix, e: Matrix, low: int, high: int, vectors: Matrix) -> None:
    g = (d[low + 1] - d[low]) / (2 * e[low])
    r, s, c, p = math.sqrt(g * g + 1), 1.0, 1.0, 0.0
    g = d[high] - d[low] + e[low] / (g - r if g < 0 else g + r)
    for i in range(high - 1, low - 1, -1):
        f, b = s * e[i], c * e[i]
        e[i + 1] = r = math.sqrt(f * f + g * g)
        if r == 0:
            d[i + 1], e[high] = d[i + 1] - p, 0
            return
        s, c, g = f / r, g / r, d[i + 1] - p
        r = (d[i] - g) * s + 2 * c * b
        p = s * r
        d[i + 1], g = g + p, c * r - b
        vectors[i], vectors[i + 1] = c * vectors[i] - s * vectors[i + 1], s * vectors[i] + c * vectors[i + 1]
    d[low], e[low], e[high] = d[low] - p, g, 0
