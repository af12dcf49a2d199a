"""Between a leader's vectors and a step's integers, a row at a time. The C and the numpy round alike."""

import numpy as np

from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.library import PORTABLE, call, path
from kinmul.arithmetic.thin.step import Sums, Thin


def weighted(row: Vectors, weights: Matrix | None) -> Matrix:
    return row.astype(np.float64) if weights is None else row * weights


def largest(row: Vectors, weights: Matrix | None) -> float:
    """The size of the largest weighted entry."""
    if not _is_compiled(row):
        return float(np.abs(weighted(row, weights)).max())
    call("largest", row, weights, len(row), found := np.zeros(1))
    return float(found[0])


def round_row(row: Vectors, weights: Matrix | None, scale: float, out: Thin, means: Matrix) -> None:
    """`out[0]` gets the weighted and scaled row, and `out[1]`, if there is one, that times the means."""
    if _is_compiled(row):
        call("round_row", row, weights, len(row), scale, out[0], means if len(out) > 1 else None, out[-1])
    else:
        out[0] = np.rint(weighted(row, weights) * scale)
        if len(out) > 1:
            out[1] = np.rint(out[0] * means)


def add_centred(sums: Sums, total: int, means: Matrix, weights: Matrix, factor: float, out: Vectors) -> None:
    """Adds (sums[0] − (total − sums[1]) · means) · weights · factor. sums[1] may be absent, for 0."""
    missed = sums[1] if len(sums) > 1 else None
    if _is_compiled(out) and sums[0].flags.c_contiguous:
        call("add_centred", sums[0], missed, total, means, weights, factor, len(out), out)
    else:
        centres = (total if missed is None else total - missed) * means
        out += ((sums[0] - centres) * weights * factor).astype(np.float32)


def _is_compiled(row: Vectors) -> bool:
    return path() != PORTABLE and row.dtype == np.float32 and row.flags.c_contiguous
