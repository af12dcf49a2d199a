"""The files of --read-freq, --weights and --partition."""

import gzip
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
import xarray

from kinmul.client.marker_files import MarkerOptions
from kinmul.data.cohorts.merging import merged
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import read_source
from kinmul.errors import Refused
from tests.genotypes.opening import open_inputs
from tests.genotypes.writers import study, variant_sites, write

DATA = study(5, 3)  # its markers count A over G, C over T, and G over A
HEADING = "#CHROM\tID\tREF\tALT\tALT_FREQS\tOBS_CT\n"
AFREQ = HEADING + "1\trs0\tG\tA\t0.25\t8\n2\trs1\tc\tt\t0.25\t8\n3\trs2\tA\t.\t0\t8\n"


@pytest.fixture
def match(tmp_path):
    def match(option, given, data=DATA, **more):
        if isinstance(given, str | bytes):
            (tmp_path / "list").write_bytes(given.encode() if isinstance(given, str) else given)
            given = tmp_path / "list"
        source = read_source(write(data, tmp_path / "a.bed"), Reading(allow_duplicate_markers=True))
        return MarkerOptions(**{option: given}, **more).match([source])

    return match


@pytest.mark.parametrize("name", ["w" * 201, "a\tb"], ids=["long", "tab"])
def test_a_name_that_the_provenance_cannot_hold_is_refused(tmp_path, name):
    """N2692."""
    (tmp_path / name).write_text("rs0 1\n")
    with pytest.raises(Refused, match="rename it"):
        MarkerOptions(weights=tmp_path / name)


def test_frequencies_become_those_of_the_counted_allele(match):
    unused = "9\t.\tA\tC,G\t0.1,0.2\t8\n9\t.\tA\tC\tnan\t0\n"
    assert match("read_freq", AFREQ + unused).lists.frequencies.tolist() == [0.25, 0.75, 0]


@pytest.mark.parametrize(
    "given",
    [
        "rs2 0\nrs0\t1.5\n\nrs1  2e-3\nrs9 NA\n",
        "\ufeffID\tweight\r\nrs0\t1.5\r\nrs1\t.002\r\nrs2\t-0",
        '"rs0" 1.5\n"rs1" 0.002\n"rs2" 0\n',
        gzip.compress(b"rs0 1.5\nrs1 0.002\nrs2 0\n", mtime=0),
        {"rs1": 0.002, "rs0": 1.5, "rs2": 0},
        pd.Series([0, 0.002, 1.5], ["rs2", "rs1", "rs0"]),
        [1.5, 0.002, 0],
        pd.Series([1.5, 0.002, 0]),
        pd.Series([1.5, 0.002, 0], [0, 4, 7]),
        xarray.DataArray([1.5, 0.002, 0], dims="variants"),
        xarray.DataArray([0, 0.002, 1.5], {"variant_id": ("variants", ["rs2", "rs1", "rs0"])}, "variants"),
    ],
)
def test_weights_are_the_same_in_every_form(match, given):
    assert match("weights", given).lists.digests() == match("weights", [1.5, 0.002, 0.0]).lists.digests()


def test_groups_are_named_in_the_markers_order(match):
    found = match("partition", "rs2 b\nrs1 a\nrs0 b\nrs9 unused\n", loco=True)
    assert (found.names, found.lists.groups.tolist()) == (["notb", "nota"], [0, 1, 0])
    assert match("by_chr", True, DATA.relabel(0, chromosome="chr7")).names == ["chr7", "chr2", "chr3"]


@pytest.mark.parametrize(
    ("option", "given", "why"),
    [
        ("weights", "rs0 1\nrs2 1\n", "lacks 1 of the 3 markers of .*'rs1'"),
        ("weights", "rs0 1\nrs1 1\nrs2 1\nrs0 1\n", "'rs0' twice, in lines 1 and 4"),
        ("weights", "rs0 1\nrs1 -1\nrs2 1\n", "line 2 has '-1'"),
        ("weights", "rs0 1\nrs1 1\nrs2 inf\n", "line 3 has 'inf'"),
        ("weights", "rs0 0,5\nrs1 1\nrs2 1\n", "line 1 has '0,5'"),
        ("weights", "rs0 1_0\nrs1 1\nrs2 1\n", "line 1 has '1_0'"),
        ("weights", "rs0 100 1\n", "line 1 is 'rs0 100 1'"),
        ("weights", "rs0,1\n", "between tabs or spaces"),
        ("weights", [1, 1], "has 2 values, and 3 markers"),
        ("weights", pd.Series([1, 1, 1], [2, 0, 1]), "IDs or row numbers"),
        ("weights", [], "has 0 values, and 3 markers"),
        ("read_freq", "rs0 0.5\n", "lacks the headings"),
        ("read_freq", AFREQ.replace("0.25", "nan"), "line 2 has 'nan'.*so do 1 more"),
        ("read_freq", AFREQ.replace("0.25", "25"), "line 2 has '25'"),
        ("read_freq", AFREQ.replace("G\tA", "C\tT"), "line 2 has the alleles C and T"),
        ("read_freq", AFREQ[:-4], "line 4 is"),
        ("partition", "rs0 a\nrs1 ../b\nrs2 a\n", "line 2 has '../b'"),
        ("partition", "rs0 a\nrs1 NA\nrs2 a\n", "line 2 has 'NA'"),
        ("partition", "rs0 a\nrs1 A\nrs2 a\n", "would share their files"),
    ],
)
def test_a_fault_is_refused_with_its_line(match, option, given, why):
    with pytest.raises(Refused, match=why):
        match(option, given)


