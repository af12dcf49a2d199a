"""Having those chunks of an upload confirmed that a gateway and a worker have not both counted already.

They were derived, are to be copied from an earlier cohort, or met a fault. Each goes to its first home, or to
the next if that worker is late.

A client that has waited long asks another coordinator too. All coordinators therefore send a chunk to the
same worker, which does it once: a store that is already too busy must not be given the same work again.

A worker on another machine then counts the chunk's calls too, usually from the copy that it keeps as a home.
It also looks for itself at a chunk that the first has called bad.
"""

import asyncio
import contextlib
import logging
import time
from collections import OrderedDict, defaultdict
from collections.abc import Collection, Iterable, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from kinmul.data import chunks
from kinmul.engine.client import Engine
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.records.members import Members
from kinmul.ledger.records.upload_chunks import CountedChunk
from kinmul.net.policy import Attempt, Policy, TryAgain, Unreachable
from kinmul.planning.plan import CohortFacts
from kinmul.pool.sessions import Pool
from kinmul.protocol.tasks import Adopt, Confirm, Confirmed
from kinmul.store import keys
from kinmul.store.client import Store

CHUNKS_PER_STORE = 10  # at once, over all coordinators: more would only queue in the store, and look late
LATE_S = 0.2  # the least wait before a second worker is asked, and how often the first is probed
DEADLINE_S = 45.0
SECOND_S = 10.0  # for another machine's answer, which an upload can do without
HURRIED_S = 0.5  # instead, for as long as none comes, or each chunk would wait for a machine that is sick
CANDIDATES = 16  # workers that may be asked to confirm a chunk, unless most of those are down
MOST_BAD = 100
REMEMBERED = 1 << 15  # chunks. One that is forgotten is asked about again, and its worker may still know

log = logging.getLogger(__name__)


class _AllDown(Exception):
    """The workers that were chosen for a chunk have all turned out to be down, so others must be."""


