"""A file of variant sites with `ref` gives exactly what the complete file of the same genotypes gives.

Each case draws people, the traits of their files, and a road. No road may be refused. KINMUL_ROADS=2000 draws
more cases.
"""

import os
from dataclasses import dataclass, replace

import numpy as np
import pytest

from kinmul.analyses.steps.standardised import folded
from kinmul.client.export.eigenvec import Loadings, numbers_in
from kinmul.data.cohorts.batches import read_batch
from kinmul.data.cohorts.merging import merged
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from kinmul.data.labels import Marker
from tests.genotypes.opening import open_inputs
from tests.genotypes.storing import Stored
from tests.genotypes.writers import Study, codes, variant_sites, vcf_text, write

# Each region's first position and its number of sites. No two regions share a position.
REGIONS = {str(number): (10_000_000 * number, 40) for number in range(1, 9)} | {
    "PAR1": (100_000, 20),
    "X": (120_000_000, 40),
    "PAR2": (155_800_000, 10),
    "Y": (7_000_000, 10),
    "MT": (1_000, 10),
}
ON_X = {"PAR1": "X", "PAR2": "X"}
SPELLINGS = {
    "plain": lambda region: ON_X.get(region, region),
    "prefixed": lambda region: "chr" + (ON_X | {"MT": "M"}).get(region, region),
    "numbered": lambda region: {"PAR1": "23", "X": "23", "PAR2": "23", "Y": "24", "MT": "26"}.get(
        region, region
    ),
    "with XY": lambda region: {"PAR1": "25", "X": "23", "PAR2": "25", "Y": "24", "MT": "26"}.get(
        region, region
    ),
    "split": lambda region: region,
}
ALLELES = [("G", "A"), ("T", "C"), ("A", "C"), ("T", "A"), ("ATC", "A"), ("C", "CT")]
TRAITS = [
    "coded indels",
    "numbered panel",
    "split genomes",
    "any spellings",
    "short list",
    "exclusions",
    "no IDs",
    "unnamed alleles",
    "half calls",
    "autosomes",
]
PANEL, GENOMES = 30, 3


@dataclass
class Case:
    panel: object
    files: list  # of two sets of people
    word: str
    options: dict


