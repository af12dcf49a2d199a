"""The cost model's forecasts beside the times that recorded jobs took on the reference pool.

Each job's plan is rebuilt from its description, and is priced by the model as it is now. A job in traffic is
taken to be cold.
"""

import json
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from benchmarks import results
from benchmarks.workload import MARKERS
from kinmul.config import GIB
from kinmul.planning import costs, planner
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.pool import WorkerView

CASES = {  # samples of A and of B; None is A·Aᵀ
    "small": (2_000, 2_000),
    "medium": (15_000, 15_000),
    "large": (60_000, 60_000),
    "largest": (200_000, None),
    "lookup": (2_000, 200_000),
}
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
