"""Uncommon inputs are read rightly, or refused."""

import os
from pathlib import Path

import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from kinmul.client import recount
from kinmul.errors import Refused
from kinmul.genotypes.formats import bed
from kinmul.genotypes.labels import Marker, is_autosome
from kinmul.genotypes.sources import open_source
from kinmul.reducers.kinship import PAIR, coefficients
from tests.genotypes.writers import codes, study, write

DATA = study(9, 30, missing=0.1)
MASKED = np.ma.masked_array(DATA.calls % 3, DATA.calls == 3)
SPACED = pd.DataFrame(np.ones((5, 3), "i1"), ["p1", "p1 mother", "case 7", "mother", "p4"], ["a", "a b", "c"])


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize(
    "array",
    [dask.array.from_array(MASKED, 4), xr.DataArray(dask.array.from_array(MASKED, 4)), list(MASKED)],
    ids=["dask", "xarray", "list"],
)
def test_a_mask_is_kept(array):
    assert np.array_equal(codes(open_source(array, missing="pairwise")), DATA.calls)


def test_a_npy_file_that_is_replaced_after_it_was_opened_is_refused():
    for name, value in (("a.npy", 0), ("b.npy", 2)):
        np.save(name, np.full((8, 8), value, "i1"))
    source = open_source("a.npy")
    source.packed(0, 4)
    os.replace("b.npy", "a.npy")
    with pytest.raises(Refused, match="changed while"):
        source.packed(4, 8)


def test_a_bed_that_is_replaced_after_its_fam_was_read_is_refused(monkeypatch):
    write(DATA, Path("a.bed"))
    write(DATA.take(rows=slice(None, None, -1)), Path("b.bed"))
    monkeypatch.setattr(bed, "_check", lambda *_: os.replace("b.bed", "a.bed"))
    with pytest.raises(Refused, match="changed while"):
        open_source("a.bed")


@pytest.mark.parametrize("lines", ["0\tp1 mother\n0\tcase 7\n", "0 p1 mother\ncase 7\n"])
def test_ids_with_spaces_are_kept_whole(lines):
    Path("keep").write_text(lines + "0 p4\n")
    assert open_source(SPACED.drop("p1") if "\t" not in lines else SPACED, keep="keep").labels.samples == [
        "p1 mother",
        "case 7",
        "p4",
    ]


@pytest.mark.parametrize(
    ("option", "line"),
    [("keep", "p1 mother"), ("keep", "0\tp1 father"), ("keep", "0 p1 mother"), ("extract", "a b")],
)
def test_a_line_that_spaces_make_doubtful_is_refused(option, line):
    Path("list").write_text(line)
    with pytest.raises(Refused, match=r"could mean|has a space"):
        open_source(SPACED, **{option: "list"})


def test_chromosomes_may_be_padded_with_a_zero():
    assert [is_autosome(name) for name in ("0X", "0Y", "0M", "01", "0")] == [False, False, False, True, True]
    assert Marker("a", "01", 5, "A", "G").place == Marker("a", "chr1", 5, "A", "G").place


def test_a_kinship_that_equals_a_minimum_reaches_it():
    pairs = np.zeros(501, PAIR)
    pairs["het1"] = pairs["het2"] = pairs["hethet"] = 1000
    pairs["ibs0"] = np.arange(501)
    counts = recount.Counts(*(pairs[name] for name in ("nsnp", "hethet", "ibs0", "het1", "het2")))
    exact = [float(f"0.{500 - opposite:03}") for opposite in range(501)]
    assert coefficients(pairs).tolist() == counts.kinship().tolist() == exact
