"""Whether the ledger and the bucket belong together. Whatever confirms or deletes data asks here first."""

import asyncio
import re
import time

from kinmul.data.chunks import Chunk
from kinmul.errors import Corrupt, KinmulError, Refused, Unavailable
from kinmul.integrity import claims, marks
from kinmul.ledger import Ledger
from kinmul.ledger.schema import Identity
from kinmul.store.client import GivenUp, Store

PERMIT_S = 5.0  # less than it takes to start a new ledger and store, and restore into them
_MISSED_INPUT = re.compile(r"the store does not hold (cohorts/[\w-]+/[0-9a-f]{64})")  # as `Missing` says it
_INPUT = re.compile(r"cohorts/([^/ ]+)/[0-9a-f]{64}")
_DAMAGED_INPUT = re.compile(r"the store has lost a part of cohort ([\w-]+)")  # as workers say it


async def require_own(ledger: Ledger, store: Store) -> Identity:
    """The answer is never remembered, since either may be replaced while a coordinator runs."""
    identity = await ledger.identity()
    for outcome in await asyncio.gather(
        claims.require_own(store, identity.name, identity.snapshots, restored=identity.restored),
        marks.compare(ledger.marks, store),
        return_exceptions=True,  # a foreign bucket fails both, and the first says why
    ):
        if isinstance(outcome, BaseException):
            raise outcome
    return identity


async def read_chunk(ledger: Ledger, store: Store, key: str) -> Chunk:
    """Raises `Corrupt` only on the word of a store that is the right one before and after it is asked."""
    digest = key.rpartition("/")[2]
    try:
        return await store.get_chunk(key, digest)
    except GivenUp:
        raise  # which is no verdict
    except Corrupt:
        await require_own(ledger, store)
    try:
        return await store.get_chunk(key, digest)
    except Corrupt:
        await require_own(ledger, store)
        raise


class NotLost(KinmulError):
    """The store holds an object that workers have missed."""


async def confirm_loss(ledger: Ledger, store: Store, failure: str) -> None:
    """Before a job fails for an input that workers have missed. They may have asked an old disk."""
    if damaged := _DAMAGED_INPUT.search(failure):
        await ledger.scrubbing.suspect(damaged[1])
    if missed := _MISSED_INPUT.search(failure):
        await require_own(ledger, store)
        if await store.has(missed[1]):
            raise NotLost(f"workers did not find {missed[1]}, which the store holds; restart them")
        await require_own(ledger, store)


async def refuse_if_lost(ledger: Ledger, store: Store, failure: str) -> None:
    """For a request whose input workers could not read. It returns unless the store proves that lost."""
    if named := _INPUT.search(failure):
        try:
            await read_chunk(ledger, store, named[0])
        except (GivenUp, Unavailable, Refused):
            return
        except Corrupt:
            await ledger.scrubbing.suspect(named[1])
            raise Refused("bad-input", failure) from None


class Permit:
    """Leave to delete what the ledger of this name has called garbage.

    It lapses, since a coordinator may be paused while a restore puts the same keys into another store at the
    same address. Then both are asked again: the former ledger may still be running.
    """

    def __init__(self, ledger: Ledger, store: Store, name: str) -> None:
        self._ledger, self._store, self._name = ledger, store, name
        self._granted: _Stopwatch | None = None
        self._renewing = asyncio.Lock()

    async def __call__(self) -> None:
        async with self._renewing:
            if self._granted is None or self._granted.has_run_out():
                await self._ask_the_bucket()
                asked = _Stopwatch()
                if (await self._ledger.identity()).name != self._name:
                    raise Unavailable("the ledger has been replaced since it named what to delete")
                if asked.has_run_out():
                    raise Unavailable("the ledger's answer is too old to delete by")
                self._granted = asked

    async def _ask_the_bucket(self) -> None:
        """A slow store may take its time. But an answer that lay waiting while we were paused is too old."""
        asking = asyncio.create_task(require_own(self._ledger, self._store))
        asking.add_done_callback(lambda done: done.cancelled() or done.exception())
        try:
            while not asking.done():
                awake = _Stopwatch()
                await asyncio.wait([asking], timeout=PERMIT_S / 10)
                if awake.has_run_out():
                    raise Unavailable("this coordinator was paused while it asked whose bucket it is")
            asking.result()
        finally:
            asking.cancel()


class _Stopwatch:
    """The monotonic clock stands still while a machine is suspended, and the wall clock may be set back."""

    def __init__(self) -> None:
        self._monotonic, self._wall = time.monotonic(), time.time()

    def has_run_out(self) -> bool:
        return max(time.monotonic() - self._monotonic, time.time() - self._wall) >= PERMIT_S


async def claim(ledger: Ledger, store: Store) -> None:
    await claims.claim(store, (await require_own(ledger, store)).name)
