"""A write is first noted in the bucket's index, and Ceph by itself forgets that note after two minutes."""

import asyncio
import os
import signal
import struct
import subprocess
from pathlib import Path

from kinmul.bundled.ceph import librados
from kinmul.store.client import Store
from tests.cluster import signal_all, wait_until
from tests.store.rig import Stores, chunk, until

FROZEN_S = 125
WEEK_S, TEN_YEARS_S = 7 * 86400, 3650 * 86400


async def test_what_a_gateway_writes_after_a_long_freeze_is_listed(tmp_path: Path) -> None:
    """The collector goes by listings, so it would never delete anything else."""
    with Stores.of(tmp_path, 3) as stores:
        store = Store(stores.config, endpoints=[stores.url("store-0")])
        objects, bucket = dict(chunk("late", 5000) for _ in range(400)), stores.bucket("store-2")
        gateway = stores.part("store-2", "radosgw")
        puts = [asyncio.ensure_future(bucket.put_async(*each)) for each in objects.items()]
        await asyncio.wait(puts, return_when="FIRST_COMPLETED")
        signal_all(gateway, signal.SIGSTOP)
        await asyncio.sleep(FROZEN_S)
        await store.keys("tables/late/")  # a listing is what drops the notes
        signal_all(gateway, signal.SIGCONT)
        await asyncio.gather(*puts, return_exceptions=True)

        async def all_are_listed() -> bool:
            got = await asyncio.gather(*map(store.get, objects), return_exceptions=True)
            stored = {key for key, data in zip(objects, got, strict=True) if data == objects[key]}
            return bool(stored) and stored == set(await store.keys("tables/late/"))

        await until(all_are_listed)


def test_the_bucket_of_an_earlier_version_remembers_as_long_as_a_new_one(tmp_path: Path) -> None:
    def run(*argv: str) -> bytes:
        env = os.environ | {"CEPH_CONF": "run/ceph.conf"}
        return subprocess.check_output(argv, cwd=stores.root / "store-0", env=env, timeout=300)

    def remembers_for(seconds: int) -> bool:
        rados = "rados", f"--pool={librados.INDEX_POOL}"
        shards = run(*rados, "ls").decode().split()
        headers = (run(*rados, "getomapheader", shard, "/dev/stdout") for shard in shards)
        return bool(shards) and all(struct.pack("<Q", seconds) in header for header in headers)

    def is_as_it_was() -> bool:
        run(*librados.command("remember-writes", [str(WEEK_S)]))  # the leading node may just be setting it
        return remembers_for(WEEK_S)

    with Stores.of(tmp_path, 3) as stores:
        wait_until(is_as_it_was, "the earlier setting")
        stores.stop(*stores.names)
        stores.start(*stores.names)
        wait_until(lambda: remembers_for(TEN_YEARS_S), "the present setting")
