"""Deciding what in the store is garbage, in passes of a bounded size.

Only a prefix with a tombstone is ever deleted. One that the ledger has never heard of is left alone: the
ledger may have been restored from a backup that is older than the store.

A frozen worker can write to a prefix long after it was emptied. So each prefix is scanned again and again, at
intervals that double: 23 times in its first year. A late write then lasts about as long as it was late.
The coordinators' orphan scan sets a limit to that, however late it was.
"""

from collections.abc import Collection

from psycopg.sql import quote

from kinmul.config import PolicySettings
from kinmul.ledger.access.audit import LOG
from kinmul.ledger.database import Database
from kinmul.ledger.records import usage
from kinmul.ledger.records.cohorts import not_withdrawn
from kinmul.ledger.records.erasure import ERASE_SOME, FAIL_JOBS_ON_ERASED
from kinmul.ledger.records.ownership import fail
from kinmul.ledger.records.room import HAS_LOST_ITS_ROOM

# A deleted job's row stays this long, so that a late copy of its submission does not make it anew.
KEY_MEMORY_S = 86400
ROWS_PER_PASS = 500
TILES_PER_PASS = 50_000  # and one table more, so that a larger one is collected too
FIRST_RESCAN_S = 5
SCAN_LEASE_S = 30  # after which a scan that was not reported as done is handed out again

# Each step skips what is locked, and so neither waits for a request nor makes one wait for long.
# Each takes its rows in the order of an index, or PostgreSQL would first gather the whole backlog.
_BATCH = f"LIMIT {ROWS_PER_PASS} FOR NO KEY UPDATE SKIP LOCKED"

_EXPIRE_JOBS = f"""
WITH expired AS (
    UPDATE jobs SET deleted_at = now() WHERE id = ANY (ARRAY(
        SELECT id FROM jobs WHERE expires_at < now() AND NOT deleted ORDER BY expires_at {_BATCH}))
    RETURNING id, user_name
) {LOG} SELECT NULL, 'delete', id, user_name, 'expired' FROM expired
"""

# It locks both the job and the one that computed its table, and judges both.
_RELEASE_JOBS = f"""
WITH locked AS (
    SELECT j.id, j.table_id, j.grid_rows::bigint * j.grid_columns AS tiles
    FROM jobs j, LATERAL (SELECT FROM jobs WHERE id = j.table_id FOR NO KEY UPDATE SKIP LOCKED) AS source
    WHERE NOT j.released AND (j.deleted OR j.state IN ('failed', 'cancelled'))
    ORDER BY j.user_name LIMIT {ROWS_PER_PASS} FOR NO KEY UPDATE OF j SKIP LOCKED
), ended AS (
    SELECT * FROM (SELECT *, sum(tiles) OVER (ROWS UNBOUNDED PRECEDING) AS upto FROM locked) AS sized
    WHERE upto - tiles < {TILES_PER_PASS}
), judged AS (
    SELECT id, bool_or(has_ended) AS has_ended,
        NOT EXISTS (SELECT FROM jobs WHERE table_id = seen.id AND state = 'done' AND NOT deleted) AS unread
    FROM (SELECT id, true FROM ended UNION SELECT table_id, false FROM ended) AS seen (id, has_ended)
    GROUP BY id
), changed AS (
    UPDATE jobs SET released = released OR has_ended, collected = unread,
        tiles_unarchived = CASE WHEN unread THEN 0 ELSE tiles_unarchived END,
        repairing = repairing AND NOT unread
    FROM judged WHERE jobs.id = judged.id AND (has_ended OR unread)
    RETURNING jobs.id, attempt, a, b, deleted, collected AND jobs.id = table_id AS table_is_garbage
), unlabelled AS (
    UPDATE cohorts SET sample_labels = NULL WHERE id = ANY (ARRAY(
        SELECT id FROM cohorts WHERE id = ANY (ARRAY(SELECT unnest(ARRAY[a, b]) FROM changed))
            AND CASE WHEN state IN ('deleted', 'inherited', 'collected') AND sample_labels IS NOT NULL
                THEN NOT labels_are_needed(id) END
        FOR NO KEY UPDATE SKIP LOCKED))
), untold AS (
    DELETE FROM timeline_parts WHERE job_id = ANY (ARRAY(SELECT id FROM changed WHERE deleted))
), forgotten AS (
    DELETE FROM segments WHERE job_id = ANY (ARRAY(SELECT id FROM changed WHERE table_is_garbage))
), not_archived AS (
    DELETE FROM unarchived_segments WHERE job_id = ANY (ARRAY(SELECT id FROM changed WHERE table_is_garbage))
)
INSERT INTO tombstones SELECT 'tables/' || id || attempt FROM changed WHERE table_is_garbage
ON CONFLICT DO NOTHING
"""

