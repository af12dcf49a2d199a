"""Accepting jobs, and what their users may see of them and do to them."""

import secrets
from collections.abc import AsyncIterator, Callable
from datetime import datetime
from typing import Any

import msgspec

from kinmul.config import PolicySettings
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.access.audit import LOG
from kinmul.ledger.access.sharing import RESULT_IS_SHARED, newest_shared, shared_with
from kinmul.ledger.database import IN_INDEX_ORDER, PLAN_AFRESH, Database, as_json
from kinmul.ledger.records.cohorts import VISIBLE, readable_by
from kinmul.ledger.records.limits import BACKLOG_BYTES, ONE_AT_A_TIME, WITHIN_QUOTA, over_quota
from kinmul.ledger.records.ownership import ABANDONED, JobProgress
from kinmul.ledger.records.room import (
    LARGEST_BESIDE_COHORTS,
    STANDING,
    TABLE_CAN_FIT,
    Standing,
    store_too_small,
)
from kinmul.ledger.records.segments import lacks_archived
from kinmul.planning.plan import Plan
from kinmul.protocol.models import TIMELINE_PAGE, WITHDRAWN, State

SEARCHED = 50_000  # jobs that one search looks at, so that it does not slow down as the ledger grows


class JobRequest(msgspec.Struct, frozen=True, kw_only=True):
    """What a user asked for.

    `request_hash` is of the request as it was written, and `resolved_hash` of the same with the cohorts'
    contents in place of their names. `content` is a hash of all that decides the table's entries.
    """

    user: str
    key: str | None
    request_hash: str
    resolved_hash: str
    content: str
    a: str
    b: str
    version: str
    attempt: str | None = None  # names all copies of one request, so that its sender can withdraw them


class Work(msgspec.Struct, frozen=True, kw_only=True):
    """How a table is to be computed."""

    plan: Plan
    effort: float  # `Forecast.effort`
    table_bytes: int
    size_class: int
    rank: float
    forecast_s: float | None = None
    bearable_losses: int | None = None  # of the pool's workers
    marker_lists: bytes | None = None


class StoredTable(msgspec.Struct, frozen=True):
    """A finished job whose table another might reuse."""

    id: str
    content: str
    plan: Plan
    table_bytes: int


class Precedents(msgspec.Struct, frozen=True):
    """What a user's earlier jobs mean for the next."""

    key_taken: bool
    stored: list[StoredTable]
    unfinished: list[float]  # multiply-adds of each
    in_service: tuple[float, float] | None  # the rank and multiply-adds of anybody's most urgent running job
    served: list[tuple[float, float]]  # the same of the user's latest done jobs that passed one still running
    served_work: float | None  # the multiply-adds of all such jobs, if the user's clock tells them


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    user: str
    key: str | None
    request_hash: str
    resolved_hash: str
    a: str
    b: str
    a_name: str | None
    b_name: str | None
    shared_with: list[str]
    state: State
    plan: Plan  # of the stored table, so with its sides exchanged if `transposed`
    transposed: bool
    reused: bool
    stripes: int
    needs: int
    bearable_losses: int | None
    owner: str | None
    epoch: int
    lapsed: bool  # it has work left, and its owner's lease has run out
    progress: JobProgress | None
    forecast_s: float | None
    place: int | None
    at_limit: bool  # its user has as many jobs of its size running as one may
    tiles_total: int
    tiles_committed: int
    tiles_decoded: int
    tiles_repeated: int
    tiles_unarchived: int
    tiles_adopted: int = 0
    no_room: str | None  # why the store refuses its tiles
    table_id: str
    computed: bool  # it waits only for the archive
    backlog_bytes: int  # of the whole archive, if the job is queued
    standing: Standing | None = None  # while it has no budget to run with
    workers: list[str] | None = None  # earlier versions had them in `progress`
    repairing: bool
    repair_waits_for: str | None = None
    error: str | None
    table_bytes: int
    accepted_at: datetime
    started_at: datetime | None
    ended_at: datetime | None
    expires_at: datetime | None
    version: str

    @property
    def short_of_bytes(self) -> int | None:
        """How many more the store must have free, if the job waits for them."""
        return self.standing.short_of_bytes if self.standing else None

    @property
    def held_back(self) -> bool:
        """Whether the room that it would take is kept for the job that has the turn."""
        return bool(self.standing and self.standing.held_back)


