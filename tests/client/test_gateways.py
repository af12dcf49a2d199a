"""The client while nodes of a replicated store freeze."""

import numpy as np
import pytest

from tests import matrices
from tests.cluster import running

A, B = matrices.cohort(9 * 4096, 16, seed=1), matrices.cohort(300, 16, seed=2)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=3, replicated=True) as started:
        yield started


@pytest.fixture(scope="module")
def job(cluster):
    client = cluster.connect()
    job = client.submit(client.upload(A), client.upload(B))
    job.wait(120)
    return job


def test_a_table_is_read_past_any_frozen_gateway(cluster, job):
    for node in cluster.role("store"):
        node.freeze()
        try:
            assert np.array_equal(cluster.connect().job(job.id).result(), matrices.product(A, B))
        finally:
            node.thaw()


def test_a_cohort_is_uploaded_past_a_frozen_gateway(cluster):
    client, node = cluster.connect(), cluster.role("store")[0]
    node.freeze()
    try:
        table = client.submit(client.upload(A[::-1]), client.upload(B)).result(120)
        assert np.array_equal(table, matrices.product(A[::-1], B))
    finally:
        node.thaw()
