"""What cold readers pay when the pool changes, or when some homes of their chunks are paused.

The workers' fetching and HTTP are real, in one process on loopback. The store takes 50 ms for a chunk.
In the last scenes, eight workers that share a cache read at once, through a link that takes 10 ms for one.
"""

import argparse
import asyncio
import contextlib
import os
import random
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from kinmul.data import chunks
from kinmul.net import http
from kinmul.net.policy import Policy
from kinmul.planning.plan import CohortFacts
from kinmul.pool.spreading import Homes
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from kinmul.worker.inputs.cache import DiskCache
from kinmul.worker.inputs.rows import Inputs
from kinmul.worker.resources.turns import Effort

STORE_S, PART_BYTES, READERS = 0.05, 4096, 20
LINK_S, NEIGHBOURS = 0.01, 8
SCENES = ["unchanged", "grown fourfold", "30% lost", "5% paused, unknown", "5% paused, known"]
SCENES += ["neighbours", "neighbours, 1 paused"]


class Store:
    def __init__(self, count: int) -> None:
        self.parts = [os.urandom(PART_BYTES) for _ in range(count)]
        index = chunks.write_index(PART_BYTES * count, 4, [*map(chunks.digest, self.parts)])
        self._objects = {chunks.digest(data): data for data in (*self.parts, index)}
        self.cohort = CohortFacts(
            id="cohort", digest=chunks.digest(index), samples=PART_BYTES * count, markers=4, max_square_norm=0
        )
        self.reads = 0

    async def get_chunk(self, _: str, digest: str) -> chunks.Chunk | None:
        self.reads += 1
        await asyncio.sleep(STORE_S)
        return chunks.expand(self._objects[digest], digest)


class Link:
    def __init__(self) -> None:
        self.chunks, self._free_at = 0, 0.0

    async def carry(
        self, fetch: Callable[..., Awaitable[http.Bytes | None]], *asked: Any
    ) -> http.Bytes | None:
        if chunk := await fetch(*asked):
            self.chunks += 1
            self._free_at = max(self._free_at, time.monotonic()) + LINK_S
            await asyncio.sleep(self._free_at - time.monotonic())
        return chunk


class Worker:
    address: Address

    def __init__(self, name: str, folder: Path, store: Any, neighbours: Sequence[str] = ()) -> None:
        self.name, self.store, self.paused = name, store, False
        self.peers = peers.Peers(http.HttpClient("key", None))
        disk = DiskCache(folder / name, 1 << 30, lambda: [folder / n for n in neighbours if n != name])
        self.inputs = Inputs(name, disk, 1 << 24, self.peers, store)
        routes = peers.routes(self._answer, lambda _: asyncio.sleep(0), store, self.inputs.has)
        self.server = http.HttpServer("key", None, routes)

    async def read(self) -> float:
        """The whole cohort. Returns the seconds."""
        began, numbers = time.monotonic(), range(len(self.store.parts))
        await self.inputs.prefetch(source := await self.inputs.open(self.store.cohort), numbers, Effort(0))
        loaded = await self.inputs.load(source, numbers, Effort(0))
        assert [each.tobytes() for each in loaded.values()] == self.store.parts
        return time.monotonic() - began

    async def _answer(self, cohort: str, digest: str, wait_s: float) -> chunks.Bytes | None:
        if self.paused:
            await asyncio.Event().wait()
        return await self.inputs.answer(cohort, digest, wait_s)


async def scene(name: str, size: int, chunk_count: int) -> None:
    async with contextlib.AsyncExitStack() as stack:
        folder, store = Path(stack.enter_context(tempfile.TemporaryDirectory())), Store(chunk_count)
        pool = [Worker(f"worker-{n}", folder, store) for n in range(size)]
        for number, each in enumerate(pool):
            port = await each.server.start("127.0.0.1", 0)
            each.address = Address(each.name, "127.0.0.1", port, f"machine-{number // 4}")
            stack.push_async_callback(each.peers.close)

        def list_pool(listed: list[Worker]) -> None:
            for each in pool:
                each.inputs.homes = Homes([one.address for one in listed])

        list_pool(pool[: size // 4] if name == "grown fourfold" else pool)
        await pool[0].read()
        list_pool(pool)
        if "neighbours" in name:
            await read_together(pool, folder, store, stalls="paused" in name, name=name)
            await asyncio.gather(*(each.server.close() for each in pool))
            return
        store.reads, readers, others = 0, pool[-READERS:], pool[:-READERS]
        lost = random.sample(others, round(0.3 * size)) if name == "30% lost" else []
        for each in lost:
            await each.server.close()
        for each in random.sample(others, round(0.05 * size)) if "paused" in name else ():
            each.paused = True
            for told in pool if name.endswith(" known") else ():
                told.peers.cool_down(each.address)
        seconds = [await each.read() for each in readers]
        times = f"{statistics.median(seconds):.3f} s, at worst {max(seconds):.3f} s"
        print(f"{name:20} {times}; the store sent {store.reads / chunk_count:.0%} of the cohort")
        await asyncio.gather(*(each.server.close() for each in pool if each not in lost))


async def read_together(pool: list[Worker], folder: Path, store: Store, *, stalls: bool, name: str) -> None:
    link, names = Link(), [f"neighbour-{n}" for n in range(NEIGHBOURS)]
    readers = [Worker(each, folder, store, names) for each in names]
    for each in readers:
        each.inputs.homes = pool[0].inputs.homes
        # No backups, since this link, unlike TCP, is silent to all requests but one.
        each.peers.chunks = Policy("peer", min_delay_s=60)
    sources = [await each.inputs.open(store.cohort) for each in readers]
    for each in readers:
        vars(each.peers)["chunk"] = partial(link.carry, each.peers.chunk)
    for digest in sources[0].digests[: 12 * stalls]:  # as the first would leave them, if paused just now
        (folder / names[0] / f"{digest}.coming").touch()
    seconds = max(await asyncio.gather(*(each.read() for each in readers[stalls:])))
    print(f"{name:20} {seconds:.3f} s; the link carried {link.chunks / len(store.parts):.0%} of the cohort")
    await asyncio.gather(*(each.peers.close() for each in readers))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.homes", description=__doc__)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--chunks", type=int, default=100)
    parser.add_argument("--scene", action="append", choices=SCENES, metavar="NAME", help="default: all")
    options = parser.parse_args()
    for name in options.scene or SCENES:
        asyncio.run(scene(name, options.workers, options.chunks))


if __name__ == "__main__":
    main()
