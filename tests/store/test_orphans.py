"""Bytes that lose their name leave the disk, and no object that can be read is ever taken for such."""

import asyncio
import contextlib
import os
import signal
import struct
from collections.abc import Iterator
from pathlib import Path

import msgspec
import psutil
import pytest

from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.launch import configure
from kinmul.store.client import Store
from kinmul.store.node.calls import Calls, Chunk, Wiring
from kinmul.store.node.needles import Needles
from kinmul.store.node.orphans import Sweeper
from kinmul.store.node.tally import Tally
from kinmul.store.node.volumes import cut_unconfirmed_write, labels_in
from tests.cluster import signal_all
from tests.store.rig import Stores, chunk, fill, unreadable, until

NAME = "store-0"


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Stores]:
    with Stores.of(tmp_path, 1, "policy.erase_within_s=1") as stores:
        yield stores


def part(stores: Stores, command: str) -> list[psutil.Process]:
    found = []
    for process in stores.family(NAME):
        with contextlib.suppress(psutil.NoSuchProcess):
            found += [process] if command in process.cmdline() else []
    return found


def on_disk(stores: Stores, data: bytes) -> bool:
    for path in (stores.root / NAME / "data" / "volumes").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if data[:64] in path.read_bytes():
                return True
    return False


async def orphan(stores: Stores) -> bytes:
    """Leaves the node killed halfway through a deletion."""
    key, data = chunk("zz-orphan")
    await Store(stores.config).put(key, data)
    signal_all(part(stores, "volume"), signal.SIGSTOP)
    await stores.gateway(NAME).delete([key])
    stores.kill(NAME)
    assert on_disk(stores, data)
    return data


async def until_swept(stores: Stores) -> None:
    await until(lambda: asyncio.to_thread(lambda: "swept the volumes" in stores.output(NAME)))


async def until_erased(stores: Stores, *objects: bytes) -> None:
    await until(lambda: asyncio.to_thread(lambda: not any(on_disk(stores, data) for data in objects)))


def unfreed(stores: Stores) -> set[str]:
    """Reading would not tell: a freed needle can be read until its volume is compacted."""
    return {label.key for index in stores.root.rglob("kinmul_*.idx") for label in labels_in(index)}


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
        stores.start(NAME)
    await Store(stores.config).delete_prefix("tables/cut/")
    await until_erased(stores, *sent)
    assert await unreadable(Store(stores.config), kept) == []


@pytest.mark.parametrize("written", [10, 30_000, None])
async def test_a_volume_whose_last_write_has_no_index_entry_is_still_erased(
    tmp_path: Path, written: int | None
) -> None:
    """SeaweedFS by itself opens such a volume read-only, and deletes nothing in it ever again."""
    with Stores.of(tmp_path, 1) as stores:
        store = Store(stores.config)
        kept, deleted = await fill(store, "kept", 20), await fill(store, "deleted", 40)
        stores.kill(NAME)
        for path in (tmp_path / NAME).rglob("kinmul_*.dat"):
            content, (_, data) = path.read_bytes(), chunk("cut")
            path.write_bytes(
                content + (struct.pack(">IQI", 1, 2**40, len(data)) + data + bytes(16))[:written]
            )
        stores.config = configure.with_settings(stores.config, ["policy.erase_within_s=1"])
        stores.start(NAME)
        await store.delete_prefix("tables/deleted/")
        await until_erased(stores, *deleted.values())
        assert await unreadable(store, kept) == []


async def test_a_volume_whose_index_is_damaged_is_not_cut(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 1) as stores:
        await fill(Store(stores.config), "live", 40)
    index = max(tmp_path.rglob("kinmul_*.idx"), key=os.path.getsize)
    sound, volume = index.read_bytes(), index.with_suffix(".dat").read_bytes()
    for damaged in (sound, b"", sound[: -2 * 17], sound[:-2] + b"\0\1"):
        index.write_bytes(damaged)
        cut_unconfirmed_write(index)
        assert index.with_suffix(".dat").read_bytes() == volume


async def test_a_damaged_database_of_names_costs_no_further_object(stores: Stores) -> None:
    """A listing stops at the damaged block and reports no error, while lookups still find the rest."""
    objects = await fill(Store(stores.config), "live", 400, 1000)
    stores.kill(NAME)
    stores.start(NAME)  # which turns the database's log into a table file
    data = await orphan(stores)
    table = max((stores.root / NAME / "data" / "names").rglob("*.ldb"), key=os.path.getsize)
    content = bytearray(table.read_bytes())
    content[len(content) // 3] ^= 1
    table.write_bytes(content)
    stores.start(NAME)
    await until_swept(stores)
    await until_erased(stores, data)
    assert "corruption" in stores.output(NAME)
    await until(
        lambda: asyncio.to_thread(lambda: unfreed(stores) >= objects.keys())
    )  # a compaction may hide some
    assert all(on_disk(stores, each) for each in objects.values())

    async def serves_the_undamaged() -> bool:
        """Not while it restarts, as it does whenever its database meets the damage and stops writing."""
        read = await asyncio.gather(*map(stores.gateway(NAME).get, objects), return_exceptions=True)
        served = sum(got == data for got, data in zip(read, objects.values(), strict=True))
        assert served < 400
        return served > 300

    await until(serves_the_undamaged)


async def test_an_object_whose_label_has_rotted_is_kept(stores: Stores) -> None:
    objects = await fill(Store(stores.config), "live", 20)
    data = await orphan(stores)
    for path in (stores.root / NAME).rglob("kinmul_*.dat"):
        path.write_bytes(path.read_bytes().replace(b"%2Flive%2F", b"%2Fmive%2F"))
    assert on_disk(stores, b"%2Fmive%2F")
    stores.start(NAME)
    await until_swept(stores)
    await until_erased(stores, data)
    assert await unreadable(Store(stores.config), objects) == []


async def test_bytes_whose_name_is_on_its_way_are_kept(tmp_path: Path) -> None:
    """Both while the call that records it is under way, and after it was given up on: it may yet arrive."""
    with Stores.of(tmp_path, 1) as stores:
        setup = (tmp_path / NAME / "run" / "intake.json").read_bytes()
        _, _, wiring = msgspec.json.decode(setup, type=tuple[Config, Node, Wiring])
        tally, (key, data), delayed = Tally.open(Tally.create()), chunk("late"), []

        class Late(Calls):
            async def name(self, key: str, chunks: list[Chunk], *, exclusive: bool) -> bool:
                assert await sweeper.sweep()
                delayed.append(super().name(key, chunks, exclusive=exclusive))
                raise Unavailable("no answer")

        async with (
            contextlib.aclosing(Late(wiring)) as calls,
            contextlib.aclosing(Needles(calls, wiring.volume_http, tally.intakes[0])) as needles,
        ):
            sweeper = Sweeper(tmp_path / NAME / "data" / "volumes", calls, tally)
            await until_swept(stores)  # the node's own sweep knows nothing of this writer
            with pytest.raises(Unavailable, match="no answer"):
                await needles.put(key, len(data), [data], exclusive=True)
            assert await sweeper.sweep()
            assert await delayed[0]
        assert key in unfreed(stores)
        assert await unreadable(Store(stores.config), {key: data}) == []
