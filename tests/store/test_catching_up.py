"""Store nodes that return with an empty or an old disk, or do not return."""

import asyncio
import json
import re
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from kinmul.ledger.connect import dsn
from kinmul.store.client import Store
from tests import logs
from tests.cluster import signal_all, wait_until
from tests.store.rig import Stores, fill, unreadable, until


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Stores]:
    with Stores.of(tmp_path, 3) as stores:
        yield stores


def with_one_copy(stores: Stores, objects: dict[str, bytes], *names: str) -> set[str]:
    held = [stores.holdings(name, objects) for name in names or stores.names]
    return {key for key in objects if sum(key in each for each in held) < 2}


async def test_an_emptied_node_is_not_ready_without_its_share(stores: Stores) -> None:
    """Disks are replaced in turn, each once the last says `ready`, and another node stalls meanwhile."""
    objects = await fill(Store(stores.config), "emptied", 200)
    emptied, stalled = stores.followers()
    stores.kill(emptied)
    stores.empty(emptied)
    with stores.paused(stalled):
        stores.spawn(emptied)
        await Store(stores.config, endpoints=[stores.url(emptied)]).keys("tables/")  # its gateway is up
        await asyncio.sleep(5)
        assert not (stores.root / emptied / "ready").exists()
    stores.await_serving(emptied)
    assert with_one_copy(stores, objects) == set()
    stores.kill(stalled)
    stores.empty(stalled)
    assert await unreadable(Store(stores.config), objects) == []


async def test_a_node_on_an_old_disk_is_not_ready_until_it_has_caught_up(stores: Stores) -> None:
    """SeaweedFS repairs volumes that were compacted in another way than the others, so there are both."""
    store, name = Store(stores.config), stores.followers()[0]
    objects, deleted = await fill(store, "old", 30), await fill(store, "deleted", 16, 500_000)
    await store.delete_prefix("tables/deleted/")
    await until(lambda: asyncio.to_thread(lambda: not any(stores.holdings(n, deleted) for n in stores.names)))
    data, old = stores.root / name / "data", stores.root / "old"
    with stores.paused(name):
        shutil.copytree(data, old)
    objects |= await fill(store, "new", 200)
    stores.kill(name)
    shutil.rmtree(data)
    old.rename(data)
    assert with_one_copy(stores, objects)
    stores.start(name)
    assert with_one_copy(stores, objects) == set()
    await asyncio.sleep(5)  # the leader compares the copies too, and may still be at it
    log = (stores.root / name / "logs" / "volume.log").read_text()
    replaced = re.findall(r"deleted existing volume (\d+) before copying", log)
    assert replaced and len(replaced) == len(set(replaced)), "a sound copy was deleted, to be made again"
    objects |= await fill(store, "newer", 30)
    stores.kill(next(other for other in stores.followers() if other != name))
    assert await unreadable(store, objects) == []


async def test_a_node_is_not_ready_until_its_master_has_heard_from_the_leader(stores: Stores) -> None:
    """The leader calls a master that was away ever more rarely, and without it cannot lose the third."""
    name, store = stores.followers()[0], Store(stores.config)
    stores.kill(name)
    stores.spawn(name)
    signal_all(master := wait_until(lambda: stores.part(name, "master"), "its master"), signal.SIGSTOP)
    await Store(stores.config, endpoints=[stores.url(name)]).keys("tables/")  # its gateway is up
    await asyncio.sleep(8)
    assert not (stores.root / name / "ready").exists()
    signal_all(master, signal.SIGCONT)
    stores.await_serving(name)
    assert await unreadable(store, await fill(store, "rejoined", 10)) == []


def test_the_leader_has_compared_the_copies_before_a_returning_node_is_ready(stores: Stores) -> None:
    """A comparison that hangs on the next frozen node would keep writes going to that node for 10 s."""

    def lock_is_taken() -> bool:
        with psycopg.connect(dsn(stores.config)) as ledger:
            return bool(ledger.execute("SELECT FROM pg_locks WHERE locktype = 'advisory'").rowcount)

    def comparisons(name: str) -> list[str]:
        lines = stores.output(name).splitlines()
        return [json.loads(line)["time"] for line in lines if "the copies were compared" in line]

    name, leader = stores.followers()[0], stores.leader()
    stores.kill(name)
    wait_until(lock_is_taken, "the leader to reserve its comparison", 30)
    earlier = len(comparisons(leader))
    stores.start(name)
    time.sleep(3)
    assert {at <= comparisons(name)[-1] for at in comparisons(leader)[earlier:]} == {True}


async def test_gateways_that_began_before_the_third_node_write_to_it_too(tmp_path: Path) -> None:
    """Otherwise each shares all its volumes with the other, and cannot write while that is frozen."""
    stores = Stores.of(tmp_path, 3)
    *early, late = sorted(stores.names, key=stores.url)  # only the lowest address starts a new cluster
    gateways = {name: Store(stores.config, endpoints=[stores.url(name)]) for name in early}
    try:
        with logs.watched(tmp_path):
            stores.start("ledger-0")
            for name in early:
                stores.spawn(name)
            for gateway in gateways.values():
                await fill(gateway, "early", 1)
            stores.spawn(late)
            stores.await_serving(*stores.names)
            for name, gateway in gateways.items():
                objects = await fill(gateway, "late", 200, 1000)
                assert stores.holdings(name, objects) & stores.holdings(late, objects)
    finally:
        stores.__exit__()


async def test_lost_copies_return_by_themselves_and_surplus_ones_go(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 3, "store.repair_after_s=1") as stores:
        store, (lost, other) = Store(stores.config), stores.followers()
        objects, staying = await fill(store, "lost", 60), (other, stores.leader())
        stores.kill(lost)
        await until(lambda: asyncio.to_thread(lambda: not with_one_copy(stores, objects, *staying)))
        stores.start(lost)
        assert sum(len(stores.holdings(name, objects)) for name in stores.names) == 2 * len(objects)
        assert await unreadable(store, objects) == []


async def test_nodes_that_were_all_emptied_refuse_to_start(stores: Stores) -> None:
    stores.kill(*stores.names)
    for name in stores.names:
        stores.empty(name)
    for process in [stores.spawn(name) for name in stores.names]:
        assert process.wait(120) != 0
    assert all("was emptied" in stores.output(name) for name in stores.names)
