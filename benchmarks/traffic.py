"""Plays the same uneven traffic in several phases, and prints the seconds that its users waited.

A job's clock runs from the first byte of any upload until its whole answer is on this disk. A phase is a
label, such as healthy or impaired, and may name a system, as in impaired:uncoded. Some labels have a meaning:
`burst` has tenfold traffic for a while, and in `cold` every job uploads both of its cohorts. On a local
cluster, `impaired` strikes 5% of the workers' machines, and `lost` kills one of them in the phase's middle.
"""

import argparse
import contextlib
import itertools
import os
import sys
import tempfile
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from benchmarks import compare, nodes, options, results, spells, workload
from benchmarks.on_kinmul import Kinmul, open_kinmul
from benchmarks.replay import Replay
from benchmarks.service import say

_RECORDED = ("seed", "jobs", "seconds", "per_class", "users", "burst", "scale", "markers", "values", "read")


@dataclass(frozen=True)
class Phase:
    number: int
    label: str
    system: str
    start_s: float  # after the first one's start
    requests: list[workload.JobRequest]

    @property
    def name(self) -> str:
        return f"{self.number}-{self.label}-{self.system}"


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.traffic", description=__doc__)
    parser.add_argument("phases", nargs="*", default=["healthy", "impaired", "healthy"])
    parser.add_argument("--out", type=Path, help="a folder for each phase's results and each job's record")
    parser.add_argument("--describe", action="store_true", help="print what the traffic amounts to, and stop")
    options.add_cluster(parser, workers=8)
    options.add_data(parser)
    parser.set_defaults(url=os.environ.get("KINMUL_URL"), checkers=1)
    add = parser.add_argument_group("traffic").add_argument
    add("--seed", type=int, default=1, help="decides the traffic's shape and the faults")
    add("--jobs", type=int, default=70, help="in each phase")
    add("--seconds", type=float, default=30, help="over which they arrive")
    add("--gap", type=float, default=10, help="seconds after each phase, for its last jobs")
    add("--users", type=int, default=workload.USERS)
    add("--per-class", type=int, default=0, help="add jobs until every size class has this many")
    add("--scale", type=float, default=0.03, help="multiplies every cohort's samples")
    add("--burst", type=options.span, default=(5, 15), metavar="FROM:TO", help="seconds of a burst phase")
    add("--read", choices=("whole", "block"), default="whole", help="of a table. Up to 0.2.0 it was a block")
    add("--folder", type=Path, default=Path(tempfile.gettempdir()), help="holds each answer until its test")
    add("--most-dense", type=float, default=4e9, help="unscaled entries; larger jobs get sparse answers")
    add("--timeout", type=float, default=120, help="after which a job counts as lost")
    add("--clients", type=int, default=32, help="processes, each of which has one job at a time")
    add("--archived", action="store_true", help="also time each table until it is in the store")
    add("--slow", type=float, default=1.5, help="times its forecast, from which a job's timeline is kept")
    add = parser.add_argument_group("a cluster elsewhere, with faults from benchmarks.impair").add_argument
    add("--stock", metavar="NAME", help="keep the stocked cohorts under this name, for later runs")
    add("--prepare", action="store_true", help="only upload the stock")
    add("--start-at", type=float, help="Unix time at which the first phase starts")
    add("--shard", type=options.part, default=(0, 1), metavar="I/N", help="this is driver I of N, from 0")
    parsed = parser.parse_args(argv)
    if parsed.prepare and not (parsed.url and parsed.stock):
        parser.error("--prepare needs a running cluster and --stock")
    if parsed.shard[1] > 1 and not (parsed.url and parsed.stock and (parsed.start_at or parsed.prepare)):
        parser.error("give every driver the same cluster, --stock and --start-at")
    return parsed


def phases_of(asked: argparse.Namespace) -> list[Phase]:
    phases = []
    for number, word in enumerate(asked.phases):
        label, _, system = word.partition(":")
        burst = asked.burst if label == "burst" else None
        shape = workload.Traffic(asked.seed, asked.jobs, asked.seconds, asked.per_class, burst, asked.users)
        start_s, system = number * (asked.seconds + asked.gap), options.system(system or "kinmul")
        requests = workload.requests(shape)
        phases.append(Phase(number, label, system, start_s, cold(requests) if label == "cold" else requests))
    return phases


def cold(requests: Sequence[workload.JobRequest]) -> list[workload.JobRequest]:
    """Returns the same jobs, each with two cohorts of its own."""

    def new(source: workload.Source) -> workload.Source:
        return replace(source, number=next(numbers), stocked=False)

    numbers = itertools.count()
    return [replace(each, a=new(each.a), b=new(each.b)) for each in requests]


