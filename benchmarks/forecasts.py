"""The cost model's forecasts beside what jobs of many shapes and codes really take.

Given --read, it starts no cluster: it holds today's model against the measurements in that file.
"""

import argparse
import csv
import math
import secrets
import statistics
import time
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass, fields
from pathlib import Path
from typing import Any

import msgspec

from benchmarks import cohorts, nodes, options
from benchmarks.cohorts import Cohort, Population, Values
from benchmarks.on_kinmul import Kinmul, open_kinmul
from benchmarks.service import say
from kinmul.scheduling import costs, plan, planner
from kinmul.scheduling.pool import WorkerView

_SETTLE_S = 0.1
_BRIEF = ("kinmul", "uncoded", "split-both", "self")
_RACE = (
    *_BRIEF,
    "p=1,q=4",
    "basis=lagrange,prime_bits=16,p=4,q=3",
    "basis=monomial,prime_bits=8,p=4,q=3",
    "basis=monomial,prime_bits=10,p=4,q=3",
)
# Rows, columns, markers, values, and the codes to try.
CASES: tuple[tuple[int, int, int, Values, Sequence[str]], ...] = (
    (200, 300, 60_000, "alleles", _BRIEF[:2]),
    (1000, 1000, 60_000, "alleles", _BRIEF),
    (3000, 4000, 60_000, "alleles", _RACE),
    (300, 30_000, 60_000, "alleles", _BRIEF[:3]),
    (8000, 8000, 60_000, "alleles", _RACE),
    (6000, 6000, 60_000, "uniform", _RACE),
    (12_000, 12_000, 5000, "alleles", _BRIEF),
    (3000, 3000, 300_000, "alleles", _BRIEF),
    (16_000, 16_000, 60_000, "alleles", _BRIEF),
)


@dataclass(frozen=True)
class Measured:
    """A plan, the pool of like workers that ran it with warm caches, and the medians of what it took."""

    rows: int
    columns: int  # 0 for A·Aᵀ
    markers: int
    square_norm: int
    pool: int
    cores: float
    core_rate: float  # in G multiply-adds a second
    kernel: str
    scheme: plan.Scheme
    basis: plan.Basis
    p: int
    q: int
    workers: int
    primes: str
    grain: str
    stripe_bands: str
    seconds: float
    cpu_s: float  # of all nodes

    @property
    def job(self) -> tuple[int, int, int, int]:
        return self.rows, self.columns, self.markers, self.square_norm

    def forecast(self) -> costs.Forecast:
        a, b = (
            plan.Cohort(
                id=name, digest=name, samples=n, markers=self.markers, max_square_norm=self.square_norm
            )
            for name, n in (("a", self.rows), ("b", self.columns) if self.columns else ("a", self.rows))
        )
        cuts = {name: getattr(self, name).split() for name in ("primes", "grain", "stripe_bands")}
        code = {name: getattr(self, name) for name in ("scheme", "basis", "p", "q", "workers")}
        job = {"a": a, "b": b, "products": planner.products_of(plan.Request(a=a, b=b)), "reducer": {}}
        whole = msgspec.to_builtins(job) | code | cuts | {"symmetric": not self.columns}
        worker = WorkerView(
            name="",
            machine="",
            rate=self.core_rate * 1e9 * self.cores,
            memory_bytes=1 << 32,
            cores=self.cores,
            kernel=self.kernel,
            cached=frozenset("ab"),
        )
        return costs.forecast(msgspec.convert(whole, plan.Plan, strict=False), [worker] * self.pool)


def load(path: Path) -> list[Measured]:
    with path.open() as file:
        return msgspec.convert(list(csv.DictReader(file)), list[Measured], strict=False)


def save(rows: Sequence[Measured], path: Path) -> None:
    with path.open("w") as file:
        writer = csv.DictWriter(file, [each.name for each in fields(Measured)], lineterminator="\n")
        writer.writeheader()
        writer.writerows(map(asdict, rows))


def square_norm(cohort: Cohort) -> int:
    tables = zip(cohorts.founder_tables(cohort.population), cohort.ancestry, strict=True)
    return int(sum(table.diagonal()[parents] for table, parents in tables).max())


def run_once(service: Kinmul, pair: Sequence[Any], how: dict[str, Any]) -> tuple[float, float, Any]:
    before, began = nodes.cpu_by_role(service.nodes), time.perf_counter()
    job = service.administrator.submit(*pair, reuse=False, **how)
    job.wait()
    seconds = time.perf_counter() - began
    time.sleep(_SETTLE_S)
    cpu_s = sum(nodes.cpu_since(before, service.nodes).values())
    job.delete()
    return seconds, cpu_s, job.info.plan


def measure(service: Kinmul, rounds: int, scale: float) -> Iterator[Measured]:
    client = service.administrator
    pool = client.workers()
    rate = round(statistics.median(worker.rate / worker.cores for worker in pool) / 1e9)
    for rows, columns, markers, values, systems in CASES:
        population = Population(markers, values)
        a, b = (Cohort(population, math.ceil(n * scale), (secrets.randbits(64),)) for n in (rows, columns))
        pair, norm = [client.upload(a), client.upload(b)], max(square_norm(a), square_norm(b))
        for system in systems:
            alone = system == "self"
            job = (pair[:1], {}) if alone else (pair, options.for_submit(system))
            runs = [run_once(service, *job) for _ in range(1 + rounds)][1:]  # the first warms the caches
            used = runs[-1][2]
            seconds, cpu_s = (round(statistics.median(run[at] for run in runs), 3) for at in (0, 1))
            say(f"{a.samples} x {b.samples} x {markers}, {system}: {seconds} s")
            yield Measured(
                *(a.samples, 0 if alone else b.samples, markers, norm),
                *(len(pool), pool[0].cores, rate, pool[0].kernel),
                *(used.scheme, used.basis, used.p, used.q, used.workers),
                *(" ".join(map(str, each)) for each in (used.primes, used.grain, used.stripe_bands)),
                *(seconds, cpu_s),
            )
        for cohort in pair:
            cohort.delete()


def table(rows: Sequence[Measured]) -> str:
    lines = [f"{'job':<26}{'code':<34}{'seconds':>9}{'forecast':>9}{'CPU':>9}{'forecast':>9}"]
    for row in rows:
        told, job = row.forecast(), f"{row.rows} x {row.columns or 'itself'} x {row.markers}"
        code = "uncoded" if row.scheme == "uncoded" else f"{row.basis} {row.p}x{row.q}"
        figures = "".join(f"{each:9.2f}" for each in (row.seconds, told.seconds, row.cpu_s, told.cpu_s))
        lines.append(f"{job:<26}{f'{code}/{row.workers} mod {row.primes}':<34}{figures}")
    return "\n".join(lines)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.forecasts", description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="multiplies every cohort's samples")
    parser.add_argument("--read", type=Path, help="CSV file of an earlier run")
    parser.add_argument("--out", type=Path, help="CSV file for the measurements")
    options.add_cluster(parser, workers=16)
    parser.set_defaults(markers=cohorts.CHROMOSOMES, values="alleles", checkers=1)  # no table is read
    asked = parser.parse_args(argv)
    if asked.url:
        parser.error("the CPU of a cluster elsewhere cannot be measured from here")
    if asked.read:
        rows = load(asked.read)
    else:
        asked.set.insert(0, f"worker.cache_bytes={1 << 30}")
        with open_kinmul(asked) as service:
            rows = list(measure(service, asked.rounds, asked.scale))
    if asked.out:
        save(rows, asked.out)
    print(table(rows))


if __name__ == "__main__":
    main()
