"""Connections to PostgreSQL, and the one way in which they are used.

A call sends all its statements in a single message. The server runs them as one transaction, each with a
fresh snapshot, and commits without hearing from us again. So a coordinator that freezes can hold no lock,
provided that a call which takes locks has an answer small enough for the socket's buffer.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping
from typing import Any, TypeVar

import msgspec
import psycopg
from psycopg.conninfo import conninfo_to_dict
from psycopg.rows import dict_row

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.ledger import connect
from kinmul.ledger.fairness import Crowded, FairSlots

DEADLINE_S = 5.0

T = TypeVar("T")
Row = dict[str, Any]
Connection = psycopg.AsyncConnection[Row]

_OUTAGES = (
    psycopg.OperationalError,
    psycopg.InterfaceError,
    psycopg.errors.ReadOnlySqlTransaction,
    psycopg.errors.IdleInTransactionSessionTimeout,  # this process was paused
)
# Compiling a query costs far more than any of ours takes. And none of ours is to read a whole table, as the
# planner does when it expects an early match: then finding that no job uses some cohort reads every job.
SESSION = f"""{connect.SETTINGS};
    SET jit = off; SET enable_seqscan = off; SET idle_in_transaction_session_timeout = '2s'"""

# Before a query for one page. PostgreSQL could otherwise expect few matches, and fetch them all to sort them.
IN_INDEX_ORDER = "SET LOCAL enable_sort = off;"


def as_json(value: object) -> str:
    return msgspec.json.encode(value).decode()


async def _unguarded(_: Connection | None) -> None:
    pass


class Database:
    def __init__(self, config: Config, size: int) -> None:
        # It may refuse any call, and is shown each new connection.
        self.guard: Callable[[Connection | None], Awaitable[None]] = _unguarded
        self._config = config
        self._slots = FairSlots(size)
        self._idle: list[Connection] = []
        self._abandoned: set[asyncio.Task[Any]] = set()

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
        try:
            # A call that got its connection only at the deadline would be cut, and the connection with it.
            async with asyncio.timeout(deadline_s), self._slots.held(0.8 * deadline_s):
                return await self._detached(self._run(sql, values, confirm))
        except Crowded as error:
            raise Unavailable(str(error)) from None
        except TimeoutError:
            self.close()
            raise Unavailable(f"the ledger did not answer within {deadline_s:g} s") from None
        except psycopg.Error as error:
            if not _is_outage(error):
                raise
            self.close()
            why = str(error).partition("\n")[0]
            raise Unavailable(f"the ledger is unavailable: {why}") from None

    async def read(self, kind: type[T], sql: str, values: Mapping[str, Any] | None = None) -> list[T]:
        return [msgspec.convert(row, kind) for row in await self.run(sql, values)]

    async def listen(self, channel: str) -> AsyncIterator[str]:
        """Notifications, until the connection is lost. Some may be missed, so they are only hints."""
        with contextlib.suppress(TimeoutError, *_OUTAGES):
            connection = await self._connect()
            try:
                while True:
                    async with asyncio.timeout(DEADLINE_S):  # repeated, as the proof that the server lives
                        await connection.execute(f"LISTEN {channel}")
                    async for notice in connection.notifies(timeout=DEADLINE_S):
                        yield notice.payload
            finally:
                await connection.close()

    def close(self) -> None:
        """Drops the idle connections. When one has failed, the others lead to the same server."""
        while self._idle:
            self._idle.pop().pgconn.finish()

    async def _detached(self, work: Coroutine[Any, Any, T]) -> T:
        """Cancelled, psycopg waits for the server to agree. The caller must not wait with it."""
        task = asyncio.create_task(work)
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            task.cancel()
            self._abandoned.add(task)
            task.add_done_callback(self._abandoned.discard)
            raise

    async def _run(self, sql: str, values: Mapping[str, Any] | None, confirm: bool) -> list[Row]:
        await self.guard(None)
        if self._idle:
            with contextlib.suppress(*_OUTAGES):  # the server may have restarted since it was last used
                return await self._run_on(self._idle.pop(), sql, values, confirm)
            self.close()
        connection = await self._connect()
        try:
            await self.guard(connection)
        except BaseException:
            await connection.close()
            raise
        return await self._run_on(connection, sql, values, confirm)

    async def _run_on(
        self, connection: Connection, sql: str, values: Mapping[str, Any] | None, confirm: bool
    ) -> list[Row]:
        try:
            cursor = await connection.execute(sql, values)
            while cursor.nextset():
                pass
            rows = await cursor.fetchall() if cursor.description else []
            if confirm:
                await connect.confirm(self._config, connection)
        except BaseException:
            await connection.close()
            raise
        self._idle.append(connection)
        return rows

    async def _connect(self) -> Connection:
        """Tries all hosts at once: in turn, each frozen one would cost two seconds."""
        dsn = connect.dsn(self._config)
        attempts = [asyncio.create_task(_open(dsn, address)) for address in _addresses(dsn)]
        failures = []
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


def _is_outage(error: psycopg.Error) -> bool:
    """Any other error counts against the job that met it. libpq's own errors have no SQLSTATE to sort by."""
    return isinstance(error, _OUTAGES) or type(error) is psycopg.DatabaseError


def _addresses(dsn: str) -> list[dict[str, Any]]:
    settings = conninfo_to_dict(dsn)
    hosts, ports = (str(settings.get(name, "")).split(",") for name in ("host", "port"))
    if len(hosts) != len(ports) or len(hosts) == 1 or "hostaddr" in settings:
        return [{}]
    return [{"host": host, "port": port} for host, port in zip(hosts, ports, strict=True)]


async def _open(dsn: str, address: dict[str, Any]) -> Connection:
    connection = await Connection.connect(
        dsn,
        autocommit=True,
        row_factory=dict_row,
        cursor_factory=psycopg.AsyncClientCursor,
        client_encoding="utf8",
        target_session_attrs="read-write",
        **address,
    )
    try:
        await connection.execute(SESSION)
    except BaseException:
        await connection.close()
        raise
    return connection
