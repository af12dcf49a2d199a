"""One of a job's own workers is paused or slowed tenfold at a random moment: the code against both baselines.

On this machine, run it without a step. On separate machines, whose clocks must agree:

    draw     on the client: uploads and times healthy jobs, and prints the strikes
    strike   on each worker's machine, with those strikes, a start time, its worker's name and its node's PID
    time     on the client, with the same strikes and start time
"""

import argparse
import itertools
import json
import random
import statistics
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks import nodes, options
from benchmarks.cohorts import Cohort, Population
from benchmarks.nodes import Node
from benchmarks.on_kinmul import Kinmul, blocks, open_kinmul
from benchmarks.spells import Spell

SLOWDOWN = 10


class Trial(NamedTuple):
    samples: int
    system: str
    fault: str  # paused, slowed, or "N-pq": as many of one group paused as the code has spares
    at: float


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.stragglers", description=__doc__)
    add = parser.add_argument
    add("step", nargs="?", choices=["draw", "strike", "time"])
    add("--samples", type=int, nargs="+", default=[2_000, 15_000])
    add("--systems", nargs="+", default=["kinmul", "uncoded", "scheme=replicated"])
    add("--faults", nargs="+", default=["paused", "slowed"], choices=["paused", "slowed", "N-pq"])
    add("--trials", type=int, default=10, help="of each size, system and fault")
    add("--healthy", type=int, default=10, help="runs of each size and system")
    add(
        "--period", type=float, default=4, help="seconds from one trial to the next; a fault lasts 40%% of it"
    )
    add("--seed", type=int, default=1)
    add("--strikes", help="as `draw` printed them")
    add("--start-at", type=float, default=0, help="Unix time")
    add("--name")
    add("--pid", type=int)
    add("--out", type=Path, help="a line of JSON is appended for each run")
    options.add_cluster(parser, workers=24)
    options.add_data(parser)
    return parser.parse_args(argv)


def trials(asked: argparse.Namespace) -> Iterator[Trial]:
    """The systems take turns, so that a drifting pool treats them alike."""
    cases = itertools.product(range(asked.trials), asked.faults, asked.samples, asked.systems)
    for number, (_, fault, samples, system) in enumerate(cases):
        yield Trial(samples, system, fault, asked.start_at + number * asked.period)


class Jobs:
    """Each size has one pair of cohorts.

    A system's first table is compared in full, and the rest with that.
    """

    def __init__(self, service: Kinmul, asked: argparse.Namespace) -> None:
        self._service, self._asked, self._digests = service, asked, {}
        self.wrong = 0
        population = Population(asked.markers, asked.values)
        self._made = {
            n: [Cohort(population, n, (asked.seed, n, side)) for side in (0, 1)] for n in asked.samples
        }
        self._stored = {n: [self._store(cohort) for cohort in pair] for n, pair in self._made.items()}

    def _store(self, cohort: Cohort) -> Any:
        client, name = self._service.administrator, "stragglers-" + "-".join(map(str, cohort.seed))
        return client.cohort(name) if self._asked.step == "time" else client.upload(cohort, name=name)

    def run(self, samples: int, system: str, **facts: Any) -> dict[str, Any]:
        service, began = self._service, time.monotonic()
        job = service.administrator.submit(*self._stored[samples], reuse=False, **options.for_submit(system))
        job.wait(300)
        seconds, report, table = time.monotonic() - began, job.report(), job.result()
        if self._digests.get((samples, system)) != table.manifest.chunks:
            self.wrong += service.wrong_in(service.token, job.id, *self._made[samples], blocks(table))
            self._digests[samples, system] = table.manifest.chunks
        job.wait(300, archived=True)  # or this job's archiving would slow whichever system runs next
        row = {"samples": samples, "system": system, "seconds": round(seconds, 4), **facts}
        row |= {
            "cpu_s": round(sum(report["cpu_s"].values()), 2),
            "tiles": report["tiles"],
            "wrong": self.wrong,
        }
        row |= {"workers": report["workers"], "plan": report["plan"]}
        if self._asked.out:
            with self._asked.out.open("a") as out:
                print(
                    json.dumps(
                        row | {"timeline": [list(each.model_dump().values()) for each in job.timeline()]}
                    ),
                    file=out,
                )
        job.delete()
        return row


