"""Asking workers until two machines agree, for all work that Freivalds' test does not cover.

`scheduling/verdicts` says when they do. If they differ, further machines are asked, then the other workers of
those machines, and last each worker once more, since its fault may have passed. A worker that is late or
silent is passed, and one that is outvoted is quarantined.
"""

import asyncio
import logging
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice
from typing import Generic, TypeVar

import msgspec

from kinmul.engine.client import Engine
from kinmul.errors import TOO_FEW_LIVE, Corrupt, Unavailable
from kinmul.ledger.records.members import Members
from kinmul.net.policy import Attempt, Policy, TryAgain, Unreachable
from kinmul.pool.sessions import Pool
from kinmul.protocol.members import Member
from kinmul.scheduling.health import Ailment
from kinmul.scheduling.verdicts import Verdicts

T = TypeVar("T")
LossCheck = Callable[[str], Awaitable[None]]

CANDIDATES = 16  # workers that may be asked for one answer. If all turn out to be down, others are chosen
MOST_ANSWERS = 32  # to one question. A pool that needs more has more than one faulty machine
# The longest wait for a worker to ask. The reason must reach the client before it gives up, or asks again.
ABSENT_S = 10.0
MOST_PASSED = 2  # silent workers, for one answer. With more, it is likelier that the whole pool is busy
# Of a chunk that one machine cannot read. They take no token, or all users' refusals would come one a second.
FREE_TRIES = 3

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Call(Generic[T]):
    """How to get one more answer."""

    method: str
    request: msgspec.Struct
    read: Callable[[bytes], Awaitable[T]]  # it raises `TryAgain` if the reply is no answer
    policy: Policy
    timeout_s: float
    wait_s: float = 0  # for a worker that may be asked, if there is none
    hold_s: float = 0  # that the worker may take, beyond what any call may
    refuse_if_lost: LossCheck | None = None  # it hears of an input that two machines could not read


@dataclass(frozen=True)
class Question(Generic[T]):
    subject: str  # for messages
    call: Callable[[Sequence[T]], Call[T]]  # given the answers so far
    preferred: Sequence[str] = ()  # the workers to ask first. Others are drawn at random
    both_at_once: bool = False  # the second call does not depend on the first answer
    # The part of an answer that must agree. Nobody is blamed where either of two is None.
    finding: Callable[[T], Hashable] = lambda answer: answer
    protocol: int = 0  # the least that a worker must speak


class NoAgreement(Unavailable, Generic[T]):
    def __init__(self, message: str, answers: dict[str, T], *, timed_out: bool = False) -> None:
        super().__init__(message)
        self.answers, self.timed_out = answers, timed_out  # by worker


class _AllDown(Exception):
    """The workers that were chosen have all turned out to be down."""


