"""The ledger's rows as files, one a table, in PostgreSQL's COPY text. Any server version reads them."""

import contextlib
import os
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import psycopg
from blake3 import blake3
from psycopg import sql

from kinmul.config import MIB, Config
from kinmul.errors import Refused, Unavailable
from kinmul.ledger import marks, reconciling, schema
from kinmul.ledger.access import withdrawals
from kinmul.ledger.connect import barrier, current_connection, short_connection
from kinmul.ledger.database import as_json
from kinmul.ledger.records import garbage, members
from kinmul.protocol.members import Member

Connection = psycopg.Connection[Any]
Rows = Mapping[Path, str]  # the files of a snapshot, each with the digest that it had when it was dumped

_DEADLINE_S = 1800
_STORED_DEADLINE_S = 120
_SCRATCH = "kinmul_restore"  # a schema that exists only inside a restore's transaction

# These tables describe the running cluster, or are derived.
_LEFT_OUT = (
    "machines",
    "mark_gaps",
    "marks",
    "members",
    "migrations",
    "room_turn",
    "snapshots",
    "store_room",
    "totals",
    "turns",
    "witnesses",
)

_COLUMNS = """
SELECT attname FROM pg_attribute
WHERE attrelid = quote_ident(%s)::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
"""

# An erased user's genotypes enter no backup, even while a colleague's table pins them.
_KEPT = """state IN ('ready', 'inherited')
    OR (state = 'deleted' AND id IN (SELECT id FROM pinned_cohorts EXCEPT TABLE erased_cohorts))"""
# A view has no chunks of its own, so it counts as sharing them all.
# The chunks that a version shares are listed with the earlier versions, which are all among these.
_COHORTS = f"""
SELECT id, facts->>'digest', CASE WHEN facts->'view' IS NULL THEN shared_samples ELSE 1::bigint << 32 END
FROM cohorts
WHERE {_KEPT}
"""
# Also of a view that has been copied since, as the plans of its earlier jobs still name it.
_CHOICES = f"""SELECT id, split_part(choice, ' ', 1) FROM cohorts
WHERE ({_KEPT}) AND choice IS NOT NULL AND facts IS NOT NULL"""

# A tile that was given up for lost counts: the store may have it again, or an earlier backup the last copy.
_WANTED_TILES = """
SELECT DISTINCT coalesce(source, job_id || attempt), coalesce(pack, digest) FROM segments
WHERE size_bytes > 0 AND job_id IN (
    SELECT table_id FROM jobs WHERE NOT deleted AND state NOT IN ('failed', 'cancelled'))
"""
_IS_ARCHIVED = "(job_id, tile) NOT IN (SELECT job_id, tile FROM unarchived_segments)"
_STORED_TILES = f"{_WANTED_TILES} AND {_IS_ARCHIVED}"
# A restored cluster finds no holder of the unarchived tiles, and computes them again from the pinned cohorts.
# Without those, as after an erasure, a done table's tiles count, so that the backup finds them lost.
_TILES = f"""{_WANTED_TILES} AND ({_IS_ARCHIVED} OR job_id IN (
    SELECT id FROM jobs WHERE tiles_unarchived > 0 AND state = 'done' AND NOT
        ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)] <@ ARRAY(SELECT id FROM cohorts WHERE {_KEPT})))
"""

# Loading rows does not advance the sequence that numbers them.
_CONTINUE_AUDIT = "SELECT setval(pg_get_serial_sequence('audit', 'id'), max(id)) FROM audit"

# The time that a snapshot lay in its folder must not count, or the collector would undo the restore.
_RENEW_PERIODS = """
UPDATE jobs SET expires_at = greatest(expires_at, clock_timestamp() + make_interval(secs => keep_s))
WHERE expires_at IS NOT NULL AND NOT deleted;
UPDATE cohorts SET touched_at = clock_timestamp() WHERE state = 'staging';
UPDATE users SET repairs_until = NULL WHERE erased
"""

_SOUND_COHORTS = """
UPDATE cohorts SET damage = NULL WHERE damage IS NOT NULL AND id IN (SELECT unnest(%s::text[]))
"""
_DAMAGED_COHORTS = """
UPDATE cohorts SET damage = 'a part of it was missing from the backup'
WHERE state = 'ready' AND ARRAY(SELECT json_array_elements(facts -> 'earlier') ->> 0) || id && %s::text[]
"""
_GIVEN_UP = """
SELECT job_id, tile, coalesce(source, job_id || segments.attempt) || '/' || coalesce(pack, digest)
FROM segments JOIN jobs ON id = job_id
WHERE NOT good AND state = 'done' AND NOT repairing
    AND (job_id, tile) NOT IN (SELECT job_id, tile FROM unarchived_segments)
"""
_SOUND_TILES = """
UPDATE segments SET good = true
WHERE (job_id, tile) IN (SELECT * FROM unnest(%(jobs)s::text[], %(tiles)s::int[]))
"""
_SOUND_TABLES = """
UPDATE jobs SET error = NULL
WHERE id = ANY (%(jobs)s::text[]) AND NOT EXISTS (SELECT FROM segments WHERE job_id = id AND NOT good)
"""

