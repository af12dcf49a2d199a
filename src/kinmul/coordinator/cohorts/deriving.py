"""Having workers count a stored cohort's calls, and make the chunks of cohorts that are derived from it.

Freivalds' test does not cover this work, so an answer counts only when two machines have given it
(`pool/agreement.py`). Nothing is remembered here: a request may be repeated anywhere.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from itertools import product
from typing import TypeVar

import msgspec
import numpy as np

from kinmul.coordinator.cohorts.confirming import DEADLINE_S, LATE_S
from kinmul.data import chunks
from kinmul.engine.client import Engine
from kinmul.errors import Refused
from kinmul.ledger.records.members import Members
from kinmul.loops import all_of
from kinmul.net.policy import Policy
from kinmul.planning.plan import CohortFacts
from kinmul.pool.agreement import Call, Jury, LossCheck, Question
from kinmul.pool.sessions import Pool
from kinmul.protocol import count_sums, numbers
from kinmul.protocol.numbers import Numbers
from kinmul.protocol.tasks import CountCalls, Derive

T = TypeVar("T")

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


class Deriver:
    def __init__(
        self, pool: Pool, engine: Engine, members: Members, refuse_if_lost: LossCheck | None = None
    ) -> None:
        self._pool, self._refuse_if_lost = pool, refuse_if_lost
        self._jury = Jury(pool, engine, members, LATE_S / 2)
        self._policies = {
            method: Policy("worker", min_delay_s=2 * LATE_S, in_flight=4 * TASKS_PER_USER)
            for method in ("count", "derive-chunk")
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

    async def derive(self, user: str, requests: Sequence[Derive], *, store: bool = True) -> list[str]:
        """The workers' answers. With `store`, the second machine that makes a chunk also stores it."""
        agreed: dict[int, str] = {}

        async def derive_one(request: Derive) -> None:
            def with_answers(made: Iterable[bytes]) -> Derive:
                return msgspec.structs.replace(request, store_if=tuple(made) if store else ())

            samples = sum(each.samples for each in request.cohorts)
            read_bytes = _read_bytes(request.parent, numbers.expand(request.rows, samples))
            agreed[request.index] = (await self._agreed("derive-chunk", with_answers, read_bytes)).decode()

        async with self._user_turns[user]:
            largest = max((len(each.columns) + len(each.swapped) for each in requests), default=1)
            await self._for_each(derive_one, requests, max(2, ANSWERS_BYTES // largest))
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
        await all_of(take_turns() for _ in range(width))

    async def _agreed(
        self, method: str, request: Callable[[Iterable[bytes]], CountCalls | Derive], read_bytes: int
    ) -> bytes:
        """The first answer that two machines give. `request` is told the answers that there are so far."""
        if len(self._pool.sessions) == 1:
            raise Refused(
                "too-few-workers",
                "two workers must agree on a cohort's genotypes, and the pool has 1; add workers",
            )
        timeout_s = DEADLINE_S + read_bytes / SLOWEST_BYTES_S
        hold_s = max(0, read_bytes - CALL_BYTES) / SLOWEST_BYTES_S

        async def read(reply: bytes) -> bytes:
            return reply

        def call(answers: Sequence[bytes]) -> Call[bytes]:
            asked, policy = request(answers), self._policies[method]
            return Call(method, asked, read, policy, timeout_s, DEADLINE_S, hold_s, self._refuse_if_lost)

        return await self._jury.agreed(Question("a cohort's genotypes", call, both_at_once=method == "count"))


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
