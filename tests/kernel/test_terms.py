from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

from kinmul.arithmetic.kernel import Stop, Stopped
from kinmul.data.packing import pack


def plainly(left, right, terms):
    by_code = np.pad(terms.astype(np.int64), ((0, 0), (0, 1), (0, 1)))
    return np.stack([by_code[np.arange(len(terms)), row, right].sum(axis=1) for row in left])


@pytest.mark.parametrize(
    ("rows", "columns", "markers", "blocks"),
    [(1, 1, 1, 1), (3, 65, 63, 1), (70, 17, 2049, 2), (9, 130, 4610, 5), (1300, 3, 130, 1), (2, 2500, 9, 3)],
)
@pytest.mark.parametrize("shares", [(0.25, 0.25, 0.25, 0.25), (0.02, 0.1, 0.87, 0.01), (0, 0, 0, 1)])
def test_sums_of_any_terms_are_exact(kernel, rows, columns, markers, blocks, shares):
    rng = np.random.default_rng(markers)
    left, right = rng.choice(4, (rows, markers), p=shares), rng.integers(0, 4, (blocks, columns, markers))
    terms = rng.integers(-(1 << 31), 1 << 31, (blocks, markers, 3, 3), np.int32)
    terms >>= rng.integers(0, 32, (markers, 1, 1), np.int32)  # lists are cut at all lengths, or left empty
    got = kernel.sum_terms([pack(left)], [[pack(block)] for block in right], list(terms))
    wanted = sum(plainly(left, block, each) for block, each in zip(right, terms, strict=True))
    assert np.array_equal(got, wanted)


@pytest.mark.parametrize("blocks", [1, 3])
@pytest.mark.parametrize("reach", [(1 << 26) - 1, 1 << 26, (1 << 30) - 1, 1 << 30, (1 << 44) - 1])
def test_terms_that_are_as_far_apart_as_they_can_be_do_not_overflow(kernel, reach, blocks):
    """Rows 0 and 1 differ from the usual one at every marker, and meet both ends of every entry's range."""
    codes = np.repeat([[1], [2], [0], [0], [0]], 2100, axis=1)
    terms = np.tile(np.array([[-1, -1, 1], [1, 1, -1], [-1, 1, 1]]) * (reach // blocks), (2100, 1, 1))
    got = kernel.sum_terms([pack(codes)], [[pack(codes)]] * blocks, [terms] * blocks)
    assert np.array_equal(got, blocks * plainly(codes, codes, terms))


def test_larger_terms_are_refused(kernel):
    rows = [pack(np.ones((4, 100), np.uint8))]
    with pytest.raises(ValueError, match="overflow"):
        kernel.sum_terms(rows, [rows, rows], [np.full((100, 3, 3), -(1 << 43))] * 2)


def test_rows_may_lie_in_several_chunks_and_rows_of_zeros_have_no_terms(kernel):
    rng = np.random.default_rng(0)
    codes, terms = rng.integers(0, 4, (40, 301)), rng.integers(-999, 999, (301, 3, 3), np.int32)
    codes[10:15] = codes[33:] = 3
    rows = [pack(codes[:10]), 5, pack(codes[15:33]), 7]
    assert np.array_equal(kernel.sum_terms(rows, [rows], [terms]), plainly(codes, codes, terms))
    assert np.array_equal(kernel.sum_terms([6], [rows], [terms]), np.zeros((6, 40)))


def test_a_sum_of_terms_can_be_stopped(kernel):
    rows, stop = [pack(np.ones((4, 100), np.uint8))], Stop()
    stop.set()
    with pytest.raises(Stopped):
        kernel.sum_terms(rows, [rows], [np.ones((100, 3, 3), np.int32)], stop)


def test_a_paused_sum_of_terms_waits_and_then_ends(kernel):
    rows, stop = [pack(np.ones((4, 100), np.uint8))], Stop()
    stop.pause(True)
    with ThreadPoolExecutor(1) as pool:
        sums = pool.submit(kernel.sum_terms, rows, [rows], [np.ones((100, 3, 3), np.int32)], stop)
        ended = wait([sums], timeout=0.1).done
        stop.pause(False)
    assert not ended and np.array_equal(sums.result(), np.full((4, 4), 100))


def test_terms_that_ignore_the_left_genotype_still_leave_out_its_missing_calls(kernel):
    rng = np.random.default_rng(0)
    left, right = rng.integers(0, 4, (2, 70, 2049))
    terms = rng.integers(-(1 << 31), 1 << 31, (2049, 1, 3), np.int32).repeat(3, axis=1)
    assert np.array_equal(
        kernel.sum_terms([pack(left)], [[pack(right)]], [terms]), plainly(left, right, terms)
    )
