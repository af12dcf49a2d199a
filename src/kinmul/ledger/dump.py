"""The ledger's rows as files, one a table, in PostgreSQL's COPY text. Any server version reads them."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg
from psycopg import sql

from kinmul.config import MIB, Config
from kinmul.errors import Refused
from kinmul.ledger.visit import visit

_DEADLINE_S = 1800

# In the order of their making, which is that of their references. The others describe the running cluster.
_TABLES = """
SELECT relname FROM pg_class WHERE relnamespace = current_schema()::regnamespace AND relkind = 'r'
    AND relname NOT IN ('members', 'head', 'migrations') ORDER BY oid
"""

_COHORTS = """
SELECT id, facts->>'digest' FROM cohorts c
WHERE state = 'ready' OR (state = 'deleted' AND EXISTS (SELECT FROM jobs WHERE active AND c.id IN (a, b)))
"""

_CHUNKS = """
SELECT job_id, digest FROM chunks WHERE good AND job_id IN (
    SELECT table_id FROM jobs WHERE NOT deleted AND state NOT IN ('failed', 'cancelled'))
"""

_OCCUPANTS = """
SELECT (SELECT count(*) FROM cohorts), (SELECT count(*) FROM jobs), (SELECT count(*) - 1 FROM users)
"""


@dataclass(frozen=True)
class Dump:
    migrations: list[str]
    files: list[Path]  # in the order in which to load them
    cohorts: list[tuple[str, str]]  # ID, and the digest of its index
    chunks: list[tuple[str, str]]  # job ID and digest, for every table that can be read or is under way


def write(config: Config, folder: Path) -> Dump:
    """All of it as of one moment. It holds up nobody."""
    with visit(config, _DEADLINE_S) as connection, connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY")
        files = [folder / f"{name}.rows" for (name,) in connection.execute(_TABLES)]
        for path in files:
            with path.open("wb") as file, connection.cursor().copy(_on("COPY {} TO STDOUT", path)) as rows:
                file.writelines(rows)
        migrations = [name for (name,) in connection.execute("SELECT name FROM migrations ORDER BY name")]
        cohorts, chunks = (connection.execute(query).fetchall() for query in (_COHORTS, _CHUNKS))
        return Dump(migrations, files, cohorts, chunks)


def require_fresh(config: Config) -> None:
    with visit(config) as connection:
        _require_fresh(connection)


def load(config: Config, files: Sequence[Path]) -> None:
    """Fills a fresh ledger, wholly or not at all."""
    with visit(config, _DEADLINE_S) as connection, connection.transaction():
        connection.execute("LOCK users IN EXCLUSIVE MODE")  # every cohort and job refers to a user
        _require_fresh(connection)
        for path in reversed(files):
            connection.execute(_on("DELETE FROM {}", path))
        for path in files:
            with path.open("rb") as file, connection.cursor().copy(_on("COPY {} FROM STDIN", path)) as rows:
                while block := file.read(MIB):
                    rows.write(block)
            connection.execute(_on("ANALYZE {}", path))


def _require_fresh(connection: psycopg.Connection[Any]) -> None:
    [(cohorts, jobs, users)] = connection.execute(_OCCUPANTS)
    if cohorts or jobs or users:
        raise Refused(
            "bad-input",
            f"this cluster already has {cohorts} cohorts, {jobs} jobs and {users} users; a backup is "
            "restored only into a fresh one",
        )


def _on(statement: str, file: Path) -> sql.Composed:
    return sql.SQL(statement).format(sql.Identifier(file.stem))
