"""kinmul as a service to measure, through its public interface alone, so older versions can be driven too."""

import argparse
import contextlib
import multiprocessing
import os
import statistics
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import Any

from threadpoolctl import threadpool_limits

import kinmul
from benchmarks import cohorts, nodes
from benchmarks.cohorts import Cohort, Population
from benchmarks.nodes import Node
from benchmarks.service import folder, running

_READ_S = 600
_ENTRIES_A_READ = 1 << 25

Block = tuple[slice, slice]


class Kinmul:
    def __init__(self, url: str, token: str, local: Sequence[Node], checkers: Executor) -> None:
        self.nodes = local
        self.token, self.administrator = token, _client(url, token)
        self.url, self._checkers = url, checkers

    def typical_worker(self) -> dict[str, float]:
        """What the planner goes by, so that a recorded job can be forecast again."""
        workers = self.administrator.workers()
        return {
            name: statistics.median(getattr(each, name) for each in workers) for name in ("cores", "rate")
        }

    def wrong_in(self, token: str, job_id: str, a: Cohort, b: Cohort, wanted: Sequence[Block]) -> int:
        """Reads and compares in other processes, of low priority, so that no job's clock waits for it."""
        return sum(self._checkers.map(partial(_check, self.url, token, job_id, a, b), wanted))


@contextlib.contextmanager
def open_kinmul(options: argparse.Namespace) -> Iterator[Kinmul]:
    with contextlib.ExitStack() as stack:
        if options.url:
            url, token, local = options.url, os.environ["KINMUL_TOKEN"], []
        else:
            directory = stack.enter_context(folder(options.scratch, keep=options.keep))
            url, token, local = stack.enter_context(_up(directory, options))
        spawn = multiprocessing.get_context("spawn")
        population = Population(options.markers, options.values)
        checkers = ProcessPoolExecutor(options.checkers, spawn, _start_checker, (population,))
        stack.callback(checkers.shutdown, cancel_futures=True)
        list(checkers.map(time.sleep, [0.2] * options.checkers))  # so that they start before any clock does
        cohorts.founders(population)
        yield Kinmul(url, token, local, checkers)


@contextlib.contextmanager
def _up(directory: Path, options: argparse.Namespace) -> Iterator[tuple[str, str, list[Node]]]:
    words = ["--workers", options.workers, "--coordinators", options.coordinators]
    words += ["--worker-nodes", max(1, min(options.workers, 40))]  # a node is what a spell impairs
    words += ["--replicated"] * options.replicated + [f"--set={setting}" for setting in options.set]
    with running(directory, *words) as cluster:
        log = directory / "restarted.log"
        local = [Node(node["role"], node["argv"], log, pid=node["pid"]) for node in cluster["nodes"]]
        try:
            yield cluster["url"], cluster["token"], local
        finally:
            # `up` does not know those that were restarted.
            nodes.stop([node for node in local if node.role in ("worker", "coordinator")])


def blocks(table: Any) -> list[Block]:
    """Reads that cover the table in whole tiles."""
    shape, tile = table.shape, table.tile_shape
    width = tile[1] * max(1, min(shape[1], _ENTRIES_A_READ // tile[0]) // tile[1])
    height = tile[0] * max(1, _ENTRIES_A_READ // (width * tile[0]))
    return [
        (slice(top, min(top + height, shape[0])), slice(left, min(left + width, shape[1])))
        for top in range(0, shape[0], height)
        for left in range(0, shape[1], width)
    ]


def _start_checker(population: Population) -> None:
    # OpenBLAS's threads wait for each other by spinning: at low priority on a busy machine, for minutes.
    threadpool_limits(1)
    cohorts.founder_tables(population)
    os.nice(10)


@cache
def _client(url: str, token: str) -> Any:
    return kinmul.connect(url, token=token)


@lru_cache(maxsize=1)
def _table(url: str, token: str, job_id: str) -> Any:
    return _client(url, token).job(job_id).result(timeout=_READ_S)


def _check(url: str, token: str, job_id: str, a: Cohort, b: Cohort, block: Block) -> int:
    return cohorts.wrong_entries(_table(url, token, job_id)[block], a, b, *block)
