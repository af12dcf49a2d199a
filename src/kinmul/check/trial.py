"""A worker's start-up test of its check. A check that is wrong would fail right tiles and blame others."""

import numpy as np

from kinmul.check import pairs, sampled, terms
from kinmul.check.codings import ALLELES_LESS_ONE
from kinmul.check.freivalds import TRIALS, Sketch, observed, observed_packed
from kinmul.check.library import path
from kinmul.check.sums import Sums, count_codes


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
    for what, is_right in (
        ("sums of terms", _weighs_terms),
        ("tiles", _weighs_entries),
        ("packed tiles", _weighs_packed),
        ("pairs", _recounts),
        ("drawn markers", _samples),
    ):
        if not is_right():
            raise WrongSums(
                f"the {path()} check miscounts {what} on this machine; take it out of the pool, or try "
                "KINMUL_CHECK=numpy"
            )


def _weighs_entries() -> bool:
    rng = np.random.default_rng(0)
    entries = rng.integers(-(1 << 31), 1 << 31, (261, 37), np.int32)
    left, right = (rng.integers(0, 256, (TRIALS, size), np.uint8) for size in entries.shape)
    return observed(entries, left, right) == list((left @ entries.astype(np.int64) * right).sum(axis=1))


def _weighs_packed() -> bool:
    """Two patches of 11 bits, one above the other. Only the second has entries beyond 16 bits."""
    rng, heads = np.random.default_rng(0), np.array([[0, 11], [1 << 20, 11]], np.int32)
    excess, margins = rng.integers(0, 1 << 11, (64, 16)), rng.integers(0, 999, (2, 64), np.int32)
    bits = (excess.T[:, :, None] >> np.arange(11) & 1).reshape(16, 22, 32)
    parts = (
        margins[0],
        margins[1, :16],
        heads,
        np.ascontiguousarray((bits @ (1 << np.arange(32))).T, np.uint32),
    )
    entries = excess + (margins[0] + heads[:, 0].repeat(32))[:, None] + margins[1, :16]
    left, right = (rng.integers(0, 256, (TRIALS, size), np.uint8) for size in entries.shape)
    if not (seen := observed_packed(parts, left, right, int(entries.max()), 9)):
        return path() == "numpy"
    largest = [[*divmod(entries.argmax(), 16), entries.max()]]
    return seen[0] == list((left @ entries * right).sum(axis=1)) and np.array_equal(seen[1], largest)


def _recounts() -> bool:
    a, b = codes = np.random.default_rng(0).integers(0, 4, (2, 333, 4))
    rows, shared = [(codes @ [1, 4, 16, 64]).astype(np.uint8)], (a < 3) & (b < 3)
    wanted = [int(each[shared].sum()) for each in (shared, a * b == 1, abs(a - b) == 2, a == 1, b == 1)]
    found = [count([rows, rows], np.array([[0, 1]])) for count in (pairs.recount, pairs.multiply)]
    return np.array_equal(np.hstack(found), [[*wanted, int((a * b)[shared].sum())]])


def _samples() -> bool:
    rng, markers = np.random.default_rng(0), 4 * 1100
    codes, each = (
        rng.integers(0, 4, (19, markers)),
        rng.integers(1 - (1 << 23), 1 << 23, (markers, 4), np.int32),
    )
    rows, drawn = (
        [(codes.reshape(19, -1, 4) @ [1, 4, 16, 64]).astype(np.uint8)],
        rng.permutation(markers) < 1500,
    )
    return np.array_equal(
        sampled.gather(rows, drawn), codes[:, drawn].reshape(19, -1, 4) @ [1, 4, 16, 64]
    ) and (np.array_equal(sampled.add_terms(rows, each), each[np.arange(markers), codes].sum(axis=1)))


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
