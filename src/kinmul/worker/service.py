"""A worker: it takes assignments from coordinators and answers other workers."""

import asyncio
import contextlib
import logging
import os
import resource
import secrets
import shutil
import time
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from kinmul import __version__
from kinmul.arithmetic import kernel
from kinmul.check import trial
from kinmul.config import Config
from kinmul.data import chunks
from kinmul.errors import Refused
from kinmul.integrity.worker_witness import WorkerWitness
from kinmul.loops import keep_doing
from kinmul.net import calls, http, tls
from kinmul.planning.memory import MemoryBudget
from kinmul.planning.pool import threads_for
from kinmul.pool.membership import MembershipCopy
from kinmul.pool.spreading import Homes
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import (
    PROTOCOL,
    Adopt,
    Assignment,
    Confirm,
    CountCalls,
    Derive,
    Expect,
    Hold,
    JobAssignment,
    Load,
    Outcome,
    Pilot,
    Report,
)
from kinmul.protocol.tiles import Copy, Select
from kinmul.scheduling.fairness import NOTICEABLE_S
from kinmul.store.permits import FOLDER, Permits
from kinmul.store.signed import SignedStore
from kinmul.worker import peers, watching
from kinmul.worker.drills import Drill
from kinmul.worker.inputs.cache import DiskCache, Recent
from kinmul.worker.inputs.paged import PagedMemory
from kinmul.worker.inputs.rows import TRANSFERS, Inputs
from kinmul.worker.requests import confirming, selecting
from kinmul.worker.requests.deriving import Derivations
from kinmul.worker.requests.expecting import Expectations
from kinmul.worker.requests.piloting import Pilots
from kinmul.worker.resources.heap import Heap
from kinmul.worker.resources.link import Link
from kinmul.worker.resources.pulse import Pulse
from kinmul.worker.resources.room import Room
from kinmul.worker.resources.turns import NESTING, Cores, Demand, Gate, Threads, outranks
from kinmul.worker.resources.usage import UsageMeter
from kinmul.worker.segments import holding, serving
from kinmul.worker.segments.archiving import Copier, save_permits
from kinmul.worker.segments.held import Held
from kinmul.worker.segments.leftovers import FormerTiles
from kinmul.worker.segments.tile_files import TileFiles
from kinmul.worker.steps.service import METHODS, StepJobs
from kinmul.worker.tasks import gathering
from kinmul.worker.tasks.context import Equipment, JobContext
from kinmul.worker.tasks.jobs import JobTasks

log = logging.getLogger(__name__)

ORPHAN_S = 30.0  # a coordinator that has been silent this long has lost its leases
DRAIN_S = 5.0
ARCHIVE_S = 4.0
SHORT_JOB_S = 5.0  # archiving yields to jobs with less work left. A longer one would let the backlog grow
STORE_DEADLINE_S = 45.0  # the bundled store takes 27 s to call an object rotten

_decode_assignment = msgspec.msgpack.Decoder(Assignment).decode


@dataclass
class Caller:
    """A coordinator, as this worker knows it."""

    sequence: int = -1
    called_at: float = 0
    report_by: float = 0  # even if no outcome is due
    told: Report = field(default_factory=Report)  # the last that it was sent
    news: asyncio.Event = field(default_factory=asyncio.Event)
    pool: MembershipCopy = field(default_factory=MembershipCopy)
    down: frozenset[str] = frozenset()  # the workers that do not answer it

    def report_now(self) -> None:
        self.report_by = 0
        self.news.set()


@dataclass(frozen=True)
class Site:
    """Where a worker runs."""

    name: str
    machine: str
    node_start: str
    host: str
    port: int  # on which it serves other workers; 0 is any
    directory: Path
    cores: float
    temporary: bool = False  # nobody else would remove its folder when it leaves
    former: tuple[Path, ...] = ()  # the folders of former workers, whose tiles it looks after
    rack: str = ""


