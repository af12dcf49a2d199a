from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import zarr

from kinmul.data.chunks import MAX_MARKERS
from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused
from tests.genotypes.writers import codes, study

CALLS = study(37, 101).calls


def refusal(source, **options):
    with pytest.raises(Refused) as caught:
        codes(open_source(source, **options))
    assert caught.value.reason == "bad-input"
    return str(caught.value)


@pytest.mark.parametrize("dtype", ["i1", "u1", ">i4", "u8", "f2", "f8"])
@pytest.mark.parametrize("order", "CF")
def test_any_number_type_in_either_order_is_read(dtype, order, tmp_path):
    array = CALLS.astype(dtype, order)
    np.save(tmp_path / "a.npy", array)
    assert np.array_equal(codes(open_source(array)), CALLS)
    assert np.array_equal(codes(open_source(tmp_path / "a.npy")), CALLS)


def test_lists_and_anything_with_a_shape_and_slices_are_read_from_many_threads():
    assert np.array_equal(codes(open_source(CALLS.tolist())), CALLS)
    source = open_source(zarr.array(CALLS, chunks=(5, 20)))
    with ThreadPoolExecutor(8) as pool:
        rows = list(pool.map(source.packed, range(37), range(1, 38)))
    assert np.array_equal(np.vstack(rows), open_source(CALLS).packed(0, 37))


@pytest.mark.parametrize("orders", ["CC", "CF", "FF"])
def test_npy_files_split_by_chromosome_are_joined(orders, tmp_path):
    np.save(tmp_path / "chr2.npy", CALLS[:, :33].copy(orders[0]))
    np.save(tmp_path / "chr10.npy", CALLS[:, 33:].copy(orders[1]))
    assert np.array_equal(codes(open_source(tmp_path / "chr*.npy")), CALLS)


@pytest.mark.parametrize("value", [3, -2, 256, 2**32 + 1, 0.5, 1.0000001, np.inf])
@pytest.mark.parametrize("order", "CF")
def test_a_value_that_is_no_genotype_is_refused_with_its_place(value, order, tmp_path):
    array = CALLS.astype(type(value), order)
    array[30, 7] = value
    np.save(tmp_path / "a.npy", array)
    for source in (array, tmp_path / "a.npy"):
        assert f"{value} at row 30, column 7" in refusal(source, missing="pairwise")


@pytest.mark.parametrize("blank", [np.nan, -1, -9, -127, np.ma.masked])
def test_missing_calls_are_refused_with_their_total_unless_asked_for(blank):
    calls = study(5000, 9).calls
    array = np.ma.array(calls) if blank is np.ma.masked else calls.astype(type(blank))
    for place in [(5, 8), (6, 0), (4999, 1)]:  # in two chunks
        array[place], calls[place] = blank, 3
    assert "3 missing calls, the first at row 5, column 8" in refusal(array)
    assert np.array_equal(codes(open_source(array, missing="pairwise")), calls)


@pytest.mark.parametrize(
    ("source", "why"),
    [
        (np.zeros((0, 5)), "empty"),
        (np.zeros((5, 0)), "empty"),
        (np.zeros(5), "shape"),
        ([], "shape"),
        ([[0, 1], [2]], "matrix"),
        (np.array([["0", "1"]]), "numbers"),
        (np.broadcast_to(np.int8(2), (1, MAX_MARKERS + 1)), "int32"),
        ("absent.npy", "no such file"),
    ],
)
def test_what_is_no_cohort_is_refused(source, why):
    assert why in refusal(source)


def test_an_array_has_no_ids_to_choose_by():
    assert "--keep" in refusal(CALLS, keep=["s1"])