# The statement still sees the jobs that it deletes, so it leaves them out when it asks who needs a cohort.
_FORGET_JOBS = f"""
WITH forgotten AS (
    DELETE FROM jobs WHERE id = ANY (ARRAY(
        SELECT id FROM jobs j WHERE deleted AND collected AND deleted_at < now() - interval '{KEY_MEMORY_S} s'
            AND NOT EXISTS (SELECT FROM jobs WHERE table_id = j.id AND id <> j.id OFFSET 0)
        ORDER BY deleted_at {_BATCH}))
    RETURNING id, a, b, user_name, ended_at, progress
), remembered AS ({usage.REMEMBER})
DELETE FROM cohorts c
WHERE id = ANY (ARRAY(SELECT unnest(ARRAY[a, b]) FROM forgotten)) AND state = 'collected'
    AND NOT EXISTS (SELECT FROM jobs WHERE a = c.id AND id NOT IN (SELECT id FROM forgotten) OFFSET 0)
    AND NOT EXISTS (SELECT FROM jobs WHERE b = c.id AND id NOT IN (SELECT id FROM forgotten) OFFSET 0)
"""

_ABANDON_UPLOADS = f"""
UPDATE cohorts SET state = 'deleted', key = NULL WHERE id = ANY (ARRAY(
    SELECT id FROM cohorts
    WHERE state = 'staging' AND touched_at < now() - make_interval(secs => %(abandon_s)s)
    ORDER BY touched_at {_BATCH}))
"""

# What was derived from another user's cohort goes when that is deleted, or no longer shared with this user.
# If the share was ended only as a precaution, it waits for that to be given again.
_RETURN_BORROWED = f"""
UPDATE cohorts SET awaits_share_until = NULL WHERE id = ANY (ARRAY(
    SELECT id FROM cohorts derived
    WHERE borrowed_from IS NOT NULL AND state IN ('staging', 'ready')
        AND CASE WHEN awaits_share_until IS NOT NULL THEN {not_withdrawn("derived", "derived.user_name")} END
    {_BATCH}));
WITH deleted AS (
    UPDATE cohorts SET state = 'deleted', key = NULL WHERE id = ANY (ARRAY(
        SELECT id FROM cohorts derived
        WHERE borrowed_from IS NOT NULL AND state IN ('staging', 'ready')
            AND NOT {not_withdrawn("derived", "derived.user_name")}
            AND (awaits_share_until > now() AND (
                SELECT state = 'ready' OR has_heir(id, lineage) FROM cohorts WHERE id = derived.borrowed_from)
            ) IS NOT TRUE
        {_BATCH}))
    RETURNING id, user_name
) {LOG} SELECT NULL, 'delete', id, user_name, 'its original is no longer shared' FROM deleted
"""

_IS_REFERRED_TO = """(EXISTS (SELECT FROM jobs WHERE a = c.id OFFSET 0)
    OR EXISTS (SELECT FROM jobs WHERE b = c.id OFFSET 0))"""

