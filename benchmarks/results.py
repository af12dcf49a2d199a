"""The results of one phase of traffic, and their file."""

import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Literal

import msgspec

from benchmarks.workload import Kind

OK = "ok"


class Outcome(msgspec.Struct, array_like=True):
    """One job. Its times are seconds since it was due, and `turnaround_s` ends when its answer is read.

    In results without `done_s`, it ended when the job was done.
    """

    at: float
    user: int
    kind: Kind | Literal["warm-up", "repeat", "sweep"]  # older results call a batch a sweep
    size_class: str
    rows: int
    columns: int
    late_s: float  # the driver's own delay in starting it, which is part of the turnaround
    upload_s: float = 0
    turnaround_s: float | None = None
    cpu_s: float = 0  # as the service reports it
    plan: str = ""
    verdict: str = "unfinished"  # OK once all that was read has been found right
    workers: list[str] = []
    queued_s: float = 0  # from its acceptance until a coordinator took it up
    running_s: float = 0
    sampled: bool = False  # only some blocks of its table were read
    forecast_s: float = 0  # of `running_s`, as the service gave it on accepting the job
    archived_s: float | None = None  # like `turnaround_s`, until the table was in the store; if it was timed
    accepted_s: float = 0
    done_s: float = 0
    upload_bytes: int = 0  # packed
    sparse: bool = False
    id: str = ""
    chunks_s: tuple[float, ...] = ()  # until the store had the first chunk of its upload, and the last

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
    return msgspec.structs.replace(runs[0], shards=shards, jobs=jobs)


def percentile(values: Iterable[float], share: float) -> float:
    """By nearest rank, so that it is always some job's time, and can be infinite."""
    ordered = sorted(values)
    return ordered[max(0, math.ceil(round(share * len(ordered), 9)) - 1)]
