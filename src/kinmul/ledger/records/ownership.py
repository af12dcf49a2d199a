"""Who runs a job. Each claim raises the job's epoch, and only the current epoch can change anything."""

from array import array
from collections.abc import Collection, Mapping, Sequence
from itertools import chain
from typing import Any

import msgspec

from kinmul.budgets import Ask
from kinmul.config import Config
from kinmul.errors import KinmulError, Unavailable
from kinmul.ledger.database import Database, Row, as_json
from kinmul.ledger.records.claims import BEGUN, LAPSED, READABLE, TRIES, Claims, guard, seconds
from kinmul.ledger.records.limits import ONE_AT_A_TIME, backlog_limit, outgrown
from kinmul.ledger.records.room import GRID_SIZE, HAS_MINIMUM, STORE_REFUSES, configured_bytes, largest_beside
from kinmul.planning.plan import Plan
from kinmul.protocol.tiles import VerifiedTile

GIVE_WAY_S = 3  # after a lease's end, by which an owner that lives has renewed it
MAX_FAILURES = 3  # of a job's owners, with no tile committed in between
RETRY_AFTER_S = 1
TILES_COUNTED_UNDER_LOCK, COUNT_S = 1 << 20, 60.0
SEGMENTS_PER_CALL = 10_000  # that a new owner reads at a time
_MARKER_LISTS = "SELECT marker_lists FROM jobs WHERE id = %(id)s"


class Fenced(KinmulError):
    """The job was taken over, cancelled or deleted. Its former owner must drop it."""


class Claim(msgspec.Struct, frozen=True):
    job_id: str
    user: str
    epoch: int
    plan: Plan
    rank: float
    done: Collection[int]  # the committed tiles, of which there may be millions
    forecast_s: float | None = None
    running_s: float = 0  # since the job was first claimed
    owner: str | None = None
    size_class: int = 0
    lost: tuple[tuple[int, ...], ...] = ()  # the tiles of each segment that is to be made again as it was
    former_holders: frozenset[str] = frozenset()  # of those segments. They may be frozen or on slow links
    attempt: str = ""
    stripes_shown: int = 0  # by an earlier attempt. A job's report never goes back
    steps_shown: int = 0  # by an earlier owner
    cpu_s_shown: dict[str, float] = {}  # by earlier owners
    work: float = 0  # the multiply-adds that its rank stands for
    marker_lists: bytes = b""

    @property
    def table_id(self) -> str:
        """What the workers and the store call this job; see `segments.job_of`."""
        return self.job_id + self.attempt


class JobProgress(msgspec.Struct, frozen=True):
    workers: list[str] | None = None  # None if they have not changed
    stripes_done: int = 0
    waiting_for: str | None = None
    quarantined: list[str] = []
    cpu_s: dict[str, float] = {}
    seconds_left: float | None = None
    slow_because: str | None = None
    unhindered_s: float | None = None  # as in `Outlook`
    # New rows of (worker, kind, stripe, start_s, end_s, outcome), and how many this epoch has before them.
    timeline: list[tuple[Any, ...]] | None = None
    timeline_from: int = 0
    steps_done: int = 0  # of a job of several steps
    rank: float | None = None  # and its work, as in `fairness.moved`
    work: float | None = None


# An owner without workers renews its lease for no time at all. Only a coordinator that has some relieves it.
ABANDONED = f"lease_until < now() - interval '{GIVE_WAY_S} s'"
_LAPSED_JOBS = f"""SELECT id, owner FROM jobs WHERE {BEGUN} AND {LAPSED} AND {READABLE}
    AND (%(has_workers)s OR {ABANDONED} OR lease_until > clock_timestamp())"""

# As text, which decodes several times as fast as an array.
_SEGMENTS = f"""
SELECT coalesce(json_agg(tile || following) FILTER (WHERE good), '[]')::text AS good,
    coalesce(json_agg(tile || following) FILTER (WHERE NOT good), '[]')::text AS lost, max(tile) AS last,
    count(*) AS found
FROM (SELECT tile, following, good FROM segments WHERE job_id = %(id)s AND tile > %(after)s
    ORDER BY tile LIMIT {SEGMENTS_PER_CALL}) AS page
"""
_FORMER_HOLDERS = """
SELECT DISTINCT unnest(holders) AS name FROM unarchived_segments AS held WHERE job_id = %(id)s
    AND NOT (SELECT good FROM segments WHERE job_id = held.job_id AND tile = held.tile OFFSET 0)
"""
_decode_tiles = msgspec.json.Decoder(list[tuple[int, ...]]).decode

