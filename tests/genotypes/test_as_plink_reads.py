"""What PLINK reads and what a shell makes of a pattern, and the names of the formats that are not read."""

import gzip
import os
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from kinmul.client.export.destinations import check_file, whole_text
from kinmul.data.cohorts.files import is_path
from kinmul.data.cohorts.patterns import cohorts_in, in_pattern_order
from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused
from tests.genotypes.opening import open_inputs
from tests.genotypes.writers import codes, study, write

DATA = study(9, 30)


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def edit(name, change):
    rows = [change(number, line.split()) for number, line in enumerate(Path(name).read_text().splitlines())]
    Path(name).write_text("".join("\t".join(row) + "\n" for row in rows))


def test_a_fam_may_have_further_phenotypes_but_not_two_samples_on_a_line():
    write(DATA, Path("a.bed"))
    edit("a.fam", lambda _, row: [*row, "1.7", "NA"])
    assert open_source("a.bed").labels.samples == DATA.samples
    Path("a.fam").write_text(Path("a.fam").read_text().replace("\nfs4", "\tfs4"))
    with pytest.raises(Refused, match="line 4 has 16 columns where 8 belong"):
        open_source("a.bed")


def test_a_bim_may_lack_its_centimorgans():
    write(DATA, Path("a.bed"))
    edit("a.bim", lambda _, row: row[:2] + row[3:])
    assert open_source("a.bed").labels.markers == DATA.markers


@pytest.mark.parametrize("name", ["a.bed", "a.pgen"])
def test_a_negative_position_excludes_its_marker(name):
    write(DATA.relabel(0, position=-1).relabel(7, position=-107), Path(name))
    source = open_source(name, extract=[marker.name for marker in DATA.markers[1:]])
    assert np.array_equal(codes(source), np.delete(DATA.calls, [0, 7], axis=1))
    assert source.report == {"dropped_negative_position": 2}
    assert [step.markers for step in source.steps] == [28, 28]


@pytest.mark.parametrize(
    ("file", "word", "why"),
    [
        ("a.bgen", "a.bgen", "BGEN format.*plink2 --bgen"),
        ("a.ped", "a", "PLINK text format"),
        ("a.gen.gz", "a.gen*", "Oxford format"),
        ("a.vcf.bz2", "a.vcf.bz2", "decompress it first"),
        ("a.csv", "a.csv", "not in a format that kinmul reads"),
    ],
)
def test_another_format_is_named_and_not_taken_for_an_absent_cohort(file, word, why):
    Path(file).touch()
    assert is_path(word)
    with pytest.raises(Refused, match=why):
        open_source(word)


def test_a_name_that_ends_in_gz_is_compressed():
    with whole_text(Path("x.gz")) as file:
        file.write("é\n")
    assert gzip.decompress(Path("x.gz").read_bytes()) == "é\n".encode()
    with pytest.raises(Refused, match=r"does not write \.zst"):
        check_file(Path("x.zst"))


def series(name, chromosomes=("1", "10", "2", "X"), samples="s"):
    """A file for each chromosome. Returns their names in the shell's order."""
    for chromosome in chromosomes:
        markers = [marker._replace(chromosome=chromosome) for marker in DATA.markers]
        data = replace(DATA, samples=[samples + each for each in DATA.samples], markers=markers)
        write(data, Path(name.format(chromosome)))
    return [name.format(chromosome) for chromosome in chromosomes]


def divided(words, align=False):
    return cohorts_in(words, align=align)


@pytest.mark.parametrize("suffix", [".bed", ".vcf.gz"])
def test_an_expanded_pattern_is_one_cohort_in_the_order_of_the_quoted_pattern(suffix):
    words = series("chr{}" + suffix)
    in_order = list(open_source("chr*" + suffix).files)
    assert divided(words) == [in_order] == [in_pattern_order(words)] and in_order != words
    assert divided(sorted(map(str, Path().glob("chr*")))) == [in_order]
    assert divided(words[:2]) == [words[:2]]


def test_two_expanded_patterns_are_a_and_b_however_they_are_named():
    a, b = series("site1_{}.bed", "12"), series("site2_{}.bed", "12", samples="t")
    assert divided(a + b) == [a, b]
    assert divided([*a, "stored"]) == [a, ["stored"]]
    assert divided(["site2_*.bed", *a], align=True) == [["site2_*.bed"], a]


