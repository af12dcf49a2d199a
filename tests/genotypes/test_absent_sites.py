"""The rules of --absent: who is asked, whom a word is for, and what each word does."""

from dataclasses import replace

import numpy as np
import pytest

from kinmul import Refused
from kinmul.client.cohorts.inputs import read_inputs
from kinmul.data.cohorts.batch_notes import of_alignment, of_grown
from kinmul.data.cohorts.batches import fit, read_batch
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from kinmul.data.cohorts.view import View
from kinmul.data.labels import Step
from tests.genotypes.storing import Stored
from tests.genotypes.test_joint_files import SITES, frame_of, people
from tests.genotypes.writers import codes, study, variant_sites, write

ALL = study(60, 3001, seed=4)
ALL.markers[::7] = [marker._replace(counted="A", other="T") for marker in ALL.markers[::7]]
PANEL = ALL.take(slice(10, None))


def read(*paths, **options):
    return read_inputs(paths[0], paths[1] if paths[1:] else None, Reading(align=True, **options))


def by_marker(sources):
    names = [marker.name for marker in sources[0].labels.markers]
    return dict(zip(names, np.vstack([codes(each) for each in sources]).T.tolist(), strict=True))


def merged(data, rows=slice(None)):
    calls = data.calls.copy()
    calls[rows][calls[rows] == 0] = 3
    return replace(data, calls=calls)


@pytest.fixture
def panel(tmp_path):
    return write(PANEL, tmp_path / "panel.bed")


@pytest.mark.parametrize(
    ("count", "suffix", "order"), [(1, ".vcf", 1), (1, ".bcf", -1), (1, ".bed", 1), (3, ".vcf", 1)]
)
def test_variant_sites_alone_are_refused_and_with_ref_give_what_all_sites_give(
    tmp_path, panel, count, suffix, order
):
    few = ALL.take(slice(count))
    whole, sparse = write(few, tmp_path / "all.bed"), write(variant_sites(few), tmp_path / f"some{suffix}")
    words = ",".join(["ref", "missing"][::order])
    with pytest.raises(Refused, match=rf"(?s)does not list.*--absent missing,missing .*--absent {words} "):
        read(*[sparse, panel][::order])
    expected = by_marker(read(*[whole, panel][::order]))
    assert by_marker(read(*[sparse, panel][::order], absent=words)) == expected
    listed = {marker.name for marker in variant_sites(few).markers}
    assert by_marker(read(*[sparse, panel][::order], absent="missing")).keys() == listed & expected.keys()


def test_two_peoples_variant_sites_make_their_union(tmp_path):
    paths = [write(variant_sites(ALL.take([row])), tmp_path / f"{row}.vcf") for row in (0, 1)]
    both = variant_sites(ALL.take([0, 1]))
    calls = zip(both.markers, both.calls.T.tolist(), strict=True)
    assert by_marker(read(*paths, absent="ref,ref")) == {
        m.name: x for m, x in calls if m.alleles != ("A", "T")
    }


@pytest.mark.parametrize("suffix", [".vcf", ".bed"])
@pytest.mark.parametrize("rows", [slice(None), slice(7, 8)])
def test_a_merged_file_is_refused_and_with_merged_gets_its_zeros_back(tmp_path, suffix, rows):
    path = write(merged(ALL, rows), tmp_path / f"merged{suffix}")
    for options in {}, {"absent": "ref"}, {"missing": "pairwise"}, {"missing": "pairwise", "absent": "ref"}:
        with pytest.raises(Refused, match="--absent merged"):
            codes(*read(path, **options))
    assert np.array_equal(codes(*read(path, absent="merged")), ALL.calls)
    assert np.array_equal(codes(*read(path, absent="missing", missing="pairwise")), merged(ALL, rows).calls)


def test_ref_invents_no_call_for_what_failed_was_dropped_or_is_on_another_chromosome(tmp_path, panel):
    person = variant_sites(ALL.take([0], slice(2001)))
    failed, dropped = [column for column, each in enumerate(person.markers) if each.other != "T"][:2]
    person.calls[0, failed] = 3
    path = write(person.relabel(dropped, counted="AA,CC"), tmp_path / "person.vcf")
    found = by_marker(read(path, panel, absent="ref,missing", drop_unusable=True, missing="pairwise"))
    assert found[person.markers[failed].name][0] == 3
    clear = {marker.name for marker in ALL.markers[:2001] if marker.alleles != ("A", "T")}
    assert found.keys() == clear - {person.markers[dropped].name}


