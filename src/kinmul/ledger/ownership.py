"""Who runs a job. Each claim raises the job's epoch, and only the current epoch can change anything."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from kinmul.errors import KinmulError
from kinmul.ledger.database import Database, as_json
from kinmul.scheduling.plan import Plan

MAX_TIMELINE = 20_000  # rows
GIVE_WAY_S = 3


class Fenced(KinmulError):
    """The job was taken over, cancelled or deleted. Its former owner must drop it."""


class Claim(msgspec.Struct, frozen=True):
    job_id: str
    user: str
    epoch: int
    plan: Plan
    rank: float
    done: dict[int, str]  # the digest of each committed chunk


class Progress(msgspec.Struct, frozen=True):
    workers: list[str] = []
    stripes_done: int = 0
    waiting_for: str | None = None
    quarantined: list[str] = []
    cpu_s: dict[str, float] = {}
    # Rows of (worker, kind, stripe, start_s, end_s, outcome). None leaves the stored ones as they are.
    timeline: list[tuple[Any, ...]] | None = None


_FREE = "coalesce(lease_until, '-infinity') < clock_timestamp()"

# The lock makes coordinators count a user's running jobs one after another. Jobs already begun come first,
# and are taken over whatever the pool looks like, so that somebody says what they wait for. Arrays
# stand in for joins, which turn quadratic when a burst arrives while the statistics show nothing active.
# A coordinator with too few workers leaves a lapsed job to the others for a while: it may be cut off.
_CLAIM = f"""
SELECT pg_advisory_xact_lock(hashtext('kinmul claims'));
WITH startable AS (
    SELECT id, state, rank, lease_until,
        row_number() OVER (PARTITION BY user_name, size_class ORDER BY state = 'queued', rank) AS nth
    FROM jobs WHERE active AND (state <> 'queued' OR needs <= %(live_workers)s) AND (
        %(live_workers)s >= 2 OR coalesce(lease_until, '-infinity') < now() - interval '{GIVE_WAY_S} s')
), chosen AS (
    SELECT id FROM startable WHERE {_FREE} AND (state <> 'queued' OR nth <= %(per_user)s)
    ORDER BY state = 'queued', rank LIMIT %(limit)s
), locked AS (
    SELECT id FROM jobs WHERE id = ANY (ARRAY(SELECT id FROM chosen)) AND active AND {_FREE}
    FOR NO KEY UPDATE SKIP LOCKED
)
UPDATE jobs SET owner = %(owner)s, epoch = epoch + 1, started_at = coalesce(started_at, clock_timestamp()),
    lease_until = clock_timestamp() + make_interval(secs => %(lease_s)s),
    state = CASE state WHEN 'queued' THEN 'running' ELSE state END
WHERE id = ANY (ARRAY(SELECT id FROM locked))
RETURNING id, epoch
"""

# Apart from the claim, since its answer can be large.
_CLAIMED = """
SELECT id AS job_id, user_name AS user, epoch, plan, rank,
    (SELECT coalesce(json_object_agg(chunk, digest), '{}') FROM chunks WHERE job_id = id AND good) AS done
FROM jobs JOIN unnest(%(ids)s::text[], %(epochs)s::int[]) AS held (id, epoch) USING (id, epoch)
WHERE active ORDER BY rank
"""

_RENEW = """
UPDATE jobs SET lease_until = clock_timestamp() + make_interval(secs => %(lease_s)s)
FROM unnest(%(ids)s::text[], %(epochs)s::int[]) AS held (id, epoch)
WHERE jobs.id = held.id AND jobs.epoch = held.epoch AND owner = %(owner)s AND active
RETURNING jobs.id
"""

_HELD = "id = %(id)s AND epoch = %(epoch)s AND active"

# The first statement locks the job's row, so the fence cannot move under the others.
_COMMIT = f"""
UPDATE jobs SET timeline = coalesce(%(timeline)s::json, timeline),
    progress = CASE WHEN repairing THEN progress ELSE %(progress)s::json END
