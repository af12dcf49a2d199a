"""A full disk cuts an entry of an index short. The single store never calls the volume's objects missing."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from kinmul.config import MIB
from kinmul.store.client import Store
from tests.cluster import wait_until
from tests.store.rig import Stores, fill, on_disks, unreadable
from tests.store.test_damage import NAME, data_of, indexes_of


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Stores]:
    with on_disks(Stores.of(tmp_path, 1), [1024 * MIB]) as stores:
        yield stores


def tear(index: Path) -> None:
    """It ends with its block, within an entry. A late write lands before that, and mends nothing."""
    os.truncate(index, 4096)


def fill_up(folder: Path) -> Path:
    """The node's ballast too, which it would give up after a while."""
    with (taken := folder / "taken").open("ab", buffering=0) as file:
        (folder / "ballast").unlink()
        for size in (64 * MIB, MIB, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
    assert shutil.disk_usage(folder).free < MIB
    return taken


def take_all_room(stores: Stores) -> Path:
    with stores.paused(NAME):
        taken = fill_up(stores.root / NAME)
    wait_until(lambda: "the store is full" in stores.output(NAME), "the node to notice")
    return taken


def volume_servers(stores: Stores) -> set[int]:
    return {process.pid for process in stores.part(NAME, "volume")}


async def test_objects_are_read_while_the_disk_is_full_and_once_it_has_room_again(stores: Stores) -> None:
    store = Store(stores.config, deadline_s=60)
    objects = await fill(store, "kept", 30, 1000)
    tear(indexes_of(stores, objects)[0])
    taken = take_all_room(stores)
    os.utime(stores.root / NAME / "erased", (1, 1))  # an erasure looks at every index first
    wait_until(lambda: "could not be rebuilt" in stores.output(NAME), "an erasure")
    assert await unreadable(store, objects) == []
    before = volume_servers(stores)
    taken.unlink()
    wait_until(lambda: volume_servers(stores) - before, "the volume server to be started again")
    assert await unreadable(store, objects) == []


@pytest.mark.parametrize("fills_again", [False, True])
async def test_a_torn_index_is_rebuilt_before_the_gateway_answers(stores: Stores, fills_again: bool) -> None:
    store = Store(stores.config, deadline_s=60)
    objects = await fill(store, "kept", 30, 1000)
    tear(index := indexes_of(stores, objects)[0])
    if fills_again:  # for the first attempt to rebuild it
        index.with_suffix(".rebuilt").symlink_to("/dev/full")
    taken, before = take_all_room(stores), volume_servers(stores)
    taken.unlink()
    wait_until(lambda: volume_servers(stores) - before, "the volume server to be started again")
    assert await unreadable(store, objects) == []
    assert not list(data_of(stores).glob("volumes/*.rebuilt")) and "was rebuilt" in stores.output(NAME)
    assert await unreadable(store, await fill(store, "later", 30, 1000)) == []


async def test_a_volume_whose_sorted_index_was_cut_short_is_loaded_again(stores: Stores) -> None:
    """A volume that ends in part of a record is read-only, and SeaweedFS reads it by a sorted index."""
    store, objects = Store(stores.config, deadline_s=60), {}
    while (index := max(data_of(stores).glob("volumes/*.idx"), key=os.path.getsize)).stat().st_size < 4400:
        objects |= await fill(store, "kept", 100, 100)
    taken, node = take_all_room(stores), psutil.Process(stores.processes[NAME].pid)
    node.rlimit(psutil.RLIMIT_FSIZE, (4096, psutil.RLIM_INFINITY))  # which the next volume server inherits
    with stores.paused(NAME):
        taken.unlink()
        with index.with_suffix(".dat").open("ab") as volume:
            volume.write(bytes(range(1, 25)))
    wait_until(index.with_suffix(".sdx").exists, "the volume to be loaded")
    node.rlimit(psutil.RLIMIT_FSIZE, (psutil.RLIM_INFINITY, psutil.RLIM_INFINITY))
    some = dict(list(objects.items())[-100:])
    assert await unreadable(store, some) == []


async def test_a_node_that_starts_on_a_full_disk_serves_once_there_is_room(stores: Stores) -> None:
    store = Store(stores.config, deadline_s=60)
    objects = await fill(store, "kept", 30, 1000)
    stores.kill(NAME)
    shutil.rmtree(stores.root / NAME / "run")  # or the start would gain its room
    taken = fill_up(stores.root / NAME)
    node = stores.spawn(NAME)
    wait_until(lambda: node.poll() is not None or "make room" in stores.output(NAME), "the node to notice")
    taken.unlink()
    stores.await_serving(NAME)
    assert await unreadable(store, objects) == []
