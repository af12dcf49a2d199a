"""Dask with float32, which is exact for genotypes, given every advantage we could think of.

Each task makes its own inputs from their seeds, so nothing is uploaded, stored or sent between workers, and
a lost worker loses no input. A table is done when its tiles are in the workers' memory: it is neither
checked nor durable. For a cluster across machines, this module runs one node with the settings below:

    python -m benchmarks.on_dask scheduler --port 8786
    python -m benchmarks.on_dask worker tcp://HOST:8786 --nthreads 1
"""

import argparse
import contextlib
import logging
import math
import os
import sys
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks import cohorts, nodes
from benchmarks.cohorts import Cohort, Population, split
from benchmarks.nodes import Node
from benchmarks.service import Answer, Uploaded, folder

# Dask never runs a task twice at once, so its one remedy for a paused worker is to give it up soon.
_SETTINGS = {
    "DASK_DISTRIBUTED__SCHEDULER__WORKER_TTL": "5s",
    "DASK_DISTRIBUTED__SCHEDULER__WORK_STEALING": "True",
    "DASK_DISTRIBUTED__SCHEDULER__WORK_STEALING_INTERVAL": "100ms",
    "DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION": "1.0",  # no task waits behind a straggler's
    "DASK_DISTRIBUTED__SCHEDULER__ALLOWED_FAILURES": "100",
    "DASK_DISTRIBUTED__COMM__TIMEOUTS__CONNECT": "5s",
    "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
    "DASK_DISTRIBUTED__ADMIN__TICK__INTERVAL": "500ms",
    "OPENBLAS_NUM_THREADS": "1",
}
# A nanny is paused with its worker, and the scheduler would wait for it. Whoever starts a worker restarts it.
_FLAGS = {"scheduler": ["--no-dashboard"], "worker": ["--no-dashboard", "--no-nanny", "--memory-limit=0"]}

_LARGEST_TILE = 4096
_SLAB = 2048  # markers converted at a time
_ROW_COST = 50  # making a row of input costs as much as this many entries
_START_S = 300
_CHECK_S = 600


class Dask:
    def __init__(self, client: Any, local: Sequence[Node], smallest_tile: int) -> None:
        self.nodes = local
        self._client, self._smallest_tile = client, smallest_tile
        self._threads = sum(client.nthreads().values())

    def enrol(self, user: str) -> None:
        """Dask has no users."""

    def upload(self, user: str, cohort: Cohort, name: str | None = None) -> Uploaded:
        return Uploaded(cohort, None)

    def multiply(
        self, user: str, a: Uploaded, b: Uploaded, timeout_s: float, options: Mapping[str, Any]
    ) -> Answer:
        from distributed import wait

        n, m = a.cohort.samples, b.cohort.samples
        down, across = grid(n, m, self._threads, self._smallest_tile)
        blocks = [(rows, columns) for rows in split(n, down) for columns in split(m, across)]
        job = uuid.uuid4().hex
        # One group of keys for all jobs makes the scheduler queue them, and small jobs go first.
        keys = [("tile", job, number) for number in range(len(blocks))]
        tiles = self._client.map(_tile, blocks, a=a.cohort, b=b.cohort, key=keys, priority=-n * m)
        wait(tiles, timeout=timeout_s)
        return Answer(a.cohort, b.cohort, (blocks, tiles, [], f"dask {down}x{across}"))

    def describe(self, answer: Answer) -> dict[str, Any]:
        cpu_s = sum(seconds for _, seconds in self._verdicts(answer))
        return {"plan": answer.handle[3], "reused": False, "cpu_s": {"multiply": cpu_s}}

    def wrong_entries(self, answer: Answer, most: float = math.inf) -> int:
        return sum(wrong for wrong, _ in self._verdicts(answer))

    def discard(self, thing: Answer | Uploaded) -> None:
        if isinstance(thing, Answer):
            self._client.cancel(thing.handle[1])

    def _verdicts(self, answer: Answer) -> list[tuple[int, float]]:
        """Tiles are checked where they lie, which takes under 1% of the time that made them."""
        blocks, tiles, verdicts, _ = answer.handle
        if not verdicts:
            checks = self._client.map(_check, tiles, blocks, a=answer.a, b=answer.b, pure=False)
            verdicts += [check.result(_CHECK_S) for check in checks]
        return verdicts


def grid(rows: int, columns: int, threads: int, smallest_tile: int) -> tuple[int, int]:
    """Tiles down and across: whole waves over the threads, as square as the count allows."""
    entries = rows * columns
    waves = -(-entries // (threads * _LARGEST_TILE**2))
    count = max(1, min(threads * waves, entries // smallest_tile**2))

    def cost(tiles: tuple[int, int]) -> float:
        height, width = rows / tiles[0], columns / tiles[1]
        return height * width + _ROW_COST * (height + width)

    return min(((down, min(columns, count // down)) for down in range(1, min(rows, count) + 1)), key=cost)


@contextlib.contextmanager
def open_dask(options: argparse.Namespace) -> Iterator[Dask]:
    from distributed import Client

    with contextlib.ExitStack() as stack:
        address, local = options.dask_scheduler, []
        if not address:
            directory = stack.enter_context(folder(options.scratch, keep=options.keep))
            address, local = _start(directory, options.workers)
            stack.callback(lambda: [node.kill() for node in local])
        logging.getLogger("distributed").setLevel(logging.ERROR)
        client = stack.enter_context(Client(address, timeout=_START_S, set_as_default=True))
        client.wait_for_workers(options.workers if local else 1, timeout=_START_S)
        client.run(_prepare, Population(options.markers, options.values))
        yield Dask(client, local, options.dask_tile)


def _start(directory: Path, workers: int) -> tuple[str, list[Node]]:
    port, cores = nodes.free_port(), len(os.sched_getaffinity(0))
    address = f"tcp://127.0.0.1:{port}"

    def node(role: str, *words: str) -> Node:
        argv = [sys.executable, "-m", "benchmarks.on_dask", role, "--host=127.0.0.1", *words]
        return Node(role, [*argv, "--dashboard-address=127.0.0.1:0"], directory / f"{role}.log")

    threads = [max(1, part.stop - part.start) for part in split(cores, workers)]
    return address, [
        node("scheduler", f"--port={port}"),
        *(node("worker", address, f"--nthreads={n}", f"--local-directory={directory}") for n in threads),
    ]


def _prepare(population: Population) -> None:
    cohorts.founder_tables(population)


def _tile(block: tuple[slice, slice], *, a: Cohort, b: Cohort) -> tuple[NDArray[np.float32], float]:
    began, (rows, columns) = time.thread_time(), block
    tile = np.zeros((rows.stop - rows.start, columns.stop - columns.start), np.float32)
    term = np.empty_like(tile)
    for slab in split(a.shape[1], -(-a.shape[1] // _SLAB)):
        tile += np.matmul(a[rows, slab].astype(np.float32), b[columns, slab].astype(np.float32).T, out=term)
    return tile, time.thread_time() - began


def _check(
    made: tuple[NDArray[np.float32], float], block: tuple[slice, slice], *, a: Cohort, b: Cohort
) -> tuple[int, float]:
    tile, cpu_s = made
    return cohorts.wrong_entries(tile, a, b, *block), cpu_s


if __name__ == "__main__":
    _, role, *words = sys.argv
    command = [sys.executable, "-m", "dask", role, *_FLAGS[role], *words]
    os.execve(sys.executable, command, _SETTINGS | dict(os.environ))
