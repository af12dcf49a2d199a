import resource
import subprocess
import sys

import numpy as np
import pgenlib
import pytest
import zarr

from kinmul.data.cohorts.files import is_path
from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused
from tests import needs
from tests.genotypes.writers import SUFFIXES, codes, study, vcf_text, write, write_pgen_labels

DATA = study(23, 121, missing=0.05)


def holds(source, data):
    labels = source.labels
    return np.array_equal(codes(source), data.calls) and (labels.samples, labels.markers) == (
        data.samples,
        data.markers,
    )


def write_vcf(path, *records):
    """Three samples; each record is its FORMAT and their entries."""
    rows = [(m, *line.split()[:1], line.split()[1:]) for m, line in zip(DATA.markers, records, strict=False)]
    path.write_text(vcf_text(DATA.samples[:3], rows))
    return path


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_every_format_counts_the_same_allele(suffix, tmp_path):
    assert holds(open_source(write(DATA, tmp_path / f"a{suffix}"), missing="pairwise"), DATA)


def test_a_cohort_of_many_tiles_and_chunks_is_read(tmp_path):
    data = study(2101, 20_003, missing=0.01)
    assert holds(open_source(write(data, tmp_path / "a.bed"), missing="pairwise"), data)


def test_a_missing_call_is_refused_by_name_with_the_total(tmp_path):
    row, column = np.argwhere(DATA.calls == 3)[0]
    why = f"{(DATA.calls == 3).sum()} missing calls, the first at sample s{row}, marker rs{column}"
    with pytest.raises(Refused, match=why):
        codes(open_source(write(DATA, tmp_path / "a.bed")))


def test_a_plink_fileset_goes_by_its_prefix_or_any_of_its_files(tmp_path):
    write(DATA, tmp_path / "a.v2.bed")
    for name in ("a.v2", "a.v2.fam", "a.*"):
        assert holds(open_source(tmp_path / name, missing="pairwise"), DATA)


def test_a_name_is_a_stored_cohort_unless_it_looks_like_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write(DATA, tmp_path / "york.bed")
    (tmp_path / "leeds").mkdir()
    assert [is_path(name) for name in ("york", "y*", "absent.bed", "leeds", "hull")] == [1, 1, 1, 0, 0]


def test_files_split_by_chromosome_are_joined_in_natural_order_whatever_their_formats(tmp_path):
    parts = {"chr1.bed": slice(0, 41), "chr2.vcf": slice(41, 43), "chr10.pgen": slice(43, None)}
    paths = [write(DATA.take(columns=columns), tmp_path / name) for name, columns in parts.items()]
    assert holds(open_source(paths, missing="pairwise"), DATA)
    assert holds(open_source(tmp_path / "chr*", missing="pairwise"), DATA)


def test_split_files_must_list_the_same_samples_and_each_come_once(tmp_path):
    paths = [write(DATA, tmp_path / "1.bed"), write(DATA.take(slice(None, None, -1)), tmp_path / "2.vcf")]
    with pytest.raises(Refused, match="same order"):
        open_source(paths)
    with pytest.raises(Refused, match="twice"):
        open_source([paths[0], paths[0]])


def test_a_pattern_that_finds_one_file_in_two_formats_is_refused(tmp_path):
    """A conversion usually lies beside its original."""
    for name in ("york.v2.bed", "york.v2.vcf.gz"):
        write(DATA, tmp_path / name)
    with pytest.raises(Refused, match="twice"):
        open_source(tmp_path / "york.*", missing="pairwise")


def test_split_files_whose_ids_repeat_in_each_family_must_list_the_families_in_the_same_order(tmp_path):
    """Pedigrees often number the members of every family from 1."""
    paths = [write(DATA.take(slice(4)), tmp_path / name) for name in ("1.bed", "2.bed")]
    for path, families in zip(paths, ("ab", "ba"), strict=True):
        path.with_suffix(".fam").write_text("".join(f"{f} {i} 0 0 0 0\n" for f in families for i in "12"))
    with pytest.raises(Refused, match="same order"):
        open_source(paths)


@pytest.mark.parametrize("suffix", [".bed", ".vcf"])
def test_keep_and_extract_choose_in_the_order_of_the_file(suffix, tmp_path):
    (tmp_path / "keep").write_text("#FID IID\nfs9 s9\ns2\nnobody nobody\n")
    (tmp_path / "extract").write_text("rs100 rs7\nrs8\n")
    path = write(DATA, tmp_path / f"a{suffix}")
    source = open_source(path, missing="pairwise", keep=tmp_path / "keep", extract=tmp_path / "extract")
    assert holds(source, DATA.take([2, 9], [7, 8, 100]))
    assert source.report == {"samples_not_kept": 21, "samples_not_found": 1, "dropped_not_extracted": 118}


