"""The client takes neither a selection nor a cutoff on one coordinator's word, and has no raw errors."""

import base64
import json
import os
from pathlib import Path

import numpy as np
import psycopg
import pytest

import kinmul
from kinmul.client.cohorts.deriving import TRIES
from kinmul.client.results.table import Table
from kinmul.client.tiles.manifests import READS
from kinmul.ledger import connect
from tests import matrices
from tests.client.relay import relay
from tests.client.support import write_bed
from tests.client.test_failures import TALL, interrupt

SMALL = matrices.cohort(30, 200, seed=1)
EXACT = matrices.product(SMALL, SMALL)
THRESHOLD = int(np.median(EXACT))


@pytest.mark.parametrize("change", ["none", "minimum", "bit"])
def test_large_entries_that_a_coordinator_changed_are_found_again(cluster, monkeypatch, change):
    job, downloads, select = cluster.connect().submit(cluster.connect().upload(SMALL)), [], Table._select
    job.wait(120, archived=True)
    monkeypatch.setattr(Table, "_select", lambda *words: downloads.append(1) or select(*words))
    answers = []

    def meddle(method, path, answer):
        if not path.endswith("/above"):
            return answer
        answers.append(answer)
        if change == "bit":
            chunks = {
                n: bytearray(base64.b64decode(text)) for n, text in json.loads(answer)["chunks"].items()
            }
            for data in chunks.values():
                data[len(data) // 2] ^= 1
            return json.dumps(
                {"chunks": {n: base64.b64encode(d).decode() for n, d in chunks.items()}}
            ).encode()
        return answers[0] if change == "minimum" else answer

    with relay(cluster.url, meddle) as url:
        table = kinmul.connect(url, cluster.token).job(job.id).result()
        table.above(THRESHOLD + 5)
        found = table.above(THRESHOLD)
    assert found.tolist() == [(i, j, EXACT[i, j]) for i, j in np.argwhere(EXACT > THRESHOLD)]
    assert bool(downloads) == (change != "none")


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"minimum": 0.45}, r"0\.05.*0\.45"),
        ({"missing": "mean"}, "other options"),
        ({"marker_lists": None}, "other options"),
    ],
)
def test_a_result_with_another_cutoff_than_was_asked_for_is_refused(cluster, monkeypatch, change, words):
    client = cluster.connect()
    call = client._service.call

    def flipping(answer, method, path, body=None, **options):
        changed = body.model_copy(update=change) if (method, path) == ("POST", "/jobs") else body
        return call(answer, method, path, changed, **options)

    monkeypatch.setattr(client._service, "call", flipping)
    with pytest.raises(kinmul.Corrupt, match=words):
        kinmul.grm(SMALL, sparse=0.05, weights=np.ones(SMALL.shape[1]), client=client)


@pytest.fixture(scope="module")
def york(cluster, tmp_path_factory):
    return write_bed(tmp_path_factory.mktemp("york") / "york.bed", SMALL)


def changing(ending, before, after, times):
    left = iter(range(times))

    def meddle(_, path, answer):
        route = "/manifest" if answer.startswith(b'{"manifest":') else path.partition("?")[0]  # in a report
        if route.endswith(ending) and next(left, None) is not None:
            assert before in answer
            return answer.replace(before, after, 1)
        return answer

    return meddle


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (b'"york2"', b'"york3"'),
        (b'"grid":[', b'"grid":[1'),
        (b'"shape":[30', b'"shape":[20'),
        (b'"kind":"kinship","minimum":null', b'"kind":"kinship","minimum":0.1'),
        (b'"kind":"kinship"', b'"kind":"kinship","new_from":[9,9]'),
    ],
)
def test_a_manifest_that_a_coordinator_changed_is_fetched_again_or_refused(cluster, york, before, after):
    right = kinmul.kinship(york, client=cluster.connect()).manifest
    with relay(cluster.url, changing("/manifest", before, after, READS + 2)) as url:
        job = kinmul.connect(url, cluster.token).job(right.job)
        with pytest.raises(kinmul.Corrupt, match="manifest"):
            job.result()
        assert job.result().manifest == right


@pytest.mark.parametrize(
    ("route", "before", "after", "read"),
    [
        ("/manifest", b'"chunks":{"0"', b'"chunks":{"1"', lambda table: table.manifest.chunks),
        ("/bundle-urls", b'"numbers":[0', b'"numbers":[1', lambda table: table[:].tolist()),
        ("/bundle-urls", b'"parts":', b'"parts":1', lambda table: table[:].tolist()),
    ],
)
def test_so_is_a_list_of_tiles(cluster, route, before, after, read):
    right = kinmul.multiply(SMALL, client=cluster.connect())
    meddle = [lambda _, __, answer: answer]
    with relay(cluster.url, lambda *words: meddle[0](*words)) as url:
        table = kinmul.connect(url, cluster.token).job(right.outline.job).result()
        meddle[0] = changing(route, before, after, READS + 1)
        with pytest.raises(kinmul.Corrupt, match="does not list the tiles"):
            read(table)
        assert read(table) == read(right)


