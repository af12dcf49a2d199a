"""The statements by which deleted rows leave a bundled PostgreSQL's files."""

import contextlib
from collections.abc import Iterator
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo

from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.ledger import connect
from kinmul.ledger.replicas import repacking

_WITH_USERS_DATA = "cohorts", "id_blocks", "jobs"
# ANALYZE keeps some short values of each column. No plan depends on those that hold what users wrote.
_DROP_STATISTICS = """DELETE FROM pg_statistic USING pg_attribute
    WHERE (attrelid, attnum) = (starelid, staattnum) AND (atttypid = 'bytea'::regtype
        OR attrelid::regclass::text IN ('cohorts', 'jobs')
            AND attname IN ('key', 'a_name', 'b_name', 'source'))"""
# Requests queue behind a statement that waits for a table, so it gives way to a long reader such as a backup.
# Autovacuum gives way to that statement after `deadlock_timeout`.
_OPTIONS = "-c lock_timeout=500ms -c deadlock_timeout=50ms"

# A row's long values lie in other blocks. If one of those is lost, the row would stop every backup.
_DROP_UNREADABLE_ROWS = """SET session_replication_role = replica;
DO $$ DECLARE name regclass; place tid; BEGIN
    FOR name IN SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r'
        AND reltoastrelid <> 0 AND pg_relation_size(reltoastrelid) > 0
    LOOP FOR place IN EXECUTE format('SELECT ctid FROM %s', name) LOOP BEGIN
        EXECUTE format('SELECT length(whole::text) FROM %s whole WHERE ctid = $1', name) USING place;
    EXCEPTION WHEN data_corrupted THEN EXECUTE format('DELETE FROM %s WHERE ctid = $1', name) USING place;
    END; END LOOP; END LOOP; END $$"""


def rewrite_sample_ids(config: Config, node: Node) -> None:
    """Copies the live rows into new files. A plain VACUUM would leave the dead ones' bytes in their pages."""
    with _connected(config, node) as connection:
        connection.execute(_DROP_STATISTICS)
        for table in _WITH_USERS_DATA:
            repacking.repack(connection, table)
        connection.execute("VACUUM FULL pg_statistic")  # it is small, and no snapshot sees its old rows now


def is_primary(config: Config, node: Node) -> bool:
    return not _run(config, node, "SELECT pg_is_in_recovery()")


def segments_ahead(config: Config, node: Node) -> int:
    """Counts the log's files that wait to be used. Version 0.3.0 left old rows in those after a crash."""
    current = "pg_walfile_name(pg_current_wal_lsn())"
    return int(_run(config, node, f"SELECT count(*) FROM pg_ls_waldir() WHERE name > {current}"))


def end_segment(config: Config, node: Node) -> None:
    """Of the log. It writes a message first, since an empty segment would not be ended."""
    _run(config, node, "SELECT pg_logical_emit_message(false, 'kinmul', ''), pg_switch_wal()")


def remove_old_segments(config: Config, node: Node) -> None:
    _run(config, node, "CHECKPOINT")


def reindex_after_loss(config: Config) -> bool:
    """Returns whether the disk may be damaged. If so, it rebuilds the indexes and drops unreadable rows.

    An entry that leads into a lost block would otherwise come to lead to whichever row is put there.
    """
    try:
        with psycopg.connect(connect.dsn(config), user=connect.SUPERUSER, autocommit=True) as connection:
            [(lost_until,)] = connection.execute("SELECT current_setting(%s, true)", [connect.LOST_UNTIL])
            if lost_until:
                for kind in "SYSTEM", "DATABASE":
                    connection.execute(f"REINDEX {kind} {connect.DATABASE}".encode())
                connection.execute(_DROP_UNREADABLE_ROWS)
            return bool(lost_until)
    except psycopg.Error as error:
        raise Unavailable(f"the ledger's indexes were not rebuilt: {error}") from None


def reload_settings(config: Config, node: Node) -> None:
    _run(config, node, "SELECT pg_reload_conf()")


def _run(config: Config, node: Node, statement: str) -> Any:
    with _connected(config, node) as connection:
        rows = connection.execute(statement.encode())
        return next(iter(rows))[0] if rows.description else None


@contextlib.contextmanager
def _connected(config: Config, node: Node) -> Iterator[repacking.Connection]:
    own = connect.dsn_of(config, (node,))
    dsn = make_conninfo(own, user=connect.SUPERUSER, target_session_attrs="any", options=_OPTIONS)
    try:
        with psycopg.connect(dsn, autocommit=True) as connection:
            yield connection
    except psycopg.Error as error:
        raise Unavailable(f"{node.name}: {error}") from None
