"""How fast a busy worker fetches a cohort's chunks, while it serves as many to the others.

It needs root. Each worker is a process with the real `Inputs`, TLS, its own cores and its own limited link.
It reads each band as a sampled job does, and a stand-in for the products keeps its cores busy meanwhile.
No service runs, so a run takes seconds. Every chunk is hashed.
"""

import argparse
import asyncio
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.cut_off import INSIDE
from benchmarks.service import folder
from benchmarks.shared_links import Switch
from kinmul.config import GIB, Config
from kinmul.data import chunks
from kinmul.engine.stock import WORKER_VARIABLES
from kinmul.net import http, tls
from kinmul.ops import configure
from kinmul.planning.plan import CohortFacts
from kinmul.pool.spreading import Homes
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from kinmul.worker.inputs.cache import DiskCache, stored_name
from kinmul.worker.inputs.rows import TRANSFERS, Inputs
from kinmul.worker.resources.heap import Heap
from kinmul.worker.resources.link import Link
from kinmul.worker.resources.turns import Effort, Threads

MARKERS, BAND_CHUNKS, PORT = 175_000, 64, 7100


class Setup(msgspec.Struct):
    config: Config
    pool: list[Address]
    cohort: CohortFacts
    cores: int
    computes: bool


class SilentStore:
    """A backup request may get this far. The chunk must still come from a peer."""

    async def get_chunk(self, *_: object) -> None:
        await asyncio.Event().wait()


def lay_out(directory: Path, pool: list[Address], count: int) -> CohortFacts:
    """Leaves each chunk of a new cohort with its homes, as an upload does."""
    homes, digests, samples = Homes(pool), [], count * chunks.chunk_rows(MARKERS)
    disks = {each: DiskCache(directory / each.name, 100 * GIB) for each in pool}
    packed = bytearray(os.urandom(chunks.chunk_bytes(samples, MARKERS, 0)))

    def keep(data: chunks.Bytes) -> str:
        for home in homes.of(digest := chunks.digest(data), homes.count(count)):
            disks[home].write(stored_name(digest), data)
        return digest

    for _ in range(count):
        packed[:16] = os.urandom(16)
        digests.append(keep(packed))
    index = keep(chunks.write_index(samples, MARKERS, digests))
    return CohortFacts(id="new", digest=index, samples=samples, markers=MARKERS, max_square_norm=0, missing=1)


async def compute(threads: Threads) -> None:
    """As a product, it has long calls without the interpreter's lock, and a little Python for each."""
    block = bytes(8 << 20)

    def product() -> None:
        for _ in range(20):
            chunks.digest(block)
            sum(range(5000))

    while True:
        await threads.run(Effort(1), product)


async def work(directory: Path, number: int) -> None:
    setup = msgspec.json.decode((directory / "setup").read_bytes(), type=Setup)
    me, cores, key = setup.pool[number], sorted(os.sched_getaffinity(0)), "key"
    os.sched_setaffinity(0, (cores * len(setup.pool))[number * setup.cores :][: setup.cores])
    Heap(16 * GIB)
    others = peers.Peers(http.HttpClient(key, tls.pool_context(setup.config)))
    disk, inbound = DiskCache(directory / me.name, 100 * GIB), Link(directory / f"{me.name}.in", TRANSFERS)
    inputs = Inputs(me.name, disk, GIB, others, SilentStore(), inbound, cores=setup.cores)
    inputs.homes = Homes(setup.pool)
    routes = peers.routes(
        inputs.answer, None, None, inputs.has, Link(directory / f"{me.name}.out"), inputs.answer_along
    )
    await http.HttpServer(key, tls.pool_context(setup.config, server=True), routes).start(me.host, me.port)
    print(flush=True)
    await asyncio.to_thread(input)
    products, readers = Threads(setup.cores, niceness=10), Threads(setup.cores, niceness=0)
    busy = [asyncio.create_task(compute(products)) for _ in range(setup.computes * setup.cores // 2)]
    source = await inputs.open(setup.cohort, by_bands=True)
    lacking = sum(not inputs.has(each) for each in source.digests)
    gigabytes = lacking * chunks.chunk_bytes(setup.cohort.samples, MARKERS, 0) / 1e9

    async def read(band: np.ndarray) -> None:
        await inputs.prefetch(source, band.tolist(), Effort(1))
        await inputs.load_band(source, band.tolist(), Effort(1), readers)

    before = np.array([time.monotonic(), time.thread_time(), time.process_time()])
    await asyncio.gather(*map(read, np.arange(len(source.digests)).reshape(-1, BAND_CHUNKS)))
    print(*([time.monotonic(), time.thread_time(), time.process_time()] - before) / gigabytes, flush=True)
    await asyncio.to_thread(input)
    os._exit(sum(each.done() for each in busy))


def run(asked: argparse.Namespace, machines: list, directory: Path) -> None:
    pool = [Address(f"worker-{n}", each.host, PORT) for n, each in enumerate(machines)]
    cohort = lay_out(directory, pool, asked.bands * BAND_CHUNKS)
    setup = Setup(configure.fresh([]), pool, cohort, asked.cores, not asked.idle)
    (directory / "setup").write_bytes(msgspec.json.encode(setup))
    own = [sys.executable, "-m", "benchmarks.exchange", "--worker", directory]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": os.environ | WORKER_VARIABLES}
    workers = [subprocess.Popen([*each.enter, *own, str(n)], **pipes) for n, each in enumerate(machines)]
    for _ in "ready", "done":
        lines = [each.stdout.readline() for each in workers]
        for each in workers:
            each.stdin.write(b"\n")
            each.stdin.flush()
    if any([each.wait() for each in workers]):  # noqa: C419 (all are waited for)
        raise SystemExit("a worker failed")
    wall, loop, cpu = (
        statistics.median(map(float, each)) for each in zip(*map(bytes.split, lines), strict=True)
    )
    print(f"{1000 / wall:.0f} MB/s; CPU-seconds a gigabyte: {loop:.2f} on the event loop, {cpu:.2f} in all")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.exchange", description=__doc__)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--cores", type=int, default=8, help="of each worker")
    parser.add_argument("--bands", type=int, default=16, help="of 90 MB")
    parser.add_argument("--mb-s", type=float, default=385, help="of each link, each way")
    parser.add_argument("--idle", action="store_true", help="the workers compute nothing")
    parser.add_argument("--dir", help="for the caches, such as /dev/shm")
    parser.add_argument("--worker", nargs=2, help=argparse.SUPPRESS)
    asked = parser.parse_args()
    if asked.worker:
        uvloop.run(work(Path(asked.worker[0]), int(asked.worker[1])))
        return
    if INSIDE not in os.environ:
        again = [sys.executable, "-m", "benchmarks.exchange", *sys.argv[1:]]
        os.execvpe("unshare", ["unshare", "--net", *again], os.environ | {INSIDE: "1", "no_proxy": "*"})
    switch = Switch(asked.workers, asked.mb_s * 1e6, 30)
    with folder(asked.dir) as directory:
        run(asked, switch.machines[1:], directory)


if __name__ == "__main__":
    main()
