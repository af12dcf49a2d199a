"""Moves a table's live rows into new files while it is in use. `VACUUM FULL` would lock it all that time.

As in pg_repack, the rows go to a twin table, and the two then exchange their files in the catalogue. A
trigger repeats each change in the twin, in the same transaction. So every snapshot that is younger than the
copy sees the same rows in both. Nothing is exchanged until all rows have been compared and all older
snapshots have ended. See journal/erasing-without-a-long-lock.md.
"""

import time
from typing import Any

import psycopg

from kinmul.errors import Unavailable
from kinmul.ledger import connect
from kinmul.ledger.schema import DROP_TWINS, TWINS

Connection = psycopg.Connection[Any]

_TWIN = f"{TWINS}.twin"
_BLOCKS_AT_ONCE = 32  # their rows are locked against changes meanwhile
_PATIENCE_S = 10  # with a lock or an old snapshot. A backup has them for longer, and the caller tries again

# The twin has the same layout, with the gaps of dropped columns, but no constraint beside its key. An
# index's file does not say whether it is unique.
_DEFINITIONS = f"""
SELECT statement FROM (
    SELECT 1, 0, format('CREATE TABLE {_TWIN} () WITH (%%s); ALTER TABLE {_TWIN} OWNER TO %%s',
        array_to_string(reloptions || ARRAY['autovacuum_enabled=off', 'toast.autovacuum_enabled=off'], ','),
        relowner::regrole)
    FROM pg_class WHERE oid = %(table)s::regclass
    UNION ALL SELECT 2, attnum, format('ALTER TABLE {_TWIN} ADD %%I %%s; ALTER TABLE {_TWIN} %%s',
        attname, CASE WHEN attisdropped THEN 'int' ELSE format_type(atttypid, atttypmod) ||
            CASE WHEN attcollation = 0 THEN '' ELSE ' COLLATE ' || attcollation::regcollation END END,
        format(CASE WHEN attisdropped THEN 'DROP %%I' ELSE 'ALTER %%I SET STORAGE %%s' END, attname,
            CASE attstorage WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN'
                ELSE 'EXTENDED' END))
    FROM pg_attribute WHERE attrelid = %(table)s::regclass AND attnum > 0
    UNION ALL SELECT 3, 0, format('CREATE %%s INDEX of_%%s ON {_TWIN} %%s',
        CASE WHEN indisprimary THEN 'UNIQUE' END, indexrelid,
        substring(pg_get_indexdef(indexrelid) FROM ' USING .*'))
    FROM pg_index WHERE indrelid = %(table)s::regclass
) AS steps (step, place, statement) ORDER BY step, place
"""
_KEY = """SELECT quote_ident(attname) FROM pg_index JOIN pg_attribute ON attrelid = indrelid
    AND attnum = ANY (indkey) WHERE indrelid = %(table)s::regclass AND indisprimary"""
_COLUMNS = """SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
    WHERE attrelid = %(table)s::regclass AND attnum > 0 AND NOT attisdropped"""
# It reads the row again, since another trigger may have changed that once more. An update stays an update:
# a statement that waited for the exchange has an older snapshot, and follows a row to its successor.
_FOLLOW = f"""
CREATE FUNCTION {TWINS}.follow() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$ BEGIN
    DELETE FROM {_TWIN} WHERE ({{key}}) = ({{old}})
        AND NOT EXISTS (SELECT FROM {{table}} WHERE ({{key}}) = ({{old}}));
    INSERT INTO {_TWIN} SELECT * FROM {{table}} WHERE ({{key}}) IN (({{old}}), ({{new}}))
        ON CONFLICT ({{key}}) DO UPDATE SET ({{columns}}) = ROW(excluded.*);
    RETURN NULL;
END $$;
CREATE TRIGGER follow AFTER INSERT OR UPDATE OR DELETE ON {{table}}
    FOR EACH ROW EXECUTE FUNCTION {TWINS}.follow();
ALTER TABLE {{table}} ENABLE ALWAYS TRIGGER follow
"""
# It never waits for a request, and so is in no deadlock with one.
_COPY = f"""INSERT INTO {_TWIN} SELECT * FROM {{table}} WHERE {{rows}}
    FOR SHARE SKIP LOCKED ON CONFLICT DO NOTHING"""
_LACKING = f"""SELECT ctid::text FROM {{table}} own
    WHERE NOT EXISTS (SELECT FROM {_TWIN} WHERE ({{key}}) = ({{own}}))"""
