"""What a coordinator spends on its sessions with the workers, apart from any job.

A real `Pool` calls the stand-ins of `large_pool`, which run in a second process. It needs no cluster.
"""

import argparse
import asyncio
import multiprocessing
import resource
import statistics
import time
from collections.abc import Callable, Sequence

import uvloop

from benchmarks.large_pool import StandInDriver
from kinmul.config import Config, Node
from kinmul.engine.client import Engine
from kinmul.engine.messages import encode
from kinmul.ops import configure
from kinmul.pool.sessions import TICK_S, Pool
from kinmul.protocol.tasks import Assignment
from kinmul.supervision import ports


def _serve(config: Config, workers: int) -> None:
    async def serve() -> None:
        await StandInDriver(config, workers).start()
        await asyncio.Event().wait()

    uvloop.run(serve())


async def _tick_until(pool: Pool, done: Callable[[], bool]) -> float:
    """The CPU seconds that it took."""
    cpu_s = time.process_time()
    while not done():
        pool.tick()
        await asyncio.sleep(TICK_S)
    return time.process_time() - cpu_s


async def measure(config: Config, workers: int, seconds: float) -> None:
    engine = Engine(config, config.nodes[0])
    running, pool = asyncio.create_task(engine.run()), Pool("coordinator", engine, 1e8)
    await _tick_until(pool, lambda: bool(engine.members))
    began = time.monotonic()
    pool.set_members(members := list(engine.members.values()))
    cpu_s = await _tick_until(pool, lambda: pool.live_count == workers)
    print(f"{workers} workers are live after {time.monotonic() - began:.2f} s, and {cpu_s:.2f} s of CPU")

    until = time.monotonic() + seconds
    print(f"idle: {await _tick_until(pool, lambda: time.monotonic() > until) / seconds:.3f} of a core")

    took = []
    for number in range(2000):
        began = time.perf_counter()
        await engine.call(members[0].actor, "sync", encode(Assignment("another", number, 0, ())))
        took.append(time.perf_counter() - began)
    print(f"one call at a time: {1e6 * statistics.median(took):.0f} µs there and back")

    def sent() -> int:
        return sum(each.sequence for each in pool.sessions.values())

    before, cpu_s, until = sent(), time.process_time(), time.monotonic() + seconds
    while time.monotonic() < until:
        for name in pool.sessions:
            pool.send(name)
        await asyncio.sleep(0.001)
    count, cpu_s = sent() - before, time.process_time() - cpu_s
    print(f"{count / seconds:,.0f} assignments a second, at {1e6 * cpu_s / count:.0f} µs of CPU each")
    print(f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MB at most")
    pool.set_members([])
    running.cancel()


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.calls", description=__doc__)
    parser.add_argument("--stand-ins", type=int, default=600, help="how many workers")
    parser.add_argument("--seconds", type=float, default=10, help="of each part")
    asked = parser.parse_args(argv)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    head = Node(name="head-0", role="head", host=configure.LOOPBACK, port=next(ports.free_blocks()))
    config = configure.fresh([head])
    stand_ins = multiprocessing.Process(target=_serve, args=(config, asked.stand_ins), daemon=True)
    stand_ins.start()
    uvloop.run(measure(config, asked.stand_ins, asked.seconds))


if __name__ == "__main__":
    main()
