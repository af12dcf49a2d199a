"""This coordinator's line to each worker: who is alive, and an exchange of orders and reports with each."""

import asyncio
import logging
import secrets
import statistics
import time
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from kinmul.errors import Unavailable
from kinmul.ledger.members import Member
from kinmul.mesh.links import Links
from kinmul.scheduling.messages import PROTOCOL, JobOrders, Orders, Outcome, Report
from kinmul.scheduling.patience import Patience
from kinmul.scheduling.pool import WorkerView

log = logging.getLogger(__name__)

MOST_CALLS = 2  # unanswered, to one worker; more would pile up for a frozen one and swamp it on thawing
GRACE_S = 0.8  # beyond when an answer is due, on a pool that is answering promptly
SLOW_FOR_S = 8.0
STALLED = 0.2
SLOW_FACTOR = 2.5  # times as long as most workers take to get a second of CPU
IDLE_CALLS_S = 150  # to the whole pool, which sets how long a large pool's reports may be held

_encode = msgspec.msgpack.Encoder().encode
_decode_report = msgspec.msgpack.Decoder(Report).decode


class Tenant(Protocol):
    """A job that has seats on some workers."""

    remaining_s: float

    def orders_for(self, name: str) -> tuple[JobOrders, int]:
        """With the number of the brief that they rest on. The brief is included until it is acknowledged."""

    def briefed(self, name: str, number: int) -> None: ...
    def reported(self, name: str, outcome: Outcome) -> None: ...
    def worker_changed(self, name: str, *, up: bool, for_good: bool) -> None: ...


@dataclass(eq=False)
class Line:
    member: Member
    tenants: dict[str, Tenant] = field(default_factory=dict)
    answering: bool = False
    live: bool = False
    tried: bool = False
    connected: bool = False  # a first call is slow, as it has to find the actor
    leaving: bool = False
    stale: bool = False  # the worker does not have its latest orders
    calls: set[asyncio.Task[None]] = field(default_factory=set)
    sequence: int = 0
    due_at: float = 0
    failures: int = 0
    retry_at: float = 0
    slow_until: float = 0
    backlog_s: float = 0
    cached: frozenset[str] = frozenset()


