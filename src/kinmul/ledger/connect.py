"""Reaching the ledger, and making sure that what it said will outlive it."""

import contextlib
import os
import socket
import threading
from collections.abc import Iterator
from functools import cache
from typing import Any

from psycopg import AsyncConnection, Connection, Error, OperationalError, pq
from psycopg.conninfo import make_conninfo
from psycopg.errors import Diagnostic
from psycopg.pq.abc import PGresult

from kinmul import disks
from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.ledger import session
from kinmul.net import tls

DATABASE = "kinmul"
USER = "kinmul"
SUPERUSER = "postgres"  # of a bundled node
# It never sends the password, and the server must prove that it knows it. Unless libpq is told to insist, it
# gives the password to any listener that asks for it, and believes one that asks for nothing.
AUTHENTICATION = "scram-sha-256"

# A bundled node has this setting if its disk may lack confirmed changes. It is a time, as the marks' numbers
# are, and counts as a number that the ledger has lost, until the operator has accepted that.
LOST_UNTIL = "kinmul.lost_until"
# libpq would look for these in the home folder, and give up if it may not enter that. No such file can exist.
NOTHING_FROM_HOME = {"sslcert": "/dev/null/none", "sslcrl": "/dev/null/none"}

_ADDRESS = ("host", "hostaddr", "port")
_DEADLINES = {
    "connect_timeout": "2",  # for each host; libpq takes no less
    "tcp_user_timeout": "5000",
    "keepalives_idle": "2",
    "keepalives_interval": "1",
    "keepalives_count": "3",
}

# A transactional message is a write that touches no table. Its commit follows, in the log, all that was
# visible before it, and waits until a standby holds it.
_BARRIER = """
SELECT CASE WHEN current_setting('synchronous_standby_names') <> ''
            THEN pg_logical_emit_message(true, 'kinmul', '') END IS NOT NULL
"""
_WAIT_CANCELLED = "01000"
BARRIER_S = 10  # for a command; a coordinator's call has a deadline of its own


def dsn(config: Config) -> str:
    """A libpq connection string that finds the primary. It holds the password: keep it out of logs."""
    return config.external.ledger_dsn or dsn_of(config, config.nodes_of("ledger"))


def dsn_of(config: Config, nodes: tuple[Node, ...]) -> str:
    """A connection string that takes the first of `nodes` that is the primary."""
    return make_conninfo(
        host=config.ledger_socket or ",".join(node.host for node in nodes),
        port=",".join(str(node.port) for node in nodes),
        dbname=DATABASE,
        user=USER,
        password=config.secrets.ledger_password,
        target_session_attrs="read-write",
        gssencmode="disable",
        require_auth=AUTHENTICATION,
        **_DEADLINES,
        **_tls_options(config),
    )


def dsn_of_node(config: Config, node: Node) -> str:
    """A connection string for this node, be it the primary or a standby."""
    return make_conninfo(dsn_of(config, (node,)), target_session_attrs="any")


def addresses(conninfo: str) -> list[dict[str, str]]:
    """The host, hostaddr and port of each server in a connection string, its service file or PGHOST."""
    # Only libpq knows them all. It reads them when it begins to connect, and gives up at the invalid option.
    attempt = pq.PGconn.connect_start(make_conninfo(conninfo, target_session_attrs="invalid").encode())
    found = {each.keyword.decode(): (each.val or b"").decode() for each in attempt.info}
    if not found["target_session_attrs"]:  # it gave up earlier, as at an unknown service
        raise OperationalError(attempt.get_error_message())
    lists = {name: found[name].split(",") for name in _ADDRESS}
    count = max(len(lists["host"]), len(lists["hostaddr"]))
    for name, values in lists.items():
        if not found[name] or (name == "port" and len(values) == 1):
            values *= count
        if len(values) != count:
            raise OperationalError(f"its address names {count} servers, but has {len(values)} in `{name}`")
    return [dict(zip(_ADDRESS, each, strict=True)) for each in zip(*lists.values(), strict=True)]


def _tls_options(config: Config) -> dict[str, str]:
    """Only the cluster's own nodes hold a certificate from its authority, so names need no checking."""
    if (credentials := tls.for_ledger(config)) is None or config.ledger_socket:
        return {"sslmode": "disable"}
    return {"sslmode": "verify-ca", "sslrootcert": _as_file(credentials.authority), **NOTHING_FROM_HOME}