def test_two_files_that_could_be_a_and_b_stay_so():
    first, again, other = (series(f"run{n}.bed", "1", samples)[0] for n, samples in enumerate("sst"))
    later = series("run3.bed", "2")[0]
    for pair in ([first, again], [first, other], [first, first], ["set1", "set2"], ["a1.npy", "a2.npy"]):
        assert divided(pair) == [[word] for word in pair]
    assert divided([first, later], align=True) == [[first], [later]]


def test_what_could_be_divided_in_another_way_is_refused():
    a, whole = series("york_{}.bed", "12"), series("york_all.bed", "1")
    for name in ("chr1.npy", "chr2.npy", "chr3.npy"):
        np.save(name, DATA.calls)
    three_sites = [series(f"site{n}.bed", "1", samples)[0] for n, samples in enumerate("stu")]
    for words in (a + whole, three_sites, ["chr1.npy", "chr2.npy"], ["chr1.npy", "chr2.npy", "chr3.npy"]):
        with pytest.raises(Refused, match="pattern in quotes"):
            divided(words)


def begin_with(name, text):
    Path(name).write_text(text + Path(name).read_text())


@pytest.mark.parametrize(
    "start", ["#FID IID PAT MAT SEX PHENO1\n", "# made by a script today\n", "##a\n#FID IID PAT MAT SEX P\n"]
)
def test_comments_and_plink2s_heading_in_a_fam_are_no_samples(start):
    write(DATA, Path("a.bed"))
    begin_with("a.fam", start)
    source = open_source("a.bed")
    assert source.labels.samples == DATA.samples and np.array_equal(codes(source), DATA.calls)


def test_a_fam_whose_heading_begins_with_iid_has_no_families():
    write(DATA, Path("a.bed"))
    edit("a.fam", lambda _, row: [*row[1:], "1.7"])
    begin_with("a.fam", "#IID PAT MAT SEX PHENO1 PHENO2\n")
    labels = open_source("a.bed").labels
    assert (labels.families, labels.samples) == (None, DATA.samples)


@pytest.mark.parametrize(
    "heading", ["FID IID PAT MAT SEX PHENO", "V1 V2 V3 V4 V5 V6", "0 1 2 3 4 5", "fam id dad mum sex bmi"]
)
def test_any_other_heading_in_a_fam_is_refused(heading):
    write(DATA.take(columns=slice(3)), Path("a.bed"))  # too few markers for the padding to show
    begin_with("a.fam", heading + "\n")
    with pytest.raises(Refused, match=r"a\.fam: line 1 .* looks like headings"):
        open_source("a.bed")


@pytest.mark.parametrize("extra", [1, 2, 3])
def test_the_padding_of_a_bed_is_not_taken_for_samples(extra):
    write(DATA, Path("a.bed"))
    begin_with("a.fam", "".join(f"f stray{number} 0 0 0 0\n" for number in range(extra)))
    with pytest.raises(Refused, match=f"only 9 of the {9 + extra} samples"):
        open_source("a.bed")


def test_words_for_sex_and_phenotype_and_several_wholly_homozygous_samples_are_sound():
    data = study(10, 30)
    data.calls[[2, 9]] = 2
    write(data, Path("a.bed"))
    edit("a.fam", lambda number, row: [*row[:4], *(["F", "control"] if number else ["male", "case"])])
    assert np.array_equal(codes(open_source("a.bed")), data.calls)


@pytest.mark.parametrize("option", ["keep", "extract"])
@pytest.mark.parametrize("kind", ["pipe", "iterator"])
def test_both_cohorts_get_the_whole_of_a_list_that_can_be_read_only_once(option, kind):
    chosen = DATA.take(rows=slice(5)) if option == "keep" else DATA.take(columns=slice(20))
    names = chosen.samples if option == "keep" else [marker.name for marker in chosen.markers]
    paths = [write(DATA, Path(name)) for name in ("a.bed", "b.bed")]
    reader, writer = os.pipe()
    with open(reader, "rb"):
        with open(writer, "w") as pipe:
            pipe.write("\n".join(names))
        sides = open_inputs(*paths, **{option: f"/dev/fd/{reader}" if kind == "pipe" else iter(names)})
    assert all(np.array_equal(codes(side), chosen.calls) for side in sides)