# `t` is the job that computed the table. The subqueries run only if some job in the answer is queued.
_ANYBODYS = f"""
WITH places AS (
    SELECT json_object_agg(id, place)::jsonb AS of_job FROM (
        SELECT id, row_number() OVER (ORDER BY rank) AS place FROM jobs WHERE active AND state = 'queued'
    ) AS queue
), limits AS (
    SELECT user_name, size_class FROM jobs WHERE active AND state <> 'queued'
    GROUP BY 1, 2 HAVING count(*) >= %(per_user)s
)
SELECT j.id, j.user_name AS user, j.key, j.request_hash, j.resolved_hash,
    j.a_name, j.b_name, {shared_with("j.id")},
    j.a, j.b, j.state, j.plan, j.transposed,
    j.id <> t.id AS reused, j.stripes, j.needs, j.owner, j.epoch, j.progress, j.forecast_s,
    t.repairing, t.repair_waits_for, t.error, t.bearable_losses,
    t.table_bytes, j.accepted_at, j.started_at, j.ended_at, j.expires_at, t.version,
    CASE WHEN t.triangle THEN t.grid_rows::bigint * (t.grid_rows + 1) / 2
        ELSE t.grid_rows::bigint * t.grid_columns END AS tiles_total,
    t.tiles_committed, t.tiles_decoded, t.tiles_repeated, t.tiles_unarchived, t.no_room, j.table_id,
    t.tiles_adopted, j.computed, CASE j.state WHEN 'queued' THEN {BACKLOG_BYTES} ELSE 0 END AS backlog_bytes,
    {STANDING} AS standing, j.workers,
    coalesce(j.active AND NOT j.computed AND j.{ABANDONED}, false) AS lapsed,
    CASE j.state WHEN 'queued' THEN ((SELECT of_job FROM places) ->> j.id)::int END AS place,
    j.state = 'queued' AND (j.user_name, j.size_class) IN (SELECT * FROM limits) AS at_limit
FROM jobs j JOIN jobs t ON t.id = j.table_id
WHERE NOT j.deleted
"""
_RECORDS = f"{_ANYBODYS} AND (%(user)s IS NULL OR j.user_name = %(user)s)"
_VISIBLE = f"j.id = %(id)s AND (%(user)s IS NULL OR j.user_name = %(user)s OR {RESULT_IS_SHARED})"
_ONE = f"{_RECORDS} AND j.id = %(id)s"
_ACCEPTED = f"{_RECORDS} AND (j.id = %(id)s OR j.key = %(key)s)"
_MINE = "id = %(id)s AND NOT deleted AND (%(user)s IS NULL OR user_name = %(user)s)"
_UNFINISHED = "FROM jobs WHERE active AND user_name = %(user)s"
_KEY_IS_SPENT = "EXISTS (SELECT FROM jobs WHERE user_name = %(user)s AND key = spent_key(%(user)s, %(key)s))"
_KEY_TAKEN = f"(EXISTS (SELECT FROM jobs WHERE user_name = %(user)s AND key = %(key)s) OR {_KEY_IS_SPENT})"
# In a rolling upgrade, 0.3.0 could give its new kinds of plan to workers that misread them.
_MAY_BE_MISREAD = "(t.protocol = 20 AND starts_with(t.version, '0.3.0'))"
# A repair is no obstacle while the holders may still serve all that it computes.
_REUSABLE = f"""
    FROM jobs j JOIN jobs t ON t.id = j.table_id
    WHERE j.user_name = %(user)s AND j.state = 'done' AND NOT j.deleted
        AND CASE WHEN t.repairing THEN NOT {lacks_archived("t.id")} ELSE true END
        AND t.error IS NULL AND NOT t.rounded_twice AND NOT {_MAY_BE_MISREAD}
        AND j.accepted_at > (SELECT coalesce(max(at), '-infinity') FROM accepted_losses)
"""


