"""A store node: it starts its SeaweedFS, catches up, lets the service in, and then watches and repairs."""

import asyncio
import contextlib
import logging
import os
import threading
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from kinmul.config import Config, Node
from kinmul.errors import Corrupt, Unavailable
from kinmul.launch import history
from kinmul.launch.children import Child, Children, NodeFailed, require_alive
from kinmul.launch.seaweed import Seaweed, Servers
from kinmul.launch.store_disk import Disk
from kinmul.store import status
from kinmul.store.gateway import Gateway
from kinmul.store.keys import NODE
from kinmul.store.node import room
from kinmul.store.node.calls import Calls
from kinmul.store.node.orphans import Sweeper
from kinmul.store.node.tally import Tally
from kinmul.store.repair import Keeper

log = logging.getLogger(__name__)

READY = "ready"
TICK_S = 0.1
FIRST_WRITE_S = 120
REPLICA_WAIT_S = 60
PROBE_S = 3
FAILED_PROBES = 3
# How often volumes are compacted, and from what share of garbage.
COMPACTION = (30, 0.3)
COMPACTION_WHEN_FULL = (3, 0.002)
ANY_GARBAGE = 1e-12


class Wedged(Exception):
    """SeaweedFS runs but takes no writes. Once its disk was full, it stays so until it is restarted."""


def run(config: Config, node: Node, directory: Path) -> None:
    os.umask(0o077)
    directory.mkdir(parents=True, exist_ok=True)
    (directory / READY).unlink(missing_ok=True)
    disk = Disk(directory.resolve(), config.store)
    if not disk.whole and len(config.nodes_of("store")) == 1:
        history.refuse_if_emptied(config, node, directory)
    unsynced = disk.prepare()
    if unsynced:
        log.warning("%s is not durable: %s", node.name, unsynced)
    with Children(directory / "logs") as children:
        seaweed = Seaweed(config, node, disk, children)
        while True:
            servers = seaweed.start()
            warden = _in_background(Warden(config, node, disk, servers, unsynced).run)
            compactor = Compactor(children, seaweed, disk, servers.tally, config.policy.erase_within_s)
            try:
                _supervise(children, servers, compactor, warden)
            except Wedged as error:
                log.error("restarting SeaweedFS, which takes no writes: %s", error)
                seaweed.stop(servers)


class Compactor:
    """Gives the space of deleted objects back, sooner than the master's own rounds of a quarter hour."""

    def __init__(
        self, children: Children, seaweed: Seaweed, disk: Disk, tally: Tally, erase_every_s: float
    ) -> None:
        self._tally = tally
        self._children = children
        self._erase_every_s = erase_every_s
        self._erased = disk.directory / "erased"  # its time outlasts a restart
        if not self._erased.exists():
            self._erased.touch()
        self._seaweed = seaweed
        self._disk = disk
        self._running: Child | None = None
        self._ended = time.monotonic()
        self._last: tuple[int, float] | None = None

    def tick(self) -> None:
        if self._running:
            if not self._running.alive:
                self._children.stop(self._running)
                self._running, self._ended = None, time.monotonic()
            return
        every_s, garbage = COMPACTION_WHEN_FULL if self._tally.full else COMPACTION
        if time.time() > self._erased.stat().st_mtime + self._erase_every_s:
            # A deleted object's bytes stay in its volume until that is rewritten, and they are personal data.
            self._running = self._seaweed.compact(ANY_GARBAGE)
            self._erased.touch()
        elif (
            time.monotonic() > self._ended + every_s
            and (now := (self._disk.used_bytes(), garbage)) != self._last
        ):
            self._running, self._last = self._seaweed.compact(garbage), now


