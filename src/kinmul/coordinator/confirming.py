"""Having each chunk of an upload confirmed: by its first home, or by the next if that worker is late.

A client that has waited long asks another coordinator too. All coordinators therefore send a chunk to the
same worker, which does it once: a store that is already too busy must not be given the same work again.
"""

import asyncio
import contextlib
import time
from collections import OrderedDict, defaultdict
from collections.abc import Sequence
from functools import partial

import msgspec

from kinmul.coordinator.pool import Pool
from kinmul.engine.client import Engine
from kinmul.errors import Refused, Unavailable
from kinmul.genotypes import chunks
from kinmul.net.policy import Attempt, Policy, TryAgain, Unreachable
from kinmul.planning.plan import CohortFacts
from kinmul.protocol.tasks import Adopt, Confirm, Confirmed
from kinmul.store import keys
from kinmul.store.client import Store

CHUNKS_PER_STORE = 10  # at once, over all coordinators: more would only queue in the store, and look late
LATE_S = 0.2  # the least wait before a second worker is asked, and how often the first is probed
DEADLINE_S = 45.0
CANDIDATES = 16  # workers that may be asked to confirm a chunk, unless most of those are down
MOST_BAD = 100
REMEMBERED = 1 << 15  # chunks. One that is forgotten is asked about again, and its worker may still know


class _AllDown(Exception):
    """The workers that were chosen for a chunk have all turned out to be down, so others must be."""


class Confirmer:
    def __init__(self, pool: Pool, engine: Engine, store: Store, stores: float) -> None:
        """`stores` is this coordinator's share of the store's nodes."""
        self._pool = pool
        self._engine = engine
        self._store = store
        self._width = round(CHUNKS_PER_STORE * max(2, stores))
        self._policy = Policy("worker", min_delay_s=LATE_S, in_flight=self._width)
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
    ) -> CohortFacts:
        """Stores the cohort's index, and confirms every chunk that has not been confirmed on its arrival."""
        requests = [Confirm(cohort_id, samples, markers, *each, earlier) for each in enumerate(digests)]
        index = chunks.write_index(samples, markers, digests)
        digest = chunks.cohort_digest(samples, markers, digests)  # not from that buffer, which it is to test
        storing = asyncio.create_task(
            self._store.put(keys.cohort_chunk(cohort_id, digest), index, check=True)
        )
        try:
            await self._forget_absent(cohort_id, requests)
            results = await self.confirm_chunks(user, requests)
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

    async def _forget_absent(self, cohort_id: str, requests: Sequence[Confirm]) -> None:
        """A restore puts another store at the same address, and that has no chunks of unfinished uploads."""
        if remembered := [each for each in requests if each in self._confirmed]:
            stored = set(await self._store.keys(keys.chunks_of(cohort_id)))
            for each in remembered:
                if keys.cohort_chunk(cohort_id, each.digest) not in stored:
                    self._confirmed.pop(each, None)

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
        payload = msgspec.msgpack.encode(request)

        async def send(attempt: Attempt) -> Confirmed:
            if not any(map(self._is_live, workers)):
                raise _AllDown
            answer = await call_while_live(self._pool, self._engine, attempt.endpoint, "confirm", payload)
            result = msgspec.msgpack.decode(answer, type=Confirmed)
            if result.no_room:
                raise Refused("no-room", result.no_room)
            if result.unavailable:
                raise TryAgain(result.unavailable)
            # A worker that was not restarted after a restore still writes to the former store.
            if not result.bad and not await self._store.has(
                keys.cohort_chunk(request.cohort, request.digest)
            ):
                raise TryAgain(
                    "what it stored is not in this store; restart it with the present configuration"
                )
            return result

        deadline = time.monotonic() + DEADLINE_S
        while True:
            if workers := self._workers_for(request.digest):
                with contextlib.suppress(_AllDown):
                    result = await self._policy.call(workers, send, timeout_s=DEADLINE_S)
                    break
            if time.monotonic() > deadline:
                raise Unavailable(
                    f"the upload could not be confirmed in {DEADLINE_S:.0f} s: no worker answers"
                )
            await asyncio.sleep(LATE_S)
        if not result.bad:
            self._confirmed[request] = result
            if len(self._confirmed) > REMEMBERED:
                self._confirmed.popitem(last=False)
        return result

    def _workers_for(self, digest: str) -> list[str]:
        """The live workers to ask, best first, and alike at every coordinator."""
        homes, sessions, now = self._pool.homes, self._pool.sessions, time.monotonic()
        for count in CANDIDATES, len(homes.pool):
            live = [each.name for each in homes.of(digest, count) if self._is_live(each.name)]
            if len(live) > CANDIDATES // 2:
                break
        return sorted(live, key=lambda name: sessions[name].slow_until > now)

    def _is_live(self, name: str) -> bool:
        return name in self._pool.sessions and self._pool.sessions[name].live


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
