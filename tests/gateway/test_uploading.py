"""Uploads pass through a gateway once, and are confirmed only when the store has them, whatever fails."""

import itertools
import secrets
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
import numpy as np
import psycopg
import pytest

import kinmul
from kinmul.client.cohorts import sending
from kinmul.client.cohorts.sending import Sender
from kinmul.data import chunks
from kinmul.data.rows import transposed
from kinmul.ledger import connect
from kinmul.protocol.models import DIGEST_HEADER
from kinmul.store import keys
from tests import matrices
from tests.api.caller import Caller, in_store, packed_chunks
from tests.archive.support import gateways_of
from tests.cluster import running, signal_all, wait_until
from tests.genotypes.writers import study, write

CHUNKS, MARKERS = 48, 9
CAPACITY = 30 << 20
PROBE = matrices.cohort(5, MARKERS, seed=2)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=3, coordinators=2, settings={"store.capacity_bytes": CAPACITY}) as started:
        yield started


@pytest.fixture
def token(cluster):
    api, probe = Caller.new_user(cluster), np.zeros((1, 1), int)
    path = f"/uploads/{api.begin(probe)['id']}/urls"
    for each in api, api.at(1):
        wait_until(lambda each=each: len(each.ask("POST", path, chunks=[0])["urls"][0]) == 2, "both gateways")
    return api.token


@pytest.fixture
def client(cluster, token):
    return cluster.connect(token)


@pytest.fixture
def calls():
    return matrices.cohort(CHUNKS * chunks.chunk_rows(MARKERS), MARKERS, secrets.randbits(32))


def is_sound(cluster, client, cohort, calls):
    """The store has every chunk, and a job on them is exact."""

    async def read(store):
        for digest in map(chunks.digest, packed_chunks(calls)):
            await store.get_chunk(keys.cohort_chunk(cohort.id, digest), digest)

    in_store(cluster, read)
    job = client.submit(cohort, client.upload(PROBE), reuse=False)
    exact = np.array_equal(job.result(120), matrices.product(calls, PROBE))
    job.delete()
    return exact


def at_chunk(monkeypatch, number, act):
    """Acts once, just before that chunk is sent, while others are under way."""
    put, once = Sender.put, [act]

    def acting(self, chunk, data, digest):
        if chunk == number and once:
            once.pop()(self._upload.id)
        put(self, chunk, data, digest)

    monkeypatch.setattr(Sender, "put", acting)


def stored(cluster, prefix):
    return in_store(cluster, lambda store: store.keys(prefix))


def sql(cluster, query, *values):
    with psycopg.connect(connect.dsn(cluster.config)) as ledger:
        return ledger.execute(query, values).fetchall()


def test_a_chunk_is_stored_under_its_digest_and_counted_twice_before_its_put_is_answered(cluster, token):
    api, calls = Caller(cluster, token), matrices.cohort(30, MARKERS, 5).astype(np.int8)
    calls[3, :4] = -1
    [packed], upload = packed_chunks(calls), api.begin(calls)["id"]
    noted = "SELECT max_square_norm, missing FROM upload_chunks WHERE upload_id = %s"

    def counted():  # a worker that is short of CPU is not waited for
        api.put(upload, 0, packed)
        return sql(cluster, noted, upload) == [((calls.clip(0) ** 2).sum(axis=1).max(), 4)]

    wait_until(counted, "a gateway and a worker to agree")
    assert stored(cluster, keys.chunks_of(upload)) == [keys.cohort_chunk(upload, chunks.digest(packed))]
    assert not stored(cluster, keys.STAGING)
    assert any(list(worker.cache.glob(f"{chunks.digest(packed)}*")) for worker in cluster.workers)
    assert api.ask("POST", f"/uploads/{upload}/complete", digests=[chunks.digest(packed)])["missing"] == 4