# The list of workers is not restored, but a faulty machine is no sounder in the new cluster.
_QUARANTINED = "SELECT to_json(members) FROM members WHERE quarantined IS NOT NULL ORDER BY name"
_OF_A_MEMBER = ", ".join(Member.__struct_fields__)
_QUARANTINE_AGAIN = f"""
WITH former AS (SELECT * FROM json_populate_recordset(NULL::members, %(members)s::json))
UPDATE members SET quarantined = 'its machine had the quarantined worker ' || former.name FROM former
WHERE members.quarantined IS NULL AND members.machine = former.machine
    AND former.name NOT IN (SELECT name FROM members);
INSERT INTO members ({_OF_A_MEMBER})
SELECT {_OF_A_MEMBER} FROM json_populate_recordset(NULL::members, %(members)s::json)
ON CONFLICT (name) DO UPDATE SET quarantined = coalesce(members.quarantined, excluded.quarantined)
"""

_CONTENTS = """
SELECT (SELECT count(*) - 1 FROM users), (SELECT count(*) FROM cohorts), (SELECT count(*) FROM jobs)
"""


@dataclass(frozen=True)
class Dump:
    migrations: list[str]
    files: list[Path]  # in the order in which to load them
    digests: dict[str, str]  # by file name, of the rows as they came from the server
    cohorts: list[tuple[str, str, int]]  # ID, the digest of its index, and the samples that it shares
    choices: list[tuple[str, str]]  # a view's ID, and the digest of its choice
    tiles: list[tuple[str, str]]  # table's name and digest, for every one that can be read or is under way
    counts: tuple[int, int, int]  # users besides the administrator, cohorts and jobs
    history: list[str]  # the snapshots that this ledger wrote or descends from, oldest first
    quarantined: list[Member]

    @property
    def rows(self) -> Rows:
        return {path: self.digests[path.name] for path in self.files}


def begin_snapshot(config: Config, name: str) -> None:
    """Records that the snapshot of this name, if it is ever finished, was written from this ledger."""
    with short_connection(config) as connection:
        if _migrations(connection) != list(schema.scripts()):
            raise Refused(
                "bad-input",
                "the cluster runs another version of kinmul, or is still starting; back it up with the "
                "version that it runs",
            )
        connection.execute(
            "INSERT INTO snapshots (name, own) VALUES (%s, true) ON CONFLICT DO NOTHING", [name]
        )
        barrier(config, connection)


def own_snapshots(config: Config) -> list[str]:
    """The snapshots that were written from this very ledger, oldest first."""
    with current_connection(config) as connection:
        return _names(connection, "SELECT name FROM snapshots WHERE own ORDER BY position")


def write(config: Config, folder: Path) -> Dump:
    """All of it as of one moment. It holds up nobody."""
    with current_connection(config, _DEADLINE_S) as connection, connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY")
        files, digests = [folder / f"{table}.rows" for table in _tables()], {}
        for path in files:
            statement = _on("COPY {} TO STDOUT", path.stem)
            with path.open("wb") as file, connection.cursor().copy(statement) as rows:
                hashed = blake3()
                for row in rows:
                    hashed.update(row)
                    file.write(row)
            digests[path.name] = hashed.hexdigest()
        [counts] = connection.execute(_CONTENTS)
        return Dump(
            migrations=_migrations(connection),
            files=files,
            digests=digests,
            cohorts=connection.execute(_COHORTS).fetchall(),
            choices=connection.execute(_CHOICES).fetchall(),
            tiles=connection.execute(_TILES).fetchall(),
            counts=counts,
            history=_names(connection, "SELECT name FROM snapshots ORDER BY position"),
            quarantined=[msgspec.convert(row, Member) for (row,) in connection.execute(_QUARANTINED)],
        )


def stored(config: Config) -> tuple[list[tuple[str, str, int]], list[tuple[str, str]]]:
    """The cohorts and the tiles that were confirmed as stored and are still wanted, as `Dump` lists them."""
    with current_connection(config, _STORED_DEADLINE_S) as connection:
        return connection.execute(_COHORTS).fetchall(), connection.execute(_STORED_TILES).fetchall()


