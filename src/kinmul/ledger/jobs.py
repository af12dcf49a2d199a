"""Accepting jobs, and what their users may see of them and do to them."""

import secrets
from collections.abc import AsyncIterator
from datetime import datetime
from typing import Any

import msgspec

from kinmul.config import Policy
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.cohorts import VISIBLE
from kinmul.ledger.database import Database, as_json
from kinmul.ledger.limits import ONE_AT_A_TIME, WITHIN_QUOTA, over_quota
from kinmul.ledger.ownership import Progress
from kinmul.scheduling.plan import Plan
from kinmul.wire import State


class Order(msgspec.Struct, frozen=True, kw_only=True):
    """A request, with the digests that the migration describes."""

    user: str
    key: str | None
    worded: str
    meant: str
    content: str
    a: str
    b: str
    version: str


class Work(msgspec.Struct, frozen=True, kw_only=True):
    """How a table is to be computed."""

    plan: Plan
    multiply_adds: float
    table_bytes: int
    size_class: int
    rank: float


class Stored(msgspec.Struct, frozen=True):
    """A finished job whose table another might reuse."""

    id: str
    content: str
    plan: Plan
    table_bytes: int


class Precedents(msgspec.Struct, frozen=True):
    """What a user's earlier jobs mean for the next."""

    key_taken: bool
    stored: list[Stored]
    unfinished: list[float]  # multiply-adds of each


