"""A worker's start-up test of its check. A check that is wrong would fail right tiles and blame others."""

import numpy as np

from kinmul.check import terms
from kinmul.check.codings import ALLELES_LESS_ONE
from kinmul.check.freivalds import TRIALS, Sketch
from kinmul.check.sums import Sums, count_codes, path


class WrongSums(ArithmeticError):
    """This machine's check must not be used."""


def prove() -> None:
    """Raises `WrongSums` unless many short rows and a few long ones come out right."""
    for height, width in ((261, 21), (5, 75_001)):
        if not _is_right(height, width):
            raise WrongSums(
                f"the {path()} check miscounts {height} rows of {4 * width:,} markers on this machine; "
                "take it out of the pool, or try KINMUL_CHECK=numpy"
            )
    if not _weighs_terms():
        raise WrongSums(
            f"the {path()} check miscounts sums of terms on this machine; take it out of the pool, or try "
            "KINMUL_CHECK=numpy"
        )


def _weighs_terms() -> bool:
    """The totals take far more than 64 bits, and the last byte of markers is not full."""
    rng, rows, markers = np.random.default_rng(0), 1 << 14, 23
    left, right = rng.integers(0, 85 * rows, (2, TRIALS, 3, 6, 4), np.int32)
    each = rng.integers(-(1 << 31), 1 << 31, (3, 3, markers), np.int32)
    a, b = (side.reshape(TRIALS, 3, -1)[:, :, :markers].astype(object) for side in (left, right))
    wanted = (a[:, :, None] * each.astype(object) * b[:, None]).sum(axis=(1, 2, 3))
    weights = np.zeros((TRIALS, rows), np.uint8)
    first, second = (Sketch(weights, side.mT.reshape(TRIALS, -1)) for side in (left, right))
    return terms.expected(first, second, each) == list(wanted)


def _is_right(height: int, width: int) -> bool:
    """Columns are drawn at random from a few, so the answer is cheap and any misplaced byte shows."""
    rng = np.random.default_rng(0)
    codes, drawn = rng.integers(0, 4, (height, 61, 4)), rng.integers(0, 61, width)
    weights = rng.integers(0, 256, (TRIALS, height), np.uint8)
    codes[:, 0], codes[:, 1], weights[0] = 0, 2, 255  # the sums that are farthest from zero
    packed = (codes @ [1, 4, 16, 64]).astype(np.uint8).take(drawn, axis=1)
    sums = Sums(weights, ALLELES_LESS_ONE, 4 * width)
    sums.add(0, [packed])
    wanted = np.einsum("tr,rbp->tpb", weights, np.array(ALLELES_LESS_ONE)[codes]).astype(np.int32)
    got = sums.sketch().sums.reshape(TRIALS, 4, -1)[:, :, :width]
    counts = np.bincount(drawn, minlength=61) @ (codes[..., None] == np.arange(4)).sum(axis=2)
    return all(
        np.array_equal(got[trial], wanted[trial].take(drawn, axis=1)) for trial in range(TRIALS)
    ) and np.array_equal(count_codes(packed), counts)