class Warden:
    """Decides whom the node admits, tells the other nodes how it is, and runs its repairs."""

    def __init__(
        self, config: Config, node: Node, disk: Disk, servers: Servers, unsynced: str | None
    ) -> None:
        self._config = config
        self._node = node
        self._disk = disk
        self._servers = servers
        self._unsynced = unsynced
        self._own = Gateway(config, node, "keeper")
        self._keeper = Keeper(config, node)
        self._replicated = len(config.nodes_of("store")) > 1

    async def run(self) -> None:
        await asyncio.gather(self._watch_room(), self._work())

    async def _work(self) -> None:
        await self._come_up()
        await asyncio.gather(self._tell_changes(), self._probe(), self._serve())

    async def _come_up(self) -> None:
        """Until its volumes have reported to the master, a node would call intact objects unreadable."""
        deadline = time.monotonic() + FIRST_WRITE_S
        while not await self._reads_itself():
            if time.monotonic() > deadline:
                raise NodeFailed(
                    f"SeaweedFS took no write in {FIRST_WRITE_S} s; see {self._disk.directory}/logs"
                )
            await asyncio.sleep(TICK_S)

    async def _reads_itself(self) -> bool:
        await self._tell()  # on a full disk, what it told before will do
        return await status.read(self._own) is not None

    async def _serve(self) -> None:
        if self._replicated:
            await self._catch_up()
        self._disk.mark_whole()
        history.record(self._config, self._node, self._disk.directory)
        self._servers.admit_the_service()
        while not await status.read(Gateway(self._config, self._node)):  # a signal has no reply
            await asyncio.sleep(TICK_S / 5)
        (self._disk.directory / READY).touch()
        log.info("%s serves on port %d", self._node.name, self._node.port)
        repairs = [self._keeper.keep(), self._keeper.scrub()] if self._replicated else []
        await asyncio.gather(self._sweep(), *repairs)

    async def _sweep(self) -> None:
        async with contextlib.aclosing(Calls(self._servers.wiring)) as calls:
            sweeper = Sweeper(self._disk.volumes, calls, self._servers.tally)
            await sweeper.keep(self._config.policy.erase_within_s)

    async def _catch_up(self) -> None:
        """With the nodes that answer. Readers never take one node's word that an object is missing."""
        emptied = not self._disk.whole and history.held_data(self._config, self._node, self._disk.directory)
        deadline = time.monotonic() + REPLICA_WAIT_S
        while True:
            view = await self._keeper.survey()
            if emptied and not view.whole - {self._node.name}:
                if time.monotonic() > deadline:
                    history.refuse_if_emptied(self._config, self._node, self._disk.directory)
            elif await self._keeper.mend(view):
                return
            await asyncio.sleep(0.5)

    async def _watch_room(self) -> None:
        while True:
            room.measure(self._servers.tally, self._disk.free_bytes)
            if (full := bool(self._servers.tally.full)) != self._keeper.full:
                log.warning("%s %s", self._node.name, "is full" if full else "has room again")
                self._keeper.full = full
            await asyncio.sleep(room.MEASURE_EVERY_S)

    async def _probe(self) -> None:
        """A node that stores other objects meanwhile is only busy, and a restart would make that worse."""
        failures = 0
        while True:
            before = self._stored_objects()
            await asyncio.sleep(PROBE_S)
            try:
                await self._own.put(f"{NODE}probe", b"?")
                failures = 0
            except Unavailable as error:
                failures = 0 if self._keeper.full or self._stored_objects() > before else failures + 1
                if failures == FAILED_PROBES:
                    raise Wedged(error) from error

    def _stored_objects(self) -> int:
        return sum(intake.stored_objects for intake in self._servers.tally.intakes)

    async def _tell_changes(self) -> None:
        told = None
        while True:
            if (now := self._status()) != told and await self._tell():
                told = now
            await asyncio.sleep(5 * TICK_S)

    async def _tell(self) -> bool:
        try:
            await status.write(self._own, self._status())
        except (Unavailable, Corrupt):
            return False
        return True

    def _status(self) -> status.Status:
        return status.Status(whole=self._disk.whole, full=self._keeper.full, unsynced=self._unsynced)


def _supervise(children: Children, servers: Servers, compactor: Compactor, warden: Future[None]) -> None:
    while not warden.done():
        children.pause(1)
        require_alive(servers.children)
        compactor.tick()
    warden.result()


def _in_background(main: Callable[[], Coroutine[Any, Any, None]]) -> Future[None]:
    """Children must be started and awaited on the main thread, so the event loop gets another."""
    ended: Future[None] = Future()

    def body() -> None:
        try:
            ended.set_result(asyncio.run(main()))
        except Exception as error:
            ended.set_exception(error)

    threading.Thread(target=body, daemon=True).start()
    return ended
