"""How far each replica's log reaches, asked of PostgreSQL itself."""

from dataclasses import dataclass

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from kinmul.config import Config, Node
from kinmul.ledger import connect

# A file in the node's folder, from its start until it has caught up: its disk may be an old one.
SUSPECT = "suspect"

_DEADLINE_S = 3

_STANDBY = f"""
SELECT (pg_stat_file('../{SUSPECT}', true)).size IS NOT NULL,
       current_setting('primary_conninfo'),
       (SELECT concat(sender_host, ':', sender_port) FROM pg_stat_wal_receiver),
       (pg_last_wal_replay_lsn() - '0/0')::bigint
FROM pg_stat_activity
WHERE backend_type = 'startup' AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')
"""

# A file of log is named by its timeline, the upper half of its position, and its number within that.
_PROGRESS = """
SELECT (SELECT min((('x' || substr(name, 9, 8))::bit(32)::bigint << 32)
                   + ('x' || substr(name, 17, 8))::bit(32)::bigint
                   * pg_size_bytes(current_setting('wal_segment_size')))
        FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'),
       (pg_current_wal_flush_lsn() - '0/0')::bigint,
       coalesce(max(replay_lsn - '0/0'), 0)::bigint
FROM pg_stat_replication WHERE application_name = %s
"""


@dataclass(frozen=True)
class Progress:
    """Positions in the primary's log, in bytes."""

    oldest: int  # that the primary still holds
    written: int
    replayed: int  # by one standby; 0 unless it is streaming


@dataclass(frozen=True)
class Standby:
    position: tuple[int, int]  # timeline, then bytes of log
    suspect: bool
    sources: frozenset[str]  # the HOST:PORT that it streams from, or will


def standby(config: Config, node: Node) -> Standby | None:
    """None unless the node answers, is a standby, and has replayed all that it holds."""
    try:
        with connect.briefly(
            _dsn(config, node, replication="database", target_session_attrs="any"), _DEADLINE_S
        ) as link:
            row = link.execute(_STANDBY).fetchone()
            identity = link.execute("IDENTIFY_SYSTEM").fetchone()
    except psycopg.Error:
        return None
    if row is None or identity is None:
        return None
    suspect, conninfo, sender, replayed = row
    wanted = conninfo_to_dict(conninfo)
    sources = {sender, f"{wanted['host']}:{wanted['port']}" if wanted else None}
    return Standby((int(identity[1]), replayed), suspect, frozenset(filter(None, sources)))


def progress(config: Config, primary: Node, node: Node) -> Progress | None:
    """As the primary sees it; None if it is no primary."""
    try:
        with connect.briefly(_dsn(config, primary), _DEADLINE_S) as link:
            row = link.execute(_PROGRESS, [node.name]).fetchone()
    except psycopg.Error:
        return None
    return Progress(*row) if row else None


def _dsn(config: Config, node: Node, **options: str) -> str:
    return make_conninfo(
        connect.dsn_of(config, (node,)), user=connect.SUPERUSER, dbname="postgres", **options
    )