class Worker:
    member: Member  # once it has started

    def __init__(self, config: Config, site: Site) -> None:
        self._config = config
        self._site = site
        self._jobs: dict[str, JobTasks] = {}
        self._callers: dict[str, Caller] = {}
        self._draining = False
        self._pulse = Pulse()
        self._former = FormerTiles(site.former)

    async def start(self) -> None:
        kernel.prove()
        trial.prove()
        site, rate = self._site, kernel.rate() * self._site.cores
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # a few for each peer
        self._equipment = _equip(self._config, site)
        self._confirmations = confirming.Confirmations(self._equipment, self._config.worker.working_bytes)
        self._derivations = Derivations(self._equipment)
        self._pilots = Pilots(self._equipment)
        self._steps = StepJobs(self._config, self._equipment, lambda: self.member)
        self._expected = Expectations(
            site.name, self._equipment.inputs, self._equipment.cache, self._runs_long_job
        )
        self._copier = Copier(self._equipment.tiles, self._equipment.store, self._runs_short_job_besides)
        self._watch = watching.Watch(site.name, self._equipment.peers.probe, site.cores)
        actor = f"{site.name}/{secrets.token_hex(6)}"
        self._server = _server(
            self._config,
            self._equipment,
            calls.Answerer(actor, self.handle),
            self._confirmations,
            self._steps,
            WorkerWitness(self._config, site.directory),
            Link(_machine_folder(self._config, site) / "queue-out"),
        )
        port = await self._server.start(site.host, site.port)
        loops = (
            self._look_for_news,
            self._pulse.beat,
            self._equipment.meter.run,
            self._save_permits,
            self._expire,
            self._expected.run,
        )
        self._loops = asyncio.gather(*map(keep_doing, loops))
        self.member = Member(
            name=site.name,
            machine=site.machine,
            rack=site.rack or self._config.worker.rack,
            host=site.host,
            port=port,
            pid=os.getpid(),
            actor=actor,
            node_start=site.node_start,
            version=__version__,
            protocol=PROTOCOL,
            cores=site.cores,
            rate=rate,
            memory_bytes=self._config.worker.working_bytes,
            kernel=kernel.name(),
        )

    def look_after(self, folders: list[Path]) -> None:
        """In place of `Site.former`, where that changes while the worker runs. Any thread may call it."""
        self._former = FormerTiles(folders)

    async def archive(self) -> bool:
        """Takes no more work, and copies its tiles to the store for a while. True if it should go on."""
        self._draining = True
        for caller in self._callers.values():
            caller.news.set()
        return await self._copier.copy_all(ARCHIVE_S)

    async def drain(self) -> None:
        """After `archive`, serves its replies a little longer, and archives what it makes meanwhile."""
        deadline = time.monotonic() + DRAIN_S
        while any(job.busy for job in self._jobs.values()) and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        await asyncio.gather(asyncio.sleep(0.5 if self._jobs else 0), self._copier.copy_all(1))
        if self._site.temporary:
            # Tiles that could not be archived stay for the next worker on this machine, which takes its name.
            keep = bool(self._equipment.tiles.unarchived())
            shutil.rmtree(self._site.directory / ("cache" if keep else ""), ignore_errors=True)

    async def handle(self, method: str, payload: bytes) -> bytes:
        if method == "sync":
            return msgspec.msgpack.encode(await self._sync(_decode_assignment(payload)))
        if method == "confirm":
            request = msgspec.msgpack.decode(payload, type=Confirm)
            return msgspec.msgpack.encode(await self._confirmations.answer(request))
        if method == "expect":
            self._expected.hear(msgspec.msgpack.decode(payload, type=Expect))
            return b""
        if method == "count":
            return await self._derivations.count_with_checksum(
                msgspec.msgpack.decode(payload, type=CountCalls)
            )
        if method == "derive-chunk":
            return await self._derivations.derive(msgspec.msgpack.decode(payload, type=Derive))
        if method == "pilot":
            pilot = msgspec.msgpack.decode(payload, type=Pilot)
            return msgspec.msgpack.encode(await self._pilots.answer(pilot))
        if method == "archive":
            return msgspec.msgpack.encode(
                await self._copier.answer(msgspec.msgpack.decode(payload, type=Copy))
            )
        if method == "hold":
            segment = msgspec.msgpack.decode(payload, type=Hold)
            await holding.take_copy(self._equipment.tiles, self._equipment.peers, segment)
            return b""
        if method == "select":
            wanted = msgspec.msgpack.decode(payload, type=Select)
            return msgspec.msgpack.encode(await selecting.select(self._equipment, wanted))
        if method == "adopt":
            new = msgspec.msgpack.decode(payload, type=Adopt)
            await self._equipment.inputs.adopt(new.cohort, chunks.digest(new.index), new.index, new.chunks)
            return b""
        if method in METHODS:
            return await self._steps.handle(method, payload)
        raise ValueError(f"a worker has no method {method!r}")

    async def _sync(self, assignment: Assignment) -> Report:
        """Returns when there is an outcome to report, when a newer assignment comes, or after `hold_s`."""
        if (caller := self._callers.get(assignment.coordinator)) is None:
            caller = self._callers[assignment.coordinator] = Caller()
        if assignment.pool and caller.pool.apply(assignment.pool):
            self._equipment.inputs.homes = Homes(pool := caller.pool.addresses)
            self._watch.see_pool(pool)
        for release in assignment.releases:  # also of an assignment that was overtaken
            self._equipment.tiles.release(release)
            self._former.release(release)
        if assignment.sequence <= caller.sequence:
            return Report(draining=self._draining, pool_version=caller.pool.version)
        caller.sequence, caller.called_at = assignment.sequence, time.monotonic()
        caller.report_by = caller.called_at + assignment.hold_s
        caller.news.set()
        news = caller.news = asyncio.Event()
        for peer in assignment.absent:
            self._equipment.peers.cool_down(peer)
        caller.down = frozenset(assignment.down)
        self._equipment.peers.down = caller.down.intersection(*(each.down for each in self._callers.values()))
        needs_plan, refused = self._apply_all(assignment)
        for job in self._jobs_of(assignment.coordinator).keys() - {each.job for each in assignment.jobs}:
            self._jobs.pop(job).drop()
        if not (needs_plan or refused) and caller.pool.version:  # or it says at once what it lacks
            await self._wait_for_news(assignment, news)
        outcomes = refused + tuple(
            o for job in self._jobs_of(assignment.coordinator).values() for o in job.outcomes.values()
        )
        caller.told, holdings = self._condition(assignment.coordinator), self._equipment.tiles.holdings()
        holdings += self._former.holdings()
        own = {"outcomes": outcomes, "needs_plan": needs_plan, "pool_version": caller.pool.version}
        return replace(caller.told, holdings=holdings, **own)

    def _condition(self, coordinator: str) -> Report:
        """What a report says beside the outcomes of that coordinator's own tasks."""
        others = (job for job in self._jobs.values() if job.coordinator != coordinator)
        return Report(
            loads=tuple(Load(job.context.rank, job.remaining_s) for job in others if job.busy),
            draining=self._draining,
            stalled=self._pulse.stalled,
            usage=self._equipment.meter.usage,
            silent=self._watch.silent,
            lacks_room=self._equipment.tiles.lacks_room,
        )

    async def _save_permits(self) -> None:
        await save_permits(self._equipment.tiles, self._equipment.store.permits)

    async def _look_for_news(self) -> None:
        """A report that is being held back goes at once if it would change where new jobs are placed."""
        while True:
            await asyncio.sleep(self._watch.pause_s)
            await self._watch.look()
            for name, caller in self._callers.items():
                if watching.is_news(caller.told, self._condition(name)):
                    caller.report_now()

    async def _wait_for_news(self, assignment: Assignment, news: asyncio.Event) -> None:
        """Until some job's outcomes are due, a newer assignment has come, or `hold_s` is over."""
        caller, was_draining = self._callers[assignment.coordinator], self._draining
        while caller.sequence == assignment.sequence and self._draining == was_draining:
            jobs = self._jobs_of(assignment.coordinator).values()
            due = min([caller.report_by, *(job.report_at for job in jobs)])
            if (wait_s := due - time.monotonic()) <= 0:
                break
            news.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    await news.wait()

    def _apply_all(self, assignment: Assignment) -> tuple[tuple[str, ...], tuple[Outcome, ...]]:
        """Returns the jobs whose plans are needed, and an error for each task whose plan is refused."""
        needs_plan, refused = list[str](), list[Outcome]()
        for job in assignment.jobs:
            try:
                if not self._apply(assignment.coordinator, job):
                    needs_plan.append(job.job)
            except Refused as refusal:
                refused += (
                    Outcome(job.job, job.epoch, each.id, "error", detail=str(refusal)) for each in job.tasks
                )
        return tuple(needs_plan), tuple(refused)

    def _apply(self, coordinator: str, assignment: JobAssignment) -> bool:
        """False if the plan is needed first."""
        job = self._jobs.get(assignment.job)
        if job and job.context.epoch > assignment.epoch:
            return True  # from an owner that has been replaced
        # A ledger that has lost a claim gives its epoch again. Each claim has its own key and its own tasks.
        if job and (job.context.epoch, job.context.key) != (assignment.epoch, assignment.key):
            self._jobs.pop(assignment.job).drop()
            job = None
        if job is None:
            if not assignment.plan:
                return False
            context = JobContext(
                assignment.job, assignment.epoch, assignment.plan, self._equipment, assignment.marker_lists
            )
            job = JobTasks(context, coordinator, lambda: self._callers[coordinator].news.set())
            self._jobs[assignment.job] = job
            self._expected.job_came(context.plan.a, context.plan.b)
            self._warn_outranked(coordinator, assignment)
        job.apply(assignment)
        return True

    def _warn_outranked(self, coordinator: str, new: JobAssignment) -> None:
        """The owners of the jobs that now have to wait would otherwise take this worker for a straggler."""
        for job in self._jobs.values() if new.remaining_s > NOTICEABLE_S else ():
            if job.busy and job.coordinator != coordinator and outranks(new.rank, job.context.rank):
                self._callers[job.coordinator].report_now()

    def _runs_long_job(self) -> bool:
        return self._steps.has_jobs or any(
            job.busy and job.remaining_s >= SHORT_JOB_S for job in self._jobs.values()
        )

    def _runs_short_job_besides(self, job_id: str) -> bool:
        others = (job for name, job in self._jobs.items() if name != job_id)
        return any(job.busy and job.remaining_s < SHORT_JOB_S for job in others)

    def _jobs_of(self, coordinator: str) -> dict[str, JobTasks]:
        return {name: job for name, job in self._jobs.items() if job.coordinator == coordinator}

    async def _expire(self) -> None:
        while True:
            await asyncio.sleep(ORPHAN_S / 3)
            await asyncio.to_thread(self._equipment.inputs.expire, self._config.policy.erase_within_s)
            self._equipment.sketches.expire(self._config.policy.erase_within_s)
            self._steps.expire()
            for name, caller in list(self._callers.items()):
                if time.monotonic() - caller.called_at > ORPHAN_S:
                    for job in self._jobs_of(name):
                        self._jobs.pop(job).drop()
                    del self._callers[name]