# Whoever waits for the rows of several jobs locks them in the order of their IDs.
_RENEW = """
UPDATE jobs SET lease_until = clock_timestamp() + make_interval(secs => %(lease_s)s) WHERE id = ANY (ARRAY(
    SELECT id FROM jobs WHERE id = ANY (%(ids)s::text[]) AND owner = %(owner)s AND active
        AND epoch = (%(epochs)s::int[])[array_position(%(ids)s::text[], id)]
    ORDER BY id FOR NO KEY UPDATE))
RETURNING id
"""

# An asynchronous PostgreSQL can lose even a confirmed claim, so the epoch alone does not name the owner.
_OWN = "owner = coalesce(%(owner)s, owner)"
_AT_EPOCH = "id = %(id)s AND epoch = %(epoch)s AND active"
_HELD = f"{_AT_EPOCH} AND {_OWN}"

_IN_GRID = """tile >= 0 AND tile / grid_columns < grid_rows
    AND (NOT triangle OR tile / grid_columns <= mod(tile, grid_columns))"""

LOCK_JOB = "SELECT FROM jobs WHERE id = %(id)s FOR NO KEY UPDATE;"  # always before any of its tiles


def finish(jobs: str) -> str:
    """A statement that makes those jobs done whose tiles are all in the store.

    While the store takes tiles, it is enough that they are in two racks.
    """
    return f"""
        UPDATE jobs SET state = 'done', repairing = false, computed = false,
            ended_at = coalesce(ended_at, clock_timestamp()),
            expires_at = coalesce(expires_at, clock_timestamp() + make_interval(secs => keep_s)),
            table_bytes = (SELECT sum(size_bytes) FROM segments WHERE job_id = id)
        WHERE {jobs} AND CASE WHEN active AND computed THEN
            NOT EXISTS (SELECT FROM unarchived_segments WHERE job_id = id AND awaited OFFSET 0)
            AND (tiles_unarchived = 0 OR repairing OR NOT {STORE_REFUSES}) END"""


_SAME_TILE = "job_id = %(id)s AND tile = given.tile OFFSET 0"  # looked up, so that no other tile is read
IN_TWO_RACKS = """(
    SELECT count(DISTINCT machine) > 1 AND count(DISTINCT coalesce(nullif(rack, ''), machine)) > 1
    FROM members WHERE name = ANY (holders))"""

