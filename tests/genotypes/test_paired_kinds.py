"""Pairs every kind of file with every other. A pair is asked for its words, unless its markers are equal.

With its true words, each gives the true calls at every marker that both cohorts know. KINMUL_PAIRS=5 draws
other people.
"""

import os
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pytest

from kinmul import Refused
from kinmul.analyses.steps.standardised import folded
from kinmul.client.export.eigenvec import Loadings
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.opening import open_inputs
from tests.genotypes.storing import Stored
from tests.genotypes.test_joint_files import FREQUENCIES, SITES, people
from tests.genotypes.writers import as_plink_1, codes, study, variant_sites, write

SEED, KINDS, USED = int(os.environ.get("KINMUL_PAIRS", "0")), 29, slice(1500)
MARKERS = study(1, SITES).markers[USED]  # all on one chromosome
PAIRWISE = {"align": True, "missing": "pairwise"}


class Kind(NamedTuple):
    name: str
    truth: np.ndarray
    known: np.ndarray  # for each site, whether the file and its word give its calls
    listed: np.ndarray
    word: str
    undeclared: Source
    declared: Source


def drawn(seed):
    """Yields each kind's name, its people, what their file has, and its true word."""
    random = np.random.default_rng([seed, 1])

    def lines(count):
        calls = 2 * (random.random((count, SITES)) < FREQUENCIES).astype(np.uint8)
        return replace(people(count, seed=seed), calls=calls)

    groups = {"one": (1,), "a trio": (3, 2), "a family": (24, 2), "30": (30,), "150": (150,)}
    cohorts = {name: people(*sizes, seed=seed) for name, sizes in groups.items()}
    for name, everywhere in (cohorts | {"a line": lines(1), "lines": lines(8)}).items():
        data = everywhere.take(columns=USED)
        yield f"a chip of {name}", data, data.take(columns=random.random(len(MARKERS)) < 0.9), "missing"
        yield f"common markers of {name}", data, data.take(columns=FREQUENCIES[USED] > 0.02), "missing"
        yield f"variant sites of {name}", data, variant_sites(data), "ref"
        if name in ("one", "a family"):
            candidates = data.calls.any(axis=0) | (random.random(len(MARKERS)) < 0.1)
            yield f"rejected candidates of {name}", data, data.take(columns=candidates), "ref"
        if len(data.samples) > 1:
            yield f"one cut out of {name}", data.take([0]), variant_sites(data).take([0]), "ref"
    listed = variant_sites(data := people(12, seed=seed).take(columns=USED))
    yield "merged genomes", data, replace(listed, calls=np.where(listed.calls, listed.calls, 3)), "merged"


def sites_of(markers):
    return np.isin([marker.position for marker in MARKERS], [marker.position for marker in markers])


@pytest.fixture(scope="module")
def sides(tmp_path_factory):
    def kinds(seed):
        folder, random = tmp_path_factory.mktemp("kinds"), np.random.default_rng(seed)
        for number, (name, truth, data, word) in enumerate(drawn(seed)):
            path = write(data, folder / f"{number}{random.choice(['.vcf', '.bed', '.pgen', '.bcf'])}")
            listed, undeclared = sites_of(data.markers), open_source(path, absent="missing", **PAIRWISE)
            undeclared = replace(undeclared, steps=undeclared.steps[:-1])
            known, declared = listed | (word != "missing"), open_source(path, absent=word)
            yield Kind(name, truth.calls, known, listed, word, undeclared, declared)

    found = list(kinds(2 * SEED + 1)), list(kinds(2 * SEED + 2))
    assert len(found[0]) == KINDS
    return found


def assert_true(sources, kinds):
    expected = np.all([kind.known for kind in kinds], axis=0) & np.any([k.listed for k in kinds], axis=0)
    for source, kind in zip(sources, kinds, strict=True):
        columns = [marker.position - 100 for marker in source.labels.markers]
        assert sorted(columns) == np.flatnonzero(expected).tolist(), [kind.name for kind in kinds]
        assert np.array_equal(codes(source), kind.truth[:, columns]), [kind.name for kind in kinds]


@pytest.mark.parametrize("first", range(KINDS))
def test_two_kinds_are_asked_unless_their_markers_are_the_same_and_are_right_with_their_words(sides, first):
    a, cohort = sides[0][first], Stored(sides[0][first].declared)
    for b in sides[1][first:]:
        if np.array_equal(a.listed, b.listed):
            assert_true(open_inputs(a.undeclared, b.undeclared, **PAIRWISE), (a, b))
        else:
            with pytest.raises(Refused, match="does not list"):
                open_inputs(a.undeclared, b.undeclared, **PAIRWISE)
        assert_true(open_inputs(a.undeclared, b.undeclared, align=True, absent=f"{a.word},{b.word}"), (a, b))
        assert_true(open_inputs(cohort, Stored(b.declared), align=True), (a, b))


@pytest.mark.parametrize("number", range(KINDS))
def test_each_kind_is_asked_when_it_is_appended_or_projected_and_is_right_with_its_word(
    tmp_path, sides, number
):
    kind, panel = sides[0][number], people(100, seed=1000 + SEED).take(columns=USED)
    cohort = Stored(open_source(write(panel, tmp_path / "panel.bed")))
    numbers = np.column_stack([folded(panel.calls.mean(axis=0) / 2), np.ones(len(MARKERS), "f4")])

    def appended(source):
        batch = codes(cohort.append(source, **PAIRWISE)._open("pairwise"))[100:]
        assert np.array_equal(batch, np.where(kind.known, kind.truth, 3))

    def projected(source):
        found = Loadings("panel", numbers, panel.markers).match(source, Reading(**PAIRWISE))[1]
        assert np.array_equal(codes(found), kind.truth[:, kind.known])

    for road in appended, projected:
        with pytest.raises(Refused, match="does not list"):
            road(kind.undeclared)
        road(replace(kind.declared, missing="pairwise"))


def test_plink_1s_typed_trio_at_very_common_markers_is_taken_at_its_word(tmp_path):
    random = np.random.default_rng(7)
    calls = random.binomial(2, random.uniform(0.3, 0.7, 20_000), (53, 20_000))
    calls[2] = random.binomial(1, calls[:2] / 2).sum(axis=0)
    data = replace(study(53, 20_000), calls=calls)
    trio = write(as_plink_1(data.take(slice(3), slice(15_000)), from_ped=False)[0], tmp_path / "trio.bed")
    panel = write(data.take(slice(3, None)), tmp_path / "panel.vcf")
    assert np.array_equal(
        codes(open_inputs(panel, trio, align=True, absent="missing")[1]), calls[:3, :15_000]
    )


def test_a_filtered_file_of_variant_sites_is_right_with_the_markers_that_passed(tmp_path):
    her, passed = people(1), np.random.default_rng(7).random(SITES) > 0.1
    path = write(variant_sites(kept := her.take(columns=passed)), tmp_path / "her.vcf")
    panel, names = write(people(100, seed=2), tmp_path / "b.bed"), [marker.name for marker in kept.markers]
    found = open_inputs(panel, path, align=True, absent="missing,ref", extract=names)[1]
    assert np.array_equal(codes(found), kept.calls)
