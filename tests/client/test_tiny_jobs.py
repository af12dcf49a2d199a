"""A tiny job takes the client two calls to a coordinator, and a crowd of them gets right answers."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import kinmul
from tests import matrices
from tests.api.caller import Caller
from tests.client.relay import relay
from tests.cluster import running

CALLS = matrices.cohort(40, 300, seed=37)
EXACT = matrices.product(CALLS, CALLS)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6, settings={"policy.one_task_in_a_crowd": True}) as started:
        yield started


def test_all_of_a_crowd_are_right(cluster):
    client = kinmul.connect(cluster.url.split(",")[0], cluster.token)
    cohort = client.upload(CALLS)
    with ThreadPoolExecutor(8) as threads:
        tables = threads.map(lambda _: client.submit(cohort, reuse=False).result(120)[:], range(80))
        assert all(np.array_equal(table, EXACT) for table in tables)


@pytest.mark.parametrize(
    ("before", "after", "at_once_s", "further"),
    [
        ("", "", 300, set()),
        ("", "", 0, {"bundle-urls"}),  # which asks whether the user may still read
        ('"numbers": [0', '"numbers": [1', 300, {"bundle-urls"}),
        ("signature=", "signature=0", 300, {"urls"}),
    ],
)
def test_a_sound_and_fresh_report_is_enough_to_read_a_table_of_one_tile(
    cluster, monkeypatch, before, after, at_once_s, further
):
    """The relay adds the listing that a job gets only in a crowd."""
    monkeypatch.setattr("kinmul.client.tiles.stored.AT_ONCE_S", at_once_s)
    client, calls, routes = cluster.connect(), CALLS[:8], set()
    (done := client.submit(client.upload(calls), p=1, q=1)).wait(120)
    assert done.info.tiles.total == 1
    listing = json.dumps(Caller(cluster).ask("POST", f"/jobs/{done.id}/bundle-urls", chunks=[0]))

    def meddle(_, path, answer):
        routes.add(path.partition("?")[0].partition(f"{done.id}/")[2])
        added = f'{{"listing":{listing.replace(before, after)},'.encode()
        return added + answer[1:] if "result=true" in path else answer

    with relay(cluster.url, meddle) as url:
        table = kinmul.connect(url, cluster.token).job(done.id).result(120)
        assert np.array_equal(table[:], EXACT[:8, :8])
    assert routes - {""} == further