def test_sequences_that_count_the_common_allele_are_not_taken_for_a_merged_file(tmp_path):
    rng = np.random.default_rng(0)
    calls = rng.binomial(2, 1 - np.geomspace(0.001, 0.5, 3001), ALL.calls.shape).astype(np.uint8)
    calls[rng.random(calls.shape) < 0.02] = 3
    path = write(replace(ALL, calls=calls), tmp_path / "common.bed")
    assert np.array_equal(codes(*read(path, missing="pairwise")), calls)


def test_ref_is_refused_if_the_panel_does_not_say_which_allele_is_the_reference(tmp_path):
    turned = PANEL.take()
    turned.markers[::3] = [m._replace(counted=m.other, other=m.counted) for m in turned.markers[::3]]
    paths = write(variant_sites(ALL.take([0])), tmp_path / "one.vcf"), write(turned, tmp_path / "minor.bed")
    with pytest.raises(Refused, match="--ref-from-fa"):
        read(*paths, absent="ref,missing")


def test_ref_is_refused_for_an_exome_against_a_whole_genome(tmp_path, panel):
    exome = write(variant_sites(ALL.take([0], slice(0, None, 20))), tmp_path / "exome.vcf")
    with pytest.raises(Refused, match="regions that were sequenced"):
        read(exome, panel, absent="ref,missing")


@pytest.fixture
def her(tmp_path):
    return write(variant_sites(ALL.take([0])), tmp_path / "her.vcf")


def stored(path, **options):
    return Stored(open_source(path, missing="pairwise", **options))


def as_an_earlier_version_stored(path, *steps):
    source = open_source(path, missing="pairwise", absent="missing")
    recorded = [Step("absent", "ref", source.samples, source.markers, counts) for counts in steps]
    return Stored(replace(source, steps=(source.steps[0], *recorded)))


def test_the_question_explains_the_words_and_each_of_its_answers_works(tmp_path, her):
    chip = write(PANEL.take(columns=slice(2800)), tmp_path / "chip.bed")
    with pytest.raises(Refused) as refusal:
        read(chip, her)
    said = refusal.value.message
    assert all(f"\n  {word} " in said for word in ("missing", "ref", "merged"))
    assert "unfiltered" in said and "--extract" in said and 'absent="missing,missing"' in said
    answers = [line.split()[1] for line in said.splitlines() if line.startswith("  --absent")]
    assert answers == ["missing,missing", "missing,ref", "ref,missing", "ref,ref"]
    assert len({read(chip, her, absent=words)[0].markers for words in answers}) == 4


def test_nobody_is_asked_who_lists_all_markers_of_the_other_on_her_own_chromosomes(tmp_path, panel, her):
    assert read(her)[0].markers == open_source(her).markers
    one_chromosome = write(ALL.take([0], slice(1001)), tmp_path / "chr1.vcf")
    assert read(panel, one_chromosome)[0].markers == 1001 - len(ALL.markers[:1001:7])
    assert read(panel, stored(her, absent="ref"))[1].report["absent_sites_taken_for_ref"]
    with pytest.raises(Refused, match="does not list 1 of the 3,001 markers"):
        read(panel, write(ALL.take([0], slice(1, None)), tmp_path / "nearly.vcf"))


def test_a_lone_word_is_for_the_only_file_and_a_lone_missing_for_every_undeclared_cohort(panel, her):
    filled, unfilled = (by_marker(read(panel, her, absent=each)) for each in ("missing,ref", "missing"))
    assert len(filled) > len(unfilled)
    assert by_marker(read(stored(panel), her, absent="ref")) == filled
    assert by_marker(read(panel, stored(her, absent="ref"), absent="missing")) == filled
    assert by_marker(read(panel, stored(her), absent="missing")) == unfilled
    for sides in (panel, her), (stored(panel), stored(her)):
        with pytest.raises(Refused, match=r"which of the two.*--absent missing,ref"):
            read(*sides, absent="ref")
    with pytest.raises(Refused, match="does not list"):
        read(panel, stored(her), absent="ref")


def test_two_words_override_the_stored_ones_and_are_recorded(panel, her):
    for word, other in ("ref", "missing"), ("missing", "ref"):
        sides = read(stored(panel), stored(her, absent=other), absent=f"missing,{word}")
        assert by_marker(sides) == by_marker(read(panel, her, absent=f"missing,{word}"))
        assert [step.value for step in sides[1].steps if step.step == "absent"] == [other, word]


@pytest.mark.parametrize(
    "words", ["", "reference", "ref,", "ref missing", "ref,ref,ref", True, "missing,ref"]
)
def test_other_words_and_two_for_one_cohort_are_refused(her, words):
    with pytest.raises(Refused, match="--absent"):
        read(her, absent=words)


