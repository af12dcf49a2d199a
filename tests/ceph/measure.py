"""The figures of journal/ceph-as-the-store.md: `python -m tests.ceph.measure [CEPH_SETTING=VALUE ...]`."""

import asyncio
import os
import sys
import time
from collections import Counter

from blake3 import blake3

from kinmul.store.client import Store
from tests.ceph import rig
from tests.ceph.rig import Ceph
from tests.cluster import Cluster, running
from tests.matrices import cohort

OBJECT_BYTES, OBJECTS, SMALL_OBJECTS = 4_000_000, 250, 5000


def cpu_s(ceph: Ceph) -> Counter[str]:
    used: Counter[str] = Counter()
    for daemon in ceph.daemons:
        used[daemon.role] += sum(daemon.process.cpu_times()[:2])
    return used


async def fill(store: Store, count: int, size: int) -> list[str]:
    async def put() -> str:
        async with few:
            data = os.urandom(size)
            await store.put(key := f"measured/{blake3(data).hexdigest()}", data)
            return key

    few = asyncio.Semaphore(8)
    return await asyncio.gather(*(put() for _ in range(count)))


async def read_all(store: Store, names: list[str]) -> None:
    for name in names:
        await store.get_checked(name, name.rpartition("/")[2])


def frozen(ceph: Ceph, cluster: Cluster) -> None:
    client = cluster.connect()
    panel = client.upload(cohort(4000, 20_000, 1))
    client.submit(panel, panel).result()
    for daemon in [None, None, None, *ceph.role("rgw"), *ceph.role("mon"), *ceph.role("osd")]:
        began = time.monotonic()
        if daemon:
            daemon.freeze()
        client.submit(panel, panel, reuse=False).result(timeout=300)
        print(f"a job with {daemon.name if daemon else 'nothing'} frozen: {time.monotonic() - began:.1f} s")
        if daemon:
            daemon.thaw()
            ceph.wait_for(daemon)


def emptied(ceph: Ceph, cluster: Cluster) -> None:
    before = cpu_s(ceph)
    names = asyncio.run(fill(Store(cluster.config), OBJECTS, OBJECT_BYTES))
    print(f"CPU-s for {OBJECTS * OBJECT_BYTES / 1e9} GB written: {dict(cpu_s(ceph) - before)}")
    names += asyncio.run(fill(Store(cluster.config), SMALL_OBJECTS, 2000))
    for osd in ceph.role("osd"):
        osd.wipe()
        began = time.monotonic()
        ceph.start(osd)
        ceph.wait_for(osd)
        print(f"{osd.name} emptied, made again and refilled: {time.monotonic() - began:.1f} s")
    asyncio.run(read_all(Store(cluster.config), names))
    print(f"all {len(names):,} objects are intact")


if __name__ == "__main__":
    with (
        rig.running(dict(setting.split("=") for setting in sys.argv[1:])) as ceph,
        running(workers=4, settings=ceph.new_bucket()) as cluster,
    ):
        frozen(ceph, cluster)
        emptied(ceph, cluster)
