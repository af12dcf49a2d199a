"""What docs/store.md tells an operator to do with a replicated store, done as it says."""

import asyncio
import json
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from kinmul.config import MIB, Node
from kinmul.errors import Refused, Unavailable
from kinmul.ops import configure
from kinmul.store.client import Missing, Store
from kinmul.supervision import ports
from kinmul.supervision.private_files import save_config
from tests.client.support import run
from tests.cluster import local_configuration, signal_all, wait_until
from tests.store.rig import Stores, fill, short_of_copies, unreadable, until

INSTALL = "apt-get install --no-install-recommends ceph-mon ceph-osd radosgw"


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Stores]:
    with Stores.of(tmp_path, 3) as stores:
        yield stores


def doctor(stores: Stores) -> str:
    """It also finds that there is no ledger, and so exits with 1."""
    findings = run({}, "doctor", "--config", stores.root / "cluster.toml", "--json", status=1).stdout
    return "\n".join(json.loads(findings)["copies"])


def restart_in_turn(stores: Stores, *names: str) -> None:
    for name in names:
        stores.kill(name)
        stores.start(name)


def test_without_cephs_packages_the_commands_say_how_to_install_them(tmp_path: Path) -> None:
    bare = {"PATH": str(Path(sys.executable).parent)}
    up = run(bare, "up", "--dir", tmp_path / "up", "--replicated", status=1)
    init = ("init", "--out", tmp_path / "cluster.toml", "--host", "a", "--store")
    for refusal in (up, run(bare, *init, "a,b,c", status=1)):
        assert INSTALL in " ".join(refusal.stderr.split())
    assert list(tmp_path.rglob("*.toml")) == []
    run(bare, *init, "a")


def test_a_folder_of_the_earlier_replicated_store_is_refused_and_left_alone(tmp_path: Path) -> None:
    stores = Stores.of(tmp_path, 3)
    (volumes := tmp_path / "store-0" / "data" / "volumes").mkdir(parents=True)
    assert stores.spawn("store-0").wait(60) == 1
    assert "`kinmul restore` into a new cluster" in " ".join(stores.output("store-0").split())
    assert list(volumes.parent.rglob("*")) == [volumes]


def test_a_cluster_of_the_earlier_replicated_store_is_refused_before_any_node_starts(tmp_path: Path) -> None:
    config, file = local_configuration({"store": 3, "ledger": 1, "coordinator": 1}), tmp_path / "cluster.toml"
    save_config(replace(config, secrets=replace(config.secrets, ceph_key="")), file)
    before = file.read_text()
    for command in (["up", "--dir", tmp_path], ["node", "ledger", "--config", file, "--dir", tmp_path / "l"]):
        assert "`kinmul backup` with that version" in " ".join(run({}, *command, status=1).stderr.split())
    assert file.read_text() == before and not any(path.is_dir() for path in tmp_path.iterdir())


async def test_a_node_is_added_and_later_taken_out_for_good(stores: Stores) -> None:
    objects, three = await fill(Store(stores.config), "first", 100), stores.config
    fourth = Node(name="store-3", role="store", host=configure.LOOPBACK, port=next(ports.free_blocks()))
    stores.config = replace(three, nodes=(*three.nodes, fourth))
    restart_in_turn(stores, "store-0", "store-1", "store-2")
    stores.start("store-3")
    stores.await_healthy()
    assert stores.holdings("store-3", objects)
    objects |= await fill(Store(stores.config), "second", 100)
    assert short_of_copies(stores, objects) == set()

    stores.ceph("store-0", "osd", "out", 3)
    wait_until(lambda: not stores.groups_held("store-3"), "its copies to have moved")
    stores.kill("store-3")
    stores.config = three
    restart_in_turn(stores, *stores.names)
    assert short_of_copies(stores, objects) == set()
    assert await unreadable(Store(three), objects) == []


