"""In an array, -1 is a missing call or a genotype. Where the values do not show which, the user says."""

import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray
import zarr
from numpy.testing import assert_array_equal

from kinmul.data.cohorts.pairing import pair
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import arrays
from kinmul.errors import Refused
from tests.client.support import run
from tests.genotypes.writers import codes, study

CALLS = study(23, 40, missing=0.05).calls


def saved(values, folder, order="C", files=1):
    paths = [folder / f"chr{number}.npy" for number in range(files)]
    for path, part in zip(paths, np.array_split(values, files, axis=1), strict=True):
        np.save(path, np.array(part, order=order))
    return paths


FORMS = {
    "array": lambda values, _: values,
    "lists": lambda values, _: values.tolist(),
    "masked": lambda values, _: np.ma.masked_array(np.nan_to_num(values, nan=2), np.isnan(values)),
    "int8 with -9": lambda values, _: np.nan_to_num(values, nan=-9).astype(np.int8),
    "frame": lambda values, _: pd.DataFrame(values).astype("Int8"),
    "DataArray": lambda values, _: xarray.DataArray(values.T, dims=("variants", "samples")),
    "Dask": lambda values, _: dask.array.from_array(values, chunks=(5, 7)),
    "Zarr": lambda values, _: zarr.array(values, chunks=(5, 7)),
    ".npy": saved,
    ".npy in Fortran order": lambda values, folder: saved(values, folder, "F"),
    "three .npy files": lambda values, folder: saved(values, folder, files=3),
}


@pytest.fixture(params=FORMS)
def read(request, tmp_path, monkeypatch):
    monkeypatch.setattr(arrays, "_FETCH_ENTRIES", 100)
    return lambda values, **options: codes(
        open_source(FORMS[request.param](values, tmp_path), missing="pairwise", **options)
    )


def test_centred_genotypes_are_refused_until_they_are_declared(read):
    centred = np.where(CALLS == 3, np.nan, CALLS - 1.0)
    with pytest.raises(Refused, match=r"--minus-one genotype.*--minus-one missing"):
        read(centred)
    assert_array_equal(read(centred, minus_one="genotype"), CALLS)
    assert_array_equal(read(centred, minus_one="missing"), np.array([3, 0, 1, 3])[CALLS])


@pytest.mark.parametrize("place", [(0, 0), (11, 20), (-1, -1)])
def test_one_value_decides_wherever_it_lies(read, place):
    values = (CALLS % 2).astype(float)
    assert_array_equal(read(values), values)
    values[place] = -1
    with pytest.raises(Refused, match="not a single 2"):
        read(values)
    values[5, 5], values[6, 6], values[place] = -1, np.nan, 2
    assert_array_equal(read(values), np.where(values >= 0, values, 3))
    with pytest.raises(Refused, match="with --minus-one genotype, genotypes are -1, 0 or 1"):
        read(values, minus_one="genotype")


@pytest.mark.parametrize("form", FORMS)
def test_only_zeros_and_ones_beside_a_centred_cohort_need_the_declaration(form, tmp_path):
    centred = open_source(CALLS % 3 - 1.0, minus_one="genotype")

    def paired(values, order=1, **options):
        sides = centred, open_source(FORMS[form](values, tmp_path), **options)
        return codes(pair(*sides[::order], Reading())[::order][1])

    backcross = CALLS % 2.0
    for order in (1, -1):
        with pytest.raises(Refused, match=r"--minus-one genotype.*--minus-one missing"):
            paired(backcross, order)
    assert_array_equal(paired(backcross, minus_one="genotype"), backcross + 1)
    assert_array_equal(paired(backcross, minus_one="missing"), backcross)
    assert_array_equal(paired(CALLS % 3.0), CALLS % 3)


def test_the_command_takes_the_declaration_and_records_it(tmp_path):
    [path] = saved(CALLS % 3 - 1.0, tmp_path)
    words, env = ("qc", str(path), "-o", str(tmp_path / "out")), {"KINMUL_URL": ""}
    assert "--minus-one genotype" in run(env, *words, status=1).stderr
    assert '"minus-one"' in run(env, *words, "--minus-one", "genotype", "--json").stdout
    assert np.allclose(pd.read_table(tmp_path / "out.afreq")["ALT_FREQS"], (CALLS % 3).mean(axis=0) / 2)


def test_another_word_is_refused():
    with pytest.raises(Refused, match="'missing' or 'genotype'"):
        open_source(CALLS % 3, minus_one="yes")
