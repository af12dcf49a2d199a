"""Having workers count a stored cohort's calls, and make the chunks of cohorts that are derived from it.

Freivalds' test does not cover this work, so an answer counts only when two machines have given it. If they
differ, more are asked until two agree, and those who answered otherwise are quarantined. On a pool of one
machine, two worker processes must agree. Nothing is remembered here: a request may be repeated anywhere.
"""

import asyncio
import logging
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from itertools import product
from operator import attrgetter
from typing import TypeVar

import msgspec
import numpy as np

from kinmul.coordinator.cohorts.confirming import DEADLINE_S, LATE_S, call_while_live
from kinmul.data import chunks
from kinmul.engine.client import Engine
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.ledger.records.members import Members
from kinmul.net.policy import Attempt, Policy, TryAgain
from kinmul.planning.plan import CohortFacts
from kinmul.pool.sessions import Pool
from kinmul.protocol import count_sums, numbers
from kinmul.protocol.members import Member
from kinmul.protocol.numbers import Numbers
from kinmul.protocol.tasks import CountCalls, Derive

T = TypeVar("T")
Answers = dict[bytes, list[Member]]  # who has given each

COUNTED_ROWS = 2048  # in one request to a worker, whose answer is then a 32nd of the size of what it reads
FEWEST_COUNTED_ROWS = 512  # and then an eighth
# Short rows go in greater numbers, up to this many bytes, or the call would cost more than the count.
COUNTED_BYTES, MOST_COUNTED_ROWS = 24 << 20, 1 << 15
# An answer has 16 bytes a marker. It shares the connection to a driver, and its heartbeat, with all jobs.
COUNTED_MARKERS = 1 << 20  # in one request to a worker
ANSWERS_BYTES = 256 << 20  # that one count may have under way
TASKS_PER_USER = 32
REQUESTS_PER_USER = 2
SLOWEST_BYTES_S = 5e6  # at which a worker is still taken to be reading
CALL_BYTES = 60_000_000  # what it reads at that rate in the time that any call has

log = logging.getLogger(__name__)


