"""Labels that an input has, and that were once ignored: alleles, chromosomes and the species."""

import gzip
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
import zstandard

from kinmul.client.cohorts.deriving import open_stored
from kinmul.client.cohorts.upload import labels_of
from kinmul.client.results import grm
from kinmul.coordinator.cohorts import labels
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source, read_source
from kinmul.errors import Refused
from tests.genotypes.opening import open_inputs
from tests.genotypes.writers import codes, study, vcf_text, write

DATA = study(4, 10)


def array(names=("a0", "a1"), swapped=()):
    pairs = [(each.counted, each.other)[:: -1 if n in swapped else 1] for n, each in enumerate(DATA.markers)]
    along = dict(zip(names, map(list, zip(*pairs, strict=True)), strict=True))
    along["snp"] = [marker.name for marker in DATA.markers]
    return xr.DataArray(
        DATA.calls, {name: ("variant", each) for name, each in along.items()}, ("sample", "variant")
    )


def stored_differences(*inputs):
    sources = map(open_source, inputs)
    return labels.differences(*(labels.pack(labels_of(each), each.samples, each.markers) for each in sources))


@pytest.mark.parametrize(
    "names",
    [
        ("a0", "a1"),
        ("allele_1", "allele_2"),
        ("ALT", "REF"),
        ("REF", "ALT"),
        ("ALLELE0", "ALLELE1"),
        ("COUNTED", "ALT"),
    ],
)
@pytest.mark.parametrize("against_a_file", [False, True])
def test_a_marker_whose_alleles_a_data_array_has_swapped_is_not_multiplied(tmp_path, names, against_a_file):
    a = write(DATA, tmp_path / "a.bed") if against_a_file else array(names)
    assert open_inputs(a, array(names))[1].markers == 10
    assert stored_differences(a, array(names)) is None
    with pytest.raises(Refused, match=r"differ at 1 of their markers.*rs3"):
        open_inputs(a, array(names, [3]))
    assert "differ at 1 of" in stored_differences(a, array(names, [3]))
    for side in open_inputs(a, array(names, [3]), align=True):
        assert np.array_equal(codes(side), np.delete(DATA.calls, 3, 1))


@pytest.mark.parametrize("turned", [6, 10])
@pytest.mark.parametrize("order", [1, -1])
def test_an_array_that_says_that_it_counts_another_allele_than_a_file_is_refused(tmp_path, turned, order):
    inputs = (write(DATA, tmp_path / "a.bed"), array(("COUNTED", "ALT"), range(turned)))[::order]
    assert f"differ at {turned} of" in stored_differences(*inputs)
    with pytest.raises(Refused, match=f"differ at {turned} of"):
        open_inputs(*inputs)
    with pytest.raises(Refused, match=f"counts another allele than the file at {turned} of 10"):
        open_inputs(*inputs, align=True)


@pytest.mark.parametrize("swapped", [(), (3,)])
def test_beside_ref_the_counted_allele_may_be_alt(tmp_path, swapped):
    """N247."""
    path, labelled = write(DATA, tmp_path / "a.vcf"), array(("ALT", "REF"), swapped)
    labelled = labelled.assign_coords(counted=("variant", [marker.counted for marker in DATA.markers]))
    for align in (False, True):
        assert np.array_equal(codes(open_inputs(path, labelled, align=align)[1]), DATA.calls)
    with pytest.raises(Refused, match="2 minus its genotypes"):
        open_inputs(path, labelled.assign_coords(counted=labelled.REF))


@pytest.mark.parametrize("turned", [4, 6])
def test_a_slight_majority_does_not_tell_which_allele_an_array_counts(tmp_path, turned):
    path = write(DATA, tmp_path / "a.bed")
    with pytest.raises(Refused, match="nothing shows which it counts"):
        open_inputs(path, array(swapped=range(turned)), align=True)
    assert open_inputs(path, array(("COUNTED", "ALT"), range(4)), align=True)[1].markers == 6


def test_a_data_arrays_swapped_copy_of_a_marker_is_still_a_copy():
    with pytest.raises(Refused, match="duplicate markers"):
        open_inputs(xr.concat([array(), array(swapped=[3])[:, 3:4]], "variant"))


