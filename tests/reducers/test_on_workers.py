"""Reducers on a real cluster: what is stored and downloaded, and a machine that reduces wrongly."""

import json
import os
import subprocess
from collections import Counter
from functools import partial

import httpx
import numpy as np
import pytest

import kinmul
from kinmul.client.tiles.download import Download
from tests import matrices
from tests.archive.support import store_down
from tests.client.support import forge
from tests.cluster import KINMUL, wait_until
from tests.genotypes.writers import write
from tests.reducers.families import related_cohort

A, B = matrices.cohort(4300, 200, 1), matrices.cohort(2100, 200, 2)
THRESHOLD = 275  # about one entry in two thousand is above it


def above(a, b, threshold=THRESHOLD):
    table = matrices.product(a, b)
    rows, columns = np.nonzero(table > threshold)
    return list(zip(rows.tolist(), columns.tolist(), table[rows, columns].tolist(), strict=True))


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.connect()


@pytest.fixture(scope="module")
def cohorts(client):
    return client.upload(A), client.upload(B)


@pytest.fixture
def fetched(monkeypatch):
    """The tiles that are downloaded from the store."""
    numbers, tiles = [], Download.tiles
    monkeypatch.setattr(
        Download, "tiles", lambda self, asked, *more: numbers.extend(asked) or tiles(self, asked, *more)
    )
    return numbers


def test_a_job_that_keeps_the_large_entries_stores_only_those(client, cohorts, fetched):
    a, b = cohorts
    for first, second, expected in (a, b, above(A, B)), (b, a, above(B, A)), (a, None, above(A, A)):
        job = client.above(first, second, threshold=THRESHOLD + 0.5)
        assert job.result(120).read().tolist() == expected
        assert job.info.reused == (first is b)
        assert job.info.tiles.total > 1 and job.info.table_bytes < 12 * len(expected)
    assert len(fetched) < job.info.tiles.total  # the small ones come in bundles
    assert client.dry_run(a, reducer="kinship", min=0.1).table_bytes < client.dry_run(a).table_bytes / 8
    assert "at least 276" in job.result().provenance["methods"]


def searched_without_a_download(table, expected, fetched):
    """On a loaded machine a search may find too few workers answering, which costs a download."""
    fetched.clear()
    assert table.above(THRESHOLD).tolist() == expected
    return not fetched


def test_the_workers_search_a_stored_table_and_it_is_not_downloaded(client, cohorts, fetched):
    a, b = cohorts
    for first, second, expected in (a, b, above(A, B)), (b, a, above(B, A)), (a, None, above(A, A)):
        table = client.submit(first, second).result(120, archived=True)
        wait_until(partial(searched_without_a_download, table, expected, fetched), "two prompt workers")
    assert table.above(np.inf).tolist() == []


def test_a_table_is_searched_before_it_is_archived(cluster, client, cohorts):
    client.submit(*cohorts).wait(120, archived=True)  # so that the workers have the inputs
    with store_down(cluster):
        job = client.submit(*cohorts, reuse=False)
        assert job.result(120).above(THRESHOLD).tolist() == above(A, B)
        assert job.report()["tiles"]["archived"] == 0


def test_a_damaged_tile_of_a_sparse_answer_is_computed_again_to_the_same_hash(cluster, client, cohorts):
    job = client.above(*cohorts, threshold=THRESHOLD, reuse=False)
    before = job.result(120, archived=True)
    digests = dict(before.manifest.chunks)
    forge(cluster, job.id, 0, before.tile(0), before.tile(1))
    with pytest.raises(kinmul.Corrupt, match="being recomputed"):
        before.read()
    after = job.result(120)
    assert after.read().tolist() == above(A, B) and after.manifest.chunks == digests


def test_where_most_entries_are_wanted_the_reader_fetches_the_tiles(client, fetched):
    table = client.submit(client.upload(A[:700]), client.upload(B[:900])).result(120)
    assert table.above(-1).tolist() == above(A[:700], B[:900], -1)
    assert fetched


