"""An upload sends few bytes, is confirmed as it goes, and repeats nothing that its user has stored."""

import secrets
import threading
import uuid
from contextlib import suppress
from functools import partial

import httpx
import numpy as np
import pandas as pd
import pytest
import zstandard

import kinmul
from kinmul.client.cohorts import sending
from kinmul.client.cohorts.sending import Sender
from kinmul.client.transport.service import ServiceConnection
from kinmul.data import chunks
from kinmul.protocol import models
from kinmul.store import keys
from tests import matrices
from tests.api.caller import Caller, in_store, packed_chunks
from tests.cluster import running, wait_until

ROWS = chunks.chunk_rows(8)
A = matrices.cohort(5 * ROWS, 8, seed=1)
PROBE = matrices.cohort(5, 8, seed=2)
DIGESTS = [chunks.digest(part) for part in packed_chunks(A)]


@pytest.fixture(scope="module")
def cluster():
    with running(workers=3) as started:
        yield started


@pytest.fixture
def client(cluster):
    return cluster.connect(cluster.connect().add_user(secrets.token_hex(4)))


@pytest.fixture
def sent(monkeypatch):
    """The sizes of the chunks that reach the store, by number."""
    sizes, put = {}, Sender.put

    def counting(self, chunk, data, digest):
        put(self, chunk, data, digest)
        sizes[chunk] = len(data)

    monkeypatch.setattr(Sender, "put", counting)
    return sizes


def holds(client, cohort, calls):
    return np.array_equal(kinmul.multiply(cohort, PROBE, client, reuse=False), matrices.product(calls, PROBE))


def stored(cluster, cohort_id=""):
    return in_store(cluster, lambda store: store.keys(f"cohorts/{cohort_id}"))


def remove(cluster, cohort):
    cohort.delete()
    wait_until(lambda: not stored(cluster, cohort.id), "the cohort's chunks to go")


@pytest.mark.parametrize(("variants", "slow"), [("rare", False), ("common", False), ("common", True)])
def test_chunks_are_sent_and_stored_compressed_where_that_pays(
    cluster, client, sent, monkeypatch, variants, slow
):
    monkeypatch.setattr(sending, "SLOW_S", 0 if slow else 600)
    calls = np.random.default_rng(1).binomial(2, 0.03 if variants == "rare" else 0.4, (40 * ROWS, 8))
    cohort, last = client.upload(calls), packed_chunks(calls)[-1]
    size = len(in_store(cluster, lambda store: store.get(keys.cohort_chunk(cohort.id, chunks.digest(last)))))
    assert sent[39] == size and (size < 0.9 * len(last)) == (variants == "rare" or slow)
    assert holds(client, cohort, calls)


def test_chunks_are_confirmed_before_the_last_is_sent(cluster, client, monkeypatch):
    before, put = set(stored(cluster)), Sender.put

    def holding_back(self, chunk, data, digest):
        if chunk == 4:
            wait_until(lambda: len(set(stored(cluster)) - before) == 4, "the other chunks to be stored", 60)
        put(self, chunk, data, digest)

    monkeypatch.setattr(Sender, "put", holding_back)
    assert holds(client, client.upload(A), A)


def test_a_cohort_that_has_grown_sends_only_its_new_chunks_and_outlives_the_earlier_one(
    cluster, client, sent
):
    earlier = client.upload(A[: 3 * ROWS + 7])
    sent.clear()
    cohort = client.upload(A)
    assert set(sent) == {3, 4}
    remove(cluster, earlier)
    assert set(stored(cluster, cohort.id)) >= {keys.cohort_chunk(cohort.id, each) for each in DIGESTS}
    assert cohort.info.size_bytes >= A.size // 4 and holds(client, cohort, A)


def test_an_earlier_cohort_that_is_deleted_meanwhile_costs_only_sending(cluster, client, sent):
    earlier = client.upload(A)
    sent.clear()

    def delete_once_begun(response):
        if response.url.path == "/v1/uploads" and earlier.id in [each.id for each in client.cohorts()]:
            remove(cluster, earlier)

    client._service.http.event_hooks["response"].append(delete_once_begun)
    cohort = client.upload(A)
    assert len(sent) == 5 and holds(client, cohort, A)


@pytest.mark.parametrize("shared", [False, True])
def test_another_users_cohort_is_neither_revealed_nor_copied(cluster, client, shared):
    theirs, bob = client.upload(A, shared=shared), Caller.new_user(cluster)
    upload = bob.ask("POST", "/uploads", key="k", samples=len(A), markers=8, first_chunk=DIGESTS[0])
    assert upload["earlier"] is None
    path, answers = f"/uploads/{upload['id']}", set()
    for earlier in (theirs.id, "c-" + "0" * 20):
        bob.ask("POST", f"{path}/arrived", chunks=[{"chunk": 0, "digest": DIGESTS[0]}], earlier=earlier)
        answers.add(bob.refused("bad-input", "POST", f"{path}/complete", digests=DIGESTS, earlier=earlier))
    assert len(answers) == 1
    assert not any(key.endswith(tuple(DIGESTS)) for key in stored(cluster, upload["id"]))