def draw(folder, seed, traits):
    """Returns the true calls by position, and the case with complete files and with only variant sites."""
    random = np.random.default_rng(seed)
    regions = [region for region, (_, sites) in REGIONS.items() for _ in range(sites)]
    positions = [start + 100 * at for start, sites in REGIONS.values() for at in range(sites)]
    kinds = random.choice(len(ALLELES), len(regions), p=[0.3, 0.25, 0.2, 0.1, 0.08, 0.07])
    calls = random.binomial(2, random.uniform(0.05, 0.5, len(kinds)), (PANEL + 2 * GENOMES, len(kinds)))
    firsts = np.isin(positions, [start for start, _ in REGIONS.values()])
    calls[PANEL:, firsts] = 1  # a chromosome without any line is not filled
    is_unnamed = (kinds < 3) & (random.random(len(kinds)) < 0.2) & ("unnamed alleles" in traits)
    calls[:PANEL, is_unnamed] = 0

    def study(rows, spelling):
        markers = [
            Marker(f"rs{at}", SPELLINGS[spelling](region), at, *ALLELES[kind])
            for region, at, kind in zip(regions, positions, kinds, strict=True)
        ]
        return Study(calls[rows].astype(np.uint8), [f"s{row}" for row in rows], markers)

    spellings = ["numbered" if "numbered panel" in traits else "plain"]
    spellings += ["split" if "split genomes" in traits else "prefixed"] * 2
    if "any spellings" in traits:
        spellings = random.choice(list(SPELLINGS), 3).tolist()
    panel = study(range(PANEL), spellings[0])
    for at in np.flatnonzero(is_unnamed):
        panel.markers[at] = panel.markers[at]._replace(counted=str(random.choice([".", "0"])))
    for at in np.flatnonzero(kinds > 3) if "coded indels" in traits else ():
        coded = [("I", "D"), ("D", "I"), ("TC", "-")][random.integers(3)]
        panel.markers[at] = panel.markers[at]._replace(counted=coded[0], other=coded[1])
    panel = panel.take(columns=random.random(len(kinds)) < 0.8)
    names = [marker.name for marker in panel.markers]

    options = {"align": True, "missing": "pairwise", "autosomes_if_known": "autosomes" in traits}
    if "short list" in traits:
        options["extract"] = random.choice(names, 16, replace=False).tolist()
    if "exclusions" in traits:
        options["exclude"] = random.choice(names, len(names) // 10, replace=False).tolist()
    complete, sparse = [], []
    for number, spelling in enumerate(spellings[1:]):
        start = PANEL + number * GENOMES
        people = study(range(start, start + random.integers(1, GENOMES + 1)), spelling)
        suffix = random.choice([".vcf", ".bcf", ".bed", ".pgen"])
        complete.append(write(people, folder / f"complete{number}{suffix}"))
        listed = variant_sites(people)
        if "no IDs" in traits:
            listed = replace(listed, markers=[marker._replace(name=".") for marker in listed.markers])
        if "half calls" in traits:
            spelt = np.where(
                listed.calls == 1, random.choice(["./1", "1|.", "0/1"], listed.calls.shape), "./."
            )
            rows = np.where(listed.calls == 2, "1/1", spelt).T
            text = vcf_text(
                listed.samples, [(m, "GT", row) for m, row in zip(listed.markers, rows, strict=True)]
            )
            (folder / f"sparse{number}.vcf").write_text(text)
            sparse.append(folder / f"sparse{number}.vcf")
        else:
            sparse.append(write(listed, folder / f"sparse{number}{suffix}"))
    path, word = write(panel, folder / "panel.bed"), "merged" if "half calls" in traits else "ref"
    truth = dict(zip(positions, calls.T, strict=True))
    return truth, Case(path, complete, "missing", options), Case(path, sparse, word, options)


def stored(path, word):
    return Stored(open_source(path, absent=word, missing="pairwise"))


def panel_first(case):
    return open_inputs(case.panel, case.files[0], absent=f"missing,{case.word}", **case.options)


def genomes_first(case):
    return open_inputs(case.files[0], case.panel, absent=f"{case.word},missing", **case.options)


def both_stored(case):
    return open_inputs(stored(case.files[0], case.word), stored(case.panel, "missing"), **case.options)


def appended(case):
    options = case.options | {"absent": f"missing,{case.word}", "allow_marker_loss": True}
    batch = read_batch(case.files[0], Reading(**options))
    grown = stored(case.panel, "missing").append(batch, **options)._open("pairwise")
    return [grown.take(np.flatnonzero(codes(grown)[-1] != 3))]


def projected(case, cohort=None, word=None):
    panel = open_source(case.panel, autosomes_if_known=case.options["autosomes_if_known"])
    places = np.arange(panel.markers, dtype="f4")
    loadings = Loadings(
        "panel", np.column_stack([folded(codes(panel).mean(axis=0) / 2), places]), panel.labels.markers
    )
    options = case.options | {"absent": word or case.word}
    [source] = open_inputs(cohort or case.files[0], onto_loadings=True, **options)
    held, source = loadings.match(source, Reading(**options))
    loaded = [panel.labels.markers[int(at)] for at in numbers_in(held)[1].ravel()]
    assert [marker.position for marker in loaded] == [marker.position for marker in source.labels.markers]
    return [source]


def projected_when_stored(case):
    return projected(case, stored(case.files[0], case.word), "missing")


def merged_and_filtered(case):
    """The lists then go by the merged cohort's names, and the autosomes by its chromosomes."""
    sides = open_inputs(
        case.files[0], case.panel, align=True, absent=f"{case.word},missing", missing="pairwise"
    )
    options = case.options | {"align": False, "allow_marker_loss": True}
    [both] = open_inputs(Stored(merged(*sides, Reading())), **options)
    return [
        both.take([at for at, m in enumerate(both.labels.markers) if not is_pseudo_autosomal(m.position)])
    ]


def merged_twice(case):
    sides = open_inputs(*case.files, align=True, absent=f"{case.word},{case.word}", missing="pairwise")
    options = case.options | {"autosomes_if_known": False}
    return open_inputs(case.panel, Stored(merged(*sides, Reading())), absent="missing", **options)


def is_pseudo_autosomal(position):
    """Whether these count as autosomal depends on the spelling, and a merge takes one of the two."""
    return any(0 <= position - REGIONS[region][0] < 10_000 for region in ON_X)


ROADS = [
    panel_first,
    genomes_first,
    both_stored,
    appended,
    projected,
    projected_when_stored,
    merged_and_filtered,
    merged_twice,
]


def outcome(sources, truth):
    """Returns the markers' positions in their order, after checking each call against the truth."""
    positions = [marker.position for marker in sources[0].labels.markers]
    for source in sources:
        rows = [int(sample[1:]) for sample in source.labels.samples]
        assert np.array_equal(codes(source), np.array([truth[at][rows] for at in positions]).T)
    return positions


def check(folder, seed, traits, road):
    truth, complete, sparse = draw(folder, seed, traits)
    assert outcome(road(sparse), truth) == outcome(road(complete), truth), traits


@pytest.mark.parametrize("road", ROADS)
@pytest.mark.parametrize("trait", ["plain", *TRAITS, "short list, no IDs", "exclusions, no IDs"])
def test_one_trait_on_each_road(tmp_path, trait, road):
    check(tmp_path, 1, set(trait.split(", ")), road)


@pytest.mark.parametrize("seed", range(int(os.environ.get("KINMUL_ROADS", "160"))))
def test_random_traits_on_a_random_road(tmp_path, seed):
    random = np.random.default_rng([seed, 1])
    check(tmp_path, seed, {each for each in TRAITS if random.random() < 0.4}, ROADS[seed % len(ROADS)])
