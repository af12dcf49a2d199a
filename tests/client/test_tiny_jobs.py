"""A crowd of tiny jobs gets right answers."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import kinmul
from tests import matrices
from tests.cluster import running

CALLS = matrices.cohort(40, 300, seed=37)
EXACT = matrices.product(CALLS, CALLS)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6) as started:
        yield started


def test_all_of_a_crowd_are_right(cluster):
    client = kinmul.connect(cluster.url.split(",")[0], cluster.token)
    cohort = client.upload(CALLS)
    with ThreadPoolExecutor(8) as threads:
        tables = threads.map(lambda _: client.submit(cohort, reuse=False).result(120)[:], range(80))
        assert all(np.array_equal(table, EXACT) for table in tables)
