"""`qc` lists contaminated samples, and no clean person for her ancestry."""

import numpy as np
import pytest

import kinmul
from tests.genotypes.writers import study, write

MARKERS = 10_000
# Each population's people and its drift from the common ancestors.
COHORTS = {
    "three continents": {0.24: 450, 0.25: 150, 0.26: 100},
    "a diverse minority": {0.25: 700, 0.02: 20},
    "two breeds": {0.39: 350, 0.4: 350},
}


def clean_people(random, populations, markers=MARKERS):
    """People of each population, and then children of two of them, admixed people and inbred ones."""
    ancestral, drift = random.uniform(0.05, 0.95, markers), np.array(list(populations))[:, None]
    frequencies = random.beta(ancestral * (1 / drift - 1), (1 - ancestral) * (1 / drift - 1))
    each = np.eye(len(populations))
    unmixed = np.repeat(each, list(populations.values()), axis=0)
    mother, father = (
        np.vstack([unmixed, each[[parent] * 30], random.dirichlet(each.sum(axis=0), 40), each[[0] * 10]])
        for parent in (0, 1)
    )
    first, second = (random.random((len(mother), markers)) < side @ frequencies for side in (mother, father))
    second[-10:, ::4] = first[-10:, ::4]
    return first.astype(np.int8) + second


def contaminate(random, calls, rows, share):
    """Where the other person's DNA differs, this share of a sample's calls become heterozygous."""
    for row in rows:
        calls[row, (calls[row] != calls[row + 1]) & (random.random(calls.shape[1]) < share)] = 1


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("name", COHORTS)
def test_exactly_the_contaminated_are_listed_in_any_order(name, seed):
    random = np.random.default_rng(seed)
    calls = clean_people(random, COHORTS[name])
    heavily, half = [3, 690, len(calls) - 60], [100, 200]
    contaminate(random, calls, heavily, 1)
    contaminate(random, calls, half, 0.5)
    calls[random.random(calls.shape) < 0.02] = -1
    calls[20:40, 100:] = -1  # with so few calls, F is far from 0 by chance
    order = random.permutation(len(calls))
    for rows in (np.arange(len(calls)), order):
        quality = kinmul.qc(calls[rows])
        assert sorted(rows[quality.het_outliers["IID"].astype(int)]) == sorted(heavily + half)
    assert (quality.het["F"] < -0.15).sum() > 4, "F alone would have blamed clean people"


@pytest.mark.parametrize("name", COHORTS)
def test_with_an_arrays_markers_half_contaminated_people_of_any_ancestry_are_listed(name):
    random = np.random.default_rng(0)
    calls = clean_people(random, COHORTS[name], 50_000)
    half = [3, 100, 200, 690, len(calls) - 60]
    contaminate(random, calls, half, 0.5)
    assert sorted(kinmul.qc(calls).het_outliers["IID"].astype(int)) == half


@pytest.mark.parametrize("kind", ["called in four samples", "collapsed copies of a gene"])
def test_markers_that_cannot_show_contamination_do_not_hide_it(kind):
    random = np.random.default_rng(0)
    calls = random.binomial(2, random.uniform(0.05, 0.95, 30_000), (300, 30_000))
    contaminate(random, calls, [5], 1)
    if kind == "called in four samples":
        calls[:-4, 6000:] = -1
    else:
        calls[:, :3000] = random.random((300, 3000)) < 0.97
    assert list(kinmul.qc(calls).het_outliers["IID"]) == ["5"]


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("rows", [[], [7, 70]])
@pytest.mark.parametrize("ending", [".bed", ".vcf"])
def test_remove_takes_the_list(tmp_path, ending, rows):
    data = study(100, 3000)
    contaminate(np.random.default_rng(0), data.calls, rows, 1)
    path = write(data, tmp_path / f"a{ending}")
    kinmul.qc(path).save(tmp_path / "a")
    left = kinmul.qc(path, remove=tmp_path / "a.het.outliers").smiss["IID"]
    assert list(left) == [iid for row, iid in enumerate(data.samples) if row not in rows]
