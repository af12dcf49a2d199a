"""The regular work for the jobs that run in one process: ticks, and telling workers what they may drop."""

import asyncio
import logging
import math
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable

from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.errors import Unavailable
from kinmul.ledger.records.segments import job_of
from kinmul.planning import costs
from kinmul.pool.sessions import TICK_S, Pool, WorkerSession
from kinmul.scheduling import starting

log = logging.getLogger(__name__)

LEFTOVERS_EVERY_S = 1.0
ARCHIVED_EVERY_S = 10.0
MANY_TILES = 20_000  # setting up a job of so many holds the event loop for about 50 ms
# A worker does not report each job of other owners that ends. So some are asked at each tick while a job is
# held, and the latest answers decide.
ASKED_PER_TICK, ANSWERS = 8, 24


class Tender:
    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._started: set[OwnedJob] = set()
        self._large_start = asyncio.Lock()
        self._asked: deque[str] = deque(maxlen=ANSWERS)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat(self._tick, lambda: TICK_S))
            group.create_task(repeat(self._release_leftovers, lambda: LEFTOVERS_EVERY_S))
            group.create_task(repeat(self._release_archived, lambda: ARCHIVED_EVERY_S))

    async def see_through(self, job: OwnedJob) -> None:
        """Returns and raises as `OwnedJob.run` does."""
        job.is_held = self._must_wait(job.claim.rank)
        if costs.tile_count(job.claim.plan) > MANY_TILES:
            await self._start_in_turn(job)
        self._started.add(job)
        try:
            await job.run()
        finally:
            self._started.discard(job)

    async def _start_in_turn(self, job: OwnedJob) -> None:
        """Large jobs that were claimed together are set up one by one, with time for all else in between."""
        await self._large_start.acquire()
        began = time.thread_time()
        job.tick()
        asyncio.get_running_loop().call_later(2 * (time.thread_time() - began), self._large_start.release)

    async def _tick(self) -> None:
        self._pool.tick()
        is_crowded = bool(self._started) and self._must_wait(math.inf)
        for job in list(self._started):
            job.is_crowded = is_crowded
            job.tick()
        self._let_go_in_order()

    def _let_go_in_order(self) -> None:
        for job in sorted((job for job in self._started if job.is_held), key=lambda job: job.claim.rank):
            if self._must_wait(job.claim.rank):
                names = self._pool.sample()
                for name in random.sample(names, min(ASKED_PER_TICK, len(names))):
                    self._pool.send(name)
                    self._asked.append(name)
                return
            job.let_go()
        self._asked.clear()

    def _must_wait(self, rank: float) -> bool:
        since = time.monotonic() - starting.UNSEEN_S
        unseen = [job for job in self._started if job.dealt_at > since and job.claim.rank < rank]

        def ahead(session: WorkerSession) -> starting.Ahead:
            loads = (job.load_on(session.member.name) for job in unseen)
            unseen_s = sum(load.remaining_s for load in loads if load)
            return starting.Ahead(len(session.loads_before(rank)), session.usage, unseen_s)

        sessions = map(self._pool.sessions.get, set(self._asked) or self._pool.sample())
        return starting.must_wait([ahead(each) for each in sessions if each and each.live])

    async def _release_leftovers(self) -> None:
        """A worker reports them until it has been told, so a release that is lost is sent again."""
        jobs, found = {job.claim.job_id: job for job in self._started}, dict[OwnedJob, list[WorkerSession]]()
        for session in self._pool.sessions.values():
            for holding in session.holdings if session.answering else ():
                job = jobs.get(job_of(holding.job))
                if job and holding.epoch < job.claim.epoch:
                    found.setdefault(job, []).append(session)
        for job, sessions in found.items():
            await job.release_leftovers(sessions)

    async def _release_archived(self) -> None:
        for job in list(self._started):
            await job.release_archived()


async def repeat(step: Callable[[], Awaitable[None]], pause_s: Callable[[], float]) -> None:
    while True:
        try:
            await step()
        except Unavailable as error:
            log.warning("%s", error)
            await asyncio.sleep(0.2)
        await asyncio.sleep(pause_s())
