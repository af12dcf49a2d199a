"""What a large pool costs its coordinators, and how long small jobs take beside large ones.

The coordinators, the ledger and the store are real, and the workers are those of `stand_ins`. So nothing here
says how fast a pool multiplies.
"""

import argparse
import asyncio
import itertools
import math
import multiprocessing
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import aiohttp
import uvloop

from benchmarks import nodes, options, stand_ins, workload
from benchmarks.on_kinmul import Kinmul, open_kinmul
from benchmarks.results import percentile
from benchmarks.workload import MARKERS, USERS, JobRequest, Source
from kinmul.config import Config, load
from kinmul.coordinator.cohorts import labels
from kinmul.coordinator.jobs.deputies import MOST_DEPUTIES
from kinmul.engine.messages import driver_urls
from kinmul.ledger import Ledger
from kinmul.net import tls
from kinmul.net.calls import HANDSHAKE_S
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import models

NEWCOMERS = {"lookup": 1, "lookups": 1000}  # in a panel of a million, one such job at a time
PANEL_MARKERS, LOOKUP_EVERY_S = 175_000, 3
PARTS = "idle", "small", "mix", "largest", "million", *NEWCOMERS
MOST_DENSE = 1e8  # entries; a larger job asks for a sparse answer, which needs little room
BESIDE_S = 0.25  # between the small jobs that go with each larger part
PROBE_S = 0.02


class Users:
    """They call the API directly, since their cohorts have no genotypes."""

    def __init__(self, service: Kinmul, http: aiohttp.ClientSession) -> None:
        self._urls, self._http = service.url.split(","), http
        self._tokens = [service.administrator.add_user(f"user-{n}") for n in range(USERS)]
        self._cohorts: dict[Source, str] = {}
        self.tiles: Counter[str] = Counter()

    async def call(self, user: int, method: str, path: str, body: object = None) -> dict:
        url = f"{self._urls[user % len(self._urls)]}/v1{path}"
        headers = {"Authorization": f"Bearer {self._tokens[user]}"}
        while True:
            async with self._http.request(method, url, json=body, headers=headers) as answer:
                if answer.ok:
                    return await answer.json()
                if answer.status != 503:
                    raise RuntimeError(await answer.text())
            await asyncio.sleep(0.2)

    async def add(self, ledger: Ledger, source: Source, markers: int) -> None:
        upload = await ledger.cohorts.begin("user-0", secrets.token_hex(8), source.samples, markers, 1)
        facts = CohortFacts(
            id=upload.id,
            digest=secrets.token_hex(32),
            samples=source.samples,
            markers=markers,
            max_square_norm=2 * markers,
            missing=0,
        )
        packed = labels.pack(models.Labels(), source.samples, markers)
        await ledger.cohorts.complete("user-0", facts, packed, None, shared=True)
        self._cohorts[source] = upload.id

    async def run(self, request: JobRequest) -> tuple[float, float]:
        """The seconds until the job is accepted, and until it is done."""
        await asyncio.sleep(request.at)
        body = {"a": self._cohorts[request.a], "b": self._cohorts[request.b], "reuse": False}
        if request.a.samples * request.b.samples > MOST_DENSE:
            body |= {"reducer": "above", "minimum": 2 * MARKERS}
        began, job = time.monotonic(), await self.call(request.user, "POST", "/jobs", body)
        accepted = time.monotonic()
        while job["state"] not in models.ENDED:
            job = await self.call(request.user, "GET", f"/jobs/{job['id']}?wait=2&result=true")
        if job["state"] != "done":
            raise RuntimeError(job["error"])
        self.tiles.update(job["tiles"])
        return accepted - began, time.monotonic() - began

    async def probe(self, waits: list[float]) -> None:
        """Notes for how long each of many trivial requests waits for the coordinator's event loop."""
        while True:
            began = time.monotonic()
            async with self._http.get(f"{self._urls[0]}/v1/me"):  # refused at once, for want of a token
                waits.append(time.monotonic() - began)
            await asyncio.sleep(PROBE_S)


def small_jobs(a_second: float, seconds: float) -> list[JobRequest]:
    cohorts = [Source(-number, 2000, stocked=True) for number in range(40)]
    return [
        JobRequest(n / a_second, n % USERS, cohorts[n % 40], cohorts[n % 37 - 1], "fresh")
        for n in range(round(a_second * seconds))
    ]


