"""A job that this coordinator owns: it feeds the job's scheduler events, and carries out its instructions."""

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Concatenate, ParamSpec, TypeVar

import msgspec

from kinmul.coordinator import second_racks
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.errors import Unavailable
from kinmul.ledger import Ledger
from kinmul.ledger.records.ownership import Claim, Fenced, JobProgress
from kinmul.planning import costs
from kinmul.planning.memory import LARGEST_SEGMENT
from kinmul.planning.pool import WorkerView
from kinmul.pool.sessions import Pool, WorkerSession
from kinmul.protocol import vouchers
from kinmul.protocol.tasks import Address, Check, Fault, JobAssignment, Load, Outcome, Usage, slots_named
from kinmul.protocol.tiles import Release, VerifiedTile
from kinmul.scheduling import fairness
from kinmul.scheduling.batching import open_stripes
from kinmul.scheduling.events import (
    Event,
    Outranked,
    PoolSeen,
    TaskEnded,
    TimePassed,
    WorkerDown,
    WorkerReleased,
    WorkerSilent,
    WorkerUp,
)
from kinmul.scheduling.job import JobScheduler
from kinmul.scheduling.outlook import Outlook
from kinmul.scheduling.placement import panel_of

log = logging.getLogger(__name__)

COMMIT_EVERY_S = 0.25
# A call to the ledger has 5 s, and 60,000 tiles did not fit in that. So many pile up during an outage.
TILES_PER_CALL, ROWS_PER_CALL = 2000, 20_000
PROGRESS_EVERY_S = 2.0
SURVEY_EVERY_S = 0.5
SHORT_S, SHORT_TICK_S = 1.0, 0.02  # a job with less time left than the first ticks as often as the second
# The scan for late tasks goes through all that are under way, so it may take only this share of the time. If
# it could fill the event loop, reports would lie unread, and their tasks would look late too.
SCAN_SHARE, LONGEST_REST_S = 0.03, 1.0
HELD = "its turn: the workers are busy with more urgent jobs"

P = ParamSpec("P")
T = TypeVar("T")


def _step(method: Callable[Concatenate["OwnedJob", P], T]) -> Callable[Concatenate["OwnedJob", P], T | None]:
    """Runs a method as one step of the job, under the watchdog.

    The pool and the runner serve all jobs, so an error must not reach them. `run` raises it instead.
    """

    @functools.wraps(method)
    def contained(self: "OwnedJob", /, *args: P.args, **kwargs: P.kwargs) -> T | None:
        if self._error is None:
            try:
                with self._watchdog.step(self.claim.job_id, self.claim.epoch):
                    return method(self, *args, **kwargs)
            except Exception as error:
                self._error = self._error or error
                self._urgent.set()
        return None

    return contained


