"""Bringing a ledger from an earlier time, on an old disk or in a backup, into line with its store."""

from collections.abc import Collection
from typing import Any

import psycopg

from kinmul.ledger import idempotency
from kinmul.ledger.access import withdrawals
from kinmul.ledger.access.audit import LOG
from kinmul.ledger.records.claims import starting_again
from kinmul.ledger.records.cohorts import not_withdrawn

Connection = psycopg.Connection[Any]

_PREFIXES = """
SELECT 'cohorts/' || id FROM cohorts WHERE state <> 'collected'
UNION ALL SELECT 'tables/' || id || attempt FROM jobs WHERE NOT collected
"""

# With the versions and the views that read its chunks.
_DELETE_COHORTS = f"""
WITH gone AS (
    SELECT id FROM cohorts
    WHERE ARRAY(SELECT json_array_elements(facts -> 'earlier') ->> 0) || id && %(cohorts)s::text[]
), deleted AS (
    UPDATE cohorts SET state = 'deleted', key = NULL
    WHERE state IN ('staging', 'ready')
        AND (id IN (TABLE gone) OR facts -> 'view' IS NOT NULL AND coalesce(view_of, parent) IN (TABLE gone))
    RETURNING id, user_name
) {LOG} SELECT NULL, 'delete', id, user_name, 'it had been deleted from the store' FROM deleted
"""
# An unfinished job must not write under a prefix that a DELETE may still reach.
_RESTART_JOBS = starting_again("""
    SELECT id, attempt FROM jobs
    WHERE state IN ('queued', 'running') AND 'tables/' || id || attempt = ANY (%(restarted)s::text[])
    FOR NO KEY UPDATE""")
_CANCEL_JOBS = """
UPDATE jobs SET state = 'cancelled', ended_at = clock_timestamp(), lease_until = NULL
WHERE state IN ('queued', 'running') AND id || attempt IN (SELECT unnest(%(tables)s::text[]))
"""
_DELETE_JOBS = f"""
WITH deleted AS (
    UPDATE jobs SET deleted_at = now() WHERE state = 'done' AND NOT deleted
        AND table_id IN (SELECT id FROM jobs WHERE id || attempt IN (SELECT unnest(%(tables)s::text[])))
    RETURNING id, user_name
) {LOG} SELECT NULL, 'delete', id, user_name, 'it had been deleted from the store' FROM deleted
"""

# A known prefix may be written to again, as by a queued job, and gets its tombstone when its owner goes.
_UNKNOWN = """
SELECT prefix FROM unnest(%(prefixes)s::text[]) AS prefix
WHERE NOT EXISTS (SELECT FROM cohorts WHERE id = split_part(prefix, '/', 2))
    AND NOT EXISTS (SELECT FROM jobs
        WHERE id = split_part(split_part(prefix, '/', 2), '_', 1) AND prefix = 'tables/' || id || attempt)
    AND NOT EXISTS (SELECT FROM loans WHERE source = split_part(prefix, '/', 2))
ORDER BY prefix
"""
_DISCARD = """
INSERT INTO tombstones (prefix, due_at)
SELECT unnest(%(prefixes)s::text[]), now() + make_interval(secs => %(after_s)s) ON CONFLICT DO NOTHING
"""

# A lost row whose chunks a later version or a view reads comes back as a deleted one, which is kept for them.
# Only a view knows the digest of what it reads, so a backup names a lost earlier version as missing.
_KEEP_SHARED_CHUNKS = """
WITH readers AS (SELECT user_name, lineage, coalesce(facts -> 'view' -> 'parent', facts) AS facts FROM cohorts
    WHERE state IN ('ready', 'deleted', 'inherited') AND facts IS NOT NULL
), needed AS (SELECT * FROM readers UNION ALL
    SELECT user_name, facts -> 'earlier' -> 0 ->> 0, json_build_object('id', version -> 0, 'samples',
        version -> 1, 'markers', facts -> 'markers', 'digest', repeat('0', 64), 'max_square_norm', 0)
    FROM readers, json_array_elements(facts -> 'earlier') AS version)
INSERT INTO cohorts (id, user_name, state, samples, markers, size_bytes, chunk_bytes, facts, lineage)
SELECT facts ->> 'id', user_name, 'deleted', (facts ->> 'samples')::int, (facts ->> 'markers')::int, 0, 0,
    facts, max(lineage) OVER (PARTITION BY facts ->> 'id')
FROM needed WHERE NOT EXISTS (SELECT FROM cohorts WHERE id = needed.facts ->> 'id')
ORDER BY facts ->> 'digest' DESC ON CONFLICT DO NOTHING
"""
_KEEP_OWNERS = """INSERT INTO users (name, admin) SELECT user_name, false
FROM (SELECT user_name FROM cohorts UNION SELECT user_name FROM jobs) AS owners ON CONFLICT DO NOTHING"""
# A lost user or cohort gets a row again, as if revoked or deleted, so that the results stay. Whatever else
# refers to a lost row goes, the jobs last, since other rows refer to those.
_MEND_REFERENCES = f"""{_KEEP_OWNERS};
INSERT INTO cohorts (id, user_name, state, samples, markers, size_bytes)
SELECT input, user_name, 'collected', 0, 0, 0 FROM jobs, unnest(ARRAY[a, b]) AS input
WHERE input IS NOT NULL AND NOT EXISTS (SELECT FROM cohorts WHERE id = input) ON CONFLICT DO NOTHING;
DO $$ DECLARE key record; BEGIN
    FOR key IN SELECT conrelid::regclass AS child, own.attname AS own, confrelid::regclass AS parent,
            theirs.attname AS theirs
        FROM pg_constraint JOIN pg_attribute own ON (own.attrelid, own.attnum) = (conrelid, conkey[1])
            JOIN pg_attribute theirs ON (theirs.attrelid, theirs.attnum) = (confrelid, confkey[1])
        WHERE contype = 'f' AND connamespace = current_schema()::regnamespace
        ORDER BY conrelid = 'jobs'::regclass
    LOOP EXECUTE format(
        'DELETE FROM %s c WHERE %I IS NOT NULL AND NOT EXISTS (SELECT FROM %s p WHERE p.%I = c.%I)',
        key.child, key.own, key.parent, key.theirs, key.own);
    END LOOP; END $$
"""
_PARTLY_ARCHIVED = """
SELECT id || jobs.attempt, json_agg(json_build_array(digest, size_bytes) ORDER BY tile),
    array_remove(array_agg(DISTINCT pack), NULL)
FROM jobs JOIN segments ON job_id = id
WHERE tiles_unarchived > 0 AND state = 'done' AND NOT collected AND size_bytes > 0 GROUP BY id
"""

