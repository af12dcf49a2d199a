"""This coordinator's session with each worker, which sends assignments, takes reports and tracks liveness.

Each call is a long poll: an idle worker holds its report back, and answers early only if something has
changed. It may report that another worker has stopped answering (`worker/watching`). This coordinator then
calls that worker to see for itself.
"""

import asyncio
import heapq
import itertools
import logging
import math
import random
import secrets
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from kinmul.engine.client import Engine
from kinmul.errors import Unavailable
from kinmul.net.calls import HANDSHAKE_S
from kinmul.planning.census import Census
from kinmul.planning.pool import WorkerView
from kinmul.planning.topology import Topology
from kinmul.pool import ring
from kinmul.pool.list_traffic import ListTraffic
from kinmul.pool.membership import Membership
from kinmul.pool.spreading import Homes
from kinmul.pool.timeouts import AdaptiveTimeout
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import Address, Assignment, JobAssignment, Load, Outcome, Report, Usage
from kinmul.protocol.tiles import Holding, Release
from kinmul.scheduling.health import Ailment, Health

log = logging.getLogger(__name__)

MOST_CALLS = 2  # unanswered, to one worker; more would pile up for a frozen one and swamp it on thawing
GRACE_S = 0.8  # beyond when an answer is due, on a pool that is answering promptly
SILENT_S = 0.05  # likewise, until jobs stop counting on a worker that had to answer at once
TICK_S = 0.1
LAG_MEMORY = 0.7  # from one tick to the next
LOOP_TURNS = 3  # for a task: to send its assignment, to read its report, and to act on that
CALLS = 2  # for a task: one may have to end before its own can go out
FEW_CUT_OFF = 1 / 3  # of the pool. New jobs avoid so few, and otherwise check each tile on its maker's side
MOST_ABSENT = 100  # named in an assignment; a worker finds out about the rest by itself
IDLE_CALLS_S = 40  # a second, to a whole idle pool. This sets how long a large pool's reports are held
SHORTEST_HOLD_S, LONGEST_HOLD_S = 1.5, 20.0  # a worker drops the jobs of a coordinator after 30 s of silence
SHORTLIST = 128  # workers that a job chooses among, unless it is large

_encode = msgspec.msgpack.Encoder().encode
_decode_report = msgspec.msgpack.Decoder(Report).decode


class Tenant(Protocol):
    """A job that has slots on some workers. Its methods never raise, and a broken job has no assignment."""

    protocol: int  # the least that a worker must speak to read its plan rightly

    def load_on(self, name: str) -> Load | None:
        """None if that worker has finished all its tasks."""

    def assignment_for(self, name: str, *, with_plan: bool = False) -> JobAssignment | None: ...
    def reported(self, name: str, outcome: Outcome) -> None: ...
    def worker_changed(self, name: str, *, up: bool, for_good: bool) -> None: ...
    def worker_silent(self, name: str) -> None: ...


@dataclass(eq=False)
class WorkerSession:
    member: Member
    tenants: dict[str, Tenant] = field(default_factory=dict)
    planned: set[Tenant] = field(default_factory=set)  # those whose plans it has
    answering: bool = False
    live: bool = False  # it answers, and is neither quarantined nor draining
    tried: bool = False  # a first call has ended or is overdue
    connected: bool = False  # a first call is slow, as it has to find the actor
    leaving: bool = False
    stale: bool = False  # the worker does not have its latest assignment
    calls: set[asyncio.Task[None]] = field(default_factory=set)
    starting: bool = False  # one of those has yet to make its assignment
    sequence: int = 0
    due_at: float = 0
    failures: int = 0
    retry_at: float = 0
    patience: asyncio.TimerHandle | None = None  # from a call that is to be answered at once, until it is
    loads: tuple[Load, ...] = ()  # of other coordinators' jobs
    usage: Usage = field(default_factory=Usage)
    silent: tuple[tuple[str, float], ...] = ()  # the workers that did not answer its probes
    pool_version: int = 0  # of the list of addresses that it has
    look_at: float = math.inf  # when `Pool.tick` next looks at it
    holdings: tuple[Holding, ...] = ()
    lacks_room: bool = False  # for more tiles
    releases: list[Release] = field(default_factory=list)  # to go with its next assignment

    def speaks(self, protocol: int) -> bool:
        """Whether it reads a plan of this protocol rightly. The pool hides it from every other job."""
        return self.member.protocol >= protocol

    @property
    def served(self) -> tuple[Tenant, ...]:
        """The tenants that may use it. A worker that has been downgraded keeps the others too."""
        return tuple(each for each in self.tenants.values() if self.speaks(each.protocol))

    def loads_before(self, rank: float) -> list[Load]:
        """The jobs on this worker that a job of this rank has to wait for."""
        own = (tenant.load_on(self.member.name) for tenant in self.tenants.values())
        return [load for load in (*self.loads, *own) if load and load.rank < rank]

    def backlog_s(self, rank: float = math.inf) -> float:
        return sum(load.remaining_s for load in self.loads_before(rank))


