"""Store nodes whose processes run on while their disks take no writes."""

import asyncio
import contextlib
import subprocess
import threading
from collections.abc import Iterator

import pytest

from kinmul.config import MIB
from kinmul.store.client import Store
from tests.cluster import is_stopped, wait_until
from tests.store.rig import Stores, fill, on_disks, short_of_copies, unreadable

FAILOVER_S = 45


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with on_disks(Stores.of(tmp_path_factory.mktemp("hung"), 3), 3 * [2048 * MIB]) as stores:
        yield stores


@contextlib.contextmanager
def hung(stores: Stores, *names: str) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for name in names:
            disk = (stores.root / name).resolve().parent
            subprocess.run(["fsfreeze", "--freeze", disk], check=True)
            stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk], check=True)
        yield


@pytest.mark.parametrize("role", ["follower", "leader"])
async def test_the_store_goes_on_while_one_disk_hangs(stores: Stores, role: str) -> None:
    objects = await fill(Store(stores.config), role, 30)
    name = stores.leader() if role == "leader" else stores.followers()[0]
    with hung(stores, name):
        store = Store(stores.config, deadline_s=FAILOVER_S)
        async with asyncio.timeout(FAILOVER_S):
            objects |= await fill(store, role, 30)
            assert await unreadable(store, objects) == []
        wait_until(lambda: f"the disk of {name} has not" in "".join(stores.problems()), "the doctor's word")
    wait_until(lambda: not any(map(is_stopped, stores.family(name))), "its daemons to go on")
    stores.await_healthy()
    assert short_of_copies(stores, objects) == set()


async def test_the_store_goes_on_while_one_disk_stalls_again_and_again(stores: Stores) -> None:
    name, over = stores.followers()[0], threading.Event()

    def stall() -> None:
        while not over.wait(0.2):
            with hung(stores, name):
                over.wait(7)

    store, objects = Store(stores.config, deadline_s=FAILOVER_S), {}
    stalling = asyncio.create_task(asyncio.to_thread(stall))
    try:
        async with asyncio.timeout(FAILOVER_S):
            for _ in range(40):
                objects |= await fill(store, "stalls", 1)
    finally:
        over.set()
        await stalling
    wait_until(lambda: not any(map(is_stopped, stores.family(name))), "its daemons to go on")
    stores.await_healthy()
    assert short_of_copies(stores, objects) == set()
