"""Having workers confirm an upload, a few chunks each, and a second worker when the first is late."""

import asyncio
import random
import time

import msgspec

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
BATCHES_PER_STORE = 5  # at once, over all uploads: more would only queue in the store, and look late
LATE_S = 0.4
DEADLINE_S = 45.0


class Confirmer:
    def __init__(self, pool: Pool, links: Links, store: Store, stores: int) -> None:
        self._pool = pool
        self._links = links
        self._store = store
        self._width = BATCHES_PER_STORE * max(2, stores)
        self._turns = asyncio.Semaphore(self._width)
        self._patience = Patience()
        self._asked: dict[str, int] = {}  # calls in each worker's hands

    async def confirm(self, cohort_id: str, samples: int, markers: int, digests: list[str]) -> Cohort:
        step = chunks.chunk_rows(markers)
        listed = [(index, digest, min(step, samples - index * step)) for index, digest in enumerate(digests)]
        waiting = [tuple(listed[at : at + BATCH]) for at in range(0, len(listed), BATCH)]
        results: list[Confirmed] = []

        async def work() -> None:
            while waiting:
                batch = waiting.pop()
                async with self._turns:
                    results.append(await self._batch(Confirm(cohort_id, markers, batch)))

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

    async def _batch(self, request: Confirm) -> Confirmed:
        payload = msgspec.msgpack.encode(request)
        calls: dict[asyncio.Task[Confirmed], str] = {}
        began = time.monotonic()
        deadline, trouble = began + DEADLINE_S, "no worker is answering"
        try:
            while time.monotonic() < deadline:
                if name := self._choose(set(calls.values())):
                    calls[asyncio.create_task(self._call(name, payload))] = name
                if not calls:
                    await asyncio.sleep(LATE_S)
                    continue
                wait_s = (LATE_S + self._patience.extra_s / 2) * 2 ** min(3, len(calls) - 1)
                done, _ = await asyncio.wait(calls, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for call in done:
                    del calls[call]
                    if (result := call.result()).no_room:
                        raise Refused("no-room", result.no_room)
                    if not result.unavailable:
                        self._patience.observe(time.monotonic() - began)
                        return result
                    trouble = result.unavailable
                    await asyncio.sleep(0.1)
        finally:
            for call in calls:
                call.cancel()
        raise Unavailable(f"the upload could not be confirmed in {DEADLINE_S:.0f} s: {trouble}")

    def _choose(self, busy: set[str]) -> str | None:
        lines = [line for name, line in self._pool.lines.items() if line.live and name not in busy]
        few = random.sample(lines, min(8, len(lines)))
        now = time.monotonic()
        best = min(
            few,
            key=lambda line: (line.slow_until > now, self._asked.get(line.member.name, 0), len(line.tenants)),
            default=None,
        )
        return best.member.name if best else None

    async def _call(self, name: str, payload: bytes) -> Confirmed:
        if (line := self._pool.lines.get(name)) is None:
            return Confirmed(unavailable=f"{name} has left")
        self._asked[name] = self._asked.get(name, 0) + 1
        try:
            return msgspec.msgpack.decode(
                await self._links.call(line.member.actor, "confirm", payload), type=Confirmed
            )
        except Unavailable as error:
            return Confirmed(unavailable=str(error))
        finally:
            self._asked[name] -= 1
