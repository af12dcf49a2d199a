"""Versioned migrations: the files in migrations/, each applied once, in the order of their names.

A name that ends in `.fromN.sql` says that coordinators of protocol N and later can run on what it leaves,
also those that lack the file. Any other file keeps out all that lack it.
"""

import contextlib
import re
from collections.abc import Iterable, Mapping
from importlib.resources import files
from typing import Any

import msgspec
from psycopg import Connection, sql
from psycopg.errors import UndefinedTable, UniqueViolation

from kinmul.errors import KinmulError, Unavailable
from kinmul.ledger.database import Database
from kinmul.protocol.tasks import PROTOCOL

MIGRATION_S = 600  # a script may rewrite a long history
TWINS = "kinmul_twins"  # the schema in which `repacking` copies a table. A migration would outdate that copy
DROP_TWINS = f"DROP SCHEMA IF EXISTS {TWINS} CASCADE;"

_LOCK = "SELECT pg_advisory_xact_lock(hashtext('kinmul migrations'));"
_WHOLE_TABLES = "SET LOCAL enable_seqscan = on;"
_APPLIED = f"""{_LOCK}
    CREATE TABLE IF NOT EXISTS migrations (name text PRIMARY KEY, applied_at timestamptz DEFAULT now());
    SELECT name FROM migrations"""
LEDGER_NAME = """(SELECT to_char(applied_at AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24MISS.US"Z"')
    FROM migrations ORDER BY name LIMIT 1)"""
_IDENTITY = f"""SELECT {LEDGER_NAME} AS name,
        ARRAY(SELECT name FROM snapshots) AS snapshots,
        EXISTS (SELECT FROM snapshots WHERE NOT own) AS restored,
        EXISTS (SELECT FROM cohorts WHERE state = 'ready') OR EXISTS (SELECT FROM jobs) AS has_data
    FROM migrations LIMIT 1"""

_FROM_PROTOCOL = re.compile(r"\.from(\d+)\.sql$")
_TABLE_CHANGE = re.compile(
    r"^(?:CREATE TABLE (\w+)|DROP TABLE (\w+)|ALTER TABLE (\w+) RENAME TO (\w+))", re.MULTILINE
)


class SchemaTooNew(KinmulError):
    """The ledger was migrated by a later version of kinmul."""


class NoTables(Unavailable):
    def __init__(self) -> None:
        super().__init__("the ledger has no tables yet; start a coordinator")


class Identity(msgspec.Struct, frozen=True):
    name: str  # the microsecond at which the ledger was made. Its standbys share it, and a backup lacks it
    snapshots: list[str]  # that it wrote or descends from
    restored: bool
    has_data: bool


def scripts() -> dict[str, str]:
    found = (files("kinmul.ledger") / "migrations").iterdir()
    return dict(sorted((file.name, file.read_text()) for file in found if file.name.endswith(".sql")))


def tables(migrations: Iterable[str]) -> list[str]:
    """The tables that these scripts leave, in the order of their making, which is that of their references.

    The catalogue cannot say: `pg_dump` makes them anew in another order, and an operator may add others.
    """
    known, names = scripts(), list[str]()
    for migration in sorted(migrations):
        for made, dropped, old, new in _TABLE_CHANGE.findall(known[migration]):
            if made:
                names.append(made)
            elif dropped:
                names.remove(dropped)
            else:
                names[names.index(old)] = new
    return names


async def migrate(database: Database, sequels: Mapping[str, str]) -> None:
    """Safe when several coordinators start at once: a script and its record are one transaction.

    `sequels` depend on the configuration. Each is part of the transaction of the script that it is named for.
    """
    known = scripts()
    applied = {row["name"] for row in await database.run(_APPLIED)}
    if unknown := sorted(name for name in applied - set(known) if not _suits_this_version(name)):
        raise SchemaTooNew(f"the ledger has migrations that this version lacks, {unknown}; upgrade kinmul")
    for name, script in known.items():
        if name not in applied:
            with contextlib.suppress(UniqueViolation):  # another coordinator was first
                record = f"INSERT INTO migrations VALUES ({sql.quote(name)});"
                whole = f"{_LOCK} {_WHOLE_TABLES} {record} {DROP_TWINS}\n{script}{sequels.get(name, '')}"
                await database.run(whole, deadline_s=MIGRATION_S)


def require_current(connection: Connection[Any]) -> None:
    if scripts().keys() - {name for (name,) in connection.execute("SELECT name FROM migrations")}:
        raise Unavailable("the ledger is still an earlier version's; start a coordinator first")


def _suits_this_version(name: str) -> bool:
    return bool((said := _FROM_PROTOCOL.search(name)) and int(said[1]) <= PROTOCOL)


async def identity(database: Database) -> Identity:
    try:
        [found] = await database.read(Identity, _IDENTITY)
    except UndefinedTable:
        raise NoTables from None
    return found