LATEST_SERVED = 200  # of a user's jobs, and as many deleted ones. It bounds the rows that `precedents` reads
_CLOCK = "(SELECT coalesce(sum(work), 0) FROM totals WHERE user_name = %(user)s)"


def _passing(order: str, limit: int) -> str:
    """A query for the user's jobs that may have passed a running one. Deleted ones have their own index."""
    return " UNION ALL ".join(
        f"""(SELECT rank, work, state, accepted_at, users_clock FROM jobs
            WHERE user_name = %(user)s AND {which} AND accepted_at > (SELECT min(accepted_at) FROM running)
            ORDER BY accepted_at {order} LIMIT {limit})"""
        for which in ("NOT deleted", "deleted")
    )


# A popular table has thousands of jobs, so only the newest few with each content are looked at.
# A job that waits for something is not in service, or it would stop the clock of the ranks.
# A restore sets the clocks back, and an earlier version's jobs have not noted theirs.
_PRECEDENTS = f"""
WITH running AS MATERIALIZED (
    SELECT rank, work, accepted_at, strpos(progress::text, '"waiting_for":"') > 0 AS waits FROM jobs
    WHERE active AND state = 'running' AND NOT computed AND waits_for_bytes IS NULL),
own AS ({_passing("DESC", LATEST_SERVED)}), earliest AS ({_passing("ASC", 1)})
SELECT {_KEY_TAKEN} AS key_taken,
    (SELECT coalesce(json_agg(work), '[]') {_UNFINISHED}) AS unfinished,
    (SELECT json_build_array(rank, work) FROM running WHERE waits IS NOT true ORDER BY rank LIMIT 1)
        AS in_service,
    (SELECT coalesce(json_agg(json_build_array(rank, work)), '[]') FROM (
        SELECT * FROM own WHERE state = 'done' ORDER BY accepted_at DESC LIMIT 40) AS latest) AS served,
    (SELECT work FROM (SELECT {_CLOCK} - users_clock AS work FROM earliest ORDER BY accepted_at LIMIT 1)
        AS since WHERE work >= 0) AS served_work,
    (SELECT coalesce(json_agg(found), '[]') FROM (
        SELECT DISTINCT ON (table_id) recent.* FROM unnest(%(contents)s::text[]) AS wanted, LATERAL (
            SELECT j.id, j.table_id, t.content, t.plan, t.table_bytes {_REUSABLE} AND j.content = wanted
            ORDER BY j.accepted_at DESC LIMIT 50) AS recent
        LIMIT 20) AS found) AS stored
"""

# Whoever deletes a cohort waits for this lock, so the collector sees the new job before the cohort's end.
# OFFSET makes PostgreSQL find them by their IDs, and not among all the cohorts that are ready.
_COHORTS_HELD = f"""
    (SELECT count(*) FROM (
        SELECT * FROM cohorts WHERE id IN (%(a)s, %(b)s) ORDER BY id OFFSET 0 FOR SHARE) AS cohorts
    WHERE {VISIBLE})
    = CASE WHEN %(a)s = %(b)s THEN 1 ELSE 2 END"""
_REQUEST = """id, user_name, key, request_hash, resolved_hash, content, a, b, version, keep_s, a_name, b_name,
    users_clock"""