@pytest.mark.parametrize(("name", "why"), [("rs0", "2 markers with the ID 'rs0'"), (".", "without an ID")])
def test_markers_need_ids_of_their_own(match, name, why):
    with pytest.raises(Refused, match=why):
        match("weights", "rs0 1\nrs2 1\n. 1\n", DATA.relabel(1, name=name))


def test_row_numbers_do_not_pass_for_the_ids_of_numbered_markers(match):
    """N2809."""
    data = replace(DATA, markers=[m._replace(name=str(at)) for at, m in enumerate(DATA.markers, 1)])
    column = pd.Series([1.0, 2, 3, 4])
    for given, why in (
        (column, "has 4 values"),
        (column[::-1], "row numbers"),
        (column[[0, 2, 3]], "row numbers"),
    ):
        with pytest.raises(Refused, match=why):
            match("weights", given, data)
    by_id = pd.Series([3.0, 1, 2, 9], [3, 1, 2, 4])
    for given in column[:3], by_id, pd.Series([9.0, 1, 2, 3]).rename_axis("ID"):
        assert match("weights", given, data).lists.weights.tolist() == [1, 2, 3]


def test_an_array_goes_to_its_own_markers_or_is_refused(tmp_path):
    """N2808."""
    data, weights = study(21, 300), MarkerOptions(weights=np.arange(300.0))
    her = write(variant_sites(data.take([0])), tmp_path / "her.vcf")
    panel = write(data.take(slice(1, None)), tmp_path / "panel.bed")
    sides = open_inputs(her, panel, align=True, absent="ref,missing")
    both = merged(*sides, Reading())
    for sources in sides, [both]:
        assert sources[0].labels.markers == data.markers
        assert weights.match(sources).lists.weights.tolist() == list(range(300))
    backwards = write(data.take([0], slice(None, None, -1)), tmp_path / "backwards.bed")
    filled_last = both.take(np.argsort(data.calls[0] == 0, kind="stable").tolist())  # as 0.3.0 merged them
    for sources in open_inputs(panel, backwards, align=True), [filled_last]:
        with pytest.raises(Refused, match="another order"):
            weights.match(sources)


def test_all_spellings_and_parts_of_a_chromosome_are_one_group(match):
    """N2810."""
    data = study(5, 6)
    spelt = zip(data.markers, ["Chr1A", "1a", "PAR1", "chrX", "PAR2", "2"], strict=True)
    found = match("loco", True, replace(data, markers=[m._replace(chromosome=each) for m, each in spelt]))
    assert (found.names, found.lists.groups.tolist()) == (["notChr1A", "notX", "not2"], [0, 0, 1, 1, 1, 2])


def test_plink2s_own_frequencies_are_read(match):
    """N2814."""
    calls = DATA.calls.copy()
    calls[:, 2] = 3
    given = HEADING + "1\trs0\tG\tT,A\t0.1,0.25\t8\n2\trs1\tC\tT,G\t0.25,0.5\t8\n3\trs2\tA\tG\tnan\t0\n"
    assert match("read_freq", given, replace(DATA, calls=calls)).lists.frequencies.tolist() == [0.25, 0.75, 0]


@pytest.mark.parametrize("columns", [[2, 0, 3, 1], [0, 2], [3, 0]])
def test_a_frames_column_numbers_are_labels(columns):
    """N2822."""
    frame, weights = pd.DataFrame(study(5, 4).calls), pd.Series([0.0, 1, 2, 3])
    for given in weights, weights[columns]:
        found = MarkerOptions(weights=given).match(open_inputs(frame[columns]))
        assert found.lists.weights.tolist() == columns