def test_an_uploads_url_neither_copies_an_object_nor_replaces_one(cluster, token):
    """A store's URL for an empty body could copy another's data. Uploaders get only gateways' URLs."""
    api, calls = Caller(cluster, token), matrices.cohort(30, MARKERS, 6)
    [packed], [other], first = packed_chunks(calls), packed_chunks(2 - calls), api.begin(calls)["id"]
    digest, key = chunks.digest(packed), keys.cohort_chunk(first, chunks.digest(packed))

    def statuses(urls, body, headers=None):
        assert {httpx.URL(url).port for url in urls} == {
            node.gateway_port for node in cluster.config.gateways
        }
        return {
            httpx.put(url, content=body, headers=headers, timeout=60, trust_env=False).status_code
            for url in urls
        }

    [kept] = api.ask("POST", f"/uploads/{first}/urls", chunks=[0])["urls"]
    api.put(first, 0, packed)
    assert statuses(kept, other, {DIGEST_HEADER: digest}) == {400}
    api.ask("POST", f"/uploads/{first}/complete", digests=[digest])
    assert statuses(kept, other) == {404}
    assert bytes(in_store(cluster, lambda store: store.get_chunk(key, digest)).packed) == packed

    stranger = Caller.new_user(cluster)
    second = stranger.begin(calls)["id"]
    [urls] = stranger.ask("POST", f"/uploads/{second}/urls", chunks=[0])["urls"]
    copying = {"x-amz-copy-source": f"/kinmul/{key}", "x-amz-copy-source-range": "bytes=0-3"}
    assert statuses(urls, b"", copying) == {403}
    assert not stored(cluster, keys.chunks_of(second))
    # The store would obey that header, so this shows that a user's headers do not reach it.
    assert statuses(urls, other, copying) == {200}
    sent = keys.cohort_chunk(second, chunks.digest(other))
    assert bytes(in_store(cluster, lambda store: store.get_chunk(sent, chunks.digest(other))).packed) == other


@pytest.mark.parametrize("fault", ["one killed", "one frozen", "both killed"])
def test_an_upload_passes_gateways_that_fail_in_its_middle(cluster, client, calls, monkeypatch, fault):
    nodes = cluster.role("coordinator")[: 2 if "both" in fault else 1]
    struck = [each for node in nodes for each in gateways_of(node)]
    at_chunk(
        monkeypatch, 20, lambda _: signal_all(struck, signal.SIGSTOP if "frozen" in fault else signal.SIGKILL)
    )
    try:
        cohort = client.upload(calls)
    finally:
        signal_all(struck, signal.SIGCONT)
    for node in cluster.config.nodes_of("coordinator"):
        wait_until(lambda node=node: answers(node), "the gateway to be back")
    assert is_sound(cluster, client, cohort, calls)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_runs_of_chunks_pass_a_gateway_that_fails(cluster, client, monkeypatch, signal_number):
    calls = matrices.cohort(2 * CHUNKS * chunks.chunk_rows(MARKERS), MARKERS, secrets.randbits(32))
    struck, put, runs = list(gateways_of(cluster.role("coordinator")[0])), Sender._put, itertools.count(1)

    def striking(self, *run):
        if run[1:] and next(runs) == 3:
            signal_all(struck, signal_number)
        put(self, *run)

    monkeypatch.setattr(Sender, "_put", striking)
    monkeypatch.setattr("kinmul.client.cohorts.upload.LEAST_IN_RUNS", 1)
    monkeypatch.setattr(sending, "SLOW_S", 600)
    try:
        cohort = client.upload(calls)
    finally:
        signal_all(struck, signal.SIGCONT)
    for node in cluster.config.nodes_of("coordinator"):
        wait_until(lambda node=node: answers(node), "the gateway to be back")
    assert next(runs) > 3 and is_sound(cluster, client, cohort, calls)
    cohort.delete()


@pytest.mark.parametrize("beside", [False, True])
def test_a_file_that_is_refused_after_it_was_sent_leaves_nothing(
    cluster, client, tmp_path, monkeypatch, beside
):
    monkeypatch.setattr(transposed, "HELD_BYTES", 0)
    data, began, put = study(4200, 300), set(), Sender.put
    sound = write(data.take(slice(50)), tmp_path / "sound.bed")
    data.calls[-3:][data.calls[-3:] == 0] = 3
    path = write(data, tmp_path / "merged.bed")
    monkeypatch.setattr(Sender, "put", lambda self, *part: (began.add(self._upload.id), put(self, *part)))
    with pytest.raises(kinmul.Refused, match="in place of 0/0"):
        if beside:
            kinmul.multiply(sound, path, client, missing="pairwise")
        else:
            client.upload(path, missing="pairwise")
    assert began and not client.cohorts()
    wait_until(lambda: not any(stored(cluster, keys.chunks_of(each)) for each in began), "their chunks to go")


def answers(node):
    try:
        return httpx.get(f"http://{node.host}:{node.gateway_port}/", trust_env=False).status_code == 403
    except httpx.TransportError:
        return False


def test_nothing_is_confirmed_while_the_store_is_frozen(cluster, client, calls, monkeypatch):
    [store], began = cluster.role("store"), []
    at_chunk(monkeypatch, 20, lambda upload: (store.freeze(), began.append(upload)))
    with ThreadPoolExecutor(1) as thread:
        try:
            uploading = thread.submit(client.upload, calls)
            noted = "SELECT missing FROM upload_chunks WHERE upload_id = %s AND chunk = 20"
            wait_until(lambda: began and sql(cluster, noted, began[0]), "a gateway to take the chunk")
            with pytest.raises(TimeoutError):
                uploading.result(2)
            assert sql(cluster, noted, began[0]) == [(None,)] and not client.cohorts()
        finally:
            store.thaw()
        assert is_sound(cluster, client, uploading.result(), calls)


