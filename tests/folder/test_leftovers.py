"""What a kill leaves of a write leaves the disk, and a write under way is never taken for such."""

import asyncio
import os
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import httpx
import pytest

from kinmul.store import keys
from kinmul.store.client import Store
from tests.store.rig import Stores, chunk, fill, unreadable, until
from tests.store.signed import upload_urls

NAME = "store-0"


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Stores]:
    with Stores.of(tmp_path, 1, "policy.erase_within_s=1") as stores:
        yield stores


def on_disk(stores: Stores, *objects: bytes) -> int:
    return len(stores.holdings(NAME, {str(index): data for index, data in enumerate(objects)}))


async def until_erased(stores: Stores, *objects: bytes) -> None:
    await until(lambda: asyncio.to_thread(lambda: not on_disk(stores, *objects)))


async def test_a_deletion_is_confirmed_only_when_the_bytes_have_gone(stores: Stores) -> None:
    store = Store(stores.config)
    kept, deleted = await fill(store, "kept", 20), await fill(store, "deleted", 20)
    await store.delete_prefix("tables/deleted/")
    stores.kill(NAME)
    assert stores.holdings(NAME, kept | deleted) == set(kept)


async def test_what_a_kill_cut_off_is_erased_once_its_table_is_deleted(stores: Stores) -> None:
    kept, sent = await fill(Store(stores.config), "kept", 20), []

    async def write(store: Store) -> None:
        while True:
            key, data = chunk("cut")
            sent.append(data)
            await store.put(key, data)

    for _ in range(3):
        store, enough = Store(stores.config), len(sent) + 60
        writers = [asyncio.create_task(write(store)) for _ in range(16)]
        async with asyncio.timeout(90):
            while len(sent) < enough:
                await asyncio.sleep(0.001)
        stores.kill(NAME)
        for writer in writers:
            writer.cancel()
        await asyncio.wait(writers)  # or one could still write to the restarted node, behind the deletion
        stores.start(NAME)
    await Store(stores.config).delete_prefix("tables/cut/")
    await until_erased(stores, *sent)
    assert await unreadable(Store(stores.config), kept) == []


@pytest.mark.parametrize("dies", ["sender", "node"])
async def test_half_an_upload_is_never_read_and_is_erased(stores: Stores, dies: str) -> None:
    store, key, data = Store(stores.config), keys.staged("half", 0), os.urandom(3_000_000)
    url = httpx.URL(upload_urls(store, [(key, 2 * len(data))], 600)[0][0])
    with stores.connection() as sender:
        head = b"PUT %b HTTP/1.1\r\nHost: %b\r\nContent-Length: 6000000\r\n\r\n" % (url.raw_path, url.netloc)
        sender.sendall(head + data)
        await until(lambda: asyncio.to_thread(on_disk, stores, data))
        if dies == "node":
            stores.kill(NAME)
            stores.start(NAME)
    await until_erased(stores, data)
    assert await store.keys(keys.STAGING) == []


async def test_bytes_whose_name_is_on_its_way_are_kept(stores: Stores) -> None:
    store, key, data = Store(stores.config), keys.staged("slow", 0), os.urandom(20_000_000)
    [[url]] = upload_urls(store, [(key, len(data))], 600)

    async def body() -> AsyncIterator[bytes]:
        yield data[:-1]
        await until(lambda: asyncio.to_thread(on_disk, stores, data))
        await store.delete_prefix(keys.staging_of("slow"))
        await asyncio.sleep(2 * stores.config.policy.erase_within_s)
        yield data[-1:]

    async with httpx.AsyncClient(verify=stores.trust, timeout=90) as http:
        (await http.put(url, content=body(), headers={"Content-Length": str(len(data))})).raise_for_status()
    assert await store.get(key) == data
