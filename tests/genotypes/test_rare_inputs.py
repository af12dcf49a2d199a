"""Uncommon inputs are read rightly, or refused."""

import os
from pathlib import Path

import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from kinmul.analyses.kinship import PAIR, coefficients
from kinmul.client.verify import recount
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import bed
from kinmul.data.labels import Marker, is_autosome
from kinmul.errors import Refused
from tests.genotypes.writers import codes, study, write, write_pgen_labels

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


def store_again(name, values=None, **layout):
    """Writes a.vcz in Zarr's third format, with one array laid out as given."""
    old, new = zarr.open_group(write(DATA, Path("old.vcz"))), zarr.open_group("a.vcz", mode="w")
    arrays = {each: array[:] for each, array in old.arrays()}
    for each, data in (arrays | ({} if values is None else {name: values})).items():
        kind = str if data.dtype.kind == "U" else data.dtype
        new.create_array(each, shape=data.shape, dtype=kind, **(layout if each == name else {}))[...] = data
    return "a.vcz"


@pytest.mark.parametrize(
    ("name", "layout", "lost"),
    [
        ("variant_contig", {"chunks": (10,)}, "c/2"),
        ("call_genotype", {"chunks": (10, 9, 2), "shards": (20, 9, 2)}, "c/0/0/0"),
    ],
)
def test_a_lost_file_of_contigs_or_a_lost_shard_is_noticed(name, layout, lost):
    assert np.array_equal(codes(open_source(store_again(name, **layout), missing="pairwise")), DATA.calls)
    Path("a.vcz", name, lost).unlink()
    with pytest.raises(Refused, match=f"{name} lacks"):
        open_source("a.vcz")


def test_masked_calls_in_zarr_are_missing():
    mask, expected = np.zeros((30, 9, 2), bool), DATA.calls.copy()
    mask[25], expected[:, 25] = True, 3
    source = open_source(store_again("call_genotype_mask", mask, chunks=(10, 9, 2)), missing="pairwise")
    assert np.array_equal(codes(source), expected)


def test_a_missing_category_is_a_missing_call():
    frame = pd.DataFrame(np.ones((2, 3), "i1"))
    frame[0] = frame[0].astype("category").where([True, False])
    assert codes(open_source(frame, missing="pairwise")).tolist() == [[1, 1, 1], [3, 1, 1]]


def test_the_names_of_an_indexs_levels_say_which_is_the_family():
    frame = pd.DataFrame({"rs1": [1, 2], "FID": "smith", "IID": ["ann", "bob"]}).set_index(["IID", "FID"])
    labels = open_source(frame).labels
    assert (labels.families, labels.samples) == (["smith"] * 2, ["ann", "bob"])


def test_chromosomes_may_be_floats():
    array = xr.DataArray(np.ones((2, 3)), {"chrom": ("variant", [1, np.nan, 23])}, ("sample", "variant"))
    assert open_source(array, autosomes=True).markers == 2


@pytest.mark.parametrize("listed", [9, 11])
def test_a_bed_that_is_named_pgen_must_fit_its_psam(listed):
    data = study(10, 30)
    write(data, Path("a.bed")).rename("a.pgen")
    write_pgen_labels(data, Path("a.pgen"))
    assert np.array_equal(codes(open_source("a.pgen")), data.calls)
    write_pgen_labels(study(listed, 30), Path("a.pgen"))
    with pytest.raises(Refused, match=r"has calls for more|calls for only"):
        open_source("a.pgen")


def test_a_psam_of_two_columns_needs_a_heading():
    write(DATA, Path("a.pgen")).with_suffix(".psam").write_text("".join(f"{s} 1\n" for s in DATA.samples))
    with pytest.raises(Refused, match="line 1 has 2 columns"):
        open_source("a.pgen")