class Deriver:
    def __init__(self, pool: Pool, engine: Engine, members: Members) -> None:
        self._pool = pool
        self._engine = engine
        self._members = members
        self._policies = {
            method: Policy("worker", min_delay_s=2 * LATE_S, in_flight=4 * TASKS_PER_USER)
            for method in ("count", "derive")
        }
        self._user_turns: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(REQUESTS_PER_USER)
        )

    async def count(
        self,
        user: str,
        cohort: CohortFacts,
        rows: Numbers | None = None,
        *,
        checksums: list[int] | None = None,
    ) -> Numbers:
        """(markers, 4): how many of these samples, or of all, have 0, 1 or 2 copies, or no call.

        The sum is only this machine's word. So the workers' checksums of its parts are appended to
        `checksums`, and their total must go along to whoever uses it.
        """
        refuse_too_many_markers(cohort)
        samples = cohort.samples if rows is None else len(rows)
        step = _counted_rows(samples, cohort.markers, self._pool.live_count)

        async def count_some(corner: tuple[int, int]) -> None:
            at, first = corner
            some = np.arange(at, min(samples, at + step)) if rows is None else rows[at : at + step]
            part = total[first : first + COUNTED_MARKERS]
            request = CountCalls(cohort, numbers.compress(some), (first, first + len(part)))
            answer = await self._agreed("count", lambda _: request, _read_bytes(cohort, some))
            part += np.frombuffer(answer, "<i4", part.size).reshape(part.shape)
            if checksums is not None:
                checksums.append(int.from_bytes(answer[-count_sums.BYTES :]))

        async with self._user_turns[user]:
            total = np.zeros((cohort.markers, 4), np.int64)
            corners = product(range(0, samples, step), range(0, cohort.markers, COUNTED_MARKERS))
            at_once = ANSWERS_BYTES // (16 * min(cohort.markers, COUNTED_MARKERS))
            await self._for_each(count_some, list(corners), at_once)
        return total

    async def tally(
        self, user: str, cohort: CohortFacts, rows: Numbers, weights: tuple[bytes, ...]
    ) -> tuple[Numbers, int]:
        """(lists, rows, 3): these samples' tallies (`data/tallies.py`), and the workers' checksum of them."""
        step, checksums = _counted_rows(len(rows), cohort.markers, self._pool.live_count), list[int]()

        async def tally_some(at: int) -> None:
            some, part = rows[at : at + step], total[:, at : at + step]
            request = CountCalls(cohort, numbers.compress(some), weights=weights)
            answer = await self._agreed("count", lambda _: request, _read_bytes(cohort, some))
            part[:] = np.frombuffer(answer, "<i8", part.size).reshape(part.shape)
            checksums.append(int.from_bytes(answer[-count_sums.BYTES :]))

        async with self._user_turns[user]:
            total = np.zeros((len(weights), len(rows), 3), np.int64)
            at_once = max(2, ANSWERS_BYTES // sum(map(len, weights)))
            await self._for_each(tally_some, range(0, len(rows), step), at_once)
        return total, count_sums.total(checksums)

    async def derive(self, user: str, requests: Sequence[Derive], *, stage: bool = True) -> list[str]:
        """Stages these chunks, and returns the workers' answers. The completion checks what was staged.

        An upload that is complete needs only the digests, and its staging area has been deleted.
        """
        agreed: dict[int, str] = {}

        async def derive_one(request: Derive) -> None:
            def with_answers(made: Iterable[bytes]) -> Derive:
                return msgspec.structs.replace(request, stage_if=tuple(made) if stage else ())

            read_bytes = _read_bytes(request.parent, numbers.expand(request.rows, request.parent.samples))
            agreed[request.index] = (await self._agreed("derive", with_answers, read_bytes)).decode()

        async with self._user_turns[user]:
            await self._for_each(derive_one, requests)
        return [agreed[request.index] for request in requests]

    async def _for_each(
        self, work: Callable[[T], Awaitable[None]], items: Sequence[T], at_once: int = TASKS_PER_USER
    ) -> None:
        """A few at a time, so that no request waits at a worker for so long that it looks late."""
        waiting = list(items)

        async def take_turns() -> None:
            while waiting:
                await work(waiting.pop())

        width = min(TASKS_PER_USER, at_once, max(2, self._pool.live_count), len(waiting))
        tasks = [asyncio.create_task(take_turns()) for _ in range(width)]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _agreed(
        self, method: str, request: Callable[[Iterable[bytes]], CountCalls | Derive], read_bytes: int
    ) -> bytes:
        """The first answer that two machines give. `request` is told the answers that there are so far."""
        answers: Answers = {}
        while True:
            payload = msgspec.msgpack.encode(request(answers))
            member, answer = await self._ask(method, payload, answers, read_bytes)
            answers.setdefault(answer, []).append(member)
            if len(set(map(self._places(), answers[answer]))) > 1:
                del answers[answer]
                await self._quarantine(each for outvoted in answers.values() for each in outvoted)
                return answer

    async def _ask(
        self, method: str, payload: bytes, answers: Answers, read_bytes: int
    ) -> tuple[Member, bytes]:
        """One more worker's answer."""
        if len(self._pool.sessions) == 1:
            raise Refused(
                "too-few-workers",
                "two workers must agree on a cohort's genotypes, and the pool has 1; add workers",
            )
        deadline = time.monotonic() + DEADLINE_S
        while not (members := self._candidates(answers)):
            if time.monotonic() > deadline:
                raise Unavailable(f"two machines must agree on a cohort's genotypes, and {_lack(answers)}")
            await asyncio.sleep(LATE_S)

        timeout_s = DEADLINE_S + read_bytes / SLOWEST_BYTES_S
        hold_s = max(0, read_bytes - CALL_BYTES) / SLOWEST_BYTES_S

        async def send(attempt: Attempt) -> tuple[Member, bytes]:
            try:
                answer = await call_while_live(
                    self._pool, self._engine, attempt.endpoint, method, payload, hold_s
                )
            except Corrupt as error:  # it may be this worker's disk or link, and not the store
                raise TryAgain(str(error)) from error
            return members[attempt.endpoint], answer

        return await self._policies[method].call(list(members), send, timeout_s=timeout_s)

    def _candidates(self, answers: Answers) -> dict[str, Member]:
        """The live workers whose answer could settle it, best first.

        Of a machine that has answered, another worker is asked only in a dispute, and last.
        """
        place = self._places()
        asked = [member for members in answers.values() for member in members]
        names, places = {each.name for each in asked}, {place(each) for each in asked}
        sessions, now = self._pool.sessions.values(), time.monotonic()
        fresh = [each for each in sessions if each.live and each.member.name not in names]
        if len(answers) < 2:
            fresh = [each for each in fresh if place(each.member) not in places]
        random.shuffle(fresh)
        fresh.sort(key=lambda each: (place(each.member) in places, each.slow_until > now))
        return {each.member.name: each.member for each in fresh}

    def _places(self) -> Callable[[Member], str]:
        """Gives a worker's failure domain. Two answers count as two only if their domains differ.

        The domain is the machine, unless the pool has only one, counting those that are down or have left.
        """
        return attrgetter("name" if len(self._pool.machines) == 1 else "machine")

    async def _quarantine(self, outvoted: Iterable[Member]) -> None:
        for member in outvoted:
            log.warning("%s read a cohort differently from two other machines", member.name)
            reason = "it read a cohort's genotypes differently from two machines that agreed"
            await self._members.quarantine(member.name, reason, None)
            self._pool.ban(member.name)


def refuse_too_many_markers(cohort: CohortFacts) -> None:
    if cohort.markers > numbers.MOST_MARKERS:
        raise Refused(
            "bad-input",
            f"cohort {cohort.id} has {cohort.markers:,} markers, and the service counts or filters at most "
            f"{numbers.MOST_MARKERS:,}; upload fewer of them",
        )


def _counted_rows(rows: int, markers: int, workers: int) -> int:
    """For one request: whole chunks, and so few that every worker gets some, within the limits."""
    most = min(MOST_COUNTED_ROWS, max(COUNTED_ROWS, COUNTED_BYTES // chunks.row_bytes(markers)))
    share = min(most, max(FEWEST_COUNTED_ROWS, rows // max(1, min(TASKS_PER_USER, workers))))
    return -(-share // chunks.chunk_rows(markers)) * chunks.chunk_rows(markers)


def _read_bytes(cohort: CohortFacts, rows: Numbers) -> int:
    touched = len(np.unique(rows // chunks.chunk_rows(cohort.markers)))
    return touched * chunks.CHUNK_BYTES


def _lack(answers: Answers) -> str:
    if len(answers) < 2:
        return (
            f"only {len(answers)} answered in {DEADLINE_S:.0f} s; `kinmul doctor` names those that are away"
        )
    sides = " against ".join(", ".join(each.name for each in members) for members in answers.values())
    return f"the workers differ ({sides}), with no other machine to settle it; tell the operator"
