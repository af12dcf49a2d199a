"""A driver and its workers, which take as long over a task as the cost model says, and compute nothing.

Their segments are empty, so no table can be read, and nothing is archived.
"""

import asyncio
import contextlib
import gc
import time
from collections import Counter, defaultdict
from functools import cache, partial

import msgspec
import uvloop
from aiohttp import web

from kinmul.config import GIB, Config
from kinmul.engine.messages import RosterChanges, encode
from kinmul.net import calls, tls
from kinmul.planning import costs
from kinmul.planning.plan import Plan
from kinmul.planning.pool import VNNI, WorkerView
from kinmul.protocol import tasks
from kinmul.protocol.members import Member
from kinmul.protocol.vouchers import voucher
from kinmul.worker.resources.turns import Gate

RATE = 1e12  # multiply-adds a second
ROW_BYTES_S = 3e9  # at which a tile of one person passes over a panel
CHECK_S = 0.02
DIGEST = "0" * 64
TYPICAL = WorkerView(name="", machine="", rate=RATE, memory_bytes=2 * GIB)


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

    async def sync(self, assignment: tasks.Assignment) -> tasks.Report:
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
        vouched, wall_s = "", CHECK_S
        if isinstance(task, tasks.Multiply):
            plan = self._plans[job.job]
            stripe_s = _product_s(plan) * plan.relative_price(task.point)
            for _ in range(stripes := 1 + len(task.following)):
                async with self._thread.turn(job.rank + task.priority / 1000):
                    await asyncio.sleep(stripe_s)
            wall_s = stripes * stripe_s
        else:
            sources = [task.source] if isinstance(task, tasks.Check) else task.replies
            for source in sources:
                await self._made[job.job, job.epoch, source.task].wait()
            await asyncio.sleep(CHECK_S)
            used = tuple(source.task for source in sources)
        if isinstance(task, tasks.Check):
            vouched = voucher(self._keys[job.job, job.epoch, task.source.task], task.tile, DIGEST, 0, DIGEST)
        self._made[key := (job.job, job.epoch, task.id)].set()
        self._keys[key] = job.key
        self._outcomes[key] = tasks.Outcome(
            job.job,
            job.epoch,
            task.id,
            "done",
            digest=DIGEST,
            entries_hash=DIGEST,
            wall_s=wall_s,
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

    async def start(self) -> web.AppRunner:
        application = web.Application()
        application.add_routes(
            [
                web.get("/roster", self._serve_roster),
                web.get("/counts", self._serve_counts),
                web.get(calls.ROUTE, self._serve_calls),
            ]
        )
        await (runner := web.AppRunner(application, shutdown_timeout=0.1)).setup()
        trust, backlog = tls.pool_context(self._config, server=True), 4 * len(self._members)
        await web.TCPSite(runner, "127.0.0.1", self._port, ssl_context=trust, backlog=backlog).start()
        return runner

    async def _serve_roster(self, request: web.Request) -> web.StreamResponse:
        await (socket := web.WebSocketResponse()).prepare(request)
        await socket.send_bytes(encode(RosterChanges(self._members)))
        async for _ in socket:
            pass
        return socket

    async def _serve_counts(self, _: web.Request) -> web.StreamResponse:
        return web.json_response({"cpu_s": time.process_time(), **self.counts})

    async def _serve_calls(self, request: web.Request) -> web.StreamResponse:
        return await self._answerers[request.match_info["actor"]].serve(request)

    async def _answer(self, worker: StandIn, method: str, payload: bytes) -> bytes:
        self.counts.update({"calls": 1, "bytes": len(payload)})
        return encode(await worker.sync(decode(payload, type=tasks.Assignment)))


@cache
def _product_s(plan: Plan) -> float:
    reading_s = sum(plan.reply_shape) * plan.markers / 4 / ROW_BYTES_S
    return max(reading_s, costs.timing(plan, [TYPICAL]).product_s)


def _member(number: int, port: int) -> Member:
    name = f"worker-{number:04d}"
    return Member(
        **dict.fromkeys(("name", "actor", "node_start", "version"), name),
        machine=f"machine-{number // 8}",
        host="127.0.0.1",
        port=port,
        pid=1,
        protocol=tasks.PROTOCOL,
        kernel=VNNI,
        cores=1,
        rate=RATE,
        memory_bytes=TYPICAL.memory_bytes,
    )


def serve(config: Config, workers: int) -> None:
    async def run() -> None:
        await StandInDriver(config, workers).start()
        await asyncio.Future()

    gc.disable()  # a pause of this process would be one of the whole pool
    uvloop.run(run())
