"""What a benchmark needs of a system that multiplies cohorts."""

import contextlib
import math
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from benchmarks.cohorts import Cohort
from benchmarks.nodes import Node


@dataclass(frozen=True)
class Uploaded:
    cohort: Cohort
    handle: Any


@dataclass(frozen=True)
class Answer:
    a: Cohort
    b: Cohort
    handle: Any


class Service(Protocol):
    """Usable from many threads. Whatever goes wrong is raised, and counts against the service."""

    nodes: Sequence[Node]  # empty when attached to a cluster elsewhere

    def enrol(self, user: str) -> None: ...

    def upload(self, user: str, cohort: Cohort, name: str | None = None) -> Uploaded: ...

    def multiply(
        self, user: str, a: Uploaded, b: Uploaded, timeout_s: float, options: Mapping[str, Any]
    ) -> Answer:
        """Returns as soon as the table is there, without reading it."""

    def describe(self, answer: Answer) -> dict[str, Any]:
        """The service's own account: `cpu_s` by phase, and `plan`, `reused`, `workers` and times if it
        has them.
        """

    def wrong_entries(self, answer: Answer, most: float = math.inf) -> int:
        """Of a table with more than `most` entries, it may read only so many, in random blocks."""

    def discard(self, thing: Answer | Uploaded) -> None: ...


@contextlib.contextmanager
def folder(parent: str | None, *, keep: bool) -> Iterator[Path]:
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


def say(message: str) -> None:
    print(message, file=sys.stderr, flush=True)
