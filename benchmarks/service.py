"""Starts a service on this machine, by the command of any version of kinmul."""

import contextlib
import json
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from benchmarks import nodes
from benchmarks.commands import KINMUL, Run, Shell
from benchmarks.inputs import write_bed

_START_S = 600

Cluster = dict[str, Any]  # what `kinmul up` writes to cluster.json


@contextlib.contextmanager
def folder(parent: str | None = None, *, keep: bool = False) -> Iterator[Path]:
    """A home for a local cluster."""
    path = Path(tempfile.mkdtemp(prefix="bench-", dir=parent))
    path.chmod(0o755)  # under root, PostgreSQL runs as another user
    # Clusters have sessions of their own, so they would outlive a benchmark that SIGTERM ended outright.
    handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield path
    finally:
        signal.signal(signal.SIGTERM, handler)
        if keep:
            say(f"kept {path}")
        else:
            shutil.rmtree(path, ignore_errors=True)


@contextlib.contextmanager
def running(directory: Path, *options: object, kinmul: Path = KINMUL) -> Iterator[Cluster]:
    """Runs `kinmul up` with these options."""
    log, listing = directory / "up.log", directory / "cluster.json"
    up = nodes.Node("up", list(map(str, (kinmul, "up", "--dir", directory, *options))), log)
    try:
        deadline = time.monotonic() + _START_S
        while not listing.exists():
            if not up.alive or time.monotonic() > deadline:
                raise RuntimeError(f"kinmul up did not come up:\n{log.read_text()[-2000:]}")
            time.sleep(0.1)
        yield json.loads(listing.read_text())
    finally:
        nodes.stop([up])


@contextlib.contextmanager
def for_commands(kinmul: Path, workers: int) -> Iterator[dict[str, str]]:
    """Yields the variables by which commands find a new service, which has run one tiny job."""
    with folder() as home, running(home, "--workers", workers, kinmul=kinmul) as cluster:
        variables = {"KINMUL_URL": cluster["url"], "KINMUL_TOKEN": cluster["token"]}
        with folder() as scratch:
            write_bed(scratch / "tiny.bed", 500, 1000)
            Shell(scratch, variables).run(kinmul, "multiply", "tiny.bed", "--out", "tiny.npy")
        yield variables


def stages(run: Run, job: dict[str, Any]) -> tuple[float, float, float]:
    """Divides a command's seconds into those before its job was accepted, until it ended, and after."""
    accepted, ended = (
        datetime.fromisoformat(job[key]).timestamp() - run.began for key in ("accepted_at", "ended_at")
    )
    return accepted, ended - accepted, run.seconds - ended


def delete(shell: Shell, kinmul: Path, job: dict[str, Any]) -> None:
    """Deletes a job and its cohorts, so that no archiving disturbs what is timed next."""
    shell.run(kinmul, "delete", job["id"])
    b = job["b"] if job["reducer"] == "table" else None  # PC-Relate's is a model, which goes with its job
    for cohort in {job["a"], b} - {None}:
        shell.run(kinmul, "cohorts", "delete", cohort)


def say(message: str) -> None:
    print(message, file=sys.stderr, flush=True)