WHERE {_HELD};
UPDATE chunks SET good = true, digest = new.digest, size_bytes = new.size, checked_at = now()
FROM unnest(%(chunks)s::int[], %(digests)s::text[], %(sizes)s::bigint[]) AS new (chunk, digest, size)
WHERE job_id = %(id)s AND chunks.chunk = new.chunk AND NOT good AND EXISTS (SELECT FROM jobs WHERE {_HELD});
UPDATE jobs SET state = 'done', repairing = false, lease_until = NULL,
    ended_at = coalesce(ended_at, clock_timestamp()),
    expires_at = coalesce(expires_at, clock_timestamp() + make_interval(secs => keep_s)),
    table_bytes = (SELECT sum(size_bytes) FROM chunks WHERE job_id = id)
WHERE {_HELD} AND %(finished)s AND NOT EXISTS (SELECT FROM chunks WHERE job_id = id AND NOT good);
SELECT active, state = 'done' AND error IS NULL AS whole FROM jobs WHERE id = %(id)s AND epoch = %(epoch)s
"""

_FAIL = f"""
UPDATE jobs SET state = CASE WHEN repairing THEN state ELSE 'failed' END, repairing = false,
    error = %(reason)s, lease_until = NULL, ended_at = coalesce(ended_at, clock_timestamp())
WHERE {_HELD}
"""


class Ownership:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def claim(
        self, owner: str, *, lease_s: float, limit: int, per_user: int, live_workers: int
    ) -> list[Claim]:
        """Takes jobs that are queued or whose lease has lapsed, the caller's own among them."""
        values = {
            "owner": owner,
            "lease_s": lease_s,
            "limit": max(0, limit),
            "per_user": per_user,
            "live_workers": live_workers,
        }
        taken = await self._database.run(_CLAIM, values, confirm=False)  # the next call confirms both
        if not taken:
            return []
        held = {"ids": [row["id"] for row in taken], "epochs": [row["epoch"] for row in taken]}
        return msgspec.convert(await self._database.run(_CLAIMED, held), list[Claim], str_keys=True)

    async def renew(self, owner: str, held: Mapping[str, int], lease_s: float) -> set[str]:
        """The jobs that are still the caller's. A lapsed lease that nobody has taken is renewed too."""
        if not held:
            return set()
        values = {"owner": owner, "ids": list(held), "epochs": list(held.values()), "lease_s": lease_s}
        return {row["id"] for row in await self._database.run(_RENEW, values)}

    async def commit(
        self,
        job_id: str,
        epoch: int,
        chunks: Sequence[tuple[int, str, int]],
        progress: Progress,
        *,
        finished: bool,
    ) -> None:
        """Records (chunk, digest, size) of stored chunks. Safe to repeat, also with `finished`."""
        timeline = progress.timeline
        values = {
            "id": job_id,
            "epoch": epoch,
            "chunks": [chunk for chunk, _, _ in chunks],
            "digests": [digest for _, digest, _ in chunks],
            "sizes": [size for _, _, size in chunks],
            "progress": as_json(msgspec.structs.replace(progress, timeline=None)),
            "timeline": None if timeline is None else as_json(timeline[-MAX_TIMELINE:]),
            "finished": finished,
        }
        match await self._database.run(_COMMIT, values):
            case [{"active": True}] if finished:
                raise ValueError(f"job {job_id} cannot finish: some of its chunks were never committed")
            case [{"active": True}]:
                return
            case [{"whole": True}] if finished:
                return
        raise Fenced(f"job {job_id} is no longer running at epoch {epoch}")

    async def fail(self, job_id: str, epoch: int, reason: str) -> None:
        """Does nothing if the job is no longer the caller's. A failed repair leaves the job done."""
        await self._database.run(_FAIL, {"id": job_id, "epoch": epoch, "reason": reason.replace("\0", "")})
