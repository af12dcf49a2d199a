import itertools

import numpy as np
import pytest

from kinmul.analyses import kinship
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.kinship import PAIR, KinshipReducer
from kinmul.arithmetic.kernel import count_codes
from kinmul.data.chunks import MAX_MARKERS
from kinmul.data.packing import pack


def cohort(samples, markers, has_missing, seed=0):
    return np.random.default_rng(seed).integers(0, 4 if has_missing else 3, (samples, markers))


def reduce(a, b, *, has_missing, origin=(0, 0), minimum=None, within=False, dtype=np.int64):
    reducer = KinshipReducer(minimum, within)
    products = [np.array(x)[a] @ np.array(y)[b].T for x, y in reducer.codings(has_missing=has_missing)]
    rows, columns = (range(first, first + len(side)) for first, side in zip(origin, (a, b), strict=True))
    counts = count_codes(pack(a)), count_codes(pack(b))
    return reducer.reduce(
        ExactTile([each.astype(dtype) for each in products], rows, columns, a.shape[1], counts)
    )


def count_directly(x, y):
    both = (x < 3) & (y < 3)
    x, y = x[both], y[both]
    return len(x), sum((x == 1) & (y == 1)), sum(abs(x - y) == 2), sum(x == 1), sum(y == 1)


@pytest.mark.parametrize(("has_missing", "dtype"), [(False, np.uint8), (False, np.int64), (True, np.int8)])
def test_counts_equal_a_direct_count(has_missing, dtype):
    a, b = cohort(9, 101, has_missing), cohort(7, 101, has_missing, seed=1)
    expected = [
        (i + 50, j + 8, *count_directly(a[i], b[j])) for i, j in itertools.product(range(9), range(7))
    ]
    assert reduce(a, b, has_missing=has_missing, origin=(50, 8), dtype=dtype).tolist() == expected


@pytest.mark.parametrize("origin", [(0, 0), (0, 300), (100, 0), (0, 100), (300, 0)])
def test_within_a_cohort_each_pair_comes_once(origin):
    a = cohort(300, 8, False)
    pairs = reduce(a, a, has_missing=False, origin=origin, within=True)
    everyone = itertools.product(*(range(first, first + 300) for first in origin))
    assert pairs[["row", "column"]].tolist() == [(i, j) for i, j in everyone if i < j]


@pytest.mark.parametrize("has_missing", [False, True])
def test_a_pair_exactly_at_the_minimum_is_kept_and_one_just_below_is_not(has_missing):
    a = cohort(20, 97, has_missing)
    pairs = reduce(a, a, has_missing=has_missing)
    values = kinship.coefficients(pairs)
    for value in np.unique(values):
        at = reduce(a, a, has_missing=has_missing, minimum=value)
        above = reduce(a, a, has_missing=has_missing, minimum=np.nextafter(value, 1))
        assert at.tolist() == pairs[values >= value].tolist()
        assert above.tolist() == pairs[values > value].tolist()


def test_without_heterozygous_calls_undefined_pairs_are_kept_and_infinitely_distant_ones_dropped():
    a = np.array([[0, 2, 2], [0, 2, 2], [2, 2, 2]])
    everyone = kinship.six_digits(reduce(a, a, has_missing=False, within=True))
    np.testing.assert_equal(everyone, [np.nan, -np.inf, -np.inf])
    assert reduce(a, a, has_missing=False, within=True, minimum=-9)[["row", "column"]].tolist() == [(0, 1)]


def test_the_most_markers_allowed_do_not_overflow():
    k = MAX_MARKERS
    counts = np.array([[0, 0, k, 0], [k, 0, 0, 0], [0, k, 0, 0]])
    products = [np.outer([2, 0, 1], [2, 0, 1]) * k, np.diag([0, 0, k])]
    pairs = KinshipReducer().reduce(ExactTile(products, range(3), range(3), k, (counts, counts)))
    assert pairs["ibs0"].tolist() == [0, k, 0, k, 0, 0, 0, 0, 0]
    assert kinship.coefficients(pairs)[-1] == 0.5


def test_ties_in_the_seventh_digit_print_as_plink2_printed_them():
    """Each is a whole number over 12,800, and ends in 5."""
    pairs = np.array([(0, 1, 60_000, 3200, 0, 3200, 9600 + extra) for extra in (-23, 170, -170, 93)], PAIR)
    assert kinship.six_digits(pairs).tolist() == [0.00179688, -0.0132812, 0.0132812, -0.00726563]
