"""A traffic run's results: the file, and its summary. Given several drivers' files, merges them.

python -m benchmarks.results run-0.json run-1.json --out run.json
"""

import argparse
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Literal

import msgspec

from benchmarks.workload import CLASSES, Kind

OK = "ok"


class Outcome(msgspec.Struct, array_like=True):
    """One job. Times are seconds, and `turnaround_s` runs from when the job was due, uploads included."""

    at: float
    user: int
    kind: Kind | Literal["sweep"]  # older results call a batch a sweep
    size_class: str
    rows: int
    columns: int
    late_s: float  # the driver's own delay in starting it, which is part of the turnaround
    upload_s: float = 0
    turnaround_s: float | None = None
    cpu_s: float = 0  # as the service reports it
    plan: str = ""
    verdict: str = "unfinished"  # OK once every entry was read and found right
    workers: list[str] = []
    queued_s: float = 0  # from its acceptance until a coordinator took it up
    running_s: float = 0
    sampled: bool = False  # only some blocks of its table were read
    forecast_s: float = 0  # of `running_s`, as the service gave it on accepting the job
    archived_s: float | None = None  # like `turnaround_s`, until the table was in the store; if it was timed

    @property
    def seconds(self) -> float:
        return self.turnaround_s if self.verdict == OK and self.turnaround_s is not None else math.inf


class Run(msgspec.Struct, frozen=True, kw_only=True):
    system: str
    label: str  # healthy or impaired, unless named otherwise
    settings: dict[str, Any]
    shards: list[int]
    cores: float  # of the workers
    cpu_s: dict[str, float]  # by role, measured from outside; empty for a cluster elsewhere
    exits: int  # of workers, beyond the planned reboots
    jobs: list[Outcome]
    worker: dict[str, float] = {}  # the cores and rate of a typical one
    uploads: list[tuple[int, float]] = []  # each cohort's samples and seconds, those of the stock too

    def turnarounds(self, size_class: str) -> list[float]:
        return [job.seconds for job in self.jobs if job.kind == "fresh" and job.size_class == size_class]


def load(path: Path) -> Run:
    return msgspec.json.decode(path.read_bytes(), type=Run)


def save(run: Run, path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(msgspec.json.encode(run) + b"\n")


def merge(runs: Sequence[Run]) -> Run:
    shards, expected = sorted(index for run in runs for index in run.shards), runs[0].settings["drivers"]
    if shards != list(range(expected)) or any(run.settings != runs[0].settings for run in runs):
        raise ValueError(f"these are shards {shards}; give each of the {expected} shards of one run once")
    jobs = sorted((job for run in runs for job in run.jobs), key=lambda job: job.at)
    uploads = [upload for run in runs for upload in run.uploads]
    return msgspec.structs.replace(runs[0], shards=shards, jobs=jobs, uploads=uploads)


def percentile(values: Iterable[float], share: float) -> float:
    """By nearest rank, so that it is always some job's time, and can be infinite."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(round(share * len(ordered), 9)) - 1)]


def summary(run: Run) -> str:
    settings, failed = run.settings, Counter(job.verdict for job in run.jobs if job.verdict != OK)
    lines = [
        f"{run.system}, {run.label}: seed {settings['seed']}, samples x {settings['scale']}, "
        f"{settings['markers']} markers, {run.cores:g} cores",
        f"{'seconds':<16}{'jobs':>6}{'p50':>9}{'p99':>9}{'worst':>9}",
    ]
    for name, times in _groups(run).items():
        if times:
            figures = "".join(f"{percentile(times, share):9.2f}" for share in (0.5, 0.99, 1))
            lines.append(f"{name:<16}{len(times):>6}{figures}")
    lines += _load(run)
    lines += [f"FAILED {count}: {verdict[:150]}" for verdict, count in failed.most_common(4)]
    lines.append(f"{len(run.jobs) - failed.total()} of {len(run.jobs)} tables right in every entry")
    if sampled := sum(job.sampled for job in run.jobs):
        lines[-1] += f" that was read; of {sampled}, only some blocks were"
    return "\n".join(lines)


def _groups(run: Run) -> dict[str, list[float]]:
    groups = {name: run.turnarounds(name) for name in CLASSES}
    groups["repeats"] = [job.seconds for job in run.jobs if job.kind == "repeat"]
    if batch := [job for job in run.jobs if job.kind in ("batch", "sweep")]:
        begun, drained = batch[0].at, max(job.at + job.seconds for job in batch)
        small = [job for job in run.jobs if job.kind == "fresh" and job.size_class == "small"]
        groups["batch"] = [job.seconds for job in batch]
        groups["small in burst"] = [job.seconds for job in small if begun <= job.at <= drained]
    if any(job.archived_s for job in run.jobs):
        fresh = [job for job in run.jobs if job.kind == "fresh"]
        groups["upload"] = [seconds for _, seconds in run.uploads]
        groups["done"] = [job.seconds for job in fresh]
        groups["archived"] = [max(job.seconds, job.archived_s or math.inf) for job in fresh]
    return groups


def _load(run: Run) -> list[str]:
    done = [job for job in run.jobs if job.verdict == OK]
    if not done:
        return []
    span = max(job.at + job.seconds for job in done)
    reported = sum(job.cpu_s for job in done)
    work = sum(job.rows * job.columns for job in done if job.kind != "repeat") * run.settings["markers"]
    roles = ", ".join(f"{role} {seconds:.0f}" for role, seconds in run.cpu_s.items())
    busy = f"{run.cpu_s.get('worker', reported) / (span * run.cores):.0%}" if run.cores else "(give --cores)"
    return [
        f"{len(done) / span * 3600:.0f} jobs an hour over {span:.0f} s, pool {busy} busy; "
        f"{work / span / 1e9:.0f} G multiply-adds a second",
        f"CPU seconds: {roles + '; ' if roles else ''}reported by jobs {reported:.0f}",
        f"driver at most {max(job.late_s for job in run.jobs):.2f} s late; "
        f"longest upload {max(job.upload_s for job in done):.2f} s; {run.exits} unplanned worker exits",
    ]


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.results", description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--out", type=Path)
    parser.add_argument("--first", type=float, default=math.inf, help="only jobs due in so many seconds")
    options = parser.parse_args(argv)
    run = merge([load(path) for path in options.files])
    run = msgspec.structs.replace(run, jobs=[job for job in run.jobs if job.at < options.first])
    if options.out:
        save(run, options.out)
    print(summary(run))


if __name__ == "__main__":
    main()
