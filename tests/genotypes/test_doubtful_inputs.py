"""Inputs that could be taken in two ways are read rightly, or refused."""

from dataclasses import replace
from itertools import product
from pathlib import Path
from types import SimpleNamespace

import cyvcf2
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
import zstandard

from kinmul.client.cohorts import deriving
from kinmul.client.export import kin0
from kinmul.coordinator.cohorts import labels
from kinmul.data.cohorts.alignment import align_markers
from kinmul.data.cohorts.sources import open_source
from kinmul.data.labels import Marker, SourceLabels
from kinmul.errors import Refused
from kinmul.protocol import models
from tests.genotypes.opening import match, open_inputs
from tests.genotypes.writers import codes, study, vcf_text, write

DATA = study(6, 10)
NAMES = [marker.name for marker in DATA.markers]


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def stored(**alleles):
    """The client's view of a cohort that was uploaded over HTTP with one allele for all markers."""
    lists = models.Markers(names=NAMES, **{field: [allele] * 10 for field, allele in alleles.items()})
    return replace(open_source(DATA.calls), labels=SourceLabels(markers=deriving._markers(lists, 10)))


@pytest.mark.parametrize("field", ["counted", "other"])
def test_one_list_of_alleles_is_used_without_the_other(field):
    match(stored(**{field: "A"}), stored(**{field: "A"}), align=False)
    for align in (False, True):
        with pytest.raises(Refused):
            match(stored(**{field: "A"}), stored(**{field: "G"}), align=align)
    whole = stored(**{"counted": "A", "other": "A", field: "G"})
    assert np.array_equal(codes(match(whole, stored(**{field: "A"}), align=True)[1]), 2 - DATA.calls)


def test_the_service_compares_counted_alleles_with_other_alleles():
    a, b = (models.Labels(markers=models.Markers(**{field: ["A"]})) for field in ("counted", "other"))
    assert labels.differences(labels.pack(a, 1, 1), labels.pack(b, 1, 1))


def test_only_a_snp_is_taken_for_one_on_the_other_strand():
    pairs = product([".", "A", "T", "G", "C", "AT", "TA", "GC", "*"], repeat=2)
    markers = [[Marker("rs1", "1", 5, *pair)] for pair in pairs if pair[0] != pair[1]]
    assert not align_markers([Marker("rs1", "1", 5, "T", "TA")], [Marker("rs1", "1", 5, ".", "A")]).swapped
    for a, b in product(markers, repeat=2):
        assert align_markers(a, b).swapped == align_markers(b, a).swapped, (a, b)


@pytest.mark.parametrize("indel", [("A", "AT"), ("AT", "A")])
def test_a_site_that_counts_its_only_allele_is_not_taken_for_an_indel(indel):
    site, whole, snp = (
        [Marker("rs1", "1", 5, indel[0], other)] for other in ("0", indel[1], "G" * len(indel[0]))
    )
    for a, b in (site, whole), (whole, site):
        assert align_markers(a, b).dropped(0) == {"dropped_ambiguous": 1}
    assert align_markers(site, snp).a_columns == align_markers(whole, whole).a_columns == [0]


def kept(lines, *inputs):
    Path("list").write_text(lines)
    return [side.labels.samples for side in open_inputs(*inputs, keep="list")]


def test_a_line_for_a_family_keeps_no_stranger_from_a_cohort_without_families():
    bed, vcf = write(DATA, Path("a.bed")), write(DATA, Path("b.vcf"))
    assert kept("fs1 s1\n0 s2\ns3\n", bed, vcf) == [["s1", "s3"], ["s2", "s3"]]
    assert kept("fs1 s1\n0 s2\n", vcf) == [["s2"]]
    assert kept("fs1 s1\nfs2 s2\n", bed, vcf) == [["s1", "s2"]] * 2
    for inputs in ((bed, vcf), (vcf, bed)):
        with pytest.raises(Refused, match="write 0"):
            kept("fs1 s1\nleeds s2\n", *inputs)
    with pytest.raises(Refused, match="write 0"):
        kept("smith s1\njones s1\n", vcf)


@pytest.mark.parametrize("line", ["0\tp1 mother", "0 p1 mother", "p1 mother"])
def test_an_id_with_a_space_is_not_cut_for_the_other_cohort(line):
    def frame(*samples):
        return pd.DataFrame(DATA.calls[: len(samples)], list(samples), NAMES)

    mothers, children = frame("p1 mother", "x"), frame("p1", "mother", "y")
    assert kept(f"{line}\ny\n", mothers, frame("y", "z")) == [["p1 mother"], ["y"]]
    for inputs in [(mothers, children), (children, mothers), *[(children,)] * ("\t" in line)]:
        with pytest.raises(Refused, match="could mean"):
            kept(f"{line}\ny\n", *inputs)


def test_columns_that_show_a_reordering_are_not_paired_by_position():
    frame = pd.DataFrame(DATA.calls)
    for inputs in ((frame, frame.iloc[:, ::-1]), (frame.iloc[:, ::-1], frame)):
        with pytest.raises(Refused, match="another order"):
            open_inputs(*inputs)


