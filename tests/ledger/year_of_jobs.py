"""Fills a ledger with a long history, by copying one real cohort and one real finished job.

Jobs come 30 s apart, so a million are about a year's. They come in rounds of ten, each with a new cohort:

    0 to 4   kept, each with a table of its own
    5, 6     a job that was deleted, and a later one that reuses its table
    7        yet another repeat of its user's favourite table
    8        a repeat of job 0
    9        kept like the first five, but in a tenth of the rounds it failed or was cancelled

Of the 40 users the busiest has 29% of the rounds. A third of the cohorts were deleted, and one table in a
hundred has 200 tiles. For every four jobs there is the tombstone of another, whose row is gone.

Each user is in a group with the next, and shares a tenth of their jobs and cohorts with it. The audit log has
an entry for each upload, and for each job one of its use of a cohort and one of its being read.
"""

import hashlib
from collections.abc import Callable, Mapping
from typing import Any

import psycopg

from kinmul.ledger.records.garbage import SUM_UP_TOTALS

USERS = 40
BUSIEST = "user-0"
_ROUNDS_AT_ONCE = 5000

Connection = psycopg.Connection[Any]


def job_id(number: int) -> str:
    return f"j-{_scrambled(number)}"


def cohort_id(round_number: int) -> str:
    return f"c-{_scrambled(round_number)}"


def _scrambled(number: int) -> str:
    return hashlib.md5(str(number).encode()).hexdigest()[:20]


def _id(kind: str, number: str) -> str:
    """The same as `job_id` and `cohort_id`, in SQL."""
    return f"'{kind}-' || left(md5(({number})::text), 20)"


def _digest(*parts: str) -> str:
    return f"encode(sha256(concat({', '.join(parts)})::bytea), 'hex')"


# Round r is user r's at first, so that each user's favourite table is that of job 10 · user.
_ROUNDS = f"""(
    SELECT r, now() - (%(rounds)s - r) * interval '300 s' AS began, CASE WHEN r < {USERS} THEN r
        ELSE floor({USERS} * (mod(r * 0.6180339887, 1) ^ 3))::int END AS who
    FROM generate_series(%(first)s::int, %(last)s::int) AS r) AS rounds"""

_DELETED = "(mod(r, 3) = 2)"
_COHORT = {
    "id": _id("c", "r"),
    "user_name": "'user-' || who",
    "key": "md5(r::text)",
    "name": "'cohort-' || r",
    "state": f"CASE WHEN {_DELETED} THEN 'collected' ELSE 'ready' END",
    "shared": "mod(r, 60) = 0",
    "facts": f"(facts::jsonb || jsonb_build_object('id', {_id('c', 'r')}, 'digest', {_digest('r')}))::json",
    "touched_at": "began",
}

_JOBS = f"""{_ROUNDS}, generate_series(0, 9) AS k, LATERAL (SELECT 10 * r + k AS n,
    CASE k WHEN 6 THEN 10 * r + 5 WHEN 7 THEN 10 * who WHEN 8 THEN 10 * r ELSE 10 * r + k END AS source,
    k = 9 AND mod(r, 20) < 2 AS unfinished, began + k * interval '30 s' AS moment) AS job"""
_JOB = {
    "id": _id("j", "n"),
    "user_name": "'user-' || who",
    "key": "md5(n::text)",
    "request_hash": _digest("n", "'request'"),
    "resolved_hash": _digest("n", "'resolved'"),
    "content": _digest("source"),
    "a": _id("c", "r"),
    "b": _id("c", "mod(r, 5) * 60 * (r >= 300)::int"),  # one of five shared panels
    "a_name": "'cohort-' || r",
    "b_name": "'panel ' || mod(r, 5)",
    "table_id": _id("j", "source"),
    "table_bytes": "CASE WHEN source = n THEN 50e6 ELSE 0 END",
    "state": "CASE WHEN NOT unfinished THEN 'done' WHEN mod(r, 2) = 0 THEN 'failed' ELSE 'cancelled' END",
    "deleted_at": "CASE WHEN k = 5 THEN moment + interval '1 min' END",
    "released": "k = 5 OR unfinished",
    "collected": "unfinished",
    "accepted_at": "moment",
    "started_at": "moment",
    "ended_at": "moment + interval '5 s'",
}

_TILES = f"""
INSERT INTO segments (job_id, tile, good, digest, size_bytes, checked_at)
SELECT {_id("j", "n")}, tile, true, {_digest("n", "tile")}, 4e6, now() - mod(n, 3600) * interval '1 s'
FROM {_JOBS}, generate_series(0, CASE WHEN mod(n, 100) = 0 THEN 199 ELSE mod(n, 3) END) AS tile
WHERE source = n AND NOT unfinished
"""