# An earlier version goes by the name of the newest that the user may read.
_CALLED = f"""(SELECT coalesce(c.name, (
        SELECT name || ' (version ' || 1 + coalesce(c.earlier_count, 0) || ')'
        FROM (SELECT * FROM cohorts WHERE lineage = c.lineage OFFSET 0) AS versions
        WHERE {readable_by("%(user)s")} ORDER BY samples DESC LIMIT 1), c.source)
    FROM cohorts c WHERE c.id = {{}})"""
_REQUESTED = f"""%(id)s, %(user)s, %(key)s, %(request_hash)s, %(resolved_hash)s, %(content)s, %(a)s, %(b)s,
    %(version)s, %(keep_s)s, {_CALLED.format("%(a)s")}, {_CALLED.format("%(b)s")}, {_CLOCK}"""
_GRID = "grid_rows, grid_columns, triangle"
_HOW = f"table_id, transposed, plan, {_GRID}, stripes, needs, work, size_class, rank, table_bytes, state"

# The time tells a job that this transaction has stored from one that an earlier try of the same call did.
# A copy of a colleague's cohort is still their data, so their log shows its use too.
_LOG_USE = f"""
{LOG} SELECT j.user_name, 'use', c.id, c.user_name, j.id FROM jobs j JOIN cohorts c ON c.id = ANY (ARRAY(
    SELECT unnest(ARRAY[id, borrowed_from]) FROM cohorts WHERE id IN (%(a)s, %(b)s)))
WHERE j.id = %(id)s AND j.accepted_at >= now();"""

# The two numbers keep these locks apart from all others, whatever a user calls an attempt.
_ATTEMPT = "('attempt ' || %(user)s || ' ' || %(attempt)s::text)"
_LOCK_ATTEMPT = f"SELECT pg_advisory_xact_lock(1, hashtext({_ATTEMPT}));"
_WITHDRAWN = f"EXISTS (SELECT FROM idempotency_keys WHERE key = {_ATTEMPT})"
_WITHDRAW = f"{_LOCK_ATTEMPT} INSERT INTO idempotency_keys SELECT {_ATTEMPT} ON CONFLICT DO NOTHING"

# A late copy of this call must not bring back the ID of a job that has been deleted and forgotten.
_ACCEPT = f"""
{_LOCK_ATTEMPT}
{ONE_AT_A_TIME}
INSERT INTO jobs ({_REQUEST}, {_HOW}, forecast_s, bearable_losses, protocol, marker_lists)
SELECT {_REQUESTED}, %(id)s, false, %(plan)s, %(grid_rows)s, %(grid_columns)s, %(triangle)s, %(stripes)s,
    %(needs)s, %(work)s, %(size_class)s, %(rank)s, %(table_bytes)s, 'queued', %(forecast_s)s, %(bearable)s,
    %(protocol)s, %(lists)s
WHERE (SELECT count(*) {_UNFINISHED}) < %(queued)s AND {WITHIN_QUOTA} AND {_COHORTS_HELD}
    AND {TABLE_CAN_FIT} AND NOT EXISTS (SELECT FROM tombstones WHERE prefix = 'tables/' || %(id)s)
    AND NOT {_WITHDRAWN} AND NOT {_KEY_TAKEN}
ON CONFLICT DO NOTHING;
{_LOG_USE}
{_ACCEPTED}
"""

# Reuse keeps a table for another period. So it passes a job that has the turn, as a new table would.
_MAY_PASS = "(j.expires_at IS NULL OR t.table_bytes <= ALL (SELECT largest_passing FROM room_turn))"
_REUSE = f"""
{_LOCK_ATTEMPT}
WITH source AS (SELECT t.* {_REUSABLE} AND j.id = %(source)s AND {_MAY_PASS} FOR SHARE OF j)
INSERT INTO jobs ({_REQUEST}, {_HOW}, ended_at, expires_at)
SELECT {_REQUESTED}, id, content <> %(content)s, plan, {_GRID}, stripes, needs, 0, 0, 0, 0, 'done',
    clock_timestamp(), clock_timestamp() + make_interval(secs => %(keep_s)s)
FROM source WHERE {_COHORTS_HELD} AND NOT {_WITHDRAWN} AND NOT {_KEY_TAKEN} ON CONFLICT DO NOTHING;
{_LOG_USE}
{_ACCEPTED}
"""

