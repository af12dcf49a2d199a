"""Workers fetch their rows while an upload runs. That is only a hint, and only for one's own uploads."""

import os
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import kinmul
from kinmul.client.cohorts import announcing
from kinmul.client.cohorts.sending import BATCH
from kinmul.client.cohorts.upload import upload
from kinmul.data import chunks
from kinmul.data.cohorts.source import Source
from kinmul.data.packing import unpack
from tests import matrices
from tests.api.caller import Caller, genotypes, packed_chunks
from tests.cluster import running, wait_until

MARKERS, ROWS = 270_000, 16  # of a chunk
HELD_BACK = chunks.LONG_UPLOAD - 8  # the first chunk that the client reads only when the test lets it


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6, coordinators=2) as cluster:
        yield cluster


def cached(node, digests):
    return {name.removesuffix(".stored") for name in os.listdir(node.cache)} & set(digests)


def test_workers_have_their_rows_before_the_upload_ends_and_faults_then_cost_only_time(cluster):
    random, may_end = np.random.default_rng(secrets.randbits(32)), threading.Event()
    packed = random.integers(0, 256, (ROWS * chunks.LONG_UPLOAD, MARKERS // 4), np.uint8) & 0x55
    digests = [chunks.digest(packed[n * ROWS :][:ROWS].tobytes()) for n in range(HELD_BACK // 2)]

    def read(lo, hi):
        assert lo < ROWS * HELD_BACK or may_end.wait(300)
        return packed[lo:hi]

    def readers():
        """A worker is the home of only a third of the chunks."""
        return [node for node in cluster.workers if len(cached(node, digests)) > 0.7 * len(digests)]

    source = Source(name="calls", samples=len(packed), markers=MARKERS, read=read)
    with cluster.connect() as client, ThreadPoolExecutor(1) as thread:
        table = thread.submit(kinmul.multiply, source, client=client)
        try:
            wait_until(lambda: len(readers()) >= 2, "workers to fetch their rows")
            assert not client.jobs(state="queued") + client.jobs(state="running")
            killed, frozen, *_ = readers()
            killed.kill()
            frozen.freeze()
            cluster.role("coordinator")[0].kill()
        finally:
            may_end.set()
        some = unpack(packed[::37], MARKERS)
        assert np.array_equal(table.result()[:][::37, ::37], matrices.product(some, some))
    cluster.revive()


def test_a_small_upload_is_not_announced(cluster, monkeypatch):
    monkeypatch.setattr(announcing.Announcer, "__enter__", lambda _: pytest.fail("it was announced"))
    with cluster.connect() as client:
        table = kinmul.multiply(calls := genotypes(1), client=client)
        assert np.array_equal(table[:], matrices.product(calls, calls))


def test_chunks_that_are_sent_in_a_scattered_order_make_the_same_cohort(cluster, monkeypatch):
    monkeypatch.setattr(announcing, "STRETCH", BATCH)
    count, reported = 3 * BATCH + 5, []
    packed = np.random.default_rng(5).integers(0, 256, (4096 * count - 7, 16), np.uint8) & 0x55
    source = Source(name="calls", samples=len(packed), markers=64, read=lambda lo, hi: packed[lo:hi])
    assert sorted(order := announcing.scattered(count)) == list(range(count)) != order
    with cluster.connect() as client:
        options = {"name": None, "shared": False, "progress": lambda done, _: reported.append(done)}
        assert upload(client._service, source, **options, began=lambda _: order).digest == source.digest()
    assert reported[-1] == count


def test_nobody_can_name_another_users_upload_or_cohort(cluster):
    ann, eve = Caller.new_user(cluster), Caller.new_user(cluster)
    (staged, _), cohort, (own, _) = ann.stage(genotypes(2)), ann.upload(genotypes(3)), eve.stage(genotypes(4))
    for job, sent in [
        ({"a": staged}, {staged: [0]}),
        ({"a": staged}, {}),
        ({"a": own}, {own: [0], staged: [0]}),
        ({"a": own, "b": cohort}, {own: [0]}),
    ]:
        eve.refused("not-found", "POST", "/expected-jobs", job=job, sent=sent)
    ann.ask("POST", "/expected-jobs", job={"a": staged, "b": cohort}, sent={staged: [0]})


def test_a_digest_that_is_only_claimed_is_fetched_by_nobody(cluster):
    """Ann's chunk has two homes, since her cohort has as many chunks as there are workers."""
    ann, eve = Caller.new_user(cluster), Caller.new_user(cluster)
    anns, eves = (genotypes(secrets.randbits(32), 6 * ROWS, MARKERS) for _ in range(2))
    ann.upload(anns)
    claimed, parts, staged = chunks.digest(packed_chunks(anns)[0]), packed_chunks(eves), eve.begin(eves)["id"]
    eve.ask("POST", f"/uploads/{staged}/arrived", chunks=[{"chunk": 0, "digest": claimed}])
    other = eve.upload(genotypes(6, 3, MARKERS))  # which has ended before the job is first announced
    job = {"a": staged, "b": other, "scheme": "replicated", "workers": 5}  # of which each reads all rows

    def holders(digest):
        return sum(bool(cached(node, [digest])) for node in cluster.workers)

    def has_spread():
        eve.put(staged, 1, parts[1])  # again, if no worker has counted it in time
        eve.ask("POST", "/expected-jobs", job=job, sent={staged: [0, 1], other: [0]})
        return holders(chunks.digest(parts[1])) >= 5

    wait_until(has_spread, "the chunk that she has sent to be fetched")
    assert holders(claimed) < 5
