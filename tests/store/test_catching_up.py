"""Store nodes that return with an empty or an old disk, or do not return."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from kinmul.bundled.ceph import reports
from kinmul.config import MIB
from kinmul.errors import Refused, Unavailable
from kinmul.store.client import Store
from tests import logs, sound_disks
from tests.cluster import signal_all, wait_until
from tests.store.rig import DEADLINE_S, Stores, fill, short_of_copies, unreadable, until


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Stores]:
    with Stores.of(tmp_path, 3) as stores:
        yield stores


def copy_disk(stores: Stores, name: str) -> None:
    with stores.paused(name):
        subprocess.run(["cp", "-a", stores.root / name / "data", stores.root / "old"], check=True)


def put_old_disk_back(stores: Stores, name: str) -> None:
    shutil.rmtree(stores.root / name / "data")
    (stores.root / "old").rename(stores.root / name / "data")


@pytest.mark.parametrize("lost", ["disk", "machine"])
async def test_an_emptied_node_is_not_formatted_until_the_others_serve(stores: Stores, lost: str) -> None:
    """Disks are replaced in turn, each once the last says `ready`, and another node stalls meanwhile."""
    objects = await fill(Store(stores.config), "emptied", 200)
    emptied, stalled = stores.followers()
    stores.kill(emptied)
    stores.empty(emptied)
    if lost == "machine":  # so that the node cannot know that it once held data
        next(stores.root.glob(f".{emptied}.*.held-data")).unlink()
    with stores.paused(stalled):
        stores.spawn(emptied)
        wait_until(
            lambda: f"is empty; start {stalled}" in stores.output(emptied), "it to say what it waits for"
        )
        await asyncio.sleep(5)
        assert not (stores.root / emptied / "ready").exists()
        assert list((stores.root / emptied / "data").iterdir()) == []
    stores.await_serving(emptied)
    assert short_of_copies(stores, objects) == set()
    stores.kill(stalled)
    stores.empty(stalled)
    assert await unreadable(Store(stores.config), objects) == []


async def test_a_node_on_an_old_disk_is_not_ready_until_it_has_caught_up(stores: Stores) -> None:
    store, (name, other) = Store(stores.config), stores.followers()
    objects, _ = await fill(store, "old", 30), await fill(store, "deleted", 16, 500_000)
    copy_disk(stores, name)
    await store.delete_prefix("tables/deleted/")
    objects |= await fill(store, "new", 200)
    stores.kill(name)
    put_old_disk_back(stores, name)
    assert short_of_copies(stores, objects)
    stores.start(name)
    assert short_of_copies(stores, objects) == set()
    objects |= await fill(store, "newer", 30)
    stores.kill(other)
    assert await unreadable(store, objects) == []
    assert await store.keys("tables/") == sorted(objects)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
async def test_an_old_disk_makes_no_majority_with_a_node_that_was_away(stores: Stores, fault: int) -> None:
    """Neither has the new objects, and both would call them missing. The third node's OSD is slow, too."""
    store, (old, away, current) = Store(stores.config), stores.names
    objects = await fill(store, "before", 10)
    copy_disk(stores, old)
    signal_all(stores.family(away), fault)
    new = await fill(store, "meanwhile", 30)
    stores.kill(*stores.names)
    put_old_disk_back(stores, old)

    async def outcomes() -> set[type]:
        hasty = Store(stores.config, deadline_s=20)
        return set(map(type, await asyncio.gather(*map(hasty.get, new), return_exceptions=True)))

    stores.spawn(old), stores.spawn(away)
    assert await outcomes() == {Unavailable}
    wait_until(lambda: stores.waiting_for(old).startswith(f"{current} to return"), "it to say why it waits")
    stores.spawn(current)
    signal_all(osd := wait_until(lambda: stores.part(current, "ceph-osd"), "its OSD"), signal.SIGSTOP)
    assert await outcomes() == {Unavailable}
    signal_all(osd, signal.SIGCONT)
    stores.await_serving(*stores.names)
    assert short_of_copies(stores, objects | new) == set()
    assert await unreadable(store, objects | new) == []


async def test_an_old_disk_does_not_speak_for_objects_of_which_the_monitors_know_nothing(
    tmp_path: Path,
) -> None:
    """With four nodes, the one that stays up holds only three quarters of them."""
    with Stores.of(tmp_path, 4) as stores:
        old, _, current, away = stores.names
        copy_disk(stores, old)
        stores.kill(away)
        objects = await fill(Store(stores.config), "meanwhile", 100)
        stores.kill(old, current)
        put_old_disk_back(stores, old)
        stores.spawn(old), stores.spawn(away)
        wait_until(lambda: stores.waiting_for(old).startswith(f"{current} to return"), "it to wait")
        stores.spawn(current)
        signal_all(osd := wait_until(lambda: stores.part(current, "ceph-osd"), "its OSD"), signal.SIGSTOP)
        wait_until(lambda: stores.waiting_for(old).startswith(f"the OSD on {current},"), "its OSD to wait")
        await asyncio.sleep(10)
        assert not stores.part(old, "ceph-osd")
        signal_all(osd, signal.SIGCONT)
        stores.await_serving(*stores.names)
        assert await unreadable(Store(stores.config), objects) == []


