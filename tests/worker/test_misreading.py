"""A machine whose products and checks are wrong in the same way gets no wrong tile through."""

from collections.abc import Iterator

import pytest

from tests import matrices
from tests.cluster import Cluster, running, wait_until

# Samples of A and of B, and the code.
JOBS = {
    "a checker from outside the job": (300, 1, {"p": 1, "q": 2, "workers": 2}),
    "every machine replies": (300, 200, {"p": 2, "q": 2, "workers": 4}),
    "every reply mixes blocks": (300, 200, {"p": 1, "q": 3, "workers": 4, "basis": "monomial"}),
    "one entry": (1, 1, {}),
    "uncoded": (3000, 3000, {"scheme": "uncoded"}),
}


@pytest.fixture(scope="module")
def drilled() -> Iterator[Cluster]:
    with running(workers=4) as cluster:
        culprit = cluster.workers[0]
        culprit.kill()
        wait_until(lambda: cluster.states().get(culprit.name, "live") != "live", "the worker to be missed")
        culprit.restart({"KINMUL_DRILL": "misread"})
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


@pytest.mark.parametrize(("seeds", "p", "q"), [([1], 1, 4), ([1, 2], 2, 2)], ids=["within", "between"])
def test_kinship_is_the_same_as_without_the_culprit(cluster: Cluster, seeds, p, q) -> None:
    """Every point has a tile. Within one cohort, 2 x 2 would leave the point below the diagonal without."""
    client = cluster.connect()
    cohorts = [client.upload(matrices.cohort(200, 500, seed)) for seed in seeds]
    job = client.kinship(*cohorts, p=p, q=q, workers=4, reuse=False)
    pairs = job.result(timeout=100).read()
    assert job.report()["quarantined"] == [cluster.workers[0].name]
    assert pairs.tobytes() == client.kinship(*cohorts, reuse=False).result(timeout=100).read().tobytes()