_BLOCKS = "SELECT pg_relation_size(%(table)s) / current_setting('block_size')::int"
_DIFFER = f"""SELECT (SELECT count(*) FROM {{table}}) <> (SELECT count(*) FROM {_TWIN}) OR EXISTS (
    SELECT FROM {{table}} own LEFT JOIN {_TWIN} USING ({{key}}) WHERE (own *= twin) IS NOT TRUE)"""
_OLDER_SNAPSHOTS = """SELECT FROM pg_stat_activity WHERE backend_type = 'client backend'
    AND datname = current_database() AND pid <> pg_backend_pid() AND age(backend_xmin) >= age(%s::xid)"""
_OF_FILES = "relfilenode, reltoastrelid, relfrozenxid, relminmxid, relpages, reltuples, relallvisible"
# Long values name the table that holds them, so that one is handed over as it is. The cast to regclass fails
# for an index that was made meanwhile.
_EXCHANGE = f"""
LOCK {{table}}, {_TWIN};
WITH pairs (own, twin) AS (
    SELECT '{{table}}'::regclass, '{_TWIN}'::regclass UNION ALL
    SELECT indexrelid, ('{TWINS}.of_' || indexrelid)::regclass
    FROM pg_index WHERE indrelid = '{{table}}'::regclass
), both_ways (taker, giver) AS (TABLE pairs UNION ALL SELECT twin, own FROM pairs), exchanged AS (
    UPDATE pg_class SET ({_OF_FILES}) = (SELECT {_OF_FILES} FROM pg_class WHERE oid = giver)
    FROM both_ways WHERE oid = taker RETURNING oid, reltoastrelid)
UPDATE pg_depend SET refobjid = exchanged.oid FROM exchanged
WHERE classid = 'pg_class'::regclass AND objid = reltoastrelid AND deptype = 'i';
{DROP_TWINS}
"""


def repack(connection: Connection, table: str) -> None:
    """The table needs a primary key. The connection is a superuser's, and has a short `lock_timeout`."""
    key = [column for (column,) in connection.execute(_KEY, {"table": table})]
    names = {"table": table, "key": ", ".join(key)}
    [(names["columns"],)] = connection.execute(_COLUMNS, {"table": table})
    names |= {row: ", ".join(f"{row}.{column}" for column in key) for row in ("old", "new", "own")}
    definitions = [statement for (statement,) in connection.execute(_DEFINITIONS, {"table": table})]
    schema = f"{DROP_TWINS} CREATE SCHEMA {TWINS} AUTHORIZATION {connect.USER}"
    _insist(connection, ";".join([schema, *definitions, _FOLLOW.format(**names)]))
    try:
        _copy(connection, names)
        [(copied_by,)] = connection.execute("SELECT pg_current_xact_id()::xid")
        connection.execute(f"VACUUM {_TWIN}")
        if connection.execute(_DIFFER.format(**names).encode()).fetchone() != (False,):
            raise Unavailable(f"the copy of {table} has other rows than that table")
        deadline = time.monotonic() + _PATIENCE_S
        while connection.execute(_OLDER_SNAPSHOTS, [copied_by]).rowcount:
            _rest_until(deadline, "a transaction is older than the copy, and would miss its rows")
        _insist(connection, _EXCHANGE.format(**names))
    except (Unavailable, psycopg.Error):
        _insist(connection, f"LOCK {table}; {DROP_TWINS}")  # what a crash leaves, the next copy drops
        raise


def _copy(connection: Connection, names: dict[str, str]) -> None:
    """Rows that are added or moved meanwhile are the trigger's."""
    [(blocks,)] = connection.execute(_BLOCKS, names)
    for first in range(0, blocks, _BLOCKS_AT_ONCE):
        rows = f"ctid >= '({first},0)' AND ctid < '({first + _BLOCKS_AT_ONCE},0)'"
        connection.execute(_COPY.format(rows=rows, **names).encode())
    deadline = time.monotonic() + _PATIENCE_S
    while skipped := [place for (place,) in connection.execute(_LACKING.format(**names).encode())]:
        copied = connection.execute(_COPY.format(rows="ctid = ANY (%s::tid[])", **names).encode(), [skipped])
        if not copied.rowcount:
            _rest_until(deadline, "a transaction keeps a row locked")


def _insist(connection: Connection, statements: str) -> None:
    """Runs them as one transaction. Requests queue behind its wait for a lock, and go on between tries."""
    deadline = time.monotonic() + _PATIENCE_S
    while True:
        try:
            connection.execute(statements.encode())
            return
        except (psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected):
            _rest_until(deadline, "a transaction keeps the table locked", 1)


def _rest_until(deadline: float, why: str, rest_s: float = 0.1) -> None:
    if time.monotonic() > deadline:
        raise Unavailable(why)
    time.sleep(rest_s)
