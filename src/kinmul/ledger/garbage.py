"""Deciding what in the store is garbage.

Only a prefix with a grave is ever deleted. One that the ledger has never heard of is left alone: the ledger
may have been restored from a backup that is older than the store.
"""

from kinmul.config import Policy
from kinmul.ledger.database import Database

# A deleted job's row stays this long, so that a late copy of its submission does not make it anew.
KEY_MEMORY_S = 86400

_BATCH = "LIMIT 500 FOR NO KEY UPDATE SKIP LOCKED"

# Each step skips what is locked, and so never waits, nor makes anybody wait for long.
_BURY = f"""
UPDATE jobs SET deleted_at = now()
WHERE id IN (SELECT id FROM jobs WHERE expires_at < now() AND NOT deleted {_BATCH});

WITH unread AS (
    UPDATE jobs SET collected = true, repairing = false, timeline = CASE WHEN NOT deleted THEN timeline END
    WHERE id IN (
        SELECT id FROM jobs j WHERE NOT collected AND (deleted OR state IN ('failed', 'cancelled'))
            AND NOT EXISTS (SELECT FROM jobs WHERE table_id = j.id AND state = 'done' AND NOT deleted)
        {_BATCH})
    RETURNING id
), forgotten AS (DELETE FROM chunks WHERE job_id IN (SELECT id FROM unread))
INSERT INTO graves SELECT 'tables/' || id FROM unread ON CONFLICT DO NOTHING;

DELETE FROM jobs WHERE id IN (
    SELECT id FROM jobs j WHERE deleted AND collected AND deleted_at < now() - interval '{KEY_MEMORY_S} s'
        AND NOT EXISTS (SELECT FROM jobs WHERE table_id = j.id AND id <> j.id) {_BATCH});

UPDATE cohorts SET state = 'deleted', key = NULL WHERE id IN (
    SELECT id FROM cohorts
    WHERE state = 'staging' AND touched_at < now() - make_interval(secs => %(abandon_s)s) {_BATCH});

WITH unused AS (
    UPDATE cohorts SET state = 'collected', marker_labels = NULL WHERE id IN (
        SELECT id FROM cohorts c WHERE state = 'deleted'
            AND NOT EXISTS (SELECT FROM jobs WHERE active AND c.id IN (a, b)) {_BATCH})
    RETURNING id
)
INSERT INTO graves SELECT parent || id FROM unused, unnest(ARRAY['cohorts/', 'staging/']) AS parent
ON CONFLICT DO NOTHING;

DELETE FROM cohorts WHERE id IN (
    SELECT id FROM cohorts c WHERE state = 'collected'
        AND NOT EXISTS (SELECT FROM jobs WHERE a = c.id) AND NOT EXISTS (SELECT FROM jobs WHERE b = c.id)
    {_BATCH})
"""


class Garbage:
    def __init__(self, database: Database, policy: Policy) -> None:
        self._database = database
        self._policy = policy

    async def bury(self) -> None:
        """Digs graves for what was deleted, cancelled, abandoned or has expired, and nothing still needs."""
        await self._database.run(_BURY, {"abandon_s": self._policy.abandon_uploads_s}, confirm=False)

    async def buried(self, prefixes: list[str]) -> list[str]:
        """Those of the prefixes, written as 'tables/ID', that have a grave."""
        sql = "SELECT prefix FROM graves WHERE prefix = ANY (%(prefixes)s::text[])"
        return [row["prefix"] for row in await self._database.run(sql, {"prefixes": prefixes})]
