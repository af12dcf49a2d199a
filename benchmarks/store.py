"""What the bundled store costs: CPU-seconds a gigabyte, and the time that one durable write takes.

python -m benchmarks.store --nodes 3 --bytes 2000000

With three nodes or more, it also times chunks on their way through the store while one node is impaired.
"""

import argparse
import asyncio
import contextlib
import os
import random
import signal
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from kinmul.store.client import Store
from tests.cluster import signal_all
from tests.store.rig import Stores, chunk

SMALL = 50_000
WORKERS = 32
SPELL_S = 20
CHUNKS_A_SECOND = 15
CYCLE_S = 0.5
# The share of every cycle for which the node is stopped.
IMPAIRMENTS = {"healthy": 0.0, "slowed tenfold": 0.9, "frozen": 1.0}

Call = Callable[[int], Awaitable[object]]


def cpu_s(stores: Stores) -> float:
    return sum(sum(process.cpu_times()[:2]) for name in stores.names for process in stores.family(name))


async def in_bulk(stores: Stores, call: Call, size: int, at_once: int) -> str:
    count = min(1000, 10**9 // size)
    numbers, gigabytes = iter(range(count)), count * size / 1e9

    async def stream() -> None:
        for number in numbers:
            await call(number)

    began, theirs, ours = time.monotonic(), cpu_s(stores), time.process_time()
    await asyncio.gather(*(stream() for _ in range(at_once)))
    return (
        f"{1000 * gigabytes / (time.monotonic() - began):.0f} MB/s, "
        f"{(cpu_s(stores) - theirs) / gigabytes:.1f} CPU-s/GB on the nodes, "
        f"{(time.process_time() - ours) / gigabytes:.1f} on the client"
    )


async def milliseconds(call: Awaitable[object]) -> float:
    began = time.monotonic()
    await call
    return 1000 * (time.monotonic() - began)


def spread(times: list[float]) -> str:
    cuts = statistics.quantiles(times, n=100, method="inclusive")
    return f"median {cuts[49]:.0f} ms, p90 {cuts[89]:.0f}, p99 {cuts[98]:.0f}, slowest {max(times):.0f}"


async def costs(stores: Stores, size: int, at_once: int) -> None:
    store, data = Store(stores.config), os.urandom(size)
    print("PUT:", await in_bulk(stores, lambda n: store.put(f"tables/a/{n}", data), size, at_once))
    print("GET:", await in_bulk(stores, lambda n: store.get(f"tables/a/{n}"), size, at_once))
    for body in (data[:SMALL], data):
        times = [await milliseconds(store.put(f"tables/{len(body)}/{n}", body)) for n in range(100)]
        print(f"one PUT of {len(body):,} bytes:", spread(times))


async def impair(stores: Stores, stopped: float) -> None:
    family = stores.family(stores.names[0])
    try:
        while stopped:
            signal_all(family, signal.SIGSTOP)
            await asyncio.sleep(stopped * CYCLE_S)
            if stopped < 1:
                signal_all(family, signal.SIGCONT)
                await asyncio.sleep((1 - stopped) * CYCLE_S)
    finally:
        signal_all(family, signal.SIGCONT)


async def tails(stores: Stores, size: int) -> None:
    """One worker writes a chunk and another reads it, as its checker does. Each learns only by itself."""
    pick = random.Random(0)

    async def journey(workers: list[Store]) -> None:
        (maker, checker), (key, data) = pick.sample(workers, 2), chunk("tails", size)
        await maker.put(key, data)
        await checker.get(key)

    async def spell(workers: list[Store], seconds: int) -> list[float]:
        journeys = []
        for _ in range(seconds * CHUNKS_A_SECOND):
            journeys.append(asyncio.create_task(milliseconds(journey(workers))))
            await asyncio.sleep(pick.expovariate(CHUNKS_A_SECOND))
        return await asyncio.gather(*journeys)

    for name, stopped in IMPAIRMENTS.items():
        workers = [Store(stores.config) for _ in range(WORKERS)]
        await spell(workers, SPELL_S // 2)
        impairment = asyncio.create_task(impair(stores, stopped))
        print(f"PUT and GET, one node {name}:", spread(await spell(workers, SPELL_S)))
        impairment.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await impairment


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--bytes", type=int, default=4_000_000, help="of an object")
    parser.add_argument("--at-once", type=int, default=16)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, Stores.of(Path(root), options.nodes) as stores:
        asyncio.run(costs(stores, options.bytes, options.at_once))
        if options.nodes >= 3:
            asyncio.run(tails(stores, options.bytes))


if __name__ == "__main__":
    main()
