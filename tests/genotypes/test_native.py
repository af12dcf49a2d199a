"""The loops in C against their twins in numpy, and each way of turning a file's markers into rows."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from kinmul import Refused
from kinmul.data import packing
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import bed_bands
from kinmul.data.rows import transposed
from tests.genotypes.writers import SUFFIXES, codes, study, write

TALL = study(9001, 2203, missing=0.01)  # three input chunks, and three blocks


def test_codes_are_turned_and_counted_at_every_size(either):
    rng = np.random.default_rng(0)
    for rows, columns in [(1, 1), (256, 128), (512, 1024), *rng.integers(1, 700, (60, 2)).tolist()]:
        calls = rng.integers(4, size=(rows, columns)) if rows % 4 else np.full((rows, columns), 3)
        packed, each = packing.pack(calls), calls[..., None] == np.arange(4)
        assert np.array_equal(packing.transpose(packed, columns), packing.pack(calls.T))
        assert np.array_equal(packing.count_by_marker(packed, columns), each.sum(axis=0))
        assert np.array_equal(packing.count_by_sample(packed[::-1], columns), each.sum(axis=1)[::-1])


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("kind", ["u1", "i1", "i2", "i4", "i8", "f4", "f8", ">i2"])
def test_every_type_of_array_is_packed_and_judged_alike(either, kind, order):
    expected = study(37, 4099).calls
    values = expected.astype(kind, order)
    marks = [] if kind == "u1" else [-1, -9, -127, *[np.nan] * ("f" in kind)]
    values[5, : len(marks)], expected[5, : len(marks)] = marks, 3
    assert np.array_equal(codes(open_source(values, missing="pairwise")), expected)
    for wrong in (3, 4, *{"u": [255], "i": [-2, -128], "f": [0.5, np.inf]}[values.dtype.kind]):
        values[36, 4098] = wrong
        with pytest.raises(Refused, match="at row 36, column 4098"):
            codes(open_source(values, missing="pairwise"))


@pytest.mark.parametrize("suffix", [each for each in SUFFIXES if each not in (".pgen", ".vcz")])
def test_files_are_read_alike(either, suffix, tmp_path):
    data = study(4099, 21, missing=0.05)
    assert np.array_equal(
        codes(open_source(write(data, tmp_path / f"a{suffix}"), missing="pairwise")), data.calls
    )


@pytest.mark.parametrize("held", [0, 3_000_000])
@pytest.mark.parametrize("rows", [slice(None), slice(1, None, 2)])
def test_blocks_that_do_not_fit_in_memory_go_through_the_scratch_file(
    either, held, rows, tmp_path, monkeypatch
):
    monkeypatch.setattr(transposed, "HELD_BYTES", held)
    source = open_source(write(TALL, tmp_path / "a.bed"), missing="pairwise", keep=TALL.samples[rows])
    assert np.array_equal(codes(source), TALL.calls[rows])


@pytest.fixture
def large_beds(tmp_path, monkeypatch):
    """Two files that are read in three bands, and have a marker on X."""
    monkeypatch.setattr(transposed, "HELD_BYTES", 0)
    monkeypatch.setattr(bed_bands, "BAND_BYTES", 1_500_000)
    monkeypatch.setattr(bed_bands, "SLOWEST_READ_S", np.inf)
    data = TALL.relabel(7, chromosome="X")
    return [write(data.take(columns=slice(n, n + 1501)), tmp_path / f"{n}.bed") for n in (0, 1501)]


@pytest.mark.parametrize("cached", [True, False])
def test_large_beds_are_read_where_they_lie_unless_that_is_slow(large_beds, cached, monkeypatch):
    monkeypatch.delattr(bed_bands.Bands, "copied" if cached else "packed")
    monkeypatch.setattr(bed_bands, "SLOWEST_READ_S", np.inf if cached else 0)
    source, expected = (
        open_source(large_beds, missing="pairwise", autosomes=True),
        np.delete(TALL.calls, 7, 1),
    )
    assert np.array_equal(codes(source), expected)
    assert np.array_equal(source.packed(4001, 8999), packing.pack(expected[4001:8999]))


def test_a_bands_memory_is_not_used_again_while_a_thread_still_reads_it(large_beds, monkeypatch):
    monkeypatch.setattr(bed_bands, "chunk_rows", lambda markers: 64)
    monkeypatch.setattr(bed_bands, "BAND_BYTES", 100_000)
    monkeypatch.setattr(bed_bands, "LEAST_READ_BYTES", 1)
    source, expected = open_source(large_beds, missing="pairwise"), packing.pack(TALL.calls)
    starts = np.random.default_rng(0).integers(9001, size=200).tolist()
    with ThreadPoolExecutor(8) as threads:
        for lo, rows in zip(starts, threads.map(lambda lo: source.packed(lo, lo + 700), starts), strict=True):
            assert np.array_equal(rows, expected[lo : lo + 700])


@pytest.mark.parametrize(
    "harm", [lambda path: os.truncate(path, 1000), lambda path: os.utime(path, (0, 0)), os.remove]
)
def test_a_large_bed_that_changes_during_its_upload_is_refused(large_beds, harm):
    source = open_source(large_beds, missing="pairwise")
    harm(large_beds[1])
    with pytest.raises(Refused, match=r"1501\.bed: (was truncated|changed|cannot be read)"):
        codes(source)