async def nothing_is_answered(stores: Stores, objects: dict[str, bytes]) -> bool:
    reads = map(Store(stores.config, deadline_s=12).get, objects)
    return set(map(type, await asyncio.gather(*reads, return_exceptions=True))) == {Unavailable}


async def test_a_copy_from_the_last_moment_is_not_believed_if_the_newest_disk_fails_while_joining(
    stores: Stores,
) -> None:
    """The node that was away is trusted, and its gateway is open. The copy's monitor has missed nothing."""
    store, (current, away, old) = Store(stores.config), stores.names
    stores.stop(away)
    objects = await fill(store, "before", 20)
    copy_disk(stores, old)
    new = await fill(store, "meanwhile", 3)
    stores.kill(current, old)
    shutil.rmtree(stores.root / "old/monitor")
    (stores.root / old / "data/monitor").rename(stores.root / "old/monitor")
    put_old_disk_back(stores, old)
    for name in stores.names:
        stores.spawn(name)
    signal_all(osd := wait_until(lambda: stores.part(current, "ceph-osd"), "its OSD"), signal.SIGSTOP)
    wait_until(lambda: reports.of_all(stores.config)[stores.node(old)].osd_epoch, "the copy's OSD to be up")
    assert await nothing_is_answered(stores, new)
    signal_all(osd, signal.SIGCONT)
    stores.await_serving(*stores.names)
    assert short_of_copies(stores, objects | new) == set()
    stores.kill(current)
    assert await unreadable(store, objects | new | await fill(store, "later", 20)) == []


async def test_only_the_folder_that_a_node_was_last_stopped_on_starts_without_the_third(
    stores: Stores,
) -> None:
    """N901. The snapshot is of its whole machine, with the files beside its folder."""
    store, (old, current, away) = Store(stores.config), stores.names
    stores.stop(away)
    stores.stop(old, current)
    (snapshot := stores.root / "snapshot").mkdir()
    subprocess.run(["cp", "-a", stores.root / old, *stores.root.glob(f".{old}.*"), snapshot], check=True)
    stores.spawn(old), stores.spawn(current)
    new = await fill(store, "meanwhile", 20)
    stores.stop(old, current)
    stores.empty(old)
    subprocess.run(["cp", "-a", *snapshot.iterdir(), stores.root], check=True)
    stores.spawn(old), stores.spawn(away)
    assert await nothing_is_answered(stores, new)
    wait_until(lambda: stores.waiting_for(old).startswith(f"{current} to return"), "it to say why it waits")
    stores.start(current)
    assert short_of_copies(stores, new) == set()


@pytest.mark.parametrize("files", ["monitor/store.db/*", "osd/block.db"])
async def test_a_node_with_damaged_files_heals_itself_after_a_power_cut(stores: Stores, files: str) -> None:
    """N909. They read as zeros, as a copy does that was never synced."""
    store, (damaged, other, _) = Store(stores.config), stores.names
    objects = await fill(store, "before", 20)
    stores.kill(*stores.names)
    sound_disks.spoiling(damaged)
    for file in (stores.root / damaged / "data").glob(files):
        size = file.stat().st_size
        os.truncate(file, 8192 if file.name == "block.db" else 0)
        os.truncate(file, size)
    stores.start(*stores.names)
    assert short_of_copies(stores, objects) == set()
    stores.kill(other)
    assert await unreadable(store, objects) == []


async def test_so_does_one_whose_files_are_all_empty(tmp_path: Path) -> None:
    """N1205."""
    with Stores.of(tmp_path, 3, "store.capacity_bytes=1e9") as stores:
        objects = await fill(Store(stores.config), "before", 20)
        stores.kill(*stores.names)
        sound_disks.spoiling("store-1")
        for file in filter(Path.is_file, (tmp_path / "store-1/data").rglob("*")):
            os.truncate(file, 0)
        stores.start(*stores.names)
        assert short_of_copies(stores, objects) == set()


@pytest.mark.parametrize("remedy", ["an empty folder", "start-anyway"])
async def test_a_store_goes_on_after_a_crash_of_all_nodes_that_one_disk_did_not_survive(
    stores: Stores, remedy: str
) -> None:
    store, (lost, *staying) = Store(stores.config), stores.names
    objects = await fill(store, "before", 20)
    stores.kill(*stores.names)
    stores.empty(lost)
    for name in staying:
        stores.spawn(name)
    wait_until(lambda: all(stores.waiting_for(n).startswith(f"{lost} to") for n in staying), "them to wait")
    if remedy == "start-anyway":
        for name in staying:
            (stores.root / name / remedy).touch()
    else:
        stores.start(lost)
    assert await unreadable(store, objects | await fill(store, "later", 20)) == []


