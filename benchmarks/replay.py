"""Plays requests in an open loop: each starts when it is due, however late the others are."""

import json
import math
import threading
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.cohorts import Cohort, Population
from benchmarks.results import OK, Outcome
from benchmarks.service import Answer, Service, Uploaded, say
from benchmarks.workload import JobRequest, Source

_UPLOADS_AT_ONCE = 4
_CHECKS_AT_ONCE = 32


class Replay:
    """`name` seeds the genotypes and names the users, so a new name brings a used cluster new data."""

    def __init__(
        self,
        service: Service,
        requests: Sequence[JobRequest],
        name: str,
        population: Population,
        scale: float,
    ) -> None:
        self._service, self._requests, self._name = service, requests, name
        self._population, self._scale = population, scale
        self._uploaded: dict[Source, Uploaded] = {}
        self._shared: set[Source] = set()
        self._upload_locks: dict[Source, threading.Lock] = defaultdict(threading.Lock)
        self._wanted = Counter(request.pair for request in requests)
        self._kept: list[Answer] = []  # for a repeat to find
        self._checks = ThreadPoolExecutor(_CHECKS_AT_ONCE)
        self._may_check = threading.Event()
        self.outcomes: list[Outcome] = []
        self.uploads: list[tuple[int, float]] = []  # samples and seconds
        self.time_archive = False
        self.most_read = math.inf  # entries of one table
        self.timelines: Path | None = None  # a folder for them

    def prepare(self) -> None:
        for user in {request.user for request in self._requests}:
            self._service.enrol(self._user(user))
        stock = {source: o.user for o in self._requests for source in (o.a, o.b) if source.stocked}
        samples = sum(self._cohort(source).samples for source in stock)
        say(f"uploading {len(stock)} cohorts, {samples * self._population.markers / 4e9:.2f} GB packed")
        with ThreadPoolExecutor(_UPLOADS_AT_ONCE) as uploads:
            list(uploads.map(self._upload, stock.values(), stock))

    def prepare_with_others(self, everything: Sequence[JobRequest], index: int, count: int) -> None:
        """Several drivers each upload a part of the stock, and find the rest by name. None deletes it."""
        for user in {request.user for request in self._requests}:
            self._service.enrol(self._user(user))
        stock = sorted(
            {s for o in everything for s in o.pair if s.stocked}, key=lambda s: (s.samples, s.number)
        )

        def obtain(source: Source, *, mine: bool) -> None:
            user, name = self._user(self._requests[0].user), f"{self._name}-stock-{source.number}"
            how = self._service.upload if mine else self._service.await_upload
            self._uploaded[source] = how(user, self._cohort(source), name)

        with ThreadPoolExecutor(_UPLOADS_AT_ONCE) as uploads:
            list(uploads.map(partial(obtain, mine=True), stock[::-1][index::count]))
            list(uploads.map(partial(obtain, mine=False), set(stock) - self._uploaded.keys()))
        self._shared = set(stock)

    def play(self, start: float, timeout_s: float, options: Mapping[str, Any], *, check_now: bool) -> None:
        """Returns when every job has ended. `start` is a Unix time."""
        if check_now:
            self._may_check.set()
        threads = []
        for request in self._requests:
            time.sleep(max(0.0, start + request.at - time.time()))
            arguments = (request, start + request.at, timeout_s, options)
            threads.append(threading.Thread(target=self._run, args=arguments, daemon=True))
            threads[-1].start()
        for thread in threads:
            thread.join()

    def finish_checks(self) -> None:
        self._may_check.set()
        self._checks.shutdown()

    def abandon_checks(self) -> None:
        self._checks.shutdown(wait=False, cancel_futures=True)
        self._may_check.set()

    def clear(self) -> None:
        for thing in [*self._kept, *(held for s, held in self._uploaded.items() if s not in self._shared)]:
            self._service.discard(thing)

    def _user(self, number: int) -> str:
        return f"{self._name}-{number}"

    def _cohort(self, source: Source) -> Cohort:
        seed = (zlib.crc32(self._name.encode()), source.number)
        return Cohort(self._population, max(1, round(source.samples * self._scale)), seed)

    def _upload(self, user: int, source: Source) -> Uploaded:
        with self._upload_locks[source]:
            if source not in self._uploaded:
                cohort, began = self._cohort(source), time.monotonic()
                self._uploaded[source] = self._service.upload(self._user(user), cohort)
                self.uploads.append((cohort.samples, round(time.monotonic() - began, 3)))
            return self._uploaded[source]

    def _run(self, request: JobRequest, due: float, timeout_s: float, options: Mapping[str, Any]) -> None:
        began, shape = time.time(), (self._cohort(request.a).samples, self._cohort(request.b).samples)
        late_s = round(began - due, 3)
        outcome = Outcome(
            round(request.at, 3), request.user, request.kind, request.size_class, *shape, late_s
        )
        self.outcomes.append(outcome)
        try:
            a, b = self._upload(request.user, request.a), self._upload(request.user, request.b)
            outcome.upload_s = round(time.time() - began, 3)
            answer = self._service.multiply(self._user(request.user), a, b, timeout_s, options)
            outcome.turnaround_s = round(time.time() - due, 3)
            if self.time_archive:  # before the table is read, which would hurry its tiles
                self._service.await_archive(answer, timeout_s)
                outcome.archived_s = round(time.time() - due, 3)
        except Exception as error:
            _fail(outcome, f"{type(error).__name__}: {error}")
        else:
            outcome.verdict = "unchecked"
            self._checks.submit(self._check, request, answer, outcome)

    def _check(self, request: JobRequest, answer: Answer, outcome: Outcome) -> None:
        self._may_check.wait()
        try:
            facts = self._service.describe(answer)
            outcome.plan = facts["plan"]
            outcome.cpu_s = 0 if facts["reused"] else round(sum(facts["cpu_s"].values()), 2)
            outcome.workers = facts.get("workers", [])
            outcome.queued_s, outcome.running_s = facts.get("queued_s", 0), facts.get("running_s", 0)
            outcome.forecast_s = round(facts.get("forecast_s") or 0, 3)
            outcome.sampled = outcome.rows * outcome.columns > self.most_read
            if self.timelines:
                (self.timelines / f"{outcome.at}.json").write_text(json.dumps(self._service.timeline(answer)))
            if wrong := self._service.wrong_entries(answer, self.most_read):
                return _fail(outcome, f"WRONG in {wrong} entries")
            if facts["reused"] and self._wanted[request.pair] == 1:
                return _fail(outcome, "a stored table was reused; give the run a new --name")
            if self._wanted[request.pair] > 1:
                self._kept.append(answer)
            else:
                self._service.discard(answer)
            outcome.verdict = OK
        except Exception as error:
            _fail(outcome, f"when read, {type(error).__name__}: {error}")


def _fail(outcome: Outcome, verdict: str) -> None:
    outcome.verdict = verdict
    say(f"job due at {outcome.at} s, {outcome.rows} x {outcome.columns}: {verdict}")
