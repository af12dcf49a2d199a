import asyncio
import contextlib
import json
import shutil
import subprocess
from collections import Counter
from pathlib import Path

import httpx
import pytest

from kinmul.bundled.ceph import rules
from kinmul.config import MIB
from kinmul.errors import Refused
from kinmul.ledger import Ledger
from kinmul.ledger.connect import short_connection
from kinmul.store import durability, keys
from kinmul.store.client import Store
from kinmul.supervision.children import alive
from tests.cluster import wait_until
from tests.store.images import mounted
from tests.store.rig import Stores, fill, on_disks, short_of_copies, unreadable, until
from tests.store.signed import upload_urls

NAME = "store-0"


async def fill_to_the_brim(store: Store) -> tuple[dict[str, bytes], dict[str, bytes]]:
    """Two tables, written in turn: four parts of one to keep, and one part of one to delete."""
    kept, spare = {}, {}
    with pytest.raises(Refused) as refusal:
        for index in range(2000):
            (kept if index % 5 else spare).update(await fill(store, "kept" if index % 5 else "spare", 1, MIB))
    assert refusal.value.reason == "no-room"
    return kept, spare


async def takes_a_write(store: Store, size: int = 50_000) -> bool:
    try:
        return bool(await fill(store, "later", 1, size))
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


async def test_a_store_at_its_capacity_refuses_until_something_is_deleted(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 1, f"store.capacity_bytes={100 * MIB}") as stores:
        await check_that_fullness_loses_nothing_and_passes(stores)


async def test_replicas_refuse_once_one_of_them_is_full(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 3, f"store.capacity_bytes={100 * MIB}") as stores:
        store = Store(stores.config)
        kept, spare = await fill_to_the_brim(store)
        assert 90 < len(kept | spare) < 120
        copies = Counter([key for name in stores.names for key in stores.holdings(name, kept | spare)])
        assert min(copies[key] for key in kept | spare) == 3
        stores.kill(*stores.names)
        stores.start(*stores.names)
        assert await unreadable(store, kept | spare) == []
        with pytest.raises(Refused):  # whatever room they have found, they still keep to their capacity
            while len(kept | spare) < 120:
                kept.update(await fill(store, "again", 1, MIB))
        await store.delete_prefix("tables/spare/")

        async def took_ten() -> bool:
            with contextlib.suppress(Refused):
                kept.update(await fill(store, "later", 1, MIB))
            return sum("/later/" in key for key in kept) >= 10

        await until(took_ten)
        assert await unreadable(store, kept) == []


async def test_writes_are_spared_an_exact_count_only_while_the_quota_is_far(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 3, f"store.capacity_bytes={3 * rules.AMPLE_BYTES + 40 * MIB}") as stores:

        def cached_for() -> set[str]:
            asking = "daemon", "run/gateway.socket", "config", "get", "rgw_bucket_quota_ttl"
            return {json.loads(stores.ceph(name, *asking))[asking[-1]] for name in stores.names}

        store = Store(stores.config)
        wait_until(lambda: cached_for() == {"1"}, "the gateways to cache the count")
        await fill(store, "spare", 80, MIB)
        wait_until(lambda: cached_for() == {"0"}, "the gateways to count exactly")
        await store.delete_prefix("tables/spare/")
        wait_until(lambda: cached_for() == {"1"}, "the gateways to cache the count again")


async def test_a_lost_nodes_copies_are_made_again_only_once_they_fit(tmp_path: Path) -> None:
    """Ceph by itself would fill the other disks until their OSDs abort."""
    with Stores.of(tmp_path, 4, f"store.capacity_bytes={60 * MIB}", "store.repair_after_s=20") as stores:
        store, (*staying, lost) = Store(stores.config), stores.names
        most, rest = await fill_to_the_brim(store)

        async def exceeds_one_node() -> bool:  # a new bucket's quota is raised only after a moment
            with contextlib.suppress(Refused):
                most.update(await fill(store, "kept", 1, MIB))
            return len(most | rest) > 60

        await until(exceeds_one_node)
        stores.kill(lost)
        wait_until(lambda: "may lack the room" in "".join(stores.problems()), "the doctor to say so")
        await asyncio.sleep(30)
        assert short_of_copies(stores, most | rest, *staying)
        await store.delete_prefix("tables/kept/")  # which is most
        wait_until(lambda: not short_of_copies(stores, rest, *staying), "the copies to be made again")
        assert await unreadable(store, rest) == []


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
        [[url]] = upload_urls(store, [(keys.staged("cohort", 0), 1)], 60)
        assert "<Code>QuotaExceeded<" in httpx.put(url, verify=stores.trust, content=b"x").text
        assert await unreadable(store, objects) == []
        (image.point / "hog").unlink()
        await until(lambda: takes_a_write(store))
        objects |= await fill(store, "during", 40)
        stores.kill(NAME)
        stores.start(NAME)
        assert await unreadable(store, objects) == []