class Pool:
    def __init__(self, name: str, links: Links, link_bytes_s: float) -> None:
        self.lines: dict[str, Line] = {}
        self._session = f"{name}/{secrets.token_hex(4)}"
        self._links = links
        self._link_bytes_s = link_bytes_s
        self._banned: dict[str, float] = {}  # until the ledger says so too
        self._ticked_at = time.monotonic()
        self._patience = Patience()
        self._stalls: deque[float] = deque([0.0] * 5, maxlen=31)
        self._stretches: deque[float] = deque([1.0] * 5, maxlen=31)

    @property
    def live_count(self) -> int:
        return sum(line.live for line in self.lines.values())

    @property
    def _hold_s(self) -> float:
        return min(6.0, max(1.5, len(self.lines) / IDLE_CALLS_S))

    def views(self, names: Iterable[str] | None = None) -> list[WorkerView]:
        """Every worker that could take work, whether or not it answers just now."""
        now = time.monotonic()
        lines = self.lines.values() if names is None else [self.lines[n] for n in names if n in self.lines]
        return [
            WorkerView(
                name=line.member.name,
                machine=line.member.machine,
                rate=line.member.rate,
                memory_bytes=line.member.memory_bytes,
                cores=line.member.cores,
                kernel=line.member.kernel,
                link_bytes_s=self._link_bytes_s,
                live=line.live,
                slow=line.slow_until > now,
                backlog_s=line.backlog_s + sum(tenant.remaining_s for tenant in line.tenants.values()),
                cached=line.cached,
            )
            for line in lines
            if line.member.protocol == PROTOCOL
        ]

    def set_members(self, members: Iterable[Member]) -> None:
        listed = {member.name: member for member in members}
        self._banned = {name: until for name, until in self._banned.items() if until > time.monotonic()}
        for name in self.lines.keys() - listed.keys():
            self._hang_up(self.lines.pop(name))
        for name, member in listed.items():
            line = self.lines.get(name)
            if line is None or line.member.actor != member.actor:
                self.lines[name] = Line(member, tenants=line.tenants if line else {})
                if line:
                    self._hang_up(line)
            else:
                line.member = member
                self._judge(line)

    def ban(self, name: str) -> None:
        self._banned[name] = time.monotonic() + 10
        if line := self.lines.get(name):
            self._judge(line)

    def send(self, name: str) -> None:
        """Has this worker's orders sent soon. It then answers its last ones at once, which shows it alive."""
        if line := self.lines.get(name):
            line.stale = True
            self._pump(line)

    def tick(self) -> None:
        now = time.monotonic()
        stalled_s = max(0.0, now - self._ticked_at - 0.3)  # for so long, the silence was ours
        self._ticked_at = now
        grace_s = GRACE_S + self._patience.extra_s
        for line in self.lines.values():
            if not line.calls:
                self._pump(line)
            elif stalled_s:
                line.due_at += stalled_s + 0.2
            elif now > line.due_at + grace_s and (line.answering or not line.tried):
                line.answering, line.tried = False, True
                self._judge(line)

    def _pump(self, line: Line) -> None:
        now = time.monotonic()
        if len(line.calls) >= MOST_CALLS or (line.calls and not line.stale) or now < line.retry_at:
            return
        if line.member.protocol != PROTOCOL:
            line.tried = True
            return
        hold_s = self._hold_s if line.answering else 0.0
        line.due_at = min(line.due_at, now) if line.calls else now + hold_s
        line.stale = False
        line.sequence += 1
        briefs = {tenant: tenant.orders_for(line.member.name) for tenant in line.tenants.values()}
        orders = Orders(self._session, line.sequence, hold_s, tuple(each for each, _ in briefs.values()))
        numbers = {tenant: number for tenant, (_, number) in briefs.items()}
        line.calls.add(asyncio.create_task(self._exchange(line, orders, numbers)))

    async def _exchange(self, line: Line, orders: Orders, briefs: dict[Tenant, int]) -> None:
        try:
            report = _decode_report(await self._links.call(line.member.actor, "sync", _encode(orders)))
        except (Unavailable, msgspec.DecodeError) as error:
            log.debug("%s did not answer: %r", line.member.name, error)
            line.failures += 1
            line.answering, line.retry_at = (
                False,
                time.monotonic() + min(2.0, 0.1 * 2 ** min(line.failures, 5)),
            )
            self._judge(line)
        else:
            if (
                delay_s := time.monotonic() - line.due_at
            ) > 0 and line.connected:  # else it came early, with news
                self._patience.observe(delay_s)
            line.due_at = time.monotonic() + self._hold_s
            self._hear(line, report, briefs)
        finally:
            line.tried = True
            line.calls.discard(asyncio.current_task())  # type: ignore[arg-type]
        # After the jobs have weighed the report, so that one call carries all that follows from it.
        asyncio.get_running_loop().call_soon(self._pump_if_current, line)

    def _pump_if_current(self, line: Line) -> None:
        if self.lines.get(line.member.name) is line:
            self._pump(line)

    def _hear(self, line: Line, report: Report, briefs: dict[Tenant, int]) -> None:
        name = line.member.name
        line.answering, line.failures, line.leaving = True, 0, report.draining
        line.backlog_s, line.connected = report.backlog_s, True
        if report.cached is not None:
            line.cached = frozenset(report.cached)
        for tenant, number in briefs.items():
            tenant.briefed(name, number)
        for job in report.unbriefed:
            if job in line.tenants:
                line.tenants[job].briefed(name, -1)
                line.stale = True
        self._judge(line)
        self._gauge(line, report)
        for outcome in report.outcomes:
            if outcome.job in line.tenants:
                line.tenants[outcome.job].reported(name, outcome)

    def _gauge(self, line: Line, report: Report) -> None:
        """Slow means short of CPU. A late task says less: it may only have waited for its inputs."""
        slow = _stands_out(self._stalls, report.stalled, least=STALLED)
        if (cpu_s := sum(each.cpu_s for each in report.outcomes)) > 0.02:
            slow |= _stands_out(self._stretches, sum(each.wall_s for each in report.outcomes) / cpu_s)
            line.slow_until = 0
        if slow:
            line.slow_until = time.monotonic() + SLOW_FOR_S

    def _judge(self, line: Line) -> None:
        member = line.member
        banned = member.quarantined is not None or member.name in self._banned
        live = line.answering and not (banned or member.draining or line.leaving)
        if live != line.live:
            line.live = live
            if live and line.tried:  # back from a silence, which may well come again
                line.slow_until = time.monotonic() + SLOW_FOR_S / 4
            log.info("%s is %s", member.name, "live" if live else "not live")
            for tenant in list(line.tenants.values()):
                tenant.worker_changed(member.name, up=live, for_good=banned)

    def _hang_up(self, line: Line) -> None:
        """This run of the worker is over, and all that it held has gone with it."""
        for call in line.calls:
            call.cancel()
        self._links.forget(line.member.actor)
        for tenant in list(line.tenants.values()):
            tenant.worker_changed(line.member.name, up=False, for_good=True)


def _stands_out(recent: deque[float], value: float, least: float = 0) -> bool:
    recent.append(value)
    return value > least and value > SLOW_FACTOR * statistics.median(recent)