def deleted_among(config: Config, prefixes: Collection[str]) -> set[str]:
    with current_connection(config, _STORED_DEADLINE_S) as connection:
        found = connection.execute(
            "SELECT prefix FROM tombstones WHERE prefix = ANY (%s::text[])", [list(prefixes)]
        )
        return {prefix for (prefix,) in found}


def require_fresh(config: Config) -> None:
    """It changes nothing, so the ledger may be that of an earlier version, or have no tables yet."""
    with short_connection(config) as connection, contextlib.suppress(psycopg.errors.UndefinedTable):
        _require_fresh(connection)


def require_loadable(config: Config, files: Rows, migrations: Collection[str]) -> None:
    """Refuses whatever `load` would, by loading the rows and taking them back."""
    with short_connection(config, _DEADLINE_S) as connection, connection.transaction(force_rollback=True):
        _fill(connection, files, migrations)


def load(
    config: Config,
    files: Rows,
    migrations: Collection[str],
    history: Sequence[str],
    left_over: Collection[str] = (),
    later: withdrawals.Withdrawals | None = None,
    restored: Collection[str] = (),
    lost: Collection[str] = (),
    deleted: Collection[str] = (),
    *,
    keep_access: bool = False,
    quarantined: Sequence[Member] = (),
    restarted: Collection[str] = (),
) -> tuple[withdrawals.Withdrawn, withdrawals.Ended | None]:
    """Fills a fresh ledger, wholly or not at all, with rows that were dumped after `migrations`.

    `left_over` are prefixes that an unfinished restore of another snapshot may have written to.
    `restored` and `lost` are the keys that the new store has and lacks.
    `deleted` are prefixes that were deleted while the snapshot was being made, and `restarted` those of
    them whose jobs went on.
    Returns the access that it ended on the word of `later`, and all the rest unless that is to be kept.
    """
    with short_connection(config, _DEADLINE_S) as connection, connection.transaction():
        _fill(connection, files, migrations)
        connection.execute(garbage.SUM_UP_TOTALS)
        connection.execute(_CONTINUE_AUDIT)
        connection.execute(_QUARANTINE_AGAIN.encode(), {"members": as_json(quarantined)})
        connection.execute(members.known_machines(config).encode())
        connection.execute("DELETE FROM snapshots")
        inherit = "INSERT INTO snapshots (name, own) VALUES (%s, false)"
        connection.cursor().executemany(inherit, [[name] for name in history])
        for table in _tables():
            connection.execute(_on("ANALYZE {}", table))
        connection.execute(_RENEW_PERIODS)
        reconciling.discard(connection, reconciling.unknown(connection, left_over))
        reconciling.delete_again(connection, deleted, restarted)
        reconciling.void_earlier_requests(connection)
        _describe_the_new_store(connection, restored, lost)
        reconciling.await_shares(connection)
        withdrawn = withdrawals.apply(connection, later or withdrawals.Withdrawals())
        return withdrawn, None if keep_access else reconciling.end_all_access(connection)


def _describe_the_new_store(connection: Connection, restored: Collection[str], lost: Collection[str]) -> None:
    """What the former store had lost may have come from an earlier backup, and what it refused may fit."""
    connection.execute("UPDATE jobs SET no_room = NULL WHERE no_room IS NOT NULL")
    if any(key.startswith("tables/") for key in lost):
        connection.execute(marks.NOTE_LOSS)
    lacking = {key.split("/")[1] for key in lost}
    connection.execute(_SOUND_COHORTS, [list({key.split("/")[1] for key in restored} - lacking)])
    connection.execute(_DAMAGED_COHORTS, [list(lacking)])
    given_up = connection.execute(_GIVEN_UP).fetchall()
    found = [(job, tile) for job, tile, name in given_up if f"tables/{name}" in restored]
    values = {"jobs": [job for job, _ in found], "tiles": [tile for _, tile in found]}
    connection.execute(_SOUND_TILES, values)
    connection.execute(_SOUND_TABLES, values)


def _fill(connection: Connection, files: Rows, migrations: Collection[str]) -> None:
    connection.execute("LOCK users IN EXCLUSIVE MODE")  # every cohort and job refers to a user
    _require_fresh(connection)
    try:
        if set(migrations) == set(schema.scripts()):
            _copy_in(connection, files, migrations)
        else:
            _copy_in_and_upgrade(connection, files, migrations)
    except (psycopg.DataError, psycopg.errors.InsufficientPrivilege) as error:
        raise Refused(
            "bad-input",
            f"the database does not take the snapshot's rows: {error.diag.message_primary}. The ledger "
            "is unchanged. Restore into a database that has the encoding UTF8 and belongs to its user",
        ) from None


