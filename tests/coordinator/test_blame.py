"""Blame falls on no worker for the store's faults, and ends when an administrator says so.

The last worker is alone on its machine. While it is out, a job stands still between a decode and its check.
"""

import asyncio

import pytest

from kinmul.ledger.visit import visit
from kinmul.store.client import Store
from tests import matrices
from tests.client.support import erase
from tests.cluster import running, wait_until
from tests.store.rig import flip_on_disk

A, B = matrices.cohort(60, 2000, 1), matrices.cohort(80, 2000, 2)


def restart(cluster, worker, env=None):
    worker.kill()
    wait_until(lambda: cluster.states()[worker.name] != "live", "the worker to be missed")
    worker.restart(env)


@pytest.fixture(scope="module")
def service():
    with running(workers=3) as cluster:
        with visit(cluster.config) as ledger:
            ledger.execute(
                "UPDATE members SET machine = 'other' WHERE name <> %s", [cluster.workers[-1].name]
            )
        restart(cluster, cluster.workers[-1])  # once it is live again, the coordinator has read the change
        cluster.wait_for_state("live")
        client = cluster.connect()
        yield cluster, client, client.upload(A), client.upload(B)


@pytest.fixture(autouse=True)
def _all_live(service):
    cluster, client, *_ = service
    for worker in cluster.workers:
        client.release_worker(worker.name)
    cluster.wait_for_state("live")


def await_lack_of_checker(job):
    wait_until(lambda: "to check" in (job.report()["waiting_for"] or ""), "a chunk that nobody can check")


@pytest.mark.parametrize("fate", ["rots", "vanishes"])
def test_a_chunk_that_the_store_loses_before_its_check_is_made_again_and_nobody_is_blamed(service, fate):
    (cluster, client, a, _), other = service, matrices.cohort(80, 2000, len(fate))
    b, store, checker = client.upload(other), cluster.role("store")[0], cluster.workers[-1]
    store.freeze()
    job = client.submit(a, b, p=1, q=2, workers=3)
    wait_until(lambda: len(job.report()["workers"]) == 3, "a crew")
    checker.kill()
    store.thaw()
    await_lack_of_checker(job)
    prefix = f"tables/{job.id}/"
    if fate == "rots":
        (key,) = asyncio.run(Store(cluster.config).keys(prefix))
        assert flip_on_disk(store.dir, asyncio.run(Store(cluster.config).get(key)))
        store.restart()  # or its gateway might answer from memory
    else:
        erase(cluster, prefix)
    checker.restart()
    assert (job.result(timeout=150)[:] == matrices.product(A, other)).all()
    assert sum(span.kind == "decode" and span.outcome == "done" for span in job.timeline()) > 1
    assert job.report()["quarantined"] == []


def test_a_job_takes_back_a_worker_that_it_quarantined_once_that_is_released(service):
    cluster, client, a, b = service
    culprit = cluster.workers[-1]
    restart(cluster, culprit, {"KINMUL_DRILL": "miscompute"})
    cluster.wait_for_state("live")
    job = client.submit(a, b, p=1, q=3, workers=3, reuse=False)
    cluster.wait_for_state("quarantined", culprit)
    await_lack_of_checker(job)
    restart(cluster, culprit)
    client.release_worker(culprit.name)
    assert (job.result(timeout=60)[:] == matrices.product(A, B)).all()
    assert job.report()["quarantined"] == [culprit.name]
    assert job.report()["epoch"] == 1
    cluster.wait_for_state("live")