# `new` has the segments that are not good yet. One that was computed before must have the same entries again.
# One whose tiles are all empty has no bytes, and so nothing to archive or to scrub. If the segments would
# take a job beyond its budget, nothing is recorded. A done job that did not wait for a segment's
# archiving does not wait for that of its new copies either, since the store may be away.
_IS_BOUNDED = "state = 'running'"  # a repair only replaces what was counted
_ADD_SEGMENTS = f"""
WITH new AS (
    SELECT DISTINCT ON (given.tile) given.*, 1 + cardinality(given.following) AS tiles,
        before.tile IS NOT NULL AS again, waiting.size_bytes AS replaced,
        given.size - coalesce(before.size_bytes, 0) AS growth,
        before.entries_hash <> given.entries_hash OR before.following <> given.following AS differs
    FROM (
        SELECT given.*, attempt FROM jobs, json_to_recordset(%(tiles)s::json) AS given (
            tile int, digest text, size bigint, entries_hash text, holders text[], decoded boolean,
            repeated boolean, following int[], index text)
        WHERE {_HELD} AND {_IN_GRID}) AS given
    LEFT JOIN LATERAL (SELECT * FROM segments WHERE {_SAME_TILE}) AS before ON true
    LEFT JOIN LATERAL (SELECT * FROM unarchived_segments WHERE {_SAME_TILE}) AS waiting ON true
    WHERE before.good IS NOT true
), within_budget AS (
    SELECT FROM jobs WHERE {_HELD} AND CASE WHEN EXISTS (SELECT FROM new WHERE growth > 0) AND {_IS_BOUNDED}
        THEN committed_bytes + (SELECT sum(growth) FROM new) <= table_bytes ELSE true END
), sound AS (
    SELECT * FROM new WHERE differs IS NOT true AND EXISTS (TABLE within_budget)
), added AS (
    INSERT INTO segments (
        job_id, tile, good, digest, size_bytes, entries_hash, checked_at, following, index, attempt)
    SELECT %(id)s, tile, true, digest, size, entries_hash, CASE WHEN size > 0 THEN now() END, following,
        decode(index, 'base64'), attempt
    FROM sound
    ON CONFLICT (job_id, tile) DO UPDATE SET good = true, digest = excluded.digest,
        size_bytes = excluded.size_bytes, entries_hash = excluded.entries_hash,
        checked_at = excluded.checked_at, index = excluded.index, pack = NULL, start = 0, source = NULL
), held AS (
    INSERT INTO unarchived_segments
    SELECT %(id)s, tile, %(epoch)s, digest, size, holders,
        %(wait_for_archive)s OR NOT {IN_TWO_RACKS}, again, tiles
    FROM sound WHERE size > 0
    ON CONFLICT (job_id, tile) DO UPDATE SET epoch = excluded.epoch, digest = excluded.digest,
        size_bytes = excluded.size_bytes, holders = excluded.holders, again = true,
        awaited = excluded.awaited
            AND (unarchived_segments.awaited OR (SELECT NOT repairing FROM jobs WHERE id = %(id)s))
), emptied AS (
    DELETE FROM unarchived_segments WHERE job_id = %(id)s
        AND tile = ANY (ARRAY(SELECT tile FROM sound WHERE size = 0 AND replaced IS NOT NULL))
)
UPDATE jobs SET progress = CASE WHEN repairing THEN progress ELSE %(progress)s::json END,
    workers = CASE WHEN repairing THEN workers ELSE coalesce(%(workers)s::json, workers) END,
    repair_waits_for = CASE WHEN repairing THEN %(waiting_for)s::text END,
    rank = greatest(rank, %(rank)s::float8), work = greatest(work, %(work)s::float8),
    failed_epochs = CASE WHEN total.segments > 0 THEN '{{}}' ELSE failed_epochs END,
    tiles_committed = tiles_committed + total.tiles, committed_bytes = committed_bytes + total.growth,
    tiles_decoded = tiles_decoded + total.decoded, tiles_repeated = tiles_repeated + total.repeated,
    tiles_unarchived = tiles_unarchived + total.behind, unarchived_bytes = unarchived_bytes + total.bytes
FROM (SELECT count(*) AS segments, coalesce(sum(growth), 0) AS growth,
    coalesce(sum(tiles) FILTER (WHERE NOT again), 0) AS tiles,
    coalesce(sum(tiles) FILTER (WHERE decoded AND NOT again), 0) AS decoded,
    coalesce(sum(tiles) FILTER (WHERE repeated AND NOT again), 0) AS repeated,
    coalesce(sum(tiles * ((size > 0)::int - (replaced IS NOT NULL)::int)), 0) AS behind,
    coalesce(sum(size - coalesce(replaced, 0)), 0) AS bytes FROM sound) AS total
WHERE {_HELD} AND EXISTS (TABLE within_budget);
"""


def fail(reason: str) -> str:
    """The start of a statement that fails jobs, for a reason given in SQL. A repair's job stays done."""
    return f"""
        UPDATE jobs SET state = CASE WHEN repairing THEN state ELSE 'failed' END, repairing = false,
            error = {reason}, lease_until = NULL, ended_at = coalesce(ended_at, clock_timestamp()),
            failed_epochs = '{{}}', computed = false"""


FAIL = fail("%(reason)s")

