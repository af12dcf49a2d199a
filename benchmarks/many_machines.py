"""The users' sizes on a running cluster, until their answers are read: a line of JSON for each run.

Cohorts are stored under names and found again, so that one can upload with few workers and measure with many.
A random block of each dense table, and all of some rows of each sparse answer, are compared with the truth.
With --save, the clock runs until the whole of a dense table is on this disk, and all of it is tested.
"""

import argparse
import contextlib
import itertools
import json
import random
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import kinmul
from benchmarks import cohorts
from benchmarks.cohorts import Cohort, Population

BLOCK, COMPARED_ROWS = 64, 300
SHARE_ABOVE = 3e-6  # of the entries, in a sparse answer
Reader = Callable[[Any], bool]  # whether the answer is right


def say(**row: Any) -> None:
    print(
        json.dumps({name: round(x, 3) if isinstance(x, float) else x for name, x in row.items()}), flush=True
    )


class Laps(dict[str, float]):
    """The seconds that each step took."""

    def __init__(self) -> None:
        self.began = self._last = time.perf_counter()

    def end(self, step: str) -> None:
        self[step], self._last = (now := time.perf_counter()) - self._last, now


def discard(thing: Any) -> None:
    """Deletes a job or a cohort, if it is still there."""
    with contextlib.suppress(kinmul.KinmulError):
        thing.delete()


def stored(client: Any, cohort: Cohort) -> Any:
    name = "-".join(map(str, ("benchmark", *cohort.shape, *cohort.seed)))
    try:
        return client.cohort(name)
    except kinmul.Refused:
        began = time.perf_counter()
        uploaded = client.upload(cohort, name=name)
        seconds = time.perf_counter() - began
        say(upload=name, seconds=seconds, packed_mb_s=cohort.samples * cohort.shape[1] / 4e6 / seconds)
        return uploaded


def dense(client: Any, a: Cohort, b: Cohort) -> tuple[Callable[..., Any], Reader]:
    def read(table: Any) -> bool:
        rows, columns = (slice(at := random.randrange(max(1, n - BLOCK)), at + BLOCK) for n in table.shape)
        return not cohorts.wrong_entries(table[rows, columns], a, b, rows, columns)

    return client.submit, read


def sparse(client: Any, a: Cohort, b: Cohort) -> tuple[Callable[..., Any], Reader]:
    rows = np.sort(random.sample(range(a.samples), min(a.samples, COMPARED_ROWS)))
    terms = zip(cohorts.founder_tables(a.population), a.ancestry[:, rows], b.ancestry, strict=True)
    truth = sum(table[down].take(across, axis=1) for table, down, across in terms)
    threshold = float(np.quantile(truth, 1 - SHARE_ABOVE))
    down, across = np.nonzero(truth > threshold)
    expected = sorted(zip(rows[down].tolist(), across.tolist(), truth[down, across].tolist(), strict=True))

    def read(table: Any) -> bool:
        found = table.read()
        return sorted(found[np.isin(found["row"], rows)].tolist()) == expected

    return lambda *sides, **options: client.above(*sides, threshold=threshold, **options), read


def kinship(client: Any, a: Cohort, _: Cohort) -> tuple[Callable[..., Any], Reader]:
    """People are this closely related if two of their three chromosomes are from the same founders."""
    expected: set[tuple[int, int]] = set()
    for one, other in itertools.combinations(a.ancestry, 2):
        families = defaultdict(list)
        for person, founders in enumerate((one * cohorts.FOUNDERS + other).tolist()):
            families[founders].append(person)
        expected.update(pair for each in families.values() for pair in itertools.combinations(each, 2))

    def read(pairs: Any) -> bool:
        found = pairs.read()
        return set(zip(found["row"].tolist(), found["column"].tolist(), strict=True)) == expected

    return lambda side, _, **options: client.kinship(side, min=0.25, **options), read


def phases(job: Any) -> dict[str, list[float]]:
    """For each kind of task and its ending: how many, the first one's start, and the median and last end."""
    spans = defaultdict(list)
    for each in job.timeline():
        spans[f"{each.kind} {each.outcome}"].append((each.start_s, each.end_s))
    return {
        name: [len(rows), min(rows)[0], *np.quantile([end for _, end in rows], [0.5, 1]).round(2).tolist()]
        for name, rows in sorted(spans.items())
    }


def measure(client: Any, case: str, asked: argparse.Namespace) -> bool:
    kind, _, sizes = case.partition(":")
    population = Population(asked.markers)
    made = [Cohort(population, int(n), (asked.seed, side)) for side, n in enumerate(sizes.split("x"))]
    a, b = made[0], made[-1]
    sides, right = (stored(client, a), stored(client, b)), True
    submit, read = {"dense": dense, "sparse": sparse, "kinship": kinship}[kind](client, a, b)
    for run in range(asked.runs):
        for scheme in asked.schemes.split(","):
            time.sleep(asked.pause)
            began, unix_time = time.perf_counter(), time.time()
            job = submit(*sides, reuse=False, **({} if scheme == "polynomial" else {"scheme": scheme}))
            accepted = time.perf_counter()
            job.wait(asked.timeout)
            done = time.perf_counter()
            if is_saved := kind == "dense" and asked.save:
                job.result().save(asked.save)
            else:
                right &= read(job.result())
            times = {"accepted": accepted - began, "done": done - began, "read": time.perf_counter() - began}
            if is_saved:
                right &= not cohorts.wrong_rows(cohorts.weigh(np.load(asked.save, "r")), a, b)
            if asked.archived:
                job.wait(asked.timeout, archived=True)
                times["archived"] = time.perf_counter() - began
            report = job.report()
            plan = "{p}x{q}/{workers} x{teams} {grain}".format(**report["plan"])
            cpu_s = {name: round(s, 1) for name, s in report["cpu_s"].items()}
            detail = {"tasks": phases(job)} if asked.tasks else {}
            say(
                case=case,
                run=run,
                began=unix_time,
                scheme=scheme,
                right=right,
                **times,
                plan=plan,
                cpu_s=cpu_s,
                **detail,
            )
            job.delete()
    return right


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.many_machines", description=__doc__)
    parser.add_argument(
        "cases", nargs="+", help="such as dense:2000x2000, sparse:200000x200000 or kinship:50000"
    )
    parser.add_argument("--runs", type=int, default=3, help="the first is cold. With 0 it only uploads")
    parser.add_argument(
        "--schemes", default="polynomial", help="of dense tables, in turn: polynomial,uncoded"
    )
    parser.add_argument("--pause", type=float, default=0, help="seconds before each run")
    parser.add_argument("--save", type=Path, help="a .npy file, to which each dense table is written whole")
    parser.add_argument("--markers", type=int, default=60_000)
    parser.add_argument("--seed", type=int, default=1, help="of the cohorts")
    parser.add_argument("--timeout", type=float, default=300)
    parser.add_argument("--archived", action="store_true", help="also wait for that, before deleting a table")
    parser.add_argument("--tasks", action="store_true", help="also say when each kind of task ran")
    asked, client = parser.parse_args(), kinmul.connect()
    return sum(not measure(client, case, asked) for case in asked.cases)


if __name__ == "__main__":
    raise SystemExit(main())
