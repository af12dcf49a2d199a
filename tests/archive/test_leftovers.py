"""Tiles that will never be committed do not keep their room on the workers while their job runs."""

import pytest

from tests import matrices
from tests.archive.support import A, B, tile_files
from tests.cluster import running, wait_until


@pytest.fixture(scope="module")
def cluster():
    with running(workers=2) as started:
        yield started


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_unchecked_tiles_go_when_their_owner_or_their_workers_have_restarted(cluster, role):
    client = cluster.connect()
    a, b = client.upload(A), client.upload(B)
    with cluster.holding("check"):
        job = client.submit(a, b, reuse=False)
        wait_until(lambda: tile_files(*cluster.workers, job=job), "a tile to be synced")
        with cluster.holding("multiply"):
            for node in cluster.role(role):
                node.restart()
            wait_until(lambda: not tile_files(*cluster.workers, job=job), "the tiles to be cleared away")
            assert job.state == "running"
    assert (job.result(120)[:] == matrices.product(A, B)).all()


def test_a_cancelled_job_leaves_no_tile(cluster):
    client = cluster.connect()
    with cluster.holding("check"):
        job = client.submit(client.upload(A), client.upload(B), reuse=False)
        wait_until(lambda: tile_files(*cluster.workers, job=job), "a tile to be synced")
        job.cancel()
    wait_until(lambda: not tile_files(*cluster.workers, job=job), "the tiles to be cleared away")
