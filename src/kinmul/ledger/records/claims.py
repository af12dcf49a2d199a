"""Choosing which jobs start, and giving them their budgets.

A coordinator reads the heads of the queue and the room, decides by `budgets.Allocator`, and then writes. The
write takes effect only if what the decision rested on still holds. Otherwise it reads again.
"""

from collections import Counter
from collections.abc import Sequence
from typing import Any

import msgspec

from kinmul.budgets import PATIENCE_S, SOON_S, Allocator, Ask, Expiring, Room, Survey, Turn
from kinmul.ledger.database import Database, Row, as_json
from kinmul.ledger.records.limits import BACKLOG_BYTES
from kinmul.ledger.records.room import (
    ANY_STOPPED,
    AS_ROOM,
    FREE,
    LARGEST_QUEUED,
    MOST_CONNECTIONS,
    RESERVING,
    RESERVING_LITTLE,
    UNRESERVED,
)
from kinmul.ledger.records.usage import CPU_S_BY_KIND
from kinmul.protocol.tasks import PROTOCOL

CLOCK_SLACK_S = 5  # a smaller step of the clock is waited out
AT_ONCE = 32  # jobs in one write, whose answer has their plans and must fit the socket's buffer
TRIES = 16  # in a row that other coordinators have forestalled
BRIEF_S = 600  # a job that runs for longer may be stuck, so its table is not expected to expire soon
DELETING_S = 60  # within which the store's measurement shows what a job has given back

BEGUN = "(state = 'running' OR repairing) AND NOT computed"
# A lease that ends later than a new one would was given before the ledger's clock was put back.
LAPSED = f"""lease_until NOT BETWEEN clock_timestamp()
    AND clock_timestamp() + make_interval(secs => %(lease_s)s + {CLOCK_SLACK_S})"""
_UNOWNED = f"""(lease_until IS NULL
    OR ({LAPSED}) AND (%(overdue)s::text[] IS NULL OR id = ANY (%(overdue)s::text[])))"""
_HAS_WORKERS = "needs <= %(live_workers)s"
READABLE = f"protocol <= {PROTOCOL}"  # a later version's plan is left to its own coordinators
_RUNNING = f"{BEGUN} AND waits_for_bytes IS NULL"


def seconds(time: str) -> str:
    return f"extract(epoch FROM {time})::float8"


class _Job(msgspec.Struct, frozen=True, array_like=True):
    """One that has no owner."""

    id: str
    user: str
    size_class: int
    epoch: int
    rank: float
    accepted_at: float
    is_queued: bool
    table_bytes: int
    waits_for_bytes: int | None
    has_workers: bool

    @property
    def lane(self) -> tuple[str, int]:
        return self.user, self.size_class

    @property
    def ask(self) -> Ask | None:
        """None if it goes on with the budget that it has."""
        if self.is_queued:
            return Ask(self.id, self.table_bytes, self.accepted_at)
        if self.waits_for_bytes is None:
            return None
        return Ask(self.id, self.waits_for_bytes, self.accepted_at, self.table_bytes, stopped=True)


_JOB = f"""json_build_array(id, user_name, size_class, epoch, rank, {seconds("accepted_at")},
    state = 'queued', table_bytes, waits_for_bytes, {_HAS_WORKERS})"""

# A lane is one user's jobs of one size class. Each takes one step in the index, however long it is.
_LANES = """RECURSIVE lanes AS (
    (SELECT user_name, size_class FROM jobs WHERE state = 'queued' ORDER BY user_name, size_class LIMIT 1)
    UNION ALL SELECT next.* FROM lanes, LATERAL (
        SELECT user_name, size_class FROM jobs
        WHERE state = 'queued' AND (user_name, size_class) > (lanes.user_name, lanes.size_class)
        ORDER BY user_name, size_class LIMIT 1) AS next)"""
_IN_LANE = "user_name = lanes.user_name AND size_class = lanes.size_class"
_LANE = f"""SELECT {_JOB} AS job, id, rank FROM jobs
    WHERE state = 'queued' AND {_IN_LANE} AND {_HAS_WORKERS} AND {READABLE}"""

_STATE = f"""{AS_ROOM} AS room, {seconds("now()")} AS now,
    (SELECT json_build_object('job', job_id, 'since', {seconds("since")}, 'until', {seconds("until")},
        'largest_passing', largest_passing) FROM room_turn) AS turn"""
