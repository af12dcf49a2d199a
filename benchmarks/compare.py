"""Sums up the phases of `traffic`, from the files of all its drivers: seconds until read, by size class."""

import argparse
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

from benchmarks import results
from benchmarks.results import OK, Outcome, Run, percentile
from benchmarks.workload import CLASS_NAMES

_SLOWEST = 3  # small jobs that are listed for each phase


def groups(run: Run) -> dict[str, list[Outcome]]:
    fresh = [job for job in run.jobs if job.kind == "fresh"]
    found = {name: [job for job in fresh if job.size_class == name] for name in CLASS_NAMES}
    found["small, stored"] = stored = [job for job in found["small"] if not job.upload_s]
    if batch := [job for job in run.jobs if job.kind in ("batch", "sweep")]:
        begun, drained = batch[0].at, max(job.at + job.seconds for job in batch)
        found |= {" in the burst": [job for job in stored if begun <= job.at <= drained], "batch": batch}
    return {name: jobs for name, jobs in found.items() if jobs}


def after_upload(job: Outcome) -> float:
    return job.seconds - job.upload_s


def by_class(run: Run) -> Iterator[str]:
    stages = ("until read", "after upload", "accepting", "until done", "reading")
    yield f"{'p50, p99':<14}jobs" + "".join(f"{stage:>14}" for stage in stages)
    for name, jobs in groups(run).items():
        columns = zip(*map(_stages, jobs), strict=True)
        cells = (f"{percentile(times, 0.5):.2f} {percentile(times, 0.99):5.2f}" for times in columns)
        yield f"{name:<14}{len(jobs):>4}" + "".join(f"{cell:>14}" for cell in cells)


def _stages(job: Outcome) -> tuple[float, ...]:
    if job.verdict != OK:
        return (math.inf,) * 5
    accepted, done = job.accepted_s or job.upload_s, job.done_s or job.seconds
    return job.seconds, after_upload(job), accepted - job.upload_s, done - accepted, job.seconds - done


def remarks(run: Run) -> Iterator[str]:
    if uploads := sorted(
        (job.upload_bytes, *job.chunks_s, job.upload_s) for job in run.jobs if job.upload_bytes
    ):
        yield "uploads, until the first chunk, the last and the end: " + "; ".join(
            f"{size / 1e6:.0f} MB " + " ".join(f"{each:.2f}" for each in times) for size, *times in uploads
        )
    if slowest := sorted(groups(run).get("small, stored", []), key=after_upload, reverse=True)[:_SLOWEST]:
        yield "slowest small: " + "; ".join(
            f"{job.rows}x{job.columns} due at {job.at}, {job.seconds:.2f} s" for job in slowest
        )
    if archived := [job.archived_s for job in run.jobs if job.archived_s]:
        yield f"until archived: {percentile(archived, 0.5):.2f} {percentile(archived, 0.99):.2f}"
    if run.cpu_s:
        yield "CPU seconds: " + ", ".join(f"{role} {seconds:.0f}" for role, seconds in run.cpu_s.items())
    if run.exits:
        yield f"{run.exits} unplanned worker exits"
    failed = Counter(job.verdict for job in run.jobs if job.verdict != OK)
    yield from (f"FAILED {count}: {verdict[:200]}" for verdict, count in failed.most_common(4))
    late_s = max((job.late_s for job in run.jobs), default=0)
    right = len(run.jobs) - failed.total()
    yield f"{right} of {len(run.jobs)} answers right; the driver was at most {late_s:.2f} s late"


def against_healthy(run: Run, healthy: Sequence[Run]) -> Iterator[str]:
    """Each p99 beside the mean of the healthy phases' p99, and each job beside its own healthy times."""
    yield f"{'÷ healthy':<14}{'p99 until read':>20}{'p99 after upload':>20}   each job: median, p90, worst"
    for name, jobs in groups(run).items():
        due = {(job.at, job.rows, job.columns) for job in jobs}
        twins = [[job for job in other.jobs if (job.at, job.rows, job.columns) in due] for other in healthy]
        if any(len(each) != len(jobs) for each in twins):
            continue
        line = f"{name:<14}"
        for measure in (lambda job: job.seconds, after_upload):
            own, *usual = (percentile(map(measure, each), 0.99) for each in (jobs, *twins))
            line += f"{f'{own / statistics.fmean(usual):.2f} ({own - statistics.fmean(usual):+.2f} s)':>20}"
        ratios = [
            after_upload(job) / statistics.fmean(map(after_upload, others))
            for job, *others in zip(jobs, *twins, strict=True)
        ]
        yield f"{line}   " + " ".join(f"{percentile(ratios, share):.2f}" for share in (0.5, 0.9, 1))


def summary(runs: Sequence[Run]) -> str:
    settings = runs[0].settings
    lines = [
        f"seed {settings['seed']}, samples x {settings['scale']}, {settings['markers']} markers, "
        f"{runs[0].cores:g} cores"
    ]
    for run in runs:
        lines += ["", f"{run.label}, {run.system}", *by_class(run)]
        healthy = [other for other in runs if (other.label, other.system) == ("healthy", run.system)]
        if healthy and run.label != "healthy":
            lines += against_healthy(run, healthy)
        lines += remarks(run)
    return "\n".join(lines)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.compare", description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    phases = defaultdict(list)
    for path in sorted(parser.parse_args(argv).files, key=lambda path: path.name):
        run = results.load(path)
        phases[run.settings.get("phase", path)].append(run)
    print(summary([results.merge(shards) for shards in phases.values()]))


if __name__ == "__main__":
    main()
