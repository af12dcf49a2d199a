"""What follows once an operator has had the store go on without disks that it waited for."""

import subprocess
from collections.abc import Iterator

import numpy as np
import pytest

from kinmul.bundled.ceph.librados import INDEX_POOL
from kinmul.bundled.ceph.placement import DATA_POOL
from kinmul.errors import Unavailable
from kinmul.ops import doctor
from kinmul.store import keys, short_loop
from kinmul.store.client import Store
from tests.cluster import Cluster, running, wait_until
from tests.open_bugs.marker import BugShows, open_bug


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=2, replicated=True, settings={"store.capacity_bytes": 1e9}) as started:
        yield started


def rados(cluster: Cluster, pool: str, *words: str) -> list[str]:
    argv = ["rados", "-c", "run/ceph.conf", "-p", pool, *words]
    return subprocess.check_output(argv, cwd=cluster["store-0"].dir, text=True).split()


@open_bug("N2915")
def test_an_object_that_the_index_has_lost_is_erased(cluster: Cluster) -> None:
    key = keys.table_tile("gone", "tile")
    short_loop.run(Store(cluster.config).put(key, b"genotypes"))
    for shard in rados(cluster, INDEX_POOL, "ls"):
        rados(cluster, INDEX_POOL, "rmomapkey", shard, key)
    assert any(name.endswith(key) for name in rados(cluster, DATA_POOL, "ls"))
    short_loop.run(Store(cluster.config).delete_prefix("tables/gone/"))
    if any(name.endswith(key) for name in rados(cluster, DATA_POOL, "ls")):
        raise BugShows


def test_a_cohort_that_is_missing_is_named_although_the_last_mark_is_there(cluster: Cluster) -> None:
    """N2914."""
    cohort = cluster.connect().upload(np.eye(4, dtype=np.int8))
    short_loop.run(Store(cluster.config).delete_prefix(keys.chunks_of(cohort.id)))
    *staying, absent = stores = cluster.role("store")
    for node in stores:
        node.kill()
    for node in staying:
        (node.dir / "start-anyway").touch()
        node.restart()
    [said] = wait_until(
        lambda: doctor._cohorts(cluster.config), "the doctor to name it", despite=(Unavailable,)
    )
    assert f"{cohort.id} is damaged" in said
    absent.wipe()
    cluster.revive()
