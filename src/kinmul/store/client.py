"""The store as the service sees it: one bucket, however many independent nodes stand behind it.

Keys outside staging/ are written once: the same key always means the same bytes. So there are no versions to
reconcile, any copy is as good as any other, and writing one again leaves a sound copy as it is.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from kinmul.config import Config
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.store import status
from kinmul.store.gateway import Data, Gateway, Identity, Mismatch, Missing
from kinmul.store.hedging import Hedger, Outcome, Suspects
from kinmul.store.keys import is_staged
from kinmul.store.placement import COPIES, ranking

__all__ = ["Mismatch", "Missing", "Store"]

T = TypeVar("T")

DEADLINE_S = 60
STAGED_DEADLINE_S = 5
STRAGGLER_S = 2
RETRY_S = 0.1
DELETE_BATCH = 100


class Store:
    """Use it from one event loop. Every call ends in bounded time, at worst with `Unavailable`."""

    def __init__(self, config: Config, *, deadline_s: float = DEADLINE_S) -> None:
        self._gateways = _gateways(config, "service")
        self._uploaders = _gateways(config, "uploader")
        self._deleters = _gateways(config, "keeper")
        self._copies = min(COPIES, len(self._gateways))
        self._deadline_s = deadline_s
        suspects = Suspects()
        self._puts = Hedger(suspects)
        self._gets = Hedger(suspects)

    async def put(self, key: str, data: Data) -> None:
        """Returns once two nodes, or the only one, have it on disk. Raises `Refused` if the store is full."""
        gateways = self._ranked(key)
        outcome = await self._puts.gather(
            gateways, lambda gateway: gateway.add(key, data), self._copies, self._deadline_s
        )
        if len(outcome.values) >= self._copies:
            return
        if len(gateways) - len(outcome.refusals) < self._copies:
            raise Refused(
                "no-room",
                f"the store has no room for {len(data):,} more bytes ({', '.join(sorted(outcome.refusals))} "
                "full); delete cohorts or tables, or ask the operator for more space",
            )
        raise Unavailable(
            f"{len(outcome.values)} of {self._copies} copies of {key} were stored in "
            f"{self._deadline_s:.0f} s ({outcome.silence(gateways)})"
        )

    async def get(self, key: str) -> bytes:
        """Raises `Missing` only when every node says so, since one may have lost its disk."""
        return await self._read(key, None)

    async def get_checked(self, key: str, digest: str, size: int | None = None) -> bytes:
        """The first copy with this digest. If there is none it raises `Corrupt`, `Mismatch` or `Missing`.

        A copy of another `size` is not read at all: an S3 that ignores a signed length takes any.
        """
        return await self._read(key, digest, size)

    async def keys(self, prefix: str) -> list[str]:
        """The whole keys under `prefix`, on the nodes that answer."""

        async def listing(gateway: Gateway) -> list[str]:
            return [key async for page in gateway.pages(prefix) for key in page]

        return sorted(set().union(*await self._everywhere(self._gateways, listing)))

    async def prefixes(self, parent: str) -> list[str]:
        """The prefixes directly under `parent`: 'tables/' gives ['tables/ID/', ...]."""
        found = await self._everywhere(self._gateways, lambda gateway: gateway.prefixes(parent))
        return sorted(set().union(*found))

    async def delete_prefix(self, prefix: str) -> None:
        """A node that is away keeps its copies, and `prefixes` shows them again once it is back."""
        if not prefix.strip("/"):
            raise ValueError("an empty prefix would delete the whole store")

        advanced = True

        async def delete(gateway: Gateway) -> None:
            nonlocal advanced
            async for page in gateway.pages(prefix):
                for at in range(0, len(page), DELETE_BATCH):
                    await gateway.delete(page[at : at + DELETE_BATCH])
                    advanced = True
            await gateway.delete([prefix.rstrip("/")])  # SeaweedFS goes on listing an empty folder

        while advanced:  # a round may be cut short, or a repair may have put a copy back
            advanced = False
            try:
                await self._everywhere(self._deleters, delete)
            except Unavailable:
                if not advanced:
                    raise

    async def download_urls(self, keys: Sequence[str], seconds: float) -> list[list[str]]:
        """For each key a URL on every node, likeliest first. A reader goes on to the next on any failure."""
        urls = {name: await one.download_urls(list(keys), seconds) for name, one in self._gateways.items()}
        return _likeliest_first(keys, urls)

    def upload_urls(self, sizes: Sequence[tuple[str, int]], seconds: float) -> list[list[str]]:
        """As `download_urls`. Each takes exactly the number of bytes that is given with its key."""
        keys = [key for key, _ in sizes]
        if not all(map(is_staged, keys)):
            raise ValueError("only staging keys may be written through a signed URL")
        urls = {name: one.upload_urls(sizes, seconds) for name, one in self._uploaders.items()}
        return _likeliest_first(keys, urls)

    def _ranked(self, key: str) -> list[Gateway]:
        return [self._gateways[name] for name in ranking(key, self._gateways)]

    async def _read(self, key: str, digest: str | None, size: int | None = None) -> bytes:
        gateways = self._ranked(key)
        # A staged chunk has one copy and its uploader still has another: better sent again than waited for.
        expendable = is_staged(key) and len(gateways) > 1
        seconds = min(self._deadline_s, STAGED_DEADLINE_S) if expendable else self._deadline_s
        outcome = await self._gets.gather(
            gateways, lambda gateway: gateway.get(key, digest, size), 1, seconds
        )
        if len(outcome.refusals) == len(gateways) > COPIES and not expendable:
            # A repair may have moved it from a node not yet asked to one already asked.
            outcome = await self._gets.gather(
                gateways, lambda gateway: gateway.get(key, digest, size), 1, seconds
            )
        if outcome.values:
            return next(iter(outcome.values.values()))
        silent = [gateway for gateway in gateways if gateway.name not in outcome.refusals]
        if not silent or (expendable and outcome.refusals and await _all_away(silent)):
            raise _worst_refusal(key, outcome)
        raise Unavailable(f"{key} could not be read in {seconds:.0f} s ({outcome.silence(gateways)})")

    async def _everywhere(
        self, gateways: dict[str, Gateway], attempt: Callable[[Gateway], Awaitable[T]]
    ) -> list[T]:
        """Asks all nodes, but waits only briefly for the last, whose objects all have a copy elsewhere."""
        values: list[T] = []
        failure = "no reply"

        async def ask(gateway: Gateway) -> None:
            nonlocal failure
            while True:
                try:
                    values.append(await attempt(gateway))
                    if len(values) > len(gateways) - self._copies and not timer.expired():
                        timer.reschedule(asyncio.get_running_loop().time() + STRAGGLER_S)
                    return
                except (Unavailable, Missing) as error:
                    failure = str(error)
                await asyncio.sleep(RETRY_S)
                if values:
                    return

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._deadline_s) as timer:
                await asyncio.gather(*map(ask, gateways.values()))
        if not values:
            raise Unavailable(f"no store node answered in {self._deadline_s:.0f} s ({failure})")
        return values


def _gateways(config: Config, identity: Identity) -> dict[str, Gateway]:
    nodes = [None] if config.external.store_endpoint else config.nodes_of("store")
    return {gateway.name: gateway for gateway in (Gateway(config, node, identity) for node in nodes)}


async def _all_away(gateways: Sequence[Gateway]) -> bool:
    """A node that is only busy still has what it was given, and sending that again would make it busier."""
    return not any(await asyncio.gather(*map(status.read, gateways)))


def _likeliest_first(keys: Sequence[str], urls: dict[str, list[str]]) -> list[list[str]]:
    return [[urls[name][at] for name in ranking(key, urls)] for at, key in enumerate(keys)]


def _worst_refusal(key: str, outcome: Outcome[bytes]) -> Corrupt:
    damage = [refusal for refusal in outcome.refusals.values() if not isinstance(refusal, Missing)]
    if not damage:
        return Missing(f"the store does not hold {key}")
    kind = Mismatch if all(isinstance(refusal, Mismatch) for refusal in damage) else Corrupt
    return kind("; ".join(map(str, damage)))
