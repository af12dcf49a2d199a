"""Files that are sound, but are probably not the genotypes that the user meant."""

from dataclasses import replace

import numpy as np
import pgenlib
import pytest
import zarr

from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused
from tests.genotypes.opening import open_inputs
from tests.genotypes.writers import codes, study, vcf_text, write, write_pgen_labels

DATA = study(12, 100)


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return tmp_path


def moved(data, first):
    """As on another genome build, from marker `first` on."""
    shifted = [marker._replace(position=marker.position + 5000) for marker in data.markers[first:]]
    return replace(data, markers=data.markers[:first] + shifted)


def imputed(path, whole, data=DATA):
    """All markers but the first `whole` have a fractional dosage beside their hard calls."""
    dosages = data.calls.T.astype(np.float32)
    dosages[whole:, 0] = abs(dosages[whole:, 0] - 0.02)
    if path.suffix == ".vcz":
        zarr.open_group(write(data, path)).create_array("call_DS", data=dosages)
    elif path.suffix == ".pgen":
        write_pgen_labels(data, path)
        with pgenlib.PgenWriter(bytes(path), 12, variant_ct=len(dosages), dosage_present=True) as writer:
            writer.append_dosages_batch(np.ascontiguousarray(dosages))
    else:
        entries = [
            [f"{['0/0', '0/1', '1/1'][round(dosage)]}:{dosage:.2f}" for dosage in row] for row in dosages
        ]
        records = [(marker, "GT:DS", row) for marker, row in zip(data.markers, entries, strict=True)]
        path.write_text(vcf_text(data.samples, records))
    return path


def test_aligning_may_lose_half_of_the_markers_and_no_more(folder):
    a = write(DATA, folder / "a.bed")
    assert (
        open_inputs(a, write(moved(DATA, 50), folder / "b.bed"), align=True, absent="missing")[0].markers
        == 50
    )
    b = write(moved(DATA, 49), folder / "b.bed")
    for sides in ((a, b), (b, a)):
        with pytest.raises(Refused, match=r"only 49 of 100 markers.*genome build.*--allow-marker-loss"):
            open_inputs(*sides, align=True, absent="missing")
        with pytest.raises(Refused, match=r"Only 49 of 100 markers match.*genome build"):
            open_inputs(*sides, align=True)
    assert open_inputs(a, b, align=True, absent="missing", allow_marker_loss=True)[0].markers == 49


def test_a_small_panel_aligns_to_a_large_one(folder):
    small = write(DATA.take(columns=slice(10)), folder / "b.bed")
    assert open_inputs(write(DATA, folder / "a.bed"), small, align=True, absent="missing")[0].markers == 10


def test_two_losses_of_under_half_are_added_up(folder):
    a, b = imputed(folder / "a.vcf", 60), write(moved(DATA, 40), folder / "b.bed")
    with pytest.raises(Refused, match="only 40 of 100 markers"):
        open_inputs(a, b, align=True, absent="missing", drop_unusable=True)


@pytest.mark.parametrize("suffix", [".vcf", ".pgen", ".vcz"])
def test_an_imputed_file_is_read_by_its_hard_calls_and_not_thinned(folder, suffix):
    path = imputed(folder / f"a{suffix}", 1)
    with pytest.raises(Refused, match=r"only 1 of 100 markers.*99 have fractional.*--hard-calls"):
        open_source(path, drop_unusable=True)
    with pytest.raises(Refused, match="--hard-calls"):
        open_source(path)
    assert open_source(path, drop_unusable=True, allow_marker_loss=True).markers == 1
    source = open_source(path, hard_calls=True)
    assert np.array_equal(codes(source), DATA.calls) and source.report == {"read_as_hard_calls": 100}


def test_hard_calls_are_never_made_by_rounding(folder):
    (folder / "a.vcf").write_text(vcf_text(["s"], [(DATA.markers[0], "DS", ["0.98"])]))
    with pytest.raises(Refused, match="never rounded"):
        open_source("a.vcf", hard_calls=True)