async def test_a_node_is_replaced_by_one_at_another_address(stores: Stores) -> None:
    objects, (*staying, lost) = await fill(Store(stores.config), "moved", 60), stores.config.nodes
    stores.kill(lost.name)
    stores.empty(lost.name)
    stores.config = replace(stores.config, nodes=(*staying, replace(lost, port=next(ports.free_blocks()))))
    stores.start(lost.name)
    stores.kill("store-0", "store-1")
    stores.start("store-0", "store-1")
    assert short_of_copies(stores, objects) == set()
    stores.kill("store-0")
    assert await unreadable(Store(stores.config), objects) == []


async def test_the_only_disk_that_is_left_refills_the_others(stores: Stores) -> None:
    objects = await fill(Store(stores.config), "last", 60)
    stores.kill("store-0", "store-1")
    for name in ("store-0", "store-1"):
        stores.empty(name)
        stores.spawn(name)
    wait_until(lambda: "store-0 waits for the other nodes to serve" in doctor(stores), "the doctor to say so")
    (stores.root / "store-0" / "start-anyway").touch()
    stores.await_serving("store-0", "store-1", "store-2")
    assert short_of_copies(stores, objects) == set()
    assert await unreadable(Store(stores.config), objects) == []
    assert not (stores.root / "store-0" / "start-anyway").exists()


async def test_the_doctor_shows_degraded_and_unfound_objects_and_these_can_be_given_up(
    stores: Stores,
) -> None:
    """Both disks that have the new objects are lost before the third node has fetched them."""
    store = Store(stores.config)
    kept = await fill(store, "kept", 40)
    assert doctor(stores) == ""
    stores.kill("store-2")
    lost = await fill(store, "lost", 20)
    wait_until(
        lambda: re.search(r"[1-9]\d+ copies of objects are missing", doctor(stores)), "degraded objects"
    )
    assert list(stores.root.glob("*/ready")) == [stores.root / "store-2" / "ready"]  # the dead node's
    stores.ceph("store-0", "osd", "set", "norecover")
    stores.spawn("store-2")
    wait_until(stores.all_have_peered, "the third node to learn what it lacks")
    stores.kill("store-0", "store-1")
    for name in ("store-0", "store-1"):
        stores.empty(name)
        stores.spawn(name)
    wait_until(lambda: stores.waiting_for("store-0"), "it to wait")
    (stores.root / "store-0" / "start-anyway").touch()
    stores.ceph("store-2", "osd", "unset", "norecover")
    wait_until(
        lambda: stores.all_have_peered() and "objects are unfound" in doctor(stores), "unfound objects"
    )
    assert not list(stores.root.glob("*/ready"))
    for group in re.findall(r"\d+\.[0-9a-f]+", re.search("unfound, in .*", doctor(stores))[0]):
        stores.ceph("store-2", "pg", group, "mark_unfound_lost", "revert")
    stores.await_serving(*stores.names)
    assert doctor(stores) == ""
    assert await unreadable(store, kept | await fill(store, "later", 20)) == []
    assert await store.keys("tables/kept/") == sorted(kept)
    assert set(map(type, await asyncio.gather(*map(store.get, lost), return_exceptions=True))) == {Missing}


async def test_an_object_whose_copies_are_all_rotten_gives_an_error_and_blocks_no_gateway(
    stores: Stores,
) -> None:
    store, own = Store(stores.config), Store(stores.config, endpoints=[stores.url("store-0")])
    kept, [(key, data)] = await fill(store, "kept", 40), (await fill(store, "rotten", 1)).items()
    assert all(stores.rot(name, data) for name in stores.names)
    with pytest.raises(Unavailable):
        await Store(stores.config, deadline_s=3).get(key)
    wait_until(lambda: "1 objects are unfound" in doctor(stores), "the doctor to name it")
    bucket = stores.bucket("store-0")
    for _ in range(4):  # more than a gateway takes at once
        reads = (asyncio.wait_for(bucket.get_async(key), 1.5) for _ in range(350))
        assert all(isinstance(end, Exception) for end in await asyncio.gather(*reads, return_exceptions=True))
    assert await unreadable(own, kept | await fill(own, "later", 20)) == []
    writes = (asyncio.wait_for(bucket.put_async(key, data), 3) for _ in range(70))  # more than it has threads
    assert all(isinstance(end, Exception) for end in await asyncio.gather(*writes, return_exceptions=True))
    assert await unreadable(own, kept) == []
    [group] = re.findall(r"\d+\.[0-9a-f]+", re.search("unfound, in .*", doctor(stores))[0])
    stores.ceph("store-0", "pg", group, "mark_unfound_lost", "revert")
    await store.put(key, data)
    assert await store.get(key) == data