@contextlib.contextmanager
def with_deadline(conninfo: str, deadline_s: float) -> Iterator[Connection[Any]]:
    """An autocommit connection that is cut at the deadline."""
    with (
        Connection.connect(
            conninfo, autocommit=True, connect_timeout=2, client_encoding="utf8"
        ) as connection,
        cut_after(connection, deadline_s),
    ):
        yield connection


@contextlib.contextmanager
def cut_after(connection: Connection[Any], deadline_s: float) -> Iterator[None]:
    """Cuts the connection, with an `OperationalError`, unless the block has ended by then.

    No TCP timeout ends a wait on a frozen server, whose kernel still acknowledges every packet.
    """
    with socket.socket(fileno=os.dup(connection.fileno())) as wire:

        def cut() -> None:
            with contextlib.suppress(OSError):
                wire.shutdown(socket.SHUT_RDWR)

        timer = threading.Timer(deadline_s, cut)
        timer.daemon = True
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()


@contextlib.contextmanager
def short_connection(config: Config, deadline_s: float = 4) -> Iterator[Connection[Any]]:
    """A synchronous connection in autocommit mode, for nodes and commands that must not each hold one open.

    Any failure is `Unavailable`, also tables that are not there yet.
    """
    try:
        # psycopg gives each server its own time to answer, but only those that it is told of.
        servers = addresses(dsn(config))
        lists = {name: ",".join(server[name] for server in servers) for name in _ADDRESS}
        with (
            session.Connection.open(dsn(config), connect_timeout=2, **lists) as connection,
            cut_after(connection, deadline_s),
        ):
            connection.meet()
            yield connection
    except Error as error:
        raise Unavailable(f"the ledger did not answer: {' '.join(str(error).split())}") from None


@contextlib.contextmanager
def current_connection(config: Config, deadline_s: float = 4) -> Iterator[Connection[Any]]:
    """A short connection to a server that holds all that was confirmed before this call.

    A primary that was paused and replaced answers from its old rows for a moment after it wakes.
    """
    with short_connection(config, deadline_s + BARRIER_S) as connection:
        barrier(config, connection)
        yield connection


def barrier(config: Config, connection: Connection[Any]) -> None:
    """As `confirm`, for a synchronous connection."""
    if not _may_have_standbys(config):
        return
    with _noting_notices(connection) as notices, cut_after(connection, BARRIER_S):
        [(waited,)] = connection.execute(_BARRIER)
    _require_waited(config, waited, notices)


def is_replicated(config: Config) -> bool:
    return not config.external.ledger_dsn and len(config.nodes_of("ledger")) > 1


def _may_have_standbys(config: Config) -> bool:
    return is_replicated(config) or bool(config.external.ledger_dsn)


async def confirm(
    config: Config, connection: AsyncConnection[Any], message: bytes = b"", preamble: bytes = b""
) -> PGresult:
    """Runs `message` to its last result. If there are standbys, one then holds all that it wrote or saw.

    Use it before passing on any answer, a refusal included. A commit whose wait for the standbys was
    cancelled reports success and becomes visible, and a deposed primary goes on answering from its old rows;
    neither can get a new write acknowledged. The caller sets the deadline.
    """
    if not _may_have_standbys(config):
        return (await session.exchange(connection, preamble + message))[-1]
    with _noting_notices(connection) as notices:  # one transaction, so one commit
        results = await session.exchange(connection, b"%s%s;%s" % (preamble, _BARRIER.encode(), message))
    waited = next(each for each in results if each.nfields).get_value(0, 0) == b"t"
    _require_waited(config, waited, notices)
    return results[-1]


@contextlib.contextmanager
def _noting_notices(connection: Connection[Any] | AsyncConnection[Any]) -> Iterator[list[str | None]]:
    notices: list[str | None] = []

    def note(notice: Diagnostic) -> None:
        notices.append(notice.sqlstate)

    connection.add_notice_handler(note)
    try:
        yield notices
    finally:
        connection.remove_notice_handler(note)


def _require_waited(config: Config, waited: bool, notices: list[str | None]) -> None:
    if _WAIT_CANCELLED in notices or (is_replicated(config) and not waited):
        raise Unavailable("no standby of the ledger has confirmed the answer; start a second ledger node")


@cache
def _as_file(authority: str) -> str:
    """libpq reads certificates only from files. No cleaner of /tmp can take this one away."""
    return f"/proc/self/fd/{disks.memory_file(authority.encode())}"