class Confirmer:
    def __init__(
        self, pool: Pool, engine: Engine, store: Store, stores: float, members: Members | None = None
    ) -> None:
        """`stores` is this coordinator's share of the store's nodes."""
        self._pool = pool
        self._engine = engine
        self._store = store
        self._members = members
        self._second_s = SECOND_S
        self._width = round(CHUNKS_PER_STORE * max(2, stores))
        self._policy = Policy("worker", min_delay_s=LATE_S, in_flight=self._width)
        self._recounting = Policy("worker", min_delay_s=LATE_S, in_flight=self._width)
        # A user's further chunks wait here, so that they are not all ahead of another user's first.
        # Some places are always left for the others, since a chunk can hold one until its deadline.
        per_user = self._width * 3 // 4
        self._user_turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(per_user))
        self._confirmed: OrderedDict[Confirm, Confirmed] = OrderedDict()
        self._adoptions: set[asyncio.Task[None]] = set()

    async def confirm(
        self,
        cohort_id: str,
        samples: int,
        markers: int,
        digests: list[str],
        user: str = "",
        earlier: str = "",
        noted: Sequence[CountedChunk] = (),
    ) -> CohortFacts:
        """Stores the cohort's index, and confirms every chunk that has not been confirmed on its arrival."""
        requests = [Confirm(cohort_id, samples, markers, *each, earlier) for each in enumerate(digests)]
        index = chunks.write_index(samples, markers, digests)
        digest = chunks.cohort_digest(samples, markers, digests)  # not from that buffer, which it is to test
        storing = asyncio.create_task(
            self._store.put(keys.cohort_chunk(cohort_id, digest), index, check=True)
        )
        try:
            results = await self._still_stored(cohort_id, requests, noted)
            results |= await self.confirm_chunks(
                user, [each for each in requests if each.index not in results]
            )
            if bad := sorted((number, result.bad) for number, result in results.items() if result.bad):
                named = "; ".join(f"chunk {number} {why}" for number, why in bad[:5])
                raise Refused(
                    "bad-input",
                    f"at least {len(bad)} of {len(digests)} chunks are bad ({named}); send them again",
                )
            self._adoptions.add(
                task := asyncio.create_task(self._adopt(Adopt(cohort_id, index, len(digests))))
            )
            task.add_done_callback(self._adoptions.discard)
            await storing
        finally:
            storing.cancel()
        return CohortFacts(
            id=cohort_id,
            digest=digest,
            samples=samples,
            markers=markers,
            max_square_norm=max(result.max_square_norm for result in results.values()),
            missing=sum(result.missing for result in results.values()),
        )

    async def confirm_chunks(self, user: str, requests: Sequence[Confirm]) -> dict[int, Confirmed]:
        """The answers by chunk number. It stops after `MOST_BAD` bad chunks, which are free to claim."""
        results = {each.index: self._confirmed[each] for each in requests if each in self._confirmed}
        waiting, bad = [each for each in requests if each.index not in results], 0

        async def work() -> None:
            nonlocal bad
            while waiting and bad < MOST_BAD:
                request = waiting.pop()
                async with self._user_turns[user]:
                    results[request.index] = result = await self._confirm_chunk(request)
                    bad += bool(result.bad)

        width = min(self._width * 2 // 3, 4 * max(1, self._pool.live_count))  # leaves turns for small uploads
        tasks = [asyncio.create_task(work()) for _ in range(min(width, len(waiting)))]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return results

    async def _still_stored(
        self, cohort_id: str, requests: Sequence[Confirm], noted: Sequence[CountedChunk]
    ) -> dict[int, Confirmed]:
        """The chunks that were confirmed on their arrival, by number, unless the store lacks them now.

        A restore puts another store at the same address, and that has no chunks of unfinished uploads.
        """
        known = {each.index: self._confirmed[each] for each in requests if each in self._confirmed}
        for number, digest, max_square_norm, missing in noted:
            if max_square_norm is not None and missing is not None and requests[number].digest == digest:
                known[number] = Confirmed(max_square_norm, missing)
        stored = await stored_digests(self._store, cohort_id) if known else set()
        for number in [number for number in known if requests[number].digest not in stored]:
            del known[number]
            self._confirmed.pop(requests[number], None)
        return known

    async def _adopt(self, request: Adopt) -> None:
        """Nothing waits for this. If it fails, the first job reads the index from the store."""
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(DEADLINE_S):
                for name in self._workers_for(chunks.digest(request.index))[:1]:
                    actor = self._pool.sessions[name].member.actor
                    await self._engine.call(actor, "adopt", msgspec.msgpack.encode(request))

    async def _confirm_chunk(self, request: Confirm) -> Confirmed:
        if known := self._confirmed.get(request):  # while this waited for its turn
            return known
        result = await self._agreed(request)
        if not result.bad:
            self._confirmed[request] = result
            if len(self._confirmed) > REMEMBERED:
                self._confirmed.popitem(last=False)
        return result

    async def _agreed(self, request: Confirm) -> Confirmed:
        """The answer that two machines give. If no other answers, an upload goes on with one machine's word.

        A wrong count could only make jobs fail or be refused: their checks do not rely on it.
        """
        name, first = await self._first_answer(request)
        answers = {name: first}
        while True:
            stored = any(not each.bad for each in answers.values())
            heard = {self._domain(name) for name in answers}
            timeout_s = self._second_s if stored and len(answers) == 1 else SECOND_S
            try:
                name, answer = await self._ask(replace(request, second=stored), timeout_s, heard)
            except _AllDown:
                break
            except Unavailable:
                self._second_s = HURRIED_S
                break
            self._second_s = SECOND_S
            if any(each == answer or (each.bad and answer.bad) for each in answers.values()):
                if not answer.bad:  # a chunk that was called bad may only have been sent meanwhile
                    await self._blame(n for n, each in answers.items() if each != answer and not each.bad)
                return answer
            answers[name] = answer
        good = {name: each for name, each in answers.items() if not each.bad}
        if len(good) > 1:
            with contextlib.suppress(
                _AllDown
            ):  # the first answer is remembered, and its fault may have passed
                name, answer = await self._ask(again := replace(request, second=True), SECOND_S)
                if answer == (await self._ask(again, SECOND_S, {self._domain(name)}))[1] and not answer.bad:
                    return answer
            raise Unavailable(
                f"{' and '.join(good)} count the calls of chunk {request.index:,} differently, with no other "
                "machine to settle it; tell the operator"
            )
        return next(iter(good.values()), first)

    async def _first_answer(self, request: Confirm) -> tuple[str, Confirmed]:
        deadline = time.monotonic() + DEADLINE_S
        while True:
            with contextlib.suppress(_AllDown):
                return await self._ask(request, DEADLINE_S)
            if time.monotonic() > deadline:
                raise Unavailable(
                    f"the upload could not be confirmed in {DEADLINE_S:.0f} s: no worker answers"
                )
            await asyncio.sleep(LATE_S)

    async def _ask(
        self, request: Confirm, timeout_s: float, heard: Collection[str] = ()
    ) -> tuple[str, Confirmed]:
        """The answer of a worker outside the failure domains that have been `heard`, and its name."""
        payload = msgspec.msgpack.encode(request)

        async def send(attempt: Attempt) -> tuple[str, Confirmed]:
            if not any(map(self._is_live, workers)):
                raise _AllDown
            answer = await call_while_live(self._pool, self._engine, attempt.endpoint, "confirm", payload)
            result = msgspec.msgpack.decode(answer, type=Confirmed)
            if result.no_room and heard:  # another worker has had room for it
                raise TryAgain(result.no_room)
            if result.no_room:
                raise Refused("no-room", result.no_room)
            if result.unavailable:
                raise TryAgain(result.unavailable)
            # A worker that was not restarted after a restore still writes to the former store.
            key = keys.cohort_chunk(request.cohort, request.digest)
            if not (result.bad or request.second or await self._store.has(key)):
                raise TryAgain(
                    "what it stored is not in this store; restart it with the present configuration"
                )
            return attempt.endpoint, result

        if not (workers := self._workers_for(request.digest, heard)):
            raise _AllDown
        policy = self._recounting if request.second else self._policy
        return await policy.call(workers, send, timeout_s=timeout_s)

    async def _blame(self, outvoted: Iterable[str]) -> None:
        for name in outvoted:
            log.warning("%s counted a chunk's calls differently from two other machines", name)
            if self._members:
                reason = "it counted a chunk's calls differently from two machines that agreed"
                await self._members.quarantine(name, reason, None)
                self._pool.ban(name)

    def _domain(self, name: str) -> str:
        """Its machine, unless the pool has only one."""
        session = self._pool.sessions.get(name)
        return session.member.machine if session and len(self._pool.machines) > 1 else name

    def _workers_for(self, digest: str, heard: Collection[str] = ()) -> list[str]:
        """The live workers to ask, best first, and alike at every coordinator."""
        homes, sessions, now = self._pool.homes, self._pool.sessions, time.monotonic()
        for count in CANDIDATES, len(homes.pool):
            live = [each.name for each in homes.of(digest, count) if self._is_live(each.name)]
            live = [name for name in live if not heard or self._domain(name) not in heard]
            if len(live) > CANDIDATES // 2:
                break
        return sorted(live, key=lambda name: sessions[name].slow_until > now)

    def _is_live(self, name: str) -> bool:
        return name in self._pool.sessions and self._pool.sessions[name].live


async def stored_digests(store: Store, cohort_id: str) -> set[str | None]:
    return set(map(keys.digest_of, await store.keys(keys.chunks_of(cohort_id))))


async def call_while_live(
    pool: Pool, engine: Engine, name: str, method: str, payload: bytes, hold_s: float = 0
) -> bytes:
    """Calls a worker, and raises `Unreachable` as soon as it is no longer live.

    A worker that is down gives the store no work, so asking another one takes no token from the budget.
    """
    call: asyncio.Task[bytes] | None = None
    ask = partial(engine.call, hold_s=hold_s) if hold_s else engine.call
    try:
        while (session := pool.sessions.get(name)) and session.live:
            call = call or asyncio.create_task(ask(session.member.actor, method, payload))
            if (await asyncio.wait([call], timeout=LATE_S))[0]:
                return call.result()
            pool.send(name)  # which shows whether it is alive
    except Unavailable as error:
        raise Unreachable(str(error)) from error
    finally:
        if call:
            call.cancel()
    raise Unreachable("it does not answer")