class Pool:
    def __init__(self, name: str, engine: Engine, link_bytes_s: float) -> None:
        self.sessions: dict[str, WorkerSession] = {}
        self.topology = Topology()
        self.health = Health()
        self.homes = Homes(())
        self.lag_s = 0.0  # how far behind this coordinator's event loop has lately been
        self._protocols: list[int] = []  # of the workers that get work
        self._membership = Membership()  # the addresses of `homes`
        self._absent: dict[str, None] = {}  # the workers that were called and do not answer
        self._shunned: tuple[Address, ...] | None = None  # until the next tick
        self._looks: list[tuple[float, int, WorkerSession]] = []  # a heap, by `look_at`
        self._look_numbers = itertools.count()
        self._sides: dict[str, str] = {}  # of the workers that seem cut off from most others
        self._sides_changed = False
        self._run_id = f"{name}/{secrets.token_hex(4)}"
        self.engine = engine
        self._link_bytes_s = link_bytes_s
        self._banned: dict[str, float] = {}  # quarantines that the ledger does not show yet
        self._ticked_at = self._heard_at = time.monotonic()
        self._live: set[str] = set()
        self._live_names: list[str] | None = None  # the same, to draw from, until they change
        self._live_machines: Counter[str] = Counter()  # their workers
        # How many workers may be lost, whichever they are, and leave two that may check each other.
        self.bearable_losses = 0
        self._census: Census | None = None  # until a worker comes or goes
        self._machines_apart: list[str] = []  # workers on two machines, if the pool has two
        self._timeout = AdaptiveTimeout()
        self._lists = ListTraffic()

    @property
    def live_count(self) -> int:
        return len(self._live)

    @property
    def lacks_second_machine(self) -> bool:
        """Whether the live workers may not check each other's tiles, since the pool has other machines."""
        return len(self._live_machines) < min(2, len(self.topology.machines))

    def has_lost(self, machine: str) -> bool:
        """Whether this machine has workers, and each has been called in vain."""
        names = [name for name, session in self.sessions.items() if session.member.machine == machine]
        return bool(names) and all(name in self._absent for name in names)

    @property
    def round_trip_s(self) -> float:
        """What the way to a worker and back adds to any task just now, in this process and in the driver."""
        return LOOP_TURNS * self.lag_s + CALLS * self._timeout.extra_s / AdaptiveTimeout.FACTOR

    @property
    def _hold_s(self) -> float:
        return min(LONGEST_HOLD_S, max(SHORTEST_HOLD_S, len(self.sessions) / IDLE_CALLS_S))

    @property
    def census(self) -> Census:
        """The pool as the planner sees it, which does not depend on how busy the workers are."""
        self._census = self._census or Census(self.views())
        return self._census

    def shortlist(self, cohort_digest: str, wanted: int) -> list[str]:
        """Workers among which to place a job of `wanted` slots. A small pool's are all on it.

        A cohort always has the same ones, so their caches stay warm. Others are added only as far as too few
        of those are free.
        """
        usual = [each.name for each in self.homes.of(cohort_digest, max(SHORTLIST, 3 * wanted))]
        lacking = wanted - sum(name in self._live and not self._backlog_s(name) for name in usual)
        others = {*self._at_random(len(usual) + SHORTLIST + wanted)} - {*usual} if lacking > 0 else ()
        return sorted({*usual, *sorted(others, key=self._backlog_s)[:lacking], *self._machines_apart})

    def sample(self) -> list[str]:
        """Live workers at random, or all of a small pool's. It shows whether there are several machines."""
        return sorted({*self._at_random(SHORTLIST), *self._machines_apart})

    def _at_random(self, count: int) -> list[str]:
        self._live_names = names = self._live_names or list(self._live)
        return random.sample(names, count) if count < len(names) else names

    def _backlog_s(self, name: str) -> float:
        return self.sessions[name].backlog_s()

    def views(
        self, names: Iterable[str] | None = None, rank: float = math.inf, protocol: int = 0
    ) -> list[WorkerView]:
        """Every worker that could work on a plan of this protocol, whether or not it answers just now."""
        now = time.monotonic()
        avoided = self._sides if len(self._sides) < FEW_CUT_OFF * len(self.sessions) else {}
        sessions = (
            self.sessions.values()
            if names is None
            else [self.sessions[n] for n in names if n in self.sessions]
        )
        return [
            WorkerView(
                name=session.member.name,
                machine=session.member.machine,
                rack=session.member.rack,
                rate=session.member.rate,
                memory_bytes=session.member.memory_bytes,
                cores=session.member.cores,
                kernel=session.member.kernel,
                link_bytes_s=self._link_bytes_s,
                live=session.live,
                slow=self.health.is_unwell(session.member.name, now) or session.member.name in avoided,
                side=self._sides.get(session.member.name, ""),
                backlog_s=session.backlog_s(rank),
                idle=not session.backlog_s(),
            )
            for session in sessions
            if session.member.protocol in self._protocols and session.speaks(protocol)
        ]

    def set_members(self, members: Iterable[Member], remembered: Iterable[str] = ()) -> None:
        """`remembered` are machines that count though none of these workers may be on them."""
        listed = {member.name: member for member in members}
        # A restored quarantine lists a worker whose machine this pool may never have had.
        sound = (member.machine for member in listed.values() if member.quarantined is None)
        self.topology = Topology(frozenset({*remembered, *sound}))
        now, recorded = time.monotonic(), {name for name in listed if listed[name].quarantined is not None}
        self._banned = {name: at for name, at in self._banned.items() if at > now and name not in recorded}
        self.engine.route_to(listed.values())
        for name in self.sessions.keys() - listed.keys():
            self._end_session(self.sessions.pop(name))
        for name, member in listed.items():
            session = self.sessions.get(name)
            if session is None or session.member.actor != member.actor:
                self.sessions[name] = WorkerSession(member, tenants=session.tenants if session else {})
                if session:
                    self._end_session(session)
                self._look_by(self.sessions[name], now)
            elif session.member != member or session.answering != session.live:  # a ban may have ended
                session.member = member
                self._update_liveness(session)
        self._census = None
        # Two versions may each suit this one, and not each other.
        self._protocols = sorted({each.protocol for each in listed.values() if each.compatible})
        self._protocols = [each for each in self._protocols if each >= self._protocols[-1] - 1]
        current = [each for _, each in sorted(listed.items()) if each.protocol in self._protocols]
        usable = (each for each in current if each.quarantined is None and not each.draining)
        sizes = Counter(map(self.topology.domain, usable))
        self.bearable_losses = max(0, sizes.total() - max(sizes.values(), default=0) - 1)
        self._machines_apart = list({each.machine: each.name for each in current}.values())[:2]
        if self._membership.update(addresses := [each.address for each in current]):
            self.homes, self._sides_changed = Homes(addresses), True

    def ban(self, name: str) -> None:
        self._banned[name] = time.monotonic() + 10
        if session := self.sessions.get(name):
            self._update_liveness(session)

    def lift_ban(self, name: str) -> None:
        """The ledger's list never shows a quarantine that was ended before the list was next read."""
        self._banned.pop(name, None)

    def send(self, name: str) -> None:
        """Sends this worker's assignment soon. A live worker then answers the previous call at once."""
        if session := self.sessions.get(name):
            session.stale = True
            self._call_if_due(session)

    def tick(self) -> None:
        now = time.monotonic()
        stalled_s = max(0.0, now - self._ticked_at - 0.3)  # for so long this process did not run
        self.lag_s, self._ticked_at = max(now - self._ticked_at - TICK_S, LAG_MEMORY * self.lag_s), now
        self._shunned = None
        self._send_lists()
        if self._sides_changed:
            on_ring = (self.sessions[each.name] for each in self.homes.pool)
            missed = {each.member.name: dict(each.silent) for each in on_ring}
            self._sides, self._sides_changed = ring.sides(missed), False
        grace_s = GRACE_S + self._timeout.extra_s
        # If no worker has reported for so long, this coordinator may be the one that is cut off.
        if now > self._heard_at + SHORTEST_HOLD_S + grace_s:
            self._heard_at = now
            for name in list(self._live):
                self.send(name)
        for session in self.sessions.values() if stalled_s else ():
            session.due_at += stalled_s + 0.2
        while self._looks and self._looks[0][0] < now:
            look_at, _, session = heapq.heappop(self._looks)
            if look_at == session.look_at and self.sessions.get(session.member.name) is session:
                session.look_at = math.inf
                self._look(session, now, grace_s)

    def _look(self, session: WorkerSession, now: float, grace_s: float) -> None:
        """Calls a worker that is due a call, and takes one whose answer is overdue to be down."""
        self._call_if_due(session)
        if session.calls and (session.answering or not session.tried):
            if now > max(session.due_at, self._lists.due_at(session.member.name)) + grace_s:
                session.answering, session.tried = False, True
                self._update_liveness(session)
            else:  # the grace may shrink meanwhile, but not below this
                self._look_by(session, max(now, session.due_at + GRACE_S))

    def _look_by(self, session: WorkerSession, when: float) -> None:
        """So that a tick need not go through the whole pool."""
        if when < session.look_at:
            session.look_at = when
            heapq.heappush(self._looks, (when, next(self._look_numbers), session))

    def _call_if_due(self, session: WorkerSession) -> None:
        now = time.monotonic()
        if session.starting or len(session.calls) >= MOST_CALLS or (session.calls and not session.stale):
            return
        if session.calls and self._lists.due_at(session.member.name):  # it would only queue behind those
            return
        if now < session.retry_at:
            self._look_by(session, session.retry_at)
            return
        if session.member.protocol not in self._protocols:
            session.tried = True
            return
        session.starting = True
        session.calls.add(asyncio.create_task(self._exchange(session)))

    def _send_lists(self) -> None:
        for name in self._lists.next_workers(time.monotonic()):
            self.send(name)

    def _jobs_for(self, session: WorkerSession) -> dict[Tenant, JobAssignment]:
        """Leaves out each job whose marker lists must wait for their turn."""
        name, now, tenants = session.member.name, time.monotonic(), session.served
        session.planned.intersection_update(tenants)
        jobs = {each: each.assignment_for(name, with_plan=each not in session.planned) for each in tenants}
        return {
            tenant: job
            for tenant, job in jobs.items()
            if job and self._lists.admit(name, len(job.marker_lists), now)
        }

    def _next_assignment(self, session: WorkerSession, jobs: tuple[JobAssignment, ...]) -> Assignment:
        """Made only as its call starts, so that it has what all jobs decided in the loop's last turn."""
        now, has_lists = time.monotonic(), bool(self._lists.due_at(session.member.name))
        # Drawn at random, so that a large pool's answers come evenly.
        hold_s = random.uniform(SHORTEST_HOLD_S, self._hold_s) * session.answering
        if has_lists:  # its answer makes room for the next worker's
            hold_s = 0
        if self.health.has(session.member.name, Ailment.SLOW, now):  # to see soon that it has recovered
            hold_s = min(hold_s / 4, SHORTEST_HOLD_S)
        session.due_at = min(session.due_at, now) if len(session.calls) > 1 else now + hold_s
        if len(session.calls) > 1 and session.live and not (session.patience or has_lists):
            self._expect_answer(session, SILENT_S + self._timeout.extra_for_silence_s)
        if not session.sequence:  # it may have to wait until all the others are connected
            session.due_at += HANDSHAKE_S * (len(self.sessions) - len(self._live))
        self._look_by(session, session.due_at + GRACE_S)
        session.stale = session.starting = False
        session.sequence += 1
        releases = tuple(session.releases)
        session.releases.clear()
        pool = self._membership.changes_since(session.pool_version)
        absent = self._list_shunned(now) if jobs else ()
        down = tuple(itertools.islice(self._absent, MOST_ABSENT))  # an idle worker passes chunks on too
        return Assignment(self._run_id, session.sequence, hold_s, jobs, releases, pool, absent, down)

    async def _exchange(self, session: WorkerSession) -> None:
        jobs = self._jobs_for(session)
        has_lists = bool(self._lists.due_at(session.member.name))
        assignment = self._next_assignment(session, tuple(jobs.values()))
        try:
            actor, payload = session.member.actor, _encode(assignment)
            report = _decode_report(await self.engine.call(actor, "sync", payload, assignment.hold_s))
        except (Unavailable, msgspec.DecodeError) as error:
            log.debug("%s did not answer: %r", session.member.name, error)
            session.failures += 1
            # Releases of tasks and of archived tiles are sent again. They are safe however late they arrive.
            session.releases += (each for each in assignment.releases if each.tasks or each.digests)
            session.answering = False
            session.retry_at = time.monotonic() + min(2.0, 0.1 * 2 ** min(session.failures, 5))
            self._update_liveness(session)
        else:
            delay_s = time.monotonic() - session.due_at
            if delay_s > 0 and session.connected:  # a report that came early says nothing about delays
                self._timeout.observe(delay_s)
            session.due_at = time.monotonic() + self._hold_s
            session.planned.update(jobs)
            self._take_report(session, report)
        finally:
            if session.patience:
                session.patience.cancel()
            session.tried, session.patience = True, None
            session.calls.discard(asyncio.current_task())
            if has_lists:
                self._lists.ended(session.member.name)
                self._send_lists()
        # After the jobs have handled the report, so that one call carries all that follows from it.
        asyncio.get_running_loop().call_soon(self._call_again, session)

    def _call_again(self, session: WorkerSession) -> None:
        if self.sessions.get(session.member.name) is session:
            self._call_if_due(session)
            self._look_by(session, session.due_at + GRACE_S)

    def _take_report(self, session: WorkerSession, report: Report) -> None:
        name = session.member.name
        session.answering, session.failures, session.leaving = True, 0, report.draining
        session.loads, session.usage, session.connected = report.loads, report.usage, True
        session.holdings, session.pool_version = report.holdings, report.pool_version
        session.lacks_room = report.lacks_room
        for job in report.needs_plan:
            if job in session.tenants:
                session.planned.discard(session.tenants[job])
                session.stale = True
        self._update_liveness(session)
        self._heard_at = time.monotonic()
        cpu_s, wall_s = sum(o.cpu_s for o in report.outcomes), sum(o.wall_s for o in report.outcomes)
        self.health.reported(name, report.stalled, cpu_s, wall_s, self._heard_at)
        for missed, _ in set(report.silent).difference(session.silent):
            self._suspect(missed)
        self._sides_changed |= session.silent != report.silent
        session.silent = report.silent
        for outcome in report.outcomes:
            if outcome.job in session.tenants:
                session.tenants[outcome.job].reported(name, outcome)

    def _suspect(self, name: str) -> None:
        """New jobs avoid it until it answers. If it does not, it is soon taken to be down."""
        if (session := self.sessions.get(name)) and session.answering:
            self.health.suspect(name, time.monotonic())
            self.send(name)

    def _expect_answer(self, session: WorkerSession, patience_s: float) -> None:
        due_at = time.monotonic() + patience_s
        session.patience = asyncio.get_running_loop().call_later(
            patience_s, self._unanswered, session, due_at
        )

    def _unanswered(self, session: WorkerSession, due_at: float) -> None:
        """The worker stays live, but nothing waits for it any longer."""
        now, name = time.monotonic(), session.member.name
        if SILENT_S / 5 < now - due_at < GRACE_S:  # this process was held up, so the answer may lie unread
            self._expect_answer(session, LOOP_TURNS * min(now - due_at, SILENT_S))
        elif session.live and now - due_at < GRACE_S:
            log.info("%s is silent", name)
            self.health.fell_silent(name)
            self._shunned = None
            for tenant in list(session.tenants.values()):
                tenant.worker_silent(name)

    def _list_shunned(self, now: float) -> tuple[Address, ...]:
        """The workers that others are to ask last for inputs."""
        if self._shunned is None:
            names = dict.fromkeys([*self.health.unwell(now), *self._absent])
            sessions = filter(None, map(self.sessions.get, names))
            self._shunned = tuple(each.member.address for each in itertools.islice(sessions, MOST_ABSENT))
        return self._shunned

    def _update_liveness(self, session: WorkerSession) -> None:
        member = session.member
        banned = member.quarantined is not None or member.name in self._banned
        live = session.answering and not (banned or member.draining or session.leaving)
        if session.answering:
            self._absent.pop(member.name, None)
        elif session.tried or session.failures:
            self._absent[member.name] = None
        if live != session.live:
            self._set_live(session, live)
            log.info("%s is %s", member.name, "live" if live else "not live")
            for tenant in session.served:
                tenant.worker_changed(member.name, up=live, for_good=banned)
            if not session.answering:
                self._announce_absence()

    def _announce_absence(self) -> None:
        """A large pool hears of it with the calls that are due anyway, since it always has some absences."""
        for name in self._live if self._hold_s == SHORTEST_HOLD_S else ():
            self.send(name)

    def _set_live(self, session: WorkerSession, live: bool) -> None:
        session.live, self._census, self._live_names = live, None, None
        (self._live.add if live else self._live.discard)(session.member.name)
        self._live_machines[machine := session.member.machine] += 1 if live else -1
        if not self._live_machines[machine]:
            del self._live_machines[machine]

    def _end_session(self, session: WorkerSession) -> None:
        """This run of the worker is over, and all that it held has gone with it."""
        if session.live:
            self._set_live(session, False)
        self._absent.pop(session.member.name, None)
        self.health.forget(session.member.name)
        for call in session.calls:
            call.cancel()
        for tenant in list(session.tenants.values()):
            tenant.worker_changed(session.member.name, up=False, for_good=True)
