"""What a large pool costs its coordinators, and how many calls they make.

The coordinators, the ledger and the store are real. The driver and its workers are stand-ins in this process,
which take as long over a task as the cost model says, and compute nothing. So no table can be read, and
nothing here says how fast a pool multiplies.
"""

import argparse
import asyncio
import contextlib
import secrets
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import cache, cached_property, partial
from pathlib import Path

import aiohttp
import msgspec
import uvloop
from aiohttp import web

from benchmarks import nodes, options, workload
from benchmarks.on_kinmul import Kinmul, open_kinmul
from kinmul.config import GIB, Config, load
from kinmul.data.chunks import chunk_count
from kinmul.engine.messages import RosterChanges, encode
from kinmul.net import calls, tls
from kinmul.planning import costs
from kinmul.planning.plan import Plan
from kinmul.planning.pool import VNNI, WorkerView
from kinmul.protocol import tasks
from kinmul.protocol.members import Member
from kinmul.protocol.tiles import Copied, Copy
from kinmul.protocol.vouchers import voucher
from kinmul.store.client import Store
from kinmul.store.keys import cohort_chunk
from kinmul.worker.resources.turns import Gate

RATE = 1e12  # multiply-adds a second
CHECK_S = 0.02
DIGEST = "0" * 64
TYPICAL = WorkerView(name="", machine="", rate=RATE, memory_bytes=2 * GIB)
LARGEST = workload.JobRequest(0, 0, *(workload.Source(-n, 200_000, stocked=True) for n in (1, 2)), "fresh")

decode = msgspec.msgpack.decode
Key = tuple[str, int, int]  # a job, its epoch and one of its tasks


class _Version(msgspec.Struct):
    """All that a stand-in reads of the pool's changes."""

    version: int


class StandIn:
    """A worker with one thread. `made` is shared by all, and says which tasks have ended.

    `keys` is shared too, and has the key with which each of those tasks would have vouched for its tile.
    """

    def __init__(self, made: dict[Key, asyncio.Event], keys: dict[Key, bytes]) -> None:
        self._made, self._keys, self._thread = made, keys, Gate(1)
        self._plans: dict[str, Plan] = {}
        self._running: dict[str, dict[Key, asyncio.Task[None]]] = defaultdict(dict)  # by coordinator
        self._loads: dict[str, list[tasks.Load]] = {}  # by coordinator
        self._outcomes: dict[Key, tasks.Outcome] = {}
        self._pool_versions: Counter[str] = Counter()  # by coordinator
        self._due: dict[str, asyncio.Event] = defaultdict(asyncio.Event)

    async def handle(self, method: str, payload: bytes) -> object:
        if method == "sync":
            return await self._sync(decode(payload, type=tasks.Assignment))
        if method == "archive":
            return Copied(stored=tuple(range(len(decode(payload, type=Copy).tiles))))
        return tasks.Confirmed(max_square_norm=2 * workload.MARKERS)

    async def _sync(self, assignment: tasks.Assignment) -> tasks.Report:
        caller, running = assignment.coordinator, self._running[assignment.coordinator]
        if assignment.pool:
            self._pool_versions[caller] = decode(assignment.pool, type=_Version).version
        self._due[caller].set()
        due = self._due[caller] = asyncio.Event()
        wanted = {(job.job, job.epoch, task.id): (job, task) for job in assignment.jobs for task in job.tasks}
        self._loads[caller] = [tasks.Load(job.rank, job.remaining_s) for job in assignment.jobs if job.tasks]
        for job in assignment.jobs:
            if job.plan and job.job not in self._plans:
                self._plans[job.job] = msgspec.json.decode(job.plan, type=Plan)
        for key in running.keys() - wanted.keys():
            running.pop(key).cancel()
            self._outcomes.pop(key, None)
        for key in wanted.keys() - running.keys():
            running[key] = asyncio.create_task(self._run(caller, *wanted[key]))
        delays = (wanted[key][0].report_delay_s for key in running if key in self._outcomes)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(due.wait(), min([assignment.hold_s, *delays]))
        loads = tuple(load for name, own in self._loads.items() if name != caller for load in own)
        outcomes = tuple(self._outcomes[key] for key in running if key in self._outcomes)
        return tasks.Report(outcomes, loads=loads, pool_version=self._pool_versions[caller])

    async def _run(self, caller: str, job: tasks.JobAssignment, task: tasks.Task) -> None:
        used: tuple[int, ...] = ()
        vouched = ""
        if isinstance(task, tasks.Multiply):
            async with self._thread.turn(job.rank + task.priority / 1000):
                await asyncio.sleep(_product_s(self._plans[job.job]))
        else:
            sources = [task.source] if isinstance(task, tasks.Check) else task.replies
            for source in sources:
                await self._made[job.job, job.epoch, source.task].wait()
            await asyncio.sleep(CHECK_S)
            used = tuple(source.task for source in sources)
        if isinstance(task, tasks.Check):
            vouched = voucher(self._keys[job.job, job.epoch, task.source.task], task.tile, DIGEST, 1, DIGEST)
        self._made[key := (job.job, job.epoch, task.id)].set()
        self._keys[key] = job.key
        self._outcomes[key] = tasks.Outcome(
            job.job,
            job.epoch,
            task.id,
            "done",
            digest=DIGEST,
            entries_hash=DIGEST,
            size=1,
            used=used,
            voucher=vouched,
        )
        asyncio.get_running_loop().call_later(job.report_delay_s, self._report, caller, key)

    def _report(self, caller: str, key: Key) -> None:
        if key in self._outcomes:
            self._due[caller].set()