_AWAIT_SHARES = f"""
UPDATE cohorts derived SET awaits_share_until = now() + interval '14 days'
WHERE borrowed_from IS NOT NULL AND state = 'ready'
    AND (awaits_share_until IS NOT NULL OR {not_withdrawn("derived", "derived.user_name")})
"""

# Three counters put a user's requests in order. The ledger has forgotten how far they had got, so they jump
# to the time, which grows faster than any of them. A revision has only 31 bits, and so counts seconds.
_MICROSECONDS = "(extract(epoch FROM now()) * 1e6)::bigint"
_VOID_REQUESTS = f"""
{idempotency.void_all(_MICROSECONDS)}
UPDATE users SET namings = greatest(namings + 1, {_MICROSECONDS});
UPDATE cohorts SET revision = greatest(revision + 1, extract(epoch FROM now() - '2020-01-01 UTC')::int)
WHERE state = 'ready'
"""


def void_earlier_requests(connection: Connection) -> None:
    """A change that is still on its way must not undo one that is made from now on."""
    connection.execute(_VOID_REQUESTS.encode())


def await_shares(connection: Connection) -> None:
    """If this transaction ends a share, what was derived through it is at first only hidden."""
    connection.execute(_AWAIT_SHARES.encode())


def end_all_access(connection: Connection) -> withdrawals.Ended:
    """As a precaution, so it erases nothing."""
    await_shares(connection)
    return withdrawals.end_all_access(connection)


def prefixes(connection: Connection) -> list[str]:
    """All under which the ledger keeps data, or may yet."""
    return [prefix for (prefix,) in connection.execute(_PREFIXES)]


def delete_again(connection: Connection, deleted: Collection[str], restarted: Collection[str]) -> None:
    """Deletes the cohorts and jobs that need these prefixes, which a later ledger has deleted.

    `restarted` are those of them whose jobs had only given their room back. They start again.
    """
    connection.execute(_RESTART_JOBS.encode(), {"restarted": list(restarted)})
    values = {
        kind: [each.partition("/")[2] for each in deleted if each.startswith(f"{kind}/")]
        for kind in ("cohorts", "tables")
    }
    for statement in _DELETE_COHORTS, _CANCEL_JOBS, _DELETE_JOBS:
        connection.execute(statement.encode(), values)


def unknown(connection: Connection, held: Collection[str]) -> list[str]:
    """Those of these prefixes that belong to none of the ledger's cohorts and jobs."""
    return [prefix for (prefix,) in connection.execute(_UNKNOWN, {"prefixes": list(held)})]


def keep_shared_chunks(connection: Connection) -> None:
    """Call this before the store is compared with a ledger that has lost a block."""
    connection.execute(_KEEP_OWNERS.encode())
    connection.execute(_KEEP_SHARED_CHUNKS.encode())


def mend_references(connection: Connection) -> None:
    """Deals with rows that refer to those of a lost block. A backup with them could not be restored."""
    connection.execute(_MEND_REFERENCES.encode())


def partly_archived(connection: Connection) -> list[tuple[str, list[tuple[str, int]], list[str]]]:
    """Returns each done table that is not wholly archived, its segments' digests and sizes, and its packs."""
    return connection.execute(_PARTLY_ARCHIVED).fetchall()


def discard(connection: Connection, unwanted: Collection[str], after_s: float = 0) -> None:
    connection.execute(_DISCARD, {"prefixes": list(unwanted), "after_s": after_s})
