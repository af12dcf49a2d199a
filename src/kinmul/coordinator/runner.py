"""The part of a coordinator that claims jobs, keeps their leases and sees them through."""

import asyncio
import contextlib
import logging
import socket
import time
from collections.abc import Iterable
from functools import partial

from msgspec.structs import replace

from kinmul.analyses.steps.interface import Analysis
from kinmul.config import Config
from kinmul.coordinator import attendance
from kinmul.coordinator.cohorts.confirming import Confirmer
from kinmul.coordinator.cohorts.deriving import Deriver
from kinmul.coordinator.expecting import Herald
from kinmul.coordinator.jobs import adopting
from kinmul.coordinator.jobs.deputies import DelegatedJob, Deputies, Offer
from kinmul.coordinator.jobs.endings import Endings
from kinmul.coordinator.jobs.link import describe
from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.pulse import Pulse
from kinmul.coordinator.jobs.stepped import SteppedJob
from kinmul.coordinator.jobs.tending import Tender, repeat
from kinmul.coordinator.jobs.watchdog import Crash, Watchdog
from kinmul.coordinator.results.archiver import Archiver
from kinmul.coordinator.results.selecting import Selector
from kinmul.coordinator.sampling import Sampler
from kinmul.engine.client import Engine
from kinmul.errors import Refused, Unavailable
from kinmul.gateway.packing import OwnGateway
from kinmul.integrity import bucket
from kinmul.ledger import Ledger
from kinmul.ledger.records.ownership import Claim, Fenced
from kinmul.planning.census import Census
from kinmul.planning.memory import LARGEST_SEGMENT
from kinmul.planning.pool import WorkerView
from kinmul.pool.sessions import TICK_S, Pool
from kinmul.protocol.members import Member
from kinmul.store.client import Store

log = logging.getLogger(__name__)

LEASE_S = 3.0
# After an outage of the ledger every lease has lapsed, though no owner is at fault. So a job is taken over
# only once the ledger has shown it lapsed for this long, in which its owner would have renewed it.
NOTICE_S = 3.0
CUT_OFF_S = 5.0  # without workers, after which an owner lets its leases lapse
RENEW_EVERY_S = 1.0
CLAIM_EVERY_S = 0.5
SIZE_CLASSES = 3  # small, medium and large, as `admission.SIZE_CLASSES_S` divides them

Job = OwnedJob | SteppedJob | DelegatedJob