# Each has been scanned as often as its age calls for.
_TOMBSTONES = f"""
INSERT INTO tombstones (prefix, scans, due_at)
SELECT prefix, ceil(log(2, extract(epoch FROM now() - began) / 5)), now() + random() * (now() - began) FROM (
    SELECT 'staging/' || {_id("c", "r")}, began FROM {_ROUNDS}
    UNION ALL SELECT 'cohorts/' || {_id("c", "r")}, began FROM {_ROUNDS} WHERE {_DELETED}
    UNION ALL SELECT 'tables/' || {_id("j", "n")}, began FROM {_JOBS} WHERE unfinished
    UNION ALL SELECT 'tables/' || {_id("j", "-n - 1")}, began FROM {_JOBS} WHERE mod(n, 4) = 0
) AS deleted (prefix, began)
"""

_NAMES = f"""
WITH used AS (INSERT INTO used_names SELECT 'user-' || who, 'cohort-' || r FROM {_ROUNDS}),
keys AS (INSERT INTO idempotency_keys SELECT md5(r::text) FROM {_ROUNDS} WHERE mod(r, 10) = 0)
INSERT INTO shared_names SELECT 'cohort-' || r, 'user-' || who FROM {_ROUNDS} WHERE mod(r, 60) = 0
"""

_GROUP = "'user-' || who || ':lab'"
_SHARES = f"""
INSERT INTO shares
SELECT {_id("j", "n")}, {_GROUP}, 'user-' || who, 'job', moment FROM {_JOBS} WHERE k = 1
UNION ALL
SELECT {_id("c", "r")}, {_GROUP}, 'user-' || who, 'cohort', began FROM {_ROUNDS}
WHERE mod(r, 10) = 1 AND NOT {_DELETED}
"""

_AUDIT = f"""
INSERT INTO audit (at, actor, action, subject, owner)
SELECT moment, 'user-' || who, action, subject, 'user-' || who FROM {_JOBS}, LATERAL (
    VALUES ('upload', {_id("c", "r")}), ('use', {_id("c", "r")}), ('read', {_id("j", "source")})
) AS entries (action, subject) WHERE action <> 'upload' OR k = 0 ORDER BY moment
"""


def fill(
    connection: Connection, jobs: int, cohort: str, job: str, progress: Callable[[int], None] = lambda _: None
) -> None:
    """Adds `jobs` jobs like the one with the ID `job`, and their cohorts like `cohort`."""
    connection.execute(
        f"INSERT INTO users SELECT 'user-' || n, false FROM generate_series(0, {USERS - 1}) AS n "
        "ON CONFLICT DO NOTHING"
    )
    connection.execute(
        f"INSERT INTO group_members SELECT {_GROUP}, 'user-' || mod(who + step, {USERS}) "
        f"FROM generate_series(0, {USERS - 1}) AS who, generate_series(0, 1) AS step"
    )
    statements = [
        _copies(connection, "cohorts", _COHORT, _ROUNDS),
        _copies(connection, "jobs", _JOB, _JOBS),
        *(_TILES, _TOMBSTONES, _NAMES, _SHARES, _AUDIT),
    ]
    rounds = jobs // 10
    for first in range(0, rounds, _ROUNDS_AT_ONCE):
        last = min(rounds, first + _ROUNDS_AT_ONCE) - 1
        values = {"rounds": rounds, "first": first, "last": last, "cohorts": cohort, "jobs": job}
        with connection.transaction():
            for statement in statements:
                connection.execute(statement, values, prepare=False)
        if not first:
            connection.execute("ANALYZE")  # or the checks of references scan tables that were once small
        progress(10 * (last + 1))
    connection.execute(SUM_UP_TOTALS)
    connection.execute("VACUUM ANALYZE")


def _copies(connection: Connection, table: str, changes: Mapping[str, str], source: str) -> str:
    listed = """SELECT column_name FROM information_schema.columns
        WHERE table_schema = current_schema() AND table_name = %s AND is_generated = 'NEVER'"""
    columns = [name for (name,) in connection.execute(listed, [table])]
    values = ", ".join(changes.get(name, f"model.{name}") for name in columns)
    return f"""INSERT INTO {table} ({", ".join(columns)}) SELECT {values}
        FROM {table} AS model, {source} WHERE model.id = %({table})s"""