def traffic_of(part: str, asked: argparse.Namespace) -> tuple[list[JobRequest], list[JobRequest]]:
    """Its small jobs, and its others."""
    if part in ("idle", "small"):
        return small_jobs(asked.small_jobs * (part == "small"), asked.seconds), []
    if count := NEWCOMERS.get(part):
        few, panel = Source(3 + count, count, stocked=True), Source(3, 1_000_000, stocked=True)
        starts = range(0, math.ceil(asked.seconds), LOOKUP_EVERY_S)
        return [], [JobRequest(at, 0, few, panel, "fresh") for at in starts]
    beside = small_jobs(1 / BESIDE_S, asked.seconds)
    if part == "mix":
        return beside, workload.requests(
            workload.Traffic(1, round(asked.mixed_jobs * asked.seconds), asked.seconds)
        )
    a, b = (Source(n, 200_000 if part == "largest" else 1_000_000, stocked=True) for n in (1, 2))
    return beside, [JobRequest(0.1, USERS - 1, a, b, "fresh")]


async def play(
    part: str,
    users: Users,
    service: Kinmul,
    counts: Callable[[], Awaitable[Counter[str]]],
    asked: argparse.Namespace,
) -> None:
    small, others = traffic_of(part, asked)
    began, cpu, before, waits = (
        time.monotonic(),
        nodes.cpu_by_role(service.nodes),
        await counts(),
        list[float](),
    )
    probing = asyncio.create_task(users.probe(waits))
    jobs = [[asyncio.create_task(users.run(each)) for each in some] for some in (small, others)]
    await asyncio.sleep(asked.seconds)
    if small or others:
        await asyncio.wait(itertools.chain(*jobs), timeout=asked.wait)
    probing.cancel()
    seconds, used, sent = (
        time.monotonic() - began,
        nodes.cpu_since(cpu, service.nodes),
        await counts() - before,
    )
    print(
        f"{part}: {seconds:.1f} s; CPU seconds: coordinators {used['coordinator']:.2f}, "
        f"ledger {used['ledger']:.2f}, stand-ins {sent['cpu_s']:.2f}; "
        f"{sent['calls']:,} calls of {sent['bytes'] / 1e6:.1f} MB"
    )
    print("  {total:,} tiles, {repeated:,} repeated and {decoded:,} decoded".format_map(users.tiles))
    users.tiles.clear()
    print(f"  waits for the event loop: {_spread(waits)}")
    for name, tasks in zip(("small", "other"), jobs, strict=True):
        if ended := [task.result() for task in tasks if task.done()]:
            accepted, done = map(_spread, zip(*ended, strict=True))
            print(f"  {len(ended)} of {len(tasks)} {name} jobs: accepted {accepted}, done {done}", flush=True)
        for task in tasks:
            task.cancel()


def _spread(seconds: Sequence[float]) -> str:
    return " ".join(f"{percentile(seconds, share):.3f}" for share in (0.5, 0.9, 1))


async def measure(service: Kinmul, config: Config, asked: argparse.Namespace) -> None:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        [driver], trust = driver_urls(config.nodes_of("head")[0]), tls.pool_context(config)

        async def counts() -> Counter[str]:
            async with http.get(f"{driver}/counts", ssl=trust) as answer:
                return Counter(await answer.json())

        users, ledger = Users(service, http), Ledger(config)
        cohorts = {
            (source, PANEL_MARKERS if part in NEWCOMERS else MARKERS)
            for part in asked.parts
            for request in itertools.chain(*traffic_of(part, asked))
            for source in request.pair
        }
        for source, markers in cohorts:
            await users.add(ledger, source, markers)
        ledger.close()
        while sum(each.state != "down" for each in service.administrator.workers()) < asked.stand_ins:
            await asyncio.sleep(0.5)
        await asyncio.sleep(2 + MOST_DEPUTIES * HANDSHAKE_S * asked.stand_ins)
        print("seconds: median, p90, worst")
        for part in asked.parts:
            await play(part, users, service, counts, asked)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.large_pool", description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--stand-ins", type=int, default=1000, help="how many workers")
    parser.add_argument("--seconds", type=float, default=10, help="over which each part's jobs arrive")
    parser.add_argument("--wait", type=float, default=10, help="for its last jobs, at most")
    parser.add_argument("--small-jobs", type=float, default=20, help="a second, of 2,000 by 2,000")
    parser.add_argument("--mixed-jobs", type=float, default=2, help="a second, of the users' mix")
    options.add_cluster(parser, workers=0)
    options.add_data(parser)
    parser.set_defaults(checkers=1, markers=3)  # nothing is checked
    asked = parser.parse_args(argv)
    with open_kinmul(asked) as service:
        by_role = {node.role: node for node in service.nodes}
        argv = by_role["coordinator"].root.cmdline()
        config = load(Path(argv[argv.index("--config") + 1]))
        nodes.stop([by_role["head"]])
        spawn = multiprocessing.get_context("spawn")
        spawn.Process(target=stand_ins.serve, args=(config, asked.stand_ins), daemon=True).start()
        uvloop.run(measure(service, config, asked))


if __name__ == "__main__":
    main()
