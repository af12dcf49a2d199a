"""Which markers are compared does not depend on a few people's genotypes, or on how variants are spelt."""

from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

from kinmul import Refused
from tests.genotypes.opening import open_inputs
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


def test_two_people_from_plink_1_may_have_been_typed_on_different_arrays(tmp_path):
    one, other = (as_plink_1(people(1, seed=seed))[0] for seed in (1, 2))
    paths = write(one.take(columns=slice(5000)), tmp_path / "one.bed"), write(other, tmp_path / "other.bed")
    a, b = (codes(each).astype(int) for each in open_inputs(*paths, align=True, absent="missing"))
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
    found = open_inputs(write(panel, tmp_path / "panel.bed"), her, align=True, absent="missing")[1]
    assert np.array_equal(codes(found), np.delete(data.calls[:1], slice(None, None, 5), axis=1))


def frame_of(data, levels=5):
    names = ["SNP", "CHR", "POS", "COUNTED", "ALT"][:levels]
    columns = pd.MultiIndex.from_tuples([marker[:levels] for marker in data.markers], names=names)
    return pd.DataFrame(data.calls, data.samples, columns)


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("from_ped", [True, False])
def test_a_frame_from_plink_1_does_not_lose_just_its_homozygous_variants(tmp_path, count, from_ped):
    few, panel = as_plink_1(people(count), from_ped=from_ped)[0], people(50, seed=2)
    files = write(few, tmp_path / "few.bed"), write(panel, tmp_path / "panel.vcf")
    for inputs in (frame_of(few), files[1]), (files[0], frame_of(panel)), (frame_of(few), frame_of(panel)):
        with pytest.raises(Refused, match="count different alleles"):
            open_inputs(*inputs, align=True, absent="missing")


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
        return open_inputs(panel, path, align=True, absent="missing,ref")[1]

    her, panel = people(1), write(people(50, seed=2), tmp_path / "panel.vcf")
    carried = np.flatnonzero((her.calls[0, :-1] > 0) & (her.calls[0, 1:] == 0)).tolist()
    with pytest.raises(Refused, match=r"spells (50|100) variants"):
        with_respelt(carried[:50])
    lost = [carried[0], *[carried[0] + 1] * (spelling is _joined)]
    assert np.array_equal(codes(with_respelt(carried[:1])), np.delete(her.calls, lost, axis=1))
