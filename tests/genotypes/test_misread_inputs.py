"""Inputs that were once misread in silence, or that ended in a raw error."""

import os
from pathlib import Path

import bed_reader
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import kinmul
from kinmul.client.export.destinations import check_text
from kinmul.client.results import grm
from kinmul.client.verify import grm_verification
from kinmul.client.verify.sampling import Sample
from kinmul.data.cohorts.patterns import in_pattern_order
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import frames
from kinmul.data.labels import Marker, is_autosome
from kinmul.errors import Refused
from tests.genotypes.opening import open_inputs
from tests.genotypes.writers import Study, codes, study, vcf_text, write

DATA = study(4, 6)
NAMES = [marker.name for marker in DATA.markers]


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("second", ["link/../a.bed", "l*/../a.bed", "link/../a.be*"])
def test_a_path_back_out_of_a_linked_folder_is_another_file(second):
    Path("far/sub").mkdir(parents=True)
    Path("link").symlink_to("far/sub")
    other = study(4, 6, seed=1)
    write(DATA, Path("a.bed"))
    write(other, Path("far/a.bed"))
    sides = open_inputs(Path(second).name, second)
    assert [codes(side).tolist() for side in sides] == [DATA.calls.tolist(), other.calls.tolist()]
    assert len(open_inputs("a.bed", "far/../a.bed")) == 1


def by_marker(**levels):
    index = pd.MultiIndex.from_arrays(list(levels.values()), names=list(levels))
    return pd.DataFrame(DATA.calls.T, index, DATA.samples)


@pytest.mark.parametrize("wrap", [pd.DataFrame, xr.DataArray])
def test_rows_with_marker_names_in_any_level_are_not_samples(wrap):
    alleles, places = list("ACGTAC"), [f"1:{position}" for position in range(6)]
    for frame in (
        by_marker(ID=NAMES, ALT=alleles),
        by_marker(CHROM=[1] * 6, ID=NAMES),
        by_marker(allele=alleles, where=places),
        pd.DataFrame(DATA.calls.T, [f"{name}:A:G" for name in NAMES], DATA.samples),
    ):
        with pytest.raises(Refused, match="named like markers"):
            open_source(wrap(frame))
        assert np.array_equal(codes(open_source(wrap(frame.T))), DATA.calls)
    for frame in (by_marker(SNP=NAMES, allele=alleles), by_marker(ALT=alleles, CHROM=[1] * 6, POS=range(6))):
        for each in (frame, frame.T):
            assert open_source(wrap(each)).labels.samples == DATA.samples


def test_rows_with_the_coordinates_of_markers_are_not_samples():
    array = xr.DataArray(DATA.calls.T, dims=("x", "y"), coords={"y": DATA.samples})
    placed = array.assign_coords(chrom=("x", ["1"] * 6), pos=("x", range(100, 106)))
    assert np.array_equal(codes(open_source(placed)), DATA.calls)
    with pytest.raises(Refused, match="named like markers"):
        open_source(array.assign_coords(ID=("x", NAMES)))
    assert open_source(array.T.assign_coords(position=("y", range(4)))).labels.samples == DATA.samples


@pytest.mark.parametrize("suffix", [".bed", ".pgen", ".vcf"])
@pytest.mark.parametrize("space", ["\u00a0", "\u3000"])
def test_only_ascii_spaces_divide_the_fields_of_a_line(suffix, space):
    samples = [f"P{space}{row}" for row in range(4)]
    markers = [marker._replace(name=f"m{space}{marker.name}") for marker in DATA.markers]
    path = write(Study(DATA.calls, samples, markers), Path("a" + suffix))
    Path("keep").write_text(f"{samples[1]}\nf{samples[2]} {samples[2]}\n", "utf-8")
    Path("extract").write_text("".join(f"{marker.name}\n" for marker in markers[1:]), "utf-8")
    labels = open_source(path, keep="keep", extract="extract").labels
    assert (labels.samples, labels.markers) == (samples[1:3], markers[1:])


def two_markers(first, second):
    return write(Study(DATA.calls[:, :2], DATA.samples, [first, second]), Path("a.bed"))


