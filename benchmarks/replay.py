"""Plays requests in an open loop: each starts when it is due, however late the others are.

Each job is timed in a process of its own. This one only hands the jobs out, and checks their answers.
"""

import argparse
import multiprocessing
import secrets
import time
import zlib
from collections.abc import Sequence
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks import cohorts, options, researcher
from benchmarks.cohorts import Cohort, Population
from benchmarks.on_kinmul import Kinmul
from benchmarks.researcher import Answer, Order, Read, Side
from benchmarks.results import OK, Outcome
from benchmarks.service import say
from benchmarks.workload import JobRequest, Source

_UPLOADS_AT_ONCE = 4
_EARLY_S = 0.5  # by which a process gets its job

Started = tuple[Order, Future[tuple[Outcome, Answer | None]]]


class Replay:
    def __init__(self, service: Kinmul, asked: argparse.Namespace) -> None:
        self._service, self._asked = service, asked
        self._population, self._run = Population(asked.markers, asked.values), f"run{secrets.token_hex(4)}"
        self._minimum = cohorts.least_of_relatives(self._population)
        self._tokens: dict[int, str] = {}
        context = multiprocessing.get_context("forkserver")
        context.set_forkserver_preload([researcher.__name__])
        founders = researcher.pack_founders(self._population)
        self._clients = ProcessPoolExecutor(asked.clients, context, researcher.start, (founders,))

    def close(self) -> None:
        """Erases this run's users, with all that they have left."""
        self._clients.shutdown(wait=False, cancel_futures=True)

        def erase(user: int) -> None:
            self._service.administrator.revoke_user(self._user(user))
            self._service.administrator.erase_user(self._user(user))

        with ThreadPoolExecutor(_UPLOADS_AT_ONCE) as threads:
            list(threads.map(erase, self._tokens))

    def stock(self, requests: Sequence[JobRequest]) -> list[str]:
        """Uploads this driver's part of the stock, waits for the others', and returns the cohorts' IDs."""
        sources = {source.samples: source for each in requests for source in each.pair if source.stocked}
        sides = [self._side(sources[samples], "") for samples in sorted(sources, reverse=True)]
        (index, count), began, service = self._asked.shard, time.time(), self._service
        upload = partial(self._clients.submit, researcher.stock, service.url, service.token)
        with ThreadPoolExecutor(_UPLOADS_AT_ONCE) as threads:
            sent = sum(threads.map(lambda side: upload(side).result(), sides[index::count]))
        say(f"{len(sides)} cohorts in stock; sent {sent / 1e9:.2f} GB in {time.time() - began:.1f} s")
        deadline = time.time() + self._asked.timeout
        return [researcher.await_cohort(service.administrator, side.name, deadline) for side in sides]

    def enrol(self, users: Sequence[int]) -> None:
        """Also runs a tiny job in each process, so that no timed one waits for Python's imports."""
        with ThreadPoolExecutor(_UPLOADS_AT_ONCE) as threads:
            tokens = threads.map(self._service.administrator.add_user, map(self._user, users))
            self._tokens.update(zip(users, tokens, strict=True))
        list(self._clients.map(time.sleep, [1] * self._asked.clients))  # starts them all
        due, started = time.time() + _EARLY_S, []
        for number in range(self._asked.clients):
            side = Side(Cohort(self._population, 64, (number,)), f"{self._run}-{number}", is_new=True)
            token = self._tokens[users[number % len(users)]]
            order = Order(self._service.url, token, due, side, side, None, {}, self._asked.timeout)
            started.append(self._start(order, Outcome(0, 0, "warm-up", "small", 64, 64, 0)))
        self.check(started)

    def play(self, requests: Sequence[JobRequest], start: float, phase: str, system: str) -> list[Started]:
        """Returns once the last job has started. `start` is a Unix time."""
        asked, started, brought = self._asked, [], set[Source]()
        records: Path | None = asked.out and asked.out / phase
        if records:
            records.mkdir(parents=True, exist_ok=True)
        for request in requests:
            new = {source for source in request.pair if not source.stocked} - brought
            brought |= new
            a, b = (self._side(source, phase, is_new=source in new) for source in (request.a, request.b))
            is_sparse = request.a.samples * request.b.samples > asked.most_dense
            order = Order(
                self._service.url,
                self._tokens[request.user],
                start + request.at,
                a,
                b,
                minimum=self._minimum if is_sparse else None,
                options=options.for_submit(system),
                timeout_s=asked.timeout,
                archived=asked.archived,
                record=records and records / f"{request.at:07.3f}-{len(started)}.json",
                slow=asked.slow,
                folder=None if asked.read == "block" else asked.folder,
            )
            shape = a.cohort.samples, b.cohort.samples
            outcome = Outcome(round(request.at, 3), request.user, request.kind, request.size_class, *shape, 0)
            outcome.sparse = is_sparse
            time.sleep(max(0.0, order.due - _EARLY_S - time.time()))
            started.append(self._start(order, outcome))
        return started

    def check(self, started: Sequence[Started]) -> list[Outcome]:
        """Waits for the jobs, and compares what they read with the truth."""
        outcomes = []
        for order, future in started:
            outcome, read = future.result()
            if read:
                wrong = wrong_entries(order, read)
                outcome.verdict = f"WRONG in {wrong} entries or rows" if wrong else OK
            if outcome.verdict != OK:
                say(f"job due at {outcome.at} s, {outcome.rows} x {outcome.columns}: {outcome.verdict}")
            outcomes.append(outcome)
        return outcomes

    def _start(self, order: Order, outcome: Outcome) -> Started:
        return order, self._clients.submit(researcher.run, order, outcome)

    def _user(self, number: int) -> str:
        return f"{self._run}-{number}"

    def _side(self, source: Source, phase: str, *, is_new: bool = False) -> Side:
        """The stock is named by size, so that other runs find it. Other cohorts are new in each phase."""
        samples, population = max(1, round(source.samples * self._asked.scale)), self._population
        name = f"{self._run}-{phase.partition('-')[0]}-{source.number}"
        if source.stocked:
            stock = self._asked.stock or self._run
            name = f"{stock}-{source.samples}-{samples}x{population.markers}-{population.values}"
        return Side(Cohort(population, samples, (zlib.crc32(name.encode()),)), name, is_new)


def wrong_entries(order: Order, read: Answer) -> int:
    """Counts the wrong entries of what was read, or the wrong rows of a whole dense table."""
    a, b = order.a.cohort, order.b.cohort
    if not isinstance(read, Read):
        return cohorts.wrong_rows(read, a, b)
    if read.block:
        return cohorts.wrong_entries(read.entries, a, b, *read.block)
    found = read.entries.tolist()
    return len(cohorts.relatives(a, b).symmetric_difference(found)) + len(found) - len(set(found))
