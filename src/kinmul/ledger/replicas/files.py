"""What one PostgreSQL says about its own files."""

import contextlib
from datetime import datetime
from typing import NamedTuple

import psycopg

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
_STATE = "SELECT coalesce(sum(checksum_failures), 0), pg_postmaster_start_time() FROM pg_stat_database"
# PostgreSQL does not keep a table that it scans if that would take over a quarter of its memory.
_SMALL_TABLES = """SELECT oid::regclass::text FROM pg_class
    WHERE relkind = 'r' AND relpersistence = 'p' AND relowner = current_user::regrole
        AND relpages < (SELECT setting::int / 4 FROM pg_settings WHERE name = 'shared_buffers')"""


class Files(NamedTuple):
    tables: list[list[str]]  # for each its name, its file and those of its indexes
    checksum_failures: int
    started_at: datetime


def ask(config: Config, node: Node) -> Files | None:
    """None if it does not answer."""
    try:
        with connect.with_deadline(connect.dsn_of_node(config, node), 3) as connection:
            [(failures, started_at)] = connection.execute(_STATE)
            [(tables,)] = connection.execute(TABLES)
    except psycopg.Error:
        return None
    return Files([files for files in tables if all(files)], int(failures), started_at)  # unless just dropped


def hold_in_memory(config: Config, node: Node) -> None:
    """Has PostgreSQL read its small tables now, so that it meets no block that the disk loses later."""
    with (
        contextlib.suppress(psycopg.Error),
        connect.with_deadline(connect.dsn_of_node(config, node), 10) as connection,
    ):
        connection.execute("SET enable_indexonlyscan = off; SET max_parallel_workers_per_gather = 0")
        for (table,) in connection.execute(_SMALL_TABLES).fetchall():
            with contextlib.suppress(psycopg.errors.LockNotAvailable):
                connection.execute(f"LOCK {table} IN ACCESS SHARE MODE NOWAIT; SELECT count(*) FROM {table}")