@pytest.mark.parametrize("rows", [1, 500_000])
def test_a_frame_that_expands_to_another_size_is_refused(cluster, rows):
    bob, packed = Caller.new_user(cluster), bytes(2 * rows)
    path, frame = f"/uploads/{bob.begin(A[:ROWS])['id']}", zstandard.compress(packed)
    bob.refused("bad-input", "POST", f"{path}/urls", chunks=[0], sizes=[2 * ROWS + 1])
    [[url, *_]] = bob.ask("POST", f"{path}/urls", chunks=[0], sizes=[len(frame)])["urls"]
    assert httpx.put(url, content=frame, trust_env=False).status_code == 400
    assert "bad" in bob.refused("bad-input", "POST", f"{path}/complete", digests=[chunks.digest(packed)])


def test_two_cohorts_are_uploaded_side_by_side(client, monkeypatch):
    both, put = threading.Barrier(2, timeout=60), Sender.put
    monkeypatch.setattr(Sender, "put", lambda *arguments: (both.wait(), put(*arguments)))
    assert np.array_equal(kinmul.multiply(A[:9], PROBE, client), matrices.product(A[:9], PROBE))


def test_the_second_cohorts_refusal_is_what_the_caller_sees(client):
    with pytest.raises(kinmul.Refused, match="has 7 at row 2"):
        kinmul.multiply(np.tile(A, (8, 1)), np.where(np.arange(5)[:, None] == 2, 7, PROBE), client)


def abandoned(monkeypatch, ending, action):
    """Interrupts the action at its first request whose path has this ending, and returns that request."""
    held, call = [], ServiceConnection.call

    def holding(self, answer, method, path, body=None, **options):
        if body and path.endswith(ending):
            held.append(partial(call, self, answer, method, path, body, **options))
            raise KeyboardInterrupt
        return call(self, answer, method, path, body, **options)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(ServiceConnection, "call", holding)
        action()
    return held[0]


@pytest.mark.parametrize("action", ["upload", "filter", "rename"])
def test_a_request_that_was_given_up_takes_no_name_from_a_newer_cohort(client, monkeypatch, action):
    old = client.upload(PROBE)
    ending, give_name = {
        "upload": ("/complete", lambda: client.upload(PROBE, name="york")),
        "filter": ("/complete", lambda: old.filter("york", maf=0)),
        "rename": (old.id, lambda: old.rename("york")),
    }[action]
    late = abandoned(monkeypatch, ending, give_name)
    new = client.upload(PROBE[:3], name="york")
    for _ in range(2):
        with suppress(kinmul.Refused):
            late()
        assert client.cohort("york").id == new.id
    give_name()
    assert client.cohort("york").shape[0] == len(PROBE)


@pytest.mark.parametrize("action", ["upload", "filter"])
def test_a_client_that_still_waits_gets_the_name_and_sends_nothing_twice(client, monkeypatch, sent, action):
    parent, call, rivals = client.upload(PROBE), ServiceConnection.call, []

    def overtaken(self, answer, method, path, *body, **options):
        if path.endswith("/complete") and len(rivals) < 4:
            rivals.append(parent.rename("york"))
            sent.clear()
        return call(self, answer, method, path, *body, **options)

    monkeypatch.setattr(ServiceConnection, "call", overtaken)
    made = client.upload(PROBE[:3], name="york") if action == "upload" else parent.filter("york", maf=0)
    assert client.cohort("york").id == made.id != parent.id and not sent


def test_a_completion_without_namings_goes_by_the_first_beginning(client, monkeypatch):
    monkeypatch.setattr(uuid, "uuid4", lambda: uuid.UUID(int=5))
    late = abandoned(monkeypatch, "/complete", lambda: client.upload(PROBE, name="york"))
    monkeypatch.undo()
    new = client.upload(PROBE[:3], name="york")
    service, answer, method, path, body = late.args
    resumed = models.NewUpload(key=uuid.UUID(int=5).hex, samples=len(PROBE), markers=8)
    assert service.call(models.Upload, "POST", "/uploads", resumed).id in path
    with pytest.raises(kinmul.Refused, match="given to another cohort"):
        service.call(answer, method, path, body.model_copy(update={"namings": None}))
    assert client.cohort("york").id == new.id


def test_a_list_of_which_most_is_not_found_is_noted_wherever_it_is_used(client):
    frame, listed = pd.DataFrame(PROBE, list("abcde")), list("abcstuvwxy")
    for use in (
        lambda: client.upload(frame, keep=listed),
        lambda: client.upload(frame).filter(keep=listed),
        lambda: kinmul.multiply(frame, frame.copy(), client, keep=listed),
    ):
        with pytest.warns(UserWarning, match="lists 10 samples, and only 3"):
            use()
