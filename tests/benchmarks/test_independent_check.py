import pickle

import numpy as np
import pytest

from benchmarks.cohorts import (
    Cohort,
    Population,
    least_of_relatives,
    relatives,
    weigh,
    wrong_entries,
    wrong_rows,
)

ALL = slice(None)


def pair(values="rare"):
    population = Population(1001, values)
    a, b = Cohort(population, 700, (1,)), Cohort(population, 301, (2,))
    return a, b, a[:].astype(np.int64) @ b[:].astype(np.int64).T


@pytest.mark.parametrize("values", ["rare", "common"])
def test_the_plain_integer_product_passes_whole_and_in_blocks(values):
    a, b, table = pair(values)
    assert wrong_entries(table, a, b, ALL, ALL) == wrong_rows(weigh(table), a, b) == 0
    assert wrong_entries(table[13:500, 7:90], a, b, slice(13, 500), slice(7, 90)) == 0


@pytest.mark.parametrize("place", [(0, 0), (434, 150), (435, 150), (699, 300)])
@pytest.mark.parametrize("error", [1, -1, 65_521, 1 << 30])
def test_one_wrong_entry_is_caught(place, error):
    a, b, table = pair()
    table[place] += error
    assert wrong_entries(table.astype(np.int32), a, b, ALL, ALL) == 1
    assert wrong_rows(weigh(table.astype(np.int32)), a, b) == 1


def test_a_short_or_misplaced_block_is_caught():
    a, b, table = pair()
    assert wrong_entries(table[:-1], a, b, ALL, ALL) > 0
    assert wrong_entries(table[:100], a, b, slice(1, 101), ALL) > 0
    assert wrong_rows(weigh(table[:-1]), a, b) > 0


def test_any_slice_of_a_cohort_is_the_same_in_any_process():
    a, _, _ = pair()
    assert np.array_equal(pickle.loads(pickle.dumps(a))[5:60, 300:700], a[:][5:60, 300:700])
    assert len(np.unique(a[:], axis=0)) == a.samples


def test_rare_data_has_log_uniform_minor_alleles_and_a_fifth_of_its_markers_count_the_major_one():
    frequencies = Cohort(Population(4000, "rare"), 3000, (3,))[:].mean(axis=0) / 2
    minor, expected = np.minimum(frequencies, 1 - frequencies), 0.01 * 50 ** np.array([0.1, 0.5, 0.9])
    assert np.quantile(minor, [0.1, 0.5, 0.9]) == pytest.approx(expected, rel=0.12)
    assert (frequencies > 0.5).mean() == pytest.approx(0.2, abs=0.02)


def test_common_data_has_uniform_frequencies():
    frequencies = Cohort(Population(4000, "common"), 3000, (3,))[:].mean(axis=0) / 2
    assert np.quantile(frequencies, [0.1, 0.5, 0.9]) == pytest.approx([0.14, 0.5, 0.86], abs=0.02)


def test_relatives_are_exactly_the_large_entries():
    population = Population(6000)
    a, b = Cohort(population, 1500, (1,)), Cohort(population, 2000, (2,))
    table = (a[:].astype(np.float32) @ b[:].astype(np.float32).T).astype(int)
    large = {(*at, table[*at]) for at in np.argwhere(table >= least_of_relatives(population)).tolist()}
    assert large
    assert relatives(a, b) == large