@pytest.mark.parametrize("turned", [False, True])
def test_a_data_frames_chromosomes_tell_the_autosomes(turned):
    index = pd.MultiIndex.from_arrays([["1"] * 7 + ["X", b"X", b"Y"], range(1, 11)], names=["CHROM", "POS"])
    frame = pd.DataFrame(DATA.calls, DATA.samples, index)
    assert open_source(frame.T if turned else frame, autosomes_if_known=True).markers == 7


def test_calls_that_are_true_or_false_are_refused(tmp_path):
    group = zarr.open_group(path := write(DATA, tmp_path / "a.vcz"))
    calls = group["call_genotype"][:] > 0
    group.create_array("call_genotype", data=calls, overwrite=True, config={"write_empty_chunks": True})
    with pytest.raises(Refused, match="holds bool"):
        open_source(path)


def on(*chromosomes):
    moved = zip(DATA.markers, chromosomes, strict=True)
    return replace(DATA, markers=[marker._replace(chromosome=str(each)) for marker, each in moved])


@pytest.mark.parametrize(("last", "matched"), [("X", 9), ("29", 9), ("22", 10)])
def test_chromosome_23_is_x_only_if_nothing_says_otherwise(tmp_path, last, matched):
    a, b = (write(on(*[1] * 8, each, last), tmp_path / f"{each}.bed") for each in (23, "X"))
    assert open_inputs(a, b, align=True, absent="missing")[0].markers == matched


def test_autosomes_are_not_chosen_from_more_chromosomes_than_people_have(tmp_path):
    path = write(on(*range(21, 31)), tmp_path / "herd.bed")
    assert open_source(path).markers == 10
    with pytest.raises(Refused, match="has a chromosome 29"):
        open_source(path, autosomes_if_known=True)


@pytest.mark.parametrize("ending", [".pvar", ".pvar.zst", ".vcf", ".vcf.gz"])
def test_a_files_declaration_tells_its_autosomes(tmp_path, ending):
    plain = (
        path := write(on(*range(12, 22)), tmp_path / ("a.pgen" if "pvar" in ending else "a.vcf"))
    ).with_suffix(ending[:5].rstrip("."))
    text = plain.read_bytes().replace(b"#CHROM", b"##chrSet=<autosomePairCt=19>\n#CHROM")
    plain.unlink()
    pack = {"zst": zstandard.compress, "gz": gzip.compress}.get(ending.rpartition(".")[2], bytes)
    (file := tmp_path / f"a{ending}").write_bytes(pack(text))
    path = path if "pvar" in ending else file
    assert open_source(path).markers == 10
    assert open_source(path, autosomes_if_known=True).markers == 8


def test_a_stored_cohort_remembers_the_declaration(tmp_path):
    path = write(on(*range(11, 21)), tmp_path / "pigs.pgen")
    contigs = "".join(f"##contig=<ID=scaffold{number}>\n" for number in range(60_000))
    pvar = path.with_suffix(".pvar")
    pvar.write_text(f"{contigs}##chrSet=<autosomePairCt=18>\n{pvar.read_text()}")
    packed = labels.pack(labels_of(open_source(path)), 4, 10)
    assert labels.not_autosomal(packed) == 2
    service = SimpleNamespace(call=lambda model, *_, **__: model.model_validate_json(labels.as_json(packed)))
    info = SimpleNamespace(id="c", name="pigs", digest="", samples=4, markers=10)
    info.label_digests = packed.label_digests
    stored = open_stored(service, info, "refuse")
    assert read_source(stored, Reading(extract=["rs1", "rs2"])).markers == 2
    for option in "autosomes", "autosomes_if_known":
        assert read_source(stored, Reading(**{option: True})).markers == 8


@pytest.mark.parametrize("ending", [".bed", ".vcf"])
def test_autosomes_are_not_chosen_from_undeclared_sheep_in_one_file_or_in_several(tmp_path, ending):
    flock = on(1, 20, 21, 22, 23, 24, 25, 26, "X", "X")
    parts = [write(flock.take(columns=slice(n, n + 2)), tmp_path / f"{n}{ending}") for n in range(0, 10, 2)]
    for given in write(flock, tmp_path / f"flock{ending}"), parts:
        assert open_source(given).markers == 10
        with pytest.raises(Refused, match="both a chromosome 23 and X"):
            open_source(given, autosomes_if_known=True)
    assert open_source(parts[:-1], autosomes_if_known=True).markers == 5  # as PLINK numbers people's