def _copy_in(connection: Connection, files: Rows, migrations: Collection[str]) -> None:
    """Earlier versions listed the files in the catalogue's order, with any tables of the operator's own."""
    paths, tables = {path.stem: path for path in files}, _tables(migrations)
    chosen = [paths[table] for table in tables if table in paths]
    encoding = sql.Literal(_encoding(connection, chosen))
    _empty(connection, tables)
    for path in chosen:
        statement = _on("COPY {} FROM STDIN", path.stem) + sql.SQL(" (ENCODING {})").format(encoding)
        sent = blake3()
        with path.open("rb") as file, connection.cursor().copy(statement) as rows:
            while block := file.read(MIB):
                rows.write(block)
                sent.update(block)
            if sent.hexdigest() != files[path]:
                raise Unavailable(
                    f"{path} changed while it was loaded, or since the restore began. The ledger is "
                    "unchanged; test this machine's memory and disk, and restore again"
                )


def _encoding(connection: Connection, files: Sequence[Path]) -> str:
    """Earlier versions wrote the rows in their database's encoding, and did not record which that was."""
    if all(map(_is_utf8, files)):
        return "UTF8"
    encoding = os.environ.get("PGCLIENTENCODING") or _names(connection, "SHOW server_encoding")[0]
    if encoding in ("UTF8", "SQL_ASCII"):
        raise Refused(
            "bad-input",
            "an earlier version wrote this snapshot from a database whose encoding is not UTF8. The ledger "
            "is unchanged. Restore again with its name in the environment, as in PGCLIENTENCODING=LATIN1",
        )
    return encoding


def _is_utf8(path: Path) -> bool:
    try:
        with path.open(encoding="utf-8") as file:
            while file.read(MIB):
                pass
    except UnicodeDecodeError:
        return False
    return True


def _copy_in_and_upgrade(connection: Connection, files: Rows, migrations: Collection[str]) -> None:
    """Rebuilds the older ledger in a schema of its own, migrates it there, and copies its rows over."""
    [(home,)] = connection.execute("SELECT current_schema()")
    connection.execute(_on("CREATE SCHEMA {0}; SET LOCAL search_path = {0}", _SCRATCH))
    scripts = schema.scripts()
    for name in sorted(migrations):
        connection.execute(scripts.pop(name).encode())
    _copy_in(connection, files, migrations)
    for script in scripts.values():
        connection.execute(script.encode())
    connection.execute(_on("SET LOCAL search_path = {}", home))
    _empty(connection, _tables())
    for table in _tables():
        columns = sql.SQL(", ").join(map(sql.Identifier, _names(connection, _COLUMNS, table)))
        copy = sql.SQL("INSERT INTO {0} ({1}) OVERRIDING SYSTEM VALUE SELECT {1} FROM {2}")
        connection.execute(copy.format(sql.Identifier(table), columns, sql.Identifier(_SCRATCH, table)))
    connection.execute(_on("DROP SCHEMA {} CASCADE", _SCRATCH))


def _tables(migrations: Collection[str] = ()) -> list[str]:
    """What a snapshot holds after these migrations, or after all, in the order in which to load it."""
    return [table for table in schema.tables(migrations or schema.scripts()) if table not in _LEFT_OUT]


def _empty(connection: Connection, tables: Sequence[str]) -> None:
    for table in reversed(tables):
        connection.execute(_on("DELETE FROM {}", table))


def _require_fresh(connection: Connection) -> None:
    [(users, cohorts, jobs)] = connection.execute(_CONTENTS)
    if cohorts or jobs or users:
        raise Refused(
            "bad-input",
            f"this cluster already has {cohorts} cohorts, {jobs} jobs and {users} users; a backup is "
            "restored only into a fresh one",
        )
    if connection.execute("SELECT FROM tombstones LIMIT 1").rowcount:
        raise Refused(
            "bad-input",
            "cohorts or jobs were deleted from this cluster, and it would delete them again as they are "
            "restored; a backup is restored only into a fresh one",
        )


def _migrations(connection: Connection) -> list[str]:
    return sorted(_names(connection, "SELECT name FROM migrations"))


def _names(connection: Connection, query: str, *values: str) -> list[str]:
    return [name for (name,) in connection.execute(query.encode(), values)]


def _on(statement: str, name: str) -> sql.Composed:
    return sql.SQL(statement).format(sql.Identifier(name))