def _caches_beside(directory: Path, *, other_nodes: bool) -> list[Path]:
    """Those of its node's other workers, and perhaps of the nodes whose folders lie beside that one's."""
    caches = directory.parents[1].glob("*/*/cache") if other_nodes else directory.parent.glob("*/cache")
    return [cache for cache in caches if cache.parent != directory]


def _machine_folder(config: Config, site: Site) -> Path:
    """The folder that holds those of all the workers which share their caches with this one."""
    return site.directory.parents[config.worker.share_cache]


def _server(
    config: Config,
    equipment: Equipment,
    answerer: calls.Answerer,
    uploads: confirming.Confirmations,
    steps: StepJobs,
    witness: WorkerWitness,
    outbound: Link,
) -> http.HttpServer:
    inputs, pieces = equipment.inputs, partial(gathering.own_answer, equipment)
    routes = peers.routes(
        inputs.answer,
        pieces,
        equipment.store,
        inputs.has,
        outbound,
        inputs.answer_along,
    )
    routes |= serving.routes(equipment.tiles) | uploads.routes() | steps.routes() | witness.routes()
    trust = tls.pool_context(config, server=True)
    return http.HttpServer(
        config.secrets.pool_key, trust, routes, {calls.ROUTE: answerer.serve}, peers.plain_paths(config)
    )


