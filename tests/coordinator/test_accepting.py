"""Accepted means stored."""

import kinmul
from tests import matrices
from tests.cluster import Cluster

A = matrices.cohort(300, 2000, 1)


def test_a_job_outlives_a_coordinator_killed_the_moment_it_has_said_yes(cluster: Cluster) -> None:
    (coordinator,) = cluster.role("coordinator")
    with kinmul.connect(cluster.url, token=cluster.token, timeout=120) as client:
        job = client.submit(client.upload(A))
        coordinator.restart()
        assert (client.job(job.id).result(timeout=200)[:] == matrices.product(A, A)).all()
