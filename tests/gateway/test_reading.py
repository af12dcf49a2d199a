"""Done tables are read through gateways, from the workers or from the store."""

import asyncio
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import httpx
import numpy as np
import pytest

import kinmul
from kinmul.client.results.sparse import SparseTable
from kinmul.client.transport import transfer
from kinmul.data.chunks import digest
from kinmul.gateway import signing
from kinmul.gateway.server import AT_ONCE_PER_USER
from kinmul.ledger import Ledger
from kinmul.ledger.connect import short_connection
from kinmul.protocol.bundles import MOST_TILES, unpack
from kinmul.protocol.segments import EMPTY_TILE_DIGEST
from kinmul.store.client import Store
from tests import matrices
from tests.api.caller import Caller
from tests.archive.support import (
    A,
    B,
    assert_exact,
    done_but_unarchived,
    kill_gateways,
    one_of_each_kind,
    spoil_tiles,
    store_down,
    tile_files,
    upload,
)
from tests.cluster import of_those_left, running, wait_until

TABLE = matrices.product(A, B)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6, coordinators=2) as started:
        yield started


@pytest.fixture(scope="module")
def cohorts(cluster):
    return upload(cluster)


def urls_of(cluster, job, tile=0):
    def both():
        [urls] = Caller(cluster).ask("POST", f"/jobs/{job.id}/urls", chunks=[tile])["urls"]
        return urls if len(urls) == 2 else None

    return wait_until(both, "the coordinators to know each other's gateways")


def get(url):
    return httpx.get(url, trust_env=False, timeout=100)


def objects(cluster, job):
    return asyncio.run(Store(cluster.config).keys(f"tables/{job.id}/"))


def test_every_kind_of_result_is_read_while_the_store_is_frozen(cluster, cohorts):
    [store] = cluster.role("store")
    store.freeze()
    try:
        assert_exact(cluster, one_of_each_kind(cluster, *cohorts)[:3])  # the fourth reuses an archived table
    finally:
        store.thaw()


def test_a_cohorts_second_relationship_matrix_needs_no_store(cluster, cohorts):
    client, [store] = cluster.connect(), cluster.role("store")
    first = kinmul.grm(cohorts[0], client)[:]
    store.freeze()
    try:
        assert np.array_equal(kinmul.grm(cohorts[0], client, reuse=False)[:], first)
    finally:
        store.thaw()


@pytest.mark.parametrize("fault", ["frozen", "rotten"])
def test_the_other_holder_serves_what_one_cannot(cluster, cohorts, fault):
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        victim = max(cluster.workers, key=lambda node: len(tile_files(node, job=job)))
        if fault == "frozen":
            victim.freeze()
        else:  # a tile that was made in vain may go meanwhile
            files = tile_files(victim, job=job)
            assert of_those_left(lambda path: path.write_bytes(path.read_bytes()[::-1]), files)
        try:
            assert np.array_equal(job.result()[:], TABLE)
        finally:
            victim.thaw()
    job.wait(120, archived=True)
    assert job.report()["epoch"] == 1


def test_a_url_outlasts_the_archiving_and_packing_of_its_tile(cluster, cohorts):
    threshold = np.quantile(TABLE, 0.999)
    with store_down(cluster):
        job = cluster.connect().above(*cohorts, threshold=threshold, reuse=False)
        tile, wanted = max(job.result(120).manifest.chunks.items())
        urls = urls_of(cluster, job, tile)
        segments = {path.name for path in tile_files(*cluster.workers, job=job)}
    job.wait(120, archived=True)
    wait_until(lambda: not tile_files(*cluster.workers, job=job), "the holders to drop their copies")
    assert [digest(get(url).content) for url in urls] == [wanted] * 2
    assert len(objects(cluster, job)) < len(segments)
    assert len(job.result().read()) == np.count_nonzero(threshold < TABLE)


def test_an_empty_answer_takes_no_file_and_no_object_and_still_has_its_tiles(cluster, cohorts):
    with store_down(cluster):
        job = cluster.connect().above(*cohorts, threshold=TABLE.max())
        assert len(job.result(120, archived=True).read()) == 0
        assert not tile_files(*cluster.workers, job=job)
        listed = Caller(cluster).ask("GET", f"/jobs/{job.id}/manifest")["chunks"]
        assert len(listed) == job.report()["tiles"]["total"]
        assert set(listed.values()) == {digest(get(urls_of(cluster, job)[0]).content)} == {EMPTY_TILE_DIGEST}
    assert not objects(cluster, job)


def test_a_url_opens_one_tile_and_nothing_else(cluster, cohorts):
    client = cluster.connect()
    job, other = (client.submit(*cohorts, reuse=False) for _ in range(2))
    job.wait(120), other.wait(120)
    url, elsewhere = urls_of(cluster, job)
    assert get(url).status_code == 200
    for changed in (
        url.replace(job.id, other.id),
        url.replace("tiles/0", "tiles/1"),
        url.replace("user=admin", "user=ann"),
        url.replace("expires=", "expires=1"),
        url.partition("&signature")[0],
        url + "é",
        url.replace(urlsplit(url).netloc, urlsplit(elsewhere).netloc),
    ):
        assert get(changed).status_code == 403, changed
    for asked, wider in ({"chunks": [0]}, "0.0,1.1?"), ({"start": 0, "stop": 1}, "0/2?"):
        [bundle] = Caller(cluster).ask("POST", f"/jobs/{job.id}/bundle-urls", **asked)["bundles"]
        signed = bundle["urls"][0]
        parts = unpack(get(signed).content)
        assert {number: digest(data) for number, data in parts.items()} == {0: bundle["digests"][0]}
        for changed in signed.replace(job.id, other.id), re.sub(r"0.[01]\?", wider, signed):
            assert get(changed).status_code == 403, changed
    for asked in {"chunks": [-1]}, {"chunks": [2**40]}, {"chunks": [0] * (MOST_TILES + 1)}, {"stop": 2**30}:
        Caller(cluster).refused("bad-input", "POST", f"/jobs/{job.id}/bundle-urls", **asked)
    job.delete()
    wait_until(lambda: get(url).status_code == 404, "the deleted table to be gone")


