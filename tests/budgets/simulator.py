"""Drives the real allocator through random arrivals, growth, uploads, deletions and crashes.

It plays the ledger's part, and a measurement that shows deleted bytes as free only a while later.
"""

import random
from dataclasses import dataclass

from kinmul.budgets import SOON_S, Allocator, Ask, Expiring, Room, Survey

CAPACITY, LARGEST = 1_000_000, 800_000
DAY_S = 86400


@dataclass(eq=False)
class Job:
    id: str
    segments: list[int]
    accepted_at: float
    wants: int
    state: str = "queued"  # then running, stopped, done, failed or gone
    budget: int = 0
    committed: int = 0  # segments
    granted_at: float = 0
    started_at: float | None = None
    expires_at: float | None = None
    restarts: int = 0

    @property
    def size(self):
        return sum(self.segments)

    @property
    def ask(self):
        return Ask(self.id, self.wants, self.accepted_at, self.budget, self.state == "stopped")


class Store:
    def __init__(self, seed, keep_s=None, lag_s=0, crashes=0.0):
        self.draw, self.keep_s, self.lag_s, self.crashes = random.Random(seed), keep_s, lag_s, crashes
        self.now, self.turn, self.restarted_at = 0.0, None, -1e9
        self.jobs, self.all_jobs, self.cohorts = [], [], []
        self.deleted = []  # when, and how much
        self.written = self.thrown_away = self.asks = 0

    def submit(self, size, sparse=False):
        """A sparse answer reserves little, and may have most of its bytes in any of its segments."""
        weights = [self.draw.paretovariate(0.7) if sparse else 1 for _ in range(self.draw.randint(1, 8))]
        segments = [max(1, int(size * weight / sum(weights))) for weight in weights]
        job = Job(f"{len(self.all_jobs):06}", segments, self.now, 100 if sparse else sum(segments))
        self.jobs.append(job)
        self.all_jobs.append(job)
        return job

    def upload(self, size):
        if size <= self.room.free:
            self.cohorts.append(size)

    def delete(self, job):
        self.deleted.append((self.now, sum(job.segments[: job.committed])))
        self.jobs.remove(job)

    @property
    def room(self):
        unreserved = CAPACITY - sum(self.cohorts) - sum(job.budget for job in self.jobs)
        self.deleted = [(at, size) for at, size in self.deleted if at + self.lag_s > self.now]
        return Room(CAPACITY, unreserved - sum(size for _, size in self.deleted), unreserved)

    def _expiring(self, within_s):
        tables = [
            job
            for job in self.jobs
            if self.keep_s
            and job.state in ("running", "done")
            and (job.expires_at or self.now + self.keep_s) <= self.now + within_s
        ]
        passed = [job for job in tables if self.turn and job.granted_at >= self.turn.since]
        return Expiring(*(sum(job.budget for job in jobs) for jobs in (tables, passed)))

    def _allocator(self):
        waiting = [job.ask for job in self.jobs if job.state in ("queued", "stopped")]
        expiring = self._expiring(SOON_S), self._expiring(1e18)
        is_deleting = self.now < self.restarted_at + self.lag_s
        return Allocator(Survey(self.room, self.now, waiting, *expiring, self.turn, is_deleting))

    def step(self, seconds):
        self.now += seconds
        for job in [job for job in self.jobs if job.expires_at and job.expires_at <= self.now]:
            self.delete(job)
        self._claim()
        running = [job for job in self.jobs if job.state == "running"]
        for job in self.draw.sample(running, len(running)):
            if self.draw.random() >= self.crashes:  # or its owner died before the commit
                self._commit(job)
        assert self.room.unreserved >= 0, "the same room was given twice"

    def _claim(self):
        allocator, waiting = (
            self._allocator(),
            {job.id: job for job in self.jobs if job.state in ("queued", "stopped")},
        )
        in_order = sorted(waiting.values(), key=lambda job: job.state == "queued")
        granted, restarted = [job for job in in_order if allocator.grant(job.ask)], []
        if decided := allocator.grant_by_restarting([job.ask for job in in_order if job not in granted]):
            granted, restarted = [*granted, waiting[decided[0].job]], [waiting[ask.job] for ask in decided[1]]
        if self.draw.random() < self.crashes:  # the coordinator died before it wrote
            return
        for job in restarted:
            self.deleted.append((self.now, lost := sum(job.segments[: job.committed])))
            self.thrown_away, self.restarted_at = self.thrown_away + lost, self.now
            job.budget, job.committed, job.restarts = 0, 0, job.restarts + 1
        for job in granted:
            job.state, job.budget, job.granted_at = "running", job.wants, self.now
            job.started_at = job.started_at or self.now
        if self.draw.random() >= self.crashes:  # or between its two writes
            self.turn = allocator.turn

    def _commit(self, job):
        wants = sum(job.segments[: job.committed + 1])
        if wants > job.budget:
            self.asks += 1
            ask = Ask(job.id, wants, job.accepted_at, job.budget, granted_at=job.granted_at)
            if (budget := self._allocator().grow(ask, headroom=True)) is None:
                job.state, job.wants = "failed" if wants > LARGEST else "stopped", wants
                if job.state == "failed":
                    self.delete(job)
                return
            job.budget = budget
        self.written += job.segments[job.committed]
        job.committed += 1
        if job.committed == len(job.segments):
            job.state, job.budget = "done", job.size
            job.expires_at = self.keep_s and self.now + self.keep_s
