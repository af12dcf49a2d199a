"""An upload goes through a large file's calls once, and refuses all that a pass beforehand would have."""

from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from kinmul import Refused
from kinmul.client.cohorts.inputs import read_inputs
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import read_source
from kinmul.data.formats import bed, bed_bands
from kinmul.data.rows import transposed
from tests.genotypes.writers import codes, study, write

DATA = study(9001, 1203, missing=0.01)  # three input chunks
PAIRWISE = Reading(missing="pairwise")


@pytest.fixture(autouse=True)
def large(monkeypatch):
    monkeypatch.setattr(transposed, "HELD_BYTES", 0)
    monkeypatch.setattr(bed_bands, "SLOWEST_READ_S", np.inf)


@pytest.fixture
def read_bytes(monkeypatch):
    """The size of each read of a .bed."""
    sizes, read_rows, load = [], bed.read_rows, bed_bands.Bands._load

    def counting(file, offsets, size):
        sizes.append(len(offsets) * size)
        return read_rows(file, offsets, size)

    def loading(bands, top):
        sizes.append((band := load(bands, top)).size)
        return band

    monkeypatch.setattr(bed, "read_rows", counting)
    monkeypatch.setattr(bed_bands.Bands, "_load", loading)
    return sizes


def merged_from(row):
    """From this row on, the samples have ./. in place of 0/0."""
    calls = DATA.calls.copy()
    calls[row:][calls[row:] == 0] = 3
    return replace(DATA, calls=calls)


def test_a_bed_with_missing_calls_is_read_once(tmp_path, read_bytes):
    path = write(DATA, tmp_path / "a.bed")
    source = read_source(path, PAIRWISE.for_upload())
    assert np.array_equal(codes(source), DATA.calls)
    source.last_check()
    assert 1 <= sum(read_bytes) / path.stat().st_size < 1.15


def test_a_bed_that_is_not_in_the_systems_cache_is_first_read_in_order(tmp_path, read_bytes, monkeypatch):
    answers, path = iter([False, True]), write(DATA, tmp_path / "a.bed")
    monkeypatch.setattr(bed_bands, "are_cached", lambda _: next(answers))
    source = read_source(path, Reading(missing="pairwise", absent="missing").for_upload())
    assert sum(read_bytes) >= path.stat().st_size - 3
    assert np.array_equal(codes(source), DATA.calls)


@pytest.mark.parametrize(("listed", "words"), [(1002, "has calls for more"), (1004, "calls for only 1,003")])
def test_a_fam_of_the_wrong_length_is_refused_before_anything_is_sent(tmp_path, listed, words):
    path = write(study(1003, 500), tmp_path / "a.bed")
    path.with_suffix(".fam").write_text("".join(f"f s{at} 0 0 0 -9\n" for at in range(listed)))
    with pytest.raises(Refused, match=words):
        read_source(path, Reading().for_upload())


@pytest.mark.parametrize("suffix", [".bed", ".pgen"])
@pytest.mark.parametrize("rows_read", [0, 5000, 9001])
def test_merged_samples_at_the_end_are_refused_however_much_was_read(tmp_path, suffix, rows_read):
    source = read_source(write(merged_from(8990), tmp_path / f"a{suffix}"), PAIRWISE.for_upload())
    source.packed(0, rows_read)
    with pytest.raises(Refused, match="in place of 0/0"):
        source.take([0, 1]).last_check()


@pytest.mark.parametrize(
    ("first_merged", "reading"),
    [(0, PAIRWISE.for_upload()), (8990, PAIRWISE), (8990, Reading(mind=0.1).for_upload())],
)
def test_otherwise_they_are_refused_at_once(tmp_path, first_merged, reading):
    with pytest.raises(Refused, match="in place of 0/0"):
        read_source(write(merged_from(first_merged), tmp_path / "a.bed"), reading)


@pytest.mark.parametrize("cached", [True, False])
@pytest.mark.parametrize("removed", [[0], [9000], range(1, 9001, 7), range(2, 4400), range(4100, 8500)])
def test_samples_are_left_out_on_the_way(tmp_path, monkeypatch, cached, removed):
    monkeypatch.setattr(bed_bands, "chunk_rows", lambda markers: 64)
    monkeypatch.setattr(bed_bands, "BAND_BYTES", 100_000)
    monkeypatch.setattr(bed_bands, "are_cached", lambda _: cached)
    monkeypatch.delattr(bed_bands.Bands, "copied" if cached else "packed")
    monkeypatch.setattr(bed_bands, "Bands", made := Mock(wraps=bed_bands.Bands))
    reading = Reading(missing="pairwise", remove=[DATA.samples[row] for row in removed]).for_upload()
    source = read_source(write(DATA, tmp_path / "a.bed"), reading)
    assert made.called
    assert np.array_equal(codes(source), np.delete(DATA.calls, removed, axis=0))
    assert source.labels.samples == np.delete(DATA.samples, removed).tolist()


@pytest.mark.parametrize("step", [1, -1])
def test_they_are_refused_before_a_question_whose_answer_would_let_them_pass(tmp_path, step):
    """Asked why it lacks markers, its user might say --absent missing, and would never be told."""
    sides = write(merged_from(8990), tmp_path / "a.bed"), write(study(30, 2000), tmp_path / "b.bed")
    with pytest.raises(Refused, match="in place of 0/0"):
        read_inputs(*sides[::step], replace(PAIRWISE, align=True).for_upload())