def describe(phase: Phase, asked: argparse.Namespace) -> str:
    """The figures by which to choose a scale."""
    requests, entry = phase.requests, asked.scale**2
    lines = [f"{phase.name}, from {phase.start_s:g} to {phase.start_s + asked.seconds + asked.gap:g} s"]
    for name in workload.CLASS_NAMES:
        if sizes := [each.a.samples * each.b.samples for each in requests if each.size_class == name]:
            median, most = (results.percentile(sizes, share) * entry * asked.markers for share in (0.5, 1))
            lines.append(f"{name}: {len(sizes)} jobs, median {median:.1e}, most {most:.1e} multiply-adds")
    sizes = [each.a.samples * each.b.samples for each in requests]
    dense = [size for size in sizes if size <= asked.most_dense]
    sources = {source for request in requests for source in request.pair}
    stock, new = (
        sum(s.samples for s in sources if s.stocked is stocked) * asked.scale * asked.markers / 4e9
        for stocked in (True, False)
    )
    lines += [
        f"{sum(sizes) * entry * asked.markers / asked.seconds / 1e9:.0f} G multiply-adds a second",
        f"{sum(dense) * entry * 4 / 1e9:.1f} GB of int32 tables, {len(sizes) - len(dense)} sparse answers",
        f"cohorts, packed: {stock:.2f} GB in stock, {new:.2f} GB arriving",
    ]
    return "\n  ".join(lines)


def local_faults(phases: Sequence[Phase], workers: int, start: float, asked: argparse.Namespace) -> list:
    faults = []
    for phase in phases if workers else ():
        begins, ends = start + phase.start_s, start + phase.start_s + asked.seconds + asked.gap
        if phase.label == "impaired":
            faults += spells.changing(workers, spells.SHARE, asked.seed, begins, ends)
        if phase.label == "lost":
            faults.append(spells.Spell(0, "rebooting", begins + asked.seconds / 2, ends))
    return faults


def measure(
    service: Kinmul, replay: Replay, phases: Sequence[Phase], asked: argparse.Namespace
) -> list[results.Run]:
    mine = [workload.shard(phase.requests, *asked.shard) for phase in phases]
    replay.enrol(sorted({request.user for requests in mine for request in requests}))
    worker, cores = service.typical_worker(), sum(each.cores for each in service.administrator.workers())
    start = max(asked.start_at or 0, time.time() + 1)
    if asked.start_at and start > asked.start_at:
        say(f"READY {start - asked.start_at:.0f} s AFTER --start-at, so the phases are late for their faults")
    say(f"the first phase starts in {start - time.time():.0f} s")
    workers = dict(enumerate([node] for node in service.nodes if node.role == "worker"))
    started, cpu_s = [], []
    with nodes.impairing(workers, local_faults(phases, len(workers), start, asked)):
        for phase, requests in zip(phases, mine, strict=True):
            before = nodes.cpu_by_role(service.nodes)
            started.append(replay.play(requests, start + phase.start_s, phase.name, phase.system))
            cpu_s.append(nodes.cpu_since(before, service.nodes))
        outcomes = [replay.check(each) for each in started]
    settings = {name: getattr(asked, name) for name in _RECORDED} | {"drivers": asked.shard[1]}
    return [
        results.Run(
            system=phase.system,
            label=phase.label,
            settings=settings | {"phase": phase.number},
            shards=[asked.shard[0]],
            cores=cores,
            cpu_s=used,
            exits=sum(node.exits for node in service.nodes),
            jobs=jobs,
            worker=worker,
        )
        for phase, jobs, used in zip(phases, outcomes, cpu_s, strict=True)
    ]


def main(argv: Sequence[str] | None = None) -> int:
    asked = arguments(argv)
    phases = phases_of(asked)
    if asked.describe:
        print(*(describe(phase, asked) for phase in phases), sep="\n")
        return 0
    with open_kinmul(asked) as service, contextlib.closing(Replay(service, asked)) as replay:
        stock = replay.stock([request for phase in phases for request in phase.requests])
        if asked.prepare:
            return 0
        runs = measure(service, replay, phases, asked)
        for phase, run in zip(phases, runs, strict=True) if asked.out else ():
            results.save(run, asked.out / f"{phase.name}-{asked.shard[0]}.json")
        print(compare.summary(runs), flush=True)
        for cohort in () if asked.stock else stock:
            service.administrator.cohort(cohort).delete()
    return int(any(job.verdict != results.OK for run in runs for job in run.jobs))


if __name__ == "__main__":
    sys.exit(main())
