"""What the bundled store costs: CPU-seconds a gigabyte, and the time that one durable write takes.

python -m benchmarks.store --nodes 3
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from kinmul.store.client import Store
from tests.store.rig import Stores

LARGE = 4_000_000
SMALL = 50_000

Call = Callable[[int], Awaitable[object]]


def cpu_s(stores: Stores) -> float:
    return sum(sum(process.cpu_times()[:2]) for name in stores.names for process in stores.family(name))


async def a_gigabyte(stores: Stores, call: Call, at_once: int) -> str:
    numbers = iter(range(10**9 // LARGE))

    async def stream() -> None:
        for number in numbers:
            await call(number)

    began, theirs, ours = time.monotonic(), cpu_s(stores), time.process_time()
    await asyncio.gather(*(stream() for _ in range(at_once)))
    return (
        f"{1000 / (time.monotonic() - began):.0f} MB/s, {cpu_s(stores) - theirs:.1f} CPU-s/GB on the nodes, "
        f"{time.process_time() - ours:.1f} on the client"
    )


async def one_at_a_time(call: Call) -> str:
    times = []
    for number in range(100):
        began = time.monotonic()
        await call(number)
        times.append(1000 * (time.monotonic() - began))
    return f"median {statistics.median(times):.1f} ms, slowest {max(times):.1f} ms"


async def measure(stores: Stores, at_once: int) -> None:
    store, data = Store(stores.config), os.urandom(LARGE)
    print("PUT:", await a_gigabyte(stores, lambda n: store.put(f"tables/a/{n}", data), at_once))
    print("GET:", await a_gigabyte(stores, lambda n: store.get(f"tables/a/{n}"), at_once))
    print("one PUT of 50 kB:", await one_at_a_time(lambda n: store.put(f"tables/b/{n}", data[:SMALL])))
    print("one PUT of 4 MB:", await one_at_a_time(lambda n: store.put(f"tables/c/{n}", data)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--at-once", type=int, default=16)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, Stores.of(Path(root), options.nodes) as stores:
        asyncio.run(measure(stores, options.at_once))


if __name__ == "__main__":
    main()
