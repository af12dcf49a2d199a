"""A machine whose products and checks are wrong in the same way gets no wrong tile through."""

from collections.abc import Iterator
from functools import partial

import numpy as np
import pytest

from tests import matrices
from tests.cluster import Cluster, running, wait_until
from tests.worker.test_drills import left_to_the_culprit, unheld

# Samples of A and of B, and the code.
JOBS = {
    "a checker from outside the job": (300, 1, {"p": 1, "q": 2, "workers": 2}),
    "every machine replies": (300, 200, {"p": 2, "q": 2, "workers": 4}),
    "every reply mixes blocks": (300, 200, {"p": 1, "q": 3, "workers": 4, "basis": "monomial"}),
    "one entry": (1, 1, {}),
    "uncoded": (3000, 3000, {"scheme": "uncoded"}),
}
A, B = matrices.cohort(200, 500, 1), matrices.cohort(200, 500, 2)
# The cohorts, and the least kinship. Among twins, a misread row would lose its pair.
KINSHIPS = {"within": ([A], None), "between": ([A, B], None), "screened": ([np.tile(A[:100], (2, 1))], 0.4)}


@pytest.fixture(scope="module")
def drilled() -> Iterator[Cluster]:
    with running(workers=4) as cluster:
        culprit = cluster.workers[0]
        culprit.kill()
        wait_until(lambda: cluster.states().get(culprit.name, "live") != "live", "the worker to be missed")
        culprit.restart(unheld("misread"))
        yield cluster


@pytest.fixture
def cluster(drilled: Cluster) -> Cluster:
    for worker in drilled.workers:
        drilled.connect().release_worker(worker.name)
    drilled.wait_for_state("live")
    return drilled


@pytest.mark.parametrize("kind", JOBS)
def test_every_table_is_exact_and_only_the_culprit_is_quarantined(cluster: Cluster, kind: str) -> None:
    (rows, columns, code), client = JOBS[kind], cluster.connect()
    for seed in range(40):  # each pair of cohorts is placed differently, and some never meet the culprit
        a, b = matrices.cohort(rows, 500, seed), matrices.cohort(columns, 500, 100 + seed)
        job = client.submit(client.upload(a), client.upload(b), reuse=False, **code)
        assert (job.result(timeout=100)[:] == matrices.product(a, b)).all()
        if named := job.report()["quarantined"]:
            break
    assert named == [cluster.workers[0].name]


@pytest.mark.parametrize("task", ["multiply", "check"])
@pytest.mark.parametrize("kind", KINSHIPS)
def test_kinship_is_the_same_as_without_the_culprit(cluster: Cluster, kind: str, task: str) -> None:
    (sides, minimum), client = KINSHIPS[kind], cluster.connect()
    cohorts = list(map(client.upload, sides))
    kinship = partial(client.kinship, *cohorts, min=minimum, reuse=False)
    job = left_to_the_culprit(cluster, task, partial(kinship, p=2, q=2, workers=4))
    pairs = job.result(timeout=100).read()
    assert len(pairs) and pairs.tobytes() == kinship().result(timeout=100).read().tobytes()
    assert job.report()["quarantined"] == [cluster.workers[0].name]
