"""What Prometheus is told. Counters are this coordinator's; gauges describe the whole service."""

from collections import Counter as Tally
from collections.abc import Mapping, Sequence
from typing import get_args

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector, generate_latest

from kinmul.protocol import models

_SECONDS = (0.005, 0.02, 0.1, 0.5, 2, 10, 60)


class Metrics:
    def __init__(self) -> None:
        self._registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)

        def counter(name: str, meaning: str, *labels: str) -> Counter:
            return Counter(name, meaning, labels, namespace="kinmul", registry=registry)

        def gauge(name: str, meaning: str, *labels: str) -> Gauge:
            return Gauge(name, meaning, labels, namespace="kinmul", registry=registry)

        self.requests = Histogram(
            "kinmul_request_seconds",
            "Time to answer, long polls included",
            ("route", "status"),
            buckets=_SECONDS,
            registry=registry,
        )
        self.refusals = counter("refusals", "Requests turned down", "reason")
        self.endings = counter("job_endings", "Jobs and repairs heard to end, on any coordinator", "state")
        self.chunk_checks = counter("chunk_checks", "Stored tiles reported or scrubbed", "outcome")
        self.collected = counter("collected_prefixes", "Tables, cohorts and uploads deleted from the store")
        self._jobs = gauge("jobs", "Jobs in the ledger", "state")
        self._workers = gauge("workers", "Registered workers", "state")
        self._rate = gauge("pool_multiply_adds_per_second", "What the workers that take work can do")
        self._backlog = gauge("longest_backlog_seconds", "Queued work of the busiest worker")
        self.unarchived = gauge("unarchived_bytes", "Checked tiles that lie only on workers")
        self._warnings = gauge("durability_warnings", "Ways in which confirmed data could be lost")

    def render(self, jobs: Mapping[str, int], workers: Sequence[models.WorkerInfo], warnings: int) -> bytes:
        for state in get_args(models.State):
            self._jobs.labels(state).set(jobs.get(state, 0))
        states = Tally(worker.state for worker in workers)
        for state in get_args(models.WorkerState):
            self._workers.labels(state).set(states[state])
        self._rate.set(sum(worker.rate for worker in workers if worker.state in ("live", "slow")))
        self._backlog.set(max((worker.backlog_s for worker in workers), default=0))
        self._warnings.set(warnings)
        return generate_latest(self._registry)
