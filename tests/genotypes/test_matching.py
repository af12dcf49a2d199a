"""The edges of matching that the property in test_variant_sites.py does not draw."""

from dataclasses import replace

import cyvcf2
import numpy as np
import pytest
import zarr

from kinmul import Refused
from kinmul.client.verify import preparing
from kinmul.data.cohorts.merging import merged
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats.vcf import plain
from kinmul.data.native import library
from tests.genotypes.opening import open_inputs
from tests.genotypes.storing import Stored
from tests.genotypes.test_joint_files import frame_of, people
from tests.genotypes.test_roads import repeated
from tests.genotypes.writers import codes, study, variant_sites, vcf_text, write

ALL = study(40, 900)
PANEL = ALL.take(slice(2, None))
CARRIED = np.flatnonzero((ALL.calls[0, :-1] > 0) & (ALL.calls[0, 1:] == 0)).tolist()


def beside_panel(folder, her, panel=PANEL, **options):
    """Returns her calls by position."""
    paths = write(panel, folder / "panel.bed"), write(variant_sites(her), folder / "her.vcf")
    found = open_inputs(*paths, align=True, absent="missing,ref", **options)[1]
    return dict(zip((m.position - 100 for m in found.labels.markers), codes(found)[0].tolist(), strict=True))


