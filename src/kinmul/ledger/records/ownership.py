"""Who runs a job. Each claim raises the job's epoch, and only the current epoch can change anything."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any

import msgspec

from kinmul.config import Config
from kinmul.errors import KinmulError
from kinmul.ledger.database import Database, as_json
from kinmul.ledger.records.limits import BACKLOG_BYTES, backlog_limit, outgrown
from kinmul.ledger.records.room import (
    CAPACITY,
    GRID_SIZE,
    HAS_MINIMUM,
    KEPT,
    LARGEST_TABLE,
    RESERVING,
    ROOM,
    STORE_REFUSES,
    configured_bytes,
    fits,
    held_back,
    needed,
)
from kinmul.planning.plan import Plan
from kinmul.protocol.tiles import VerifiedTile

GIVE_WAY_S = 3  # after a lease's end, by which an owner that lives has renewed it
CLOCK_SLACK_S = 5  # a smaller step of the clock is waited out
MAX_FAILURES = 3  # of a job's owners, with no tile committed in between
RETRY_AFTER_S = 1


class Fenced(KinmulError):
    """The job was taken over, cancelled or deleted. Its former owner must drop it."""


class Claim(msgspec.Struct, frozen=True):
    job_id: str
    user: str
    epoch: int
    plan: Plan
    rank: float
    done: frozenset[int]  # the committed tiles
    forecast_s: float | None = None
    running_s: float = 0  # since the job was first claimed
    owner: str | None = None
    size_class: int = 0
    lost: tuple[tuple[int, ...], ...] = ()  # the tiles of each segment that is to be made again as it was


class JobProgress(msgspec.Struct, frozen=True):
    workers: list[str] = []
    stripes_done: int = 0
    waiting_for: str | None = None
    quarantined: list[str] = []
    cpu_s: dict[str, float] = {}
    seconds_left: float | None = None
    slow_because: str | None = None
    # New rows of (worker, kind, stripe, start_s, end_s, outcome), and how many this epoch has before them.
    timeline: list[tuple[Any, ...]] | None = None
    timeline_from: int = 0


# A lease that ends later than a new one would was given before the ledger's clock was put back.
_LAPSED = f"""lease_until NOT BETWEEN clock_timestamp()
    AND clock_timestamp() + make_interval(secs => %(lease_s)s + {CLOCK_SLACK_S})"""
_FREE = f"""(lease_until IS NULL
    OR ({_LAPSED}) AND (%(overdue)s::text[] IS NULL OR id = ANY (%(overdue)s::text[])))"""

# An owner without workers renews its lease for no time at all. Only a coordinator that has some relieves it.
ABANDONED = f"lease_until < now() - interval '{GIVE_WAY_S} s'"
_LAPSED_JOBS = f"""SELECT id, owner FROM jobs WHERE active AND NOT computed AND {_LAPSED}
    AND (%(has_workers)s OR {ABANDONED} OR lease_until > clock_timestamp())"""

_MAY_GROW = "active AND state = 'running' AND NOT computed AND yields_to IS NULL"
_STILL_WAITS = f"""CASE WHEN waits_for_bytes > 0 THEN waits_for_bytes > (SELECT free FROM room) AND (
    yields_to IS NULL OR EXISTS (SELECT FROM jobs AS rival WHERE id = jobs.yields_to AND {_MAY_GROW} OFFSET 0)
) END"""

# The lock makes coordinators count a user's running jobs one after another. Jobs already begun come first,
# and are taken over whatever the pool looks like, so that somebody says what they wait for. Arrays
# stand in for joins, which turn quadratic when a burst arrives while the statistics show nothing active.
# A job starts only if the store has room for its table, beside those of the jobs that start with it.
_CLAIM = f"""
{RESERVING}
WITH {ROOM}, {KEPT}, startable AS (
    SELECT id, state, rank, accepted_at, lease_until, table_bytes, size_class,
        row_number() OVER (PARTITION BY user_name, size_class ORDER BY state = 'queued', rank) AS nth
    FROM jobs WHERE active AND NOT computed AND {_STILL_WAITS} IS NOT true AND (
        state <> 'queued' OR (
            needs <= %(live_workers)s AND {BACKLOG_BYTES} <= %(backlog_limit)s AND {fits("table_bytes")}
            AND NOT {held_back("jobs")})
    )
), due AS (
    SELECT *, sum(table_bytes) OVER (PARTITION BY state = 'queued' ORDER BY rank, id) - table_bytes AS ahead
    FROM startable WHERE {_FREE} AND (state <> 'queued' OR nth <= %(per_user)s)
        AND size_class = coalesce(%(size_class)s, size_class)
), chosen AS (
    SELECT id FROM due WHERE state <> 'queued'
        OR ({fits("table_bytes", after="ahead")} AND NOT {held_back("due", after="ahead")})
    ORDER BY state = 'queued', rank LIMIT %(limit)s
), locked AS (
    SELECT id FROM jobs WHERE id = ANY (ARRAY(SELECT id FROM chosen)) AND active AND NOT computed AND {_FREE}
    FOR NO KEY UPDATE SKIP LOCKED
)
UPDATE jobs SET owner = %(owner)s, epoch = epoch + 1, started_at = coalesce(started_at, clock_timestamp()),
    lease_until = clock_timestamp() + make_interval(secs => %(lease_s)s), claimed_epoch = epoch + 1,
    state = CASE state WHEN 'queued' THEN 'running' ELSE state END, waits_for_bytes = NULL, yields_to = NULL
