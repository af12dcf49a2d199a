"""What a command prints is true, and `verify` repeats what the provenance records."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import kinmul
from tests.cli.test_grm import client, run  # noqa: F401 (fixtures)
from tests.genotypes.writers import study, write

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def with_x(data):
    return replace(
        data, markers=[*data.markers[:-50], *(each._replace(chromosome="X") for each in data.markers[-50:])]
    )


def test_project_and_the_paragraph_of_a_pca_claim_nothing_false(run, client):
    (data := with_x(study(40, 600))).calls[:3, ::2] = 3
    write(data, Path("a.bed"))
    (found := kinmul.pca("a.bed", 2, client, mind=0.1, missing="pairwise")).save("a")
    methods = found.provenance["methods"]
    assert "Only autosomal" in methods and "--autosomes" not in methods and "machines" not in methods
    assert "loadings has" not in run("project a.bed --onto a --missing pairwise -o b").stderr


def test_qc_of_a_grown_cohort_counts_only_what_it_has_dropped(client):
    (data := study(40, 600)).calls[0, ::2] = 3
    calls = np.where(data.calls == 3, -1, data.calls.astype(np.int8))
    grown = client.append(client.upload(calls[:30], missing="pairwise"), calls[30:])
    assert kinmul.qc(grown, client).summary().startswith("40 samples and 600 markers.")
    assert "are left (samples often missing 1)." in kinmul.qc(grown, client, mind=0.1).summary()


def test_verify_takes_a_given_list_for_the_batchs_and_finds_the_uploads(run, client):
    data = study(40, 600)
    for name, rows in ("a", slice(30)), ("b", slice(30, None)):
        write(part := data.take(rows), Path(f"{name}.bed"))
        Path(f"{name}.out").write_text(part.samples[0])
    grown = client.append(client.upload("a.bed", remove="a.out"), "b.bed", remove="b.out")
    kinmul.kinship(grown, client=client).save("a.kin0")
    assert kinmul.verify("a.kin0", "a.bed", batches=["b.bed"], remove="b.out").provenance_compared


def test_verify_reads_a_merged_file_by_its_word_although_no_site_was_added(run, client):
    data = study(60, 600)
    write(data.take(slice(20)), Path("a.bed"))
    write(replace(data, calls=np.where(data.calls, data.calls, 3)).take(slice(20, None)), Path("b.vcf"))
    kinmul.multiply("a.bed", "b.vcf", client=client, align=True, absent="missing,merged").save("t.npy")
    for given in {}, {"align": True, "absent": "missing,merged"}:
        assert kinmul.verify("t.npy", "a.bed", "b.vcf", **given).provenance_compared


@pytest.mark.parametrize("all_chromosomes", [False, True])
def test_verify_keeps_the_chromosomes_that_a_projection_kept(run, client, all_chromosomes):
    data, given = with_x(study(60, 600)), {"client": client, "all_chromosomes": all_chromosomes}
    kinmul.pca(write(data.take(slice(40), slice(None, None, 2)), Path("a.bed")), 2, **given).save("a")
    write(data.take(slice(40, None)), Path("b.bed"))
    kinmul.project("b.bed", "a", align=True, absent="missing", **given).save("b")
    assert kinmul.verify("b.eigenvec", "b.bed", onto="a").provenance_compared
