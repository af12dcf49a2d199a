"""N1201: a store of five goes on after a power cut or a stop without any one node, unless that is unsafe."""

import signal

import pytest

from kinmul.bundled.ceph import reports
from kinmul.store.client import Store
from tests.cluster import signal_all, wait_until
from tests.store.rig import DEADLINE_S, unreadable
from tests.store.test_catching_up import copy_disk, put_old_disk_back
from tests.store.test_two_of_three import await_going_on_without, confirmed, with_a_ledger


@pytest.fixture
async def stores(tmp_path):
    async with with_a_ledger(tmp_path, 5) as stores:
        yield stores


def cut_the_power(stores):
    """Of the store's nodes, at one moment. Killed in turn, the last would go on without the first."""
    running = [name for name in stores.names if name in stores.processes]
    for name in running:
        signal_all(stores.family(name), signal.SIGSTOP)
    stores.kill(*running)


def bring_back_all_but(stores, dead):
    for name in set(stores.names) - {dead}:
        stores.spawn(name)


async def test_four_go_on_without_the_fifth_whichever_it_is_and_however_they_went_down(stores):
    """The dead node has no monitor at first, and one of the four is on an old disk. Then it has one."""
    objects = await confirmed(stores, "first")
    stores.ceph("store-0", "osd", "set", "nodown")  # or a slow copy would count as a time away
    copy_disk(stores, "store-1")
    objects |= await confirmed(stores, "after the copy")
    stores.ceph("store-0", "osd", "unset", "nodown")
    cut_the_power(stores)
    put_old_disk_back(stores, "store-1")
    bring_back_all_but(stores, "store-4")
    objects |= await confirmed(stores, "without the last")
    assert await unreadable(Store(stores.config), objects) == []
    stores.start("store-4")
    stores.await_healthy()
    objects |= await confirmed(stores, "whole")

    cut_the_power(stores)
    bring_back_all_but(stores, "store-0")
    objects |= await confirmed(stores, "without the first")
    assert await unreadable(Store(stores.config), objects) == []
    stores.start("store-0")
    stores.await_healthy()

    for name in stores.names:  # in turn, and the last of the monitors does not return
        stores.stop(name)
    bring_back_all_but(stores, "store-2")
    objects |= await confirmed(stores, "without the third")
    assert await unreadable(Store(stores.config), objects) == []


async def test_they_wait_if_another_node_was_away_and_so_an_old_disk_loses_nothing(stores):
    """Some objects are only on the dead node, and on the disk that has since gone back."""
    old, away, dead = "store-0", "store-3", "store-4"
    copy_disk(stores, old)
    stores.kill(away)
    await_going_on_without(stores, away)
    objects = {}
    for part in range(4):
        objects |= await confirmed(stores, f"meanwhile {part}")
    cut_the_power(stores)
    put_old_disk_back(stores, old)
    bring_back_all_but(stores, dead)
    wait_until(lambda: f"{dead} cannot be spared" in stores.output(away), "its verdict", DEADLINE_S)
    assert not any(report.osd_epoch for report in reports.of_all(stores.config).values())
    stores.start(dead)
    assert await unreadable(Store(stores.config), objects) == []


async def test_an_old_monitor_and_one_that_was_away_wait_for_the_third(stores):
    """N2500. The old disk lacks the last stamp, whatever the other nodes have heard."""
    old, away, dead = "store-0", "store-1", "store-2"
    await confirmed(stores, "before")
    copy_disk(stores, old)
    stores.kill(away)
    objects = await confirmed(stores, "meanwhile")
    cut_the_power(stores)
    put_old_disk_back(stores, old)
    bring_back_all_but(stores, dead)
    wait_until(lambda: "lacks the ledger's last mark" in stores.output(old), "its verdict", DEADLINE_S)
    assert not any(report.monitor_started for report in reports.of_all(stores.config).values())
    stores.start(dead)
    assert await unreadable(Store(stores.config), objects) == []
