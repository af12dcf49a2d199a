"""Seconds for every API route, for doctor, for maintenance and for restarts, after a year of jobs."""

import argparse
import asyncio
import os
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from statistics import median
from typing import Any

import httpx
import numpy as np

import kinmul
from benchmarks import options, year_of_jobs
from benchmarks.on_kinmul import Kinmul, open_kinmul
from benchmarks.service import folder, say
from benchmarks.year_of_jobs import BUSIEST, cohort_id, job_id
from kinmul.config import Config, load
from kinmul.coordinator import maintenance
from kinmul.data import chunks
from kinmul.data.cohorts.sources import open_source
from kinmul.errors import KinmulError
from kinmul.ledger import Ledger
from kinmul.ledger.connect import dsn, with_deadline
from kinmul.store import keys
from kinmul.store.client import Store

GENOTYPES = np.random.default_rng(0).integers(0, 3, (50, 50))
REPEATS = 5


class Timings:
    def __init__(self) -> None:
        self.seconds: dict[str, list[float]] = {}
        self.failures: dict[str, str] = {}

    def time(self, name: str, work: Callable[[], Any]) -> Any:
        began = time.monotonic()
        try:
            return work()
        except (KinmulError, httpx.HTTPError) as error:
            self.failures[name] = f"FAILED: {str(error).splitlines()[0][:50]}"
            return None
        finally:
            self.seconds.setdefault(name, []).append(time.monotonic() - began)

    def show(self) -> None:
        print(f"{'':64}{'median':>8}{'worst':>8}")
        for name, seconds in self.seconds.items():
            print(
                f"{name:64}{median(seconds):8.3f}{max(seconds):8.3f}  {self.failures.get(name, '')}".rstrip()
            )


class Caller:
    def __init__(self, url: str, token: str, timings: Timings) -> None:
        headers = {"Authorization": f"Bearer {token}"}
        self.http = httpx.Client(base_url=url, headers=headers, timeout=60, trust_env=False)
        self._timings = timings

    def ask(self, route: str, *ids: str, note: str = "", **body: Any) -> Any:
        """`route` is a method and a path, with {} for each of `ids`. A failure gives an empty answer."""
        method, path = route.format(*ids).split()

        def send() -> httpx.Response:
            return self.http.request(method, path, json=body or None).raise_for_status()

        answer = self._timings.time(f"{route} {note}".strip(), send)
        return (
            answer.json()
            if answer and "json" in answer.headers.get("content-type", "") and answer.content
            else {}
        )


def browse(user: Caller, admin: Caller) -> None:
    """Job 0 and cohort 0 are the busiest user's oldest."""
    for path in ("/healthz", "/metrics", "/v1/me", "/v1/workers", "/v1/cohorts", "/v1/queue", "/v1/jobs"):
        user.ask(f"GET {path}")
    for query in ("limit=1000", "state=done", "state=failed", "state=running", "before={}"):
        user.ask(f"GET /v1/jobs?{query}", job_id(1000))
        admin.ask(f"GET /v1/jobs?everyone=true&{query}", job_id(1000))
    for query in ("search=panel", "search=cohort-40", "search=unknown"):
        user.ask(f"GET /v1/jobs?{query}")
    for query in ("", "subject={}", "actor=user-1", "before=1000"):
        user.ask(f"GET /v1/audit?{query}", job_id(0))
        admin.ask(f"GET /v1/audit?everyone=true&{query}", job_id(0))
    for method in ("PUT", "DELETE"):
        user.ask(f"{method} /v1/shares/{{}}/user-1", job_id(0))
    user.ask("GET /v1/shared-jobs")
    admin.ask("GET /v1/users/{}/data", BUSIEST)
    for path in ("/v1/service", "/v1/users", "/v1/queue?everyone=true"):
        admin.ask(f"GET {path}")
    for part in ("", "/timeline", "/manifest"):
        user.ask(f"GET /v1/jobs/{{}}{part}", job_id(0))
    user.ask("POST /v1/jobs/{}/urls", job_id(0), chunks=list(range(200)))
    user.ask("GET /v1/cohorts/{}", "cohort-0")
    user.ask("GET /v1/cohorts/{}/labels", cohort_id(0))
    user.ask("PATCH /v1/cohorts/{}", cohort_id(0), name="cohort-0")


def upload_and_multiply(user: Caller, cohort: str) -> None:
    packed = open_source(GENOTYPES).packed(0, 50).tobytes()
    if upload := user.ask("POST /v1/uploads", key=os.urandom(8).hex(), samples=50, markers=50).get("id"):
        [[url, *_]] = user.ask("POST /v1/uploads/{}/urls", upload, chunks=[0])["urls"]
        httpx.put(url, content=packed, trust_env=False).raise_for_status()
        user.ask("POST /v1/uploads/{}/complete", upload, digests=[chunks.digest(packed)])
        user.ask("DELETE /v1/cohorts/{}", upload)
    user.ask("POST /v1/plans", a=cohort)
    user.ask("POST /v1/jobs", note="(a repeat)", a=cohort)
    if job := user.ask("POST /v1/jobs", a=cohort, reuse=False).get("id"):
        user.ask("GET /v1/jobs/{}?wait=30", job, note="(until it is done)")
        user.ask("POST /v1/jobs/{}/corrupt", job, chunk=0)
        user.ask("POST /v1/jobs/{}/cancel", job)
        user.ask("DELETE /v1/jobs/{}", job)


