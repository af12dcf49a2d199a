"""A worker: it takes orders from coordinators and answers other workers."""

import asyncio
import contextlib
import logging
import os
import resource
import secrets
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from kinmul import kernel, tls
from kinmul.config import Config, Node
from kinmul.errors import KinmulError, Unavailable
from kinmul.mesh import lanes, messages
from kinmul.scheduling import costs
from kinmul.scheduling.memory import Budget
from kinmul.scheduling.messages import PROTOCOL, Brief, Confirm, JobOrders, Orders, Report
from kinmul.scheduling.pool import slots_for
from kinmul.store.client import Store
from kinmul.worker import confirming, gathering, requests
from kinmul.worker.cache import DiskCache, Recent
from kinmul.worker.context import Equipment, JobContext
from kinmul.worker.drills import Drill
from kinmul.worker.fetching import Fetcher
from kinmul.worker.heap import Heap
from kinmul.worker.held import Held
from kinmul.worker.inputs import Inputs
from kinmul.worker.jobs import JobTasks
from kinmul.worker.pulse import Pulse
from kinmul.worker.turns import Gate, Threads

log = logging.getLogger(__name__)

ORPHAN_S = 30.0  # a coordinator that has been silent this long has lost its leases
DRAIN_S = 5.0
STORE_DEADLINE_S = 45.0  # the bundled store takes 27 s to call an object rotten
COHORTS_REPORTED = 64

_decode_orders = msgspec.msgpack.Decoder(Orders).decode


@dataclass
class Caller:
    """A coordinator, as this worker knows it."""

    sequence: int = -1
    called_at: float = 0
    cached: tuple[str, ...] = ()  # what it was last told
    news: asyncio.Event = field(default_factory=asyncio.Event)