def on(data, *chromosomes):
    """Divides the markers evenly among these chromosomes."""
    count = len(data.markers)
    spread = (
        m._replace(chromosome=chromosomes[at * len(chromosomes) // count])
        for at, m in enumerate(data.markers)
    )
    return replace(data, markers=list(spread))


@pytest.mark.parametrize("how", ["symbolic", "multi-allelic", "unlisted"])
def test_a_line_that_could_be_the_variant_keeps_it_from_being_filled(tmp_path, how):
    at = CARRIED[0]
    first, second = ALL.markers[at : at + 2]
    both = {"counted": first.counted + second.counted, "other": first.other + second.other}
    changes, options = {
        "symbolic": ({"position": second.position, "counted": "<DEL>"}, {}),
        "multi-allelic": (both | {"counted": both["counted"] + ",T"}, {"drop_unusable": True}),
        "unlisted": (both | {"name": "."}, {"extract": [m.name for m in ALL.markers if m != first]}),
    }[how]
    found = beside_panel(tmp_path, ALL.take([0]).relabel(at, **changes), **options)
    assert at + 1 not in found and len(found) >= 898


@pytest.mark.parametrize(("counted", "other"), [("C", "G"), ("GT", "G"), ("G", "GT")])
def test_a_marker_without_an_alt_stays_whatever_variant_she_has_there(tmp_path, counted, other):
    at = CARRIED[0]
    her, panel = (
        ALL.take([0]).relabel(at, counted=counted, other=other),
        PANEL.relabel(at, counted=".", other="G"),
    )
    assert beside_panel(tmp_path, her, panel)[at] == (ALL.calls[0, at] if other == "G" else 0)


def test_a_list_in_her_own_names_is_refused(tmp_path):
    her = replace(ALL.take([0]), markers=[m._replace(name=f"at{m.position}") for m in ALL.markers])
    with pytest.raises(Refused, match="give both the same IDs"):
        beside_panel(tmp_path, her, exclude=[m.name for m in her.markers[:200]])
    paths = [write(variant_sites(data), tmp_path / f"{n}.vcf") for n, data in enumerate((her, ALL.take([1])))]
    with pytest.raises(Refused, match="give both the same IDs"):
        open_inputs(
            *paths, align=True, absent="ref,ref", extract=[m.name for m in ALL.markers + her.markers[:600]]
        )


def test_x_is_not_filled_where_its_pseudo_autosomal_part_was_left_out(tmp_path):
    her, panel = on(ALL.take([0]), "1", "PAR1", "X"), on(PANEL, "1", "X", "X")
    with pytest.raises(Refused, match="pseudo-autosomal"):
        beside_panel(tmp_path, her, panel, chr="1,X")
    assert len(beside_panel(tmp_path, her, on(PANEL, "1", "XY", "X"), chr="1,X")) == 600
    for options, kept in ({"autosomes": True}, 300), ({}, 900):
        stored = Stored(open_source(tmp_path / "her.vcf", absent="ref", **options))
        assert (
            open_inputs(write(panel, tmp_path / "p.bed"), stored, align=True, absent="missing")[1].markers
            == kept
        )
    with pytest.raises(Refused, match="pseudo-autosomal"):
        stored = Stored(open_source(tmp_path / "her.vcf", absent="ref", chr="1,X"))
        open_inputs(tmp_path / "p.bed", stored, align=True, absent="missing")


def test_a_merge_of_genomes_keeps_an_insertion_beside_a_deletion_and_refuses_what_it_forgot(tmp_path):
    """N2812."""
    at = int(np.flatnonzero(ALL.calls[:2].all(axis=0))[0])

    def both(**changes):
        hers = ALL.take([0]).relabel(at, counted="AT", other="A")
        pair = enumerate((hers, ALL.take([1]).relabel(at, **changes)))
        paths = [write(variant_sites(data), tmp_path / f"{number}.vcf") for number, data in pair]
        return Stored(merged(*open_inputs(*paths, align=True, absent="ref,ref"), Reading()))

    cohort, panel = both(counted="A", other="AT"), write(PANEL, tmp_path / "panel.bed")
    [source] = open_inputs(cohort)
    here = [n for n, marker in enumerate(source.labels.markers) if marker.position == 100 + at]
    assert np.array_equal(codes(source)[:, here], np.diag(ALL.calls[:2, at]))
    assert open_inputs(panel, cohort, align=True, absent="missing")[1].markers == 900
    with pytest.raises(Refused, match="markers were dropped"):
        open_inputs(panel, both(counted="ATC", other="AC"), align=True, absent="missing")


def test_the_filters_of_a_batch_count_its_absent_sites(tmp_path):
    her = ALL.take([0])
    her.calls[0, CARRIED[:40]] = 3
    options = {"align": True, "absent": "ref", "missing": "pairwise", "mind": 0.05, "geno": 0}
    batch = open_source(write(variant_sites(her), tmp_path / "her.vcf"), **options)
    cohort = Stored(open_source(write(PANEL, tmp_path / "panel.bed"), absent="missing"))
    assert np.array_equal(codes(cohort.append(batch, **options)._open("pairwise"))[-1:], her.calls)


def test_a_batch_with_the_cohorts_own_markers_is_filtered_and_not_aligned(tmp_path):
    data, names = ALL.relabel(0, counted="A", other="T"), [marker.name for marker in ALL.markers[:700]]
    options = {"align": True, "absent": "ref", "extract": names}
    cohort = Stored(open_source(write(data.take(slice(30)), tmp_path / "a.vcf"), extract=names))
    batch = open_source(write(data.take(slice(30, None)), tmp_path / "b.vcf"), **options)
    assert np.array_equal(codes(cohort.append(batch, **options)._open("refuse")), ALL.calls[:, :700])


@pytest.mark.parametrize("suffix", [".vcf", ".bcf", ".vcz"])
@pytest.mark.parametrize("compiled", [True, False])
def test_merged_reads_the_dot_of_a_half_call_as_the_reference(tmp_path, monkeypatch, suffix, compiled):
    """N2806."""
    if not compiled:
        monkeypatch.setattr(library, "usable", lambda *_: False)
    calls = ["./1", "1/.", ".|1", "./.", "0/.", "1/1", "1|."]
    data, path = study(len(calls), 2), tmp_path / f"a{suffix}"
    (tmp_path / "a.vcf").write_text(vcf_text(data.samples, [(m, "GT", calls) for m in data.markers]))
    if suffix == ".bcf":
        writer = cyvcf2.Writer(str(path), reader := cyvcf2.VCF(str(tmp_path / "a.vcf")), mode="wb")
        for record in reader:
            writer.write_record(record)
        writer.close()
    if suffix == ".vcz":
        alleles = [[-1 if each == "." else int(each) for each in call[::2]] for call in calls]
        zarr.open_group(write(data, path))["call_genotype"][:] = np.array([alleles] * 2)
    assert codes(open_source(path, absent="merged")).T.tolist() == [[1, 1, 1, 0, 0, 2, 1]] * 2
    assert codes(open_source(path, absent="missing", missing="pairwise")).T.tolist() == [[3] * 5 + [2, 3]] * 2


def test_only_the_half_calls_of_a_line_are_completed():
    line = b"1\t1\trs1/.\tA\tG\t.\t.\tX=./1\tGT:AD\t./1:1/.\t1/.:./1\t./11\n"
    whole = b"1\t1\trs1/.\tA\tG\t.\t.\tX=./1\tGT:AD\t0/1:1/.\t1/0:./1\t0/11\n"
    assert bytes(plain.with_whole_variants(memoryview(line))) == whole


@pytest.mark.parametrize("count", [1, 40])
def test_a_file_whose_header_says_that_it_was_merged_is_asked_for_its_word(tmp_path, count):
    """N2807."""

    def read(command, share, **options):
        path = write(study(count, 900, missing=share), tmp_path / "a.vcf")
        path.write_text(
            path.read_text().replace("##FORMAT", f"##bcftools_mergeCommand={command}\n##FORMAT", 1)
        )
        return open_source(path, missing="pairwise", **options).samples

    for word in None, "ref":
        with pytest.raises(Refused, match=r"as its header says.*--absent merged"):
            read("merge -Oz a-0.vcf.gz b.vcf.gz", 0.01, absent=word)
    assert read("merge a.bcf b.bcf", 0) == read("merge -0 a.bcf b.bcf", 0.01, absent="ref") == count
    assert read("merge a.bcf b.bcf", 0.01, absent="missing") == count


def test_a_merged_bed_of_over_500_is_examined(tmp_path):
    """N2807."""
    data = people(520)
    listed = data.calls.reshape(130, 4, -1).any(axis=1).repeat(4, axis=0)
    path = write(replace(data, calls=np.where(listed, data.calls, 3)), tmp_path / "merged.bed")
    with pytest.raises(Refused, match="--absent merged"):
        open_source(path, missing="pairwise")


def test_chromosomes_are_listed_as_for_plink2(tmp_path):
    """N2811."""
    path = write(on(ALL, "1", "PAR1", "X", "PAR2", "Un", "Un"), tmp_path / "a.bed")
    assert (
        open_source(path, not_chr="23,24,25,26,27,28").markers
        == open_source(path, chr="1,27-28").markers
        == 450
    )
    other = write(on(ALL, "1", "PAR1", "X", "PAR2", "Un", "Un").take(columns=slice(600)), tmp_path / "b.bed")
    assert open_inputs(path, other, not_chr="Un")[0].markers == 600
    with pytest.raises(Refused, match="'UM', which"):
        open_inputs(path, other, not_chr="Un,Um")


@pytest.mark.parametrize("align", [False, True])
def test_a_merge_that_begins_with_a_frame_keeps_the_files_chromosomes(tmp_path, align):
    """N2815."""
    data = on(ALL, "1", "2", "X")
    sides = open_inputs(
        frame_of(data.take(slice(20)), 1), write(data.take(slice(20, None)), tmp_path / "b.bed"), align=align
    )
    assert open_inputs(Stored(merged(*sides, Reading())), autosomes_if_known=True)[0].markers == 600


def test_the_order_names_and_chromosomes_are_the_same_whether_or_not_a_site_is_filled(tmp_path):
    """N2822."""
    panel = on(PANEL, "1", "PAR1", "X")
    joint = on(ALL, "1", "X", "X").take(columns=slice(None, None, -1))
    joint = replace(joint, markers=[marker._replace(name=".") for marker in joint.markers])
    for listed in joint, joint.take(columns=slice(1, None)):
        paths = write(listed, tmp_path / "joint.vcf"), write(panel, tmp_path / "panel.bed")
        assert open_inputs(*paths, align=True, absent="ref,missing")[0].labels.markers == panel.markers


def test_verify_repeats_the_order_of_an_earlier_version(tmp_path):
    """N2824."""
    paths = write(variant_sites(ALL.take([0])), tmp_path / "her.vcf"), write(PANEL, tmp_path / "panel.bed")
    sides = open_inputs(*paths, align=True, absent="ref,missing")
    assert np.array_equal(codes(repeated(sides, *paths)), ALL.calls[:1])
    earlier = replace(sides[0], steps=tuple(step for step in sides[0].steps if step.step != "sorted"))
    filled_last = ALL.calls[:1, np.argsort(ALL.calls[0] == 0, kind="stable")]
    assert np.array_equal(codes(repeated([earlier, sides[1]], *paths)), filled_last)


def test_verify_takes_a_batchs_recorded_word_although_no_site_was_filled(tmp_path):
    """N2824."""
    joint = replace(ALL.take(slice(2)), markers=[marker._replace(name=".") for marker in ALL.markers])
    paths = (
        write(PANEL, tmp_path / "panel.bed"),
        write(joint.take(columns=slice(None, None, -1)), tmp_path / "b.vcf"),
    )
    options = {
        "align": True,
        "absent": "ref",
        "missing": "pairwise",
        "extract": [m.name for m in ALL.markers[:800]],
    }
    cohort = Stored(open_source(paths[0], absent="missing"))
    [grown] = open_inputs(cohort.append(open_source(paths[1], **options), **options), missing="pairwise")
    record = preparing.Record([grown.steps] * 2, grown.markers, tells_pooling=True)
    prepared = preparing.prepare(
        record, paths[0], None, paths[1:], Reading(extract=options["extract"]), tmp_path / "x"
    )
    assert np.array_equal(codes(preparing.read(prepared, record, autosomal=False)[1][0]), codes(grown))


def test_verify_takes_the_word_that_an_earlier_version_did_not_ask_for(tmp_path):
    """N2824."""
    path = write(study(40, 900, missing=0.01), tmp_path / "plates.vcf")
    record = preparing.Record([open_source(path, missing="pairwise").steps] * 2, 900)
    path.write_text(path.read_text().replace("##FORMAT", "##bcftools_mergeCommand=merge a b\n##FORMAT", 1))
    prepared = preparing.prepare(record, path, None, [], Reading(absent="missing"), tmp_path / "x")
    assert preparing.read(prepared, record, autosomal=False)[1][0].markers == 900
