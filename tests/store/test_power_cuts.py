import asyncio
import os
import shutil
from pathlib import Path

import pytest

from kinmul import disks
from kinmul.config import MIB
from kinmul.store import durability
from kinmul.store.client import Store
from tests.check.mutants import Mutant
from tests.store.images import Image, mounted
from tests.store.rig import Stores, chunk, unreadable

NAME = "store-0"


async def confirmed_until_a_power_cut(stores: Stores, image: Image, job: str) -> dict[str, bytes]:
    """Cuts the power under eight writers, and starts the nodes again."""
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
    stores.kill(*(names := list(stores.processes)))
    for writer in writers:
        writer.cancel()
    image.remount()
    stores.start(*names)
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


async def test_confirmed_objects_survive_a_power_cut_of_all_replicas(tmp_path: Path) -> None:
    with mounted(tmp_path, "ext4", 8192 * MIB) as image, Stores.of(image.point, 3) as stores:
        objects = await confirmed_until_a_power_cut(stores, image, "cut")
        assert await unreadable(Store(stores.config), objects) == []
        stores.kill(stores.followers()[0])
        assert await unreadable(Store(stores.config), objects) == []


async def test_without_syncing_the_same_cut_loses_objects(tmp_path: Path, monkeypatch) -> None:
    without_syncing = "import os\nos.fsync = lambda _: None\ndef main("
    careless = Mutant("bundled/folder/server.py", "def main(", without_syncing, "")
    for name, value in careless.install(tmp_path).items():
        monkeypatch.setenv(name, value)
    with mounted(tmp_path, "ext4", 2048 * MIB) as image, Stores.of(image.point, 1) as stores:
        objects = await confirmed_until_a_power_cut(stores, image, "cut")
        last = dict(list(objects.items())[-8:])
        assert await unreadable(Store(stores.config), last)


def test_a_store_in_memory_says_that_it_is_not_durable(tmp_path: Path) -> None:
    memory = Path("/dev/shm", f"kinmul-test-{os.getpid()}")
    if disks.filesystem(memory).kind != "tmpfs":
        pytest.skip("/dev/shm is not a tmpfs here")
    memory.mkdir()
    try:
        with Stores.of(memory, 1) as stores:
            assert "store-0 is not durable" in durability.problems(stores.config)[0]
            assert "is not durable" in stores.output(NAME)
        assert "cannot be written" in durability.problems(stores.config)[0]
    finally:
        shutil.rmtree(memory)