WHERE id = ANY (ARRAY(SELECT id FROM locked))
RETURNING id, epoch
"""

# Apart from the claim, since its answer can be large. A repair gets the plan with its own cohorts' IDs.
# A failover between the two can lose the claim, and another coordinator may then have the same epoch.
_CLAIMED = """
SELECT id AS job_id, user_name AS user, epoch, rank, forecast_s, owner, size_class,
    CASE epoch WHEN 1 THEN 0 ELSE greatest(0, extract(epoch FROM clock_timestamp() - started_at))::float8 END
        AS running_s,
    jsonb_set(jsonb_set(plan::jsonb, '{a,id}', coalesce(to_jsonb(repair_a), plan::jsonb #> '{a,id}')),
        '{b,id}', coalesce(to_jsonb(repair_b), plan::jsonb #> '{b,id}'))
        || CASE WHEN rounded_twice
            THEN jsonb_build_object('reducer', (plan::jsonb -> 'reducer') || '{"rounded_twice": true}')
            ELSE '{}' END AS plan,
    ARRAY(SELECT unnest(tile || following) FROM segments WHERE job_id = id AND good) AS done,
    (SELECT coalesce(json_agg(tile || following), '[]') FROM segments WHERE job_id = id AND NOT good) AS lost
FROM jobs JOIN unnest(%(ids)s::text[], %(epochs)s::int[]) AS held (id, epoch) USING (id, epoch)
WHERE active AND owner = %(owner)s ORDER BY rank
"""

_RENEW = """
UPDATE jobs SET lease_until = clock_timestamp() + make_interval(secs => %(lease_s)s)
FROM unnest(%(ids)s::text[], %(epochs)s::int[]) AS held (id, epoch)
WHERE jobs.id = held.id AND jobs.epoch = held.epoch AND owner = %(owner)s AND active
RETURNING jobs.id
"""

# An asynchronous PostgreSQL can lose even a confirmed claim, so the epoch alone does not name the owner.
_OWN = "owner = coalesce(%(owner)s, owner)"
_AT_EPOCH = "id = %(id)s AND epoch = %(epoch)s AND active"
_HELD = f"{_AT_EPOCH} AND {_OWN}"

_IN_GRID = """tile >= 0 AND tile / grid_columns < grid_rows
    AND (NOT triangle OR tile / grid_columns <= mod(tile, grid_columns))"""

LOCK_JOB = "SELECT FROM jobs WHERE id = %(id)s FOR NO KEY UPDATE;"  # always before any of its tiles

# A job is done when every tile is in the store, or else on two machines while the store takes tiles.
FINISH = f"""
UPDATE jobs SET state = 'done', repairing = false, computed = false,
    ended_at = coalesce(ended_at, clock_timestamp()),
    expires_at = coalesce(expires_at, clock_timestamp() + make_interval(secs => keep_s)),
    table_bytes = (SELECT sum(size_bytes) FROM segments WHERE job_id = id)
WHERE id = %(id)s AND active AND computed
    AND NOT EXISTS (SELECT FROM unarchived_segments WHERE job_id = %(id)s AND awaited)
    AND (tiles_unarchived = 0 OR repairing OR NOT {STORE_REFUSES})
"""

_TILE_COUNT = "sum(1 + cardinality(following))"
_SAME_TILE = "job_id = %(id)s AND tile = given.tile OFFSET 0"  # looked up, so that no other tile is read

# `new` has the segments that are not good yet. One that was computed before must have the same entries again.
# One whose tiles are all empty has no bytes, and so nothing to archive or to scrub.
_ADD_SEGMENTS = f"""
WITH new AS (
    SELECT DISTINCT ON (given.tile) given.*, 1 + cardinality(given.following) AS tiles,
        before.tile IS NOT NULL AS again, waiting.size_bytes AS replaced,
        before.entries_hash <> given.entries_hash OR before.following <> given.following AS differs
    FROM (
        SELECT given.* FROM jobs, json_to_recordset(%(tiles)s::json) AS given (
            tile int, digest text, size bigint, entries_hash text, holders text[], decoded boolean,
            repeated boolean, following int[], index text)
        WHERE {_HELD} AND {_IN_GRID}) AS given
    LEFT JOIN LATERAL (SELECT * FROM segments WHERE {_SAME_TILE}) AS before ON true
    LEFT JOIN LATERAL (SELECT * FROM unarchived_segments WHERE {_SAME_TILE}) AS waiting ON true
    WHERE before.good IS NOT true
), sound AS (
    SELECT * FROM new WHERE differs IS NOT true
), added AS (
    INSERT INTO segments (job_id, tile, good, digest, size_bytes, entries_hash, checked_at, following, index)
    SELECT %(id)s, tile, true, digest, size, entries_hash, CASE WHEN size > 0 THEN now() END, following,
        decode(index, 'base64')
    FROM sound
    ON CONFLICT (job_id, tile) DO UPDATE SET good = true, digest = excluded.digest,
        size_bytes = excluded.size_bytes, entries_hash = excluded.entries_hash,
        checked_at = excluded.checked_at, index = excluded.index, pack = NULL, start = 0
), held AS (
    INSERT INTO unarchived_segments
    SELECT %(id)s, tile, %(epoch)s, digest, size, holders,
        %(wait_for_archive)s OR (SELECT count(DISTINCT machine) FROM members WHERE name = ANY (holders)) < 2,
        again, tiles
    FROM sound WHERE size > 0
    ON CONFLICT (job_id, tile) DO UPDATE SET epoch = excluded.epoch, digest = excluded.digest,
        size_bytes = excluded.size_bytes, holders = excluded.holders, awaited = excluded.awaited, again = true
), emptied AS (
    DELETE FROM unarchived_segments WHERE job_id = %(id)s
        AND tile = ANY (ARRAY(SELECT tile FROM sound WHERE size = 0 AND replaced IS NOT NULL))
)
UPDATE jobs SET failed_epochs = '{{}}',
    (tiles_committed, tiles_decoded, tiles_repeated) = (
        SELECT tiles_committed + sum(tiles * (NOT again)::int),
            tiles_decoded + sum(tiles * (decoded AND NOT again)::int),
            tiles_repeated + sum(tiles * (repeated AND NOT again)::int) FROM sound),
    (tiles_unarchived, unarchived_bytes) = (
        SELECT tiles_unarchived + sum(tiles * ((size > 0)::int - (replaced IS NOT NULL)::int)),
            unarchived_bytes + sum(size - coalesce(replaced, 0)) FROM sound)
WHERE {_HELD} AND EXISTS (SELECT FROM sound)
"""


def fail(reason: str) -> str:
    """The start of a statement that fails jobs, for a reason given in SQL. A repair's job stays done."""
    return f"""
        UPDATE jobs SET state = CASE WHEN repairing THEN state ELSE 'failed' END, repairing = false,
            error = {reason}, lease_until = NULL, ended_at = coalesce(ended_at, clock_timestamp()),
            failed_epochs = '{{}}', computed = false"""


FAIL = fail("%(reason)s")

# The size of a sparse answer is not known when it is accepted. Its reservation grows with it, while
# there is room.
_SPARSE = f"{_HELD} AND state = 'running' AND {HAS_MINIMUM}"
_SIZE = "(SELECT sum(size_bytes) FROM segments WHERE job_id = %(id)s)"
_GROW = f"""
UPDATE jobs SET table_bytes = {_SIZE} WHERE CASE WHEN {_SPARSE} THEN table_bytes < {_SIZE} END AND {_HELD};
{FAIL} WHERE CASE WHEN {_SPARSE} THEN table_bytes = {_SIZE} END AND {_HELD}
    AND %(quota)s > 0 AND stored_bytes(user_name) > %(quota)s
"""

# Tiles for which there is no room are not taken. The job fails if, at this rate, its answer could never fit.
# Otherwise it waits, as it would have if its size had been known. The higher epoch ends its run.
_GROWN, _IN_THE_END = "(SELECT bytes FROM grown)", "(SELECT in_the_end FROM grown)"
_WITH_GROWN = f"""WITH {ROOM}, grown AS MATERIALIZED (
    SELECT held, bytes, div(bytes * {GRID_SIZE}, greatest(1, tiles_committed + added)) AS in_the_end
    FROM jobs, (SELECT coalesce({_SIZE}, 0) AS held OFFSET 0) AS committed, LATERAL (
        SELECT held + coalesce(sum(size), 0) AS bytes, coalesce({_TILE_COUNT}, 0) AS added
        FROM json_to_recordset(%(tiles)s::json) AS given (tile int, size bigint, following int[])
        WHERE NOT EXISTS (SELECT FROM segments WHERE {_SAME_TILE})) AS with_these
    WHERE id = %(id)s)"""


def _needs(size: str) -> str:
    return f"{needed(size)} - table_bytes"


def _lacks_room(size: str) -> str:
    return f"""{_HELD} AND CASE WHEN {_SPARSE} THEN
        CASE WHEN {size} > table_bytes THEN {_needs(size)} > (SELECT free FROM room) END END"""


# A job keeps its tiles while it waits, so two could each hold the room that the other needs. So one that will
# not fit at its rate so far stops at once if it has a rival: another growing answer that needs less to end,
# or waits for room. It keeps only its tiles' room, and goes on when it fits or the rival has ended.
_RIVAL = f"""rival AS MATERIALIZED (
    SELECT id AS name FROM jobs, LATERAL (
        SELECT sum(size_bytes) AS held, sum(size_bytes) * {GRID_SIZE} / {_TILE_COUNT} AS in_the_end
        FROM segments WHERE job_id = jobs.id) AS answer
    WHERE {_MAY_GROW} AND {HAS_MINIMUM} AND id <> %(id)s AND (
        waits_for_bytes IS NOT NULL OR in_the_end > table_bytes
        AND {needed("in_the_end")} - held
            <= (SELECT {needed(_IN_THE_END)} - (SELECT held FROM grown) FROM jobs WHERE id = %(id)s))
    ORDER BY held DESC NULLS LAST LIMIT 1)"""

# The first tiles may mislead. If the jobs that wait then leave one of them too little even of an otherwise
# empty store, this one fails, provided that it has a part in that.
_DEADLOCKED = f"""EXISTS (
    WITH waiting AS (SELECT * FROM jobs WHERE active AND waits_for_bytes IS NOT NULL)
    SELECT FROM waiting AS first
    WHERE yields_to IS NULL AND (first.id = jobs.id OR jobs.table_bytes > 0)
        AND EXISTS (SELECT FROM waiting WHERE id <> first.id AND table_bytes > 0)
        AND waits_for_bytes + (SELECT sum(table_bytes) FROM waiting) + (
            SELECT sum(size_bytes) FROM cohorts
            WHERE id = ANY (ARRAY(SELECT unnest(ARRAY[a, b]) FROM waiting))) > {CAPACITY})"""

_STOP = "epoch = epoch + 1, lease_until = NULL"
_WAIT_FOR_ROOM = f"""
{_WITH_GROWN}
SELECT pg_advisory_xact_lock(hashtext('kinmul waiting')) FROM jobs WHERE {_lacks_room(_IN_THE_END)};
{_WITH_GROWN}
{FAIL} WHERE {_HELD} AND CASE WHEN {_lacks_room(_GROWN)} THEN {_IN_THE_END} > {LARGEST_TABLE} END;
{_WITH_GROWN}, {_RIVAL}
UPDATE jobs SET yields_to = (SELECT name FROM rival), table_bytes = (SELECT held FROM grown),
    waits_for_bytes = {needed(_IN_THE_END)} - (SELECT held FROM grown), {_STOP}
WHERE {_HELD} AND CASE WHEN {_lacks_room(_IN_THE_END)} THEN EXISTS (SELECT FROM rival) END;
{_WITH_GROWN} UPDATE jobs SET waits_for_bytes = {_needs(_GROWN)}, {_STOP} WHERE {_lacks_room(_GROWN)};
{FAIL} WHERE id = %(id)s AND epoch = %(epoch)s + 1 AND active
    AND CASE WHEN waits_for_bytes IS NOT NULL THEN {_DEADLOCKED} END
"""

# A part that is sent again may have grown meanwhile, and the two may arrive in either order.
_ADD_TIMELINE = f"""
INSERT INTO timeline_parts AS part
SELECT id, epoch, %(first_row)s, %(row_count)s, %(timeline)s::json
FROM jobs WHERE {_HELD} AND %(row_count)s > 0
ON CONFLICT (job_id, epoch, first_row) DO UPDATE SET row_count = excluded.row_count, spans = excluded.spans
    WHERE excluded.row_count > part.row_count
"""

# The first statement locks the job's row, so the fence cannot move under the others.
_COMMIT = f"""
{LOCK_JOB}
{_WAIT_FOR_ROOM};
UPDATE jobs SET progress = CASE WHEN repairing THEN progress ELSE %(progress)s::json END,
    repair_waits_for = CASE WHEN repairing THEN %(waiting_for)s::text END WHERE {_HELD};
{_ADD_TIMELINE};
{_ADD_SEGMENTS};
{_GROW};
UPDATE jobs SET computed = true, lease_until = NULL
WHERE {_HELD} AND %(finished)s AND {GRID_SIZE} = (
    SELECT count(DISTINCT tile) FROM (
        SELECT unnest(tile || following) AS tile FROM segments WHERE job_id = id AND good) AS named
    WHERE {_IN_GRID});
{FINISH};
SELECT active AND NOT computed AS open, (active AND computed) OR (state = 'done' AND error IS NULL) AS whole,
    (SELECT min(tile) FROM segments WHERE job_id = id AND NOT good AND tile = ANY (%(numbers)s::int[]))
        AS differs
FROM jobs WHERE id = %(id)s AND epoch = %(epoch)s AND {_OWN}
"""

# A crash is reported after a restart, when the job may have a new owner. So an earlier epoch counts too.
_OWNER_FAILED = f"""
UPDATE jobs SET failed_epochs = failed_epochs || %(epoch)s::int,
    lease_until = CASE epoch WHEN %(epoch)s THEN now() + interval '{RETRY_AFTER_S} s' ELSE lease_until END
WHERE id = %(id)s AND active AND %(epoch)s <> ALL (failed_epochs);
{FAIL} WHERE id = %(id)s AND active AND cardinality(failed_epochs) >= {MAX_FAILURES}
"""


class Ownership:
    def __init__(self, database: Database, config: Config) -> None:
        self._database = database
        self._config = config
        self.live_workers: int | None = None  # at the last claim, so that reports give that claim's reasons

    async def lapsed(self, *, lease_s: float, has_workers: bool) -> dict[str, str]:
        """The jobs that the caller might take over, each with its owner."""
        values = {"lease_s": lease_s, "has_workers": has_workers}
        rows = await self._database.run(_LAPSED_JOBS, values, confirm=False)
        return {row["id"]: row["owner"] for row in rows}

    async def claim(
        self,
        owner: str,
        *,
        lease_s: float,
        limit: int,
        per_user: int,
        live_workers: int,
        overdue: Collection[str] | None = None,
        size_class: int | None = None,
    ) -> list[Claim]:
        """Takes jobs that have no owner, and those whose lease has lapsed: all, or those of `overdue`."""
        self.live_workers = live_workers
        values = {
            "owner": owner,
            "lease_s": lease_s,
            "overdue": None if overdue is None else list(overdue),
            "limit": max(0, limit),
            "per_user": per_user,
            "size_class": size_class,
            "live_workers": live_workers,
            "backlog_limit": backlog_limit(self._config, live_workers),
            "room": configured_bytes(self._config),
        }
        taken = await self._database.run(_CLAIM, values, confirm=False)  # the next call confirms both
        if not taken:
            return []
        held = {"ids": [row["id"] for row in taken], "epochs": [row["epoch"] for row in taken]}
        claims = []
        for row in await self._database.run(_CLAIMED, held | values):
            try:
                claims.append(msgspec.convert(row, Claim, str_keys=True))
            except msgspec.ValidationError as error:
                await self.owner_failed(row["job_id"], row["epoch"], f"its plan cannot be read: {error}")
        return claims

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
        tiles: Sequence[VerifiedTile],
        progress: JobProgress,
        *,
        finished: bool,
        owner: str | None = None,
    ) -> None:
        """Records checked tiles. Safe to repeat, also with `finished`, after which the job needs no owner.

        Without `owner`, it acts for whoever has that epoch.
        """
        timeline = progress.timeline or []
        values = {
            "id": job_id,
            "epoch": epoch,
            "owner": owner,
            "tiles": as_json(tiles),
            "numbers": [each.tile for each in tiles],
            "wait_for_archive": self._config.policy.wait_for_archive,
            "progress": as_json(msgspec.structs.replace(progress, timeline=None)),
            "waiting_for": progress.waiting_for and _storable(progress.waiting_for),
            "timeline": as_json(timeline),
            "first_row": progress.timeline_from,
            "row_count": len(timeline),
            "finished": finished,
            "quota": (quota := self._config.policy.quota_bytes),
            "room": (room := configured_bytes(self._config)),
            "reason": outgrown(quota, room),
        }
        match await self._database.run(_COMMIT, values):
            case [{"open": True, "differs": int(tile)}]:
                reason = (
                    f"tile {tile} was lost, and computing it again gave other entries than the first time; "
                    "this is a bug in kinmul, so please report it, and do not rely on the table"
                )
                await self.fail(job_id, epoch, reason, owner)
            case [{"open": True}] if finished:
                raise ValueError(f"job {job_id} cannot finish: some of its tiles were never committed")
            case [{"open": True}]:
                return
            case [{"whole": True}] if finished:
                return
        raise Fenced(f"job {job_id} is no longer running at epoch {epoch}")

    async def fail(self, job_id: str, epoch: int, reason: str, owner: str | None = None) -> None:
        """Does nothing if the job is no longer the caller's. A failed repair leaves the job done."""
        values = {"id": job_id, "epoch": epoch, "owner": owner, "reason": _storable(reason)}
        await self._database.run(f"{FAIL} WHERE {_HELD}", values)

    async def owner_failed(self, job_id: str, epoch: int, cause: str) -> None:
        """The job is tried again, or fails if this keeps happening. A lapsed lease alone never counts."""
        reason = (
            f"the job's owner failed {MAX_FAILURES} times without making progress, last because {cause}; "
            "this is a bug in kinmul, so please report it with the coordinators' logs"
        )
        await self._database.run(_OWNER_FAILED, {"id": job_id, "epoch": epoch, "reason": _storable(reason)})


def _storable(text: str) -> str:
    """PostgreSQL takes neither NUL nor broken Unicode."""
    return text.replace("\0", "").encode(errors="replace").decode()