async def test_a_raised_capacity_takes_effect_when_the_nodes_have_been_restarted(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 3, f"store.capacity_bytes={10 * MIB}") as stores:
        store = Store(stores.config)
        objects = await fill(store, "small", 10)
        with pytest.raises(Refused):
            await fill(store, "large", 1, 20 * MIB)
        stores.config = configure.with_settings(stores.config, ["store.capacity_bytes=1e9"])
        restart_in_turn(stores, *stores.names)

        async def takes_it() -> bool:
            [end] = await asyncio.gather(fill(store, "large", 1, 20 * MIB), return_exceptions=True)
            return not isinstance(end, Refused)

        await until(takes_it)
        assert await unreadable(store, objects) == []
        for name in stores.names:
            counters = json.loads(stores.ceph(name, "daemon", "run/osd.socket", "perf", "dump", "osd"))
            block, index = ((tmp_path / name / "data/osd" / f).stat().st_size for f in ("block", "block.db"))
            assert (
                counters["osd"]["stat_bytes"] == block + index - 8192 and block > 1e9
            )  # less its two labels


async def test_erasing_under_load_and_kills_removes_what_was_deleted_and_nothing_else(tmp_path: Path) -> None:
    """Ceph's own check reads every object and its checksum, on each disk by itself."""
    with Stores.of(tmp_path, 3, "policy.erase_within_s=1") as stores:
        store, kept, deleted = Store(stores.config), {}, {}

        def erasures(name: str) -> int:
            return stores.output(name).count("were erased from the disk")

        async def write_and_delete() -> None:
            job = os.urandom(4).hex()
            written, garbage = await asyncio.gather(fill(store, "kept", 4, 9000), fill(store, job, 4, 3000))
            await store.delete_prefix(f"tables/{job}/")
            kept.update(written), deleted.update(garbage)
            await asyncio.sleep(0.2)

        async with asyncio.timeout(180):
            while stores.part("store-1", "ceph-osd") or not kept:
                await write_and_delete()
            stores.kill("store-1")  # in the middle of an erasure
            stores.spawn("store-1")
            while not all(map(erasures, stores.names)):
                await write_and_delete()
        wait_until(lambda: not any(stores.holdings(name, deleted) for name in stores.names), "the erasure")
        assert await unreadable(store, kept) == []
        stores.kill(*stores.names)
        assert short_of_copies(stores, kept) == set()
        for name in stores.names:
            check = ["ceph-bluestore-tool", "fsck", "--deep=1", "--path", tmp_path / name / "data" / "osd"]
            done = subprocess.run(check, capture_output=True, text=True)
            assert done.returncode == 0 and "fsck success" in done.stdout, done.stderr


async def test_an_osd_that_does_not_return_from_an_erasure_does_not_stop_the_others(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 3, "policy.erase_within_s=1") as stores:
        store, others = Store(stores.config), ["store-0", "store-2"]
        deleted = await fill(store, "deleted", 20)
        wait_until(lambda: not stores.part("store-1", "ceph-osd"), "an erasure on store-1")
        signal_all(wait_until(lambda: stores.part("store-1", "ceph-osd"), "its next OSD"), signal.SIGSTOP)
        await store.delete_prefix("tables/deleted/")
        wait_until(lambda: not any(stores.holdings(name, deleted) for name in others), "the others to erase")
        assert "the OSD on store-1 is not up" in doctor(stores)
