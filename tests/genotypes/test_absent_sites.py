"""Files that list only where their samples differ from the reference, as variant callers write them."""

from dataclasses import replace

import numpy as np
import pytest

from kinmul import Refused
from kinmul.client.cohorts.inputs import read_inputs
from kinmul.data.cohorts.reading import Reading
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
    ("people", "suffix", "order"), [(1, ".vcf", 1), (1, ".bcf", -1), (1, ".bed", 1), (3, ".vcf", 1)]
)
def test_variant_sites_alone_are_refused_and_with_ref_give_what_all_sites_give(
    tmp_path, panel, people, suffix, order
):
    few = ALL.take(slice(people))
    whole, sparse = write(few, tmp_path / "all.bed"), write(variant_sites(few), tmp_path / f"some{suffix}")
    with pytest.raises(Refused, match=r"only variant sites.*--absent ref.*--absent missing"):
        read(*[sparse, panel][::order])
    expected = by_marker(read(*[whole, panel][::order]))
    assert by_marker(read(*[sparse, panel][::order], absent="ref")) == expected
    listed = {marker.name for marker in variant_sites(few).markers}
    assert by_marker(read(*[sparse, panel][::order], absent="missing")).keys() == listed & expected.keys()


def test_two_peoples_variant_sites_make_their_union(tmp_path):
    paths = [write(variant_sites(ALL.take([row])), tmp_path / f"{row}.vcf") for row in (0, 1)]
    both = variant_sites(ALL.take([0, 1]))
    calls = zip(both.markers, both.calls.T.tolist(), strict=True)
    assert by_marker(read(*paths, absent="ref")) == {m.name: x for m, x in calls if m.alleles != ("A", "T")}


@pytest.mark.parametrize("suffix", [".vcf", ".bed"])
@pytest.mark.parametrize("rows", [slice(None), slice(7, 8)])
def test_a_merged_file_is_refused_and_with_ref_gets_its_zeros_back(tmp_path, suffix, rows):
    path = write(merged(ALL, rows), tmp_path / f"merged{suffix}")
    with pytest.raises(Refused, match="no 0/0 calls" + (".* such as s7," if rows.start else ", so")):
        read(path, missing="pairwise")
    assert np.array_equal(codes(*read(path, absent="ref")), ALL.calls)
    assert np.array_equal(codes(*read(path, absent="missing", missing="pairwise")), merged(ALL, rows).calls)


def test_ref_invents_no_call_for_what_failed_was_dropped_or_is_on_another_chromosome(tmp_path, panel):
    person = variant_sites(ALL.take([0], slice(2001)))
    failed, dropped = [column for column, each in enumerate(person.markers) if each.other != "T"][:2]
    person.calls[0, failed] = 3
    path = write(person.relabel(dropped, counted="AA,CC"), tmp_path / "person.vcf")
    found = by_marker(read(path, panel, absent="ref", drop_unusable=True, missing="pairwise"))
    assert found[person.markers[failed].name][0] == 3
    clear = {marker.name for marker in ALL.markers[:2001] if marker.alleles != ("A", "T")}
    assert found.keys() == clear - {person.markers[dropped].name}


def test_ref_changes_nothing_in_files_that_have_their_zeros(tmp_path, panel):
    path = write(study(2, 3001, missing=0.1).take(columns=slice(0, None, 2)), tmp_path / "array.vcf")
    plain, told = (by_marker(read(path, panel, missing="pairwise", absent=each)) for each in (None, "ref"))
    assert plain == told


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
        read(*paths, absent="ref")


def test_ref_is_refused_for_an_exome_against_a_whole_genome(tmp_path, panel):
    exome = write(variant_sites(ALL.take([0], slice(0, None, 20))), tmp_path / "exome.vcf")
    with pytest.raises(Refused, match="regions that were sequenced"):
        read(exome, panel, absent="ref")
