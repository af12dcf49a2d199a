"""How far each replica's log reaches, asked of PostgreSQL itself."""

import contextlib
import re
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any, NamedTuple

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from kinmul.config import Config, Node
from kinmul.ledger import connect

# A file in the folder of a node whose disk may be an old copy, until that node has caught up.
SUSPECT = "suspect"

Position = tuple[int, int]  # in the log: a timeline, then a count of bytes

# How many ledger nodes the server's configuration lists.
_LISTED = "cardinality(string_to_array(current_setting('synchronous_standby_names'), ','))"

_STANDBY = f"""
SELECT (pg_stat_file('../{SUSPECT}', true)).size IS NOT NULL,
       wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'),
       current_setting('primary_conninfo'),
       (SELECT concat(sender_host, ':', sender_port) FROM pg_stat_wal_receiver),
       (pg_last_wal_replay_lsn() - '0/0')::bigint,
       {_LISTED}
FROM pg_stat_activity WHERE backend_type = 'startup'
"""

# A WAL segment is named by its timeline, the upper half of its position, and its number within that.
_PRIMARY = """
SELECT pg_read_file('pg_wal/' || left(pg_walfile_name(pg_current_wal_lsn()), 8) || '.history',
                    0, 1 << 24, true),
       (SELECT min((('x' || substr(name, 9, 8))::bit(32)::bigint << 32)
                   + ('x' || substr(name, 17, 8))::bit(32)::bigint
                   * pg_size_bytes(current_setting('wal_segment_size')))
        FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'),
       ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int,
       (pg_current_wal_flush_lsn() - '0/0')::bigint,
       coalesce(max(replay_lsn - '0/0'), 0)::bigint
FROM pg_stat_replication WHERE application_name = %s
"""

# A transactional message is a write that touches no table.
_MARK = """
SELECT ('x' || left(pg_walfile_name(mark), 8))::bit(32)::int, (mark - '0/0')::bigint
FROM pg_logical_emit_message(true, 'kinmul', '') AS mark
"""
# A standby on an earlier timeline may report more than it was sent.
_FLUSHED = """
SELECT (max(least(flush_lsn, sent_lsn)) - '0/0')::bigint AS flushed FROM pg_stat_replication
WHERE application_name = ANY(%s) AND flush_lsn IS NOT NULL AND sent_lsn IS NOT NULL
GROUP BY application_name ORDER BY flushed DESC OFFSET %s LIMIT 1
"""
# An old disk may be from before the last columns.
_MARKS = """
SELECT stored, issued,
    least(unverified_from, (to_jsonb(marks) ->> 'unmarked_from')::bigint, issued), recalled,
    coalesce((to_jsonb(marks) ->> 'confirmed')::bigint, 0)
FROM marks
"""
_GAPS = "SELECT low, high FROM mark_gaps"


class MarksOf(NamedTuple):
    """A replica's numbers, as in `marks.Position`."""

    stored: int = 0
    issued: int = 0
    last_mark: int = 0
    recalled: int = 0
    confirmed: int = 0
    gaps: tuple[tuple[int, int], ...] = ()

    def never_issued(self, number: int) -> bool:
        return number > self.issued or any(low < number < high for low, high in self.gaps)


@dataclass(frozen=True)
class Standby:
    position: Position  # up to which it has replayed
    suspect: bool
    idle: bool = True  # it has replayed all that it holds
    sources: frozenset[str] = frozenset()  # the HOST:PORT that it streams from, or will
    listed: int = 0  # how many ledger nodes its configuration lists


@dataclass(frozen=True)
class ReplicationProgress:
    """Positions in the primary's log, in bytes."""

    oldest: int  # that the primary still holds
    end: Position
    replayed: int  # by one standby; 0 unless it is streaming
    stranded: bool  # the log that this standby needs next is gone
    diverged: bool = False  # it has replayed log that the primary does not have


def standby(config: Config, node: Node) -> Standby | None:
    """None unless the node answers and is a standby."""
    try:
        with _connect(config, node, replication="database", target_session_attrs="any") as connection:
            row = connection.execute(_STANDBY).fetchone()
            identity = connection.execute("IDENTIFY_SYSTEM").fetchone()
    except psycopg.Error:
        return None
    if row is None or identity is None:
        return None
    suspect, idle, conninfo, sender, replayed, nodes = row
    wanted = conninfo_to_dict(conninfo)
    sources = {sender, f"{wanted['host']}:{wanted['port']}" if wanted else None}
    return Standby((int(identity[1]), replayed), suspect, bool(idle), frozenset(filter(None, sources)), nodes)