@pytest.mark.parametrize("name", ["rs1", "."])
@pytest.mark.parametrize("copy", ["1 G A", "1 T C", "1 C T", "1 a g", "chr1 A G"])
def test_a_copy_of_a_marker_is_refused_however_it_is_written(name, copy):
    chromosome, *alleles = copy.split()
    path = two_markers(Marker(name, "1", 5, "A", "G"), Marker(name, chromosome, 5, *alleles))
    with pytest.raises(Refused, match="count twice"):
        open_source(path)


@pytest.mark.parametrize("name", ["rs1", "."])
@pytest.mark.parametrize("alleles", ["A AT AT A", "C A G A", "A C T C", "AT A AA A"])
def test_two_variants_at_one_position_are_no_copy(name, alleles):
    first, second = (Marker(name, "1", 5, *alleles.split()[at : at + 2]) for at in (0, 2))
    assert open_source(two_markers(first, second)).markers == 2


def test_a_file_name_that_is_not_utf8_is_refused():
    odd, path = os.fsdecode(b"caf\xe9"), write(DATA, Path("a.vcf"))
    Path(odd).write_text("s1\n")
    with pytest.raises(Refused, match="not UTF-8"):
        open_source(path, keep=odd)
    np.save(f"{odd}.npy", DATA.calls)
    Path(f"{odd}s").mkdir()
    for each in (path.rename(f"{odd}.vcf"), f"{odd}.npy"):
        with pytest.raises(Refused, match="not UTF-8"):
            open_source(each)
    assert open_source(write(DATA, path).rename(f"{odd}s/a.vcf")).files == ("a.vcf",)


@pytest.mark.parametrize("prefix", [".", "..", "/"])
def test_a_folder_is_no_prefix(prefix):
    with pytest.raises(Refused, match="is a folder"):
        grm.files(Path(prefix), sparse=False)


@pytest.mark.parametrize(
    "url", ["http://localhost:port", "http://localhost:99999", "http://[::1", "http://:1"]
)
def test_a_malformed_address_is_refused(url):
    with pytest.raises(Refused, match="KINMUL_URL"):
        kinmul.connect(url, "token")


def test_a_timeout_that_is_not_a_number_is_refused(monkeypatch):
    monkeypatch.setenv("KINMUL_TIMEOUT", "nan")
    with pytest.raises(Refused, match="KINMUL_TIMEOUT"):
        kinmul.connect("http://[::1]:1", "token")


def test_ids_in_a_list_may_be_integers_or_bytes_and_nothing_else():
    frame = pd.DataFrame(DATA.calls, [11, 12, 13, 14], NAMES)
    assert open_source(frame, keep=["11", np.int64(12), b"14"]).labels.samples == ["11", "12", "14"]
    for wrong in ([["0", "11"]], ["11", ("0", "12")], ["11", 12.0], [True], frame, 11, b"list"):
        with pytest.raises(Refused, match="list of IDs"):
            open_source(frame, keep=wrong)


def test_an_object_that_has_a_shape_and_no_rows_is_refused():
    with pytest.raises(Refused, match="cannot be sliced"):
        open_source(bed_reader.open_bed(write(DATA, Path("a.bed"))))


def test_a_matrix_with_its_notes_needs_its_numbers_of_markers():
    np.zeros(10, "<f4").tofile("a.grm.bin")
    with pytest.raises(Refused, match=r"a\.grm\.N\.bin"):
        grm_verification.compare(
            Path("a.grm.bin"), {"method": "gcta"}, open_source(DATA.calls), None, Sample(), None, None
        )


def test_a_dosage_that_is_declared_an_integer_may_be_missing():
    text = vcf_text(DATA.samples, [(DATA.markers[0], "DS", ["0", ".", "1", "2"])])
    Path("a.vcf").write_text(text.replace("Type=Float", "Type=Integer"))
    assert codes(open_source("a.vcf", missing="pairwise")).ravel().tolist() == [0, 3, 1, 2]


def test_labels_that_are_bytes_are_read_as_text():
    samples, names = ([each.encode() for each in labels] for labels in (DATA.samples, NAMES))
    for index in (samples, pd.MultiIndex.from_arrays([samples, samples])):
        labels = open_source(pd.DataFrame(DATA.calls, index, names)).labels
        assert (labels.samples, [marker.name for marker in labels.markers]) == (DATA.samples, NAMES)
    with pytest.raises(Refused, match="not UTF-8"):
        open_source(pd.DataFrame(DATA.calls, [b"\xff", *samples[1:]]))


