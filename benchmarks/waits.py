"""What the tasks of small jobs waited for, from the workers' waits.jsonl (see traced/sitecustomize.py)."""

import argparse
import json
import math
import statistics
from collections import defaultdict
from pathlib import Path

from benchmarks.options import span
from benchmarks.results import percentile

STAGES = "index", "fetch", "turn", "load", "threads", "cpu", "room", "piece", "sync"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.waits", description=__doc__)
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument("--most-cpu", type=float, default=5, help="seconds, of a job that counts as small")
    parser.add_argument("--window", type=span, default=(0, math.inf), metavar="FROM:TO", help="Unix times")
    parser.add_argument("--slowest", type=float, default=1, help="the share of the small jobs to sum up")
    asked, jobs, groups = parser.parse_args(), defaultdict(list), defaultdict(list)
    for task in (json.loads(line) for path in asked.logs for line in path.read_text().splitlines()):
        if task.get("status") != "dropped":
            jobs[task["job"]].append(task)
    small = [
        tasks
        for tasks in jobs.values()
        if sum(task["waits"]["cpu"] for task in tasks) <= asked.most_cpu
        and asked.window[0] <= tasks[0]["began"] <= asked.window[1]
    ]
    small.sort(key=lambda tasks: min(t["began"] for t in tasks) - max(t["ended"] for t in tasks))
    for tasks in small[: math.ceil(asked.slowest * len(small))]:
        for kind in "Multiply", "Check":
            groups[kind] += (own := sorted((t for t in tasks if t["kind"] == kind), key=lambda t: t["ended"]))
            groups[f"last {kind}"] += own[-1:]
    print(f"{'ms: mean, p90':<15}tasks" + "".join(f"{stage:>11}" for stage in ("whole", *STAGES)))
    for name, tasks in groups.items():
        columns = [[task["ended"] - task["began"] for task in tasks]]
        columns += [[task["waits"].get(stage, 0) for task in tasks] for stage in STAGES]
        cells = (
            f"{1000 * statistics.fmean(each):6.0f}{1000 * percentile(each, 0.9):5.0f}" for each in columns
        )
        print(f"{name:<15}{len(tasks):>5}" + "".join(cells))


if __name__ == "__main__":
    main()
