"""Files of variant sites that do not show it by themselves, and sites that are absent for other reasons."""

from contextlib import suppress
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

from kinmul import Refused
from kinmul.analyses.steps.standardised import folded
from kinmul.client.export.eigenvec import Loadings
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.opening import open_inputs
from tests.genotypes.storing import Stored
from tests.genotypes.test_joint_files import (
    FREQUENCIES,
    SITES,
    assert_whole,
    people,
    with_rejected_candidates,
)
from tests.genotypes.writers import as_plink_1, codes, study, variant_sites, write
from tests.open_bugs.marker import BugShows, open_bug


def frame_of(data, levels=5):
    names = ["SNP", "CHR", "POS", "COUNTED", "ALT"][:levels]
    columns = pd.MultiIndex.from_tuples([marker[:levels] for marker in data.markers], names=names)
    return pd.DataFrame(data.calls, data.samples, columns)


@pytest.mark.parametrize(("count", "founders"), [(24, 2), (40, 4), (40, 8), (21, None), (600, 4)])
@pytest.mark.parametrize("others", [1, 50])
def test_a_larger_file_with_rejected_candidates_is_refused_or_filled(tmp_path, count, founders, others):
    data, joint, panel = with_rejected_candidates(tmp_path, count, founders, others)
    for inputs in (joint, panel), [Stored(open_source(each)) for each in (panel, joint)]:
        with pytest.raises(Refused, match="only variant sites"):
            open_inputs(*inputs, align=True)
    assert_whole(open_inputs(joint, panel, align=True, absent="ref")[0], data)
    with pytest.raises(Refused, match="variant sites of its first few samples"):
        Stored(open_source(joint)).append(open_source(panel), align=True)


@pytest.mark.parametrize(("count", "founders"), [(24, 2), (60, 12), (30, 30)])
@pytest.mark.parametrize("rows", [[0], range(10), [-1]], ids=["a member", "ten members", "a child"])
def test_a_typed_cohort_passes_beside_the_genomes_of_its_own_people(tmp_path, count, founders, rows):
    data = people(count + 1, founders)
    array = data.take(slice(count), FREQUENCIES > 0.03)
    paths = write(array, tmp_path / "array.vcf"), write(data.take(list(rows)), tmp_path / "genomes.vcf")
    for absent in None, "ref":
        assert open_inputs(*paths, align=True, absent=absent)[0].markers == len(array.markers)


def test_loadings_show_a_family_with_rejected_candidates_and_pass_their_own_people(tmp_path):
    def loadings_of(data):
        return Loadings(
            "x", np.column_stack([folded(data.calls.mean(axis=0) / 2), np.ones(SITES, "f4")]), data.markers
        )

    family, joint, _ = with_rejected_candidates(tmp_path, 24, 2, 1)
    panel = people(200, seed=2)
    panel.calls[:, ::5] = 0
    with pytest.raises(Refused, match="only variant sites"):
        loadings_of(panel).match(open_source(joint), Reading(align=True))
    array = open_source(write(family.take(columns=FREQUENCIES > 0.03), tmp_path / "array.vcf"))
    assert loadings_of(family).match(array, Reading(align=True))[1].markers == array.markers


@pytest.mark.parametrize("suffix", [".bed", ".pgen"])
def test_plinks_file_of_a_large_family_is_judged_as_its_vcf_is(tmp_path, suffix):
    data, panel = people(2100, 4), write(people(600, seed=2), tmp_path / "panel.bed")
    joint = write(variant_sites(data), tmp_path / f"joint{suffix}")
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(joint, panel, align=True)
    assert_whole(open_inputs(joint, panel, align=True, absent="ref")[0], data)
    typed = write(data.take(columns=slice(4000)), tmp_path / f"typed{suffix}")
    assert open_inputs(typed, panel, align=True)[0].markers == 4000


@pytest.mark.parametrize("count", [1, 2, 3])
@pytest.mark.parametrize("others", [1, 50])
def test_variant_sites_show_although_both_files_count_the_rarer_allele(tmp_path, count, others):
    def bed(data, name):
        return write(as_plink_1(data, from_ped=False)[0], tmp_path / f"{name}.bed")

    few, panel = people(count), bed(people(others, seed=2), "panel")
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(bed(variant_sites(few), "few"), panel, align=True)
    assert open_inputs(bed(few.take(columns=slice(4000)), "typed"), panel, align=True)[0].markers == 4000