class OwnedJob:
    def __init__(
        self,
        claim: Claim,
        pool: Pool,
        ledger: Ledger,
        watchdog: Watchdog,
        confirm_failure: Callable[[str], Awaitable[None]] | None = None,
        segment_bytes: int = LARGEST_SEGMENT,
    ) -> None:
        self._segment_bytes = segment_bytes
        self._confirm_failure = confirm_failure  # it raises, unless the reason holds
        self.claim = claim
        self.protocol = claim.plan.protocol
        self.remaining_s = 0.0
        self.is_held = False  # it deals no task until `let_go`
        self.is_crowded = False  # as in `TimePassed`
        self.dealt_at = -math.inf  # when it dealt its first
        self._held_s = 0.0
        self._pool = pool
        self._ledger = ledger
        self._watchdog = watchdog
        self._error: Exception | None = None
        self._job: JobScheduler | None = None  # until there is a worker for it
        self._outlook: Outlook | None = None  # likewise
        self._earlier_s = 0.0  # from the job's first start until `_job` was made
        self._rows_recorded = 0  # of the timeline
        self._stripes_recorded = 0
        self._workers_recorded: int | None = None  # how many of the job's, which only ever get more
        self._roster: list[Address] = []
        self._plan = msgspec.json.encode(claim.plan)
        self._verified: list[VerifiedTile] = []
        # The digest and the holders of each segment that is committed, and not yet seen to be archived.
        self._on_holders: dict[int, tuple[str, Sequence[str]]] = {}
        self._knows_earlier = False  # that has the segments of earlier owners too
        self._accused: list[tuple[str, str]] = []
        self._urgent = asyncio.Event()
        self._events: list[Event] = []
        self._early_tick: asyncio.TimerHandle | None = None
        self._began = self._survey_at = self._next_scan_at = time.monotonic()
        self._over = False
        self._secret = secrets.token_bytes(32)  # from which the workers' keys are made

    async def run(self) -> None:
        """Returns when the job's end is in the ledger, or when it is no longer ours. Any error is a bug."""
        try:
            self.tick()
            await self._record()
        except Fenced:
            log.info("the job is no longer ours", extra={"job": self.claim.job_id})
        finally:
            self._leave_workers()

    def let_go(self) -> None:
        self.is_held, self._held_s = False, time.monotonic() - self._began
        self.tick()

    @_step
    def tick(self) -> None:
        now = time.monotonic()
        if self._over or self.is_held:
            return
        if self._job is None:
            workers = self._first_workers() if self._pool.live_count else []
            if not any(each.live for each in workers):
                return
            claim, self.dealt_at, self._survey_at = self.claim, now, now + SURVEY_EVERY_S
            self._job = JobScheduler(
                claim.table_id,
                claim.epoch,
                claim.plan,
                claim.done,
                workers,
                now,
                machines=self._pool.topology.machines,
                health=self._pool.health,
                # A ledger that has lost a claim gives its epoch again, and tiles are released by task.
                first_task=secrets.randbits(30) << 32,
                lost=claim.lost,
                segment_bytes=self._segment_bytes,
            )
            self._stripes_recorded = max(self._job.stripes_done, claim.stripes_shown)
            self._earlier_s = claim.running_s + now - self._began
            forecast_s = claim.forecast_s or costs.forecast(claim.plan, workers).cold_seconds
            self._outlook = Outlook(
                self._job.state,
                forecast_s,
                costs.tile_count(claim.plan) - claim.plan.old_tiles,
                self._earlier_s,
                self._held_s,
            )
        if now >= self._survey_at:
            self._survey_at = now + SURVEY_EVERY_S
            self._notice_returns(self._job)
            self._events += [self._outranked(self._job), self._survey()]
            self._decide()
            if self._outlook:
                unwell = set(self._pool.health.unwell(now))
                self._outlook.look(self._pool.round_trip_s, self._usages(self._job), unwell)
        self._decide()  # reports that have arrived come first, and do not count as time spent scanning
        if now >= self._next_scan_at:
            began = time.thread_time()
            self._events.append(TimePassed(self._pool.round_trip_s, self.is_crowded))
            self._decide()
            self._next_scan_at = now + min(LONGEST_REST_S, (time.thread_time() - began) / SCAN_SHARE)
        # The runner's ticks are too far apart for a job that takes a fraction of a second.
        if self._early_tick:
            self._early_tick.cancel()
        if self.remaining_s < SHORT_S and now - self._began < 10 * SHORT_S:
            self._early_tick = asyncio.get_running_loop().call_later(
                max(SHORT_TICK_S, self._pool.lag_s), self.tick
            )

    @_step
    def assignment_for(self, name: str, *, with_plan: bool = False) -> JobAssignment:
        job, claim = self._scheduler, self.claim
        tasks = job.tasks_of(name)
        return JobAssignment(
            claim.table_id,
            claim.epoch,
            claim.rank,
            self.remaining_s,
            tasks,
            tuple(job.state.by_name[name].held),
            job.report_delay_s(name),
            self._plan if with_plan else b"",
            {slot: self._roster[slot] for slot in slots_named(tasks)},
            vouchers.key_for(self._secret, name),
            claim.marker_lists if with_plan else b"",
        )

    def load_on(self, name: str) -> Load | None:
        slot = self._job and self._job.state.by_name.get(name)
        return Load(self.claim.rank, self.remaining_s) if slot and (slot.queued or slot.tile_tasks) else None

    def reported(self, name: str, outcome: Outcome) -> None:
        self._queue_event(TaskEnded(name, outcome))

    @_step
    def worker_changed(self, name: str, *, up: bool, for_good: bool) -> None:
        if up:
            self._note_address(name)
        self._queue_event(WorkerUp(name) if up else WorkerDown(name, for_good))

    def worker_silent(self, name: str) -> None:
        self._queue_event(WorkerSilent(name))

    async def release_leftovers(self, sessions: list[WorkerSession]) -> None:
        """Has these workers drop the tiles that no owner will ever commit, and that would fill their room.

        They are those of earlier epochs and of a worker's earlier process, and copies from another rack that
        the ledger was not told of. What the workers have reported and the uncommitted tiles are noted before
        the ledger is asked, so that one which is copied or committed meanwhile is not missed.
        """
        if not self._knows_earlier:  # the workers will keep these, and not report them again
            self._on_holders = await self._ledger.archive.on_holders(self.claim.job_id) | self._on_holders
            self._knows_earlier = True
        claim, uncommitted = self.claim, {tile.digest for tile in self._verified}
        names = [session.member.name for session in sessions]
        reported = [max((each.newest for each in session.holdings), default=0) for session in sessions]
        held = await self._ledger.archive.digests_held(claim.job_id, claim.epoch, names, claim.owner)
        for name, session, newest in zip(names, sessions, reported, strict=True):
            if name in held:
                keep = (*uncommitted, *held[name])
                session.releases.append(
                    Release(claim.table_id, epoch=claim.epoch, keep=keep, copies_up_to=newest)
                )
                self._pool.send(name)

    async def release_archived(self) -> None:
        """Whoever archived a tile tells its holders too, but may die first. The job may need that room."""
        tiles = [(number, digest) for number, (digest, _) in self._on_holders.items()]
        for start in range(0, len(tiles), TILES_PER_CALL):
            await self._release_stored(dict(tiles[start : start + TILES_PER_CALL]))

    async def _release_stored(self, held: dict[int, str]) -> None:
        claim, digests = self.claim, dict[str, list[str]]()
        for number in await self._ledger.archive.stored_among(claim.job_id, held):
            for name in self._on_holders.pop(number)[1]:
                digests.setdefault(name, []).append(held[number])
        for name, own in digests.items():
            if session := self._pool.sessions.get(name):
                session.releases.append(Release(claim.table_id, tuple(own), epoch=claim.epoch))

    @property
    def _scheduler(self) -> JobScheduler:
        if self._job is None:
            raise RuntimeError("a job without workers cannot hear from one")
        return self._job

    def _first_workers(self) -> list[WorkerView]:
        """A repair begins without its segments' former holders, if two other machines can do the work."""
        claim = self.claim
        workers = self._views(self._pool.shortlist(panel_of(claim.plan), claim.plan.slots))
        others = [each for each in workers if each.name not in claim.former_holders]
        return others if len({each.machine for each in others if each.live}) >= 2 else workers

    def _views(self, names: list[str]) -> list[WorkerView]:
        """Former holders count as slow, so that they are asked last."""
        views, former = self._pool.views(names, self.claim.rank, self.protocol), self.claim.former_holders
        return [msgspec.structs.replace(each, slow=True) if each.name in former else each for each in views]

    def _survey(self) -> PoolSeen:
        return PoolSeen(self._views(self._pool.sample()), self._pool.topology.machines)

    def _outranked(self, job: JobScheduler) -> Outranked:
        sessions = (self._pool.sessions.get(slot.name) for slot in job.state.slots)
        return Outranked({each.member.name: each.backlog_s(self.claim.rank) for each in sessions if each})

    def _usages(self, job: JobScheduler) -> list[Usage]:
        sessions = (self._pool.sessions.get(slot.name) for slot in job.state.slots if slot.group and slot.up)
        return [each.usage for each in sessions if each]

    def _notice_returns(self, job: JobScheduler) -> None:
        for slot in job.state.slots:
            session = None if slot.up else self._pool.sessions.get(slot.name)
            if session and session.live and session.speaks(self.protocol):
                session.tenants[self.claim.table_id] = self  # it has a new session if it had left the pool
                self._note_address(slot.name)
                # Once the ledger has a quarantine, only an administrator can make that worker live again.
                self._events += [WorkerUp(slot.name), *([] if self._accused else [WorkerReleased(slot.name)])]

    def _enlist(self, names: list[str]) -> None:
        for name in names:
            session = self._pool.sessions.get(name)
            self._roster.append(
                Address(name, *((session.member.host, session.member.port) if session else ("", 0)))
            )
            if session:
                session.tenants[self.claim.table_id] = self
            if not (session and session.live):  # it has gone since the job last saw the pool
                self._queue_event(WorkerDown(name))

    def _note_address(self, name: str) -> None:
        member, slot = self._pool.sessions[name].member, self._scheduler.state.by_name[name].index
        self._roster[slot] = Address(name, member.host, member.port)

    def _queue_event(self, event: Event) -> None:
        """The events of one turn of the loop are handled together."""
        if not self._events:
            asyncio.get_running_loop().call_soon(self._decide)
        self._events.append(event)

    @_step
    def _decide(self) -> None:
        events, self._events = self._events, []
        if self._over or not events:
            return
        job = self._scheduler
        # Points move before lost work is repeated, or the first substitute would be given all of it.
        if any(isinstance(event, WorkerDown) for event in events):
            events.append(self._survey())
        instructions = job.handle([self._screened(event) for event in events], time.monotonic())
        self.remaining_s = job.remaining_s
        self._verified += instructions.commit
        self._accused += instructions.quarantine
        self._abandon(instructions.abandon)
        if instructions.enlist:
            self._enlist(instructions.enlist)
        if job.finished or job.failure or instructions.quarantine:
            self._urgent.set()
        for name, reason in instructions.quarantine:
            log.warning("%s is quarantined: it %s", name, reason, extra={"job": job.id})
            self._pool.ban(name)
        # Workers that have tiles to decode or check get their assignments first.
        for name in sorted(instructions.send, key=lambda name: not job.state.by_name[name].tile_tasks):
            self._pool.send(name)

    def _screened(self, event: Event) -> Event:
        """A passed check counts only if the tile's maker has vouched for all that it says of that tile.

        Either of the two may be at fault. So the tile is made again, and it counts as a spoiled reply, for
        which the maker is blamed only once checkers on two machines have brought one.
        """
        if not (isinstance(event, TaskEnded) and (said := event.outcome).status == "done"):
            return event
        run = self._scheduler.state.by_name[event.name].tile_tasks.get(said.task)
        if not (run and isinstance(run.task, Check)):
            return event
        maker, tile = run.needs[0], run.task.tile
        key = vouchers.key_for(self._secret, maker.slot.name)
        if said.voucher == vouchers.voucher(key, tile, said.digest, said.size, said.entries_hash, said.index):
            return event
        names = event.name, maker.slot.name
        log.warning("%s and %s name tile %d differently", *names, tile, extra={"job": self.claim.job_id})
        fault = Fault(maker.task.id, "spoiled", f"vouched for other bytes than it sent for tile {tile}")
        return TaskEnded(event.name, msgspec.structs.replace(said, status="short", faults=(fault,)))

    def _abandon(self, tasks: list[tuple[str, int]]) -> None:
        for name, own in itertools.groupby(sorted(tasks), key=lambda each: each[0]):
            if session := self._pool.sessions.get(name):
                numbers = tuple(task for _, task in own)
                session.releases.append(Release(self.claim.table_id, epoch=self.claim.epoch, tasks=numbers))

    def _leave_workers(self) -> None:
        self._over = True
        for address in self._roster:
            session = self._pool.sessions.get(address.name)
            if session and session.tenants.get(self.claim.table_id) is self:
                del session.tenants[self.claim.table_id]
                # A worker that has no task left learns of the job's end with its next assignment.
                if self._error or self._scheduler.tasks_of(address.name):
                    self._pool.send(address.name)

    async def _record(self) -> None:
        """Commits the job's progress until it ends. While the ledger is away, the workers go on."""
        shown, shown_at = None, 0.0
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(COMMIT_EVERY_S):
                    await self._urgent.wait()
            self._urgent.clear()
            if self._error:
                raise self._error
            job = self._job
            state = job and (job.waiting_for, len(self._roster), job.finished, job.failure)
            stale = time.monotonic() - shown_at > PROGRESS_EVERY_S
            if not (self._verified or self._accused or stale or state != shown):
                continue
            try:
                if await self._commit(with_timeline=stale):
                    return
                shown, shown_at = state, time.monotonic() if stale else shown_at
            except Unavailable as error:
                log.warning("progress is not recorded yet: %s", error, extra={"job": self.claim.job_id})

    async def _commit(self, *, with_timeline: bool) -> bool:
        claim, job = self.claim, self._job
        await self._catch_up()
        if job:
            self._decide()  # so that `finished` is never true of tiles that are not in this batch
        batch, finished, failure = list(self._verified), bool(job and job.finished), job and job.failure
        if (progress := self._progress(with_timeline or finished or bool(failure))) is None:
            return False  # a step has failed, so nothing that the job says can be trusted
        await self._send(batch, progress, finished=finished)
        if failure and not finished:
            if self._confirm_failure:
                await self._confirm_failure(failure)
            await self._ledger.ownership.fail(claim.job_id, claim.epoch, failure, claim.owner)
        return finished or bool(failure)

    async def _quarantine(self) -> None:
        while self._accused:
            await self._ledger.members.quarantine(*self._accused[0], self.claim.job_id)
            self._pool.ban(self._accused.pop(0)[0])  # afresh, since the ledger may have been away for long

    async def _catch_up(self) -> None:
        """Commits in parts what has piled up, until the rest fits one call. Quarantines go first."""
        await self._quarantine()
        while (job := self._job) and (
            len(self._verified) > TILES_PER_CALL or len(job.state.timeline) > ROWS_PER_CALL // 2
        ):
            if (progress := self._progress(True)) is None:
                return
            progress = msgspec.structs.replace(progress, stripes_done=self._stripes_recorded)
            await self._send(self._verified[:TILES_PER_CALL], progress, finished=False)
            await self._quarantine()

    async def _send(self, batch: list[VerifiedTile], progress: JobProgress, *, finished: bool) -> None:
        claim, job = self.claim, self._job
        batch = await second_racks.with_copies(self._pool, claim.table_id, batch)
        self._verified[: len(batch)] = batch  # in case the ledger is away
        self._stripes_recorded = progress.stripes_done  # it may take effect and not be answered
        await self._ledger.ownership.commit(
            claim.job_id, claim.epoch, batch, progress, finished=finished, owner=claim.owner
        )
        del self._verified[: len(batch)]
        if progress.workers is not None:
            self._workers_recorded = len(progress.workers)
        self._on_holders |= {each.tile: (each.digest, each.holders) for each in batch if each.size}
        if job and progress.timeline:
            del job.state.timeline[: len(progress.timeline)]
            self._rows_recorded += len(progress.timeline)

    @_step
    def _progress(self, with_timeline: bool) -> JobProgress:
        if (job := self._job) is None or self._outlook is None:
            claim = self.claim
            done = claim.plan.stripe_count - len(open_stripes(claim.plan, claim.done))
            shown = max(done, claim.stripes_shown)
            lack = "none that answers has been upgraded" if self._pool.live_count else "none is answering"
            reason = HELD if self.is_held else f"workers: {lack}"
            return JobProgress([], shown, reason, cpu_s=claim.cpu_s_shown)
        slots, earlier = job.state.slots, self.claim.cpu_s_shown
        self._move_rank(job)
        return JobProgress(
            rank=self.claim.rank,
            work=self.claim.work,
            workers=None if len(slots) == self._workers_recorded else [slot.name for slot in slots],
            stripes_done=max(job.stripes_done, self.claim.stripes_shown),
            waiting_for=job.waiting_for,
            quarantined=list(job.quarantined),
            cpu_s=earlier | {kind: earlier.get(kind, 0) + own for kind, own in job.cpu_s.items()},
            seconds_left=round(self._outlook.seconds_left, 2),
            slow_because=self._outlook.slow_because,
            unhindered_s=self._outlook.unhindered_s,
            timeline=self._new_rows(job) if with_timeline else None,
            timeline_from=self._rows_recorded,
        )

    def _move_rank(self, job: JobScheduler) -> None:
        """The workers learn of it with their next assignments, and later jobs from the ledger."""
        if (claim := self.claim).work and (census := self._pool.census).workers:
            had = sum(job.cpu_s.values()) * census.capacity.core_rate
            rank, work = fairness.moved((claim.rank, claim.work), had, census.rate)
            self.claim = msgspec.structs.replace(claim, rank=rank, work=work)

    def _new_rows(self, job: JobScheduler) -> list[tuple[str, str, int, float, float, str]]:
        """Their times count from the job's first start, so that all owners' rows lie on one axis."""
        return [
            (worker, kind, stripe, round(self._earlier_s + began, 3), round(self._earlier_s + ended, 3), how)
            for worker, kind, stripe, began, ended, how in job.state.timeline[:ROWS_PER_CALL]
        ]
