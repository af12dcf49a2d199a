"""The shell round one job's machine: it feeds it events, and carries out what it decides."""

import asyncio
import contextlib
import logging
import time

import msgspec

from kinmul.coordinator.pool import Pool
from kinmul.errors import Unavailable
from kinmul.ledger import Ledger
from kinmul.ledger.ownership import Claim, Fenced, Progress
from kinmul.scheduling import placement
from kinmul.scheduling.chunks import Verified
from kinmul.scheduling.job import Job
from kinmul.scheduling.messages import Address, Brief, JobOrders, Outcome
from kinmul.scheduling.pool import WorkerView

log = logging.getLogger(__name__)

COMMIT_EVERY_S = 0.25
PROGRESS_EVERY_S = 2.0
RECRUIT_EVERY_S = 0.5


class OwnedJob:
    def __init__(self, claim: Claim, pool: Pool, ledger: Ledger) -> None:
        self.claim = claim
        self.remaining_s = 0.0
        self._pool = pool
        self._ledger = ledger
        self._job: Job | None = None  # until there is a worker for it
        self._roster: list[Address] = []
        self._brief = (0, b"")
        self._briefed: dict[str, int] = {}
        self._verified: list[Verified] = []
        self._accused: list[tuple[str, str]] = []
        self._urgent = asyncio.Event()
        self._deciding = False
        self._recruit_at = 0.0
        self._over = False

    async def run(self) -> None:
        """Returns when the job's end is in the ledger, or when it is no longer ours."""
        try:
            self.tick()
            await self._record()
        except Fenced:
            log.info("the job is no longer ours", extra={"job": self.claim.job_id})
        finally:
            self._leave_workers()

    def tick(self) -> None:
        now = time.monotonic()
        if self._over:
            return
        if now >= self._recruit_at:
            self._recruit_at = now + RECRUIT_EVERY_S
            self._welcome_back()
            self._take_back_released(now)
            self._recruit(now)
        if self._job:
            self._job.tick(now)
            self.remaining_s = self._job.remaining_s
            self._decide()

    def orders_for(self, name: str) -> tuple[JobOrders, int]:
        job, claim, (number, brief) = self._machine, self.claim, self._brief
        tasks = job.tasks_of(name)
        known = self._briefed.get(name, -1)
        # A longer roster matters only to those who will be told of holders.
        needed = known < 0 or (known < number and bool(job.crew.by_name[name].chores))
        orders = JobOrders(
            claim.job_id,
            claim.epoch,
            claim.rank,
            self.remaining_s,
            tasks,
            job.open_stripes,
            brief if needed else None,
            job.absent_for(name),
        )
        return orders, number if needed else -2

    def briefed(self, name: str, number: int) -> None:
        if number > -2:
            self._briefed[name] = number

    def reported(self, name: str, outcome: Outcome) -> None:
        self._machine.reported(name, outcome, time.monotonic())
        self._decide_soon()

    def worker_changed(self, name: str, *, up: bool, for_good: bool) -> None:
        if up:
            self._note_address(name)
            self._machine.worker_up(name, time.monotonic())
        else:
            self._machine.worker_down(name, time.monotonic(), for_good=for_good)
        self._decide_soon()

    @property
    def _machine(self) -> Job:
        if self._job is None:
            raise RuntimeError("a job without workers cannot hear from one")
        return self._job

    def _welcome_back(self) -> None:
        """A worker that left the pool and has joined it again has a new line, but still its old seat."""
        for name, line in ((each.name, self._pool.lines.get(each.name)) for each in self._roster):
            if line and line.live and self.claim.job_id not in line.tenants:
                line.tenants[self.claim.job_id] = self
                self.worker_changed(name, up=True, for_good=False)

    def _take_back_released(self, now: float) -> None:
        """Once the ledger has a quarantine, only an administrator can make that worker live again."""
        if self._job and not self._accused:
            for name in sorted(self._job.barred):
                if (line := self._pool.lines.get(name)) and line.live:
                    self._job.release(name, now)

    def _recruit(self, now: float) -> None:
        claim, job = self.claim, self._job
        wanted = job.vacancies if job else claim.plan.seats
        if wanted <= 0 or (job and self._pool.live_count <= sum(seat.up for seat in job.crew.seats)):
            return
        crew = self._pool.views(job.crew.by_name) if job else []
        if not (workers := placement.choose(claim.plan, self._pool.views(), wanted, crew)):
            return
        if job:
            job.recruit(workers, now)
        else:
            self._job = Job(claim.job_id, claim.epoch, claim.plan, claim.done, workers, now)
        self._seat(workers)

    def _seat(self, workers: list[WorkerView]) -> None:
        for worker in workers:
            line = self._pool.lines[worker.name]
            line.tenants[self.claim.job_id] = self
            self._roster.append(Address(worker.name, line.member.host, line.member.port))
        self._rebrief()

    def _note_address(self, name: str) -> None:
        member, seat = self._pool.lines[name].member, self._machine.crew.by_name[name].index
        if self._roster[seat] != (address := Address(name, member.host, member.port)):
            self._roster[seat] = address
            self._rebrief()

    def _rebrief(self) -> None:
        self._brief = self._brief[0] + 1, msgspec.msgpack.encode(Brief(self.claim.plan, tuple(self._roster)))

    def _decide_soon(self) -> None:
        if not self._deciding:
            self._deciding = True
            asyncio.get_running_loop().call_soon(self._decide)

    def _decide(self) -> None:
        self._deciding = False
        if self._over:
            return
        job = self._machine
        instructions = job.decide(time.monotonic())
        self._verified += instructions.verified
        self._accused += instructions.quarantine
        if job.finished or job.failure or instructions.quarantine:
            self._urgent.set()
        for name, reason in instructions.quarantine:
            log.warning("%s is quarantined: it %s", name, reason, extra={"job": job.id})
            self._pool.ban(name)
        for name in instructions.changed:
            self._pool.send(name)

    def _leave_workers(self) -> None:
        self._over = True
        for address in self._roster:
            line = self._pool.lines.get(address.name)
            if line and line.tenants.get(self.claim.job_id) is self:
                del line.tenants[self.claim.job_id]
                # The idle hear of it with their next orders.
                if self._machine.tasks_of(address.name):
                    self._pool.send(address.name)

    async def _record(self) -> None:
        """The work goes on while the ledger is away. Only the word "done" has to wait for it."""
        shown, shown_at = None, 0.0
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(COMMIT_EVERY_S):
                    await self._urgent.wait()
            self._urgent.clear()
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
        while self._accused:
            await self._ledger.members.quarantine(*self._accused[0], claim.job_id)
            self._pool.ban(self._accused.pop(0)[0])  # afresh, since the ledger may have been away for long
        if job:
            self._decide()  # so that `finished` is never true of chunks that are not in this batch
        batch, finished, failure = list(self._verified), bool(job and job.finished), job and job.failure
        chunks = [(each.chunk, each.digest, each.size) for each in batch]
        progress = self._progress(with_timeline or finished)
        await self._ledger.ownership.commit(claim.job_id, claim.epoch, chunks, progress, finished=finished)
        del self._verified[: len(batch)]
        if failure and not finished:
            await self._ledger.ownership.fail(claim.job_id, claim.epoch, failure)
        return finished or bool(failure)

    def _progress(self, with_timeline: bool) -> Progress:
        if (job := self._job) is None:
            claim = self.claim
            done = sum(all(chunk in claim.done for chunk in stripe.chunks) for stripe in claim.plan.stripes)
            return Progress([], done, "workers: none is answering", [], {}, None)
        return Progress(
            workers=[seat.name for seat in job.crew.seats],
            stripes_done=job.stripes_done,
            waiting_for=job.waiting_for,
            quarantined=list(job.quarantined),
            cpu_s=dict(job.cpu_s),
            timeline=list(job.crew.timeline) if with_timeline else None,
        )