@pytest.mark.parametrize("count", [1, 3, 12])
@pytest.mark.parametrize("levels", [1, 5])
def test_a_frame_of_variant_sites_is_refused(tmp_path, count, levels):
    few, panel = people(count), people(50, seed=2)
    frame = frame_of(variant_sites(few), levels)
    for other in write(panel, tmp_path / "panel.bed"), frame_of(panel, levels):
        with pytest.raises(Refused, match="only variant sites"):
            open_inputs(frame, other, align=True)
        assert open_inputs(frame, other, align=True, absent="missing")[0].markers == frame.shape[1]
        assert (
            open_inputs(frame_of(few.take(columns=slice(4000)), levels), other, align=True)[0].markers == 4000
        )


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("from_ped", [True, False])
def test_a_frame_from_plink_1_does_not_lose_just_its_homozygous_variants(tmp_path, count, from_ped):
    few, panel = as_plink_1(people(count), from_ped=from_ped)[0], people(50, seed=2)
    files = write(few, tmp_path / "few.bed"), write(panel, tmp_path / "panel.vcf")
    for inputs in (frame_of(few), files[1]), (files[0], frame_of(panel)), (frame_of(few), frame_of(panel)):
        with pytest.raises(Refused, match="count different alleles"):
            open_inputs(*inputs, align=True)


@pytest.mark.parametrize("count", [12, 30, 40])
def test_sites_that_a_panels_quality_control_removed_do_not_become_reference(tmp_path, count):
    her, passed = people(1, seed=2), np.random.default_rng(7).random(SITES) > 0.08
    panel = variant_sites(people(count).take(columns=passed))
    paths = write(panel, tmp_path / "panel.vcf"), write(variant_sites(her), tmp_path / "her.vcf")
    with pytest.raises(Refused, match=r"as if a filter had removed [3-9]\.\d%"):
        open_inputs(*paths, align=True, absent="ref")
    found = open_inputs(*paths, align=True, absent="ref", extract=[marker.name for marker in panel.markers])
    assert np.array_equal(codes(found[0]), panel.calls)
    assert np.array_equal(codes(found[1]), her.calls[:, [marker.position - 100 for marker in panel.markers]])


@pytest.mark.parametrize("count", [8, 12, 25])
def test_nor_do_those_that_a_light_filter_took_from_a_few_people(tmp_path, count):
    few, panel = people(count), write(variant_sites(people(100, seed=2)), tmp_path / "panel.vcf")
    filtered = few.take(columns=np.random.default_rng(7).random(SITES) > 0.05)
    with pytest.raises(Refused, match="as if a filter had removed"):
        open_inputs(panel, write(variant_sites(filtered), tmp_path / "a.vcf"), align=True, absent="ref")
    found = open_inputs(panel, write(variant_sites(few), tmp_path / "a.vcf"), align=True, absent="ref")[1]
    assert np.array_equal(codes(found), few.calls[:, [each.position - 100 for each in found.labels.markers]])


@pytest.mark.parametrize("count", [2, 3, 4, 5])
def test_nor_do_those_of_a_couple_or_a_small_family(tmp_path, count):
    family, others = people(count, 2), people(100, seed=2)
    family.calls[:, ::10], others.calls[:, ::10] = 2, 2  # there the reference has the rare allele
    panel, passed = write(others, tmp_path / "panel.vcf"), np.random.default_rng(7).random(SITES) > 0.04
    for kept in passed, family.calls.min(axis=0) < 2:
        path = write(variant_sites(family.take(columns=kept)), tmp_path / "a.vcf")
        with pytest.raises(Refused, match="as if a filter had removed"):
            open_inputs(path, panel, align=True, absent="ref")
    assert_whole(open_inputs(write(variant_sites(family), path), panel, align=True, absent="ref")[0], family)


def test_a_filtered_panel_that_lacks_few_rare_variants_is_compared_at_its_own_sites(tmp_path):
    passed = (np.random.default_rng(7).random(SITES) > 0.08) & (FREQUENCIES > 0.008)
    panel = variant_sites(people(100).take(columns=passed))
    paths = (
        write(panel, tmp_path / "panel.vcf"),
        write(variant_sites(people(1, seed=2)), tmp_path / "her.vcf"),
    )
    assert np.array_equal(codes(open_inputs(*paths, align=True, absent="ref")[0]), panel.calls)


def _joined(first, second):
    return first._replace(counted=first.counted + second.counted, other=first.other + second.other)


def _untrimmed(first, _):
    return first._replace(counted=first.counted + "T", other=first.other + "T")


def _beside_a_deletion(first, _):
    return first._replace(counted=first.counted + "N", other=first.other + "NN")