def test_a_store_that_fills_in_mid_upload_refuses_it_and_keeps_nothing(cluster, client, calls, monkeypatch):
    began = []

    def fill(upload):
        began.append(upload)
        with pytest.raises(kinmul.Refused):
            for number in range(100):
                in_store(
                    cluster, lambda store, number=number: store.put(f"filler/{number}", bytes(CAPACITY // 8))
                )

    at_chunk(monkeypatch, 20, fill)
    try:
        with pytest.raises(kinmul.Refused, match="the store is full") as refusal:
            client.upload(calls)
    finally:
        in_store(cluster, lambda store: store.delete_prefix("filler/"))
    assert refusal.value.reason == "no-room" and not client.cohorts()
    wait_until(lambda: not stored(cluster, keys.chunks_of(began[0])), "its chunks to be deleted")
    wait_until(lambda: fits(client, calls), "room")


def fits(client, calls):
    try:
        return client.upload(calls)
    except kinmul.Refused:
        return None


@pytest.mark.parametrize("names_digest", [True, False])
def test_a_bit_that_flips_on_the_way_to_the_gateway_is_caught(
    cluster, client, calls, monkeypatch, names_digest
):
    """At once if the request names the digest, and else by the completion."""
    exchange, flipped, target = sending._exchange, [], chunks.digest(packed_chunks(calls)[7])

    def flipping(http, url, data, digest, *rest):
        if digest != target or flipped:
            return exchange(http, url, data, digest, *rest)
        spoilt = bytearray(packed_chunks(calls)[7])
        spoilt[0] ^= 1
        flipped.append(answer := exchange(http, url, spoilt, digest * names_digest, *rest))
        return answer

    monkeypatch.setattr(sending, "_exchange", flipping)
    assert is_sound(cluster, client, client.upload(calls), calls)
    assert flipped[0][0] == (400 if names_digest else 200)


def test_an_upload_that_is_deleted_in_its_middle_ends_and_leaves_nothing(
    cluster, token, client, calls, monkeypatch
):
    began = []
    at_chunk(
        monkeypatch,
        20,
        lambda upload: (began.append(upload), Caller(cluster, token).ask("DELETE", f"/uploads/{upload}")),
    )
    with pytest.raises(kinmul.Refused, match="you have no upload"):
        client.upload(calls)
    wait_until(lambda: not stored(cluster, keys.chunks_of(began[0])), "its chunks to be deleted")
    assert not client.cohorts()


def test_an_upload_goes_on_while_most_workers_are_frozen(cluster, client, calls):
    for worker in cluster.workers[1:]:
        worker.freeze()
    try:
        cohort = client.upload(calls)
    finally:
        for worker in cluster.workers[1:]:
            worker.thaw()
    assert is_sound(cluster, client, cohort, calls)


def test_an_impostor_at_a_dead_gateways_port_hears_no_genotypes(cluster, client, calls):
    """N161. It takes every request, and would pass a question on if it had anybody to ask."""
    dead, node = cluster.role("coordinator")[1], cluster.config.nodes_of("coordinator")[1]
    heard = []

    def listen(server):
        while True:
            try:
                connection, _ = server.accept()
            except OSError:
                return
            with connection:
                connection.settimeout(30)
                while request := connection.recv(1 << 20):
                    heard.append(request)
                    connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nKinmul-Proof: 00\r\n\r\n")

    dead.kill()
    try:
        with socket.create_server((node.host, node.gateway_port), reuse_port=True) as server:
            threading.Thread(target=listen, args=[server], daemon=True).start()
            cohort = client.upload(calls)
            server.shutdown(socket.SHUT_RDWR)
    finally:
        dead.restart()
    assert any(each.startswith(b"HEAD ") for each in heard)
    # A worker that wants a permit begins a TLS handshake (22), and ends it with an alert (21).
    for each in [each for each in heard if each[0] not in (21, 22)]:
        # A slow client also probes whether the gateway is frozen.
        head, end, body = each.partition(b"\r\n\r\n")
        assert head.startswith((b"HEAD ", b"GET /healthz HTTP/1.1\r\n")) and end and not body, each[:200]
        assert b"authorization" not in head.lower()
    cluster.wait_for_state("live", coordinator=1)
    assert is_sound(cluster, client, cohort, calls)