def quota(stores: Stores) -> int:
    argv = ["radosgw-admin", "-c", "run/ceph.conf", "bucket", "stats", f"--bucket={stores.config.bucket}"]
    stats = subprocess.run(argv, cwd=stores.root / NAME, capture_output=True, check=True, timeout=90).stdout
    return json.loads(stats)["bucket_quota"]["max_size"]


@pytest.mark.parametrize("nodes", [1, 3])
async def test_a_deletion_makes_room_on_a_disk_that_has_none_left_to_compact_in(
    tmp_path: Path, nodes: int
) -> None:
    """The writes under way when a store closes can take all of its reserve. Here another file does."""
    with on_disks(Stores.of(tmp_path, nodes), [480 * MIB] if nodes == 1 else nodes * [1536 * MIB]) as stores:
        store, kept = Store(stores.config), {}

        async def write_until_refused(job: str) -> None:
            with pytest.raises(Refused):
                while True:
                    written = await fill(store, job, 1, 4 * MIB)
                    kept.update(written if job == "kept" else {})

        await asyncio.gather(*map(write_until_refused, ["kept"] + 15 * ["spare"]))
        fullest = min(
            (tmp_path / name for name in stores.names), key=lambda node: shutil.disk_usage(node).free
        )
        before = quota(stores) if nodes > 1 else 0
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(fullest).free), fullest / "hog"])
        if nodes > 1:
            wait_until(lambda: quota(stores) < before, "the quota to follow the disk")
        await store.delete_prefix("tables/spare/")
        await until(lambda: takes_a_write(store))
        assert await unreadable(store, kept) == []


async def test_a_deletion_makes_room_on_a_disk_that_was_filled_at_one_stroke(tmp_path: Path) -> None:
    """It had over three times the reserve free, so the node had no warning."""
    with on_disks(Stores.of(tmp_path, 1), [1024 * MIB]) as stores:
        store, folder, kept = Store(stores.config), tmp_path / NAME, {}
        for _ in range(30):
            kept |= await fill(store, "kept", 1)
            await fill(store, "spare", 2, 4 * MIB)
        assert shutil.disk_usage(folder).free > 500 * MIB
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(folder).free), folder / "hog"])
        wait_until(lambda: "the store is full" in stores.output(NAME), "the store to close")
        await store.delete_prefix("tables/spare/")
        await until(lambda: takes_a_write(store))
        assert await unreadable(store, kept) == []


async def test_the_room_of_a_small_node_counts_while_it_is_away(tmp_path: Path) -> None:
    """Or it could never catch up."""
    with on_disks(Stores.of(tmp_path, 3), [2048 * MIB, 2048 * MIB, 1152 * MIB]) as stores:
        store = Store(stores.config)
        kept, spare = await fill_to_the_brim(store)
        stores.kill("store-2")
        await asyncio.sleep(15)  # for the others to go on without it, and to look at their room again
        assert not await takes_a_write(store, 8 * MIB)
        stores.start("store-2")
        assert await unreadable(store, kept | spare) == []


async def test_the_ledger_hears_how_much_unequal_disks_can_hold_in_three_copies(tmp_path: Path) -> None:
    with on_disks(Stores.of(tmp_path, 3, ledger=True), [3072 * MIB, 2048 * MIB, 3072 * MIB]) as stores:
        ledger, store = Ledger(stores.config), Store(stores.config)
        await ledger.migrate()
        ledger.close()

        def measured() -> tuple[int, int] | None:
            with short_connection(stores.config) as connection:
                return connection.execute("SELECT capacity_bytes, free_bytes FROM store_room").fetchone()

        capacity, free = wait_until(measured, "a measurement")
        # The smallest disk counts. Its file takes nine tenths less 256 MiB, and of that the index has 512.
        _, used, left = shutil.disk_usage(tmp_path / "store-1")
        expected = 0.8 * (0.9 * (used + left) - (256 + 512) * MIB)
        assert 0.9 * expected < free <= capacity < 1.05 * expected
        await fill_to_the_brim(store)
        wait_until(lambda: measured()[1] == 0, "a full store to have no room")
        assert 0.8 * capacity < measured()[0] < 1.2 * capacity


async def test_every_object_has_three_copies_though_one_disk_is_far_smaller(tmp_path: Path) -> None:
    with on_disks(Stores.of(tmp_path, 3), [16_384 * MIB, 16_384 * MIB, 1152 * MIB]) as stores:
        assert short_of_copies(stores, await fill(Store(stores.config), "unequal", 100, 5000)) == set()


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


def test_no_server_outlives_a_killed_supervisor(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 1) as stores:
        servers = stores.part(NAME, "kinmul.bundled.folder.server")
        assert servers
        stores.processes[NAME].kill()
        wait_until(lambda: not any(map(alive, servers)), "the servers to end")