class Runner:
    def __init__(
        self, config: Config, name: str, ledger: Ledger, store: Store, engine: Engine, gateway: OwnGateway
    ) -> None:
        self.watchdog = Watchdog()
        self.endings = Endings()
        self._policy, self._coordinators = config.policy, config.nodes_of("coordinator")
        # A worker's disk must have room for many, and its memory for those that it archives at once.
        self._segment_bytes = min(
            LARGEST_SEGMENT, config.worker.tile_bytes // 16, config.worker.working_bytes // 64
        )
        self._name = name
        self._ledger = ledger
        self._engine = engine
        self._confirm_loss = partial(bucket.confirm_loss, ledger, store)
        self._recorded: dict[str, Member] | None = None  # the ledger's workers, as last read
        self._machines: set[str] = set()  # likewise, with those whose workers have all left
        self._registered: set[str] = set()  # actors that this coordinator has told the ledger of
        self._pool = Pool(name, engine, config.worker.link_bytes_s)
        stores = len(config.nodes_of("store")) / len(config.nodes_of("coordinator"))
        self._take_attendance = partial(attendance.take, config, self._pool, engine, ledger.members)
        self.confirmer = Confirmer(self._pool, engine, store, stores, ledger.members)
        self.selector = Selector(self._pool, engine)
        self.sampler = Sampler(self._pool, engine)
        self.herald = Herald(self._pool, engine, split_both=config.policy.split_both)
        self.deriver = Deriver(
            self._pool, engine, ledger.members, partial(bucket.refuse_if_lost, ledger, store)
        )
        self.archiver = Archiver(config, ledger, store, self._pool, engine, gateway, self.wake, name)
        self.deputies = Deputies(config, Offer(ledger, self._confirm_loss, self.report))
        self._owned: dict[str, tuple[Job, asyncio.Task[None]]] = {}
        self._tender = Tender(self._pool)
        self._lapsed_since: dict[str, float] = {}  # by job
        self._overdue: set[str] = set()  # the jobs that may be taken over
        self._had_workers_at = time.monotonic()
        self._woken = asyncio.Event()
        self._knows_members = False
        self._ready = False

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat(self._follow_engine, lambda: 0))
            group.create_task(repeat(self._take_attendance, lambda: 1))
            group.create_task(repeat(self._record_members, lambda: 0.25 + len(self._pool.sessions) / 400))
            group.create_task(repeat(self._renew, lambda: RENEW_EVERY_S))
            group.create_task(repeat(self._watch_leases, lambda: CLAIM_EVERY_S))
            group.create_task(repeat(self._claim, lambda: 0))
            group.create_task(self._tender.run())
            group.create_task(self._archive())

    async def relieve_the_silent(self, pulse: Pulse) -> None:
        """Takes a silent coordinator's young jobs before their leases end, and those that it left queued.

        If all the workers on its machine are silent too, then that machine is lost, and every job is taken.
        """
        machines = {node.name: await _address(node.host) for node in self._coordinators}

        async def relieve() -> None:
            await pulse.silence()
            # After that long, the leases have ended by themselves.
            recent = [name for name, seconds in pulse.unheard_s.items() if seconds < LEASE_S + NOTICE_S]
            lost = [name for name in recent if self._pool.has_lost(machines[name])]
            if self._has_workers and (lost or pulse.silent_s.keys() & recent):
                await self._ledger.pulses.end_leases(pulse.silent_s, lost)
                self.wake()

        await repeat(relieve, lambda: 0)

    @property
    def ready(self) -> bool:
        """Whether every registered worker has had its chance to answer since this coordinator started."""
        if not self._ready:
            self._ready = self._knows_members and all(
                session.tried for session in self._pool.sessions.values()
            )
        return self._ready

    def wake(self) -> None:
        self._woken.set()

    def user_of(self, job_id: str) -> str | None:
        """Whose job it is, if it runs here. `endings` then hears when it no longer does."""
        return owned[0].claim.user if (owned := self._owned.get(job_id)) else None

    def pool(self) -> list[WorkerView]:
        self._require_ready()
        return self._pool.views()

    def running_workers(self) -> dict[str, Member]:
        return self._engine.members

    def answering_workers(self) -> dict[str, Member]:
        return {name: each.member for name, each in self._pool.sessions.items() if each.answering}

    def worker_released(self, name: str) -> None:
        self._pool.lift_ban(name)

    def census(self) -> Census:
        self._require_ready()
        return self._pool.census

    def require_workers_in_service(self) -> None:
        """Refuses work that cannot be queued, if only an operator can bring two workers back."""
        self.census().require()
        members = [session.member for session in self._pool.sessions.values()]
        if (count := sum(not (each.draining or each.quarantined) for each in members)) < 2:
            raise Refused(
                "too-few-workers",
                f"this job needs 2 workers, and {count} of {len(members):,} are neither drained nor "
                "quarantined; submit it again once more are in service",
            )

    @property
    def lacks_second_machine(self) -> bool:
        return self._pool.lacks_second_machine

    @property
    def bearable_losses(self) -> int:
        return self._pool.bearable_losses

    def _require_ready(self) -> None:
        if not self.ready:
            raise Unavailable("this coordinator has only just started, and is still calling the workers")

    async def report(self, crash: Crash) -> None:
        """Counts a failure against its job, however long the ledger is away."""
        while True:
            with contextlib.suppress(Unavailable):
                return await self._ledger.ownership.owner_failed(crash.job_id, crash.epoch, crash.reason)
            await asyncio.sleep(0.2)

    def with_running(self, recorded: Iterable[Member]) -> list[Member]:
        """The ledger's workers, each described by its running process if it has one.

        Only workers that the ledger lists get work, so that a quarantine can always be recorded.
        """

        def latest(member: Member) -> Member:
            running = self._engine.members.get(member.name, member)
            return replace(running, quarantined=member.quarantined, draining=member.draining)

        return list(map(latest, recorded))

    async def _archive(self) -> None:
        while not self.ready:
            await asyncio.sleep(TICK_S)
        await self.archiver.run()

    async def _follow_engine(self) -> None:
        """A worker that restarts is used again at once, even while the ledger is away."""
        await self._engine.changed.wait()
        self._engine.changed.clear()
        self._update_pool()

    async def _record_members(self) -> None:
        """The ledger's list lets jobs be planned and queued while the workers are out of reach."""
        ledger, recorded, running = self._ledger.members, self._recorded or {}, self._engine.members.values()
        actors = {member.actor for member in running}
        if new := [
            each for each in running if each.actor not in self._registered or each.name not in recorded
        ]:
            await ledger.register(new, running)
        self._registered = actors
        departed = self._engine.departed(recorded.values())
        if gone := [each.actor for each in departed if not (each.quarantined or each.draining)]:
            await ledger.remove(gone)
        listed, self._machines = await ledger.all(), await ledger.machines()
        self._recorded = {member.name: member for member in listed}
        self._update_pool()

    def _update_pool(self) -> None:
        if self._engine.ready and self._recorded is not None:
            running = {member.machine for member in self._engine.members.values()}  # even if just forgotten
            listed = self.with_running(self._recorded.values()), self._machines | running
            self._pool.set_members(*listed)
            self.deputies.see_pool(*listed)
            self._knows_members = True

    @property
    def _has_workers(self) -> bool:
        return self._pool.live_count >= 2 and not self.lacks_second_machine

    async def _renew(self) -> None:
        """This coordinator may be the one that is cut off. It keeps its jobs until another takes them."""
        if self._has_workers:
            self._had_workers_at = time.monotonic()
        lease_s = LEASE_S if time.monotonic() - self._had_workers_at < CUT_OFF_S else 0
        if held := dict(self._owned):
            epochs = {job_id: job.claim.epoch for job_id, (job, _) in held.items()}
            for job_id in held.keys() - await self._ledger.ownership.renew(self._name, epochs, lease_s):
                held[job_id][1].cancel()

    async def _watch_leases(self) -> None:
        before, self._lapsed_since = self._lapsed_since, {}  # the count starts again if the ledger fails
        try:
            owners = await self._ledger.ownership.lapsed(lease_s=LEASE_S, has_workers=self._has_workers)
        except Unavailable:
            self._overdue = set()
            raise
        now = time.monotonic()
        self._lapsed_since = since = {job_id: before.get(job_id, now) for job_id in owners}
        self._overdue = {job for job in owners if owners[job] == self._name or now - since[job] >= NOTICE_S}
        if self._overdue - self._owned.keys():
            self.wake()

    async def _claim(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CLAIM_EVERY_S):
                await self._woken.wait()
        self._woken.clear()
        if not self.ready:
            return
        if (room := self._policy.running_jobs - len(self._owned)) > 0:
            await self._take(room)
        # Each size is sure of some places, or a small job would wait for a large one to end.
        for size_class in range(SIZE_CLASSES):
            running = sum(job.claim.size_class == size_class for job, _ in self._owned.values())
            room = self._policy.running_jobs // 4 - running
            if room > 0 and len(self._owned) >= self._policy.running_jobs:
                await self._take(room, size_class)

    async def _take(self, room: int, size_class: int | None = None) -> None:
        claims = await self._ledger.ownership.claim(
            self._name,
            lease_s=LEASE_S,
            limit=room,
            per_user=self._policy.running_jobs_per_user,
            live_workers=0 if self.lacks_second_machine else self._pool.live_count,
            overdue=self._overdue - self._owned.keys(),
            size_class=size_class,
        )
        for claim in claims:
            if former := self._owned.get(claim.job_id):  # it was reopened
                former[1].cancel()
            job = self._job_for(claim)
            task = asyncio.create_task(self._own(job, claim))
            task.add_done_callback(partial(self._disown, job))  # also if it is cancelled before it begins
            self._owned[claim.job_id] = job, task

    def _job_for(self, claim: Claim) -> Job:
        if isinstance(claim.plan.reducer, Analysis):
            return SteppedJob(claim, self._pool, self._ledger, self._engine, self._confirm_loss)
        delegated = (job for job, _ in self._owned.values() if isinstance(job, DelegatedJob))
        if link := self.deputies.choose(claim.plan.slots, delegated, self._pool.live_count):
            return DelegatedJob(claim, link, self._segment_bytes)
        return OwnedJob(
            claim, self._pool, self._ledger, self.watchdog, self._confirm_loss, self._segment_bytes
        )

    async def _own(self, job: Job, claim: Claim) -> None:
        log.info(
            "running at epoch %d, %d tiles done", claim.epoch, len(claim.done), extra={"job": claim.job_id}
        )
        try:
            if claim.plan.old_tiles:
                job.claim = await adopting.adopt(self._ledger, claim, self.archiver.hurry)
            await (job.run() if isinstance(job, SteppedJob | DelegatedJob) else self._tender.see_through(job))
        except Fenced:
            log.info("the job is no longer ours", extra={"job": claim.job_id})
        except bucket.NotLost as error:
            log.warning("the job is tried again, since %s", error, extra={"job": claim.job_id})
            await self.report(Crash(claim.job_id, claim.epoch, str(error)))
        except Exception as error:
            log.exception("the job's owner failed", extra={"job": claim.job_id})
            await self.report(Crash(claim.job_id, claim.epoch, describe(error)))

    def _disown(self, job: Job, task: asyncio.Task[None]) -> None:
        if self._owned.get(job.claim.job_id) == (job, task):
            del self._owned[job.claim.job_id]
        self.endings.announce(job.claim.job_id)
        self.wake()


async def _address(host: str) -> str:
    """Returns the address by which the workers on this host name their machine."""
    with contextlib.suppress(OSError):
        return await asyncio.to_thread(socket.gethostbyname, host)
    return host