def administer(admin: Caller) -> None:
    name, worker = os.urandom(8).hex(), admin.ask("GET /v1/workers")[0]["name"]
    admin.ask("POST /v1/users", name=name)
    for method in ("POST", "DELETE"):
        admin.ask(f"{method} /v1/users/{{}}/token?key={{}}", name, os.urandom(8).hex())
    for change in ("drain", "release"):
        admin.ask(f"POST /v1/workers/{{}}/{change}", worker)


def maintain(config: Config, timings: Timings) -> None:
    """The same calls as a coordinator's, made from this process so that they can be timed."""
    with asyncio.Runner() as loop:
        ledger, store = Ledger(config), Store(config)
        passes: dict[str, Callable[[], Awaitable[object]]] = {
            "collection: the ledger": ledger.garbage.collect,
            "collection: the store": lambda: maintenance.empty_prefixes(ledger, store),
            "scrub: choosing a tile": lambda: ledger.tables.next_to_scrub(0),
            "claiming jobs": lambda: ledger.ownership.claim(
                "x", lease_s=1, limit=0, per_user=1, live_workers=9
            ),
        }
        for name, work in list(passes.items()) * REPEATS:
            timings.time(name, lambda work=work: loop.run(work()))
        ledger.close()


def restart(service: Kinmul, role: str, user: Caller) -> None:
    node = next(node for node in service.nodes if node.role == role)
    node.kill()
    node.restart()
    deadline = time.monotonic() + 600
    while time.monotonic() < deadline:
        try:
            user.http.get("/v1/workers").raise_for_status()
            return
        except httpx.HTTPError:
            time.sleep(0.05)
    raise KinmulError(f"the {role} did not come back")


async def fill_store(config: Config, tables: int) -> None:
    store, numbers = Store(config), iter(range(tables))

    async def write() -> None:
        for number in numbers:
            await store.put(keys.table_tile(job_id(10 * number + 1), chunks.digest(b"tile")), b"tile")

    await asyncio.gather(*(write() for _ in range(16)))


def measure(service: Kinmul, config_file: Path, jobs: int, tables: int) -> Timings:
    config, timings = load(config_file), Timings()
    token = service.administrator.add_user(BUSIEST)
    client = kinmul.connect(service.url, token=token)
    cohort = client.upload(GENOTYPES)
    job = client.submit(cohort)
    job.result()
    asyncio.run(fill_store(config, tables))
    with with_deadline(dsn(config), 7200) as connection:
        year_of_jobs.fill(connection, jobs, cohort.id, job.id, lambda done: say(f"{done:,} jobs"))
        # The real cohort is to be the favourite, so that a submission meets all of its repeats.
        favourite = "(SELECT content FROM jobs WHERE id = %s)"
        connection.execute(f"UPDATE jobs SET content = {favourite} WHERE table_id = %s", [job.id, job_id(0)])
        [(size,)] = connection.execute("SELECT pg_size_pretty(pg_database_size(current_database()))")
    print(f"{jobs:,} jobs in a ledger of {size}, and {tables:,} tables in the store")
    time.sleep(maintenance.COLLECT_EVERY_S)
    user, admin = (Caller(service.url, each, timings) for each in (token, service.token))
    for _ in range(REPEATS):
        browse(user, admin)
        upload_and_multiply(user, cohort.id)
        administer(admin)
    maintain(config, timings)
    doctor = [sys.executable, "-m", "kinmul", "doctor", "--config", str(config_file)]
    timings.time("kinmul doctor", lambda: subprocess.run(doctor, capture_output=True))
    for role in ("coordinator", "ledger"):
        timings.time(f"restart of the killed {role}", lambda role=role: restart(service, role, user))
    admin.ask("DELETE /v1/users/{}/token", BUSIEST, note="(the busiest)")
    admin.ask("DELETE /v1/users/{}/data", BUSIEST, note="(the busiest)")
    admin.ask("DELETE /v1/workers/{}", admin.ask("GET /v1/workers")[0]["name"])
    return timings


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.long_history", description=__doc__)
    options.add_cluster(parser, workers=3)
    parser.add_argument("--jobs", type=int, default=1_000_000, help="a million take about 6 GB of disk")
    parser.add_argument("--tables", type=int, default=20_000, help="that are also put into the store")
    options.add_data(parser)
    asked = parser.parse_args(argv)
    if asked.url:
        parser.error("it writes to the ledger directly, so it runs only on a cluster of its own")
    asked.set.append(f"policy.quota_bytes={1 << 60}")  # so that every submission is checked against one
    with folder(asked.scratch, keep=asked.keep) as scratch:
        asked.scratch = scratch
        with open_kinmul(asked) as service:
            [config_file] = scratch.glob("*/cluster.toml")
            measure(service, config_file, asked.jobs, asked.tables).show()


if __name__ == "__main__":
    main()