def test_a_list_of_markers_that_are_mostly_not_found_is_refused(folder):
    path = write(DATA, folder / "a.bed")
    with pytest.raises(Refused, match="--extract finds only 2 of 42 markers"):
        open_source(path, extract=["rs1", "rs2", *(f"1:{position}" for position in range(40))])
    assert open_source(path, extract=[f"rs{number}" for number in range(20, 5000)]).markers == 80


@pytest.mark.parametrize(
    "change",
    [
        lambda marker: marker,
        lambda marker: marker._replace(name=".", chromosome="chr1"),
        lambda marker: marker._replace(counted=marker.other, other=marker.counted),
        lambda marker: marker._replace(position=marker.position + 5000),
    ],
    ids=["filtered", "renamed", "swapped", "lifted"],
)
@pytest.mark.parametrize("align", [False, True])
def test_a_pattern_that_finds_a_chromosome_and_a_copy_of_it_is_refused(folder, change, align):
    write(DATA.take(columns=slice(34)), folder / "chr1.bed")
    write(DATA.take(columns=slice(34, None)), folder / "chr2.bed")
    copy = DATA.take(columns=slice(5, 25))
    write(replace(copy, markers=list(map(change, copy.markers))), folder / "chr1_qc.bed")
    with pytest.raises(Refused, match=r"20 markers are in more than one .* chr1\.bed and in chr1_qc\.bed"):
        open_inputs(write(DATA, folder / "a.bed"), "chr*.bed", align=align)
    assert open_source("chr*.bed", allow_duplicate_markers=True).markers == 120


def test_a_pattern_that_finds_an_array_and_one_named_after_it_is_refused():
    for name in ("chr1", "chr17", "chr17_qc"):
        np.save(name, DATA.calls)
    with pytest.raises(Refused, match=r"chr17_qc\.npy: matches beside chr17\.npy"):
        open_source("chr*.npy")
    assert open_source(["chr17.npy", "chr17_qc.npy"]).markers == 200


def test_a_marker_that_one_file_lists_twice_is_refused_but_two_probes_are_not(folder):
    twice = DATA.take(columns=[*range(100), 7])
    with pytest.raises(Refused, match=r"duplicate markers.* 1 of its 100, such as rs7"):
        open_source(write(twice, folder / "a.bed"))
    assert open_inputs("a.bed", write(DATA, folder / "b.bed"), align=True)[0].markers == 99
    assert open_source(write(twice.relabel(100, name="probe2"), folder / "a.bed")).markers == 101


@pytest.mark.parametrize("suffix", [".bed", ".pgen", ".vcz"])
def test_duplicate_sample_ids_are_refused_among_the_samples_kept(folder, suffix):
    path = write(DATA.take([0, 1, 2, 1]), folder / f"a{suffix}")
    with pytest.raises(Refused, match=r"1 of its 3 IDs.*s1' \(2 times\).*--allow-duplicate-ids"):
        open_source(path)
    assert open_source(path, allow_duplicate_ids=True).samples == 4
    assert open_source(path, keep=["s0", "s2"]).samples == 2


def test_an_iid_may_repeat_in_other_families_but_then_keep_needs_the_family(folder):
    path = write(DATA.take(slice(4)), folder / "a.bed")
    path.with_suffix(".fam").write_text("".join(f"{f} {i} 0 0 0 0\n" for f in "ab" for i in "12"))
    assert open_source(path).samples == 4
    with pytest.raises(Refused, match="2 families"):
        open_source(path, keep=["1"])
    (folder / "keep").write_text("a 1\nb 1\n")
    assert open_source(path, keep="keep").labels.families == ["a", "b"]


def test_a_prefix_of_two_filesets_is_refused(folder):
    write(DATA, folder / "york.bed")
    write(DATA.take(slice(5)), folder / "york.pgen")
    with pytest.raises(Refused, match="name one format"):
        open_source("york")


def test_autosomes_is_not_ignored_for_an_array():
    np.save("a.npy", DATA.calls)
    for source in (DATA.calls, "a.npy"):
        with pytest.raises(Refused, match="--autosomes needs chromosomes"):
            open_source(source, autosomes=True)