def test_a_signature_expires_and_takes_more_than_a_worker_knows(cluster):
    def opens(signed):
        url = httpx.URL(signed)
        return signing.Signer(cluster.config, "start").user_of(url.path, url.params)

    assert opens(signing.Signer(cluster.config, "start").sign("/a", "ann@lab", 60)) == "ann@lab"
    assert not opens(signing.Signer(cluster.config, "start").sign("/a", "ann", -2))
    assert not opens(signing.Signer(cluster.config.for_pool(), "start").sign("/a", "ann", 60))


def test_a_url_that_was_heard_at_a_stopped_gateways_port_opens_nothing(cluster, cohorts):
    job = cluster.connect().submit(*cohorts)
    table, heard = job.result(120), urls_of(cluster, job)[0]
    [node] = [each for each in cluster.role("coordinator") if urlsplit(heard).port in each.ports]
    node.kill()
    assert np.array_equal(table[:], TABLE)
    cluster.revive()

    def status():
        try:
            return get(heard).status_code
        except httpx.ConnectError:
            return None

    assert wait_until(status, "the gateway") == 403


def test_gateways_that_die_are_started_again(cluster, cohorts):
    table = cluster.connect().submit(*cohorts).result(120)
    kill_gateways(cluster)
    assert np.array_equal(table[:], TABLE)


@pytest.mark.parametrize("role", ["store", "coordinator"])
def test_a_read_that_nothing_answers_ends(cluster, cohorts, role):
    job = cluster.connect().submit(*cohorts, reuse=False)
    job.wait(120, archived=True)
    table = kinmul.connect(cluster.url, token=cluster.token, timeout=4).job(job.id).result()
    for node in cluster.role(role):
        node.freeze()
    try:
        with pytest.raises(kinmul.Unavailable):
            table[:]
    finally:
        for node in cluster.role(role):
            node.thaw()


@pytest.mark.parametrize("threshold", [None, np.quantile(TABLE, 0.999)])
def test_a_reader_takes_no_bytes_on_a_gateways_word(cluster, cohorts, monkeypatch, threshold):
    client, exchange = cluster.connect(), transfer._exchange
    result = (client.above(*cohorts, threshold=threshold) if threshold else client.submit(*cohorts)).result(
        120
    )

    def spoiling(*asked):
        status, body = exchange(*asked)
        return status, body[:-1] + bytes([body[-1] ^ 1])

    monkeypatch.setattr(transfer, "_exchange", spoiling)
    with pytest.raises(kinmul.Corrupt, match="fails its hash"):
        result.read() if threshold else result[:]


def test_a_segment_that_the_ledger_lacks_is_not_taken_for_empty(cluster, cohorts):
    job = cluster.connect().above(*cohorts, threshold=np.quantile(TABLE, 0.9999), reuse=False)
    job.wait(120, archived=True)
    with short_connection(cluster.config) as ledger:
        ledger.execute("DELETE FROM segments WHERE job_id = %s AND tile = 1", [job.id])
    for read in SparseTable.read, lambda result: result.tile(1), lambda result: result.manifest:
        with pytest.raises(kinmul.Corrupt, match="does not list the tiles"):
            read(job.result())


def test_a_reader_waits_past_its_timeout_while_lost_tiles_are_computed_again(cluster, cohorts):
    with ThreadPoolExecutor(1) as thread, store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        table = kinmul.connect(cluster.url, token=cluster.token, timeout=3).job(job.id).result()
        spoil_tiles(cluster, job, Path.unlink)
        with cluster.holding():
            reopen(cluster, job)
            wait_until(lambda: job.report()["repairing"] and not job.info.waiting_for, "the repair")
            reading = thread.submit(lambda: table[:])
            time.sleep(12)  # the length of the fault
            assert not reading.done()
        assert np.array_equal(reading.result(), TABLE)


def reopen(cluster, job):
    """As its archiver would, once the store had said that it lacks the segments too."""

    async def reopening():
        ledger = Ledger(cluster.config)
        for segment in await ledger.tables.segments(job.id):
            await ledger.tables.reopen(segment)
        ledger.close()

    asyncio.run(reopening())


def test_readers_that_wait_for_lost_tiles_hold_up_no_other_table_of_their_user(cluster, cohorts):
    with store_down(cluster), ThreadPoolExecutor(2 * AT_ONCE_PER_USER) as threads:
        lost, sound = (done_but_unarchived(cluster, *cohorts) for _ in range(2))
        spoil_tiles(cluster, lost, Path.unlink)
        waiting, wanted = (min(urls_of(cluster, job)) for job in (lost, sound))  # at the same gateway
        with cluster.holding():
            readers = [threads.submit(get, waiting) for _ in range(2 * AT_ONCE_PER_USER)]
            assert all(get(wanted).status_code == 200 for _ in range(20))
            assert not any(reader.done() for reader in readers)
        assert {reader.result().status_code for reader in readers} == {200}