def test_ref_leaves_failed_calls_alone(tmp_path):
    data = study(12, 3001, missing=0.1)
    for some in data, data.take([0]):
        path = write(some, tmp_path / "calls.vcf")
        assert np.array_equal(codes(*read(path, absent="ref", missing="pairwise")), some.calls)


@pytest.mark.parametrize("missing", ["refuse", "pairwise"])
def test_merged_is_obeyed_for_one_person_who_was_cut_out_of_a_merged_file(tmp_path, missing):
    path = write(merged(ALL).take([0]), tmp_path / "cut-out.vcf")
    assert np.array_equal(codes(*read(path, absent="merged", missing=missing)), ALL.calls[:1])


@pytest.mark.parametrize("missing", ["refuse", "pairwise"])
def test_the_refusal_of_a_merges_gaps_gives_the_words_for_two_cohorts(tmp_path, panel, missing):
    path = write(merged(variant_sites(ALL.take(slice(5)))), tmp_path / "merged.vcf")
    with pytest.raises(Refused, match=r"bcftools merge.*--absent merged.*--absent missing,merged$"):
        by_marker(read(panel, path, absent="missing,ref", missing=missing))
    found = by_marker(read(panel, path, absent="missing,merged", missing=missing))
    assert found == by_marker(read(panel, write(ALL.take(slice(5)), tmp_path / "whole.vcf")))


def test_a_cohort_that_was_stored_with_chr_is_filled_and_one_that_also_lost_rare_markers_is_not(
    tmp_path, panel
):
    path = write(variant_sites(ALL.take(slice(5))), tmp_path / "joint.vcf")
    expected = by_marker(read(panel, path, absent="missing,ref", chr="1"))
    for options in {"chr": "1"}, {"chr": "1,2"}:
        cohort = stored(path, absent="ref", **options)
        later = {} if options["chr"] == "1" else {"chr": "1"}
        assert by_marker(read(panel, cohort, absent="missing", **later)) == expected
        with pytest.raises(Refused, match="markers were dropped"):
            read(panel, stored(path, absent="ref", maf=0.15, **options), absent="missing", **later)


def test_a_stored_cohorts_gaps_cannot_be_filled(tmp_path):
    cohort = stored(write(merged(ALL), tmp_path / "merged.vcf"), absent="missing")
    with pytest.raises(Refused, match="upload its files again with --absent merged"):
        read(cohort, missing="pairwise", absent="merged")
    assert np.array_equal(codes(*read(cohort, missing="pairwise")), merged(ALL).calls)


@pytest.mark.parametrize("levels", [1, 5])
def test_a_frame_is_asked_too_and_is_never_filled(panel, her, levels):
    frame = frame_of(variant_sites(ALL.take([0])), levels)
    with pytest.raises(Refused, match=r"(?s)does not list.*give both cohorts as files"):
        read(frame, panel)
    assert read(frame, panel, absent="missing")[0].markers <= frame.shape[1]
    with pytest.raises(Refused, match="needs to know the reference allele"):
        read(frame, panel, absent="ref,missing")
    with pytest.raises(Refused, match="does not say which allele is the reference"):
        read(frame_of(PANEL, levels), her, absent="missing,ref")


@pytest.mark.parametrize(("sizes", "typed"), [((3,) * 6, 0), ((3, 3), 0), ((3,), 100), ((2, 1, 24), 0)])
@pytest.mark.parametrize("failed", [0, 0.02, 0.1])
@pytest.mark.parametrize("seed", range(2))
def test_merged_families_are_refused_in_any_order_and_merged_arrays_are_not(
    tmp_path, sizes, typed, failed, seed
):
    families = [people(size, 2, number).calls for number, size in enumerate(sizes, 3)]
    whole, random = np.vstack([*families, people(typed).calls]), np.random.default_rng(seed)
    sites, order = whole.any(axis=0) | bool(typed), random.permutation(len(whole))

    def merge(listed):
        calls = np.vstack([*(np.where(listed(each), each, 3) for each in families), people(typed).calls])
        calls[random.random(calls.shape) < failed] = 3
        return write(replace(people(len(calls)), calls=calls).take(order, sites), tmp_path / "merged.vcf")

    path = merge(lambda calls: calls.any(axis=0))
    for cohort in [path] if typed else [path, as_an_earlier_version_stored(path)]:
        with pytest.raises(Refused, match="--absent merged"):
            read(cohort, missing="pairwise")
    if not failed:
        assert np.array_equal(codes(*read(path, absent="merged")), whole[order][:, sites])
    of_arrays = merge(lambda _: random.random(SITES) < 0.7)
    for cohort in of_arrays, as_an_earlier_version_stored(of_arrays):
        assert not read(cohort, missing="pairwise")[0].report


