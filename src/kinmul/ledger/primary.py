"""Finding the ledger's primary, and following it through a failover.

A frozen primary never ends its connections. So when calls go unanswered, the other servers are asked whether
one of them has taken over, and only then are those connections cut. A slow primary loses nothing by that.
"""

import asyncio
import contextlib
import os
import socket
import time
from collections.abc import Coroutine, Iterable, Iterator, Mapping
from typing import Any, TypeVar
from weakref import WeakSet

import psycopg
from psycopg.conninfo import conninfo_attempts_async

from kinmul.config import Config
from kinmul.ledger import connect
from kinmul.ledger.session import AsyncConnection

LOOK_S = 0.2
ELECTION_S = 4.0  # for which a call waits for a primary. It ends, with the cause, before the call's deadline

T = TypeVar("T")
Address = Mapping[str, str]


class Primary:
    def __init__(self, config: Config) -> None:
        self._config = config
        self._addresses: list[dict[str, str]] = []
        self.reached: Address = {}  # where it was last found, as the configuration lists it
        self._connections: WeakSet[AsyncConnection] = WeakSet()
        self._calls = 0  # under way
        self._silent_since = 0.0
        self._watching: asyncio.Task[None] | None = None
        self._searching: asyncio.Task[Address | None] | None = None

    async def connect(self) -> AsyncConnection:
        """Tries all hosts at once: in turn, each frozen one would cost two seconds."""
        self._addresses = connect.addresses(connect.dsn(self._config))
        openings = [self._open(address) for address in self._addresses]
        if len(openings) > 1:
            openings.append(self._open_successor())
        self._connections.add(connection := await _first(openings))
        return connection

    @contextlib.contextmanager
    def calling(self) -> Iterator[None]:
        """Within it, a connection fails soon after its server has been replaced."""
        if not self._calls:
            self._silent_since = time.monotonic()
        self._calls += 1
        if len(self._addresses) > 1 and (self._watching is None or self._watching.done()):
            self._watching = asyncio.create_task(self._watch())
        try:
            yield
            self._silent_since = time.monotonic()
        finally:
            self._calls -= 1

    async def _watch(self) -> None:
        while self._calls:
            await asyncio.sleep(LOOK_S)
            if self._calls and time.monotonic() >= self._silent_since + LOOK_S:
                await self._found()

    async def _open_successor(self) -> AsyncConnection:
        await asyncio.sleep(LOOK_S)
        if address := await self._found():
            return await self._open(address)
        raise psycopg.OperationalError("none of its servers is the primary")

    async def _found(self) -> Address | None:
        """All who wait share one search, so that it does not slow the election down."""
        if self._searching is None or self._searching.done():
            self._searching = asyncio.create_task(self._search())
        return await asyncio.shield(self._searching)

    async def _search(self) -> Address | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ELECTION_S):
                address, server = await _first(map(self._once_it_leads, self._addresses))
            for connection in self._connections:
                if connection.server != server:
                    _cut(connection)
            return address
        return None

    async def _once_it_leads(self, address: Address) -> tuple[Address, str]:
        while True:
            with contextlib.suppress(psycopg.Error):
                connection = await self._open(address)
                await connection.close()
                return address, connection.server
            await asyncio.sleep(LOOK_S)

    async def _open(self, address: Address) -> AsyncConnection:
        """Connects to one host, whose name may stand for several servers. A standby refuses."""
        dsn, servers = connect.dsn(self._config), await conninfo_attempts_async(address)
        connection = await _first(AsyncConnection.open(dsn, **each) for each in servers)
        self.reached = address
        return connection


def _cut(connection: AsyncConnection) -> None:
    """Whoever waits on it, or uses it next, gets the error of a lost connection."""
    with (
        contextlib.suppress(OSError, psycopg.Error),
        socket.socket(fileno=os.dup(connection.fileno())) as wire,
    ):
        wire.shutdown(socket.SHUT_RDWR)


async def _first(openings: Iterable[Coroutine[Any, Any, T]]) -> T:
    """The first to succeed, or else the first failure."""
    attempts, failures = [asyncio.create_task(each) for each in openings], []
    try:
        for attempt in asyncio.as_completed(attempts):
            try:
                return await attempt
            except psycopg.OperationalError as error:
                failures.append(error)
        raise failures[0]
    finally:
        for task in attempts:
            task.cancel()
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