def test_arrays_in_the_order_of_a_shell_and_not_of_their_numbers_are_refused():
    def files(*numbers):
        return [f"chr{number}.npy" for number in numbers]

    for expanded in (files(1, 10, 2), files(10, 1, 2)):  # it depends on the locale
        with pytest.raises(Refused, match="in quotes"):
            in_pattern_order(expanded)
    for meant in (files(1, 2, 10), files(1, 2, "X"), files(2, 1), files(10, 2, 1), files("01", "02", 10)):
        assert in_pattern_order(meant) == meant


def test_the_accessions_of_x_y_and_mt_are_not_autosomes():
    assert not any(map(is_autosome, ["NC_000023.11", "NC_000024.9", "NC_012920.1", "CM000685.2"]))
    assert all(map(is_autosome, ["NC_000022.11", "NC_000001.10"]))


def test_a_link_to_an_open_file_is_not_replaced():
    with Path("redirected").open("w") as file:
        Path("stream").symlink_to(f"/dev/fd/{file.fileno()}")
        Path("further").symlink_to("stream")
        for name in ("stream", "further"):
            with pytest.raises(Refused, match="open stream"):
                check_text(Path(name))
    Path("plain").symlink_to("redirected")
    check_text(Path("plain"))


@pytest.mark.parametrize(
    "spelling", [("CHROM", "POS", "rsid"), ("chr", "bp", "ID"), ("variant_chrom", "BP", "marker")]
)
def test_a_data_arrays_markers_are_labelled_however_their_coordinates_are_spelt(spelling):
    values = ["1", "X", "2"], [10, 20, 30], ["rs1", "rs2", "rs3"]
    coordinates = {name: ("dim_1", each) for name, each in zip(spelling, values, strict=True)}
    markers = frames.read(
        xr.DataArray(np.zeros((4, 3), np.int8), coordinates, ("dim_0", "dim_1"))
    ).labels.markers
    assert [(each.chromosome, each.position, each.name) for each in markers] == list(
        zip(*values, strict=True)
    )


@pytest.mark.parametrize("index", [None, [5, 6, 7, 8, 9, 10]])
@pytest.mark.parametrize("called", ["rsid", "marker", "snp_id", "ID", "probeset"])
def test_data_arrays_markers_are_paired_by_their_names_whatever_the_coordinate_is_called(called, index):
    calls, order = np.arange(24).reshape(4, 6) % 5 % 3, [3, 0, 5, 1, 2, 4]
    names = np.array([f"AX-{11086525 + n}" for n in range(6)])
    others = {"allele": ("variant", list("ACGTAC")), "gene": ("variant", list("xxxyyz"))}
    others |= {"variant": index} if index else {}
    a, b = (
        xr.DataArray(calls[:, each], {called: ("variant", names[each]), **others}, ("sample", "variant"))
        for each in (slice(None), order)
    )
    left, right = open_inputs(a, b)
    assert [marker.name for marker in left.labels.markers] == list(names)
    assert np.array_equal(codes(left), codes(right))


@pytest.mark.parametrize("called", ["rsid", "marker", "snp_id"])
def test_a_coordinate_with_the_markers_names_tells_which_way_round_a_data_array_is(called):
    array = xr.DataArray(
        np.zeros((3, 2), np.int8), {called: ("dim_0", ["AX-1", "AX-2", "AX-3"])}, ("dim_0", "dim_1")
    )
    assert frames.read(array).transposed


def test_samples_can_be_kept_by_a_data_arrays_coordinate():
    array = xr.DataArray(np.eye(3, dtype=np.int8), {"sample": ["a", "b", "c"]}, ("sample", "variant"))
    assert open_source(array, keep=array["sample"][1:]).labels.samples == ["b", "c"]


def test_a_missing_label_in_a_data_frame_is_no_raw_error():
    for index in (pd.array([0, pd.NA], "Int64"), pd.array([pd.NA, "b"], "string")):
        assert len(frames.read(pd.DataFrame(np.zeros((2, 2), np.int8), index)).labels.samples) == 2


@pytest.mark.parametrize("name", ["chr1_{}_A_G_b38", "GSA-rs{}"])
def test_rows_that_are_named_as_gtex_or_an_array_names_markers_are_refused(name):
    with pytest.raises(Refused, match="named like markers"):
        frames.read(pd.DataFrame(np.zeros((3, 2), np.int8), [name.format(n) for n in range(3)], ["a", "b"]))