class Worker:
    def __init__(self, config: Config, node: Node, directory: Path, called: Callable[[], None]) -> None:
        self.card = messages.Card(node.host, node.port, secrets.token_hex(6))
        self._called = called
        self._config = config
        self._node = node
        self._directory = directory
        self._cores = config.worker.cores or len(os.sched_getaffinity(0))
        self._jobs: dict[str, JobTasks] = {}
        self._callers: dict[str, Caller] = {}
        self._cohorts: Recent[str, bool] = Recent(config.worker.cache_bytes)
        self._draining = False
        self._pulse = Pulse()

    async def start(self) -> None:
        kernel.prove()
        self._rate = kernel.rate() * self._cores
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # two lanes for each peer
        self._equipment = _equip(self._config, self._node, self._directory, slots_for(self._cores))
        self._confirmations = confirming.Confirmations(self._equipment)
        endpoint, key = (self._node.host, self._node.port), self._config.secrets.lane_key.encode()
        self._server = await lanes.serve(endpoint, key, tls.server_context(self._config), self._answer)
        self._beating = asyncio.create_task(self._pulse.beat())
        self._sweeper = asyncio.create_task(self._sweep())

    def member_facts(self) -> dict[str, Any]:
        return {
            "rate": self._rate,
            "memory_bytes": self._config.worker.memory_bytes,
            "cores": self._cores,
            "kernel": kernel.name(),
            "protocol": PROTOCOL,
        }

    async def drain(self) -> None:
        """Tells the coordinators to go round this worker, and serves its replies a little longer."""
        self._draining = True
        for caller in self._callers.values():
            caller.news.set()
        deadline = time.monotonic() + DRAIN_S
        while any(job.busy for job in self._jobs.values()) and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.5 if self._jobs else 0)

    async def _take(self, call: messages.Call) -> bytes:
        if call.run != self.card.run:
            return messages.failure(Unavailable(f"{self._node.name} has started again since"))
        self._called()
        try:
            return messages.success(await self._handle(call.method, call.payload))
        except KinmulError as error:
            return messages.failure(error)
        except Exception as error:
            log.exception("the call %r failed", call.method)
            return messages.failure(Unavailable(f"the worker failed at {call.method!r}: {error!r}"))

    async def _handle(self, method: str, payload: bytes) -> bytes:
        if method == "sync":
            return requests.encode(await self._sync(_decode_orders(payload)))
        if method == "confirm":
            request = msgspec.msgpack.decode(payload, type=Confirm)
            return requests.encode(await self._confirmations.answer(request))
        raise ValueError(f"a worker has no method {method!r}")

    async def _sync(self, orders: Orders) -> Report:
        """Returns when there is an outcome to report, when newer orders come, or after `hold_s`."""
        caller = self._callers.setdefault(orders.coordinator, Caller())
        if orders.sequence <= caller.sequence:
            return Report(draining=self._draining)
        caller.sequence, caller.called_at = orders.sequence, time.monotonic()
        caller.news.set()
        news = caller.news = asyncio.Event()
        unbriefed = tuple(each.job for each in orders.jobs if not self._obey(orders.coordinator, each))
        for job in self._jobs_of(orders.coordinator).keys() - {each.job for each in orders.jobs}:
            self._jobs.pop(job).drop()
        if not unbriefed and not any(job.outcomes for job in self._jobs_of(orders.coordinator).values()):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(orders.hold_s):
                    await news.wait()
        outcomes = tuple(
            o for job in self._jobs_of(orders.coordinator).values() for o in job.outcomes.values()
        )
        backlog_s = sum(
            job.remaining_s for job in self._jobs.values() if job.coordinator != orders.coordinator
        )
        return Report(
            outcomes, unbriefed, backlog_s, self._cached_news(caller), self._draining, self._pulse.stalled
        )

    def _obey(self, coordinator: str, orders: JobOrders) -> bool:
        """False if this job's brief is needed first."""
        job = self._jobs.get(orders.job)
        if job and job.context.epoch > orders.epoch:
            return True  # from an owner that has been replaced
        if job and job.context.epoch < orders.epoch:
            self._jobs.pop(orders.job).drop()
            job = None
        brief = msgspec.msgpack.decode(orders.brief, type=Brief) if orders.brief else None
        if job is None:
            if brief is None:
                return False
            context = JobContext(orders.job, orders.epoch, brief, self._equipment)
            job = JobTasks(context, coordinator, lambda: self._callers[coordinator].news.set())
            self._jobs[orders.job] = job
            for name, size in costs.kept(brief.plan).items():
                self._cohorts.put(name, True, size)
        elif brief:
            job.context.roster = brief.roster
        job.obey(orders)
        return True

    def _jobs_of(self, coordinator: str) -> dict[str, JobTasks]:
        return {name: job for name, job in self._jobs.items() if job.coordinator == coordinator}

    def _cached_news(self, caller: Caller) -> tuple[str, ...] | None:
        cached = tuple(sorted(self._cohorts.keys()[-COHORTS_REPORTED:]))
        news, caller.cached = (None if cached == caller.cached else cached), cached
        return news

    def _answer(self, frame: bytearray) -> bytes | Awaitable[lanes.Bytes]:
        want = requests.decode_request(frame)
        if isinstance(want, messages.Call):
            return self._take(want)
        if isinstance(want, requests.WantPiece):
            return requests.encode(gathering.own_answer(self._equipment, want.tag))
        return self._equipment.inputs.answer(want)

    async def _sweep(self) -> None:
        while True:
            await asyncio.sleep(ORPHAN_S / 3)
            self._cohorts.expire(self._config.policy.erase_within_s)
            await asyncio.to_thread(self._equipment.inputs.expire, self._config.policy.erase_within_s)
            for name, caller in list(self._callers.items()):
                if time.monotonic() - caller.called_at > ORPHAN_S:
                    for job in self._jobs_of(name):
                        self._jobs.pop(job).drop()
                    del self._callers[name]


def _caches_beside(directory: Path) -> list[Path]:
    """Also those that are not there yet, since the workers of a machine start together."""
    return [folder / "cache" for folder in directory.parent.glob("*/") if folder != directory]


def _equip(config: Config, node: Node, directory: Path, slots: int) -> Equipment:
    budget = Budget(config.worker.memory_bytes, slots)
    store = Store(config, deadline_s=STORE_DEADLINE_S)
    links = lanes.Lanes(config.secrets.lane_key.encode(), tls.client_context(config))
    neighbours = partial(_caches_beside, directory) if config.worker.share_cache else tuple
    disk = DiskCache(directory / "cache", config.worker.cache_bytes, neighbours)
    return Equipment(
        name=node.name,
        budget=budget,
        heap=Heap(budget.total),
        store=store,
        lanes=links,
        inputs=Inputs(disk, budget.recent_inputs, Fetcher(node.name, links, store)),
        held=Held(budget.replies),
        sketches=Recent(budget.sketches),
        drill=Drill(),
        product_gate=Gate(slots),
        product_threads=Threads(slots, niceness=10),
        chore_gate=Gate(budget.chores),
        chore_threads=Threads(budget.chores, niceness=0),
    )