def test_the_commands_write_large_entries_degrees_and_an_unrelated_set(cluster, client, tmp_path):
    def run(words):
        env = os.environ | cluster.env
        done = subprocess.run(
            [*KINMUL, *words.split()], env=env, cwd=tmp_path, capture_output=True, text=True
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

    def lines(name):
        return [line.split("\t") for line in (tmp_path / name).read_text().splitlines()]

    data = related_cohort("large families")
    write(data, tmp_path / "a.bed")
    threshold = int(np.quantile(matrices.product(data.calls, data.calls), 0.99))
    run(f"multiply a.bed --above {threshold} -o large.tsv")
    named = [
        (data.samples[i], data.samples[j], str(value))
        for i, j, value in above(data.calls, data.calls, threshold)
    ]
    assert [(line[1], line[3], line[4]) for line in lines("large.tsv")[1:]] == named

    job = json.loads(run("kinship a.bed --min 0.0884 -o a.kin0 --unrelated keep.txt --json"))
    (*_, last), *pairs = lines("a.kin0")
    kept = {iid for _, iid in lines("keep.txt")}
    assert last == "DEGREE" and {pair[-1] for pair in pairs} == {"parent-child", "siblings", "second"}
    assert len(kept) == job["unrelated"] and not any({pair[1], pair[3]} <= kept for pair in pairs)
    assert kept.union(*({pair[1], pair[3]} for pair in pairs if {pair[1], pair[3]} & kept)) == set(
        data.samples
    )

    result = kinmul.kinship(tmp_path / "a.bed", min=0.0884, unrelated=tmp_path / "python.txt", client=client)
    assert lines("python.txt") == lines("keep.txt")
    assert len(kinmul.multiply(tmp_path / "a.bed", above=threshold, client=client).read()) == len(named)
    assert len(result.unrelated(0.177)) > len(kept)
    with pytest.raises(kinmul.Refused, match=r"no pairs below 0\.0884"):
        result.unrelated(0.0442)

    url, headers = (
        f"{cluster.url.split(',')[0]}/v1/jobs/{job['id']}/pairs",
        {"Authorization": f"Bearer {cluster.token}"},
    )
    listed = httpx.get(url, headers=headers, trust_env=False, timeout=120).json()
    assert listed["total"] == len(pairs)
    assert [each["kinship"] for each in listed["pairs"]] == sorted(
        result.to_pandas()["KINSHIP"], reverse=True
    )
    assert Counter((each["iid1"], each["iid2"], each["degree"]) for each in listed["pairs"]) == Counter(
        (pair[1], pair[3], pair[-1]) for pair in pairs
    )


def test_a_machine_that_reduces_wrongly_spoils_no_answer_and_is_quarantined(
    cluster, client, cohorts, fetched
):
    culprit, (a, b) = cluster.workers[1], cohorts
    table = client.submit(a, b).result(120, archived=True)
    pairs = client.kinship(a, b, min=0).result(120).read()
    culprit.kill()
    wait_until(lambda: cluster.states().get(culprit.name, "live") != "live", "the worker to be missed")
    culprit.restart({"KINMUL_DRILL": "misreduce"})

    for coordinator in range(len(cluster.role("coordinator"))):
        cluster.wait_for_state("live", coordinator=coordinator)
    expected = above(A, B)

    def was_outvoted():
        searched_without_a_download(table, expected, fetched)
        logs = (node.dir / "logs" / "coordinator.jsonl" for node in cluster.role("coordinator"))
        return any(f"{culprit.name} differs from two machines on table" in log.read_text() for log in logs)

    wait_until(was_outvoted, "two machines to outvote it in a search")

    def job_named_somebody():
        job = client.kinship(a, b, min=0, reuse=False)
        assert np.array_equal(job.result(120).read(), pairs) and len(pairs)
        return job.info.quarantined

    assert wait_until(job_named_somebody, "a quarantine") == [culprit.name]
    cluster.revive()
