"""Deciding whether a job's screen samples the markers, and getting its table and draw from two machines."""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from kinmul.analyses.sampling import BITS, MOST_MARKERS, SEED_BYTES, Sampling, Screen
from kinmul.analyses.sampling_design import HALF
from kinmul.check.inequalities import Goal
from kinmul.check.sampled import Draw
from kinmul.coordinator.cohorts.confirming import LATE_S
from kinmul.coordinator.plans import Planned
from kinmul.engine.client import Engine
from kinmul.errors import KinmulError, Refused, Unavailable
from kinmul.net.policy import Policy
from kinmul.planning import growth
from kinmul.planning.census import Census
from kinmul.planning.plan import Request
from kinmul.pool.agreement import Call, Jury, Question
from kinmul.pool.sessions import Pool
from kinmul.protocol.tasks import Pilot

PILOT_S = 0.3  # what a pilot usually takes
LEAST_GAIN_S = 4 * PILOT_S  # that a job must be able to gain, since its pilot may find that it gains nothing
LONGEST_PILOT_S = 20.0  # a client hangs up after 30 s
LEAST_GAIN = 1.15  # by the forecasts, which are rough

log = logging.getLogger(__name__)


class Sampler:
    def __init__(self, pool: Pool, engine: Engine) -> None:
        self._jury = Jury(pool, engine, None, LATE_S / 2)
        self._policy = Policy("worker", min_delay_s=2 * LATE_S)

    async def improve(
        self,
        screen: Screen,
        request: Request,
        full: Planned,
        plan: Callable[[Request], Awaitable[Planned]],
        pool: Census,
    ) -> Planned:
        """The plan with a sampled screen if that is asked for or quicker, and otherwise the `full` one.

        No choice here looks at the seeds, so no draw is ever picked among several.
        """
        if screen == "sampled":
            table = await self._table(request, LONGEST_PILOT_S)
            try:
                return await plan(replace(request, sampling=table))
            except Refused as refusal:  # the full screen has a plan already
                raise Refused(refusal.reason, f"{refusal}, or leave out --screen sampled") from None
        if screen == "full" or obstacle(request):
            return full
        gain_s = _most_gain_s(request, full, pool)
        if gain_s < LEAST_GAIN_S:
            return full
        try:
            table = await self._table(request, min(gain_s, LONGEST_PILOT_S))
            sampled = await plan(replace(request, sampling=table))
        except KinmulError as error:
            log.info("a job uses all its markers, since it got no sampled plan: %s", error)
            return full
        return sampled if LEAST_GAIN * sampled[1].seconds < full[1].seconds else full

    async def _table(self, request: Request, timeout_s: float) -> Sampling:
        """One worker runs the pilot. It adds a seed, and so do a worker on another machine and this process.

        No check would notice a broken generator, and one sound seed is enough.
        """

        async def read(reply: bytes) -> Sampling:
            return msgspec.msgpack.decode(reply, type=Sampling)

        def call(answers: Sequence[Sampling]) -> Call[Sampling]:
            pilot = Pilot(request.a, request.b, request.reducer, answers[0] if answers else None)
            return Call("pilot", pilot, read, self._policy, timeout_s, hold_s=timeout_s)

        question = Question(
            "a sampled screen", call, finding=lambda _: True, protocol=request.reducer.protocol
        )
        try:
            async with asyncio.timeout(timeout_s):
                table = await self._jury.agreed(question)
        except TimeoutError:
            raise Unavailable("no worker has finished the pilot of the sampled screen; try again") from None
        table = replace(table, seeds=(*table.seeds, secrets.token_hex(SEED_BYTES)))
        try:
            await asyncio.to_thread(_prove, table, request)
        except ValueError as error:
            log.error("a worker has spoilt the table of a sampled screen: %s", error)
            raise Unavailable("a worker has spoilt the table of the sampled screen; try again") from None
        return table


def _prove(table: Sampling, request: Request) -> None:
    """Raises `ValueError` as the job's checkers would. They could only fail the job, as its plan is fixed."""
    if table.bits != BITS or not (0 <= table.share <= 1 and 0 <= table.survivors <= 1):
        raise ValueError("its bound or its shares are impossible")
    goal, classes = Goal.of(request.reducer.kind, request.reducer.minimum or 0), np.arange(2 * HALF)
    Draw(goal, (table.lam, table.mu), table.lines, classes.astype(np.uint8), table.seeds, cohorts=())


def obstacle(request: Request) -> Refused | None:
    """Why this job's screen cannot sample the markers, if it cannot."""
    if not request.reducer.criterion():
        why = "only KING's kinship with a positive --min, and --above 0 or more, have a sampled screen"
    elif request.a.markers > MOST_MARKERS:
        why = f"a sampled screen takes at most {MOST_MARKERS:,} markers"
    else:
        return None
    return Refused("bad-input", f"{why}; leave out --screen")


def _most_gain_s(request: Request, full: Planned, pool: Census) -> float:
    """What the job would gain if its strangers were as easy to rule out as can be hoped."""
    plan, cost = full
    if cost.seconds < LEAST_GAIN_S:
        return 0
    ideal = Sampling(bits=BITS, lam=0, mu=0, lines=(), share=request.reducer.least_share(plan.markers))
    hoped = replace(plan, sampling=ideal, products=plan.products[:1])
    return cost.seconds - growth.forecast(hoped, pool.capacity).seconds
