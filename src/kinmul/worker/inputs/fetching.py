"""Fetching one input chunk along its route, past peers that are frozen or merely slow."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from kinmul.data import chunks
from kinmul.errors import Corrupt
from kinmul.net.policy import Attempt, Unreachable
from kinmul.pool.spreading import Route
from kinmul.protocol.tasks import Address
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.worker.peers import COMING_S, Along, Peers, endpoint
from kinmul.worker.resources.link import Transfer

COMING_FOR_S = 5.0  # a peer that has said for this long that the chunk is coming counts as late
SILENCE_S = 3.0  # a silent peer is passed after this long, even if the budget allows no backup
SPARED_S = 10.0  # then a peer that is down is asked too, as it may be cut off only from the coordinators
LIKELIEST = 6  # of the workers that may have kept a chunk. The others are asked only if these have not
TIMEOUT_S = 3600.0  # every source gives up by itself long before


class Fetcher:
    def __init__(self, peers: Peers, store: Store, near: Callable[[str], Route] = lambda _: ()) -> None:
        """`near` gives the workers that may have kept a chunk, by its digest."""
        self._near = near
        self._peers = peers
        self._store = store

    async def fetch(
        self,
        cohort: str,
        digest: str,
        route: Route,
        transfer: Transfer | None = None,
        along: Along | None = None,
    ) -> chunks.Chunk:
        """Asks the next on the route, and last the store, whenever the one before fails or is late.

        Only the first is asked for the chunks in `along` too.
        """
        spared_until = time.monotonic() + SPARED_S

        async def send(attempt: Attempt) -> chunks.Chunk:
            if attempt.slot == len(route):
                return await self._kept(cohort, digest, route) or await self._from_store(cohort, digest)
            if route[attempt.slot].name in self._peers.down and attempt.began < spared_until:
                raise Unreachable("it is down")
            attempt.on_progress = transfer.moved if transfer else None
            rank = transfer.rank if transfer else None
            return await self._from_peer(attempt, cohort, digest, rank, None if attempt.slot else along)

        return await self._peers.chunks.call([*map(endpoint, route), "the store"], send, timeout_s=TIMEOUT_S)

    async def _from_peer(
        self, attempt: Attempt, cohort: str, digest: str, rank: float | None, along: Along | None
    ) -> chunks.Chunk:
        slack_s, again = 2 * self._peers.chunks.hedge_delay_s, False  # for when the whole pool is slow
        while (
            chunk := await self._peers.chunk(attempt, cohort, digest, SILENCE_S + slack_s, again, rank, along)
        ) is None:
            again = True
            if time.monotonic() < attempt.began + COMING_FOR_S + slack_s:
                attempt.expect_silence(COMING_S)
        return chunk

    async def _kept(self, cohort: str, digest: str, asked: Route) -> chunks.Chunk | None:
        """From a worker that has it already. None is waited for, since it may be waiting for this one."""
        up = (each for each in self._near(digest) if each.name not in self._peers.down)
        near = [each for each in up if not (each in asked or self._peers.is_cooling(each))]
        for some in near[:LIKELIEST], near[LIKELIEST:]:
            if keeper := await self._keeper(some, digest):
                with contextlib.suppress(Unreachable):
                    silence_s = COMING_S + 2 * self._peers.chunks.hedge_delay_s
                    attempt = Attempt(endpoint(keeper))
                    if chunk := await self._peers.chunk(attempt, cohort, digest, silence_s, False):
                        return chunk
        return None

    async def _keeper(self, peers: list[Address], digest: str) -> Address | None:
        """The first to say that it has this chunk."""
        asked = [asyncio.create_task(self._peers.keeps(peer, digest)) for peer in peers]
        try:
            with contextlib.suppress(TimeoutError):
                for answer in asyncio.as_completed(asked, timeout=self._peers.chunks.hedge_delay_s):
                    if keeper := await answer:
                        return keeper
            return None
        finally:
            for task in asked:
                task.cancel()

    async def _from_store(self, cohort: str, digest: str) -> chunks.Chunk:
        try:
            return await self._store.get_chunk(keys.cohort_chunk(cohort, digest), digest)
        except Corrupt as error:
            raise Corrupt(
                f"the store has lost a part of cohort {cohort}; upload it again ({error})"
            ) from error