def _equip(config: Config, site: Site) -> Equipment:
    threads, directory = threads_for(site.cores), site.directory
    budget, cores = MemoryBudget(config.worker.working_bytes, threads), Cores(threads)
    permits, demand = Permits(config, [directory / FOLDER]), Demand()
    store = SignedStore(config, permits, deadline_s=STORE_DEADLINE_S)
    client = http.HttpClient(config.secrets.pool_key, tls.pool_context(config))
    others = peers.Peers(client, plain_pieces=bool(peers.plain_paths(config)))
    neighbours = partial(_caches_beside, directory, other_nodes=config.worker.share_cache)
    disk = DiskCache(directory / "cache", config.worker.cache_bytes, neighbours)
    inbound = Link(_machine_folder(config, site) / "queue-in", TRANSFERS)
    return Equipment(
        name=site.name,
        budget=budget,
        heap=Heap(budget.total),
        store=store,
        peers=others,
        inputs=Inputs(
            site.name, disk, budget.recent_inputs, others, store, inbound, budget.lent_to_inputs, threads
        ),
        cache=disk,
        of_markers=PagedMemory(budget.of_markers, disk),
        to_keep=Room(budget.to_keep),
        totals=Recent(budget.band_totals),
        held=Held(budget.replies),
        tiles=TileFiles(directory / "tiles", config.worker.tile_bytes, disk.shrink),
        sketches=Recent(budget.sketches),
        drill=Drill(),
        demand=demand,
        meter=UsageMeter(site.cores),
        next_products=Gate(2 * threads + threads // 4),
        product_gate=Gate(threads, extra=threads // 4),
        product_threads=Threads(NESTING * threads, niceness=10, cores=cores),
        passing_threads=Threads(NESTING * threads, niceness=0, cores=cores),
        tile_gate=Gate(budget.tile_tasks),
        tile_threads=Threads(budget.tile_tasks, niceness=0, cores=cores),
        to_check=Room(budget.to_check),
        to_decode=Room(budget.to_decode),
        unsynced=Room(budget.unsynced),
    )
