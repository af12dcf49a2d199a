"""A job of several steps that this coordinator owns. It calls the leaders, and commits what two agree on.

No step passes through here. So a new owner only asks again, and finds the leaders further on.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Iterable

import msgspec
from msgspec.structs import replace

from kinmul.engine.client import Engine
from kinmul.errors import KinmulError, Unavailable
from kinmul.ledger import Ledger
from kinmul.ledger.records.ownership import Claim, Fenced, JobProgress
from kinmul.loops import in_background
from kinmul.planning import kept_matrix
from kinmul.planning.pool import WorkerView
from kinmul.planning.steps import LEADERS
from kinmul.pool.sessions import Pool, WorkerSession
from kinmul.protocol.steps import Crew, Dismiss, Lead, Led, Span
from kinmul.protocol.tasks import Address
from kinmul.scheduling.steps import RESERVE, Leaders, choose_roles, choose_twins, crew_order

log = logging.getLogger(__name__)

HOLD_S, RETRY_S = 0.5, 0.2
LOOK_EVERY_S, SURVEY_EVERY_S, PROGRESS_EVERY_S = 0.1, 1.0, 1.0

_TOTALS: dict[str, Callable[[list[float]], float]] = {"multiply": max, "check": sum, "lead": sum}


class SteppedJob:
    def __init__(
        self,
        claim: Claim,
        pool: Pool,
        ledger: Ledger,
        engine: Engine,
        confirm_failure: Callable[[str], Awaitable[None]],
    ) -> None:
        self.claim = claim
        self._pool, self._ledger, self._engine = pool, ledger, engine
        self._confirm_failure = confirm_failure  # it raises, unless the reason holds
        self._leaders = Leaders(claim.plan, lambda: pool.topology, claim.forecast_s or 0)
        self._crew: Crew | None = None  # until there are enough workers for it
        self._set_apart: list[WorkerView] = []  # to lead on machines of their own, and not called yet
        self._reviewed: set[str] = set()  # the live workers, when a crew was last considered
        self._enlisted: set[str] = set()  # in any of its crews
        self._steps_shown = claim.steps_shown
        self._polls: dict[str, asyncio.Task[None]] = {}
        self._recorded: set[str] = set()  # the quarantines that are in the ledger, until they are ended
        self._settled: list[str] = []  # all that this owner has put there, in order
        self._heard_from: dict[str, str] = {}  # the actor that last answered under each leader's name
        self._news = asyncio.Event()
        self._began = time.monotonic() - claim.running_s  # under its first owner
        self._helpers: dict[int, tuple[Address, ...]] = {}  # by the leaders' seats
        self._spans: list[Span] = []  # that are not in the ledger yet
        self._spans_recorded = 0

    async def run(self) -> None:
        """Returns when the job's end is in the ledger, or when it is no longer ours. Any error is a bug."""
        try:
            async with asyncio.TaskGroup() as self._group:
                staffing = self._group.create_task(self._staff())
                await self._record()
                for task in (staffing, *self._polls.values()):
                    task.cancel()
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            in_background(self._dismiss())  # which outlasts the job

    def tick(self) -> None:
        """It keeps its own time."""

    async def release_leftovers(self, sessions: list[WorkerSession]) -> None:
        """A leader syncs nothing but the answer, which is the same under every owner."""

    async def release_archived(self) -> None:
        """Nothing is archived before the job's end."""

    def _is_live(self, name: str) -> bool:
        session = self._pool.sessions.get(name)
        return bool(session and session.live and session.speaks(self.claim.plan.protocol))

    async def _staff(self) -> None:
        survey_at = 0.0
        while True:
            self._forget_outdated()
            count = self._leaders.lacking(self._is_live, now := time.monotonic())
            if (count or now >= survey_at) and (workers := self._candidates()):
                survey_at = now + SURVEY_EVERY_S
                self._review_crew(workers)
                self._call(count, workers)
            await asyncio.sleep(LOOK_EVERY_S)

    def _forget_outdated(self) -> None:
        """A process that has ended may have been faulty, and its tiles may have gone with it."""
        for name in list(filter(self._is_live, self._recorded)):
            self._recorded.remove(name)
            self._leaders.release(name)
        for name, leader in list(self._leaders.called.items()):
            session = self._pool.sessions.get(name)
            if (
                not session
                or session.member.quarantined
                or not session.speaks(self.claim.plan.protocol)
                or name in self._leaders.quarantined
                or (leader.verdict is not None and session.member.actor != self._heard_from[name])
            ):
                self._leaders.forget(name)
                self._polls.pop(name).cancel()

    def _candidates(self) -> list[WorkerView]:
        plan, pool = self.claim.plan, self._pool
        # A cohort has the same workers each time, so that their caches are warm and a new owner finds them.
        wanted = 3 * (plan.slots + LEADERS + RESERVE) + 2 * kept_matrix.most_parts(plan)
        usual = [each.name for each in pool.homes.of(plan.a.digest, wanted)]
        # All the others follow, since the plan may rest on the memory of a few.
        names = dict.fromkeys([*usual, *(each.name for each in pool.homes.pool)])
        return crew_order(pool.views(names, self.claim.rank, plan.protocol))

    def _review_crew(self, workers: list[WorkerView]) -> None:
        """Forms the crew once these workers suffice, and anew if many have come or most of it has gone."""
        plan, old = self.claim.plan, self._crew
        names = {each.name for each in workers}
        is_staffed = old and 2 * len(old.working & names) >= len(old.working)
        if names == self._reviewed or (is_staffed and len(names) <= len(self._reviewed)):
            return
        self._reviewed = names
        addresses, roles = {each.name: each for each in self._pool.homes.pool}, choose_roles(plan, workers)
        lists = (tuple(addresses[each.name] for each in part) for part in (roles.holders, roles.reserve))
        leading = {each.machine for each in roles.leaders}
        others_first = sorted(workers, key=lambda each: each.machine in leading)
        if not (crew := self._with_keepers(Crew(next(lists), next(lists)), others_first, addresses)):
            return
        if old and crew.replaces(old):  # its leaders drop their own shares when they hear of it
            in_background(self._send_dismissals(old.working - self._leaders.called.keys()))
        elif is_staffed:
            return
        self._crew, self._set_apart = crew, [] if old else roles.leaders
        self._enlisted.update(each.name for each in crew.everybody)
        self._helpers = {
            seat: tuple(addresses[each.name] for each in helpers)
            for seat, helpers in enumerate(roles.helpers)
        }

    def _call(self, count: int, workers: list[WorkerView]) -> None:
        if not (count and self._crew):
            return
        plan, count = self.claim.plan, max(count, len(self._set_apart))
        workers, self._set_apart = self._able_to_lead(self._set_apart + workers), []
        holding, reserve = ({each.name for each in part} for part in (self._crew.holders, self._crew.reserve))
        raw = {each.name for slot, each in enumerate(self._crew.holders) if slot % plan.workers < plan.p}
        workers.sort(key=lambda each: (each.slow, *(each.name in part for part in (raw, holding, reserve))))
        for name in self._leaders.call(workers, count, self._is_live, time.monotonic()):
            self._polls[name] = self._group.create_task(self._poll(name, self._crew))

    def _able_to_lead(self, workers: list[WorkerView]) -> list[WorkerView]:
        """A worker that lacks the memory may be killed, so it leads only if the pool has no others."""
        has_room, spans_two = self._leaders.has_room, self._pool.topology.spans_two
        roomy = [each for each in workers if has_room(each)]
        if len(roomy) == len(workers) or not spans_two(each for each in self._pool.views() if has_room(each)):
            return workers
        if not spans_two(roomy):
            self._leaders.trouble = "workers on two machines that have the memory to lead it"
        return roomy

    def _with_keepers(self, crew: Crew, live: list[WorkerView], addresses: dict[str, Address]) -> Crew | None:
        """None if more keepers are lacking than the plan tolerates. Up to that, parts lie on disk."""
        plan = self.claim.plan
        if not kept_matrix.most_parts(plan):
            return crew
        roomy = kept_matrix.keepers(plan, live)
        if not (workers := roomy or kept_matrix.keepers(plan, live, lacking=plan.workers - plan.p)):
            return None
        copies = kept_matrix.copies(plan, workers, topology := self._pool.topology)
        chosen = choose_twins(kept_matrix.parts(plan, workers, copies), copies, workers, topology)
        twins = (tuple(addresses[each.name] for each in keepers) for keepers in chosen)
        crew = replace(crew, twins=tuple(twins), is_cramped=not roomy)
        names = {each.name for each in crew.everybody}
        return replace(
            crew, machines={each.name: topology.domain(each) for each in workers if each.name in names}
        )

    async def _poll(self, name: str, crew: Crew) -> None:
        claim, leader = self.claim, self._leaders.called[name]
        done, helpers = set(claim.done), self._helpers.get(leader.seat, ())
        tiles = tuple(tile for tile in claim.plan.tiles if tile not in done)
        told = 0  # of `_settled`
        while (
            leader.verdict is None and not leader.said.trouble and (session := self._pool.sessions.get(name))
        ):
            if self._crew and self._crew.replaces(crew):
                crew, helpers = self._crew, self._helpers.get(leader.seat, ())
            lists = (tuple(map(self._current, each)) for each in (crew.holders, crew.reserve, *crew.twins))
            now = replace(crew, holders=next(lists), reserve=next(lists), twins=tuple(lists))
            # Of the whole pool, since the leader may have an earlier owner's crew.
            known = {*self._pool.sessions, *(each.name for each in now.everybody)}
            absent = tuple(itertools.filterfalse(self._is_live, known))
            members = (each.member for each in self._pool.sessions.values())
            settled = (*self._settled[told:], *(each.name for each in members if each.quarantined))
            telling, actor = len(self._settled), session.member.actor
            asked = Lead(
                claim.job_id,
                claim.epoch,
                claim.plan,
                claim.rank,
                now,
                tiles,
                HOLD_S,
                absent,
                helpers,
                settled,
            )
            try:
                answer = await self._engine.call(actor, "lead", msgspec.msgpack.encode(asked), HOLD_S)
                said = msgspec.msgpack.decode(answer, type=Led)
            except (KinmulError, msgspec.DecodeError) as error:
                if not session.live:
                    await asyncio.sleep(RETRY_S)
                    continue
                said = Led(trouble=f"{name} did not lead: {error}")
            told, self._heard_from[name] = telling, actor
            said = replace(said, accused=tuple({*said.accused}.difference(self._settled[told:])))
            self._note_spans(name, said)
            self._leaders.heard(name, said, time.monotonic())
            if self._leaders.segments is not None or self._leaders.failure or self._unrecorded():
                self._news.set()

    def _note_spans(self, name: str, said: Led) -> None:
        """All leaders see the same products, so those are taken only from the first one that is live."""
        now_s, first = time.monotonic() - self._began, next(filter(self._is_live, self._leaders.called), name)
        self._spans += [
            each._replace(
                start_s=round(max(0, now_s + each.start_s), 4), end_s=round(max(0, now_s + each.end_s), 4)
            )
            for each in said.spans
            if each.kind != "multiply" or name == first
        ]

    def _current(self, address: Address) -> Address:
        """A worker that has restarted may have another port."""
        session = self._pool.sessions.get(address.name)
        return Address(address.name, session.member.host, session.member.port) if session else address

    def _unrecorded(self) -> list[str]:
        return sorted(self._leaders.quarantined.keys() - self._recorded)

    async def _record(self) -> None:
        claim, ownership = self.claim, self._ledger.ownership
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PROGRESS_EVERY_S):
                    await self._news.wait()
            self._news.clear()
            try:
                await self._quarantine()
                segments, failure = self._leaders.segments, self._leaders.failure
                done, spans = segments is not None, len(self._spans)
                await ownership.commit(
                    claim.job_id,
                    claim.epoch,
                    segments or [],
                    self._progress(),
                    finished=done,
                    owner=claim.owner,
                )
                self._spans, self._spans_recorded = self._spans[spans:], self._spans_recorded + spans
                if failure and not done:
                    await self._confirm_failure(failure)
                    await ownership.fail(claim.job_id, claim.epoch, failure, claim.owner)
                if failure or done:
                    return
            except Fenced:
                log.info("the job is no longer ours", extra={"job": claim.job_id})
                return
            except Unavailable as error:
                log.warning("progress is not recorded yet: %s", error, extra={"job": claim.job_id})

    async def _quarantine(self) -> None:
        for name in self._unrecorded():
            reason = self._leaders.quarantined[name]
            log.warning("%s is quarantined: it %s", name, reason, extra={"job": self.claim.job_id})
            self._pool.ban(name)
            await self._ledger.members.quarantine(name, reason, self.claim.job_id)
            self._pool.ban(name)  # afresh, since the ledger may have been away for long
            self._recorded.add(name)
            self._settled.append(name)

    def _progress(self) -> JobProgress:
        leaders = self._leaders
        said = sorted((each.said for each in leaders.called.values()), key=lambda each: -each.steps)
        able = [name for name, each in leaders.called.items() if self._is_live(name) or each.verdict]
        waiting_for = (
            said[1].waiting_for if len(able) > 1 else leaders.trouble or "a worker on another machine"
        )
        if leaders.disputed and all(leaders.called[name].verdict for name in able):
            waiting_for = "a worker on a third machine, to settle which of two answers is right"
        if not self._crew and kept_matrix.most_parts(self.claim.plan):
            waiting_for = (
                f"workers: the {self._pool.live_count} that are live cannot hold its relationship matrix"
            )
        if (stalled := leaders.stalled(time.monotonic())) and len({*able} - {*stalled}) < 2:
            waiting_for = waiting_for or f"its leaders {', '.join(stalled)}, whose step is overdue"
        self._steps_shown = max(self._steps_shown, said[:2][-1].steps if said else 0)
        crew = self._crew or Crew(())
        holders = [each.name for each in itertools.chain(crew.holders, *crew.twins)]
        return JobProgress(
            workers=list(dict.fromkeys([*leaders.called, *holders])),
            waiting_for=None if leaders.segments is not None else waiting_for or None,
            quarantined=sorted({*leaders.quarantined, *self._settled}),
            cpu_s={  # each leader counts the same products
                kind: total([0, *(each.cpu_s.get(kind, 0) for each in said)])
                for kind, total in _TOTALS.items()
            },
            timeline=list(map(tuple, self._spans)),
            timeline_from=self._spans_recorded,
            steps_done=self._steps_shown,
        )

    async def _dismiss(self) -> None:
        """Workers drop a job by themselves too, but later. One that was taken over goes on."""
        with contextlib.suppress(Unavailable):
            job = await self._ledger.jobs.get(None, self.claim.job_id)
            if job and (job.repairing or (job.state == "running" and not job.computed)):
                return
            await self._send_dismissals({*self._leaders.called, *self._enlisted})

    async def _send_dismissals(self, names: Iterable[str]) -> None:
        actors = [session.member.actor for name in names if (session := self._pool.sessions.get(name))]
        message = msgspec.msgpack.encode(Dismiss(self.claim.job_id))
        await asyncio.gather(
            *(self._engine.call(actor, "dismiss", message) for actor in actors), return_exceptions=True
        )