def listed(config: Config, node: Node) -> int:
    """Returns how many ledger nodes that node's configuration lists, or 0 if it does not answer."""
    try:
        with _connect(config, node, target_session_attrs="any") as connection:
            [(nodes,)] = connection.execute(f"SELECT {_LISTED}")
    except psycopg.Error:
        return 0
    return int(nodes)


def progress(config: Config, primary: Node, node: Node) -> ReplicationProgress | None:
    """How far `node` has followed `primary`; None if that is no primary."""
    try:
        with _connect(config, primary) as connection:
            [(history, oldest, timeline, written, acknowledged)] = connection.execute(_PRIMARY, [node.name])
    except psycopg.Error:
        return None
    # The primary may still list a connection from before the node lost power, so the node must agree.
    if node == primary or not (own := standby(config, node)):
        return ReplicationProgress(oldest, (timeline, written), 0, stranded=False)
    if own.position[0] != timeline and own.position[1] > _ends(history or "").get(own.position[0], -1):
        return ReplicationProgress(oldest, (timeline, written), 0, stranded=False, diverged=True)
    stranded = not acknowledged and own.idle and own.position[1] < oldest
    return ReplicationProgress(oldest, (timeline, written), min(acknowledged, own.position[1]), stranded)


def size(config: Config, primary: Node) -> int | None:
    """The bytes of its databases; None if it is no primary."""
    try:
        with _connect(config, primary) as connection:
            [(total,)] = connection.execute("SELECT sum(pg_database_size(oid)) FROM pg_database")
    except psycopg.Error:
        return None
    return int(total)


def marks(config: Config, node: Node) -> MarksOf | None:
    """None if the replica does not answer, or its disk has lost them."""
    dsn = connect.dsn_of_node(config, node)
    found = MarksOf()
    try:
        with connect.with_deadline(dsn, 3) as connection:
            if not (row := connection.execute(_MARKS).fetchone()):
                return None
            found = MarksOf(*row)
            return found._replace(gaps=tuple(connection.execute(_GAPS)))
    except psycopg.errors.UndefinedTable:
        return found
    except psycopg.Error:
        return None


def commits(config: Config, primary: Node, every_s: float) -> Iterator[Position]:
    """Commits again and again, until the node fails or is no primary. It has no deadline.

    It yields at first, and whenever a majority have synced more of the log: the last of these commits that
    they hold, or byte 0 of the timeline. No commit waits for them, so none is left waiting if they are gone.
    """
    names = [node.name for node in config.nodes_of("ledger")]
    with contextlib.suppress(psycopg.Error), _patient(config, primary) as connection:
        connection.execute("SET synchronous_commit = local")
        before = held = 0
        [(timeline, mark)] = connection.execute(_MARK)
        yield timeline, held
        while True:
            while before < mark:
                time.sleep(every_s)
                for (flushed,) in connection.execute(_FLUSHED, [names, len(names) // 2 - 1]).fetchall():
                    if flushed > before:
                        before, held = flushed, mark if flushed >= mark else held
                        yield timeline, held
            [(timeline, mark)] = connection.execute(_MARK)


def answers(config: Config, node: Node) -> Iterator[None]:
    """Asks the node for nothing, and yields at each answer, until it fails. It has no deadline."""
    with contextlib.suppress(psycopg.Error), _patient(config, node, target_session_attrs="any") as connection:
        while True:
            connection.execute("SELECT")
            yield


def _ends(history: str) -> dict[int, int]:
    """For each ancestor in a timeline's history file, the byte at which the next one branched off."""
    lines = re.findall(r"^(\d+)\t(\w+)/(\w+)", history, re.MULTILINE)
    return {int(timeline): int(high, 16) << 32 | int(low, 16) for timeline, high, low in lines}


def _connect(config: Config, node: Node, **options: str) -> AbstractContextManager[psycopg.Connection[Any]]:
    dsn = connect.dsn_of(config, (node,))
    return connect.with_deadline(make_conninfo(dsn, user=connect.SUPERUSER, dbname="postgres", **options), 3)


def _patient(config: Config, node: Node, **options: str) -> psycopg.Connection[Any]:
    dsn = make_conninfo(connect.dsn_of(config, (node,)), user=connect.SUPERUSER, dbname="postgres", **options)
    return psycopg.connect(dsn, autocommit=True, connect_timeout=60, client_encoding="utf8")