_OWNERLESS = f"""{BACKLOG_BYTES} AS backlog_bytes,
    (SELECT coalesce(json_agg({_JOB}), '[]') FROM jobs WHERE {BEGUN} AND {_UNOWNED} AND {READABLE})
        AS begun,
    (SELECT coalesce(json_agg(json_build_array(user_name, size_class, jobs)), '[]') FROM (
        SELECT user_name, size_class, count(*) AS jobs FROM jobs WHERE {_RUNNING} GROUP BY 1, 2) AS lanes
    ) AS running"""

# Enough while nobody lacks room.
_GLANCE = f"""
WITH {_LANES}
SELECT {_STATE}, {_OWNERLESS}, {LARGEST_QUEUED} AS largest_queued, {ANY_STOPPED} AS any_stopped,
    (SELECT coalesce(json_agg(job), '[]') FROM (
        SELECT job FROM lanes, LATERAL ({_LANE} ORDER BY rank LIMIT greatest(0, least(%(limit)s,
            %(per_user)s - (SELECT count(*) FROM jobs WHERE {_RUNNING} AND {_IN_LANE})))) AS heads
        WHERE size_class = coalesce(%(size_class)s, size_class) ORDER BY rank LIMIT %(limit)s) AS first
    ) AS queued
"""


def _expiring(done: str, running: str) -> str:
    """A table goes with the last job that reads it, and a reuse counts as a new grant."""
    return f"""(SELECT json_build_object('size', coalesce(sum(table_bytes), 0), 'passed',
            coalesce(sum(table_bytes) FILTER (WHERE granted_at >= (SELECT since FROM room_turn)), 0))
        FROM (SELECT made.table_bytes, greatest(made.granted_at, readers.accepted_at) AS granted_at
            FROM (SELECT table_id, max(accepted_at) AS accepted_at FROM (
                SELECT table_id, accepted_at FROM jobs WHERE {done} AND NOT deleted OFFSET 0) AS due
                GROUP BY table_id) AS readers,
            LATERAL (SELECT table_bytes, granted_at FROM jobs WHERE id = readers.table_id OFFSET 0) AS made
            WHERE NOT EXISTS (SELECT FROM (
                SELECT deleted, expires_at FROM jobs WHERE table_id = readers.table_id OFFSET 0) AS others
                WHERE NOT deleted AND ({done}) IS NOT TRUE OFFSET 0)
            UNION ALL SELECT table_bytes, granted_at FROM jobs
            WHERE state = 'running' AND waits_for_bytes IS NULL AND {_HAS_WORKERS} AND {running}
        ) AS tables)"""


_BRIEF = f"started_at > now() - interval '{BRIEF_S} s' AND coalesce(forecast_s, 0) <= {BRIEF_S}"
_OVERDUE = f"""EXISTS (SELECT FROM jobs WHERE active AND (state = 'queued' OR waits_for_bytes IS NOT NULL)
    AND accepted_at <= now() - interval '{PATIENCE_S} s')"""

# For each job that waits for a budget, the tables of later jobs that will never expire.
_WAITS = "active AND (state = 'queued' OR waits_for_bytes IS NOT NULL)"
_STAYS = """state IN ('running', 'done') AND waits_for_bytes IS NULL AND expires_at IS NULL
    AND coalesce(keep_s, 0) = 0"""
_LATER = f"""(SELECT coalesce(json_object_agg(id, json_build_object('size', size, 'passed', passed)), '{{}}')
    FROM (SELECT id, {_WAITS} AS waits, sum(table_bytes) FILTER (WHERE {_STAYS}) OVER later AS size,
            coalesce(sum(table_bytes) FILTER (
                WHERE {_STAYS} AND granted_at >= (SELECT since FROM room_turn)) OVER later, 0) AS passed
        FROM jobs WHERE NOT deleted AND accepted_at BETWEEN
            (SELECT min(accepted_at) FROM (SELECT accepted_at FROM jobs WHERE {_WAITS} OFFSET 0) AS waiting)
            AND now()
        WINDOW later AS (ORDER BY accepted_at DESC)) AS sums
    WHERE waits AND size > 0)"""