# A temporary cohort goes with its last job. One that never got a job lasts as long as an unfinished upload.
_DROP_TEMPORARY = f"""
WITH deleted AS (
    UPDATE cohorts SET state = 'deleted', key = NULL WHERE id = ANY (ARRAY(
        SELECT id FROM cohorts c
        WHERE is_temporary AND state = 'ready' AND name IS NULL AND NOT lost_name
            AND NOT has_a_job(id) AND (
                touched_at < now() - make_interval(secs => %(abandon_s)s) OR {_IS_REFERRED_TO})
        ORDER BY touched_at {_BATCH}))
    RETURNING id, user_name
) {LOG} SELECT NULL, 'delete', id, user_name, 'no job needs it' FROM deleted
"""

# A cohort's row stays while a job refers to it, because the job's table needs its sample IDs.
_COLLECT_COHORTS = f"""
WITH unused AS (
    SELECT id, {_IS_REFERRED_TO} AS referred_to
    FROM cohorts c
    WHERE state = 'deleted' AND NOT EXISTS (SELECT FROM pinned_cohorts WHERE id = c.id OFFSET 0)
    ORDER BY touched_at {_BATCH}
), kept AS (
    UPDATE cohorts SET state = 'collected', marker_labels = NULL
    WHERE id = ANY (ARRAY(SELECT id FROM unused WHERE referred_to))
), forgotten AS (
    DELETE FROM cohorts WHERE id = ANY (ARRAY(SELECT id FROM unused WHERE NOT referred_to))
)
INSERT INTO tombstones SELECT parent || id FROM unused, unnest(ARRAY['cohorts/', 'staging/']) AS parent
ON CONFLICT (prefix) DO UPDATE SET scans = 0, due_at = now()
"""

# What later versions need may stay for years, and many statements look at every cohort that is 'deleted'.
_SET_ASIDE_INHERITED = f"""
WITH batch AS (SELECT id, lineage FROM cohorts WHERE state = 'deleted' ORDER BY touched_at {_BATCH})
UPDATE cohorts SET state = 'inherited' WHERE id = ANY (ARRAY(
    SELECT id FROM batch
    INTERSECT SELECT versions_with_heirs(lineage) FROM (SELECT DISTINCT lineage FROM batch) AS lineages))
"""

_ROOM_TAKEN = (
    "cohorts that others have stored since this job was accepted leave too little room for its table; ask "
    "only for the values above a minimum, or ask the operator for more space"
)
_FAIL_JOBS_WITHOUT_ROOM = f"""{fail(quote(_ROOM_TAKEN))}
WHERE id = ANY (ARRAY(
    SELECT id FROM jobs WHERE active AND (state = 'queued' OR waits_for_bytes IS NOT NULL)
        AND {HAS_LOST_ITS_ROOM} {_BATCH}))
"""

# It waits until that would at least halve the rows.
SUM_UP_TOTALS = """
WITH taken AS (
    DELETE FROM totals WHERE (SELECT count(*) > 2 * count(DISTINCT (user_name, state)) FROM totals)
    RETURNING *
)
INSERT INTO totals
SELECT user_name, state, sum(jobs), sum(bytes), sum(work) FROM taken GROUP BY user_name, state
"""

# Collectors take turns. Two at once could each forget one of a cohort's last jobs, and both leave its row.
_COLLECT = ";".join(
    [
        "SELECT pg_advisory_xact_lock(hashtext('kinmul collection'))",
        ERASE_SOME,
        _EXPIRE_JOBS,
        _RELEASE_JOBS,
        _FORGET_JOBS,
        _ABANDON_UPLOADS,
        _RETURN_BORROWED,
        _DROP_TEMPORARY,
        FAIL_JOBS_ON_ERASED,
        _FAIL_JOBS_WITHOUT_ROOM,
        _COLLECT_COHORTS,
        _SET_ASIDE_INHERITED,
        SUM_UP_TOTALS,
    ]
)

