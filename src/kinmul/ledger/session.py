"""Connections that leave nothing in a pooler's sessions, and never change their server.

A pooler such as PgBouncer gives each transaction to any of its sessions, and keeps a client connected while
the server is replaced. So every transaction carries its settings, and fails unless it has reached the server
that the connection first met. Both travel in the statement's own message, and cost no round trip.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Mapping
from datetime import datetime
from typing import Any, Self, cast

import psycopg
from psycopg import abc, sql
from psycopg.adapt import AdaptersMap, Buffer, Loader, Transformer
from psycopg.errors import error_from_result
from psycopg.pq import ExecStatus, TransactionStatus
from psycopg.pq.abc import PGresult

from kinmul.ledger import statements

REPLAN_EVERY = 1000  # calls on one connection, since a plan suits the tables as large as they were
MOST_PREPARED = 200  # calls on one connection; a few dozen are in steady use

Row = dict[str, Any]

# An operator's server may have other defaults. A statement that follows a lock must see what the lock's last
# holder committed, which it does only at READ COMMITTED. Dumps and the driver need dates and numbers in a
# form that reads back the same anywhere. `connect.confirm` needs to be sent warnings.
_SETTINGS = """SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL synchronous_commit = on;
SET LOCAL client_min_messages = notice; SET LOCAL DateStyle = 'ISO, YMD'; SET LOCAL IntervalStyle = postgres;
SET LOCAL extra_float_digits = 3;"""

# Compiling a query costs far more than any of ours takes. And none of ours is to read a whole table, as the
# planner does when it expects an early match: then finding that no job uses some cohort reads every job.
BY_INDEX = "SET LOCAL jit = off; SET LOCAL enable_seqscan = off;"

_OWN_SESSION = (
    (_SETTINGS + BY_INDEX)
    .replace("SET LOCAL", "SET")
    .replace("SET TRANSACTION", "SET SESSION CHARACTERISTICS AS TRANSACTION")
) + "SET plan_cache_mode = force_generic_plan"

# What a direct connection never outlives: the server's process, and the database, whose OID is in that path.
_SERVER = "extract(epoch FROM pg_postmaster_start_time()) || pg_relation_filepath('pg_am')"
_MEET = f"SELECT {_SERVER} AS server, pg_backend_pid() AS process"


class _IsoTime(Loader):
    """Reads a time in ISO style. psycopg's own loader goes by the session's style, not the transaction's."""

    def load(self, data: Buffer) -> datetime:
        return datetime.fromisoformat(str(data, "ascii"))


_ADAPTERS = AdaptersMap(psycopg.adapters)
_ADAPTERS.register_loader("timestamptz", _IsoTime)

_OPTIONS: dict[str, Any] = {
    "autocommit": True,
    "context": _ADAPTERS,
    "prepare_threshold": None,  # a prepared statement would stay in a pooler's session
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


def _skip_preamble(cursor: psycopg.Cursor[Any]) -> None:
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


class AsyncConnection(psycopg.AsyncConnection[Row]):
    """For `Database`, where each message is one transaction.

    Without a pooler the session is its own. It then keeps its settings and its statements' plans there.
    """

    preamble: bytes  # of each message
    server: str  # names the one that it met, until that restarts
    is_pooled: bool
    _values: abc.Transformer
    _messages: dict[tuple[object, ...], bytes]  # by a call's text and the kinds of its values
    _named = 0
    _calls = 0

    @classmethod
    async def open(cls, dsn: str, **options: Any) -> Self:
        self = await cls.connect(dsn, **_OPTIONS, **options)
        try:
            self._values, self._messages = Transformer(self), {}
            [met] = self.rows_of((await exchange(self, _MEET.encode()))[-1])
            self.server = met["server"]
            self.is_pooled = met["process"] != self.info.backend_pid  # a pooler makes that number up
            if self.is_pooled:
                self.preamble = (_SETTINGS + BY_INDEX + _requiring(self.server)).encode()
            else:
                self.preamble = b""
                await exchange(self, _OWN_SESSION.encode())
        except BaseException:
            await self.close()
            raise
        return self

    async def call(self, sql: str, values: Mapping[str, Any] | None = None) -> list[Row]:
        """The rows of the last statement."""
        return self.rows_of((await exchange(self, self.preamble + await self.message(sql, values)))[-1])

    async def message(self, sql: str, values: Mapping[str, Any] | None) -> bytes:
        """What is sent after the preamble. A call that has values is prepared first, if that can be done."""
        if values is None:
            return sql.encode()
        quoted = self._values.as_literal
        literals = {key: quoted(values[name]) for name, key in statements.names_in(sql)}
        if self.is_pooled:
            return sql.encode() % literals
        shape = (sql, *map(statements.kind_of, literals.values()))
        if not (message := self._messages.get(shape)):
            if len(self._messages) >= MOST_PREPARED:
                self._messages.clear()
                await exchange(self, b"DEALLOCATE ALL")
            kinds = {name: statements.kind_of(literal) for name, literal in literals.items()}
            message = self._messages[shape] = await self._prepare(*statements.split(sql, kinds))
        self._calls += 1
        if self._calls % REPLAN_EVERY == 0:
            await exchange(self, b"DISCARD PLANS")
        return message % literals

    def rows_of(self, result: PGresult) -> list[Row]:
        if not (result.nfields and result.ntuples):
            return []
        names = [(result.fname(column) or b"").decode() for column in range(result.nfields)]
        self._values.set_pgresult(result)
        rows = self._values.load_rows(0, result.ntuples, lambda row: dict(zip(names, row, strict=True)))
        self._values.set_pgresult(None)
        return rows

    async def _prepare(self, *parts: statements.Statement) -> bytes:
        """Prepares them in one round trip, and returns what to send for them from now on."""
        definitions, message = [], []
        for part in parts:
            if part.definition is None:
                message.append(part.text)
            else:
                self._named += 1
                definitions.append(b"PREPARE s%d%s" % (self._named, part.definition))
                message.append(b"EXECUTE s%d%s" % (self._named, part.arguments))
        try:
            await exchange(self, b";".join(definitions))
        except psycopg.ProgrammingError:  # a parameter's type is open, or the plain text will fail too
            message = [parts[0].text] if len(parts) == 1 else [await self._prepare(each) for each in parts]
        return b";".join(message)


async def exchange(connection: psycopg.AsyncConnection[Any], message: bytes) -> list[PGresult]:
    """Sends one message, and returns each statement's result. After a cancellation, close the connection.

    psycopg's cursors take three times as much CPU for it.
    """
    link, loop, results = connection.pgconn, asyncio.get_running_loop(), list[PGresult]()
    link.send_query(message)
    while link.flush():
        await _ready(link.socket, loop.add_writer, loop.remove_writer)
    while True:
        while link.is_busy():
            await _ready(link.socket, loop.add_reader, loop.remove_reader)
            link.consume_input()
        if (result := link.get_result()) is None:
            break
        results.append(result)
    for result in results:
        if result.status == ExecStatus.FATAL_ERROR:
            raise error_from_result(result)
    return results


async def _ready(socket: int, watch: Callable[..., object], unwatch: Callable[[int], object]) -> None:
    ready = asyncio.get_running_loop().create_future()
    watch(socket, lambda: None if ready.done() else ready.set_result(None))
    try:
        await ready
    finally:
        unwatch(socket)
