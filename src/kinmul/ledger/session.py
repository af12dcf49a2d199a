"""Connections that leave nothing in the server's session, and never change their server.

A pooler such as PgBouncer gives each transaction to any of its sessions, and keeps a client connected while
the server is replaced. So every transaction carries its settings, and fails unless it has reached the server
that the connection first met. Both travel in the statement's own message, and cost no round trip.
"""

import contextlib
from collections.abc import Iterator
from datetime import datetime
from typing import Any, Self, cast

import psycopg
from psycopg import sql
from psycopg.adapt import AdaptersMap, Buffer, Loader
from psycopg.pq import TransactionStatus
from psycopg.rows import dict_row, tuple_row

# An operator's server may have other defaults. A statement that follows a lock must see what the lock's last
# holder committed, which it does only at READ COMMITTED. Dumps and the driver need dates and numbers in a
# form that reads back the same anywhere. `connect.confirm` needs to be sent warnings.
_SETTINGS = """SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL synchronous_commit = on;
SET LOCAL client_min_messages = notice; SET LOCAL DateStyle = 'ISO, YMD'; SET LOCAL IntervalStyle = postgres;
SET LOCAL extra_float_digits = 3;"""

# Compiling a query costs far more than any of ours takes. And none of ours is to read a whole table, as the
# planner does when it expects an early match: then finding that no job uses some cohort reads every job.
BY_INDEX = "SET LOCAL jit = off; SET LOCAL enable_seqscan = off;"

# What a direct connection never outlives: the server's process, and the database, whose OID is in that path.
_SERVER = "extract(epoch FROM pg_postmaster_start_time()) || pg_relation_filepath('pg_am')"
_MEET = f"SELECT {_SERVER}, pg_backend_pid()"


class _IsoTime(Loader):
    """Reads a time in ISO style. psycopg's own loader goes by the session's style, not the transaction's."""

    def load(self, data: Buffer) -> datetime:
        return datetime.fromisoformat(str(data, "ascii"))


_ADAPTERS = AdaptersMap(psycopg.adapters)
_ADAPTERS.register_loader("timestamptz", _IsoTime)

_OPTIONS: dict[str, Any] = {
    "autocommit": True,
    "context": _ADAPTERS,
    "prepare_threshold": None,  # a prepared statement would stay in the session
    "client_encoding": "utf8",
    "target_session_attrs": "read-write",
}


def _requiring(server: str) -> str:
    """A statement that fails on any other server, with the error of a lost connection."""
    return f"""DO $$BEGIN IF {_SERVER} <> {sql.quote(server)} THEN
RAISE connection_failure USING message = 'a pooler has led the connection to another server'; END IF; END$$;
"""


def _after(preamble: str, query: Any) -> Any:
    if isinstance(query, sql.Composable):
        return sql.SQL(preamble) + query
    return (preamble.encode() if isinstance(query, bytes) else preamble) + query


def _skip_preamble(cursor: psycopg.Cursor[Any] | psycopg.AsyncCursor[Any]) -> None:
    while cursor.statusmessage in ("SET", "DO") and cursor.nextset():
        pass


class Connection(psycopg.Connection[Any]):
    """For nodes and commands. Use `copy` and `executemany` only within `transaction`."""

    same_server: str

    @classmethod
    def open(cls, dsn: str, **options: Any) -> Self:
        """Call `meet` next, under a deadline."""
        return cls.connect(dsn, cursor_factory=_Cursor, **_OPTIONS, **options)

    def meet(self) -> None:
        """Ties the connection to the server that answers now."""
        [(server, _)] = psycopg.Cursor(self).execute(_MEET)
        self.same_server = _requiring(server)

    @contextlib.contextmanager
    def transaction(
        self, savepoint_name: str | None = None, force_rollback: bool = False
    ) -> Iterator[psycopg.Transaction]:
        """The server is checked last, since no query may come before a change of the isolation level."""
        is_outermost = self.info.transaction_status == TransactionStatus.IDLE
        with super().transaction(savepoint_name, force_rollback) as transaction:
            if is_outermost:
                self.execute(_SETTINGS)
            yield transaction
            self.execute(self.same_server)


class _Cursor(psycopg.ClientCursor[Any]):
    def execute(self, query: Any, params: Any = None, **options: Any) -> Self:
        connection = cast(Connection, self.connection)
        if connection.info.transaction_status != TransactionStatus.IDLE:
            return super().execute(query, params, **options)
        super().execute(_after(_SETTINGS + connection.same_server, query), params, **options)
        _skip_preamble(self)
        return self


class AsyncConnection(psycopg.AsyncConnection[dict[str, Any]]):
    """For `Database`, where each message is one transaction."""

    preamble: str
    is_pooled: bool

    @classmethod
    async def open(cls, dsn: str, **options: Any) -> Self:
        self = await cls.connect(dsn, row_factory=dict_row, **_OPTIONS, **options)
        try:
            [(server, process)] = await (await self.cursor(row_factory=tuple_row).execute(_MEET)).fetchall()
        except BaseException:
            await self.close()
            raise
        self.cursor_factory = _AsyncCursor
        self.preamble = _SETTINGS + BY_INDEX + _requiring(server)
        self.is_pooled = process != self.info.backend_pid  # a pooler makes that number up
        return self


class _AsyncCursor(psycopg.AsyncClientCursor[Any]):
    async def execute(self, query: Any, params: Any = None, **options: Any) -> Self:
        preamble = cast(AsyncConnection, self.connection).preamble
        await super().execute(_after(preamble, query), params, **options)
        _skip_preamble(self)
        return self