_STOP = f"UPDATE jobs SET waits_for_bytes = %(wants)s, epoch = epoch + 1, lease_until = NULL WHERE {_HELD}"
_WITHIN_QUOTA = "(%(quota)s = 0 OR stored_bytes(user_name) - table_bytes + %(wants)s <= %(quota)s)"
_OVER_QUOTA = f"{FAIL} WHERE {_HELD} AND table_bytes < %(wants)s AND NOT {_WITHIN_QUOTA};"
_LARGEST = f"""SELECT {largest_beside("jobs.a, jobs.b")} AS bytes, {HAS_MINIMUM} AS has_minimum
    FROM jobs WHERE id = %(id)s"""
_RAISE_BUDGET = f"UPDATE jobs SET table_bytes = greatest(table_bytes, %(wants)s) WHERE {_HELD}"

# A part that is sent again may have grown meanwhile, and the two may arrive in either order.
_ADD_TIMELINE = f"""
INSERT INTO timeline_parts AS part
SELECT id, epoch, %(first_row)s, %(row_count)s, %(timeline)s::json
FROM jobs WHERE {_HELD}
ON CONFLICT (job_id, epoch, first_row) DO UPDATE SET row_count = excluded.row_count, spans = excluded.spans
    WHERE excluded.row_count > part.row_count;
"""

# The counter would do, if no two segments could have the same tile.
_GOOD = "FROM segments WHERE job_id = id AND good"
_HAS_EVERY_TILE = f"""{GRID_SIZE} = (
    SELECT count(DISTINCT tile) FROM (SELECT unnest(tile || following) AS tile {_GOOD}) AS named
    WHERE {_IN_GRID})"""
# That takes 0.3 s for a million tiles, so a larger table is counted by a call that locks nothing. Within an
# epoch good segments are only ever added, and so the count holds while their number is the same.
_IS_HUGE = f"{GRID_SIZE} > {TILES_COUNTED_UNDER_LOCK}"
_COUNT = f"SELECT (SELECT count(*) {_GOOD}) AS counted FROM jobs WHERE {_HELD} AND {_HAS_EVERY_TILE}"
_END = f"""
UPDATE jobs SET computed = true, lease_until = NULL WHERE {_HELD}
    AND CASE WHEN {_IS_HUGE} THEN %(counted)s = (SELECT count(*) {_GOOD}) ELSE {_HAS_EVERY_TILE} END;
{finish("id = %(id)s")};
"""