@pytest.mark.parametrize("step", ["--mkfs", "pool", "quota"])
async def test_a_first_start_that_was_cut_short_goes_on(tmp_path: Path, step: str) -> None:
    stores = Stores.of(tmp_path, 3)
    try:
        with logs.watched(tmp_path):
            for name in stores.names:
                stores.spawn(name)
            async with asyncio.timeout(DEADLINE_S):
                while not stores.part("store-0", step):
                    await asyncio.sleep(0.005)
            stores.kill(*stores.names)
            stores.start(*stores.names)
            assert short_of_copies(stores, await fill(Store(stores.config), "first", 20)) == set()
    finally:
        stores.__exit__()


async def test_a_node_is_not_ready_until_its_monitor_votes(stores: Stores) -> None:
    """Without it, the store cannot lose another node."""
    name, store = stores.followers()[0], Store(stores.config)
    stores.kill(name)
    stores.spawn(name)
    signal_all(monitor := wait_until(lambda: stores.part(name, "ceph-mon"), "its monitor"), signal.SIGSTOP)
    await Store(stores.config, endpoints=[stores.url(name)]).keys("tables/")  # its gateway is up
    await asyncio.sleep(8)
    assert not (stores.root / name / "ready").exists()
    signal_all(monitor, signal.SIGCONT)
    stores.await_serving(name)
    assert await unreadable(store, await fill(store, "rejoined", 10)) == []


@pytest.mark.parametrize("late", ["store-0", "store-2"])
async def test_a_new_store_waits_for_its_third_node_and_writes_to_it_too(tmp_path: Path, late: str) -> None:
    """Two empty nodes cannot tell a new store from one whose only remaining disk is in the third."""
    stores = Stores.of(tmp_path, 3)
    try:
        with logs.watched(tmp_path):
            for name in set(stores.names) - {late}:
                stores.spawn(name)
            wait_until(lambda: stores.waiting_for("store-1").startswith(f"{late} to answer"), "it to wait")
            assert list(tmp_path.glob("*/data/*")) == []
            stores.spawn(late)
            stores.await_serving(*stores.names)
            assert short_of_copies(stores, await fill(Store(stores.config), "late", 100, 5000)) == set()
    finally:
        stores.__exit__()


async def test_lost_copies_return_by_themselves_and_surplus_ones_go(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 4, "store.repair_after_s=1") as stores:
        store, (lost, *staying) = Store(stores.config), stores.names
        objects = await fill(store, "lost", 60)
        assert stores.holdings(lost, objects)
        for former in 4, 5:  # nodes that were taken out stay in Ceph's map
            stores.ceph(lost, "osd", "new", uuid.uuid4(), former)
        stores.ceph(lost, "osd", "out", 4, 5)
        stores.kill(lost)
        await until(lambda: asyncio.to_thread(lambda: not short_of_copies(stores, objects, *staying)))
        stores.start(lost)
        # Or each erasure below would count as a long absence, and make further copies.
        stores.ceph(lost, "tell", "mon.*", "config", "set", "mon_osd_down_out_interval", 600)

        def groups_held() -> int:
            return sum(stores.groups_held(name) for name in stores.names)

        wait_until(lambda: groups_held() == 3 * 40, "each of the 40 placement groups to be on three nodes")
        for name in stores.names:
            os.utime(tmp_path / name / "erased", (0, 0))  # which makes an erasure due

        def copies() -> int:
            return sum(len(stores.holdings(name, objects)) for name in stores.names)

        wait_until(lambda: copies() == 3 * len(objects), "the surplus copies to leave the disks")
        assert await unreadable(store, objects) == []


async def test_no_node_is_given_up_while_nobody_has_looked_at_the_room(tmp_path: Path) -> None:
    """The leading supervisor is held up, as by its own erasure. Three disks cannot hold what five did."""
    with Stores.of(tmp_path, 5, f"store.capacity_bytes={30 * MIB}", "store.repair_after_s=2") as stores:
        store, lost, objects = Store(stores.config), stores.names[3:], {}

        async def exceeds_one_node() -> bool:  # a new bucket's quota is raised only after a moment
            with contextlib.suppress(Refused):
                objects.update(await fill(store, "kept", 4, MIB))
            return len(objects) > 32

        def in_the_map(field: str) -> int:
            listed = json.loads(stores.ceph("store-0", "osd", "dump", "--format=json"))["osds"]
            return sum(osd[field] for osd in listed)

        await until(exceeds_one_node)
        signal_all(supervisor := stores.family(stores.leader())[:1], signal.SIGSTOP)
        stores.kill(*lost)
        wait_until(lambda: in_the_map("up") == 3, "Ceph to miss the two")
        await asyncio.sleep(6)
        signal_all(supervisor, signal.SIGCONT)
        await asyncio.sleep(6)
        assert in_the_map("in") == 5
        assert "may lack the room" in "".join(stores.problems())


async def test_nodes_that_were_all_emptied_refuse_to_start(stores: Stores) -> None:
    stores.kill(*stores.names)
    for name in stores.names:
        stores.empty(name)
    for process in [stores.spawn(name) for name in stores.names]:
        assert process.wait(120) != 0
    assert all("was emptied" in stores.output(name) for name in stores.names)