class Jury:
    def __init__(self, pool: Pool, engine: Engine, members: Members | None, look_s: float) -> None:
        """A worker at work is probed every `look_s`. Without `members`, nobody is quarantined."""
        self._pool, self._engine, self._members, self._look_s = pool, engine, members, look_s

    async def agreed(self, question: Question[T]) -> T:
        """The first answer that two machines give. Raises `NoAgreement`, or what a worker refuses with."""
        verdicts, answers, asked = Verdicts(None, self._pool.topology), dict[str, T](), Counter[str]()
        asking, deadline = set[asyncio.Task[tuple[Member, T]]](), None
        try:
            while True:
                if not asking:
                    call = question.call(list(answers.values()))
                    wait_s = min(call.wait_s, ABSENT_S)
                    deadline = deadline or time.monotonic() + wait_s
                    if not (workers := self._candidates(question, verdicts, asked)):
                        if time.monotonic() >= deadline:
                            raise NoAgreement(_lack(question.subject, verdicts, wait_s), answers)
                        await asyncio.sleep(self._look_s)
                        continue
                    sides = self._two_sides(workers) if question.both_at_once and not answers else [workers]
                    asking = {asyncio.create_task(self._ask(call, side)) for side in sides}
                ended, _ = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
                asking.remove(task := ended.pop())
                try:
                    member, answer = task.result()
                except _AllDown:
                    continue
                except Unavailable as error:
                    raise NoAgreement(str(error), answers, timed_out=True) from error
                answers[member.name], finding, deadline = answer, question.finding(answer), None
                asked[member.name] += 1
                if verdicts.add(member, finding):
                    await self._blame(question.subject, verdicts, finding)
                    return answer
        finally:
            for task in asking:
                if not task.cancel() and not task.cancelled():
                    task.exception()  # or asyncio would log that nobody looked

    def _candidates(self, question: Question[T], verdicts: Verdicts, asked: Counter[str]) -> list[Member]:
        """The live workers whose answer could settle it, best first."""
        pool, now, heard = self._pool, time.monotonic(), verdicts.domains_heard(())
        others = list(pool.sessions)
        names = dict.fromkeys(chain(question.preferred, _at_random(others), others))
        live = (each for each in map(pool.sessions.get, names) if each and each.live)
        able = (each.member for each in live if not question.protocol or each.speaks(question.protocol))
        if len(verdicts.sides) > 1:
            useful = [each for each in able if asked[each.name] < 2] * (asked.total() < MOST_ANSWERS)
        else:
            useful = list(islice((each for each in able if verdicts.domain(each) not in heard), CANDIDATES))

        def drawbacks(worker: Member) -> tuple[int, ...]:
            return (
                asked[worker.name],
                verdicts.domain(worker) in heard,
                pool.health.is_unwell(worker.name, now),
            )

        return sorted(useful, key=drawbacks)[:CANDIDATES]

    def _two_sides(self, workers: list[Member]) -> list[list[Member]]:
        """Each begins on a machine that the other leaves out. Either may fall back on all the rest."""
        domain = self._pool.topology.domain
        if len(first := list(dict.fromkeys(map(domain, workers)))[:2]) < 2:
            return [workers]
        return [[each for each in workers if domain(each) != taken] for taken in first]

    async def _ask(self, call: Call[T], workers: list[Member]) -> tuple[Member, T]:
        """One answer, and who gave it."""
        pool, payload, passed = self._pool, msgspec.msgpack.encode(call.request), set[str]()
        names, unable = [each.name for each in workers], list[Member]()

        def passes(name: str) -> bool:
            now = time.monotonic()
            if len(passed) >= MOST_PASSED or name in passed or not pool.health.has(name, Ailment.SILENT, now):
                return False
            passed.add(name)
            return any(self._is_live(each) and not pool.health.is_unwell(each, now) for each in names)

        async def send(attempt: Attempt) -> tuple[Member, T]:
            if not any(map(self._is_live, names)):
                raise _AllDown
            try:
                member, reply = await self._call(attempt.endpoint, call, payload, passes)
            except Corrupt as error:  # it may be this worker's disk or link, and not the store
                unable.append(workers[names.index(attempt.endpoint)])
                if call.refuse_if_lost and pool.topology.spans_two(unable):
                    await call.refuse_if_lost(str(error))
                elif call.refuse_if_lost and len(unable) <= FREE_TRIES:
                    raise Unreachable(str(error)) from error
                raise TryAgain(str(error)) from error
            return member, await call.read(reply)

        return await call.policy.call(names, send, timeout_s=call.timeout_s)

    async def _call(
        self, name: str, call: Call[T], payload: bytes, passes: Callable[[str], bool]
    ) -> tuple[Member, bytes]:
        """Raises `Unreachable` as soon as that worker is down or is to be passed.

        Such a worker gives the store no work, so asking another one takes no token from the budget.
        """
        reply: asyncio.Task[bytes] | None = None
        ask = partial(self._engine.call, hold_s=call.hold_s) if call.hold_s else self._engine.call
        session = self._pool.sessions.get(name)
        try:
            while session and session.live and not (reply and passes(name)):
                reply = reply or asyncio.create_task(ask(session.member.actor, call.method, payload))
                if (await asyncio.wait([reply], timeout=self._look_s))[0]:
                    return session.member, reply.result()
                self._pool.send(name)  # which shows whether it is alive
        except Unavailable as error:
            raise Unreachable(str(error)) from error
        finally:
            if reply:
                reply.cancel()
        raise Unreachable("it does not answer")

    async def _blame(self, subject: str, verdicts: Verdicts, agreed: Hashable) -> None:
        outvoted = (names for finding, names in verdicts.sides.items() if finding not in (agreed, None))
        for name in chain(*outvoted) if agreed is not None else ():
            log.warning("%s differs from two machines on %s", name, subject)
            if self._members:
                reason = f"it read {subject} differently from two machines that agreed"
                await self._members.quarantine(name, reason, None)
                self._pool.ban(name)

    def _is_live(self, name: str) -> bool:
        return name in self._pool.sessions and self._pool.sessions[name].live


def _at_random(names: list[str]) -> list[str]:
    return random.sample(names, min(len(names), 2 * CANDIDATES))


def _lack(subject: str, verdicts: Verdicts, waited_s: float) -> str:
    start, sides = f"two machines must agree on {subject}, and", verdicts.sides.values()
    if len(sides) < 2:
        remedy = "`kinmul doctor` names those that are away"
        return f"{TOO_FEW_LIVE}: {start} only {len(sides)} answered in {waited_s:.0f} s; {remedy}"
    named = " against ".join(map(", ".join, sides))
    return f"{start} the workers differ ({named}), with no other machine to settle it; tell the operator"