@pytest.mark.parametrize("where", ["manifest", "ledger"])
def test_a_square_table_is_not_transposed_on_a_coordinators_word(cluster, where):
    """N249."""
    client, other = cluster.connect(), matrices.cohort(30, 200, seed=len(where))
    job = client.submit(client.upload(SMALL), client.upload(other))
    assert np.array_equal(job.result(120)[:], matrices.product(SMALL, other))
    if where == "ledger":
        with psycopg.connect(connect.dsn(cluster.config)) as ledger:
            ledger.execute("UPDATE jobs SET transposed = true WHERE id = %s", [job.id])
    flips = READS + 1 if where == "manifest" else 0
    with (
        relay(cluster.url, changing("/manifest", b'"transposed":false', b'"transposed":true', flips)) as url,
        pytest.raises(kinmul.Corrupt, match="order of its table"),
    ):
        kinmul.connect(url, cluster.token).job(job.id).result()


@pytest.mark.parametrize(("before", "after"), [(b'"york2"', b'"york3"'), (b'"rs2"', b'"rs3"')])
def test_so_are_the_labels_of_a_stored_cohort(cluster, york, before, after):
    right = cluster.connect().upload(york)
    with relay(cluster.url, changing("/labels", before, after, TRIES + 1)) as url:
        cohort = kinmul.connect(url, cluster.token).cohort(right.id)
        with pytest.raises(kinmul.Corrupt, match="labels"):
            cohort.filter(maf=0.1)
        assert cohort.labels() == right.labels()


@pytest.mark.parametrize("filtered", [False, True])
def test_a_cohort_whose_ids_changed_on_their_way_in_is_not_kept(cluster, york, monkeypatch, filtered):
    client = cluster.connect()
    source, call = client.upload(york) if filtered else york, client._service.call

    def flipping(answer, method, path, body=None, **options):
        if path.endswith("/complete"):
            body = body.model_validate_json(body.model_dump_json().replace('"york2"', '"xork2"'))
        return call(answer, method, path, body, **options)

    monkeypatch.setattr(client._service, "call", flipping)
    with pytest.raises(kinmul.Corrupt, match=r"other labels.*deleted"):
        source.filter("changed", maf=0.1) if filtered else client.upload(source, "changed")
    assert "changed" not in [each.name for each in client.cohorts()]


def test_a_table_outlives_its_client(cluster):
    with cluster.connect() as client:
        table = kinmul.multiply(SMALL, client=client)
    assert np.array_equal(table[:], EXACT)


def test_a_cutoff_may_be_numpys_but_must_be_a_number(cluster, tmp_path):
    matrix = kinmul.grm(SMALL, client=cluster.connect())
    matrix.save(tmp_path / "a", sparse=np.float32(0.05))
    with pytest.raises(kinmul.Refused, match="finite"):
        matrix.save(tmp_path / "b", sparse=float("nan"))


def test_a_wrong_url_that_serves_a_page_is_refused_at_once(cluster):
    asked = []
    with relay(cluster.url, lambda _, path, __: asked.append(path) or b"<html>") as url:
        client = kinmul.connect(url, cluster.token)
        for _ in range(2):
            with pytest.raises(kinmul.Refused, match="KINMUL_URL"):
                client.me()
        for _ in range(8):  # the addresses are tried in a random order
            assert kinmul.connect(f"{url},{cluster.url}", cluster.token).me().admin
    assert all(path.startswith("/healthz?") for path in asked)


def test_a_page_in_place_of_an_answer_is_refused(cluster):
    def meddle(method, path, answer):  # a page in place of the coordinator's proof gets no request at all
        return b"<html>" if path == "/v1/me" else answer

    with relay(cluster.url, meddle) as url, pytest.raises(kinmul.Refused, match="KINMUL_URL"):
        kinmul.connect(url, cluster.token).me()


def test_an_upload_starts_afresh_if_a_power_cut_has_spoilt_its_key(cluster):
    interrupt(client := cluster.connect(), TALL)
    [key] = [path for path in Path(os.environ["XDG_CACHE_HOME"]).glob("kinmul/uploads/*") if not path.suffix]
    key.write_bytes(bytes(32))
    assert client.upload(TALL).info.samples == len(TALL)
