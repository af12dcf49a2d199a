"""A small request can ask for much. It takes a bounded share of the service, and the others are served."""

from collections.abc import Iterator

import numpy as np
import pytest

from kinmul.config import MIB
from kinmul.genotypes import chunks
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