def test_nor_from_birds(tmp_path):
    with pytest.raises(Refused, match="has a chromosome Z"):
        open_source(write(on(*range(20, 29), "Z"), tmp_path / "hens.bed"), autosomes_if_known=True)


@pytest.mark.parametrize("split", [False, True])
@pytest.mark.parametrize("first", [22, 29])
def test_variants_on_23_and_on_x_are_copies_only_in_people(tmp_path, first, split):
    data = on(*[first] * 8, 23, "X")
    data = replace(data, markers=[*data.markers[:9], data.markers[8]._replace(chromosome="X")])
    parts = [slice(9), slice(9, 10)] if split else [slice(10)]
    paths = [write(data.take(columns=part), tmp_path / f"{part.stop}.bed") for part in parts]
    if first == 29:
        assert open_source(paths).markers == 10
    else:
        with pytest.raises(Refused, match="would count twice"):
            open_source(paths)


@pytest.mark.parametrize(("last", "kept"), [(21, 6), (29, 9)])
def test_dosages_on_chromosome_23_are_left_out_only_for_people(tmp_path, last, kept):
    records = [(marker, "DS", list("0121")) for marker in on(*[1] * 5, 23, "chr24", 26, "X", last).markers]
    (path := tmp_path / "a.vcf").write_text(vcf_text(DATA.samples, records))
    assert open_source(path, drop_unusable=True).markers == kept


def test_dosages_of_people_in_plinks_numbers_are_left_out_on_x_y_and_mt(tmp_path):
    records = [(marker, "DS", list("0121")) for marker in on(*range(17, 27)).markers]
    (path := tmp_path / "a.vcf").write_text(vcf_text(DATA.samples, records))
    assert open_source(path, drop_unusable=True).markers == 7


@pytest.mark.parametrize("autosomes", [19, 29])
def test_dosages_beyond_the_declared_autosomes_are_left_out(tmp_path, autosomes):
    """N246."""
    records = [(marker, "DS", list("0121")) for marker in on(*[1] * 8, autosomes, autosomes + 1).markers]
    line = f"##chrSet=<autosomePairCt={autosomes},X,Y>\n#CHROM"
    (path := tmp_path / "a.vcf").write_text(vcf_text(DATA.samples, records).replace("#CHROM", line))
    assert open_source(path, drop_unusable=True).labels.markers == [each for each, _, _ in records[:9]]


@pytest.mark.parametrize("packed", [False, True])
def test_a_vcf_that_plink2_wrote_for_sheep_is_not_damaged(tmp_path, packed):
    line = "##chrSet=<ID=1,autosomePairCt=26,X,Y>\n#CHROM"
    text = write(DATA, tmp_path / "a.vcf").read_text().replace("#CHROM", line).encode()
    (path := tmp_path / ("b.vcf.gz" if packed else "b.vcf")).write_bytes(
        gzip.compress(text) if packed else text
    )
    assert np.array_equal(codes(open_source(path)), DATA.calls)
    assert open_source(path, autosomes_if_known=True).steps[1][:2] == ("chr-set", 26)


def test_dosages_of_sheep_are_not_taken_for_those_of_x(tmp_path):
    records = [(marker, "DS", list("0121")) for marker in on(*range(18, 27), "X").markers]
    (path := tmp_path / "a.vcf").write_text(text := vcf_text(DATA.samples, records))
    with pytest.raises(Refused, match="both 23 and X"):
        open_source(path, drop_unusable=True)
    path.write_text(text.replace("#CHROM", "##chrSet=<autosomePairCt=26>\n#CHROM"))
    assert open_source(path, drop_unusable=True).markers == 9


def test_the_service_does_not_count_z_and_w_as_autosomes(tmp_path):
    source = open_source(write(on(*range(1, 9), "Z", "chrW"), tmp_path / "moths.bed"))
    assert labels.not_autosomal(labels.pack(labels_of(source), 4, 10)) == 2