class StandInDriver:
    """It lists its workers, and answers for all of them at its own port."""

    def __init__(self, config: Config, workers: int) -> None:
        self._config, self._port = config, config.nodes_of("head")[0].driver_ports[0]
        self.counts: Counter[str] = Counter()
        made: dict[Key, asyncio.Event] = defaultdict(asyncio.Event)
        keys: dict[Key, bytes] = {}
        self._members = [_member(number, self._port) for number in range(workers)]
        self._answerers = {
            each.actor: calls.Answerer(each.actor, partial(self._answer, StandIn(made, keys)))
            for each in self._members
        }

    @cached_property
    def _store(self) -> Store:
        return Store(self._config)

    async def start(self) -> web.AppRunner:
        application = web.Application()
        application.add_routes(
            [web.get("/roster", self._serve_roster), web.get(calls.ROUTE, self._serve_calls)]
        )
        await (runner := web.AppRunner(application, shutdown_timeout=0.1)).setup()
        trust, backlog = tls.control_context(self._config, server=True), 4 * len(self._members)
        await web.TCPSite(runner, "127.0.0.1", self._port, ssl_context=trust, backlog=backlog).start()
        return runner

    async def _serve_roster(self, request: web.Request) -> web.StreamResponse:
        await (socket := web.WebSocketResponse()).prepare(request)
        await socket.send_bytes(encode(RosterChanges(self._members)))
        async for _ in socket:
            pass
        return socket

    async def _serve_calls(self, request: web.Request) -> web.StreamResponse:
        return await self._answerers[request.match_info["actor"]].serve(request)

    async def _answer(self, worker: StandIn, method: str, payload: bytes) -> bytes:
        self.counts.update({"calls": 1, method: 1, "bytes": len(payload)})
        if method == "confirm":  # the coordinator looks for the chunk in the store
            chunk = decode(payload, type=tasks.Confirm)
            await self._store.put(cohort_chunk(chunk.cohort, chunk.digest), b"0")
        return encode(await worker.handle(method, payload))


@cache
def _product_s(plan: Plan) -> float:
    return costs.timing(plan, [TYPICAL]).product_s


def _member(number: int, port: int) -> Member:
    name = f"worker-{number:04d}"
    return Member(
        **dict.fromkeys(("name", "machine", "actor", "node_start", "version"), name),
        host="127.0.0.1",
        port=port,
        pid=1,
        protocol=tasks.PROTOCOL,
        kernel=VNNI,
        cores=1,
        rate=RATE,
        memory_bytes=TYPICAL.memory_bytes,
    )


