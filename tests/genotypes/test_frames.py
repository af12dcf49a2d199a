"""The labels of pandas and xarray inputs are used."""

import sys
from types import ModuleType

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused
from tests.genotypes.opening import open_inputs
from tests.genotypes.writers import codes, study, write

DATA = study(20, 20)  # square, so that no shape gives a mistake away
NAMES = [marker.name for marker in DATA.markers]
FRAME = pd.DataFrame(DATA.calls, index=DATA.samples, columns=NAMES)
ARRAY = xr.DataArray(DATA.calls, {"sample": DATA.samples, "variant": NAMES})
SGKIT = xr.DataArray(
    DATA.calls.T,
    dims=("variants", "samples"),
    coords={"sample_id": ("samples", DATA.samples), "variant_id": ("variants", NAMES)},
)


@pytest.mark.parametrize(
    "labelled",
    [
        FRAME,
        FRAME.astype("Int8"),
        FRAME.T.rename_axis(index="SNP"),
        ARRAY,
        ARRAY.T,
        ARRAY.T.to_pandas(),
        SGKIT,
    ],
)
def test_named_axes_say_which_are_the_samples_and_ids_are_kept(labelled):
    source = open_source(labelled)
    assert np.array_equal(codes(source), DATA.calls)
    assert (source.labels.samples, [marker.name for marker in source.labels.markers]) == (DATA.samples, NAMES)


@pytest.mark.parametrize("backwards", [FRAME.iloc[:, ::-1], ARRAY[:, ::-1], SGKIT[::-1]])
def test_columns_in_another_order_are_matched_by_name(backwards, tmp_path):
    for first in (FRAME, write(DATA, tmp_path / "a.bed")):
        _, b = open_inputs(first, backwards)
        assert np.array_equal(codes(b), DATA.calls) and b.report == {"reordered": 20}


def test_other_columns_are_refused_unless_aligned():
    other = FRAME.rename(columns={"rs3": "rs99"}).iloc[:, ::-1]
    with pytest.raises(Refused, match="--align"):
        open_inputs(FRAME, other)
    for side in open_inputs(FRAME, other, align=True, absent="missing"):
        assert np.array_equal(codes(side), np.delete(DATA.calls, 3, axis=1))


@pytest.mark.parametrize(
    ("a", "b", "why"),
    [
        (FRAME.T, None, "named like markers"),
        (xr.DataArray(FRAME.T), None, "named like markers"),
        (FRAME.add_prefix("m"), FRAME.add_prefix("m").T, "pass its transpose"),
        (xr.DataArray(DATA.calls, dims=("x", "y")), xr.DataArray(DATA.calls.T, dims=("y", "x")), "axes"),
        (FRAME.assign(SEX=1, PHENOTYPE=2), None, "PHENOTYPE, SEX"),
        (FRAME.iloc[[0, 1, 1]], None, "duplicate sample IDs"),
        (FRAME, ARRAY[:, [0, 1, 1]], "duplicate markers"),
        (ARRAY.to_dataset(name="calls"), None, "matrix"),
    ],
)
def test_labels_that_show_a_mistake_are_refused(a, b, why):
    with pytest.raises(Refused, match=why):
        open_inputs(a, b)


def test_a_default_index_is_no_label_and_two_levels_are_family_and_sample():
    assert open_source(pd.DataFrame(DATA.calls)).labels == open_source(DATA.calls).labels
    labels = open_source(FRAME.set_index([["f"] * 20, FRAME.index])).labels
    assert (labels.families, labels.samples) == (["f"] * 20, DATA.samples)


def test_na_is_a_missing_call():
    frame, expected = FRAME.astype("Int8"), DATA.calls.copy()
    frame.iloc[2, 5], expected[2, 5] = pd.NA, 3
    with pytest.raises(Refused, match="sample s2, marker rs5"):
        codes(open_source(frame))
    assert np.array_equal(codes(open_source(frame, missing="pairwise")), expected)


def test_a_chromosome_coordinate_selects_the_autosomes():
    source = open_source(ARRAY.assign_coords(chrom=("variant", ["X"] + ["1"] * 19)), autosomes=True)
    assert np.array_equal(codes(source), DATA.calls[:, 1:])


def placed(**coordinates):
    coordinates = {"pos": [marker.position for marker in DATA.markers], **coordinates}
    along = {name: ("variant", values) for name, values in coordinates.items()}
    return xr.DataArray(DATA.calls, along, ("sample", "variant"))


CHROMOSOMES = [marker.chromosome for marker in DATA.markers]


@pytest.mark.parametrize("more", [{}, {"chrom": CHROMOSOMES}, {"variant_contig": [0] * 20}], ids=list)
def test_without_alleles_another_name_at_the_same_position_is_another_variant(more, tmp_path):
    bed, array = write(DATA, tmp_path / "a.bed"), placed(snp=["other", *NAMES[1:]], **more)
    for side in (*open_inputs(bed, array, align=True), *open_inputs(array, bed, align=True)):
        assert np.array_equal(codes(side), DATA.calls[:, 1:])


def test_positions_alone_may_reorder_the_same_markers_but_align_none(tmp_path):
    bed, array = write(DATA, tmp_path / "a.bed"), placed(chrom=CHROMOSOMES)
    assert np.array_equal(codes(open_inputs(bed, array[:, ::-1])[1]), DATA.calls)
    with pytest.raises(Refused, match="same names"):
        open_inputs(bed, array[:, 1:], align=True)


def test_sgkits_contigs_are_chromosomes_if_they_have_names():
    numbered = placed(variant_contig=[0] * 19 + [1]).assign_attrs(contigs=["1", "X"])
    for array in (numbered, placed(variant_contig=["1"] * 19 + ["X"])):
        assert np.array_equal(codes(open_source(array, autosomes_if_known=True)), DATA.calls[:, :19])


@pytest.mark.parametrize("library", ["pandas", "xarray"])
def test_an_array_is_read_while_another_thread_is_importing_a_library_of_frames(monkeypatch, library):
    monkeypatch.setitem(sys.modules, library, ModuleType(library))
    assert open_source(np.eye(3, dtype=int)).markers == 3
