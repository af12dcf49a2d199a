"""The service describes a result, and warns of it, in the words of the Python client."""

from dataclasses import replace

import numpy as np
import pytest

import kinmul
from benchmarks.biobank import Biobank
from kinmul.client import facts
from kinmul.coordinator.api.summaries import TOO_LARGE
from tests.api.caller import Caller, genotypes
from tests.client.support import MISSING, write_bed
from tests.genotypes.writers import study, write


def summary_of(user: Caller, result) -> dict:
    summary = user.ask("GET", f"/jobs/{result.outline.job}/summary")
    assert summary["is_complete"]
    assert (summary["description"], summary["warnings"]) == (result.describe(), result.warnings())
    return summary


def test_each_kind_of_result_has_the_clients_words(ann: Caller, tmp_path):
    calls, client = genotypes(1, 40, 3000).astype(np.int8), ann.cluster.connect(ann.token)
    calls[1], calls[4, 9:] = calls[0], MISSING
    york = client.upload(write_bed(tmp_path / "york.bed", calls), missing="pairwise")
    given = {"client": client, "missing": "pairwise"}
    poor, duplicates = summary_of(ann, kinmul.kinship(york, min=0.1, **given))["warnings"]
    assert "york4 (9 calls)" in poor and "york0 = york1" in duplicates
    for result in (
        kinmul.grm(york, sparse=0.1, **given),
        kinmul.pca(york, 2, train=np.arange(40) > 4, **given),
    ):
        assert "york4 (9 calls)" in " ".join(summary_of(ann, result)["warnings"])
    assert "VanRaden" in summary_of(ann, kinmul.grm(york, method="vanraden", **given))["description"]
    assert "above 4,000," in summary_of(ann, kinmul.multiply(york, above=4000, **given))["description"]


def test_whoever_fetches_a_result_is_told_that_its_columns_were_paired_by_position(ann: Caller, tmp_path):
    client = ann.cluster.connect(ann.token)
    york = client.upload(write_bed(tmp_path / "york.bed", genotypes(2).astype(np.int8)))
    bare = client.upload(genotypes(3))
    for sides, labelled in ((york, bare), "A"), ((bare, york), "B"):
        with pytest.warns(match="paired by position") as at_submission:
            table = kinmul.multiply(*sides, client=client)
            table.save(tmp_path / "own.npy")
        [said] = summary_of(ann, table)["warnings"]
        assert [str(each.message) for each in at_submission] == [said] and said.startswith(labelled)
        with pytest.warns(match="paired by position"):
            client.job(table.outline.job).result().save(tmp_path / "fetched.npy")
    assert not summary_of(ann, kinmul.multiply(york, client=client))["warnings"]


def test_samples_whose_ids_lie_in_blocks_are_named(ann: Caller):
    bank, client = Biobank(1024), ann.cluster.connect(ann.token)
    sides = client.upload(bank.source(35_030, 35_050)), client.upload(bank.source(0, 70_000))
    pairs = client.kinship(*sides, min=0.2).result(120)
    assert summary_of(ann, pairs)["notes"]["review"]["shared_ids"] == 20


def test_a_result_that_is_too_large_to_look_through_says_so(ann: Caller):
    """Equal samples have five million pairs, which are few bytes as stored and 140 MB expanded."""
    job = ann.finish(ann.upload(np.tile(genotypes(4, 1, 64), (3200, 1))), reducer="kinship")
    summary = ann.ask("GET", f"/jobs/{job['id']}/summary")
    assert (summary["is_complete"], summary["warnings"], summary["notes"]) == (False, [TOO_LARGE], None)
    assert "64 markers" in summary["description"]