class Users:
    """They call the API directly, since their cohorts have digests and no genotypes."""

    def __init__(self, service: Kinmul, http: aiohttp.ClientSession) -> None:
        self._urls, self._http = service.url.split(","), http
        self._tokens = [service.administrator.add_user(f"user-{n}") for n in range(workload.USERS)]
        self.tiles: Counter[str] = Counter()
        self._cohorts: dict[workload.Source, str] = {}

    async def call(self, user: int, method: str, path: str, body: object = None) -> dict:
        url = f"{self._urls[hash((path, repr(body))) % len(self._urls)]}/v1{path}"
        headers = {"Authorization": f"Bearer {self._tokens[user]}"}
        while True:
            async with self._http.request(method, url, json=body, headers=headers) as answer:
                if answer.ok:
                    return await answer.json()
                if answer.status != 503:
                    raise RuntimeError(await answer.text())
            await asyncio.sleep(0.2)

    async def upload(self, source: workload.Source) -> None:
        shape = {"samples": source.samples, "markers": workload.MARKERS}
        upload = await self.call(0, "POST", "/uploads", {"key": secrets.token_hex(8), **shape})
        digests = [secrets.token_hex(32) for _ in range(chunk_count(**shape))]
        await self.call(0, "POST", f"/uploads/{upload['id']}/complete", {"digests": digests, "shared": True})
        self._cohorts[source] = upload["id"]

    async def run(self, request: workload.JobRequest) -> float:
        await asyncio.sleep(request.at)
        began, sides = time.monotonic(), {"a": self._cohorts[request.a], "b": self._cohorts[request.b]}
        job = await self.call(request.user, "POST", "/jobs", {**sides, "reuse": False})
        while job["state"] != "done":
            job = await self.call(request.user, "GET", f"/jobs/{job['id']}?wait=2")
        self.tiles.update(job["tiles"])
        return time.monotonic() - began


def _small_jobs(count: int, seconds: float) -> list[workload.JobRequest]:
    cohorts = [workload.Source(number, 2000, stocked=True) for number in range(40)]
    return [
        workload.JobRequest(
            seconds * n / count, n % workload.USERS, cohorts[n % 40], cohorts[n % 37], "fresh"
        )
        for n in range(count)
    ]


def _meter(service: Kinmul, driver: StandInDriver) -> Callable[[str, int], None]:
    """Gives a function that prints what has been used since."""
    began, cpu, counts = time.monotonic(), nodes.cpu_by_role(service.nodes), driver.counts.copy()

    def show(what: str, units: int) -> None:
        seconds, used, sent = (
            time.monotonic() - began,
            nodes.cpu_since(cpu, service.nodes),
            driver.counts - counts,
        )
        print(
            f"{what:<14}{units:>7}{seconds:>7.1f}{1000 * used['coordinator'] / units:>16.2f}"
            f"{used['coordinator'] / seconds:>7.2f}{used['ledger'] / seconds:>14.2f}"
            f"{sent['calls'] / units:>12.1f}{sent['calls'] / seconds:>9.0f}"
            f"{sent['bytes'] / seconds / 1e6:>7.2f}",
            flush=True,
        )

    return show


async def measure(service: Kinmul, config: Config, asked: argparse.Namespace) -> None:
    runner = await (driver := StandInDriver(config, asked.stand_ins)).start()
    small = _small_jobs(round(20 * asked.seconds), asked.seconds)
    jobs = round(asked.jobs_an_hour * asked.stand_ins * asked.seconds / 3600)
    mix = workload.requests(workload.Traffic(1, jobs, asked.seconds))
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        users = Users(service, http)
        await asyncio.sleep(8)  # for the pool to be registered
        print(f"{'':<14}  count      s  CPU ms for each  cores  ledger cores  calls each  calls/s   MB/s")
        show, sources = (
            _meter(service, driver),
            {each for one in [*small, *mix, LARGEST] for each in one.pair},
        )
        for source in sources:
            await users.upload(source)
        show("input chunks", driver.counts["confirm"])
        show = _meter(service, driver)
        await asyncio.sleep(asked.seconds)
        show("idle seconds", round(asked.seconds))
        for what, requests in ("small jobs", small), ("the users' mix", mix), ("the largest", [LARGEST]):
            show, own_s = _meter(service, driver), time.process_time()
            took = sorted(await asyncio.gather(*map(users.run, requests)))
            show(what, len(requests))
            print(f"  they took {statistics.median(took):.2f} s in the median, and at most {took[-1]:.2f}")
            print("  {total:,} tiles, {repeated:,} repeated and {decoded:,} decoded".format(**users.tiles))
            print(f"  the stand-ins used {time.process_time() - own_s:.1f} s of their one core")
            users.tiles.clear()
    await runner.cleanup()


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.large_pool", description=__doc__)
    parser.add_argument("--stand-ins", type=int, default=1000, help="how many workers")
    parser.add_argument("--seconds", type=float, default=20, help="of each part")
    parser.add_argument("--jobs-an-hour", type=float, default=12, help="of the users' mix, for each worker")
    options.add_cluster(parser, workers=0)
    options.add_data(parser)
    asked = parser.parse_args(argv)
    with open_kinmul(asked) as service:
        head = next(node for node in service.nodes if node.role == "head")
        argv = head.root.cmdline()
        config = load(Path(argv[argv.index("--config") + 1]))
        nodes.stop([head])
        uvloop.run(measure(service, config, asked))


if __name__ == "__main__":
    main()
