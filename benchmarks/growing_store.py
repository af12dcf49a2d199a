"""How much of its disks a bundled Ceph offers, and what its supervisors cost, as nodes are added.

python -m benchmarks.growing_store 3 12

The store is made with the first number of nodes, filled a little, and grown to each further number.
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from pathlib import Path

import psutil

from kinmul.bundled.ceph import disk, reports, rules
from kinmul.ledger import Ledger
from kinmul.ledger.connect import short_connection
from kinmul.store.client import Store
from tests.store.rig import Stores, fill, unreadable

DISK_BYTES = 22 * 10**9  # the files are sparse, and as large as a node would make them on such a disk
CAPACITY_BYTES = int(disk.OBJECTS_SHARE * (0.9 * DISK_BYTES - disk.RESERVE_BYTES - disk.DATABASE_BYTES))
STEADY_S = 10
SPELL_S = 15


def grow(stores: Stores, count: int) -> None:
    stores.kill(*stores.names)
    stores.add_nodes(count - len(stores.names))
    stores.start(*stores.names)


def await_steady(stores: Stores) -> None:
    """Until every object has its copies, and Ceph's map has stopped changing."""
    epoch = 0
    while epoch != (epoch := max(each.osd_epoch for each in reports.of_all(stores.config).values())):
        time.sleep(STEADY_S)
        stores.await_healthy()


def offered(stores: Stores) -> str:
    with short_connection(stores.config) as connection:
        [(size,)] = connection.execute("SELECT capacity_bytes FROM store_room").fetchall()
    groups, raw = rules.groups(reports.of_all(stores.config)), len(stores.names) * DISK_BYTES
    return f"{len(groups)} placement groups offer {size / 1e9:.0f} of {raw / 1e9:.0f} GB, {size / raw:.1%}"


async def shares_of_a_core(stores: Stores, objects: dict[str, bytes] | None = None) -> str:
    """Given `objects`, it adds twenty a second to them meanwhile."""
    kinds = {
        "supervisors": [psutil.Process(stores.processes[name].pid) for name in stores.names],
        "OSDs": [osd for name in stores.names for osd in stores.part(name, "ceph-osd")],
    }
    store, began = Store(stores.config), time.monotonic()
    before = {each: sum(each.cpu_times()[:4]) for processes in kinds.values() for each in processes}
    while (spent_s := time.monotonic() - began) < SPELL_S:
        if objects is not None:
            objects |= await fill(store, "load", 10)
        await asyncio.sleep(0.5)
    used = {k: [(sum(p.cpu_times()[:4]) - before[p]) / spent_s for p in each] for k, each in kinds.items()}
    return ", ".join(
        f"{k} {statistics.median(each):.1%} (at most {max(each):.1%})" for k, each in used.items()
    )


async def measure(stores: Stores, counts: list[int]) -> None:
    await (ledger := Ledger(stores.config)).migrate()
    ledger.close()
    objects = await fill(Store(stores.config), "first", 300)
    for count in counts:
        began = time.monotonic()
        if count > len(stores.names):
            grow(stores, count)
        await_steady(stores)
        print(f"{count} nodes, steady after {time.monotonic() - began:.0f} s: {offered(stores)}")
        print("  idle:", await shares_of_a_core(stores))
        print("  writing:", await shares_of_a_core(stores, objects), flush=True)
        if wrong := await unreadable(Store(stores.config), objects):
            raise SystemExit(f"{len(wrong)} objects cannot be read, such as {wrong[0]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("nodes", type=int, nargs="+", help="three or more, in rising order")
    counts = parser.parse_args().nodes
    with (
        tempfile.TemporaryDirectory() as root,
        Stores.of(Path(root), counts[0], f"store.capacity_bytes={CAPACITY_BYTES}", ledger=True) as stores,
    ):
        asyncio.run(measure(stores, counts))


if __name__ == "__main__":
    main()