@pytest.mark.parametrize("order", [1, -1])
def test_a_frames_counted_allele_is_judged_by_all_of_a_panel(tmp_path, order):
    data = study(2100, 400)
    uncalled = replace(data, calls=np.where(np.arange(2100)[:, None] < 2048, 3, data.calls))
    panel = write(uncalled.take(slice(None, None, order)), tmp_path / "panel.bed")
    frame = 2 - frame_of(data.take(slice(30)), 1)
    with pytest.raises(Refused, match="opposite alleles"):
        read(panel, frame, missing="pairwise")


def test_a_large_panel_is_not_counted_whole_for_a_frame_that_clearly_agrees(tmp_path, monkeypatch):
    data, counted, count = study(2500, 400), [], View.count_codes
    panel, frame = stored(write(data, tmp_path / "panel.bed")), frame_of(data.take(slice(30)), 1)
    monkeypatch.setattr(View, "count_codes", lambda view: counted.append(view.samples) or count(view))
    read(panel, frame)
    assert counted == [2048]
    with pytest.raises(Refused, match="opposite alleles"):
        read(panel, 2 - frame)
    assert counted[-1] == 2500


def test_an_earlier_versions_word_counts_and_its_guesses_do_not(panel, her):
    filled = by_marker(read(panel, her, absent="missing,ref"))
    assert by_marker(read(panel, as_an_earlier_version_stored(her, {}))) == filled
    for steps in [], [{"samples_without_ref_calls": 1}]:
        with pytest.raises(Refused, match="does not list"):
            read(panel, as_an_earlier_version_stored(her, *steps))
    guessed = as_an_earlier_version_stored(her, {"absent_sites_taken_for_ref": 9})
    for absent in None, "missing":
        with pytest.raises(Refused, match="an earlier version of kinmul guessed"):
            read(guessed, absent=absent)
    assert by_marker(read(panel, guessed, absent="missing,ref")) == filled


def test_a_batch_and_its_cohort_are_each_asked_and_a_ref_cohort_gains_no_sites(tmp_path, her):
    chip = write(PANEL.take(columns=slice(2800)), tmp_path / "chip.bed")

    def appended(cohort, absent):
        options = {"align": True, "missing": "pairwise", "absent": absent}
        return codes(cohort.append(read_batch(her, Reading(**options)), **options)._open("pairwise"))[-1]

    for cohort, absent in (stored(chip), None), (stored(chip), "ref"), (stored(chip, absent="missing"), None):
        with pytest.raises(Refused, match="does not list"):
            appended(cohort, absent)
    with pytest.raises(Refused, match=r"cannot gain markers.*--absent missing,ref"):
        appended(stored(chip, absent="ref"), "ref")
    expected = np.where(np.arange(2800) % 7, ALL.calls[0, :2800], 3)
    assert np.array_equal(appended(stored(chip, absent="missing"), "ref"), expected)
    assert np.array_equal(appended(stored(chip, absent="ref"), "missing,ref"), expected)
    assert np.array_equal(appended(stored(chip), "missing"), np.where(expected, expected, 3))


def test_an_append_says_what_it_lost_and_a_filter_that_it_dropped_a_whole_batch(tmp_path):
    data, options = study(40, 490), {"align": True, "missing": "pairwise", "absent": "missing"}
    cohort = stored(write(data.take(slice(25), slice(400)), tmp_path / "old.bed"))
    batch = open_source(write(data.take(slice(25, None), slice(180, None)), tmp_path / "new.bed"), **options)
    lost = of_alignment(fit(cohort._open("pairwise"), batch, Reading(**options)))
    assert "at 180 of the cohort's 400 markers (45.0%)" in lost and "90 that the cohort lacks" in lost

    def notes(grown, **filters):
        return list(of_grown(*read(grown, missing="pairwise", **filters), Reading(**filters)))

    grown = cohort.append(batch, **options)
    [note] = notes(grown, mind=0.05, geno=0.05)
    assert "--mind left out ALL 15 samples that were appended from new.bed" in note and "--geno" in note
    assert "ALL 25 samples that were there before" in notes(grown, keep=["s30"])[0]
    assert notes(grown) == notes(grown, mind=0.5) == notes(grown, remove=data.samples[26:]) == []


def test_a_batch_that_an_earlier_version_appended_unasked_is_named(panel):
    source = open_source(panel).noting([Step("append", "her.vcf", 50, 3001, {"markers_without_calls": 898})])
    [cohort] = read(Stored(source))
    assert "appended her.vcf" in next(of_grown(cohort, Reading()))
    assert not list(of_grown(cohort, Reading(absent="missing")))
