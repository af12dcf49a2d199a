"""Compares one traffic played healthy, impaired and healthy again: by size class, and job by job."""

import argparse
import math
import statistics
from collections.abc import Sequence
from pathlib import Path

from benchmarks import results, spells
from benchmarks.results import Outcome, Run, percentile
from benchmarks.workload import CLASSES, MARKERS

LOOKUP = 5_000, 100_000  # at most and at least so many samples


def arguments(argv: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.compare", description=__doc__)
    add = parser.add_argument
    add("runs", type=Path, nargs=3, help="merged results: healthy, impaired, healthy")
    add("--machines", type=int, required=True, help="as benchmarks.impair was told")
    add("--worker", default="w{}", help="the name of a machine's worker")
    add("--first", type=int, default=0, help="the number in the name of machine 0's worker")
    return parser.parse_args(argv)


def class_of(job: Outcome) -> str:
    few, many = sorted((job.rows, job.columns))
    if few <= LOOKUP[0] and many >= LOOKUP[1]:
        return "lookup"
    return next(name for name, limit in CLASSES.items() if few * many * MARKERS < limit)


def fresh(run: Run) -> list[Outcome]:
    return [job for job in run.jobs if job.kind == "fresh"]


def by_class(before: Run, impaired: Run, after: Run) -> list[str]:
    """The impaired p99 is compared with the mean of the two healthy ones."""
    lines = [
        "| class | jobs | p50: healthy, impaired, healthy | p99 | impaired ÷ healthy | healthy ÷ healthy |"
    ]
    for name in (*CLASSES, "lookup"):
        times = [
            [job.seconds for job in fresh(run) if class_of(job) == name] for run in (before, impaired, after)
        ]
        if times[0]:
            p50, p99 = ([percentile(each, share) for each in times] for share in (0.5, 0.99))
            healthy = statistics.mean(p99[::2])
            cells = [", ".join(f"{seconds:.2f}" for seconds in each) for each in (p50, p99)]
            cells += [
                f"{p99[1] / healthy:.2f} ({p99[1] - healthy:+.2f} s)",
                f"{max(p99[::2]) / min(p99[::2]):.2f}",
            ]
            lines.append(f"| {name} | {len(times[0])} | {' | '.join(cells)} |")
    return lines


def was_struck(job: Outcome, faults: Sequence[spells.Spell], names: Sequence[str]) -> bool:
    began, ended = job.at + job.upload_s, job.at + job.seconds
    return any(
        each.start < ended and each.end > began and names[each.machine] in job.workers for each in faults
    )


def job_by_job(before: Run, impaired: Run, after: Run, names: Sequence[str]) -> list[str]:
    end = max(job.at + (job.turnaround_s or 0) for job in impaired.jobs)
    faults = spells.changing(len(names), spells.SHARE, impaired.settings["seed"], 0, end)
    jobs = list(zip(fresh(before), fresh(impaired), fresh(after), strict=True))
    ratios = {
        "struck ÷ healthy": [
            job.seconds / math.sqrt(one.seconds * other.seconds)
            for one, job, other in jobs
            if was_struck(job, faults, names)
        ],
        "all impaired ÷ healthy": [
            job.seconds / math.sqrt(one.seconds * other.seconds) for one, job, other in jobs
        ],
        "second healthy ÷ first": [other.seconds / one.seconds for one, _, other in jobs],
        "first healthy ÷ second": [one.seconds / other.seconds for one, _, other in jobs],
    }
    return [
        f"{name}: {len(each)} jobs; median, p90, worst "
        + ", ".join(f"{percentile(each, share):.2f}" for share in (0.5, 0.9, 1))
        for name, each in ratios.items()
        if each
    ]


def main(argv: Sequence[str] | None = None) -> None:
    asked = arguments(argv)
    before, impaired, after = map(results.load, asked.runs)
    names = [asked.worker.format(asked.first + machine) for machine in range(asked.machines)]
    print(*by_class(before, impaired, after), *job_by_job(before, impaired, after, names), sep="\n")


if __name__ == "__main__":
    main()
