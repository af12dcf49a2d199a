"""A write is first noted in the bucket's index, and Ceph by itself forgets that note after two minutes."""

import asyncio
import signal
from pathlib import Path

from kinmul.store.client import Store
from tests.cluster import signal_all
from tests.store.rig import Stores, chunk, until

FROZEN_S = 125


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
