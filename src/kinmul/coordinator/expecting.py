"""Telling workers, while an upload runs, which of its chunks a job that is to follow will have them read.

All of it is a hint, and nothing is recorded. The job is later planned and placed as if none had been given.
It meets the same workers because both steps go by shapes. See journal/fetching-during-the-upload.md.
"""

import asyncio
import contextlib
import logging
import statistics
from dataclasses import dataclass
from itertools import compress

import msgspec
import numpy as np
from msgspec.structs import replace

from kinmul.analyses.kinds import BY_KIND
from kinmul.analyses.sampling import BITS, Sampling
from kinmul.coordinator.plans import Planned
from kinmul.coordinator.sampling import Sampler
from kinmul.data.chunks import chunk_count, digest
from kinmul.engine.client import Engine
from kinmul.errors import Unavailable
from kinmul.ledger.records.upload_chunks import CountedChunk, Upload
from kinmul.planning.costs import predict
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.planner import plan_for
from kinmul.pool.sessions import Pool
from kinmul.protocol import models
from kinmul.protocol.tasks import PROTOCOL, Expect
from kinmul.scheduling.foresight import Foresight
from kinmul.scheduling.placement import panel_of

log = logging.getLogger(__name__)

REMEMBERED = 64  # jobs. One that is forgotten is planned again
TELLING_S = 1.0  # a worker that takes longer to hear of some chunks may fetch them only for the job


@dataclass
class Arriving:
    """An upload, and its latest chunks that a gateway has hashed and stored."""

    upload: Upload
    chunks: list[CountedChunk]

    def likely_facts(self) -> CohortFacts:
        """The cohort that it will be, if the rest is like these chunks."""
        _, upload_id, samples, markers = self.upload
        missing = statistics.fmean(each.missing or 0 for each in self.chunks) * chunk_count(samples, markers)
        return CohortFacts(
            id=upload_id,
            digest=digest(upload_id.encode()),
            samples=samples,
            markers=markers,
            max_square_norm=max(each.max_square_norm or 0 for each in self.chunks),
            missing=int(missing),
        )


class _WithoutPilot(Sampler):
    """Takes the share of the markers that a pilot finds on common variants."""

    async def _table(self, request: Request, timeout_s: float) -> Sampling:
        share = request.reducer.least_share(request.a.markers)
        return Sampling(bits=BITS, lam=0, mu=0, lines=(), share=share)


class Herald:
    def __init__(self, pool: Pool, engine: Engine, *, split_both: bool) -> None:
        self._pool, self._engine, self._split_both = pool, engine, split_both
        self._sampler = _WithoutPilot(pool, engine)
        self._foreseen: dict[tuple[str, str], Foresight] = {}  # by the user and the job

    def recall(self, user: str, job: models.ExpectedJob) -> Foresight | None:
        return self._foreseen.get((user, job.model_dump_json()))

    async def foresee(self, user: str, job: models.ExpectedJob, a: CohortFacts, b: CohortFacts) -> Foresight:
        """Plans the job, and places it as if all workers were idle."""
        reducer = BY_KIND[job.reducer].asked(job.minimum, one_cohort=a.id == b.id)
        reducer = reducer.as_planned(has_missing=a.missing + b.missing > 0)
        code = job.model_dump(include={"scheme", "p", "q", "workers"})
        request = Request(a=a, b=b, reducer=reducer, split_both=self._split_both, **code)
        census = self._pool.census

        async def planned(request: Request) -> Planned:
            plan = await asyncio.to_thread(plan_for, request, census)
            return plan, predict(plan, census.capacity)

        plan, _ = await self._sampler.improve(job.screen, request, await planned(request), planned, census)
        log.info(
            "a job on %s is expected, with %d groups and blocks of %s", a.id, plan.groups, plan.block_shape
        )
        workers = self._pool.views(self._pool.shortlist(panel_of(plan), plan.slots))
        if not any(each.live for each in workers):
            raise Unavailable("no worker is live")
        idle = [replace(each, slow=False, backlog_s=0) for each in workers]
        foresight = await asyncio.to_thread(Foresight, plan, idle)
        self._foreseen[user, job.model_dump_json()] = foresight
        if len(self._foreseen) > REMEMBERED:
            del self._foreseen[next(iter(self._foreseen))]
        return foresight

    async def tell(self, foresight: Foresight, arriving: Arriving) -> None:
        """A worker that will read none of these chunks is called too, so that it keeps the earlier ones."""
        _, upload_id, samples, markers = arriving.upload
        numbered = [(each.chunk, each.digest) for each in arriving.chunks]
        readers = foresight.readers(upload_id, np.array([number for number, _ in numbered], np.int64))

        async def call(name: str) -> None:
            session = self._pool.sessions.get(name)
            if session and session.live and session.speaks(PROTOCOL):
                hint = Expect(upload_id, samples, markers, tuple(compress(numbered, readers[name])))
                with contextlib.suppress(Unavailable):
                    await self._engine.call(session.member.actor, "expect", msgspec.msgpack.encode(hint))

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(TELLING_S):
                await asyncio.gather(*map(call, readers))

    @property
    def is_of_use(self) -> bool:
        """On one machine, fetching would only take cores from the upload."""
        return not self._pool.topology.on_one_machine
