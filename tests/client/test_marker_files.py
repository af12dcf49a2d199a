"""The files of --read-freq, --weights and --partition."""

import gzip

import pandas as pd
import pytest

from kinmul.client.marker_files import MarkerOptions
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import read_source
from kinmul.errors import Refused
from tests.genotypes.writers import study, write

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
        ("weights", [], "has 0 values, and 3 markers"),
        ("read_freq", "rs0 0.5\n", "lacks the headings"),
        ("read_freq", AFREQ.replace("0.25", "nan"), "line 2 has 'nan'"),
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