def test_people_who_are_indexed_by_their_site_too_are_no_markers():
    index = pd.MultiIndex.from_arrays([DATA.samples, list("aabb")], names=["eid", "site"])
    frame = pd.DataFrame(DATA.calls, index, [f"AX-{number}" for number in range(10)])
    with pytest.raises(Refused, match="may hold samples"):
        open_source(frame)
    assert np.array_equal(codes(open_source(frame.rename_axis(["iid", "site"]))), DATA.calls)


def test_markers_that_are_indexed_by_chromosome_and_site_are_no_people():
    index = pd.MultiIndex.from_arrays([["2L"] * 10, range(1, 11)], names=["chrom", "site"])
    assert np.array_equal(codes(open_source(pd.DataFrame(DATA.calls.T, index, DATA.samples))), DATA.calls)


def test_coordinates_that_hold_no_ids_are_not_taken_for_them():
    along = {
        "patient": DATA.samples,
        "variant": ("patient", list("ddoo")),
        "Sample_ID": ("patient", range(4)),
        "pos": ("probe", [str(marker.position) for marker in DATA.markers]),
        "gene": ("probe", list("bbdefhijkl")),
    }
    found = open_source(xr.DataArray(DATA.calls, along, ("patient", "probe"))).labels
    assert (found.samples, {marker.name for marker in found.markers}) == (DATA.samples, {"."})


def test_alleles_are_compared_with_a_file_that_has_no_names_and_may_be_unknown(tmp_path):
    unnamed = replace(DATA, markers=[marker._replace(name=".") for marker in DATA.markers])
    places = {"pos": ("variant", [marker.position for marker in DATA.markers])}
    frame = array(("a1", "a0")).assign_coords(places)
    frame = frame.assign_coords(a0=("variant", [None, *frame["a0"].values[1:]]))
    assert open_inputs(write(unnamed, tmp_path / "a.vcf"), frame)[1].markers == 10


def test_ids_that_are_all_dots_do_not_hide_the_markers_names():
    along = {"variant": [f"m{number}" for number in range(10)], "variant_id": ("variant", ["."] * 10)}
    a = xr.DataArray(DATA.calls, along, ("sample", "variant"))
    assert np.array_equal(codes(open_inputs(a, a[:, ::-1])[1]), DATA.calls)


def test_a_data_arrays_ids_may_be_spelt_as_plink_spells_them():
    ids = {"IID": ("sample", DATA.samples), "FID": ("sample", list("wxyz"))}
    found = open_source(xr.DataArray(DATA.calls, ids, ("sample", "variant"))).labels
    assert (found.samples, found.families) == (DATA.samples, list("wxyz"))


def test_a_dosage_on_x_without_a_call_is_not_guessed_at(tmp_path):
    records = [(marker, "DS", list("0121")) for marker in on(*[1] * 9, "X").markers]
    (path := tmp_path / "a.vcf").write_text(vcf_text(DATA.samples, records))
    assert open_source(path, autosomes_if_known=True).markers == 9
    with pytest.raises(Refused, match=r"rs9.* has DS without GT"):
        open_source(path)


def test_the_columns_of_other_libraries_tables_are_paired_by_their_names():
    class Table(np.ndarray):
        columns: list[str]

    a, b = DATA.calls.view(Table), DATA.calls[:, ::-1].view(Table)
    a.columns = [marker.name for marker in DATA.markers]
    b.columns = a.columns[::-1]
    assert np.array_equal(codes(open_inputs(a, b)[1]), DATA.calls)
    a.columns = [f"f{number}" for number in range(10)]
    assert open_source(a).labels.markers is None
    a.columns[0] = "SEX"
    with pytest.raises(Refused, match="SEX, which are not markers"):
        open_source(a)


def test_markers_that_were_added_after_a_zarr_folder_was_consolidated_are_read(tmp_path):
    zarr.consolidate_metadata(before := write(DATA.take(columns=slice(6)), tmp_path / "before.vcz"))
    (before / ".zmetadata").rename(write(DATA, tmp_path / "a.vcz") / ".zmetadata")
    assert open_source(tmp_path / "a.vcz").markers == 10


def test_plink2s_plain_matrix_keeps_its_sample_ids(tmp_path):
    (tmp_path / "x.grm").touch()
    with pytest.raises(Refused, match="is another matrix"):
        grm.check_prefix(grm.files(tmp_path / "x", sparse=False), "digest", "gcta", "")
