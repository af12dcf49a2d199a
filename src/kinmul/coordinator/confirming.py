"""Having workers confirm an upload, a few chunks each, and a second worker when the first is late.

A client that has waited long asks another coordinator too. All coordinators therefore send a batch to the
same worker, which does it once: a store that is already too busy must not be given the same work again.
"""

import asyncio
import itertools
import time
from collections import Counter
from collections.abc import Collection

import msgspec
import xxhash

from kinmul.coordinator.pool import Pool
from kinmul.errors import Refused, Unavailable
from kinmul.genotypes import chunks
from kinmul.mesh.links import Links
from kinmul.scheduling.messages import Confirm, Confirmed
from kinmul.scheduling.patience import Patience
from kinmul.scheduling.plan import Cohort
from kinmul.store import keys
from kinmul.store.client import Store

BATCH = 2
BATCHES_PER_STORE = 5  # at once, over all coordinators: more would only queue in the store, and look late
MOST_AT_ONCE = 3  # workers on one batch, not counting those that are down
REPEATING = 0.2  # the share of the batches that may be repeated while their workers still answer
LATE_S = 0.4
DEADLINE_S = 45.0

Calls = dict[asyncio.Task[Confirmed], str]  # with their workers


class Confirmer:
    def __init__(self, pool: Pool, links: Links, store: Store, stores: float) -> None:
        """`stores` is this coordinator's share of the store's nodes."""
        self._pool = pool
        self._links = links
        self._store = store
        self._width = round(BATCHES_PER_STORE * max(2, stores))
        self._turns = asyncio.Semaphore(self._width)
        self._patience = Patience()
        self._calls: list[Calls] = []  # of each batch under way

    async def confirm(self, cohort_id: str, samples: int, markers: int, digests: list[str]) -> Cohort:
        step = chunks.chunk_rows(markers)
        listed = [(index, digest, min(step, samples - index * step)) for index, digest in enumerate(digests)]
        waiting = [tuple(listed[at : at + BATCH]) for at in range(0, len(listed), BATCH)]
        results: list[Confirmed] = []
        rota = _Rota(self._pool, cohort_id)

        async def work() -> None:
            while waiting:
                batch = waiting.pop()
                async with self._turns:
                    results.append(await self._batch(Confirm(cohort_id, markers, batch), rota))

        index = chunks.write_index(samples, markers, digests)
        width = min(self._width * 2 // 3, 2 * max(1, self._pool.live_count))  # leaves turns for small uploads
        tasks = [asyncio.create_task(work()) for _ in range(width)]
        tasks.append(
            asyncio.create_task(self._store.put(keys.cohort_chunk(cohort_id, chunks.digest(index)), index))
        )
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        if bad := sorted(each for result in results for each in result.bad):
            named = "; ".join(f"chunk {number} {why}" for number, why in bad[:5])
            raise Refused(
                "bad-input", f"{len(bad)} of {len(digests)} chunks are bad ({named}); send them again"
            )
        return Cohort(
            id=cohort_id,
            digest=chunks.digest(index),
            samples=samples,
            markers=markers,
            max_square_norm=max(result.max_square_norm for result in results),
            missing=sum(result.missing for result in results),
        )

    async def _batch(self, request: Confirm, rota: "_Rota") -> Confirmed:
        payload, number = msgspec.msgpack.encode(request), request.chunks[0][0] // BATCH
        calls: Calls = {}
        failures: Counter[str] = Counter()
        began = time.monotonic()
        deadline, trouble = began + DEADLINE_S, "no worker is answering"
        self._calls.append(calls)
        try:
            while time.monotonic() < deadline:
                if self._may_ask_another(calls) and (name := rota.choose(number, calls.values(), failures)):
                    calls[asyncio.create_task(self._call(name, payload))] = name
                if not calls:
                    await asyncio.sleep(LATE_S)
                    continue
                wait_s = (LATE_S + self._patience.extra_s / 2) * 2 ** min(3, len(calls) - 1)
                done, _ = await asyncio.wait(calls, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for call in done:
                    failures[calls.pop(call)] += 1
                    if (result := call.result()).no_room:
                        raise Refused("no-room", result.no_room)
                    if not result.unavailable:
                        self._patience.observe(time.monotonic() - began)
                        return result
                    trouble = result.unavailable
                    await asyncio.sleep(0.1)
                for name in calls.values():
                    self._pool.send(name)  # which shows whether it is alive
        finally:
            self._calls = [each for each in self._calls if each is not calls]
            for call in calls:
                call.cancel()
        raise Unavailable(f"the upload could not be confirmed in {DEADLINE_S:.0f} s: {trouble}")

    def _may_ask_another(self, calls: Calls) -> bool:
        """When many are late, the cause is a busy store, and asking more workers would make it busier."""
        repeats = sum(max(0, self._answering(each) - 1) for each in self._calls if len(each) > 1)
        asked = self._answering(calls)
        return not asked or (asked < MOST_AT_ONCE and repeats < REPEATING * self._width)

    def _answering(self, calls: Calls) -> int:
        return sum(name in self._pool.lines and self._pool.lines[name].live for name in calls.values())

    async def _call(self, name: str, payload: bytes) -> Confirmed:
        if (line := self._pool.lines.get(name)) is None:
            return Confirmed(unavailable=f"{name} has left")
        try:
            return msgspec.msgpack.decode(
                await self._links.call(line.member.actor, "confirm", payload), type=Confirmed
            )
        except Unavailable as error:
            return Confirmed(unavailable=str(error))


class _Rota:
    """The workers in an order of the upload's own. Its batches go round them, alike at every coordinator."""

    def __init__(self, pool: Pool, cohort_id: str) -> None:
        self._pool = pool
        self._cohort_id = cohort_id
        self._names: list[str] = []

    def choose(self, batch: int, asked: Collection[str], failures: Counter[str]) -> str | None:
        lines, now = self._pool.lines, time.monotonic()
        if lines.keys() != set(self._names):
            self._names = sorted(
                lines, key=lambda name: xxhash.xxh3_64_intdigest(f"{self._cohort_id}{name}".encode())
            )
        first = batch % max(1, len(self._names))
        free = (n for n in self._names[first:] + self._names[:first] if lines[n].live and n not in asked)
        few = itertools.islice(free, 8)
        return min(few, key=lambda name: (failures[name], lines[name].slow_until > now), default=None)