@pytest.mark.parametrize("spelling", [_joined, _untrimmed, _beside_a_deletion])
def test_a_variant_in_another_spelling_does_not_become_reference(tmp_path, spelling):
    def with_respelt(columns):
        markers = [
            spelling(m, her.markers[at + 1]) if at in columns else m for at, m in enumerate(her.markers)
        ]
        path = write(variant_sites(replace(her, markers=markers)), tmp_path / "her.vcf")
        return open_inputs(panel, path, align=True, absent="ref")[1]

    her, panel = people(1), write(people(50, seed=2), tmp_path / "panel.vcf")
    carried = np.flatnonzero((her.calls[0, :-1] > 0) & (her.calls[0, 1:] == 0)).tolist()
    with pytest.raises(Refused, match=r"spells (50|100) variants"):
        with_respelt(carried[:50])
    lost = [carried[0], *[carried[0] + 1] * (spelling is _joined)]
    assert np.array_equal(codes(with_respelt(carried[:1])), np.delete(her.calls, lost, axis=1))


@pytest.mark.parametrize(("sizes", "typed"), [((3, 3, 3), 0), ((3,), 100), ((2, 1, 24), 0)])
def test_families_whose_joint_files_were_merged_are_refused_or_filled(tmp_path, sizes, typed):
    families = [people(size, 2, seed).calls for seed, size in enumerate(sizes, 3)]
    whole = np.vstack([*families, people(typed).calls])

    def merged(listed):
        calls = np.vstack([*(np.where(listed(each), each, 3) for each in families), people(typed).calls])
        return write(replace(people(len(calls)), calls=calls).take(columns=sites), tmp_path / "merged.vcf")

    sites, random = whole.any(axis=0) | bool(typed), np.random.default_rng(7)
    path = merged(lambda calls: calls.any(axis=0))
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(path, missing="pairwise")
    assert np.array_equal(codes(open_inputs(path, absent="ref")[0]), whole[:, sites])
    of_arrays = merged(lambda _: random.random(SITES) < 0.7)
    assert not open_inputs(of_arrays, missing="pairwise")[0].report


def cut_out(folder, count, founders):
    """The first person of a joint file, at all of its sites, and a panel."""
    her = write(variant_sites(people(count, founders)).take([0]), folder / "her.vcf")
    return her, write(people(100, seed=2), folder / "panel.bed")


def test_a_person_who_was_cut_out_of_a_trios_file_is_refused_or_filled(tmp_path):
    her, panel = cut_out(tmp_path, 3, 2)
    joint = write(variant_sites(people(100, seed=2)), tmp_path / "joint.vcf")
    assert open_inputs(her, joint, align=True, absent="ref")[0].report["absent_sites_taken_for_ref"]
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(her, panel, align=True)
    assert_whole(open_inputs(her, panel, align=True, absent="ref")[0], people(1))
    typed = people(1).take(columns=FREQUENCIES > 0.03)
    assert open_inputs(write(typed, her), panel, align=True)[0].markers == len(typed.markers)


@pytest.mark.parametrize(("count", "founders", "others"), [(5, 5, 100), (10, 10, 100), (3, 2, 10), (3, 2, 1)])
@pytest.mark.parametrize("suffix", [".vcf", ".bed"])
def test_so_is_one_of_more_founders_or_beside_fewer_people(tmp_path, count, founders, others, suffix):
    her = write(variant_sites(people(count, founders)).take([0]), tmp_path / f"her{suffix}")
    panel = write(people(others, seed=2), tmp_path / "panel.bed")
    for inputs in (her, panel), [Stored(open_source(each)) for each in (panel, her)]:
        with pytest.raises(Refused, match="only variant sites"):
            open_inputs(*inputs, align=True)
    assert_whole(open_inputs(her, panel, align=True, absent="ref")[0], people(1))
    assert open_inputs(her, panel, align=True, absent="missing")[0].markers == open_source(her).markers
    typed = people(1).take(columns=FREQUENCIES > 0.03)
    assert open_inputs(write(typed, her), panel, align=True)[0].markers == len(typed.markers)


