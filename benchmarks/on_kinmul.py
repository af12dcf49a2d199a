"""kinmul as a service to measure, through its public interface alone, so older versions can be driven too."""

import argparse
import contextlib
import json
import math
import multiprocessing
import os
import random
import statistics
import sys
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from datetime import datetime
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import Any

from threadpoolctl import threadpool_limits

import kinmul
from benchmarks import cohorts, nodes
from benchmarks.cohorts import Cohort, Population
from benchmarks.nodes import Node
from benchmarks.service import Answer, Uploaded, folder

_START_S = 600
_READ_S = 600
_ENTRIES_A_READ = 1 << 25

Block = tuple[slice, slice]


class Kinmul:
    def __init__(self, url: str, token: str, local: Sequence[Node], checkers: Executor) -> None:
        self.nodes = local
        self.token, self.administrator = token, _client(url, token)
        self.url, self._checkers = url, checkers
        self._tokens: dict[str, str] = {}

    def enrol(self, user: str) -> None:
        self._tokens[user] = self.administrator.add_user(user)

    def upload(self, user: str, cohort: Cohort, name: str | None = None) -> Uploaded:
        return Uploaded(cohort, _client(self.url, self._tokens[user]).upload(cohort, name=name, shared=True))

    def multiply(
        self, user: str, a: Uploaded, b: Uploaded, timeout_s: float, options: Mapping[str, Any]
    ) -> Answer:
        token = self._tokens[user]
        job = _client(self.url, token).submit(a.handle, b.handle, **options)
        try:
            table = job.result(timeout=timeout_s)
        except TimeoutError:
            job.cancel()
            raise
        return Answer(a.cohort, b.cohort, (job, table, token))

    def describe(self, answer: Answer) -> dict[str, Any]:
        report = answer.handle[0].report()
        plan = "{scheme} {p}x{q}/{workers} x{teams} {grain} {primes}".format(**report["plan"])
        facts = {"plan": plan, "reused": bool(report["reused"]), "cpu_s": report.get("cpu_s") or {}}
        if report.get("started_at"):
            times = (str(report[f"{each}_at"]) for each in ("accepted", "started", "ended"))
            accepted, started, ended = (datetime.fromisoformat(each).timestamp() for each in times)
            facts |= {"queued_s": round(started - accepted, 3), "running_s": round(ended - started, 3)}
        return facts | {"workers": report["workers"], "forecast_s": report.get("forecast_s")}

    def typical_worker(self) -> dict[str, float]:
        """What the planner goes by, so that a recorded job can be forecast again."""
        workers = self.administrator.workers()
        return {
            name: statistics.median(getattr(each, name) for each in workers) for name in ("cores", "rate")
        }

    def wrong_entries(self, answer: Answer, most: float = math.inf) -> int:
        job, table, token = answer.handle
        if tuple(table.shape) != (answer.a.samples, answer.b.samples):
            return answer.a.samples * answer.b.samples
        wanted, share = blocks(table), most / math.prod(table.shape)
        wanted = random.sample(wanted, math.ceil(share * len(wanted))) if share < 1 else wanted
        return self.wrong_in(token, job.id, answer.a, answer.b, wanted)

    def wrong_in(self, token: str, job_id: str, a: Cohort, b: Cohort, wanted: Sequence[Block]) -> int:
        """Reads and compares in other processes, of low priority, so that no job's clock waits for it."""
        return sum(self._checkers.map(partial(_check, self.url, token, job_id, a, b), wanted))

    def discard(self, thing: Answer | Uploaded) -> None:
        (thing.handle[0] if isinstance(thing, Answer) else thing.handle).delete()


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
    argv = [str(Path(sys.executable).with_name("kinmul")), "up", "--dir", str(directory)]
    argv += ["--workers", str(options.workers), "--coordinators", str(options.coordinators)]
    argv += ["--worker-nodes", str(max(1, min(options.workers, 40)))]  # a node is what a spell impairs
    argv += ["--replicated"] * options.replicated
    argv += [word for setting in options.set for word in ("--set", setting)]
    log, listing = directory / "up.log", directory / "cluster.json"
    up, local = Node("up", argv, log), []
    try:
        deadline = time.monotonic() + _START_S
        while not listing.exists():
            if not up.alive or time.monotonic() > deadline:
                raise RuntimeError(f"kinmul up did not come up:\n{log.read_text()[-2000:]}")
            time.sleep(0.1)
        cluster = json.loads(listing.read_text())
        for node in cluster["nodes"]:
            local.append(Node(node["role"], node["argv"], directory / "restarted.log", pid=node["pid"]))
        yield cluster["url"], cluster["token"], local
    finally:
        # `up` does not know those that were restarted.
        nodes.stop([node for node in local if node.role in ("worker", "coordinator")])
        nodes.stop([up])


def blocks(table: Any) -> list[Block]:
    """Reads that cover the table in whole tiles."""
    shape, tile = table.shape, getattr(table, "tile_shape", None) or table.chunk_shape  # as 3f03ce4 calls it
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