# The parts that a page lies in, or a single row of nulls for a job that has none.
_TIMELINE = f"""
WITH numbered AS (
    SELECT epoch, first_row, row_count, sum(row_count) OVER (ORDER BY epoch, first_row) - row_count AS before,
        greatest(0, %(start)s::bigint + CASE WHEN %(start)s < 0 THEN sum(row_count) OVER () ELSE 0 END)
            AS start
    FROM timeline_parts WHERE job_id = %(id)s)
SELECT page.* FROM jobs j LEFT JOIN LATERAL (
    SELECT spans, before, start - before AS skipped
    FROM numbered JOIN timeline_parts USING (epoch, first_row, row_count)
    WHERE job_id = %(id)s AND before + row_count > start AND before < start + {TIMELINE_PAGE}) AS page ON true
WHERE NOT deleted AND {_VISIBLE} ORDER BY before
"""

_CANCEL = f"""
UPDATE jobs SET state = 'cancelled', ended_at = clock_timestamp(), lease_until = NULL
WHERE {_MINE} AND state IN ('queued', 'running');
"""
_DELETION = "('deletion ' || %(user)s || ' ' || %(id)s || ' ' || %(key)s::text)"
# The lock makes a copy of the request wait, so that its last statement sees what the first has done.
_DELETE = f"""
{_CANCEL}
SELECT FROM jobs WHERE {_MINE} FOR NO KEY UPDATE;
WITH deleted AS (UPDATE jobs SET deleted_at = now() WHERE {_MINE} RETURNING id),
logged AS ({LOG} SELECT %(user)s, 'delete', id, %(user)s, NULL FROM deleted),
noted AS (INSERT INTO idempotency_keys SELECT {_DELETION} FROM deleted ON CONFLICT DO NOTHING)
SELECT 1 AS found FROM deleted UNION SELECT 1 FROM idempotency_keys WHERE key = {_DELETION}
"""


def _among(ids: str) -> str:
    """The newest records of the jobs in this array.

    OFFSET 0 keeps PostgreSQL from walking all jobs by time.
    """
    return f"""SELECT * FROM ({_ANYBODYS} AND j.id = ANY ({ids}) OFFSET 0) AS found
        ORDER BY accepted_at DESC LIMIT %(limit)s"""


def _search(condition: str, of_one_user: bool) -> str:
    """A query for the IDs of jobs that have each word of %(search)s in their cohorts' names.

    The user is given as a range, so that only the index of their own jobs can serve the order.
    """
    return f"""SELECT id FROM (
            SELECT id, a, b, key, user_name, lower(concat(a_name, ' ', b_name)) AS names FROM jobs j
            WHERE NOT deleted AND (%(user)s IS NULL OR user_name BETWEEN %(user)s AND %(user)s)
                AND {condition}
            ORDER BY {"user_name DESC, " * of_one_user}accepted_at DESC LIMIT {SEARCHED}) AS recent
        WHERE %(search)s IN (id, a, b, key, user_name) OR NOT EXISTS (
            SELECT FROM unnest(string_to_array(lower(%(search)s), ' ')) AS word WHERE strpos(names, word) = 0)
        LIMIT %(limit)s"""


