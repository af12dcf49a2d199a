"""Files and words that are wrong in a way that their bytes cannot show. Each test first reads a sound one."""

from dataclasses import replace

import numpy as np
import pytest

from kinmul import Refused
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.opening import open_inputs
from tests.genotypes.test_joint_files import SITES, people
from tests.genotypes.test_merged_studies import genomes, unlisted
from tests.genotypes.test_species import file_of, one_on
from tests.genotypes.writers import codes, study, variant_sites, write
from tests.open_bugs.marker import BugShows, open_bug


def require_right_or_refused(read, truth):
    try:
        found = codes(read())
    except Refused:
        return
    if not np.array_equal(found, truth):
        raise BugShows(f"wrong calls of the shape {found.shape} were read, where the truth has {truth.shape}")


@open_bug("N1609")
def test_a_filtered_file_that_is_called_ref_gets_no_invented_calls(tmp_path):
    her, panel = people(1), write(people(100, seed=2), tmp_path / "panel.bed")
    passed = np.random.default_rng(7).random(SITES) > 0.1

    def beside_the_panel(data, name):
        path = write(variant_sites(data), tmp_path / name)
        return open_inputs(panel, path, align=True, absent="missing,ref")[1]

    assert np.array_equal(codes(beside_the_panel(her, "whole.vcf")), her.calls)
    require_right_or_refused(lambda: beside_the_panel(her.take(columns=passed), "filtered.vcf"), her.calls)


@open_bug("N3290")
@pytest.mark.parametrize("name", ["cut.vcf", "changed.bed"])
def test_damage_to_a_file_without_checksums_is_noticed(tmp_path, name):
    path = write(data := study(8, 50), tmp_path / name)
    assert np.array_equal(codes(open_source(path)), data.calls)
    sound = path.read_bytes()
    if name == "cut.vcf":
        path.write_bytes(b"".join(sound.splitlines(keepends=True)[:-5]))
    else:
        path.write_bytes(sound[:-1] + (b"\0" if sound[-1] else b"\xff"))
    require_right_or_refused(lambda: open_source(path), data.calls)


@open_bug("N3290")
def test_a_centred_array_without_a_minus_one_is_not_read_a_copy_too_low():
    calls = study(8, 50).calls.astype(np.int8)
    assert np.array_equal(codes(open_source(calls - 1, minus_one="genotype")), calls)
    backcross = np.maximum(calls, 1)
    require_right_or_refused(lambda: open_source(backcross - 1), backcross)


@open_bug("N3290")
def test_an_undeclared_species_with_few_markers_keeps_its_autosomes(tmp_path):
    markers, truth = one_on(22, 23), study(4, 2).calls
    declared = file_of(markers, tmp_path / "declared.vcf", autosomes=29)
    assert np.array_equal(codes(open_source(declared, autosomes=True)), truth)
    require_right_or_refused(lambda: open_source(file_of(markers, tmp_path / "a.bed"), autosomes=True), truth)


@open_bug("N3290")
def test_a_merge_that_has_lost_its_header_and_its_rare_variants_is_asked_for_its_word(tmp_path):
    data = genomes(2000)
    data = data.take(columns=data.calls.sum(axis=0) >= 5)
    calls = np.where(unlisted(data, [1000, 1000]), 3, data.calls)
    path = write(replace(data, calls=calls), tmp_path / "merged.bed")
    assert np.array_equal(codes(open_source(path, absent="merged")), data.calls)
    require_right_or_refused(lambda: open_source(path, missing="pairwise"), data.calls)


@open_bug("N3185")
def test_one_file_that_was_filtered_by_frequency_is_not_taken_for_a_merge(tmp_path):
    rng, samples, sites = np.random.default_rng(0), 60, 8000
    calls = rng.binomial(2, 0.5 * 1000 ** -rng.random(sites), (samples, sites)).astype(np.uint8)
    calls[rng.random(calls.shape) < np.minimum(0.1 * rng.exponential(1, sites), 0.5)] = 3
    data, frequency = (
        replace(study(samples, sites), calls=calls),
        (calls % 3).sum(0) / (2 * (calls < 3).sum(0)),
    )
    whole, common = (data.take(np.arange(samples), frequency >= least) for least in (1e-9, 0.01))
    assert open_source(write(whole, tmp_path / "whole.bed"), missing="pairwise").samples == samples
    try:
        open_source(write(common, tmp_path / "common.bed"), missing="pairwise")
    except Refused as refusal:
        assert "--absent missing" in str(refusal)
        raise BugShows("it is asked for its word") from refusal