PROBES = [f"AX-{number}" for number in range(10)]


@pytest.mark.parametrize(("axis", "columns"), [("SID", NAMES), ("SID", PROBES), ("site", NAMES)])
def test_people_are_not_taken_for_markers_by_the_name_of_their_axis(axis, columns):
    frame = pd.DataFrame(DATA.calls, pd.Index(DATA.samples, name=axis), columns)
    with pytest.raises(Refused, match="name its axes"):
        open_source(frame)
    if columns is NAMES:
        with pytest.raises(Refused, match="name its axes"):
            open_source(frame.T)


@pytest.mark.parametrize(
    "labelled",
    [
        xr.DataArray(
            DATA.calls.T, {"variant_id": ("x", PROBES), "sample_id": ("y", DATA.samples)}, ("x", "y")
        ),
        xr.DataArray(DATA.calls.T, {"iid": ("y", DATA.samples)}, ("x", "y")),
        pd.DataFrame(
            DATA.calls.T, PROBES, pd.MultiIndex.from_product([DATA.samples, ["f"]], names=["IID", "FID"])
        ),
        pd.DataFrame(DATA.calls.T, PROBES, pd.Index(DATA.samples, name="#IID")),
        pd.DataFrame(DATA.calls.T, pd.Index(NAMES, name="sid"), DATA.samples),
        pd.DataFrame(DATA.calls.T, pd.Index(PROBES, name="sid"), pd.Index(DATA.samples, name="iid")),
    ],
)
def test_coordinates_and_levels_say_which_axis_has_the_samples(labelled):
    source = open_source(labelled)
    assert np.array_equal(codes(source), DATA.calls) and source.labels.samples == DATA.samples


def one_record(fields, entry, path="a.vcf", header=""):
    text = vcf_text(["a", "b"], [(DATA.markers[0], fields, [entry, "1"])]).replace(
        "#CHROM", header + "#CHROM"
    )
    Path("a.vcf").write_text(text)
    if path != "a.vcf":
        writer = cyvcf2.Writer(path, reader := cyvcf2.VCF("a.vcf"), mode="wb")
        writer.write_record(next(reader))
        writer.close()
    return path


@pytest.mark.parametrize("header", ["", '##FORMAT=<ID=HDS,Number=2,Type=Float,Description="">\n'])
def test_fractional_haploid_dosages_need_hard_calls(header):
    assert codes(open_source(one_record("GT:HDS", "0|1:0,1", header=header))).tolist() == [[1], [2]]
    with pytest.raises(Refused, match="fractional"):
        open_source(one_record("GT:HDS", "0|1:0.4,0.6", header=header))
    assert codes(open_source("a.vcf", hard_calls=True)).tolist() == [[1], [2]]


@pytest.mark.parametrize("path", ["a.vcf", "a.bcf"])
def test_a_heterozygous_call_of_unknown_phase_is_no_fraction(path):
    header = '##FORMAT=<ID=HDS,Number=.,Type=Float,Description="">\n'
    assert codes(open_source(one_record("GT:DS:HDS", "0/1:1:0.5,0.5", path, header))).tolist() == [[1], [2]]
    with pytest.raises(Refused, match="fractional"):
        open_source(one_record("GT:DS:HDS", "0/0:1:0.5,0.5", path, header))


def test_nor_is_it_one_in_zarr():
    halves = np.repeat(DATA.calls.T[..., None] / 2, 2, axis=2)
    zarr.open_group(write(DATA, Path("a.vcz"))).create_array("call_HDS", data=halves)
    assert np.array_equal(codes(open_source("a.vcz")), DATA.calls)


def test_fractional_haploid_dosages_in_zarr_need_hard_calls():
    zarr.open_group(write(DATA, Path("a.vcz"))).create_array("call_HDS", data=np.full((10, 6, 2), 0.4))
    with pytest.raises(Refused, match="fractional"):
        open_source("a.vcz")
    assert np.array_equal(codes(open_source("a.vcz", hard_calls=True)), DATA.calls)


def test_a_file_without_markers_is_refused_among_others_too():
    write(DATA, Path("chr1.vcf"))
    Path("chr2.vcf").write_text(vcf_text(DATA.samples, []))
    np.save("chr1.npy", DATA.calls)
    np.save("chr2.npy", DATA.calls[:, :0])
    for pattern in ("chr*.vcf", "chr*.npy"):
        with pytest.raises(Refused, match=r"chr2.* has no markers"):
            open_source(pattern)


def test_an_unrelated_set_is_not_written_if_an_id_in_it_also_means_a_relative():
    pairs = SimpleNamespace(shape=(3, 3), ids=[SourceLabels(["a", "b", "b"])])
    assert kin0.save_samples(pairs, [1, 2], Path("both")) == 2
    with pytest.raises(Refused, match="'b'"):
        kin0.save_samples(pairs, [0, 1], Path("one"))
    assert not Path("one").exists()