class JobRecord(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    user: str
    key: str | None
    worded: str
    meant: str
    a: str
    b: str
    state: State
    plan: Plan  # of the stored table, so with its sides exchanged if `transposed`
    transposed: bool
    reused: bool
    stripes: int
    needs: int
    owner: str | None
    epoch: int
    lapsed: bool  # it has work left, and its owner's lease has run out
    progress: Progress | None
    place: int | None
    at_limit: bool  # its user has as many jobs of its size running as one may
    repairing: bool
    error: str | None
    table_bytes: int
    accepted_at: datetime
    started_at: datetime | None
    ended_at: datetime | None
    expires_at: datetime | None


# `t` is the job that computed the table. The subqueries run only if some job in the answer is queued.
_RECORDS = """
WITH places AS (
    SELECT json_object_agg(id, place)::jsonb AS of_job FROM (
        SELECT id, row_number() OVER (ORDER BY rank) AS place FROM jobs WHERE active AND state = 'queued'
    ) AS queue
), limits AS (
    SELECT user_name, size_class FROM jobs WHERE active AND state <> 'queued'
    GROUP BY 1, 2 HAVING count(*) >= %(per_user)s
)
SELECT j.id, j.user_name AS user, j.key, j.worded, j.meant, j.a, j.b, j.state, j.plan, j.transposed,
    j.id <> t.id AS reused, j.stripes, j.needs, j.owner, j.epoch, j.progress, t.repairing, t.error,
    t.table_bytes, j.accepted_at, j.started_at, j.ended_at, j.expires_at,
    coalesce(j.active AND j.lease_until < now(), false) AS lapsed,
    CASE j.state WHEN 'queued' THEN ((SELECT of_job FROM places) ->> j.id)::int END AS place,
    j.state = 'queued' AND (j.user_name, j.size_class) IN (SELECT * FROM limits) AS at_limit
FROM jobs j JOIN jobs t ON t.id = j.table_id
WHERE NOT j.deleted AND (%(user)s IS NULL OR j.user_name = %(user)s)
"""
_ONE = f"{_RECORDS} AND j.id = %(id)s"
_ACCEPTED = f"{_RECORDS} AND (j.id = %(id)s OR j.key = %(key)s)"
_MINE = "id = %(id)s AND NOT deleted AND (%(user)s IS NULL OR user_name = %(user)s)"
_UNFINISHED = "FROM jobs WHERE active AND user_name = %(user)s"
_KEY_TAKEN = "EXISTS (SELECT FROM jobs WHERE user_name = %(user)s AND key = %(key)s)"
_REUSABLE = """
    FROM jobs j JOIN jobs t ON t.id = j.table_id
    WHERE j.user_name = %(user)s AND j.state = 'done' AND NOT j.deleted
        AND NOT t.repairing AND t.error IS NULL
"""

_PRECEDENTS = f"""
SELECT {_KEY_TAKEN} AS key_taken,
    (SELECT coalesce(json_agg(work), '[]') {_UNFINISHED}) AS unfinished,
    (SELECT coalesce(json_agg(found), '[]') FROM (
        SELECT DISTINCT ON (t.id) j.id, t.content, t.plan, t.table_bytes {_REUSABLE}
            AND j.content = ANY (%(contents)s::text[]) LIMIT 20) AS found) AS stored
"""

# Whoever deletes a cohort waits for this lock, so the collector sees the new job before the cohort's end.
_COHORTS_HELD = f"""
    (SELECT count(*) FROM (
        SELECT FROM cohorts WHERE id IN (%(a)s, %(b)s) AND {VISIBLE} ORDER BY id FOR SHARE) AS held)
    = CASE WHEN %(a)s = %(b)s THEN 1 ELSE 2 END"""
_ORDER = "id, user_name, key, worded, meant, content, a, b, version, keep_s"
_ORDERED = (
    "%(id)s, %(user)s, %(key)s, %(worded)s, %(meant)s, %(content)s, %(a)s, %(b)s, %(version)s, %(keep_s)s"
)
_HOW = "table_id, transposed, plan, stripes, needs, work, size_class, rank, table_bytes, state"

_ACCEPT = f"""
{ONE_AT_A_TIME}
WITH accepted AS (
    INSERT INTO jobs ({_ORDER}, {_HOW})
    SELECT {_ORDERED}, %(id)s, false, %(plan)s, %(stripes)s, %(needs)s, %(work)s, %(size_class)s, %(rank)s,
        %(size)s, 'queued'
    WHERE (SELECT count(*) {_UNFINISHED}) < %(queued)s AND {WITHIN_QUOTA} AND {_COHORTS_HELD}
    ON CONFLICT DO NOTHING RETURNING id
)
INSERT INTO chunks (job_id, chunk) SELECT id, unnest(%(chunks)s::int[]) FROM accepted;
{_ACCEPTED}
"""

_REUSE = f"""
WITH source AS (SELECT t.* {_REUSABLE} AND j.id = %(source)s FOR SHARE OF j)
INSERT INTO jobs ({_ORDER}, {_HOW}, ended_at, expires_at)
SELECT {_ORDERED}, id, content <> %(content)s, plan, stripes, needs, 0, 0, 0, 0, 'done',
    clock_timestamp(), clock_timestamp() + make_interval(secs => %(keep_s)s)
FROM source WHERE {_COHORTS_HELD} ON CONFLICT DO NOTHING;
{_ACCEPTED}
"""

_CANCEL = f"""
UPDATE jobs SET state = 'cancelled', ended_at = clock_timestamp(), lease_until = NULL
WHERE {_MINE} AND state IN ('queued', 'running');
"""


class Jobs:
    """Where `user` may be None, that means anybody's job, and is for administrators."""

    def __init__(self, database: Database, policy: Policy) -> None:
        self._database = database
        self._policy = policy

    async def precedents(self, user: str, key: str | None, contents: list[str]) -> Precedents:
        """Advice only: `accept` and `reuse` check again under their locks."""
        values = {"user": user, "key": key, "contents": contents}
        [row] = await self._database.run(_PRECEDENTS, values, confirm=False)
        return msgspec.convert(row, Precedents)

    async def accept(self, order: Order, work: Work) -> JobRecord:
        """Stores the job with its plan, unless its key has a job already: then that one is returned."""
        plan = work.plan
        values = self._values_of(order) | {
            "plan": as_json(plan),
            "stripes": len(plan.stripes),
            "chunks": list(plan.chunks),
            "needs": max(2, plan.needed) if plan.pinned else 2,
            "work": work.multiply_adds,
            "size_class": work.size_class,
            "rank": work.rank,
            "size": work.table_bytes,
            "quota": self._policy.quota_bytes,
            "queued": self._policy.queued_jobs_per_user,
        }
        for job in await self._records(_ACCEPT, values):
            return job
        raise await self._why_not(values)

    async def reuse(self, order: Order, source_id: str) -> JobRecord | None:
        """A job that is done from the start, or None if the source or a cohort has just gone."""
        return next(iter(await self._records(_REUSE, self._values_of(order) | {"source": source_id})), None)

    async def get(self, user: str | None, job_id: str) -> JobRecord | None:
        return next(iter(await self._records(_ONE, {"user": user, "id": job_id})), None)

    async def with_key(self, user: str, key: str | None) -> JobRecord | None:
        return next(iter(await self._records(_ACCEPTED, {"user": user, "key": key, "id": None})), None)

    async def newest(
        self, user: str | None, state: State | None, before: str | None, limit: int
    ) -> list[JobRecord]:
        sql = f"""{_RECORDS} AND (%(state)s IS NULL OR j.state = %(state)s)
            AND (%(id)s IS NULL OR j.accepted_at < (SELECT accepted_at FROM jobs WHERE {_MINE}))
            ORDER BY j.accepted_at DESC LIMIT %(limit)s"""
        return await self._records(sql, {"user": user, "state": state, "id": before, "limit": limit})

    async def queue(self, user: str | None, limit: int) -> list[JobRecord]:
        sql = f"{_RECORDS} AND j.active ORDER BY j.state = 'queued', j.rank LIMIT %(limit)s"
        return await self._records(sql, {"user": user, "limit": limit})

    async def timeline(self, user: str | None, job_id: str) -> list[list[Any]] | None:
        sql = f"SELECT coalesce(timeline, '[]') AS timeline FROM jobs WHERE {_MINE}"
        rows = await self._database.run(sql, {"user": user, "id": job_id})
        return rows[0]["timeline"] if rows else None

    async def cancel(self, user: str | None, job_id: str) -> JobRecord | None:
        return next(iter(await self._records(_CANCEL + _ONE, {"user": user, "id": job_id})), None)

    async def delete(self, user: str, job_id: str) -> bool:
        """Hides the job at once. Its table goes when no other job shares it."""
        sql = f"{_CANCEL} UPDATE jobs SET deleted_at = now() WHERE {_MINE} RETURNING 1"
        return bool(await self._database.run(sql, {"user": user, "id": job_id}))

    async def counts(self) -> dict[str, int]:
        """Jobs in each state."""
        sql = "SELECT state, count(*) FROM jobs WHERE NOT deleted GROUP BY state"
        return {row["state"]: row["count"] for row in await self._database.run(sql, confirm=False)}

    async def endings(self) -> AsyncIterator[tuple[str, str]]:
        """The ID and state of each job as it ends, on any coordinator, until the connection is lost."""
        async for payload in self._database.listen("ended"):
            job_id, _, state = payload.partition(" ")
            yield job_id, state

    def _values_of(self, order: Order) -> dict[str, Any]:
        made = {"id": f"j-{secrets.token_hex(10)}", "keep_s": self._policy.keep_tables_s or None}
        return msgspec.structs.asdict(order) | made

    async def _records(self, sql: str, values: dict[str, Any]) -> list[JobRecord]:
        return await self._database.read(
            JobRecord, sql, values | {"per_user": self._policy.running_jobs_per_user}
        )

    async def _why_not(self, values: dict[str, Any]) -> Exception:
        sql = f"""SELECT (SELECT count(*) {_UNFINISHED}) AS unfinished,
            CASE WHEN %(quota)s > 0 THEN stored_bytes(%(user)s) END AS stored,
            {WITHIN_QUOTA} AS fits, {_COHORTS_HELD} AS there, {_KEY_TAKEN} AS key_taken"""
        [row] = await self._database.run(sql, values)
        if row["key_taken"]:
            return key_spent(values["key"])
        if not row["there"]:
            return Refused("not-found", "a cohort was deleted while the job was being submitted")
        if not row["fits"]:
            return over_quota("table", values["size"], row["stored"], values["quota"])
        if row["unfinished"] >= values["queued"]:
            return too_many(row["unfinished"])
        return Unavailable("there was no room for the job a moment ago, but now there is; submit it again")


def key_spent(key: str | None) -> Refused:
    return Refused("not-found", f"the job with the key {key!r} was deleted; choose another key")


def too_many(unfinished: int) -> Refused:
    return Refused(
        "no-room",
        f"you have {unfinished:,} unfinished jobs, which is the limit; wait for some, or cancel them",
    )