def test_keep_tells_families_apart(tmp_path):
    (tmp_path / "keep").write_text("another s9\n")
    with pytest.raises(Refused, match="none of the 1 samples"):
        open_source(write(DATA, tmp_path / "a.bed"), keep=tmp_path / "keep")


def test_missing_calls_that_were_not_chosen_do_no_harm(tmp_path):
    complete = np.flatnonzero(DATA.calls[4] != 3)
    source = open_source(write(DATA, tmp_path / "a.bed"), keep=["s4"], extract=[f"rs{m}" for m in complete])
    assert holds(source, DATA.take([4], complete))


def test_sex_chromosomes_are_left_out_on_request(tmp_path):
    data = DATA.relabel(118, chromosome="23").relabel(119, chromosome="chrY").relabel(120, chromosome="XY")
    source = open_source(write(data, tmp_path / "a.bed"), missing="pairwise", autosomes=True)
    assert holds(source, data.take(columns=[*range(118), 120]))
    assert source.report == {"dropped_not_autosomal": 2}


def refused_or_dropped(path, why, flaw, rest):
    with pytest.raises(Refused, match=f"rs1 .*{why}"):
        open_source(path)
    source = open_source(path, missing="pairwise", drop_unusable=True)
    assert source.report == {f"dropped_{flaw}": 1}
    assert np.array_equal(codes(source), rest)
    assert open_source(path, extract=["rs0"]).markers == 1


@pytest.mark.parametrize("suffix", [".pgen", ".vcf", ".bcf", ".vcz"])
def test_multi_allelic_sites_are_refused_or_dropped(suffix, tmp_path):
    path = write(DATA.relabel(1, counted="C,G"), tmp_path / f"a{suffix}")
    refused_or_dropped(path, "multi-allelic", "multi_allelic", np.delete(DATA.calls, 1, axis=1))


@pytest.mark.parametrize("record", ["DS 0 1.01 2", "GT:DS 0/0:0 0/1:0.98 1/1:2"])
def test_fractional_dosages_in_vcf_are_never_rounded(record, tmp_path):
    path = write_vcf(tmp_path / "a.vcf", "DS 2 . 1.0", record, "GT:DS 0/0:0 0/1:. 1/1:2")
    refused_or_dropped(path, "never rounded", "fractional", [[2, 0], [3, 1], [1, 2]])


def test_fractional_dosages_in_pgen_are_never_rounded(tmp_path):
    path = tmp_path / "a.pgen"
    write_pgen_labels(DATA.take(slice(3), slice(2)), path)
    with pgenlib.PgenWriter(bytes(path), 3, variant_ct=2, dosage_present=True) as writer:
        writer.append_dosages_batch(np.array([[2, -9, 1], [0, 1.01, 2]]))
    refused_or_dropped(path, "never rounded", "fractional", [[2], [3], [1]])


def test_fractional_dosages_in_vcf_zarr_are_never_rounded(tmp_path):
    path = write(DATA, tmp_path / "a.vcz")
    dosages = np.array([0, 1, 2, np.nan], np.float32)[DATA.calls.T]
    dosages[1, 22] = 0.5
    zarr.open_group(path).create_array("call_DS", data=dosages)
    refused_or_dropped(path, "never rounded", "fractional", np.delete(DATA.calls, 1, axis=1))


def test_haploid_calls_are_homozygous_half_calls_missing_and_polyploid_ones_refused(tmp_path):
    path = write_vcf(tmp_path / "a.vcf", "GT 1 0/1 0", "GT 0/1/1 0/0 1/1", "GT ./1 0/. .", "GT 1 . 0")
    refused_or_dropped(path, "more than two", "polyploid", [[2, 3, 2], [1, 3, 3], [0, 3, 0]])


def test_a_full_scratch_disk_is_reported_with_the_remedy(tmp_path):
    path = write(study(400, 400), tmp_path / "a.vcf")  # a .bed would be read where it lies
    script = "from kinmul.data.rows import transposed; transposed.HELD_BYTES = 0; "
    script += f"from kinmul.data.cohorts.sources import open_source; open_source({str(path)!r})"
    child = subprocess.run(
        [sys.executable, "-B", "-c", script],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (10_000, 10_000)),
        capture_output=True,
        text=True,
    )
    assert "Refused" in child.stderr and "set TMPDIR" in child.stderr


@needs.program("plink2")
def test_what_plink2_converts_reads_the_same(tmp_path):
    write(DATA, tmp_path / "a.bed")
    for options in ("--make-pgen vzs", "--export vcf bgz id-paste=iid", "--export bcf id-paste=iid"):
        argv = f"plink2 --bfile a --out b --memory 1000 --threads 1 {options}".split()
        subprocess.run(argv, cwd=tmp_path, check=True, capture_output=True)
    for name in ("b.pgen", "b.vcf.gz", "b.bcf"):
        assert holds(open_source(tmp_path / name, missing="pairwise"), DATA)
