"""What one PostgreSQL says about its own files."""

import contextlib
import time
from datetime import datetime
from typing import NamedTuple

import psycopg
from psycopg.conninfo import make_conninfo

from kinmul.config import Config, Node
from kinmul.ledger import connect

# An index of all rows comes first.
TABLES = """SELECT jsonb_agg(files ORDER BY files) FROM (
    SELECT ARRAY[relname::text, pg_relation_filepath(indrelid)] || array_agg(
        pg_relation_filepath(indexrelid) ORDER BY NOT indisprimary, indpred IS NOT NULL, indexrelid) AS files
    FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
    WHERE indisvalid AND relkind IN ('r', 't') AND relpersistence = 'p'
        AND pg_index_column_has_property(indexrelid, 1, 'orderable')
    GROUP BY indrelid, relname) AS tables"""
_STATE = "SELECT max(checksum_last_failure), pg_postmaster_start_time() FROM pg_stat_database"
# The smallest tables fit, until they together fill half of PostgreSQL's memory. The rest is for the indexes.
_BY_FIT = """SELECT name FROM (
    SELECT oid::regclass::text AS name, sum(relpages) OVER (ORDER BY relpages, oid) AS blocks
    FROM pg_class WHERE relkind IN ('r', 't') AND relpersistence = 'p') AS tables
    WHERE (blocks <= (SELECT setting::int / 2 FROM pg_settings WHERE name = 'shared_buffers')) = %s"""
_SCANNING = """SET enable_indexonlyscan = off; SET jit = off;
    SET max_parallel_workers_per_gather = 0; SET lock_timeout = 1"""
_LAGS = "SELECT 1 WHERE pg_is_in_recovery() AND pg_last_wal_replay_lsn() < %s::pg_lsn"
_FLUSH_S, _REPLAY_S, _READING_S, _READING_ALL_S = 30, 5, 60, 600


class Files(NamedTuple):
    tables: list[list[str]]  # for each its name, its file and those of its indexes
    checksum_failed_at: datetime | None
    started_at: datetime


def ask(config: Config, node: Node) -> Files | None:
    """None if it does not answer."""
    try:
        with connect.with_deadline(connect.dsn_of_node(config, node), 3) as connection:
            [(failed_at, started_at)] = connection.execute(_STATE)
            [(tables,)] = connection.execute(TABLES)
    except psycopg.Error:
        return None
    return Files([files for files in tables if all(files)], failed_at, started_at)  # unless just dropped


def flush(config: Config, node: Node) -> None:
    """Has the node's PostgreSQL, if it runs, write out what it holds in memory.

    A standby writes only when it has replayed a new checkpoint, so the primary makes one first.
    """
    own, primary = (
        make_conninfo(dsn, user=connect.SUPERUSER)
        for dsn in (connect.dsn_of_node(config, node), connect.dsn(config))
    )
    with contextlib.suppress(psycopg.Error), connect.with_deadline(own, 2 * _FLUSH_S) as here:
        with contextlib.suppress(psycopg.Error), connect.with_deadline(primary, _FLUSH_S) as there:
            there.execute("CHECKPOINT")
            [end] = there.execute("SELECT pg_current_wal_lsn()")
            deadline = time.monotonic() + _REPLAY_S
            while here.execute(_LAGS, end).fetchone() and time.monotonic() < deadline:
                time.sleep(0.05)
        here.execute("CHECKPOINT")


def hold_in_memory(config: Config, node: Node) -> None:
    """Has PostgreSQL read its tables now, so that it meets no block that the disk loses later."""
    _read_tables(config, node, fitting=True)


def read_large_tables(config: Config, node: Node) -> bool:
    """Has it read the others, so that it stops if a block of theirs turns blank. False if it missed any."""
    return _read_tables(config, node, fitting=False)


def _read_tables(config: Config, node: Node, *, fitting: bool) -> bool:
    dsn, unread = make_conninfo(connect.dsn_of_node(config, node), user=connect.SUPERUSER), 0
    try:
        with connect.with_deadline(dsn, _READING_S if fitting else _READING_ALL_S) as connection:
            connection.execute(_SCANNING)
            # A scan by position leaves its blocks in memory. An ordinary one does so only for a small table.
            connection.execute(f"SET enable_seqscan = {not fitting}; SET enable_tidscan = {fitting}")
            for (table,) in connection.execute(_BY_FIT, [fitting]).fetchall():
                try:
                    connection.execute(f"SELECT count(*) FROM {table} WHERE ctid >= '(0,0)'")
                except (psycopg.errors.LockNotAvailable, psycopg.errors.UndefinedTable):
                    unread += 1
    except psycopg.Error:
        return False
    return not unread