@pytest.mark.parametrize("others", [1, 5], ids=["cut out too", "a joint file"])
def test_ref_does_not_guess_whether_it_also_means_a_person_who_was_cut_out(tmp_path, others):
    her, them = variant_sites(people(5)).take([0]), variant_sites(people(5, seed=2)).take(slice(others))
    paths = write(her, tmp_path / "her.vcf"), write(them, tmp_path / "them.vcf")
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(*paths, align=True)
    with pytest.raises(Refused, match="bcftools view -c1"):
        open_inputs(*paths, align=True, absent="ref")
    paths = write(variant_sites(her), paths[0]), write(variant_sites(them), paths[1])
    whole = np.vstack([people(1).calls, people(others, seed=2).calls])
    found = np.vstack([codes(each) for each in open_inputs(*paths, align=True, absent="ref")])
    assert sorted(found.T.tolist()) == sorted(whole[:, whole.any(axis=0)].T.tolist())


@pytest.mark.parametrize("count", [8, 25])
def test_inbred_lines_are_not_taken_for_a_filtered_panel(tmp_path, count):
    sides = [people(count, seed=seed) for seed in (1, 2)]
    sides = [replace(side, calls=2 * (side.calls > 0)) for side in sides]
    paths = [write(variant_sites(side), tmp_path / f"{at}.vcf") for at, side in enumerate(sides)]
    varying = np.vstack([side.calls for side in sides]).any(axis=0)
    assert open_inputs(*paths, align=True, absent="ref")[0].markers == varying.sum()


def test_a_chip_of_crossbreds_that_lacks_markers_at_random_passes(tmp_path):
    random = np.random.default_rng(7)
    p, kept = random.uniform(0.03, 0.97, SITES), random.random(SITES) > 0.05
    calls = sum(random.binomial(1, random.beta(4 * p, 4 - 4 * p), (700, SITES)) for _ in range(2))
    herd = write(replace(people(700), calls=calls).take(columns=kept), tmp_path / "herd.bed")
    others = write(replace(people(60), calls=random.binomial(2, p, (60, SITES))), tmp_path / "others.bed")
    for absent in None, "ref":
        assert open_inputs(herd, others, align=True, absent=absent)[0].markers == kept.sum()


@pytest.mark.parametrize("others", [1, 8])
def test_a_large_familys_bed_is_no_typed_herd_beside_another_familys_variant_sites(tmp_path, others):
    herd, family = people(120, 4), people(3 * others, 2, seed=2)
    for side in herd, family:
        side.markers[::3] = [marker._replace(counted="A", other="T") for marker in side.markers[::3]]
    paths = (
        write(variant_sites(herd), tmp_path / "herd.bed"),
        write(variant_sites(family), tmp_path / "b.vcf"),
    )
    varying = np.vstack([herd.calls, family.calls]).any(axis=0) & (np.arange(SITES) % 3 > 0)
    assert open_inputs(*paths, align=True, absent="ref")[0].markers == varying.sum()


@pytest.mark.parametrize("count", [25, 26, 27, 28])
@pytest.mark.parametrize("suffix", [".bed", ".pgen", ".vcz"])
def test_keep_hides_no_files_kind_whatever_fills_its_last_byte(tmp_path, count, suffix):
    family, panel = people(count, 4), write(people(50, seed=2), tmp_path / "panel.bed")
    joint, keep = write(variant_sites(family), tmp_path / f"joint{suffix}"), ["s1-0", "s2-0", "s2-1"]
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(joint, panel, align=True, keep=keep)
    assert_whole(open_inputs(joint, panel, align=True, keep=keep, absent="ref")[0], family.take([0]))


def lines(count, seed=1):
    haplotypes = np.random.default_rng(seed).random((count, SITES)) < FREQUENCIES
    return replace(people(count, seed=seed), calls=2 * haplotypes.astype(np.uint8))


@pytest.mark.parametrize("count", [2, 25, 60])
@pytest.mark.parametrize("others", [1, 8])
def test_a_joint_file_of_inbred_lines_is_refused_or_filled_and_a_chip_is_not(tmp_path, count, others):
    ours, theirs = lines(count), lines(others, seed=2)
    joint, other = write(variant_sites(ours), tmp_path / "a.vcf"), write(theirs, tmp_path / "b.vcf")
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(joint, other, align=True)
    varying = np.vstack([ours.calls, theirs.calls]).any(axis=0)
    found = open_inputs(joint, write(variant_sites(theirs), tmp_path / "c.vcf"), align=True, absent="ref")
    assert found[0].markers == varying.sum()
    chip = write(ours.take(columns=slice(4000)), tmp_path / "chip.vcf")
    for absent in None, "ref":
        assert open_inputs(chip, other, align=True, absent=absent)[0].markers == 4000


