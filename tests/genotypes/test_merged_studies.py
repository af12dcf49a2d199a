"""A merge of large studies is asked for its word without a header, and arrays are not (N2881)."""

from dataclasses import replace

import numpy as np
import pytest

from kinmul import Refused
from kinmul.data.cohorts import merged_files
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.storing import Stored
from tests.genotypes.test_joint_files import people
from tests.genotypes.writers import codes, study, write

SITES = 8000
FREQUENCIES = 0.95 * 10_000 ** -np.random.default_rng(0).random(SITES)


def genomes(count):
    calls = np.random.default_rng(1).binomial(2, FREQUENCIES, (count, SITES)).astype(np.uint8)
    return replace(study(count, SITES), calls=calls)


def with_gaps(data, gaps, failed=0.0):
    """Leaves out the sites without a carrier, and shuffles the samples."""
    rng = np.random.default_rng(2)
    calls = np.where(gaps | (rng.random(gaps.shape) < failed), 3, data.calls)
    return replace(data, calls=calls).take(rng.permutation(len(calls)), data.calls.any(axis=0))


def unlisted(data, sizes):
    parts = np.split(data.calls, np.cumsum(sizes)[:-1])
    return ~np.array([part.any(axis=0) for part in parts]).repeat(sizes, axis=0)


@pytest.mark.parametrize("size", [4, 260])
def test_a_bed_from_a_merge_of_studies_needs_its_word(tmp_path, size):
    data = people(520)
    calls = np.where(unlisted(data, [size] * (520 // size)), 3, data.calls)
    path = write(replace(data, calls=calls), tmp_path / "merged.bed")
    with pytest.raises(Refused, match="--absent merged"):
        open_source(path, missing="pairwise")
    assert np.array_equal(codes(open_source(path, absent="merged")), data.calls)
    assert np.array_equal(codes(open_source(path, missing="pairwise", absent="missing")), calls)


@pytest.mark.parametrize("failed", [0, 0.01, 0.1])
@pytest.mark.parametrize("sizes", [[1000, 1000], [800, 200], [120] * 8], ids=["two", "uneven", "eight"])
def test_so_do_studies_of_any_size_in_any_order_with_failed_calls(tmp_path, sizes, failed):
    data = genomes(sum(sizes))
    path = write(with_gaps(data, unlisted(data, sizes), failed), tmp_path / "merged.bed")
    with pytest.raises(Refused, match="--absent merged"):
        open_source(path, missing="pairwise")
    stored = Stored(open_source(path, missing="pairwise", absent="missing"))
    assert merged_files.seems_merged(stored._open("pairwise"))


@pytest.mark.parametrize("failed", [0.01, 0.1])
@pytest.mark.parametrize("on_small_array", [0, 300, 560])
@pytest.mark.parametrize("lacked", [FREQUENCIES < 0.01, np.arange(SITES) % 2 > 0], ids=["rare", "any"])
def test_one_joint_file_or_two_arrays_are_not_asked(tmp_path, lacked, on_small_array, failed):
    gaps = np.outer(np.arange(600) < on_small_array, lacked)
    data = with_gaps(genomes(600), gaps, failed * np.random.default_rng(3).exponential(1, SITES))
    found = open_source(write(data, tmp_path / "typed.bed"), missing="pairwise")
    assert np.array_equal(codes(found), data.calls)


@pytest.mark.parametrize("spread", [1000, 4096], ids=["some markers", "all"])
def test_rows_that_are_read_twice_count_once(tmp_path, monkeypatch, spread):
    monkeypatch.setattr(merged_files, "_SPREAD_BYTES", spread)
    monkeypatch.setattr(merged_files, "_ROWS_AT_ONCE", 450)
    data = genomes(600)
    path = write(with_gaps(data, unlisted(data, [300, 300])), tmp_path / "merged.bed")
    counts = merged_files.SampleCounts(open_source(path, missing="pairwise", absent="missing"))
    for span in (0, 400), (0, 400), (100, 500), (0, 500):
        counts.read(*span)
    assert counts.show_merged_studies()
