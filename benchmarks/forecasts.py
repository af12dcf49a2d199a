"""The cost model's forecasts beside the times that recorded jobs took on the reference pool.

It takes the outputs of `real_sizes` and `traffic`. Each job's plan is rebuilt from its description, and is
priced by the model as it is now. A job in traffic is taken to be cold. It needs no cluster.
"""

import argparse
import json
import re
import statistics
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from benchmarks import results
from benchmarks.real_sizes import CASES
from benchmarks.workload import MARKERS
from kinmul.config import GIB
from kinmul.planning import costs, planner
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.pool import WorkerView

LINK_BYTES_S = 120e6
# For records that do not describe their workers. The rate is what their CPU seconds suggest.
OLD_WORKER = {"cores": 1, "rate": 1e12}
_GRID_PLAN = re.compile(r"polynomial (\d+)x(\d+)/(\d+) x(\d+) \[(\d+), (\d+)\]")


@dataclass(frozen=True)
class Job:
    kind: str
    forecast_s: float
    took_s: float


def forecast(
    description: str, rows: int, columns: int | None, worker: Mapping[str, float]
) -> costs.Forecast | None:
    """None unless the plan has a default code. Without `columns`, the cohort is multiplied with itself."""
    if not (found := _GRID_PLAN.match(description)):
        return None
    p, q, workers, groups, height, width = map(int, found.groups())
    view = WorkerView(name="", machine="", memory_bytes=2 * GIB, link_bytes_s=LINK_BYTES_S, **worker)
    pool = [view] * workers * groups
    a, b = (
        CohortFacts(
            id=name, digest=name, samples=samples, markers=MARKERS, max_square_norm=MARKERS, missing=0
        )
        for name, samples in (("a", rows), ("b", columns or rows))
    )
    plan = planner.plan(Request(a=a, b=b if columns else a), pool)
    code = {"p": p, "q": q, "workers": workers, "groups": groups}
    plan = replace(plan, **code, block_shape=(height, width), stripe_bands=(p, q))
    return costs.forecast(plan, pool)


def jobs_in(path: Path) -> Iterator[Job]:
    if path.suffix == ".jsonl":
        for row in map(json.loads, path.read_text().splitlines()):
            if cost := forecast(row["plan"], *CASES[row["case"]], row.get("worker", OLD_WORKER)):
                caches, seconds = ("warm", cost.seconds) if row["run"] else ("cold", cost.cold_seconds)
                yield Job(f"{row['case']}, {caches}", seconds, row["done_s"])
        return
    for job in (run := results.load(path)).jobs:
        worker = run.worker or OLD_WORKER
        if (
            job.kind == "fresh"
            and job.running_s
            and (cost := forecast(job.plan, job.rows, job.columns, worker))
        ):
            yield Job(f"{job.size_class}, in traffic", cost.cold_seconds, job.running_s)


def ratios(paths: Sequence[Path]) -> dict[str, list[float]]:
    """For each kind of job, the times taken as multiples of their forecasts, in order."""
    found = defaultdict(list)
    for job in (job for path in paths for job in jobs_in(path)):
        found[job.kind].append(job.took_s / job.forecast_s)
    return {kind: sorted(found[kind]) for kind in sorted(found)}


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.forecasts", description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    print(f"{'took / forecast':<20}{'jobs':>6}{'least':>8}{'median':>8}{'most':>8}")
    for kind, each in ratios(parser.parse_args(argv).files).items():
        print(f"{kind:<20}{len(each):>6}{each[0]:>8.2f}{statistics.median(each):>8.2f}{each[-1]:>8.2f}")


if __name__ == "__main__":
    main()