# When room is short, a lane's smallest jobs may pass its first ones.
_SURVEY = f"""
WITH {_LANES}
SELECT {_STATE}, {_OWNERLESS},
    (SELECT coalesce(json_agg(job), '[]') FROM (
        SELECT DISTINCT ON (id) job FROM lanes, LATERAL (
            ({_LANE} ORDER BY rank LIMIT %(per_user)s)
            UNION ALL ({_LANE} ORDER BY table_bytes, rank LIMIT %(per_user)s)
            UNION ALL ({_LANE} AND id = (SELECT job_id FROM room_turn))) AS heads) AS found
    ) AS queued,
    {_expiring(f"expires_at <= now() + interval '{SOON_S} s'", f"keep_s <= {SOON_S} AND {_BRIEF}")} AS soon,
    CASE WHEN {_OVERDUE} THEN {_expiring("expires_at IS NOT NULL", "keep_s > 0")} END AS ever,
    {_LATER} AS later,
    EXISTS (SELECT FROM jobs WHERE state = 'running' AND restarted_at > now() - interval '{DELETING_S} s')
        AS is_deleting
"""


class _Found(msgspec.Struct, frozen=True):
    room: Room
    now: float
    turn: Turn | None
    backlog_bytes: int
    begun: list[_Job]
    running: list[tuple[str, int, int]]
    queued: list[_Job]
    largest_queued: int = 0
    any_stopped: bool = False
    soon: Expiring = Expiring()
    ever: Expiring | None = None
    is_deleting: bool = False
    later: dict[str, Expiring] = {}

    @property
    def is_short(self) -> bool:
        wanted = max(self.largest_queued, sum(job.table_bytes for job in self.queued))
        return bool(self.turn or self.any_stopped or self.room.crowding_user or self.room.lacking(wanted))

    @property
    def startable(self) -> list[_Job]:
        return [job for job in self.queued if not self.room.is_kept_from(job.user, job.table_bytes)]

    def allocator(self) -> Allocator:
        waiting = [ask for job in self.begun + self.startable if job.has_workers and (ask := job.ask)]
        ever = self.ever or self.soon
        return Allocator(
            Survey(self.room, self.now, waiting, self.soon, ever, self.turn, self.is_deleting, self.later)
        )


_SET_TURN = """
INSERT INTO room_turn VALUES (true, %(job)s, to_timestamp(%(since)s), to_timestamp(%(until)s), %(passing)s)
ON CONFLICT (only_row) DO UPDATE SET job_id = excluded.job_id, since = excluded.since, until = excluded.until,
    largest_passing = excluded.largest_passing
"""

# Coordinators count a user's running jobs one after another.
_LOCK_LANES = """SELECT pg_advisory_xact_lock(2, lane) FROM (
    SELECT DISTINCT hashtext(name) AS lane FROM unnest(%(users)s::text[]) AS name ORDER BY 1) AS lanes;"""
_LOCK_QUOTAS = "SELECT FROM users WHERE name = ANY (%(users)s::text[]) ORDER BY name FOR NO KEY UPDATE;"


def starting_again(locked: str) -> str:
    """A statement that drops all tiles of some jobs. `locked` is a query for their `id` and `attempt`.

    The new name's prefix has never been deleted. The former one is emptied by the collector.
    A job that waits for a budget gives up the one that it has.
    """
    return f"""
WITH locked AS ({locked}), forgotten AS (
    DELETE FROM segments WHERE job_id = ANY (ARRAY(SELECT id FROM locked))
), not_archived AS (
    DELETE FROM unarchived_segments WHERE job_id = ANY (ARRAY(SELECT id FROM locked))
), buried AS (
    INSERT INTO tombstones SELECT 'tables/' || id || attempt FROM locked ON CONFLICT DO NOTHING
)
UPDATE jobs SET attempt = '_' || left(gen_random_uuid()::text, 8), epoch = epoch + 1, restarted_at = now(),
    table_bytes = CASE WHEN waits_for_bytes IS NULL THEN table_bytes ELSE 0 END,
    committed_bytes = 0, unarchived_bytes = 0, no_room = NULL, computed = false, lease_until = NULL,
    tiles_committed = 0, tiles_decoded = 0, tiles_repeated = 0, tiles_unarchived = 0, tiles_adopted = 0
WHERE id = ANY (ARRAY(SELECT id FROM locked));
"""