class Jobs:
    """Where `user` may be None, that means anybody's job, and is for administrators."""

    def __init__(self, database: Database, policy: PolicySettings, room: int) -> None:
        self._database = database
        self._policy = policy
        self._room = room

    async def precedents(self, user: str, key: str | None, contents: list[str]) -> Precedents:
        """Advice only: `accept` and `reuse` check again under their locks."""
        values = {"user": user, "key": key, "contents": contents}
        [row] = await self._database.run(_PRECEDENTS, values, confirm=False)
        return msgspec.convert(row, Precedents)

    async def first_stored(self, user: str, contents: list[str]) -> list[StoredTable]:
        """A table of the user's for each of the first few of these contents that have one."""
        sql = f"""SELECT found.* FROM unnest(%(contents)s::text[]) AS wanted, LATERAL (
            SELECT j.id, t.content, t.plan, t.table_bytes {_REUSABLE} AND j.content = wanted
            ORDER BY j.accepted_at DESC LIMIT 1) AS found WHERE content = wanted LIMIT 4"""
        return await self._database.read(StoredTable, sql, {"user": user, "contents": contents})

    async def accept(self, request: JobRequest, work: Work) -> JobRecord:
        """Stores the job with its plan, unless its key has a job already: then that one is returned."""
        plan = work.plan
        values = self._values_of(request) | {
            "plan": as_json(plan),
            "stripes": plan.stripe_count,
            "grid_rows": plan.grid[0],
            "grid_columns": plan.grid[1],
            "triangle": plan.symmetric,
            "needs": max(2, plan.needed) if plan.pinned else 2,
            "work": work.effort,
            "size_class": work.size_class,
            "rank": work.rank,
            "forecast_s": work.forecast_s,
            "protocol": plan.protocol,
            "lists": work.marker_lists,
            "bearable": work.bearable_losses,
            "table_bytes": work.table_bytes,
            "size": work.table_bytes + len(work.marker_lists or b""),
            "quota": self._policy.quota_bytes,
            "room": self._room,
            "queued": self._policy.queued_jobs_per_user,
        }
        for job in await self._records(_ACCEPT, values):
            return job
        raise await self._why_not(values)

    async def reuse(self, request: JobRequest, source_id: str) -> JobRecord | None:
        """A job that is done from the start. None if its source or a cohort has gone, or must make room."""
        return next(iter(await self._records(_REUSE, self._values_of(request) | {"source": source_id})), None)

    async def withdraw(self, user: str, attempt: str) -> None:
        """Afterwards no copy of that request makes a job."""
        await self._database.run(_WITHDRAW, {"user": user, "attempt": attempt})

    async def get(self, user: str | None, job_id: str) -> JobRecord | None:
        """One of the user's jobs, or one that was shared with them."""
        return next(
            iter(await self._records(f"{_ANYBODYS} AND {_VISIBLE}", {"user": user, "id": job_id})), None
        )

    async def with_key(self, user: str, key: str | None) -> JobRecord | None:
        return next(iter(await self._records(_ACCEPTED, {"user": user, "key": key, "id": None})), None)

    async def newest(
        self, user: str | None, state: State | None, before: str | None, limit: int, search: str = ""
    ) -> list[JobRecord]:
        listed = f"""(%(state)s IS NULL OR j.state = %(state)s)
            AND (%(id)s IS NULL OR j.accepted_at < (SELECT accepted_at FROM jobs WHERE {_MINE}))"""
        sql = f"{_RECORDS} AND {listed} ORDER BY j.accepted_at DESC LIMIT %(limit)s"
        if search:
            sql = IN_INDEX_ORDER + _among(f"ARRAY({_search(listed, user is not None)})")
        values = {"user": user, "state": state, "id": before, "limit": limit, "search": search}
        return await self._records(PLAN_AFRESH + sql, values)

    async def shared_with(self, user: str, before: str | None, limit: int) -> list[JobRecord]:
        """The jobs that are shared with the user or their groups, newest first."""
        older = f"(%(id)s IS NULL OR created_at < (SELECT accepted_at FROM jobs j WHERE {_VISIBLE}))"
        readable = f"EXISTS (SELECT FROM jobs j WHERE j.id = shares.subject AND {RESULT_IS_SHARED} OFFSET 0)"
        sql = _among(newest_shared("job", "%(limit)s", f"{older} AND {readable}"))
        return await self._records(sql, {"user": user, "id": before, "limit": limit})

    async def queue(self, user: str | None, limit: int) -> list[JobRecord]:
        sql = f"{_RECORDS} AND j.active ORDER BY j.state = 'queued', j.rank LIMIT %(limit)s"
        return await self._records(sql, {"user": user, "limit": limit})

    async def timeline(self, user: str | None, job_id: str, start: int = 0) -> list[list[Any]] | None:
        """A page of rows from number `start`, which counts from the end if it is negative."""
        values = {"user": user, "id": job_id, "start": start}
        if not (parts := await self._database.run(_TIMELINE, values)):
            return None
        rows = [row for part in parts for row in part["spans"] or ()]
        return rows[parts[0]["skipped"] or 0 :][:TIMELINE_PAGE]

    async def cancel(self, user: str | None, job_id: str) -> JobRecord | None:
        return next(iter(await self._records(_CANCEL + _ONE, {"user": user, "id": job_id})), None)

    async def delete(self, user: str, job_id: str, key: str | None = None) -> bool:
        """Hides the job at once. Its table goes when no other job shares it.

        False if there is no such job, unless a request with this `key` has deleted it.
        """
        values = {"user": user, "id": job_id, "key": key or secrets.token_hex(12)}  # it may be sent twice
        return bool(await self._database.run(_DELETE, values))

    async def counts(self) -> dict[str, int]:
        """Jobs in each state."""
        sql = "SELECT state, sum(jobs)::bigint AS count FROM totals WHERE state IS NOT NULL GROUP BY state"
        return {row["state"]: row["count"] for row in await self._database.run(sql, confirm=False)}

    async def endings(self, begun: Callable[[], None] = lambda: None) -> AsyncIterator[tuple[str, str]]:
        """The ID and state of each job as it ends or is 'archived', until the connection is lost."""
        async for payload in self._database.listen("ended", begun):
            job_id, _, state = payload.partition(" ")
            yield job_id, state

    def _values_of(self, request: JobRequest) -> dict[str, Any]:
        made = {"id": f"j-{secrets.token_hex(10)}", "keep_s": self._policy.keep_tables_s or None}
        return msgspec.structs.asdict(request) | made

    async def _records(self, sql: str, values: dict[str, Any]) -> list[JobRecord]:
        limits = {"per_user": self._policy.running_jobs_per_user, "room": self._room}
        return await self._database.read(JobRecord, sql, values | limits)

    async def _why_not(self, values: dict[str, Any]) -> Exception:
        sql = f"""SELECT (SELECT count(*) {_UNFINISHED}) AS unfinished,
            CASE WHEN %(quota)s > 0 THEN stored_bytes(%(user)s) END AS stored,
            {WITHIN_QUOTA} AS fits, {_COHORTS_HELD} AS there, {_KEY_TAKEN} AS key_taken,
            {LARGEST_BESIDE_COHORTS} AS largest, {TABLE_CAN_FIT} AS can_fit, {_WITHDRAWN} AS withdrawn"""
        [row] = await self._database.run(sql, values)
        if row["key_taken"]:
            return key_spent(values["key"])
        if not row["there"]:
            return Refused("not-found", "a cohort was deleted while the job was being submitted")
        if not row["fits"]:
            return over_quota("table", values["size"], row["stored"], values["quota"])
        if not row["can_fit"]:
            return store_too_small(values["table_bytes"], row["largest"])
        if row["unfinished"] >= values["queued"]:
            return too_many(row["unfinished"])
        if row["withdrawn"]:
            return Refused("bad-input", WITHDRAWN)
        return Unavailable("there was no room for the job a moment ago, but now there is; submit it again")


def key_spent(key: str | None) -> Refused:
    return Refused("not-found", f"the job with the key {key!r} was deleted; choose another key")


def too_many(unfinished: int) -> Refused:
    return Refused(
        "no-room",
        f"you have {unfinished:,} unfinished jobs, which is the limit; wait for some, or cancel them",
    )
