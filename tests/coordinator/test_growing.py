"""A running job takes up workers that come free, and lets more urgent jobs pass."""

import pytest

from tests import matrices
from tests.cluster import running, wait_until

A, B = matrices.cohort(8500, 6000, 1), matrices.cohort(8600, 6000, 2)


@pytest.fixture(scope="module")
def cluster():
    # With little memory the tiles are small, and so there are many stripes to divide.
    settings = {"worker.memory_bytes": 48 << 20, "worker.cores": 1, "worker.link_bytes_s": 1e10}
    with running(workers=14, worker_nodes=7, coordinators=2, settings=settings) as started:
        yield started


def test_a_group_joins_a_job_that_began_on_half_the_pool_while_smaller_jobs_pass(cluster):
    client, late = cluster.connect(), cluster.workers[3:]
    stored, small = (client.upload(A), client.upload(B)), client.upload(A[:300])
    for node in late:
        node.freeze()
    for coordinator in (0, 1):
        cluster.wait_for_state("down", *late, coordinator=coordinator)
    with cluster.holding("multiply"):
        job = client.submit(*stored)
        assert len(wait_until(lambda: job.report()["workers"], "the job to start")) <= 6
        for node in late:
            node.thaw()
        wait_until(lambda: len(job.report()["workers"]) >= 12, "the others to join")
    for _ in range(5):
        table = client.submit(small, reuse=False).result(timeout=300)
        assert (table[:] == matrices.product(A[:300], A[:300])).all()
    assert (job.result(timeout=300)[:] == matrices.product(A, B)).all()
    makers = {span.worker for span in job.timeline() if (span.kind, span.outcome) == ("multiply", "done")}
    assert makers & {name for node in late for name in node.workers}