@pytest.mark.parametrize(
    ("fields", "entry", "path"),
    [
        ("DS", "0,9", "a.vcf"),
        ("DS", "0,9", "a.bcf"),
        ("GT:DS", "0/1:0,9", "a.vcf"),
        ("DS", "", "a.vcf"),
        ("GT", "0/65537", "a.vcf"),
        ("GT", "0/65535", "a.bcf"),
        ("GT", "0/4294967297", "a.vcf"),
    ],
)
def test_a_value_that_the_parser_would_cut_is_refused(fields, entry, path):
    with pytest.raises(Refused, match=r"decimal comma|does not list|is damaged"):
        open_source(one_record(fields, entry, path), missing="pairwise")


def test_long_numbers_and_empty_values_in_other_fields_do_no_harm():
    header = '##FORMAT=<ID=PID,Number=1,Type=String,Description="">\n'
    for entry in ("0/1:0|1234567", "0/1:"):
        assert codes(open_source(one_record("GT:PID", entry, header=header))).tolist() == [[1], [2]]


def test_a_pvar_and_a_compressed_one_must_agree():
    pvar = write(DATA, Path("a.pgen")).with_suffix(".pvar")
    Path("a.pvar.zst").write_bytes(zstandard.compress(b"##source=plink2\n" + pvar.read_bytes()))
    assert open_source("a.pgen").labels.markers == DATA.markers
    write(DATA.relabel(3, counted="C"), Path("a.pgen"))
    with pytest.raises(Refused, match="out of date"):
        open_source("a.pgen")


def test_rows_with_a_level_of_markers_are_markers():
    index = pd.MultiIndex.from_tuples([(f"rs{i}", "ACGTAC"[i]) for i in range(6)], names=["snp", "allele"])
    frame = pd.DataFrame(np.ones((6, 4), int), index, list("abcd"))
    [source] = open_inputs(frame)
    assert source.labels.samples == list("abcd")


def with_position(suffix, position):
    """Writes a cohort whose third marker has this text for its position."""
    path = write(DATA, Path(f"a{suffix}"))
    text = path.with_suffix(".pvar") if suffix == ".pgen" else path
    text.write_text(text.read_text().replace("\t102\t", f"\t{position}\t"))
    return path


@pytest.mark.parametrize("form", ["headed", "as a .bim", "without centimorgans", "compressed"])
def test_a_pvar_position_that_would_be_read_in_part_is_refused(form):
    """N241."""
    for position in ("100000", "100000.0", "1e+05"):
        path = with_position(".pgen", position)
        pvar = path.with_suffix(".pvar")
        rows = [line.split() for line in pvar.read_text().splitlines()[1:]]
        if form == "compressed":
            Path("a.pvar.zst").write_bytes(zstandard.compress(pvar.read_bytes()))
            pvar.unlink()
        elif form != "headed":
            gap = " 0.5 " if form == "as a .bim" else " "
            pvar.write_text("".join(f"{c} {name}{gap}{at} {alt} {ref}\n" for c, at, name, ref, alt in rows))
        if "e" in position:
            with pytest.raises(Refused, match=r"a.pvar.*: line [34] has the position '1e\+05'"):
                open_source(path)
        else:
            assert open_source(path).labels.markers == DATA.relabel(2, position=100_000).markers


def test_a_vcf_position_is_read_whole_or_refused():
    """N241."""
    assert open_source(with_position(".vcf", 2**32 + 7)).labels.markers[2].position == 2**32 + 7
    with pytest.raises(Refused, match="line 10 is damaged"):
        open_source(with_position(".vcf", ""))


@pytest.mark.parametrize(("main", "labels"), [("a.bed", "a.bim"), ("a.pgen", "a.pvar")])
def test_a_quoted_x_is_not_taken_for_an_autosome(main, labels):
    """N235."""
    write(DATA.relabel(9, chromosome="X"), Path(main))
    assert open_source(main, autosomes=True).markers == 9
    Path(labels).write_text(Path(labels).read_text().replace("\nX\t", '\n"X"\t'))
    with pytest.raises(Refused, match='the chromosome "X" in quotes'):
        open_source(main, autosomes=True)


@pytest.mark.parametrize("name", ["call_genotype_mask", "call_DS", "variant_id"])
def test_a_zarr_array_that_has_lost_its_metadata_is_not_passed_over(name):
    """N236."""
    group = zarr.open_group(write(DATA, Path("a.vcz")), mode="a", use_consolidated=False)
    if name not in group:
        group.create_array(name, data=np.ones(group["call_genotype"].shape, "i1"))
    for metadata in (".zarray", "zarr.json"):
        Path("a.vcz", name, metadata).unlink(missing_ok=True)
    with pytest.raises(Refused, match=f"{name}: has lost its metadata"):
        open_source("a.vcz")


@pytest.mark.parametrize(("kind", "dosage"), [("Float", ",."), ("Integer", "-"), ("Integer", "+")])
def test_a_dosage_without_a_digit_is_not_read_as_zero(kind, dosage):
    """N238."""
    text = vcf_text(DATA.samples, [(DATA.markers[0], "DS", [*"01210", dosage])])
    Path("a.vcf").write_text(text.replace("Float", kind))
    with pytest.raises(Refused, match="line 6 is damaged"):
        open_source("a.vcf")
