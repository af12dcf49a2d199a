"""Blame falls on no worker for a tile that is merely lost, and ends when an administrator says so.

The last worker is alone on its machine. While it is out, a job stands still between a product and its check.
"""

import pytest

from tests import matrices
from tests.cluster import running, wait_until

A, B = matrices.cohort(60, 2000, 1), matrices.cohort(80, 2000, 2)


def restart(cluster, node, env=None):
    node.kill()
    wait_until(
        lambda: all(cluster.states().get(name, "live") != "live" for name in node.workers), "it to be missed"
    )
    node.restart(env)


@pytest.fixture(scope="module")
def service():
    with running(workers=3, worker_nodes=2) as cluster:
        client = cluster.connect()
        yield cluster, client, client.upload(A), client.upload(B)


def await_lack_of_checker(job):
    wait_until(lambda: "to check" in (job.report()["waiting_for"] or ""), "a tile that nobody can check")


def products_done(job):
    return sum(span.kind == "multiply" and span.outcome == "done" for span in job.timeline())


@pytest.mark.parametrize("fate", ["rots", "vanishes"])
def test_a_tile_that_its_maker_loses_before_its_check_is_made_again_and_nobody_is_blamed(service, fate):
    (cluster, client, a, _), other = service, matrices.cohort(80, 2000, len(fate))
    b, (makers, checker) = client.upload(other), cluster.workers
    with cluster.holding():
        job = client.submit(a, b, p=1, q=2, workers=3)
        wait_until(lambda: len(job.report()["workers"]) == 3, "the job to start")
        checker.kill()
    await_lack_of_checker(job)
    tiles = job.info.tiles.total
    wait_until(lambda: products_done(job) >= tiles, "every tile to be made")
    before = products_done(job)
    files = [path for path in makers.dir.glob(f"*/tiles/{job.id}.*") if path.is_file()]
    assert files
    for path in files:
        path.write_bytes(bytes(path.stat().st_size)) if fate == "rots" else path.unlink()
    restart(cluster, makers)  # or they would answer from memory
    checker.restart()
    assert (job.result(timeout=150)[:] == matrices.product(A, other)).all()
    assert products_done(job) > before
    assert job.report()["quarantined"] == []


def test_a_job_takes_back_a_worker_that_it_quarantined_once_that_is_released(service):
    cluster, client, a, b = service
    culprit = cluster.workers[-1]
    [name] = culprit.workers
    restart(cluster, culprit, {"KINMUL_DRILL": "miscompute", "KINMUL_HOLD": ""})
    cluster.wait_for_state("live")
    with cluster.holding():  # only the others, who might else overtake its tile before that is checked
        job = client.submit(a, b, p=1, q=3, workers=3, reuse=False)
        cluster.wait_for_state("quarantined", culprit)
    await_lack_of_checker(job)
    restart(cluster, culprit)
    client.release_worker(name)
    assert (job.result(timeout=60)[:] == matrices.product(A, B)).all()
    assert job.report()["quarantined"] == [name]
    assert job.report()["epoch"] == 1
    cluster.wait_for_state("live")
