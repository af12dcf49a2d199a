"""Copying this worker's tiles to the store, when a coordinator asks and before the worker leaves."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from kinmul.errors import Corrupt, KinmulError, Refused
from kinmul.integrity import claims
from kinmul.protocol.tiles import Copied, Copy
from kinmul.store import keys
from kinmul.store.client import again_if_changed
from kinmul.store.permits import NotPermitted, Permits
from kinmul.store.signed import SignedStore
from kinmul.worker.inputs.cache import Recent
from kinmul.worker.segments.tile_files import TileFiles

ANSWER_S = 8.0  # well within a call's deadline. A copy that is under way goes on, and a later call finds it
AT_ONCE = 6  # more than a coordinator asks for, since a copy goes on when its call has run out of time
# For so long after each so many bytes, so that a stream of jobs slows the archive but does not stop it.
GIVE_WAY_S, GIVE_WAY_BYTES = 0.2, 1 << 18
REMEMBERED = 10_000
SAVE_EVERY_S = 2.0  # how often permits are renewed, removed or asked for again while no segment is new

Key = tuple[str, str, int]  # job, digest and epoch


async def save_permits(files: TileFiles, permits: Permits) -> None:
    """Keeps a permit for each unarchived segment, so that the worker can leave while no gateway runs."""
    while True:
        files.added.clear()
        with contextlib.suppress(KinmulError, OSError):
            await permits.save({keys.table_tile(*each): files.size_of(*each) for each in files.unarchived()})
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(files.added.wait(), SAVE_EVERY_S)


class Copier:
    """Copies each segment once, however often it is asked for."""

    def __init__(
        self, files: TileFiles, store: SignedStore, in_demand: Callable[[str], bool] = lambda _: False
    ) -> None:
        """`in_demand` tells whether another job than the one named needs this worker's link and cores."""
        self._files, self._store, self._in_demand = files, store, in_demand
        self._turns = asyncio.Semaphore(AT_ONCE)
        self._copying: dict[Key, asyncio.Task[bool]] = {}
        self._stored: Recent[Key, bool] = Recent(REMEMBERED)

    async def answer(self, request: Copy) -> Copied:
        stored: list[int] = []
        lacking: list[int] = []
        no_room = unavailable = ""
        size = 0  # since it last gave way
        try:
            async with asyncio.timeout(ANSWER_S):
                for position, key in enumerate(request.tiles):
                    size += self._files.size_of(*key[:2])
                    if size >= GIVE_WAY_BYTES and not request.awaited:
                        size = 0
                        await self._give_way(key[0])
                    (stored if await self._copy_once(key) else lacking).append(position)
        except TimeoutError:
            pass
        except Refused as refusal:
            no_room = str(refusal)
        except KinmulError as error:
            unavailable = str(error)
        return Copied(tuple(stored), tuple(lacking), no_room, unavailable)

    async def copy_all(self, seconds: float) -> bool:
        """Works for so long at most. True if it has made progress and there is more to do."""
        before = self._files.unarchived()
        waiting = iter(sorted(before, key=lambda each: self._store.permits.lacks(keys.table_tile(*each))))

        async def stream() -> None:
            with contextlib.suppress(KinmulError):
                for job, digest in waiting:
                    await self._copy_once((job, digest, 0))

        with contextlib.suppress(TimeoutError, KinmulError):
            async with asyncio.timeout(seconds):
                if before and not await claims.is_of_another_ledger(self._store):
                    await asyncio.gather(*(stream() for _ in range(AT_ONCE)))
        after = self._files.unarchived()
        return bool(after) and bool(set(before) - set(after))

    async def _give_way(self, job: str) -> None:
        deadline = time.monotonic() + GIVE_WAY_S
        while self._in_demand(job) and time.monotonic() < deadline:
            await asyncio.sleep(0.02)

    async def _copy_once(self, key: Key) -> bool:
        # A restore puts another store at the same address, so what is remembered only spares the copying.
        if key[2] and self._stored.get(key) and await self._store.has(keys.table_tile(*key[:2])):
            return True
        if key not in self._copying:
            task = self._copying[key] = asyncio.create_task(self._copy(key))
            task.add_done_callback(lambda _: task.cancelled() or task.exception())  # all callers may be gone
        return await asyncio.shield(self._copying[key])

    async def _copy(self, key: Key) -> bool:
        job, digest, _ = key
        try:
            async with self._turns:
                if not await again_if_changed(lambda: self._put(job, digest)):
                    return False
        except NotPermitted:  # its table is deleted
            return False
        finally:
            del self._copying[key]
        self._files.mark_archived(job, digest)
        self._stored.put(key, True, 1)
        return True

    async def _put(self, job: str, digest: str) -> bool:
        data = await self._files.get(job, digest) or await self._from_store(job, digest)
        if data is not None:
            await self._store.put(keys.table_tile(job, digest), data, check=True)
        return data is not None

    async def _from_store(self, job: str, digest: str) -> bytes | None:
        """Another holder may have copied it. Only `put` says that such a write is complete."""
        try:
            return await self._store.get_checked(keys.table_tile(job, digest), digest)
        except Corrupt:
            return None
