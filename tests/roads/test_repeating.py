"""A reader of the methods paragraph gets the same result. KINMUL_ROADS=100:2000 takes that range of seeds."""

import os

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import kinmul
from kinmul.builds import this_build
from kinmul.coordinator.results.preparation import OF_ANOTHER_PROGRAM
from tests.genotypes.writers import write
from tests.roads import reader, truth
from tests.roads.traveller import Traveller

SEEDS = range(*map(int, os.environ.get("KINMUL_ROADS", "0:10").split(":")))
PAIRWISE = {"missing": "pairwise"}
LENIENT = PAIRWISE | {"allow_marker_loss": True}
ALIGNED = {"align": True, "absent": "missing"}
FILTERS = "keep", "remove", "extract", "exclude", "chr", "mind", "geno", "hwe", "maf"


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as connected:
        yield connected


class Keeper:
    """Prepares cohorts in random ways. Each option that takes a list always gets the same one."""

    def __init__(self, who):
        self.who, self.data = who, truth.with_failed_calls(truth.everybody(), who.random)
        people, names = self.data.samples, [marker.name for marker in self.data.markers]
        self.lists = {"keep": who.some(people, 0.9), "remove": people[::11]}
        self.lists |= {"extract": who.some(names, 0.9), "exclude": who.some(names, 0.05)}

    def filters(self, chance=0.25):
        share = self.who.picks(1, 2)
        values = self.lists | {"chr": "1,3", "mind": 0.04011 * share, "geno": 0.08011 * share}
        values |= {"hwe": 0.005011 * share, "maf": 0.03011 * share}
        return {option: values[option] for option in FILTERS if self.who.does(option, chance)}

    def file(self, data):
        return write(data, self.who.path(".bed"))

    def cohort(self, rows, count):
        """A cohort of so many batches, and those."""
        who, client = self.who, self.who.client
        batches = [self.data.take(each) for each in np.array_split(rows, count)]
        cohort, options = client.upload(self.file(batches[0]), **self.filters(), **LENIENT), self.filters()
        for batch in batches[1:]:
            if who.does("filtered midway", 0.2):
                cohort = cohort.filter(**self.filters() | {"maf": 0.01011}, allow_marker_loss=True)
            options = options if who.does("prepared like the last batch") else self.filters()
            cohort = client.append(cohort, self.file(batch), **options, **LENIENT, **ALIGNED)
        for _ in range(who.picks(0, 1, 2)):
            cohort = cohort.filter(**self.filters() | {"geno": 0.30011}, allow_marker_loss=True)
        return cohort, batches


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("seed", SEEDS)
def test_the_analysis_can_be_repeated_from_its_paragraph(cluster, client, tmp_path, seed):
    keeper = Keeper(who := Traveller(seed, cluster, client, tmp_path))
    if seed % 2:
        made = [keeper.cohort(range(90), who.picks(1, 3)), keeper.cohort(range(90, 150), who.picks(1, 2))]
        cohorts = [cohort for cohort, _ in made]
        result = kinmul.multiply(*cohorts, client=client, **keeper.filters(), **LENIENT, **ALIGNED)
    else:
        made = [keeper.cohort(range(150), who.picks(1, 3, 5))]
        result = kinmul.grm(made[0][0], client=client, method="plink2", **keeper.filters(), **LENIENT)
    paragraph = result.provenance["methods"]
    print(paragraph)
    assert OF_ANOTHER_PROGRAM not in paragraph and "not recorded" not in paragraph and ".bed" not in paragraph
    sides = reader.repeat(paragraph, [batches for _, batches in made], keeper.lists)
    assert (result.row_samples, result.column_samples) == (sides[0].samples, sides[-1].samples)
    if seed % 2:
        assert_array_equal(result[:], truth.products(sides[0].calls % 3, sides[1].calls % 3))
    else:
        assert_allclose(result[:], truth.grm(sides[0].calls, "plink2"), atol=1e-6)


def test_a_reused_result_describes_the_cohorts_of_its_own_request(client, tmp_path):
    data = truth.everybody().take(slice(40), slice(500))
    whole, part = write(data, tmp_path / "whole.bed"), write(data.take(slice(30)), tmp_path / "part.bed")
    first = kinmul.multiply(whole, client=client, remove=data.samples[30:]).provenance
    second = kinmul.multiply(part, client=client).provenance
    both = kinmul.multiply(client.upload(part), client.upload(whole, keep=data.samples[:30]), client=client)
    assert second["computed_by"] == first["job"] != second["job"]
    assert "--remove" in first["methods"] and "left out" not in second["methods"]
    assert (
        "between 30 and 30 samples" in both.provenance["methods"] and "--keep" in both.provenance["methods"]
    )
    assert f"computed with kinmul {this_build()} among 30 samples" in second["methods"]
    assert set(second["versions"].values()) == {this_build()}


def test_the_paragraph_names_another_client_and_whom_the_test_counted(client, tmp_path, monkeypatch):
    monkeypatch.setattr("kinmul.client.cohorts.upload.this_build", lambda: "0.3.1+0123456789ab")
    path = write(truth.everybody().take(slice(60), slice(900)), tmp_path / "a.bed")
    train = [f"s{row}" for row in range(50)]
    paragraph = kinmul.pca(path, client=client, pcs=2, train=train, hwe=1e-3, nonfounders=True).provenance[
        "methods"
    ]
    assert "prepared by kinmul 0.3.1+0123456789ab." in paragraph and "(--nonfounders)" in paragraph
    assert "The first 2 components (--pcs 2) are of 50 training samples. No call was missing." in paragraph


def test_a_batchs_list_is_named_to_nobody(client, tmp_path):
    data = truth.everybody().take(slice(40), slice(300))
    (listed := tmp_path / "secret-diagnosis.txt").write_text("s35\n")
    cohort = client.upload(write(data.take(slice(30)), tmp_path / "a.bed"))
    grown = client.append(cohort, write(data.take(slice(30, None)), tmp_path / "b.bed"), remove=listed)
    record = client.submit(grown).result().provenance
    assert "--remove; 1 listed sample" in record["methods"] and "secret" not in f"{record} {grown.labels()}"
