"""Bytes that lose their name leave the disk, and no object that can be read is ever taken for such."""

import asyncio
import contextlib
import os
import signal
import sqlite3
import struct
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path

import httpx
import pytest

from kinmul.ops import configure
from kinmul.store import keys
from kinmul.store.client import Store
from tests.cluster import signal_all
from tests.store.rig import Stores, chunk, fill, unreadable, until

NAME = "store-0"
INTERIOR, LEAF = 2, 10  # the first byte of such a page of SQLite's


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Stores]:
    with Stores.of(tmp_path, 1, "policy.erase_within_s=1") as stores:
        yield stores


def on_disk(stores: Stores, *objects: bytes) -> int:
    return len(stores.holdings(NAME, {str(index): data for index, data in enumerate(objects)}))


async def orphan(stores: Stores) -> bytes:
    """Leaves the node killed halfway through a deletion."""
    key, data = chunk("zz-orphan")
    await Store(stores.config).put(key, data)
    signal_all(stores.part(NAME, "volume"), signal.SIGSTOP)
    await stores.bucket(NAME).delete_async([key])
    stores.kill(NAME)
    assert on_disk(stores, data)
    return data


async def until_erased(stores: Stores, *objects: bytes) -> None:
    await until(lambda: asyncio.to_thread(lambda: not on_disk(stores, *objects)))


async def until_next_erasure(stores: Stores) -> None:
    """One that began after this call, whether it succeeds or not."""
    for _ in range(2):
        then = (stores.root / NAME / "erased").stat().st_mtime
        await until(
            lambda t=then: asyncio.to_thread(lambda: os.path.getmtime(stores.root / NAME / "erased") != t)
        )


async def test_what_a_kill_left_of_a_deletion_is_erased(stores: Stores) -> None:
    kept, data = await fill(Store(stores.config), "kept", 20), await orphan(stores)
    stores.start(NAME)
    await until_erased(stores, data)
    assert await unreadable(Store(stores.config), kept) == []


async def test_what_a_kill_cut_off_is_erased_once_its_table_is_deleted(stores: Stores) -> None:
    """The kills fall between a needle and its index entry, between bytes and name, and in compactions."""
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


@pytest.mark.parametrize("written", [10, 30_000, None])
async def test_a_volume_whose_last_write_has_no_index_entry_is_still_erased(
    tmp_path: Path, written: int | None
) -> None:
    """SeaweedFS opens such a volume read-only, and by itself deletes nothing in it ever again."""
    with Stores.of(tmp_path, 1) as stores:
        store = Store(stores.config)
        kept, deleted = await fill(store, "kept", 20), await fill(store, "deleted", 40)
        stores.kill(NAME)
        _, data = chunk("cut")
        header = os.urandom(4) + struct.pack(">QI", 2**40, len(data))  # of SeaweedFS's record
        torn = (header + data + bytes(16))[:written]
        for path in (tmp_path / NAME).rglob("*kinmul_*.dat"):
            path.write_bytes(path.read_bytes() + torn)
        stores.config = configure.with_settings(stores.config, ["policy.erase_within_s=1"])
        stores.start(NAME)
        await store.delete_prefix("tables/deleted/")
        await until_erased(stores, torn, data, *deleted.values())
        assert await unreadable(store, kept) == []


def names_that_sqlite_finds(path: Path, rows: list[tuple[int, str]]) -> set[str]:
    found = set()
    with contextlib.closing(sqlite3.connect(path)) as names:
        for row in rows:
            with contextlib.suppress(sqlite3.DatabaseError):
                found.update(*names.execute("SELECT name FROM kinmul WHERE dirhash = ? AND name = ?", row))
    return found


def damage_a_page(path: Path, kind: int, wanted: Callable[[set[str]], bool]) -> set[str]:
    """Damages the first page of this kind whose loss hides the wanted set of names, and returns the set."""
    with contextlib.closing(sqlite3.connect(path)) as names:  # which also ends a cut transaction
        rows = names.execute("SELECT dirhash, name FROM kinmul").fetchall()
    sound = path.read_bytes()
    for page in (at for at in range(0, len(sound), 4096) if sound[at] == kind):
        path.write_bytes(sound[:page] + bytes([kind ^ 0x40]) + sound[page + 1 :])
        if wanted(hidden := {name for _, name in rows} - names_that_sqlite_finds(path, rows)):
            return hidden
    raise AssertionError("there is no such page")


@pytest.mark.parametrize("damaged", ["leaf", "interior page", "leaf with the node's note"])
async def test_a_damaged_database_of_names_costs_no_further_object(stores: Stores, damaged: str) -> None:
    """A listing that stopped at the damage in silence would make all later objects look like orphans.

    The names lie in one B-tree. A leaf holds about 10 of them, and an interior page leads to about 100.
    """
    objects = await fill(Store(stores.config), "live", 400, 1000)
    stores.kill(NAME)
    names = sorted(key[-64:] for key in objects)
    kind, wanted = {
        "leaf": (LEAF, lambda hidden: hidden & {names[130], names[131]}),
        "interior page": (INTERIOR, lambda hidden: hidden & set(names[:250]) and names[-1] not in hidden),
        "leaf with the node's note": (LEAF, lambda hidden: hidden & {NAME, "health"}),
    }[damaged]
    hidden = damage_a_page(stores.root / NAME / "data" / "names.sqlite", kind, wanted)
    undamaged = {key: data for key, data in objects.items() if key[-64:] not in hidden}
    assert len(undamaged) > (300 if kind == LEAF else 50)
    stores.start(NAME)
    await until_next_erasure(stores)
    assert on_disk(stores, *objects.values()) == len(objects)

    async def serves_the_undamaged() -> bool:
        return not await unreadable(Store(stores.config, deadline_s=2), undamaged)

    await until(serves_the_undamaged)


async def test_bytes_whose_name_is_on_its_way_are_kept(stores: Stores) -> None:
    """The gateway stores each part of a large object as it arrives, and the name only after the last."""
    store, key, data = Store(stores.config), keys.staged("slow", 0), os.urandom(20_000_000)
    [[url]] = store.upload_urls([(key, len(data))], 600)

    async def body() -> AsyncIterator[bytes]:
        yield data[:-1]
        await until(lambda: asyncio.to_thread(on_disk, stores, data))
        await until_next_erasure(stores)
        await until_next_erasure(stores)
        yield data[-1:]

    async with httpx.AsyncClient(timeout=90) as http:
        (await http.put(url, content=body(), headers={"Content-Length": str(len(data))})).raise_for_status()
    await until_next_erasure(stores)
    assert await store.get(key) == data