def healthy_runs(jobs: Jobs, asked: argparse.Namespace) -> list[dict[str, Any]]:
    cases = list(itertools.product(asked.samples, asked.systems))
    for case in cases * 2:
        jobs.run(*case, fault="warming")
    return [(time.sleep(0.3), jobs.run(*case, fault="healthy"))[1] for case in cases * asked.healthy]


def draw_strikes(healthy: list[dict[str, Any]], asked: argparse.Namespace) -> str:
    """For each trial, its victims and the milliseconds after submission at which they are struck."""
    draw, strikes = random.Random(asked.seed), []
    for trial in trials(asked):
        runs = [row for row in healthy if (row["samples"], row["system"]) == trial[:2]]
        plan = runs[-1]["plan"]
        first = plan["workers"] * draw.randrange(plan["teams"])  # the report lists workers group by group
        group = runs[-1]["workers"][first : first + plan["workers"]]
        victims = draw.sample(group, plan["workers"] - plan["p"] * plan["q"] if trial.fault == "N-pq" else 1)
        moment_s = draw.uniform(0, statistics.median(row["seconds"] for row in runs))
        strikes.append(f"{'+'.join(victims)}@{round(1000 * moment_s)}")
    return ",".join(strikes)


def spells_of(names: Sequence[str], asked: argparse.Namespace) -> list[Spell]:
    found = []
    for trial, strike in zip(trials(asked), asked.strikes.split(","), strict=True):
        victims, _, moment_ms = strike.partition("@")
        span = trial.at + int(moment_ms) / 1000, trial.at + 0.4 * asked.period + int(moment_ms) / 1000
        kind = "slowed" if trial.fault == "slowed" else "paused"
        found += [
            Spell(names.index(name), kind, *span, SLOWDOWN) for name in victims.split("+") if name in names
        ]
    return found


def struck_runs(jobs: Jobs, asked: argparse.Namespace) -> list[dict[str, Any]]:
    rows = []
    for trial, strike in zip(trials(asked), asked.strikes.split(","), strict=True):
        time.sleep(max(0, trial.at - time.time()))
        late_s = time.time() - trial.at
        row = jobs.run(trial.samples, trial.system, fault=trial.fault, strike=strike, late_s=round(late_s, 3))
        # A trial counts only if it began on time, and its victims were still among the job's workers.
        if late_s < 0.02 and set(strike.partition("@")[0].split("+")) <= set(row["workers"]):
            rows.append(row)
    return rows


def summarise(rows: list[dict[str, Any]]) -> None:
    groups = defaultdict(list)
    for row in rows:
        groups[row["samples"], row["system"], row["fault"]].append(row)
    for case, runs in sorted(groups.items()):
        seconds, cpu_s = [row["seconds"] for row in runs], statistics.median(row["cpu_s"] for row in runs)
        print(
            *case,
            f"n={len(runs)} median {statistics.median(seconds):.3f} worst {max(seconds):.3f} cpu {cpu_s:.1f}",
        )


def main(argv: Sequence[str] | None = None) -> int:
    asked = arguments(argv)
    if asked.step == "strike":
        mine = spells_of([asked.name], asked)
        with nodes.impairing({0: [Node("worker", [], Path(), pid=asked.pid)]}, mine):
            threading.Event().wait(max([spell.end + 1 - time.time() for spell in mine], default=0))
        return 0
    with open_kinmul(asked) as service:
        jobs, rows = Jobs(service, asked), []
        if asked.step != "time":
            rows = healthy_runs(jobs, asked)
            asked.strikes = draw_strikes(rows, asked)
            print(asked.strikes)
        if asked.step == "time":
            for case in itertools.product(asked.samples, asked.systems):
                jobs.run(*case, fault="warming")
            rows = struck_runs(jobs, asked)
        elif asked.step is None:
            local = [node for node in service.nodes if node.role == "worker"]
            asked.start_at, names = time.time() + 2, [f"worker-{index:03d}" for index in range(len(local))]
            with nodes.impairing(
                {index: [node] for index, node in enumerate(local)}, spells_of(names, asked)
            ):
                rows += struck_runs(jobs, asked)
        summarise(rows)
        return int(jobs.wrong > 0)


if __name__ == "__main__":
    sys.exit(main())
