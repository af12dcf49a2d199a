"""A replicated store with many nodes: where the copies go, and who talks to whom."""

import asyncio
import random
from collections import Counter
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from kinmul.bundled.ceph import placement, reports, rules
from kinmul.config import GIB
from kinmul.store.client import Store
from tests.cluster import wait_until
from tests.store.rig import Stores, fill, short_of_copies, unreadable
from tests.store.test_rules import A, all_groups, running


def drawn(nodes: int) -> dict[int, tuple[int, ...]]:
    lot, groups = random.Random(nodes), placement.pools(nodes)[placement.DATA_POOL]
    return {group: tuple(lot.sample(range(nodes), 3)) for group in range(groups)}


def room(places, sizes) -> float:
    """As a share of what the disks could hold in three copies."""
    assert all(len(set(osds)) == 3 for osds in places.values())
    held = Counter(osd for osds in places.values() for osd in osds)
    return 3 * len(places) * min(sizes[osd] / count for osd, count in held.items()) / sum(sizes.values())


@pytest.mark.parametrize("nodes", [3, 4, 5, 7, 8, 9, 15, 28, 31, 63, 100])
def test_equal_disks_fill_evenly_at_any_size_and_then_nothing_moves(nodes: int) -> None:
    now, sizes = drawn(nodes), dict.fromkeys(range(nodes), GIB)
    even = now | placement.moves(now, now, sizes)
    assert room(even, sizes) >= 0.96
    assert placement.moves(even, even, sizes) == {}


def test_a_larger_disk_takes_a_larger_share() -> None:
    now, sizes = drawn(12), {osd: (1 + osd % 3) * GIB for osd in range(12)}
    even = now | placement.moves(now, now, sizes)
    assert room(now, sizes) < 0.5 and room(even, sizes) >= 0.96
    assert placement.moves(even, even, sizes) == {}


def test_when_nodes_are_added_copies_move_only_to_them() -> None:
    """The others may be full. Ceph has sent the groups that were split off to other nodes altogether."""
    before = {group: tuple((group + n) % 8 for n in range(3)) for group in range(64)}
    now = before | {64 + group: before[(group + 4) % 64] for group in before}
    after = now | placement.moves(now, before, sizes := dict.fromkeys(range(10), GIB))
    assert {osd for group in after for osd in after[group] if osd not in before[group % 64]} == {8, 9}
    assert room(after, sizes) >= 0.96


def test_a_node_that_was_taken_out_gets_nothing_back() -> None:
    now, sizes = drawn(7), dict.fromkeys(range(7), GIB)
    assert room(now | placement.moves(now, drawn(8), sizes), sizes) >= 0.96


def test_a_group_that_nobody_reports_is_missed_in_a_grown_store_too() -> None:
    first = all_groups("active")
    groups = first + tuple(replace(first[-1], id=f"{first[-1].pool}.{n:x}") for n in range(32, 128))
    assert rules.all_groups_are("active", {A: running(groups)})
    for gone in range(len(groups)):
        assert not rules.all_groups_are("active", {A: running(groups[:gone] + groups[gone + 1 :])})


async def test_a_store_that_grows_under_load_gains_all_the_room_and_loses_nothing(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 3, f"store.capacity_bytes={GIB}") as stores:
        store, first = Store(stores.config), stores.names
        objects = await fill(store, "first", 100)
        stores.stop(*first)
        added = stores.add_nodes(2)
        stores.start(*first)
        for name in added:
            stores.spawn(name)

        def has_grown() -> bool:
            seen = reports.of_all(stores.config)
            split = rules.all_groups_are("clean", seen) and len(rules.data_groups(seen)) == 64
            return split and rules.room(seen)[0] > 0.96 * 5 / 3 * GIB

        growing = asyncio.create_task(asyncio.to_thread(wait_until, has_grown, "the room of five nodes"))
        while not growing.done():
            objects |= await fill(store, "meanwhile", 2, 5000)
            await asyncio.sleep(0.2)
        await growing
        stores.await_healthy()
        assert await unreadable(store, objects) == []
        assert await store.keys("tables/") == sorted(objects)
        assert short_of_copies(stores, objects) == set()

        supervisor, asked = psutil.Process(stores.processes["store-4"].pid), set()
        for _ in range(300):
            asked |= {
                (each.laddr.port, each.raddr.port) for each in supervisor.net_connections() if each.raddr
            }
            await asyncio.sleep(0.005)
        port_of = {name: stores.node(name).port + 1 for name in stores.names}
        assert [name for name in port_of for _, port in asked if port == port_of[name]] == first
