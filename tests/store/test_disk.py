"""Power cuts and full disks."""

import asyncio
import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest

from kinmul.config import MIB
from kinmul.errors import Refused
from kinmul.launch import store_disk
from kinmul.store import durability, keys
from kinmul.store.client import Store
from tests.store.rig import Stores, chunk, fill, unreadable, until

NAME = "store-0"
SHUTDOWN = 0x8004587D  # EXT4_IOC_SHUTDOWN, and XFS_IOC_GOINGDOWN
WITHOUT_FLUSHING = 2


class Image:
    """A filesystem in a file, whose power can be cut."""

    def __init__(self, root: Path) -> None:
        self.file, self.point = root / "image", root / "mounted"

    def mount(self) -> bool:
        return subprocess.run(["mount", "-o", "loop", self.file, self.point]).returncode == 0

    def cut_power(self) -> None:
        """Whatever is not yet on the device never gets there."""
        folder = os.open(self.point, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)

    def remount(self) -> None:
        subprocess.run(["umount", self.point], check=True)
        assert self.mount()


@contextlib.contextmanager
def mounted(root: Path, kind: str, size: int) -> Iterator[Image]:
    if os.geteuid() != 0 or not shutil.which(f"mkfs.{kind}"):
        pytest.skip(f"mounting a filesystem needs root and mkfs.{kind}")
    image = Image(root)
    image.point.mkdir()
    image.file.touch()
    os.truncate(image.file, size)
    subprocess.run([f"mkfs.{kind}", "-q", image.file], check=True)
    if not image.mount():
        pytest.skip(f"this machine cannot mount {kind} on a loop device")
    try:
        yield image
    finally:
        subprocess.run(["umount", "--lazy", image.point], check=True)
        image.file.unlink()


async def confirmed_until_a_power_cut(stores: Stores, image: Image, job: str) -> dict[str, bytes]:
    """Cuts the power under eight writers, and starts the node again."""
    store, confirmed = Store(stores.config), {}

    async def write() -> None:
        while True:
            key, data = chunk(job, 100_000)
            await store.put(key, data)
            confirmed[key] = data

    writers = [asyncio.create_task(write()) for _ in range(8)]
    async with asyncio.timeout(90):
        while len(confirmed) < 100:
            await asyncio.sleep(0.001)
    image.cut_power()
    stores.kill(NAME)
    for writer in writers:
        writer.cancel()
    image.remount()
    stores.start(NAME)
    return confirmed


@pytest.mark.parametrize("kind", ["ext4", "xfs"])
async def test_confirmed_objects_survive_power_cuts(tmp_path: Path, kind: str) -> None:
    with mounted(tmp_path, kind, 2048 * MIB) as image, Stores.of(image.point, 1) as stores:
        assert await asyncio.to_thread(durability.problems, stores.config) == []
        objects: dict[str, bytes] = {}
        for cut in range(3):
            objects |= await confirmed_until_a_power_cut(stores, image, f"cut-{cut}")
            store = Store(stores.config)
            assert await unreadable(store, objects) == []
            assert set(await store.keys("tables/")) >= objects.keys()


async def test_without_synchronous_folders_the_same_cut_loses_objects(tmp_path: Path) -> None:
    with mounted(tmp_path, "ext4", 2048 * MIB) as image, Stores.of(image.point, 1) as stores:
        subprocess.run(["chattr", "-R", "-S", image.point / NAME / "data"], check=True)
        objects = await confirmed_until_a_power_cut(stores, image, "cut")
        assert await unreadable(Store(stores.config), objects)


def test_a_store_in_memory_says_that_it_is_not_durable(tmp_path: Path) -> None:
    memory = Path("/dev/shm", f"kinmul-test-{os.getpid()}")
    if store_disk.filesystem(memory)[0] != "tmpfs":
        pytest.skip("/dev/shm is not a tmpfs here")
    memory.mkdir()
    try:
        with Stores.of(memory, 1) as stores:
            assert "store-0 is not durable" in durability.problems(stores.config)[0]
            assert "is not durable" in stores.output(NAME)
        assert "is down" in durability.problems(stores.config)[0]
    finally:
        shutil.rmtree(memory)


async def fill_to_the_brim(store: Store) -> tuple[dict[str, bytes], dict[str, bytes]]:
    """Two tables, mixed in every volume: four parts of one to keep, and one part of one to delete."""
    kept, spare = {}, {}
    with pytest.raises(Refused) as refusal:
        for index in range(2000):
            (kept if index % 5 else spare).update(await fill(store, "kept" if index % 5 else "spare", 1, MIB))
    assert refusal.value.reason == "no-room"
    return kept, spare


async def takes_a_write(store: Store) -> bool:
    try:
        return bool(await fill(store, "later", 1))
    except Refused:
        return False


async def check_that_fullness_loses_nothing_and_passes(stores: Stores) -> None:
    store = Store(stores.config)
    kept, spare = await fill_to_the_brim(store)
    assert await unreadable(store, kept | spare) == []
    stores.kill(*stores.names)
    stores.start(*stores.names)
    assert not await takes_a_write(store)
    assert "is full" in " ".join(await asyncio.to_thread(durability.problems, stores.config))
    await store.delete_prefix("tables/spare/")
    await until(lambda: takes_a_write(store))
    assert await unreadable(store, kept) == []


@pytest.mark.parametrize("count", [1, 3])
async def test_a_store_at_its_capacity_refuses_until_something_is_deleted(tmp_path: Path, count: int) -> None:
    with Stores.of(tmp_path, count, f"store.capacity_bytes={100 * MIB}") as stores:
        await check_that_fullness_loses_nothing_and_passes(stores)


async def test_a_store_on_a_filling_disk_refuses_until_something_is_deleted(tmp_path: Path) -> None:
    with mounted(tmp_path, "ext4", 320 * MIB) as image, Stores.of(image.point, 1) as stores:
        await check_that_fullness_loses_nothing_and_passes(stores)


async def test_a_disk_filled_by_someone_else_loses_nothing(tmp_path: Path) -> None:
    with mounted(tmp_path, "ext4", 320 * MIB) as image, Stores.of(image.point, 1) as stores:
        store = Store(stores.config)
        objects = await fill(store, "before", 20)

        async def write_until_refused() -> None:
            with pytest.raises(Refused):
                while True:
                    objects.update(await fill(store, "during", 4, 5000))

        hog = asyncio.to_thread(subprocess.run, ["fallocate", "-l", "1G", image.point / "hog"])
        await asyncio.gather(write_until_refused(), hog)
        [[url]] = await store.sign("PUT", [keys.staged("cohort", 0)], 60)
        assert "<Code>AccessDenied<" in httpx.put(url, content=b"x").text
        assert await unreadable(store, objects) == []
        (image.point / "hog").unlink()
        await until(lambda: takes_a_write(store))
        objects |= await fill(store, "during", 40)
        stores.kill(NAME)
        stores.start(NAME)
        assert await unreadable(store, objects) == []


async def test_deleted_objects_give_their_space_back(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 1) as stores:
        store = Store(stores.config)
        kept = await fill(store, "kept", 10)
        await fill(store, "deleted", 40, MIB)
        await store.delete_prefix("tables/deleted/")

        async def shrunk() -> bool:
            return stores.bytes_on_disk(NAME) < 5 * MIB

        await until(shrunk)
        assert await unreadable(store, kept) == []