_RESTART = starting_again("""
    SELECT id, attempt FROM jobs
    JOIN unnest(%(restarted)s::text[], %(their_epochs)s::int[]) AS seen (id, epoch) USING (id, epoch)
    WHERE id = ANY (%(restarted)s::text[]) AND state = 'running' AND waits_for_bytes IS NOT NULL
    FOR NO KEY UPDATE OF jobs SKIP LOCKED""")

# A stopped job whose user's quota has filled meanwhile goes on with the budget that it has, and asks again.
# A repair gets the plan with its own cohorts' facts. `progress` may have a NUL, so it is read as text.
_TAKE = f"""
WITH chosen AS (
    SELECT found.id, more FROM json_to_recordset(%(chosen)s::json)
        AS given (id text, epoch int, place int, more bigint),
    LATERAL (SELECT id FROM jobs AS lanes
        WHERE id = given.id AND epoch = given.epoch AND active AND NOT computed AND {_UNOWNED}
            AND (state <> 'queued'
                OR place + (SELECT count(*) FROM jobs WHERE {_RUNNING} AND {_IN_LANE}) <= %(per_user)s)
        FOR NO KEY UPDATE SKIP LOCKED) AS found
    WHERE {{has_room}}
)
UPDATE jobs SET owner = %(owner)s, epoch = epoch + 1, started_at = coalesce(started_at, clock_timestamp()),
    lease_until = clock_timestamp() + make_interval(secs => %(lease_s)s),
    state = CASE state WHEN 'queued' THEN 'running' ELSE state END, waits_for_bytes = NULL,
    granted_at = CASE WHEN state = 'queued' OR waits_for_bytes IS NOT NULL THEN now() ELSE granted_at END,
    table_bytes = CASE WHEN waits_for_bytes IS NULL THEN table_bytes
        WHEN %(quota)s = 0 THEN waits_for_bytes
        WHEN stored_bytes(user_name) + (SELECT more FROM chosen WHERE id = jobs.id) <= %(quota)s
        THEN waits_for_bytes ELSE table_bytes END
WHERE id = ANY (ARRAY(SELECT id FROM chosen))
RETURNING id AS job_id, attempt, user_name AS user, epoch, rank, work, forecast_s, owner, size_class,
    coalesce(CASE WHEN attempt <> '' THEN substring(progress::text, '"stripes_done":([0-9]+)')::int END, 0)
        AS stripes_shown,
    coalesce(substring(progress::text, '"steps_done":([0-9]+)')::int, 0) AS steps_shown,
    coalesce({CPU_S_BY_KIND}, '{{}}') AS cpu_s_shown,
    CASE epoch WHEN 1 THEN 0 ELSE greatest(0, {seconds("clock_timestamp() - started_at")}) END AS running_s,
    plan::jsonb || coalesce((SELECT jsonb_build_object('a', facts) FROM cohorts WHERE id = repair_a), '{{}}')
        || coalesce((SELECT jsonb_build_object('b', facts) FROM cohorts WHERE id = repair_b), '{{}}')
        || CASE WHEN rounded_twice
            THEN jsonb_build_object('reducer', (plan::jsonb -> 'reducer') || '{{"rounded_twice": true}}')
            ELSE '{{}}' END
        || coalesce((SELECT jsonb_build_object('b', own.facts, 'model', model.facts)
            FROM cohorts own, cohorts model
            WHERE plan -> 'model' IS NOT NULL AND own.id = repair_a AND model.id = repair_b), '{{}}') AS plan
"""


def guard(allocator: Allocator, room: Room, *, after_restarts: bool = False) -> tuple[str, str, int]:
    """A lock, a condition under which the allocator's grants still stand, and its %(least_free)s."""
    if allocator.slack is None or room.free is None:
        return "", "true", 0
    if after_restarts:  # which the store's measurement does not show yet
        return RESERVING, f"coalesce({UNRESERVED} >= %(least_free)s, true)", allocator.granted
    least_free, beside = room.free - allocator.slack, MOST_CONNECTIONS * allocator.granted
    has_room = f"coalesce({FREE} >= %(least_free)s, true)"
    if 2 * beside <= allocator.slack:
        return RESERVING_LITTLE, has_room, least_free + beside
    return RESERVING, has_room, least_free


