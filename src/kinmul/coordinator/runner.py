"""The part of a coordinator that claims jobs, keeps their leases and sees them through."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial

from kinmul.config import Config
from kinmul.coordinator.confirming import Confirmer
from kinmul.coordinator.owned import OwnedJob
from kinmul.coordinator.pool import Pool
from kinmul.errors import Unavailable
from kinmul.ledger import Ledger
from kinmul.ledger.ownership import Claim
from kinmul.mesh.links import Links
from kinmul.scheduling.plan import Cohort
from kinmul.scheduling.pool import WorkerView
from kinmul.store.client import Store

log = logging.getLogger(__name__)

LEASE_S = 5.0
RENEW_EVERY_S = 1.0
CLAIM_EVERY_S = 0.5
TICK_S = 0.1


class Runner:
    def __init__(self, config: Config, name: str, ledger: Ledger, store: Store, links: Links) -> None:
        self._policy = config.policy
        self._name = name
        self._ledger = ledger
        self._pool = Pool(name, links, config.worker.link_bytes_s)
        stores = len(config.nodes_of("store")) / len(config.nodes_of("coordinator"))
        self._confirmer = Confirmer(self._pool, links, store, stores)
        self._owned: dict[str, tuple[OwnedJob, asyncio.Task[None]]] = {}
        self._woken = asyncio.Event()
        self._knows_members = False
        self._ready = False

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(_repeat(self._read_members, lambda: 0.5 + len(self._pool.lines) / 400))
            group.create_task(_repeat(self._renew, lambda: RENEW_EVERY_S))
            group.create_task(_repeat(self._claim, lambda: 0))
            group.create_task(_repeat(self._tick, lambda: TICK_S))

    @property
    def ready(self) -> bool:
        """Whether every registered worker has had its chance to answer since this coordinator started."""
        if not self._ready:
            self._ready = self._knows_members and all(line.tried for line in self._pool.lines.values())
        return self._ready

    def wake(self) -> None:
        self._woken.set()

    def pool(self) -> list[WorkerView]:
        if not self.ready:
            raise Unavailable("this coordinator has only just started, and is still calling the workers")
        return self._pool.views()

    async def confirm(self, cohort_id: str, samples: int, markers: int, digests: list[str]) -> Cohort:
        return await self._confirmer.confirm(cohort_id, samples, markers, digests)

    async def _read_members(self) -> None:
        self._pool.set_members(await self._ledger.members.all())
        self._knows_members = True

    async def _tick(self) -> None:
        self._pool.tick()
        for job_id, (job, task) in list(self._owned.items()):
            try:
                job.tick()
            except Exception:  # a bug in one job must not end everybody's
                log.exception("the job's owner failed", extra={"job": job_id})
                task.cancel()

    async def _renew(self) -> None:
        # Jobs that cannot go on here are let go: this coordinator may be the one that is cut off.
        if self._pool.live_count < 2:
            for _, task in self._owned.values():
                task.cancel()
        elif held := dict(self._owned):
            epochs = {job_id: job.claim.epoch for job_id, (job, _) in held.items()}
            for job_id in held.keys() - await self._ledger.ownership.renew(self._name, epochs, LEASE_S):
                held[job_id][1].cancel()

    async def _claim(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CLAIM_EVERY_S):
                await self._woken.wait()
        self._woken.clear()
        if not self.ready or (room := self._policy.running_jobs - len(self._owned)) <= 0:
            return
        claims = await self._ledger.ownership.claim(
            self._name,
            lease_s=LEASE_S,
            limit=room,
            per_user=self._policy.running_jobs_per_user,
            live_workers=self._pool.live_count,
        )
        for claim in claims:
            if former := self._owned.get(claim.job_id):  # our own lease had lapsed
                former[1].cancel()
            job = OwnedJob(claim, self._pool, self._ledger)
            task = asyncio.create_task(self._own(job, claim))
            task.add_done_callback(partial(self._disown, job))  # also if it is cancelled before it begins
            self._owned[claim.job_id] = job, task

    async def _own(self, job: OwnedJob, claim: Claim) -> None:
        log.info(
            "running at epoch %d, %d chunks done", claim.epoch, len(claim.done), extra={"job": claim.job_id}
        )
        try:
            await job.run()
        except Exception:
            # Its lease lapses, and it starts again from what is committed.
            log.exception("the job's owner failed", extra={"job": claim.job_id})

    def _disown(self, job: OwnedJob, task: asyncio.Task[None]) -> None:
        if self._owned.get(job.claim.job_id) == (job, task):
            del self._owned[job.claim.job_id]
        self.wake()


async def _repeat(step: Callable[[], Awaitable[None]], pause_s: Callable[[], float]) -> None:
    while True:
        try:
            await step()
        except Unavailable as error:
            log.warning("%s", error)
            await asyncio.sleep(0.2)
        await asyncio.sleep(pause_s())
