"""Times small uploads while large tables are computed, archived and deleted, one after another."""

import argparse
import contextlib
import itertools
import os
import random
import secrets
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import kinmul
from benchmarks import nodes, options
from benchmarks.cohorts import Cohort, Population, founders, wrong_entries
from benchmarks.on_kinmul import open_kinmul
from benchmarks.results import percentile

BLOCK = 100


def keep_busy(
    client: kinmul.Client, pair: list[Cohort], kept: int, started: threading.Event, end: threading.Event
) -> list[float]:
    """Returns each job's seconds until it was archived. Only the newest `kept` tables stay."""
    try:
        stored, jobs, seconds = [client.upload(each) for each in pair], deque[kinmul.Job](), []
    finally:
        started.set()
    while not end.is_set():
        began = time.monotonic()
        jobs.append(client.submit(*stored, reuse=False))
        table = jobs[-1].result()
        # Waiting through the client would hurry the archive, which would then not yield to uploads.
        while (tiles := jobs[-1].report()["tiles"])["archived"] < tiles["total"]:
            time.sleep(0.1)
        seconds.append(time.monotonic() - began)
        block = [slice(top, top + BLOCK) for top in (random.randrange(side - BLOCK) for side in table.shape)]
        if wrong_entries(table[*block], *pair, *block):
            raise SystemExit(f"job {jobs[-1].id} has wrong entries")
        if len(jobs) > kept:
            jobs.popleft().delete()
    return seconds


def confine(some: list[nodes.Node], cores: int) -> None:
    for thread in (thread for process in nodes.processes(some) for thread in process.threads()):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, sorted(os.sched_getaffinity(0))[:cores])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.busy_store", description=__doc__)
    options.add_cluster(parser, workers=8)
    options.add_data(parser)
    add = parser.add_argument
    add("--large", type=int, default=40_000, help="samples on each side of a large table")
    add("--small", type=int, default=2_000, help="samples of an upload, at 60,000 markers")
    add("--keep-tables", type=int, default=3, help="with enough of them nothing is compacted")
    add("--seconds", type=float, default=120)
    add("--every", type=float, default=4, help="seconds from one upload's end to the next")
    add("--store-cores", type=int, help="confines a local store to so many, which makes it the bottleneck")
    asked = parser.parse_args()
    population, seeds = Population(asked.markers, asked.values), itertools.count(secrets.randbits(30))
    founders(Population(60_000))
    started, end, uploads = threading.Event(), threading.Event(), []
    with open_kinmul(asked) as service, ThreadPoolExecutor(1) as thread:
        if asked.store_cores:
            confine([node for node in service.nodes if node.role == "store"], asked.store_cores)
        client, pair = service.administrator, [Cohort(population, asked.large, (next(seeds),)) for _ in "ab"]
        busy = thread.submit(keep_busy, client, pair, asked.keep_tables, started, end)
        try:
            started.wait()
            until = time.monotonic() + asked.seconds
            while time.monotonic() < until and not busy.done():
                time.sleep(asked.every * random.uniform(0.5, 1.5))
                began = time.monotonic()
                client.upload(Cohort(Population(60_000), asked.small, (next(seeds),)))
                uploads.append(time.monotonic() - began)
        finally:
            end.set()
        for name, seconds in ("uploads", uploads), ("tables until archived", busy.result()):
            figures = ", ".join(f"{percentile(seconds, share):.2f}" for share in (0.5, 0.9, 1))
            print(f"{len(seconds)} {name}; median, p90, worst: {figures} s")


if __name__ == "__main__":
    main()