def test_a_lookup_counts_the_markers_that_were_compared_and_not_its_panels(ann: Caller, tmp_path):
    people, client = study(4200, 33_001), ann.cluster.connect(ann.token)
    few = replace(study(5, 9000, seed=1), markers=people.markers[:9000])
    panel = client.upload(write(people, tmp_path / "panel.bed"))
    sides = panel, write(few, tmp_path / "few.bed")
    pairs = kinmul.kinship(*sides, min=0.1, align=True, absent="missing", client=client)
    job, summary = client.job(pairs.outline.job).info, summary_of(ann, pairs)
    assert pairs.outline.markers == 33_001 and "by position" not in " ".join(summary["warnings"])
    assert "over 9,000 markers" in summary["description"]
    assert "over 9,000 markers" in facts.of_job(job)["kinship"]

    with ann.cluster.holding():
        unfinished = ann.submit(job.b, job.a, missing="pairwise")
        cancelled = ann.ask("POST", f"/jobs/{unfinished['id']}/cancel")
    reused = ann.submit(job.b, job.a, reducer="kinship", minimum=0.1, missing="pairwise")
    reports = [unfinished, cancelled, reused, *ann.ask("GET", "/jobs")]
    assert unfinished["state"] != "done" and [each["markers"] for each in reports] == [9000] * 6


def test_a_shared_result_has_its_summary_until_it_is_taken_back_and_the_read_is_logged(
    ann: Caller, bob: Caller, tmp_path
):
    calls, client = genotypes(5, 40, 3000).astype(np.int8), ann.cluster.connect(ann.token)
    calls[1] = calls[0]
    york = client.upload(write_bed(tmp_path / "york.bed", calls))
    pairs = kinmul.kinship(york, min=0.2, client=client)
    job = pairs.outline.job
    ann.ask("PUT", f"/shares/{job}/{bob.name}")
    summary = bob.ask("GET", f"/jobs/{job}/summary")
    assert summary == summary_of(ann, pairs) and "york0 = york1" in summary["warnings"][0]
    assert (bob.name, "read") in {(e["actor"], e["action"]) for e in ann.ask("GET", f"/audit?subject={job}")}
    bob.refused("not-found", "GET", f"/cohorts/{york.id}")
    york.delete()
    assert bob.ask("GET", f"/jobs/{job}/summary") == summary
    ann.ask("DELETE", f"/shares/{job}")
    bob.refused("not-found", "GET", f"/jobs/{job}/summary")


def test_a_job_without_a_result_has_no_summary(ann: Caller):
    cohort = ann.upload(genotypes(6))
    with ann.cluster.holding():
        path = f"/jobs/{ann.submit(cohort)['id']}"
        assert "it has no table" in ann.refused("bad-input", "GET", f"{path}/summary")
        ann.ask("POST", f"{path}/cancel")
    assert "cancelled" in ann.refused("bad-input", "GET", f"{path}/summary")
    ann.ask("DELETE", path)
    ann.refused("not-found", "GET", f"{path}/summary")


def test_a_whole_matrix_with_missing_calls_names_the_samples_that_share_no_marker(ann: Caller, tmp_path):
    calls, client = genotypes(7, 600, 400).astype(np.int8), ann.cluster.connect(ann.token)
    calls[3, :200] = calls[590, 200:] = MISSING
    matrix = kinmul.grm(write_bed(tmp_path / "york.bed", calls), missing="pairwise", client=client)
    said = " ".join(summary_of(ann, matrix)["warnings"])
    assert "york3" in said and "york590" in said


@pytest.mark.filterwarnings("error::UserWarning")
def test_ordinary_results_are_saved_without_a_warning(ann: Caller, tmp_path):
    client, calls = ann.cluster.connect(ann.token), genotypes(8, 60, 20_000).astype(np.int8)
    york = client.upload(write_bed(tmp_path / "york.bed", calls))
    (components := kinmul.pca(york, 2, client=client)).save(tmp_path / "components")
    for name, result in {
        "a.zarr": kinmul.multiply(york, client=client),
        "a.tsv": kinmul.multiply(york, above=4000, client=client),
        "a.kin0": kinmul.kinship(york, min=0.1, client=client),
        "whole": kinmul.grm(york, client=client),
        "sparse": kinmul.grm(york, sparse=0.1, client=client),
        "projected": kinmul.project(york, components, client),
    }.items():
        result.save(tmp_path / name)
        assert not summary_of(ann, result)["warnings"]
