"""Many clients read large tables at once: their throughput together, and whether every one succeeds.

Each reader is a process, and a user, of its own. It starts at its own place in a table and reads on for
`--seconds`. The client checks every tile against its hash, and the entries are compared with their true
values.

On several machines, give all the same options but for `--shard`. They meet at the jobs, which have keys, and
start together when those are done. Then `--merge` their outputs.
"""

import argparse
import itertools
import json
import multiprocessing
import secrets
import statistics
import sys
import time
import zlib
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from threadpoolctl import threadpool_limits

import kinmul
from benchmarks import cohorts, options
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import Kinmul, open_kinmul
from kinmul.analyses.storage import expand_tile

WAIT_S = 1800


def sides(asked: argparse.Namespace) -> list[Cohort]:
    population, seed = Population(asked.markers, asked.values), zlib.crc32(asked.cohorts.encode())
    return [Cohort(population, asked.samples, (seed, side)) for side in (0, 1)]


def stored(service: Kinmul, asked: argparse.Namespace) -> list[str]:
    """The cohorts' IDs. The first shard uploads them, unless an earlier run has."""
    found = []
    for side, cohort in enumerate(sides(asked)):
        name, deadline = f"{asked.cohorts}-{side}", time.monotonic() + WAIT_S
        while len(found) == side and time.monotonic() < deadline:
            try:
                found.append(service.administrator.cohort(name).id)
            except kinmul.Refused:
                if asked.shard[0]:
                    time.sleep(1)
                else:
                    service.administrator.upload(cohort, name=name, shared=True)
    return found


def read(url: str, token: str, ids: list[str], asked: argparse.Namespace, number: int) -> dict[str, Any]:
    """One reader's account. `tiles` has the Unix time and the size of each tile that it read."""
    administrator, (a, b) = kinmul.connect(url, token=token), sides(asked)
    name = f"{asked.name}-{number}"
    client = administrator if asked.one_user else kinmul.connect(url, token=administrator.add_user(name))
    if number % 2:  # there are two tables, A·Bᵀ and B·Aᵀ
        ids, a, b = ids[::-1], b, a
    account: dict[str, Any] = {"reader": number, "tiles": [], "wrong": 0, "error": None}
    time.sleep(max(0, asked.start_at - time.time()))
    jobs = [
        administrator.submit(*order, key=f"{asked.name}-{order[0]}", reuse=False)
        for order in (ids, ids[::-1])
    ]
    if not asked.one_user:
        jobs[0].share_with(name)
    for job in jobs:
        job.wait(WAIT_S, archived=asked.archived)
    account["began"], account["unarchived"] = (
        time.time(),
        jobs[0].info.tiles.total - jobs[0].info.tiles.archived,
    )
    try:
        table = client.job(jobs[0].id).result()
        numbers = sorted(table.manifest.chunks)
        first = len(numbers) * number // asked.readers
        while True:
            for size, wrong in table.each_tile(
                numbers[first:] + numbers[:first], partial(_check, table, a, b, asked.compare_every)
            ):
                account["tiles"].append((time.time(), size))
                account["wrong"] += wrong
                if time.time() > account["began"] + asked.seconds:
                    return account
    except kinmul.KinmulError as error:
        account["error"] = repr(error)
    return account


def _check(table: Any, a: Cohort, b: Cohort, every: int, number: int, data: bytes) -> tuple[int, int]:
    """A tile's size, and how many of its entries are wrong."""
    if zlib.crc32(data[-64:]) % every:
        return len(data), 0
    shape, place = table.manifest.chunk_shape, divmod(number, table.manifest.grid[1])
    rows, columns = (slice(at * side, (at + 1) * side) for at, side in zip(place, shape, strict=True))
    entries = expand_tile(data, shape)[: a.samples - rows.start, : b.samples - columns.start]
    return len(data), cohorts.wrong_entries(entries, a, b, rows, columns)


def summary(accounts: list[dict[str, Any]], seconds: float) -> dict[str, Any]:
    """Throughput counts what arrived within `seconds` of the first reader's start."""
    began = min(each["began"] for each in accounts)

    def megabytes(account: dict[str, Any], within_s: float) -> float:
        return sum(size for at, size in account["tiles"] if at <= began + within_s) / 1e6

    rates = sorted(megabytes(each, seconds) / seconds for each in accounts)
    times = ([each["began"], *(at for at, _ in each["tiles"])] for each in accounts)
    return {
        "readers": len(accounts),
        "failed": sum(each["error"] is not None for each in accounts),
        "wrong_entries": sum(each["wrong"] for each in accounts),
        "mb_s": round(sum(rates)),
        "mb_s_in_first_third": round(sum(megabytes(each, seconds / 3) for each in accounts) / (seconds / 3)),
        "least_median_most_mb_s": [
            round(rate, 1) for rate in (rates[0], statistics.median(rates), rates[-1])
        ],
        "longest_wait_s": round(
            max((b - a for each in times for a, b in itertools.pairwise(each)), default=0), 1
        ),
        "start_spread_s": round(max(each["began"] for each in accounts) - began, 1),
        "unarchived_tiles_at_start": max(each["unarchived"] for each in accounts),
        "errors": sorted({each["error"] for each in accounts if each["error"]})[:3],
    }


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.readers", description=__doc__)
    add = parser.add_argument
    add("--readers", type=int, default=110, help="over all shards")
    add("--shard", type=options.part, default=(0, 1), metavar="I/N")
    add("--name", default=secrets.token_hex(4), help="new for each run, and the same in all its shards")
    add("--cohorts", default="readers", help="the name of the cohorts, which later runs use again")
    add("--samples", type=int, default=60_000, help="of each cohort")
    add("--archived", action="store_true", help="start only when the tables are in the store")
    add("--start-at", type=float, default=0, help="the Unix time at which to submit the jobs")
    add("--seconds", type=float, default=30)
    add("--one-user", action="store_true", help="all read as the administrator")
    add("--compare-every", type=int, default=1, metavar="N", help="compare the entries of one tile in N")
    add("--out", type=Path)
    add("--merge", type=Path, nargs="+", help="only sum up these outputs")
    options.add_cluster(parser, workers=8)
    options.add_data(parser)
    parser.set_defaults(checkers=1)
    return parser.parse_args(argv)


def main(argv: Sequence[str] | None = None) -> int:
    asked = arguments(argv)
    if asked.merge:
        accounts = [account for path in asked.merge for account in json.loads(path.read_text())]
    else:
        own = range(asked.shard[0], asked.readers, asked.shard[1])
        with open_kinmul(asked) as service:
            reader = partial(read, service.url, service.token, stored(service, asked), asked)
            threadpool_limits(1)
            cohorts.founder_tables(sides(asked)[0].population)  # once, for all the forked readers
            with ProcessPoolExecutor(max(1, len(own)), multiprocessing.get_context("fork")) as processes:
                accounts = list(processes.map(reader, own))
    if asked.out:
        asked.out.write_text(json.dumps(accounts))
    if accounts:
        print(json.dumps(summary(accounts, asked.seconds)))
    return int(any(each["error"] or each["wrong"] for each in accounts))


if __name__ == "__main__":
    sys.exit(main())
