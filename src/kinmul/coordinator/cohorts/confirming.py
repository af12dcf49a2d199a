"""Having those chunks of an upload confirmed that a gateway and a worker have not both counted already.

They are to be copied from an earlier cohort, or met a fault. Each goes to its first home, or to
the next if that worker is late.

A client that has waited long asks another coordinator too. All coordinators therefore send a chunk to the
same worker, which does it once: a store that is already too busy must not be given the same work again.

A worker on another machine then counts the chunk's calls too, usually from the copy that it keeps as a home.
It also looks for itself at a chunk that the first has called bad.
"""

import asyncio
import contextlib
import time
from collections import OrderedDict, defaultdict
from collections.abc import Iterable, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from kinmul.data import chunks
from kinmul.engine.client import Engine
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.records.members import Members
from kinmul.ledger.records.upload_chunks import CountedChunk
from kinmul.loops import all_of, in_background
from kinmul.net.policy import Policy, TryAgain
from kinmul.planning.plan import CohortFacts
from kinmul.pool.agreement import Call, Jury, NoAgreement, Question
from kinmul.pool.sessions import Pool
from kinmul.pool.spreading import NEAR
from kinmul.protocol.models import SEND_AGAIN
from kinmul.protocol.tasks import Adopt, Confirm, Confirmed
from kinmul.store import keys
from kinmul.store.client import Store

CHUNKS_PER_STORE = 10  # at once, over all coordinators: more would only queue in the store, and look late
LATE_S = 0.2  # the least wait before a second worker is asked, and how often the first is probed
DEADLINE_S = 45.0
SECOND_S = 20.0  # for another machine's answer. The reason must reach the client, which waits for 30 s
MOST_BAD = 100
REMEMBERED = 1 << 15  # chunks. One that is forgotten is asked about again, and its worker may still know


class Confirmer:
    def __init__(
        self, pool: Pool, engine: Engine, store: Store, stores: float, members: Members | None = None
    ) -> None:
        """`stores` is this coordinator's share of the store's nodes."""
        self._pool = pool
        self._engine = engine
        self._store = store
        self._jury = Jury(pool, engine, members, LATE_S / 2)
        self._width = round(CHUNKS_PER_STORE * max(2, stores))
        self._policy = Policy("worker", min_delay_s=LATE_S, in_flight=self._width)
        self._recounting = Policy("worker", min_delay_s=LATE_S, in_flight=self._width)
        # A user's further chunks wait here, so that they are not all ahead of another user's first.
        # Some places are always left for the others, since a chunk can hold one until its deadline.
        per_user = self._width * 3 // 4
        self._user_turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(per_user))
        self._confirmed: OrderedDict[Confirm, Confirmed] = OrderedDict()

    async def confirm(
        self,
        cohort_id: str,
        samples: int,
        markers: int,
        digests: list[str],
        user: str = "",
        earlier: CohortFacts | None = None,
        noted: Sequence[CountedChunk] = (),
        resumptions: int = 0,
    ) -> CohortFacts:
        """Stores the cohort's index, and confirms every chunk that has not been confirmed on its arrival."""
        requests = requests_for(cohort_id, samples, markers, enumerate(digests), earlier, resumptions)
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
                    f"at least {len(bad)} of {len(digests)} chunks are bad ({named}); {SEND_AGAIN}",
                )
            in_background(self._adopt(Adopt(cohort_id, index, len(digests))))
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
        await all_of(work() for _ in range(min(width, len(waiting))))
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
                is_unwell = partial(self._pool.health.is_unwell, now=time.monotonic())
                for name in sorted(self._homes_of(chunks.digest(request.index)), key=is_unwell)[:1]:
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
        """The counts that two machines give.

        One machine's word is enough only to have the chunk sent again, if no other answers.
        """
        question = Question(
            f"the calls of chunk {request.index:,}",
            partial(self._call, request),
            preferred=self._homes_of(request.digest),
            finding=lambda answer: None if answer.bad else answer,  # a bad one may have been sent meanwhile
        )
        try:
            return await self._jury.agreed(question)
        except NoAgreement as lack:
            answers: list[Confirmed] = list(lack.answers.values())
            if not (answers and all(each.bad for each in answers)):
                raise
            return answers[0]

    def _call(self, request: Confirm, answers: Sequence[Confirmed]) -> Call[Confirmed]:
        stored, key = any(not each.bad for each in answers), keys.cohort_chunk(request.cohort, request.digest)

        async def read(reply: bytes) -> Confirmed:
            result = msgspec.msgpack.decode(reply, type=Confirmed)
            if result.no_room and not answers:  # otherwise another worker has had room for it
                raise Refused("no-room", result.no_room)
            if result.no_room or result.unavailable:
                raise TryAgain(result.no_room or result.unavailable)
            # A worker that was not restarted after a restore still writes to the former store.
            if not (result.bad or stored or await self._store.has(key)):
                raise TryAgain(
                    "what it stored is not in this store; restart it with the present configuration"
                )
            return result

        if not answers:
            return Call("confirm", request, read, self._policy, DEADLINE_S, wait_s=DEADLINE_S)
        policy = self._recounting if stored else self._policy
        return Call("confirm", replace(request, second=stored), read, policy, SECOND_S)

    def _homes_of(self, digest: str) -> list[str]:
        """The live workers to ask, best first, and alike at every coordinator."""
        sessions = (self._pool.sessions.get(each.name) for each in self._pool.homes.of(digest, NEAR))
        return [each.member.name for each in sessions if each and each.live]


def requests_for(
    cohort_id: str,
    samples: int,
    markers: int,
    digests: Iterable[tuple[int, str]],
    earlier: CohortFacts | None,
    resumptions: int = 0,
) -> list[Confirm]:
    """`digests` has each chunk's number too. Those that were not sent are copied from `earlier`."""
    return [
        Confirm(
            cohort_id,
            samples,
            markers,
            number,
            digest,
            earlier.stored_under(number) if earlier else "",
            resumptions=resumptions,
        )
        for number, digest in digests
    ]


async def stored_digests(store: Store, cohort_id: str) -> set[str | None]:
    return set(map(keys.digest_of, await store.keys(keys.chunks_of(cohort_id))))
