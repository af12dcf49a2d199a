"""Finished tables: where their chunks lie, and having a lost chunk computed again."""

from datetime import datetime

import msgspec

from kinmul.ledger.database import Database
from kinmul.scheduling.plan import Plan


class TableRecord(msgspec.Struct, frozen=True, kw_only=True):
    table_id: str
    plan: Plan
    transposed: bool
    version: str
    computed_at: datetime
    chunks: dict[int, str]
    a: str
    b: str
    row_labels: bytes
    column_labels: bytes


class Placed(msgspec.Struct, frozen=True):
    table_id: str
    chunk: int
    digest: str
    size_bytes: int
    good: bool


_READABLE = "j.id = %(id)s AND j.user_name = %(user)s AND j.state = 'done' AND NOT j.deleted"
_PLACED = "job_id AS table_id, chunk, digest, size_bytes, good"

_TABLE = f"""
SELECT j.table_id, j.plan, j.transposed, t.version, t.ended_at AS computed_at, j.a, j.b,
    a.sample_labels AS row_labels, b.sample_labels AS column_labels,
    (SELECT json_object_agg(chunk, digest ORDER BY chunk) FROM chunks WHERE job_id = j.table_id) AS chunks
FROM jobs j JOIN jobs t ON t.id = j.table_id JOIN cohorts a ON a.id = j.a JOIN cohorts b ON b.id = j.b
WHERE {_READABLE}
"""

# Raising the epoch ends a repair that is under way, whose owner does not know of this chunk. The job's row is
# locked before any chunk's, as in a commit, and the cohorts are held as when a job is accepted.
_REOPEN = """
SELECT FROM cohorts c, jobs j WHERE j.id = %(id)s AND c.id IN (j.a, j.b) ORDER BY c.id FOR SHARE OF c;
WITH inputs AS (
    SELECT bool_and(c.state = 'ready') AS there
    FROM cohorts c, jobs j WHERE j.id = %(id)s AND c.id IN (j.a, j.b)
)
UPDATE jobs SET repairing = there, error = CASE WHEN NOT there THEN %(lost)s END, epoch = epoch + 1,
    lease_until = NULL
FROM inputs WHERE id = %(id)s AND state = 'done'
    AND EXISTS (SELECT FROM chunks WHERE job_id = id AND chunk = %(chunk)s AND (good OR NOT repairing));
UPDATE chunks SET good = false WHERE job_id = %(id)s AND chunk = %(chunk)s
    AND EXISTS (SELECT FROM jobs WHERE id = %(id)s AND state = 'done');
SELECT error FROM jobs WHERE id = %(id)s
"""

_DUE = f"""
UPDATE chunks SET checked_at = now() WHERE (job_id, chunk) IN (
    SELECT job_id, chunk FROM chunks JOIN jobs ON id = job_id
    WHERE good AND checked_at < now() - make_interval(secs => %(age_s)s) AND state = 'done'
    ORDER BY checked_at LIMIT 1 FOR NO KEY UPDATE OF chunks SKIP LOCKED)
RETURNING {_PLACED}
"""


class Tables:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def get(self, user: str, job_id: str) -> TableRecord | None:
        rows = await self._database.run(_TABLE, {"user": user, "id": job_id})
        return msgspec.convert(rows[0], TableRecord, str_keys=True) if rows else None

    async def place(self, user: str, job_id: str, chunks: list[int]) -> dict[int, Placed]:
        """Those of the chunks that the table has, if it is the user's and done."""
        sql = f"""SELECT {_PLACED} FROM jobs j JOIN chunks ON job_id = j.table_id
            WHERE {_READABLE} AND chunk = ANY (%(chunks)s::int[])"""
        found = await self._database.read(Placed, sql, {"user": user, "id": job_id, "chunks": chunks})
        return {placed.chunk: placed for placed in found}

    async def reopen(self, placed: Placed) -> str | None:
        """Queues the chunk to be computed again, while the job stays done. Or says why that cannot be."""
        lost = (
            f"chunk {placed.chunk} of the table is lost, and cannot be recomputed because a cohort that it "
            "came from was deleted; upload the cohorts and submit the job again"
        )
        rows = await self._database.run(_REOPEN, {"id": placed.table_id, "chunk": placed.chunk, "lost": lost})
        return rows[0]["error"] if rows else "the table was deleted"

    async def next_to_scrub(self, age_s: float) -> Placed | None:
        """The chunk that has gone unchecked for longest, if for more than `age_s`. Nobody else gets it."""
        rows = await self._database.run(_DUE, {"age_s": age_s}, confirm=False)
        return Placed(**rows[0]) if rows else None
