"""Shapes at the edges, from upload to table, on the smallest pools."""

import numpy as np
import pytest

from tests.cluster import running
from tests.matrices import cohort

CASES = {
    "one entry": lambda: (np.array([[2]]), np.array([[2]])),
    "one column": lambda: (cohort(200_000, 1, 1), np.array([[2]])),
    "one row": lambda: (cohort(1, 5, 3), cohort(200_000, 5, 4)),
    "five million markers": lambda: (cohort(3, 5_000_000, 5), cohort(3, 5_000_000, 6)),
    "zeros": lambda: (np.zeros((70, 33), np.int8), np.zeros((50, 33), np.int8)),
    "twos": lambda: (np.full((41, 200_000), 2, np.int8), np.full((23, 200_000), 2, np.int8)),
    "two samples": lambda: (cohort(2, 9, 7), cohort(1, 9, 8)),
}


@pytest.fixture(scope="module", params=[2, 3])
def client(request):
    """The check of five million markers takes more than one core's share of this memory."""
    settings = {"worker.memory_bytes": 5 << 30, "worker.cores": 8}
    with running(workers=request.param, settings=settings) as cluster:
        yield cluster.connect()


@pytest.mark.parametrize("case", CASES)
def test_the_table_is_exact(client, case):
    a, b = (each.astype(np.float64) for each in CASES[case]())
    cohorts, workers = (client.upload(a), client.upload(b)), len(client.workers())
    codes = [{}, {"scheme": "uncoded"}, {"p": workers, "q": 1}, {"p": 1, "q": workers}]
    for code in codes:
        table = client.submit(*cohorts, reuse=False, **code).result(timeout=200)
        assert np.array_equal(table[:], a @ b.T), code
    if len(a) < 100:
        assert np.array_equal(client.submit(cohorts[0]).result(timeout=200)[:], a @ a.T)
        assert len(client.kinship(cohorts[0]).result(timeout=200).read()) == len(a) * (len(a) - 1) // 2
