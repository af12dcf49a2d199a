"""How a coordinator finds the workers, which the drivers list, and calls them, which needs no driver.

It connects to every driver of every head, so it does not matter which head a worker has joined, and no head
has to be elected. Nothing here imports Ray, and nothing that the pool sends is unpickled.
"""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import aiohttp
import msgspec

from kinmul.config import Config, Node
from kinmul.engine import messages
from kinmul.engine.messages import RosterChanges
from kinmul.errors import Unavailable
from kinmul.net import calls, tls
from kinmul.protocol.members import Member

log = logging.getLogger(__name__)

CALL_S = 12.0  # for an answer, beyond the time for which the worker may hold it back
RECONNECT_S = 0.3

_decode_changes = msgspec.msgpack.Decoder(RosterChanges).decode


class _Process(NamedTuple):
    member: Member
    started_at: float  # on this machine's clock


@dataclass
class _Roster:
    """What one driver has said on one connection."""

    running: dict[str, _Process] = field(default_factory=dict)  # by actor
    departed: deque[str] = field(default_factory=lambda: deque(maxlen=messages.DEPARTURES))

    def apply(self, changes: RosterChanges) -> None:
        now = time.monotonic()
        for member in changes.running:
            self.running[member.actor] = _Process(member, now - changes.ages_s.get(member.actor, 0))
        for actor in changes.ended:
            self.running.pop(actor, None)
        self.departed += changes.departed


class Engine:
    def __init__(self, config: Config, coordinator: Node) -> None:
        self.changed = asyncio.Event()
        self._config = config
        heads = config.nodes_of("head") or [coordinator]
        self._urls = [url for head in heads for url in messages.driver_urls(head)]
        self._untried = set(self._urls)
        self._rosters: dict[str, _Roster] = {}  # of the drivers that answer
        self._running: dict[str, _Process] = {}  # by actor, as last merged
        self._members: dict[str, Member] | None = None  # until something changes
        self._lines: dict[str, calls.Line] = {}  # by actor
        self._dialling = asyncio.Lock()

    @property
    def ready(self) -> bool:
        """Whether every driver has had its chance to answer."""
        return not self._untried

    @property
    def members(self) -> dict[str, Member]:
        """The running workers, by name: those that a driver lists, or did, if their connections are open.

        Of two with one name, the one that started later counts. Ray takes a minute to drop a lost node, so a
        head that was cut off still lists the former processes of the workers that have moved to another.
        """
        if self._members is None:
            left, earlier = self._left(), self._running
            connected = (actor for actor, line in self._lines.items() if line.is_open and actor not in left)
            listed = {actor: each for one in self._rosters.values() for actor, each in one.running.items()}
            self._running = listed | {a: earlier[a] for a in (*connected, *listed) if a in earlier}
            in_order = sorted(self._running.values(), key=lambda each: each.started_at)
            self._members = {each.member.name: each.member for each in in_order}
        return self._members

    def departed(self, members: Iterable[Member]) -> list[Member]:
        """The members that have left on purpose."""
        left = self._left()
        return [each for each in members if each.actor in left or each.node_start in left]

    def route_to(self, members: Iterable[Member]) -> None:
        """Says which workers may be called. The ledger knows them even while no driver does."""
        wanted = {member.actor: member for member in members}
        for actor in self._lines.keys() - wanted.keys():
            self._lines.pop(actor).close()
        for actor in wanted.keys() - self._lines.keys():
            endpoint, key = f"{wanted[actor].host}:{wanted[actor].port}", self._config.secrets.pool_key
            self._lines[actor] = calls.Line(
                self._client, key, endpoint, actor, self._dialling, self._note_change
            )

    async def call(self, actor: str, method: str, payload: bytes, hold_s: float = 0) -> bytes:
        """As `calls.Line.call`. The worker may hold its answer back for `hold_s`."""
        if (line := self._lines.get(actor)) is None:
            raise Unavailable(f"{actor} is no longer in the pool")
        return await line.call(method, payload, hold_s + CALL_S)

    async def run(self) -> None:
        async with self._client:
            await asyncio.gather(*map(self._stay_connected, self._urls))

    @cached_property
    def _client(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(limit=0, ssl=tls.pool_context(self._config))
        return aiohttp.ClientSession(connector=connector, cookie_jar=aiohttp.DummyCookieJar())

    async def _stay_connected(self, url: str) -> None:
        while True:
            with contextlib.suppress(
                TimeoutError, OSError, TypeError, aiohttp.ClientError, msgspec.DecodeError
            ):
                async with asyncio.timeout(calls.CONNECT_S):
                    socket = await self._client.ws_connect(
                        f"{url}/roster",
                        headers=messages.authorization(self._config),
                        heartbeat=calls.HEARTBEAT_S,
                    )
                async with socket:
                    await self._listen(url, socket)
            self._untried.discard(url)
            await asyncio.sleep(RECONNECT_S)

    async def _listen(self, url: str, socket: calls.Socket) -> None:
        log.info("Connected to the driver at %s.", url)
        try:
            async for frame in socket:
                changes = _decode_changes(frame.data)  # a TypeError if the frame reports a broken connection
                self._rosters.setdefault(url, _Roster()).apply(changes)
                self._untried.discard(url)
                self._note_change()
        finally:
            log.warning("Lost the driver at %s.", url)
            self._rosters.pop(url, None)
            self._note_change()

    def _left(self) -> set[str]:
        return {each for roster in self._rosters.values() for each in roster.departed}

    def _note_change(self) -> None:
        self._members = None
        self.changed.set()
