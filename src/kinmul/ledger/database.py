"""Connections to PostgreSQL, and the one way in which they are used.

A call sends all its statements in a single message. The server runs them as one transaction, each with a
fresh snapshot, and commits without hearing from us again. So a coordinator that freezes can hold no lock,
provided that a call which takes locks has an answer small enough for the socket's buffer.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextvars import ContextVar
from typing import Any, TypeVar

import msgspec
import psycopg

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.ledger import connect, session
from kinmul.ledger.fairness import Crowded, FairSlots
from kinmul.ledger.primary import Address, Primary

DEADLINE_S = 5.0
POLL_S = 0.05  # behind a pooler, in place of notifications

T = TypeVar("T")
Row = session.Row
Connection = session.AsyncConnection

_OUTAGES = (psycopg.OperationalError, psycopg.InterfaceError, psycopg.errors.ReadOnlySqlTransaction)

# Before a query for one page. PostgreSQL could otherwise expect few matches, and fetch them all to sort them.
IN_INDEX_ORDER = "SET LOCAL enable_sort = off;"
# Before a query whose best plan depends on its values. Any other is planned once, without seeing them.
PLAN_AFRESH = "SET LOCAL plan_cache_mode = force_custom_plan;"

# Whoever sets it learns which runs of the server its calls have reached, each as `Connection.server`.
servers_reached: ContextVar[set[str]] = ContextVar("servers_reached")


def as_json(value: object) -> str:
    return msgspec.json.encode(value).decode()


async def _unguarded(*_: object) -> None:
    pass


class Database:
    def __init__(self, config: Config, size: int) -> None:
        # It may refuse any call, and is shown each new connection. It says why before it holds a call up.
        self.guard: Callable[[Connection | None, Callable[[str], None]], Awaitable[None]] = _unguarded
        self._config = config
        self._primary = Primary(config)
        self._slots = FairSlots(size)
        self._idle: list[Connection] = []
        self._abandoned: set[asyncio.Task[Any]] = set()

    @property
    def server(self) -> Address:
        """The host, hostaddr and port of the server to which the last connection was made."""
        return self._primary.reached

    async def run(
        self,
        sql: str,
        values: Mapping[str, Any] | None = None,
        *,
        confirm: bool = True,
        deadline_s: float = DEADLINE_S,
    ) -> list[Row]:
        """The rows of the last statement. It may be sent twice, so it must be safe to repeat.

        With `confirm`, all that the call wrote or saw is replicated by the time it returns.
        """
        delays = [f"the ledger did not answer within {deadline_s:g} s"]
        try:
            # A call that got its connection only at the deadline would be cut, and the connection with it.
            async with asyncio.timeout(deadline_s), self._slots.held(0.8 * deadline_s):
                with self._primary.calling():
                    return await self._run(sql, values, confirm, delays.append)
        except Crowded as error:
            raise Unavailable(str(error)) from None
        except TimeoutError:
            self.close()
            raise Unavailable(delays[-1]) from None
        except psycopg.Error as error:
            if not _is_outage(error):
                raise
            self.close()
            why = str(error).partition("\n")[0]
            raise Unavailable(f"the ledger is unavailable: {why}") from None

    async def read(self, kind: type[T], sql: str, values: Mapping[str, Any] | None = None) -> list[T]:
        return [msgspec.convert(row, kind) for row in await self.run(sql, values)]

    async def listen(self, channel: str, begun: Callable[[], None] = lambda: None) -> AsyncIterator[str]:
        """Notifications, until the connection is lost. Some may be missed, so they are only hints.

        A pooler passes none on. There the channel's SQL function is polled, which lists the recent ones.
        Otherwise `begun` is called as soon as no more are missed.
        """
        with contextlib.suppress(TimeoutError, *_OUTAGES):
            async with asyncio.timeout(DEADLINE_S):
                connection = await self._primary.connect()
            try:
                recent, known = f"SELECT * FROM recently_{channel}() AS payload", set[str]()
                while connection.is_pooled:
                    async with asyncio.timeout(DEADLINE_S):
                        before, known = known, {row["payload"] for row in await connection.call(recent)}
                    for payload in known - before:
                        yield payload
                    await asyncio.sleep(POLL_S)
                for rounds in itertools.count():
                    async with asyncio.timeout(DEADLINE_S):  # repeated, as the proof that the server lives
                        await connection.execute(f"LISTEN {channel}")
                    if not rounds:
                        begun()
                    async for notice in connection.notifies(timeout=DEADLINE_S):
                        yield notice.payload
            finally:
                await connection.close()

    def close(self) -> None:
        """Drops the idle connections. When one has failed, the others lead to the same server."""
        while self._idle:
            self._idle.pop().pgconn.finish()

    async def _run(
        self, sql: str, values: Mapping[str, Any] | None, confirm: bool, held_up: Callable[[str], None]
    ) -> list[Row]:
        await self.guard(None, held_up)
        if self._idle:
            # Since it was last used, the server may have restarted, or a migration have outdated its plans.
            with contextlib.suppress(*_OUTAGES, psycopg.errors.FeatureNotSupported):
                return await self._run_on(self._idle.pop(), sql, values, confirm)
            self.close()
        connection = await self._primary.connect()
        try:
            await self.guard(connection, held_up)
        except BaseException:
            await connection.close()
            raise
        return await self._run_on(connection, sql, values, confirm)

    async def _run_on(
        self, connection: Connection, sql: str, values: Mapping[str, Any] | None, confirm: bool
    ) -> list[Row]:
        try:
            if confirm:
                message = await connection.message(sql, values)
                last = await connect.confirm(self._config, connection, message, connection.preamble)
                rows = connection.rows_of(last)
            else:
                rows = await connection.call(sql, values)
        except asyncio.CancelledError:  # the caller does not wait for the server to agree
            self._abandoned.add(task := asyncio.create_task(_abandon(connection)))
            task.add_done_callback(self._abandoned.discard)
            raise
        except BaseException:
            await connection.close()
            raise
        self._idle.append(connection)
        servers_reached.get(set()).add(connection.server)
        return rows


async def _abandon(connection: Connection) -> None:
    try:
        with contextlib.suppress(psycopg.Error):
            await connection.cancel_safe(timeout=DEADLINE_S)
    finally:
        await connection.close()


def _is_outage(error: psycopg.Error) -> bool:
    """Any other error counts against the job that met it. libpq's own errors have no SQLSTATE to sort by."""
    # Another replica then takes over.
    is_damage = isinstance(error, psycopg.errors.DataCorrupted | psycopg.errors.IndexCorrupted)
    return is_damage or isinstance(error, _OUTAGES) or type(error) is psycopg.DatabaseError
