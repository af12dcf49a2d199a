"""Which markers are compared does not depend on the genotypes in a jointly called file, or in PLINK 1's."""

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
from tests.genotypes.writers import as_plink_1, codes, study, variant_sites, write

SITES = 6000
FREQUENCIES = 0.95 * 300 ** -np.random.default_rng(0).random(SITES)  # most variants of a genome are rare


def people(count, founders=None, seed=1):
    """Those after the founders are their children."""
    random = np.random.default_rng(seed)
    calls = random.binomial(2, FREQUENCIES, (count, SITES)).astype(np.uint8)
    for child in range(founders or count, count):
        mother = 2 * child % founders
        calls[child] = random.binomial(1, calls[mother : mother + 2] / 2).sum(axis=0)
    return replace(study(1, SITES), calls=calls, samples=[f"s{seed}-{row}" for row in range(count)])


def assert_whole(source, data):
    columns = [marker.position - 100 for marker in source.labels.markers]
    assert len(columns) == SITES
    assert np.array_equal(codes(source), data.calls[:, columns])


@pytest.mark.parametrize(
    ("count", "founders"), [(15, 2), (21, None), (100, None), (24, 2), (60, 12), (600, 4)]
)
@pytest.mark.parametrize("others", [1, 50])
def test_a_joint_file_of_few_founders_is_refused_or_filled_and_a_typed_one_is_not(
    tmp_path, count, founders, others
):
    data, panel = people(count, founders), write(people(others, seed=2), tmp_path / "panel.bed")
    joint = write(variant_sites(data), tmp_path / "joint.vcf")
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(joint, panel, align=True)
    assert_whole(open_inputs(joint, panel, align=True, absent="ref")[0], data)
    typed = write(data.take(columns=slice(4000)), tmp_path / "typed.vcf")
    for absent in None, "ref":
        assert open_inputs(typed, panel, align=True, absent=absent)[0].markers == 4000


def with_rejected_candidates(folder, count, founders, others):
    """The truth, its joint file, and another cohort. A caller suspects a variant at every fifth site."""
    data, panel = people(count, founders), people(others, seed=2)
    data.calls[:, ::5], panel.calls[:, ::5] = 0, 0
    listed = data.take(columns=data.calls.any(axis=0) | (np.arange(SITES) % 5 == 0))
    return data, write(listed, folder / "joint.vcf"), write(panel, folder / "panel.bed")


def test_a_joint_file_passes_if_it_lacks_too_little_to_matter(tmp_path):
    panel = people(50, seed=2)
    large = write(variant_sites(people(300)), tmp_path / "large.vcf")
    assert open_inputs(large, write(panel, tmp_path / "genomes.bed"), align=True)[0].markers < SITES
    families, array = variant_sites(people(150, 30)), panel.take(columns=FREQUENCIES > 0.04)
    paths = write(families, tmp_path / "families.vcf"), write(array, tmp_path / "array.bed")
    assert open_inputs(*paths, align=True)[0].markers < len(array.markers)


@pytest.mark.parametrize("mothers_call", [0, 1], ids=["backcross", "F2"])
def test_a_cross_that_was_typed_at_its_own_markers_passes(tmp_path, mothers_call):
    halves = np.random.default_rng(3).binomial(1, [[[mothers_call / 2]], [[0.5]]], (2, 60, SITES))
    cross = replace(people(60), calls=halves.sum(axis=0))
    fewer = write(cross.take(slice(30), slice(4000)), tmp_path / "fewer.vcf")
    assert open_inputs(fewer, write(cross, tmp_path / "all.vcf"), align=True)[0].markers == 4000


def test_a_large_familys_sites_serve_a_projection_but_no_other_people(tmp_path):
    family, others = variant_sites(people(30, 2)), people(50, seed=2)
    source, panel = open_source(write(family, tmp_path / "joint.vcf")), write(others, tmp_path / "panel.bed")
    frame = pd.DataFrame(others.calls, columns=[marker.name for marker in others.markers])
    for stored in Stored(source), Stored(replace(source, steps=source.steps[:1])):  # as earlier versions did
        with pytest.raises(Refused, match="only variant sites"):
            open_inputs(stored, panel, align=True)
        with pytest.raises(Refused, match="variant sites of its first few samples"):
            stored.append(open_source(panel), align=True)
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(source, frame, align=True)
    numbers = np.column_stack([folded(family.calls.mean(axis=0) / 2), np.ones(source.markers, "f4")])
    loadings = Loadings("family", numbers, family.markers, source.steps)
    assert loadings.match(open_source(panel), Reading(align=True))[1].markers == source.markers


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("from_ped", [True, False])
def test_plink_1s_indels_of_a_few_people_go_whatever_their_calls(tmp_path, count, from_ped):
    data = people(30)
    data.markers[::5] = [marker._replace(counted="AT", other="A") for marker in data.markers[::5]]
    panel, few = write(data, tmp_path / "panel.vcf"), data.take(slice(count))
    path = write(as_plink_1(few, from_ped=from_ped)[0], tmp_path / "few.bed")
    found = open_inputs(panel, path, align=True)[1]
    assert np.array_equal(codes(found), np.delete(few.calls, slice(None, None, 5), axis=1))
    assert found.report["dropped_ambiguous"] == SITES // 5
    assert_whole(open_inputs(panel, write(few, tmp_path / "few.vcf"), align=True)[1], few)


def test_variant_sites_show_although_plink_1_counts_the_rarer_allele(tmp_path):
    path = write(as_plink_1(variant_sites(people(1)), from_ped=False)[0], tmp_path / "one.bed")
    with pytest.raises(Refused, match="only variant sites"):
        open_inputs(path, write(people(50, seed=2), tmp_path / "panel.vcf"), align=True)


def test_two_people_from_plink_1_may_have_been_typed_on_different_arrays(tmp_path):
    one, other = (as_plink_1(people(1, seed=seed))[0] for seed in (1, 2))
    paths = write(one.take(columns=slice(5000)), tmp_path / "one.bed"), write(other, tmp_path / "other.bed")
    a, b = (codes(each).astype(int) for each in open_inputs(*paths, align=True))
    assert ((a - b) ** 2).sum() == (
        (people(1).calls.astype(int) - people(1, seed=2).calls)[0, :5000] ** 2
    ).sum()
    assert a.shape == (1, 5000)


def test_a_panels_split_sites_go_whatever_the_calls_of_a_person_from_plink_1(tmp_path):
    data = people(30)
    seconds = [marker._replace(name=".", counted="C") for marker in data.markers[::5]]
    panel = replace(
        data, calls=np.pad(data.calls, ((0, 0), (0, len(seconds)))), markers=data.markers + seconds
    )
    her = write(as_plink_1(data.take([0]))[0], tmp_path / "her.bed")
    found = open_inputs(write(panel, tmp_path / "panel.bed"), her, align=True)[1]
    assert np.array_equal(codes(found), np.delete(data.calls[:1], slice(None, None, 5), axis=1))