# New tombstones come first, so that a deletion never waits behind a backlog of repeated scans.
_DUE = "due_at <= now() ORDER BY due_at LIMIT %(limit)s FOR NO KEY UPDATE SKIP LOCKED"
_TAKE_DUE = f"""
WITH fresh AS (SELECT prefix FROM tombstones WHERE scans = 0 AND {_DUE}),
    repeated AS (SELECT prefix FROM tombstones WHERE scans > 0 AND {_DUE})
UPDATE tombstones SET due_at = now() + interval '{SCAN_LEASE_S} s'
WHERE prefix = ANY (ARRAY(SELECT prefix FROM fresh UNION ALL SELECT prefix FROM repeated LIMIT %(limit)s))
RETURNING prefix
"""

# The exponent stops at 30, which is 170 years, so that the date cannot overflow.
_SCANNED = f"""
UPDATE tombstones SET scans = scans + 1, due_at = now() + 2 ^ least(scans, 30) * interval '{FIRST_RESCAN_S} s'
WHERE prefix = ANY (ARRAY(
    SELECT prefix FROM tombstones WHERE prefix = ANY (%(prefixes)s::text[]) FOR NO KEY UPDATE SKIP LOCKED))
"""


_LIVE = """
SELECT asked FROM unnest(%(prefixes)s::text[]) AS asked
WHERE NOT EXISTS (SELECT FROM tombstones WHERE prefix = asked OFFSET 0) AND (
    EXISTS (SELECT FROM cohorts WHERE id = split_part(asked, '/', 2) AND asked = 'cohorts/' || id OFFSET 0)
    OR EXISTS (SELECT FROM jobs WHERE id = split_part(split_part(asked, '/', 2), '_', 1)
        AND asked = 'tables/' || id || attempt OFFSET 0))
"""


async def live_prefixes(database: Database, prefixes: Collection[str]) -> set[str]:
    """Returns those of the prefixes, written as 'tables/ID', that the ledger knows and has not called
    garbage.
    """
    return {row["asked"] for row in await database.run(_LIVE, {"prefixes": list(prefixes)}, confirm=False)}


class Garbage:
    def __init__(self, database: Database, policy: PolicySettings, room: int) -> None:
        self._database = database
        self._limits = {"abandon_s": policy.abandon_uploads_s, "room": room}

    async def collect(self) -> None:
        """Adds tombstones for what was deleted, cancelled, abandoned or has expired, and is not needed."""
        await self._database.run(_COLLECT, self._limits, confirm=False)

    async def take_due(self, limit: int) -> list[str]:
        """Prefixes, written as 'tables/ID', that the caller is to empty. Their tombstones are replicated."""
        return [row["prefix"] for row in await self._database.run(_TAKE_DUE, {"limit": limit})]

    async def emptied_among(self, prefixes: list[str]) -> list[str]:
        """Those of the prefixes that have been emptied before. Their tombstones are replicated."""
        sql = "SELECT prefix, scans FROM tombstones WHERE prefix = ANY (%(prefixes)s::text[])"
        return [
            row["prefix"] for row in await self._database.run(sql, {"prefixes": prefixes}) if row["scans"]
        ]

    async def restarts_among(self, prefixes: list[str]) -> dict[str, bool]:
        """Those of the prefixes whose jobs have started again, each with whether its job is still wanted."""
        sql = """SELECT prefix, wanted FROM unnest(%(prefixes)s::text[]) AS prefix, LATERAL (
            SELECT state IN ('queued', 'running', 'done') AND NOT deleted AS wanted FROM jobs
            WHERE id = split_part(split_part(prefix, '/', 2), '_', 1) AND attempt <> '' OFFSET 0) AS job"""
        return {row["prefix"]: row["wanted"] for row in await self._database.run(sql, {"prefixes": prefixes})}

    async def scanned(self, prefixes: list[str]) -> None:
        """Records that these are empty now, and schedules their next scans."""
        await self._database.run(_SCANNED, {"prefixes": prefixes}, confirm=False)