def test_sites_that_were_filtered_from_inbred_lines_do_not_become_reference(tmp_path):
    passed = np.random.default_rng(7).random(SITES) > 0.08
    sides = variant_sites(lines(60).take(columns=passed)), variant_sites(lines(8, seed=2))
    paths = [write(side, tmp_path / f"{at}.vcf") for at, side in enumerate(sides)]
    with pytest.raises(Refused, match="as if a filter had removed"):
        open_inputs(*paths, align=True, absent="ref")


def two_ancestries(count):
    """A panel, four foreigners, and the sites at which only those have variants."""
    random, ours, foreigners = np.random.default_rng(7), people(count), people(4, seed=2)
    foreign = (random.random(SITES) < 0.3) & (FREQUENCIES < 0.1)
    ours.calls[:, foreign] = 0
    ours.calls[1:, (FREQUENCIES < 0.004) & ~foreign] = 0
    ours.calls[0, (FREQUENCIES < 0.004) & ~foreign] = 1
    return ours, foreigners, foreign


def test_only_its_own_ancestry_joins_a_large_joint_file_unasked(tmp_path):
    ours, foreigners, foreign = two_ancestries(600)
    panel = Stored(open_source(write(variant_sites(ours), tmp_path / "panel.bed")))
    with pytest.raises(Refused, match="as for another ancestry"):
        panel.append(open_source(write(foreigners, tmp_path / "b.vcf")), align=True)
    panel.append(open_source(tmp_path / "b.vcf"), align=True, absent="missing")
    natives = replace(foreigners, calls=foreigners.calls * ~foreign)
    panel.append(open_source(write(natives, tmp_path / "c.vcf")), align=True)


@pytest.mark.parametrize(("count", "absent"), [(600, "ref"), (80, "ref"), (80, None)])
def test_nor_do_foreigners_join_one_that_is_known_to_lack_sites(tmp_path, count, absent):
    ours, foreigners, _ = two_ancestries(count)
    panel = Stored(open_source(write(variant_sites(ours), tmp_path / "panel.vcf"), absent=absent))
    with pytest.raises(Refused, match="variant sites"):
        panel.append(open_source(write(foreigners, tmp_path / "b.vcf")), align=True)


@pytest.mark.parametrize(("count", "suffix"), [(600, ".vcf"), (2100, ".bed")])
def test_a_large_joint_file_is_refused_or_filled_beside_another_ancestry(tmp_path, count, suffix):
    ours, foreigners, foreign = two_ancestries(count)
    panel = write(variant_sites(ours), tmp_path / f"panel{suffix}")
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(panel, write(foreigners, tmp_path / "b.vcf"), align=True)
    found = open_inputs(panel, write(variant_sites(foreigners), tmp_path / "b.vcf"), align=True, absent="ref")
    assert found[0].markers == np.vstack([ours.calls, foreigners.calls]).any(axis=0).sum()
    natives = write(replace(foreigners, calls=foreigners.calls * ~foreign), tmp_path / "b.vcf")
    assert open_inputs(panel, natives, align=True)[0].markers == ours.calls.any(axis=0).sum()


@open_bug("N1607")
def test_a_line_that_was_cut_out_of_a_joint_file_is_found_beside_a_single_line(tmp_path):
    one = write(variant_sites(lines(5)).take([0]), tmp_path / "one.vcf")
    with suppress(Refused):
        if open_inputs(one, write(lines(1, seed=2), tmp_path / "b.vcf"), align=True)[0].markers < SITES:
            raise BugShows


@open_bug("N1609")
def test_a_filter_is_found_in_one_persons_file(tmp_path):
    passed = np.random.default_rng(7).random(SITES) > 0.1
    her = write(variant_sites(people(1).take(columns=passed)), tmp_path / "her.vcf")
    with suppress(Refused):
        found = open_inputs(her, write(people(100, seed=2), tmp_path / "b.bed"), align=True, absent="ref")[0]
        if found.markers == SITES:
            raise BugShows


@open_bug("N1603")
def test_plink_1s_trio_passes_on_a_panel_of_very_common_markers(tmp_path):
    random = np.random.default_rng(7)
    calls = random.binomial(2, random.uniform(0.3, 0.7, 20_000), (53, 20_000))
    calls[2] = random.binomial(1, calls[:2] / 2).sum(axis=0)
    data = replace(study(53, 20_000), calls=calls)
    trio = write(as_plink_1(data.take(slice(3), slice(15_000)), from_ped=False)[0], tmp_path / "trio.bed")
    try:
        open_inputs(trio, write(data.take(slice(3, None)), tmp_path / "panel.vcf"), align=True)
    except Refused:
        raise BugShows from None
