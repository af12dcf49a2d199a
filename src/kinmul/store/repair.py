"""A store node's part in keeping two good copies of everything. It only ever changes its own bucket."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass

from kinmul.config import Config, Node
from kinmul.errors import Corrupt, Unavailable
from kinmul.store import placement, status
from kinmul.store.gateway import Full, Gateway
from kinmul.store.keys import digest_of, is_replicated
from kinmul.store.placement import Duty

log = logging.getLogger(__name__)

SURVEY_S = 2
NODES_ASKED_A_SECOND = 6  # at most, or surveys would grow as the square of the store
LEAST_REST_S = 15
REST_PER_PASS = 50  # listing everything takes at most about 2% of the time
SCRUB_REST_S = 3600
AT_ONCE = 8


@dataclass(frozen=True)
class View:
    """The store nodes as one of them sees them. A node silent for too long is in no set."""

    present: frozenset[str]
    takers: frozenset[str]  # present with room, or silent so briefly that they are counted on
    whole: frozenset[str]


class Keeper:
    def __init__(self, config: Config, node: Node) -> None:
        self._me = node.name
        self._settings = config.store
        self._gateways = {peer.name: Gateway(config, peer, "keeper") for peer in config.nodes_of("store")}
        self._own = self._gateways[node.name]
        self._heard = dict.fromkeys(self._gateways, time.monotonic())
        self._survey_s = max(SURVEY_S, len(self._gateways) / NODES_ASKED_A_SECOND)
        self.full = False  # its own state is known sooner than its status says it

    async def survey(self) -> View:
        told = await asyncio.gather(*map(status.read, self._gateways.values()))
        present = {name: one for name, one in zip(self._gateways, told, strict=True) if one}
        now = time.monotonic()
        self._heard.update(dict.fromkeys(present, now))
        recent = {name for name, at in self._heard.items() if now - at <= self._settings.repair_after_s}
        return View(
            present=frozenset({self._me, *present}),
            takers=frozenset(recent - {name for name, one in present.items() if one.full}),
            whole=frozenset(name for name, one in present.items() if one.whole),
        )

    async def mend(self, view: View) -> bool:
        """Fetches what this node should hold and drops its surplus. False if a node fell silent meanwhile."""
        work = asyncio.create_task(self._mend(view))
        watch = asyncio.create_task(self._until_one_leaves(view))
        try:
            await asyncio.wait([work, watch], return_when=asyncio.FIRST_COMPLETED)
            return work.result() if work.done() else watch.result()
        finally:
            work.cancel()
            watch.cancel()

    async def _until_one_leaves(self, view: View) -> bool:
        """A frozen node would otherwise hold the work up until its requests time out."""
        while True:
            await asyncio.sleep(self._survey_s)
            if view.present - (await self.survey()).present:
                return False

    async def _mend(self, view: View) -> bool:
        done = dict.fromkeys(Duty, 0)
        slots = asyncio.Semaphore(AT_ONCE)
        finished = True

        async def carry_out(duty: Duty, key: str, holders: set[str]) -> None:
            try:
                if duty is Duty.FETCH:
                    await self._fetch(key, holders)
                else:
                    await self._drop(key, placement.homes(key, holders, view.takers))
                done[duty] += 1
            except (Corrupt, Full) as error:  # also when it was deleted since it was listed
                log.info("passed over %s: %s", key, error)
            finally:
                slots.release()

        try:
            async with asyncio.TaskGroup() as tasks:
                async for key, holders in _holdings([self._gateways[name] for name in view.present]):
                    duty = placement.duty(self._me, key, holders, view.takers)
                    if duty is Duty.DROP or (duty is Duty.FETCH and not self.full):
                        await slots.acquire()
                        tasks.create_task(carry_out(duty, key, holders))
        except* (Unavailable, Corrupt) as errors:
            log.warning("repair was interrupted and will start again: %s", errors.exceptions[0])
            finished = False
        if any(done.values()):
            log.info(
                "fetched %d lacking copies and dropped %d surplus ones", done[Duty.FETCH], done[Duty.DROP]
            )
        return finished

    async def keep(self) -> None:
        """Mends whenever a node comes, goes or fills up, and now and then regardless."""
        mended: View | None = None
        due = 0.0
        while True:
            view = await self.survey()
            began = time.monotonic()
            if view != mended or began >= due:
                mended = view if await self.mend(view) else None
                took = time.monotonic() - began
                due = began + took + max(LEAST_REST_S, min(SCRUB_REST_S, REST_PER_PASS * took))
            await asyncio.sleep(self._survey_s)

    async def scrub(self) -> None:
        """Rereads this node's copies, slowly and for ever, and replaces those that have rotted."""
        while True:
            try:
                async for key in _replicated_keys(self._own):
                    await asyncio.sleep(await self._scrub_one(key) / self._settings.scrub_bytes_per_s)
            except (Unavailable, Corrupt) as error:
                log.warning("the scrub was interrupted and will start again: %s", error)
            await asyncio.sleep(SCRUB_REST_S)

    async def _scrub_one(self, key: str) -> int:
        """The bytes read."""
        try:
            return len(await self._own.get(key, digest_of(key)))
        except Corrupt as damage:
            try:
                await self._fetch(key, self._gateways.keys() - {self._me})
                log.warning("replaced a bad copy: %s", damage)
            except (Unavailable, Corrupt, Full) as error:
                log.info("passed over %s: %s", key, error)
        return 0

    async def _fetch(self, key: str, sources: Iterable[str]) -> None:
        failure: Corrupt | Unavailable = Corrupt("no other node has a good copy")
        for name in placement.ranking(key, sources):
            try:
                return await self._own.put(key, await self._gateways[name].get(key, digest_of(key)))
            except Corrupt:
                continue
            except Unavailable as error:
                failure = error
        raise failure

    async def _drop(self, key: str, homes: list[str]) -> None:
        """Being listed is not enough: this could be the last copy that can be read."""
        for name in homes:
            await self._gateways[name].get(key, digest_of(key))
        await self._own.delete([key])


async def _replicated_keys(gateway: Gateway) -> AsyncIterator[str]:
    async for page in gateway.pages(""):
        for key in filter(is_replicated, page):
            yield key


async def _holdings(gateways: list[Gateway]) -> AsyncIterator[tuple[str, set[str]]]:
    """Every key with the nodes that list it. The sorted listings are merged, so memory stays bounded."""
    listings = {gateway.name: _replicated_keys(gateway) for gateway in gateways}
    heads = {name: await anext(listing, "") for name, listing in listings.items()}
    while heads := {name: key for name, key in heads.items() if key}:
        least = min(heads.values(), key=lambda key: key.split("/"))  # SeaweedFS lists folder by folder
        holders = {name for name, key in heads.items() if key == least}
        yield least, holders
        for name in holders:
            heads[name] = await anext(listings[name], "")