class Claims:
    """`values` are the parameters of the statements above."""

    def __init__(self, database: Database) -> None:
        self._database = database

    async def take(self, values: dict[str, Any]) -> list[Row]:
        """Makes the caller the owner of up to `limit` jobs, and returns them in the order of their ranks."""
        taken: list[Row] = []
        forestalled = 0
        while forestalled < TRIES:
            left = values["limit"] - len(taken)
            chosen, rows = await self._take_some(values | {"limit": min(AT_ONCE, left)}, taken)
            taken += rows
            if not chosen or (rows and (chosen < AT_ONCE or len(rows) >= left)):
                break
            forestalled += not rows
        return sorted(taken, key=lambda row: row["rank"])

    async def allocator(self, values: dict[str, Any]) -> tuple[Allocator, Room]:
        found = await self._find(values)
        return found.allocator(), found.room

    async def _find(self, values: dict[str, Any]) -> _Found:
        for sql in (_GLANCE, _SURVEY):
            [row] = await self._database.run(sql, values, confirm=False)
            if not (found := msgspec.convert(row, _Found)).is_short:
                break
        return found

    async def _take_some(self, values: dict[str, Any], taken: Sequence[Row]) -> tuple[int, list[Row]]:
        """How many it chose, and those of them that it got."""
        found, own = await self._find(values), {row["job_id"] for row in taken}
        allocator = found.allocator()
        due = [job for job in _in_order(found, values) if job.id not in own]
        chosen, restarted = _choose(due, found, allocator, values)
        rows = await self._write(chosen, restarted, found, allocator, values) if chosen else []
        if len(rows) == len(chosen) and values["live_workers"] >= 2:  # or this coordinator may be cut off
            await self._record_turn(found.turn, allocator.turn)
        return len(chosen), rows

    async def _write(
        self, chosen: list[_Job], restarted: list[_Job], found: _Found, allocator: Allocator, values: Row
    ) -> list[Row]:
        places, more, given = Counter[tuple[str, int]](), Counter[str](), []
        for job in chosen:
            places[job.lane] += job.is_queued
            more[job.user] += (job.waits_for_bytes or job.table_bytes) - job.table_bytes
            given.append(
                {"id": job.id, "epoch": job.epoch, "place": places[job.lane], "more": more[job.user]}
            )
        lock, has_room, least_free = guard(allocator, found.room, after_restarts=bool(restarted))
        sql = _LOCK_QUOTAS * bool(values["quota"] and more.total()) + _LOCK_LANES + lock
        sql += _RESTART * bool(restarted) + _TAKE.replace("{has_room}", has_room)
        written = {
            "chosen": as_json(given),
            "users": list(more),
            "least_free": least_free,
            "restarted": [job.id for job in restarted],
            "their_epochs": [job.epoch for job in restarted],
        }
        return await self._database.run(sql, values | written)

    async def _record_turn(self, before: Turn | None, turn: Turn | None) -> None:
        if turn is None and before is not None:
            await self._database.run("DELETE FROM room_turn", confirm=False)
        elif turn is not None and turn != before:
            values = {
                "job": turn.job,
                "since": turn.since,
                "until": turn.until,
                "passing": turn.largest_passing,
            }
            await self._database.run(_SET_TURN, values, confirm=False)


def _in_order(found: _Found, values: dict[str, Any]) -> list[_Job]:
    """Jobs that have begun come first, whatever the pool looks like, so that somebody says what they lack."""
    queued = found.startable if found.backlog_bytes <= values["backlog_limit"] else []
    jobs = [job for job in found.begun + queued if values["size_class"] in (None, job.size_class)]
    return sorted(jobs, key=lambda job: (job.is_queued, job.rank, job.accepted_at))


def _choose(
    due: list[_Job], found: _Found, allocator: Allocator, values: dict[str, Any]
) -> tuple[list[_Job], list[_Job]]:
    """The jobs to take, and those that must start again to make room for the first of them."""
    running = Counter({(user, size_class): jobs for user, size_class, jobs in found.running})
    chosen, refused = list[_Job](), list[Ask]()
    for job in due:
        if len(chosen) >= values["limit"] or (job.is_queued and running[job.lane] >= values["per_user"]):
            continue
        if (ask := job.ask) and not allocator.grant(ask):
            refused += [ask] * job.has_workers
        else:
            chosen.append(job)
            running[job.lane] += job.is_queued
    if decided := allocator.grant_by_restarting(refused):
        by_id = {job.id: job for job in found.begun + found.queued}
        return [by_id[decided[0].job], *chosen], [by_id[ask.job] for ask in decided[1]]
    return chosen, []