# `wants` is the budget that the segments which were not taken would need.
_OUTCOME = f"""
SELECT active AND NOT computed AS open, (active AND computed) OR (state = 'done' AND error IS NULL) AS whole,
    differs, CASE WHEN growth > 0 AND {_IS_BOUNDED} THEN committed_bytes + growth END AS wants,
    {_IS_HUGE} AS is_huge,
    table_bytes AS has, user_name AS user, {seconds("accepted_at")} AS accepted_at,
    {seconds("coalesce(granted_at, started_at)")} AS granted_at
FROM jobs, (
    SELECT min(given.tile) FILTER (WHERE given.entries_hash <> found.entries_hash
            OR found.following <> given.following) AS differs,
        sum(size - coalesce(size_bytes, 0))::bigint AS growth
    FROM json_to_recordset(%(tiles)s::json)
        AS given (tile int, size bigint, entries_hash text, following int[])
    LEFT JOIN LATERAL (SELECT * FROM segments WHERE {_SAME_TILE}) AS found ON true
    WHERE found.good IS NOT true) AS refused
WHERE id = %(id)s AND epoch = %(epoch)s AND {_OWN}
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
        self._claims = Claims(database)
        self._live_workers: int | None = None  # at the last claim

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
        self._live_workers = live_workers
        values = self._limits() | {
            "owner": owner,
            "lease_s": lease_s,
            "overdue": None if overdue is None else list(overdue),
            "limit": max(0, limit),
            "per_user": per_user,
            "size_class": size_class,
        }
        claims = []
        for row in await self._claims.take(values):
            try:
                claim = msgspec.convert(row | {"done": ()}, Claim, str_keys=True)
            except msgspec.ValidationError as error:
                await self.owner_failed(row["job_id"], row["epoch"], f"its plan cannot be read: {error}")
                continue
            if claim.plan.has_marker_lists:  # which may take megabytes
                for found in await self._database.run(_MARKER_LISTS, {"id": claim.job_id}):
                    claim = msgspec.structs.replace(claim, marker_lists=found["marker_lists"] or b"")
            claims.append(await self.with_segments(claim) if claim.epoch > 1 else claim)
        return claims

    def _limits(self) -> dict[str, Any]:
        config, live = self._config, self._live_workers or 0
        return {
            "live_workers": live,
            "backlog_limit": backlog_limit(config, live),
            "room": configured_bytes(config),
            "quota": config.policy.quota_bytes,
        }

    async def with_segments(self, claim: Claim) -> Claim:
        """Whatever changes them meanwhile raises the epoch too, so the pages need no common snapshot."""
        done, lost, page = array("i"), list[tuple[int, ...]](), {"last": -1, "found": SEGMENTS_PER_CALL}
        while page["found"] == SEGMENTS_PER_CALL:
            [row] = await self._database.run(_SEGMENTS, {"id": claim.job_id, "after": page["last"]})
            done.extend(chain.from_iterable(_decode_tiles(row["good"])))
            lost += _decode_tiles(row["lost"])
            page = row
        holders = await self._database.run(_FORMER_HOLDERS, {"id": claim.job_id}) if lost else []
        former = frozenset(row["name"] for row in holders)
        return msgspec.structs.replace(claim, done=done, lost=tuple(lost), former_holders=former)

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
            "wait_for_archive": self._config.policy.wait_for_archive,
            "progress": as_json(msgspec.structs.replace(progress, timeline=None, workers=None)),
            "workers": None if progress.workers is None else as_json(progress.workers),
            "waiting_for": progress.waiting_for and _storable(progress.waiting_for),
            "rank": progress.rank,
            "work": progress.work,
            "timeline": as_json(timeline),
            "first_row": progress.timeline_from,
            "row_count": len(timeline),
            "counted": None,
        }
        # The first statement locks the job's row, so the fence cannot move under the others.
        sql = LOCK_JOB + _ADD_SEGMENTS + _ADD_TIMELINE * bool(timeline) + _END * finished + _OUTCOME
        rows = await self._database.run(sql, values)
        if rows and (job := rows[0])["open"] and job["differs"] is None and (job["wants"] or 0) > job["has"]:
            await self._ask_for_more(job, {"id": job_id, "epoch": epoch, "owner": owner})
            rows = await self._database.run(sql, values)
        if finished and rows and rows[0]["open"] and rows[0]["is_huge"]:
            counted = await self._database.run(_COUNT, values, deadline_s=COUNT_S)
            rows = await self._database.run(sql, values | next(iter(counted), {}))
        match rows:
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

    async def _ask_for_more(self, job: Row, held: dict[str, Any]) -> None:
        """Afterwards the job has the budget that it wants, or has stopped or failed."""
        ask = Ask(held["id"], job["wants"], job["accepted_at"], job["has"], granted_at=job["granted_at"])
        limits, per_user = self._limits(), self._config.policy.running_jobs_per_user
        no_job: Row = {"limit": 0, "per_user": per_user, "size_class": None, "lease_s": 0, "overdue": []}
        [largest] = await self._database.run(_LARGEST, limits | held, confirm=False)
        quota = limits["quota"]
        reason = outgrown(quota, limits["room"], has_minimum=largest["has_minimum"])
        for _ in range(TRIES):
            allocator, room = await self._claims.allocator(limits | no_job)
            # Headroom would count against a quota, and could fail another job of the same user.
            budget = allocator.grow(ask, headroom=not quota)
            lock, has_room, least_free = guard(allocator, room)
            if budget is not None:
                change = f"{_RAISE_BUDGET} AND {has_room}"
            elif largest["bytes"] is not None and ask.wants > largest["bytes"]:
                change = f"{FAIL} WHERE {_HELD}"
            else:
                change = _STOP
            sql = ONE_AT_A_TIME + lock + _OVER_QUOTA if quota else lock
            sql += f"{change}; SELECT 1 FROM jobs WHERE {_HELD} AND table_bytes < %(wants)s"
            asked = {"user": job["user"], "wants": budget or ask.wants, "reason": reason}
            if not await self._database.run(sql, limits | held | asked | {"least_free": least_free}):
                return
        raise Unavailable("others kept taking the store's room while a job asked for more")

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
