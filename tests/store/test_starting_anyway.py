"""What follows once an operator has had the store go on without disks that it waited for."""

import asyncio
import os
import subprocess
import sys
from collections.abc import Iterator

import numpy as np
import pytest

from kinmul.bundled.ceph.librados import DATA_POOL, INDEX_POOL
from kinmul.errors import Unavailable
from kinmul.ops import doctor
from kinmul.store import keys, short_loop
from kinmul.store.client import Store
from tests.cluster import Cluster, running, wait_until


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=2, replicated=True, settings={"store.capacity_bytes": 1e9}) as started:
        yield started


def rados(cluster: Cluster, pool: str, *words: str) -> list[str]:
    argv = ["rados", "-c", "run/ceph.conf", "-p", pool, *words]
    return subprocess.check_output(argv, cwd=cluster["store-0"].dir, text=True).split()


def test_an_object_that_the_index_has_lost_is_listed_again_and_erased(cluster: Cluster) -> None:
    """N2915. The node that comes to lead compares the objects with the index."""
    lost = {keys.table_tile("gone", "tile"): b"pairs", keys.cohort_chunk("gone", "chunk"): b"genotypes"}
    for key, data in (lost | {keys.table_tile("listed", "tile"): b"others"}).items():
        short_loop.run(Store(cluster.config).put(key, data))
    for shard in rados(cluster, INDEX_POOL, "ls"):
        for key in lost:
            rados(cluster, INDEX_POOL, "rmomapkey", shard, key)

    def listed() -> set[str]:
        return lost.keys() & short_loop.run(Store(cluster.config).keys(""))

    assert not listed()
    for node in cluster.role("store"):
        node.kill()
    cluster.revive()
    wait_until(lambda: listed() == lost.keys(), "the index to have them again", despite=(Unavailable,))
    assert {key: short_loop.run(Store(cluster.config).get(key)) for key in lost} == lost
    said = "".join(log.read_text() for log in cluster.dir.glob("*/logs/listing.log"))
    assert "tables/gone/" in said and "tables/listed/" not in said
    for key in lost:
        short_loop.run(Store(cluster.config).delete_prefix(f"{keys.prefix_of(key)}/"))
    assert not any("/gone/" in name for name in rados(cluster, DATA_POOL, "ls"))


def test_no_listed_object_is_written_again_if_the_index_has_many_pages(cluster: Cluster) -> None:
    async def put_many(store: Store) -> None:
        await asyncio.gather(*(store.put(keys.table_tile("many", f"tile-{n}"), b"x") for n in range(60)))

    short_loop.run(put_many(Store(cluster.config)))
    compare = f"""from kinmul.bundled.ceph import librados
librados._KEYS_PER_CALL, librados._write_again = 2, print
(cluster := librados._Cluster()).list_again({cluster.config.bucket!r}, "tables/")
cluster.close()"""
    environment = os.environ | {"CEPH_CONF": "run/ceph.conf"}
    argv = [sys.executable, "-c", compare]
    assert not subprocess.check_output(argv, cwd=cluster["store-0"].dir, env=environment)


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
