"""Fetching one chunk along its route, past peers that are frozen or merely slow."""

import asyncio
import time

from kinmul.errors import Corrupt
from kinmul.genotypes import chunks
from kinmul.mesh.lanes import Lanes, Silent
from kinmul.scheduling.messages import Address
from kinmul.scheduling.patience import Patience
from kinmul.scheduling.spreading import Route, onward
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.worker import requests

COMING_S = 0.15  # a peer that is still fetching says so this often, lest it be taken for slow
LATE_S = 0.4  # for one answer, on a pool that is answering promptly
PATIENCE_S = 5.0  # with a peer that goes on saying that the chunk is coming
SILENCE_S = 3.0
LOOK_S = 0.1

Fetch = asyncio.Task[bytes | bytearray | None]


class Fetcher:
    def __init__(self, name: str, lanes: Lanes, store: Store) -> None:
        self._name = name
        self._lanes = lanes
        self._store = store
        self._patience = Patience()
        self._asked_at: dict[tuple[str, str], float] = {}  # by digest and peer

    def waits_for(self, digest: str, peer: str) -> bool:
        return (digest, peer) in self._asked_at

    async def fetch(self, cohort: str, digest: str, route: Route) -> bytes | bytearray:
        """Asks the next on the route, and last the store, whenever the one before fails or is late."""
        fetches: list[Fetch] = []
        late: dict[Fetch, Address] = {}
        try:
            for place, peer in route:
                if not self._lanes.is_quiet((peer.host, peer.port)):
                    want = requests.WantChunk(self._name, cohort, digest, onward(route, place))
                    fetches.append(asyncio.create_task(self._from_peer(peer, want)))
                    if data := await self._while_prompt(fetches, digest, peer):
                        return data
                    late[fetches[-1]] = peer
            fetches.append(asyncio.create_task(self._from_store(cohort, digest)))
            while not (data := _arrived(fetches)):
                await _any_of(fetches, None)
            return data
        finally:
            for fetch, peer in late.items():
                if not fetch.done():  # it was overtaken
                    self._lanes.shun((peer.host, peer.port))
            for fetch in fetches:
                fetch.cancel()

    async def _while_prompt(
        self, fetches: list[Fetch], digest: str, peer: Address
    ) -> bytes | bytearray | None:
        deadline, was_late = time.monotonic() + PATIENCE_S + self._patience.extra_s, False
        while not (data := _arrived(fetches)) and not fetches[-1].done():
            now = time.monotonic()
            is_late = now > self._asked_at.get((digest, peer.name), now) + LATE_S + self._patience.extra_s / 2
            # Late twice, in case it was we who stalled; or found so by another fetch meanwhile.
            if (is_late and was_late) or now > deadline or self._lanes.is_quiet((peer.host, peer.port)):
                break
            was_late = is_late
            await _any_of(fetches, LOOK_S)
        return data

    async def _from_peer(self, peer: Address, want: requests.WantChunk) -> bytearray | None:
        request, key = requests.encode(want), (want.digest, peer.name)
        try:
            while True:
                asked_at = self._asked_at[key] = time.monotonic()
                data = await self._lanes.ask((peer.host, peer.port), request, SILENCE_S, timed=False)
                self._patience.observe(time.monotonic() - asked_at - COMING_S * (data == requests.COMING))
                if data != requests.COMING:
                    return data if chunks.digest(data) == want.digest else None
        except Silent:
            return None
        finally:
            self._asked_at.pop(key, None)

    async def _from_store(self, cohort: str, digest: str) -> bytes:
        try:
            return await self._store.get_checked(keys.cohort_chunk(cohort, digest), digest)
        except Corrupt as error:
            raise Corrupt(
                f"the store has lost a part of cohort {cohort}; upload it again ({error})"
            ) from error


def _arrived(fetches: list[Fetch]) -> bytes | bytearray | None:
    return next((data for fetch in fetches if fetch.done() and (data := fetch.result())), None)


async def _any_of(fetches: list[Fetch], timeout: float | None) -> None:
    waiting = [fetch for fetch in fetches if not fetch.done()]
    await asyncio.wait(waiting, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
