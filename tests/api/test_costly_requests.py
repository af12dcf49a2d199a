"""A small request can ask for much. It takes a bounded share of the service, and the others are served."""

import asyncio
import contextlib
import tracemalloc
from collections.abc import Iterator
from types import SimpleNamespace
from unittest.mock import Mock

import httpx
import numpy as np
import pytest

from kinmul.analyses import kinship, storage
from kinmul.client.tiles.stored import Described
from kinmul.config import MIB
from kinmul.coordinator.api import listing
from kinmul.coordinator.api.gate import RequestGate
from kinmul.data import chunks
from kinmul.ops import configure
from kinmul.protocol import count_sums, models
from tests.api.caller import Caller
from tests.cluster import Cluster, running

MEMORY = 256 * MIB


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=2, settings={"worker.memory_bytes": MEMORY}) as started:
        yield started


def test_a_cohort_whose_counts_exceed_the_largest_message_is_counted(cluster: Cluster):
    calls = np.random.default_rng(0).integers(0, 3, (3, 4_200_003), np.int8)
    with cluster.connect() as client:
        counts = client.upload(calls).counts()  # which also tests the workers' checksums
    assert np.array_equal(counts, np.stack([(calls == code).sum(axis=0) for code in range(4)], axis=1))


def test_a_sample_that_no_worker_has_the_memory_for_is_refused_unread(cluster: Cluster):
    api = Caller(cluster)
    upload = api.ask("POST", "/uploads", key="wide", samples=1, markers=chunks.MAX_MARKERS)["id"]
    said = api.refused("no-room", "POST", f"/uploads/{upload}/complete", digests=["0" * 64])
    assert f"{MEMORY:,}" in said


async def test_choices_are_expanded_only_in_their_turn():
    served, release = [], asyncio.Event()

    async def route(scope, receive, send):
        served.append(scope["state"]["user"].name)
        await release.wait()

    async def receive():
        return {"type": "http.request", "body": b"{}"}

    async def user_of(request):
        return SimpleNamespace(name=request.scope["user"])

    gate = RequestGate(route, SimpleNamespace(config=configure.fresh([]), metrics=Mock()))
    gate._user_of = user_of
    paths = 10 * ["/v1/cohorts/c/counts", "/v1/uploads/u/derive"]
    scope = {"type": "http", "method": "POST", "headers": []}
    asked = [("mal", path) for path in paths] + [("bob", paths[0])]
    tasks = [gate(scope | {"path": path, "user": user, "state": {}}, receive, None) for user, path in asked]
    serving = asyncio.gather(*tasks)
    while "bob" not in served and not serving.done():
        await asyncio.sleep(0)
    assert served == ["mal", "mal", "bob"]
    release.set()
    await serving
    assert len(served) == len(asked)


@pytest.mark.parametrize("transposed", [False, True])
def test_the_closest_of_many_pairs_are_found_in_the_memory_of_a_few(transposed: bool):
    pairs, rng = np.ones(3_000_000, kinship.PAIR), np.random.default_rng(0)
    pairs["row"], pairs["column"] = np.divmod(np.arange(len(pairs)), 2000)
    pairs["ibs0"][rng.integers(0, len(pairs), 30)] = 0
    tiles = [storage.compress(storage.lay_out(some)) for some in np.array_split(pairs, 10)]
    unnamed = dict.fromkeys(["row_samples", "row_families", "column_samples", "column_families", "minimum"])
    manifest = models.Manifest.model_construct(
        shape=(1500, 2000),
        markers=1,
        within=False,
        transposed=transposed,
        provenance={},
        reducer="kinship",
        **unnamed,
    )
    tracemalloc.start()
    try:
        found = listing.closest_pairs(Described(manifest), tiles, 50, None).model_dump()
        assert tracemalloc.get_traced_memory()[1] < pairs.nbytes
    finally:
        tracemalloc.stop()
    pairs = kinship.transposed(pairs) if transposed else pairs
    closest = pairs[np.lexsort((pairs["column"], pairs["row"], pairs["ibs0"]))[:50]]
    assert found["total"] == len(pairs)
    assert [(int(each["iid1"]), int(each["iid2"])) for each in found["pairs"]] == closest[
        ["row", "column"]
    ].tolist()


def test_the_checksum_of_two_distant_samples_takes_little_memory():
    counts, rows = np.zeros((1, 4), np.int64), np.array([5, 20_000_000])
    tracemalloc.start()
    try:
        both = count_sums.checksum("cohort", counts, rows)
        assert tracemalloc.get_traced_memory()[1] < MIB
    finally:
        tracemalloc.stop()
    assert both == count_sums.total(count_sums.checksum("cohort", counts, each) for each in np.split(rows, 2))


@pytest.mark.parametrize("header", ["Content-Disposition", "Content-Type"])
def test_a_chunk_with_a_header_too_long_to_read_is_bad(cluster: Cluster, header: str):
    api, data = Caller(cluster), bytes(100)
    upload = api.ask("POST", "/uploads", key=header, samples=1, markers=400)["id"]
    [[url]] = api.ask("POST", f"/uploads/{upload}/urls", chunks=[0])["urls"]
    headers = {header: "a" * 900_000}
    with contextlib.suppress(httpx.TransportError):  # the refusal closes the connection
        assert httpx.put(url, content=data, headers=headers, trust_env=False, timeout=60).is_client_error
    api.refused("bad-input", "POST", f"/uploads/{upload}/complete", digests=[chunks.digest(data)])
