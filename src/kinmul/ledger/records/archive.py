"""The archive's backlog: the tiles that are committed, and so far lie only on the workers' disks."""

from collections.abc import Collection, Mapping, Sequence

import msgspec

from kinmul.analyses.kinds import OF_SEVERAL_STEPS
from kinmul.config import MIB, Config
from kinmul.ledger.connect import current_connection, short_connection
from kinmul.ledger.database import Database, as_json
from kinmul.ledger.records.ownership import IN_TWO_RACKS, LOCK_JOB, finish
from kinmul.ledger.records.room import HAS_MINIMUM
from kinmul.ledger.records.segments import WANTED_S, job_of
from kinmul.ledger.schema import LEDGER_NAME

TILES_AT_ONCE = 1024  # that one call returns, shared among the tables
FEWEST_OF_A_TABLE = 16
TABLES_AT_ONCE = 256
LEASE_S = 3
# A table's first bytes are archived at once. They cost little, and show early whether the store takes them.
RESTS_BEYOND_BYTES = 64 * MIB
BEFORE_READING_S = 2.0  # from a job's end, within which its reader has usually begun
READING_S = 4.0  # from a download's last request for URLs. One of 64 MB/s or more asks again within that


class UnarchivedTile(msgspec.Struct, frozen=True):
    table_id: str
    tile: int
    epoch: int
    digest: str
    size_bytes: int
    holders: tuple[str, ...]
    ledger: str = ""  # that it was read from. A restored one has the same tiles, but another store
    again: bool = False  # it was computed before, so the store may have a rotten copy
    wanted: bool = False  # by a reader who could not get it from its holders
    pack: str | None = None  # once it is stored with others: their object's digest, and its place in that
    start: int = 0
    awaited: bool = False  # its job is not done without a copy in the store, or in another rack
    job_epoch: int = 0  # when it was found to lie in one rack


class LateSegment(msgspec.Struct, frozen=True):
    """One for which a reader's request is late at all of its holders."""

    table_id: str
    holders: tuple[str, ...]
    epoch: int  # that committed these copies
    again: bool  # it has been computed again before
    has_steps: bool  # so it can be computed again only with all of its job
    job_s: float  # that its job took or, if a fault held that up, should have taken


class UnarchivedTable(msgspec.Struct, frozen=True):
    id: str
    awaited: bool  # somebody waits until it is archived
    tiles: list[UnarchivedTile]
    more: bool  # there may be tiles after these
    sparse: bool = False
    growing: bool = False  # further tiles are being computed
    may_rest: bool = False  # it is large, and archiving it now would slow its job or its download


# Tables that nobody can read any more keep their rows until the collector comes by.
_BEHIND = """tiles_unarchived > 0 AND state IN ('running', 'done')
    AND (NOT deleted OR EXISTS (SELECT FROM jobs j WHERE j.table_id = jobs.id AND NOT j.deleted OFFSET 0))"""

_NOT_ANOTHERS = """NOT EXISTS (
    SELECT FROM archive_leases WHERE job_id = jobs.id AND archiver <> %(archiver)s OFFSET 0)"""
_MAY_BE_STUCK = "(repairing OR error IS NOT NULL)"
_OLDEST = f"AND {_BEHIND} AND {_NOT_ANOTHERS} ORDER BY accepted_at LIMIT {TABLES_AT_ONCE}"
# The oldest tables, and those that somebody waits for. Tables with lost tiles cannot take all the places.
_DUE = f"""ARRAY(
    (SELECT id FROM jobs WHERE NOT {_MAY_BE_STUCK} {_OLDEST})
    UNION (SELECT id FROM jobs WHERE {_MAY_BE_STUCK} {_OLDEST})
    UNION SELECT job_id FROM wanted_segments
    UNION SELECT job_id FROM archive_leases WHERE hurried_until > now()
    UNION SELECT unnest(%(hurried)s::text[]))"""
_DUE_JOBS = f"(SELECT * FROM jobs WHERE id = ANY ({_DUE}) OFFSET 0) AS jobs"
# A deleted cohort is erased only once its tables are archived, so those do not rest.
_MAY_REST = f"""committed_bytes > {RESTS_BEYOND_BYTES} AND no_room IS NULL
    AND NOT ({HAS_MINIMUM} OR repairing)
    AND (active OR ended_at > now() - interval '{BEFORE_READING_S} s' OR read_until > now())
    AND NOT EXISTS (SELECT FROM cohorts WHERE cohorts.state <> 'ready'
        AND cohorts.id IN (coalesce(repair_a, a), coalesce(repair_b, b)) OFFSET 0)"""
# Rows that an archiver has locked are passed over, or it and a drain could each wait for the other.
_HURRY = f"""UPDATE archive_leases SET hurried_until = now() + interval '{WANTED_S} s'
WHERE job_id = ANY (ARRAY(
    SELECT job_id FROM archive_leases WHERE job_id = ANY (%(hurried)s::text[]) FOR UPDATE SKIP LOCKED))"""

# A lease only spares work that is safe to do twice. One that ends later than a new one would was given before
# the clock was put back. Archivers take turns here, so that two cannot each hold a row that the other wants.
_BACKLOG = f"""
SELECT pg_advisory_xact_lock(hashtext('kinmul archive leases'));
DELETE FROM archive_leases WHERE lease_until NOT BETWEEN now() AND now() + 2 * interval '{LEASE_S} s';
DELETE FROM wanted_segments WHERE (job_id, tile) IN (
    SELECT job_id, tile FROM wanted_segments WHERE until < now() FOR UPDATE SKIP LOCKED);
INSERT INTO archive_leases SELECT id, %(archiver)s, now() + interval '{LEASE_S} s' FROM {_DUE_JOBS}
WHERE {_BEHIND} AND NOT EXISTS (
    SELECT FROM archive_leases WHERE job_id = jobs.id
        AND (archiver <> %(archiver)s OR lease_until > now() + interval '{LEASE_S - 1} s') OFFSET 0)
    AND %(able)s
ON CONFLICT (job_id) DO UPDATE SET lease_until = excluded.lease_until;
{_HURRY};
UPDATE archive_leases SET read_until = now() + interval '{READING_S} s'
WHERE job_id = ANY (ARRAY(SELECT table_id FROM jobs WHERE id = ANY (%(read)s::text[])));
WITH behind AS (
    SELECT id AS job, id || attempt AS id, computed OR coalesce(hurried_until > now(), false) AS awaited,
        {HAS_MINIMUM} AS sparse, active AND NOT computed AS growing, ({_MAY_REST}) IS TRUE AS may_rest
    FROM {_DUE_JOBS} LEFT JOIN LATERAL (
        SELECT archiver, hurried_until, read_until FROM archive_leases WHERE job_id = jobs.id OFFSET 0
    ) AS lease ON true
    WHERE {_BEHIND} AND coalesce(archiver = %(archiver)s, true) ORDER BY accepted_at
), share AS (
    SELECT greatest({FEWEST_OF_A_TABLE}, {TILES_AT_ONCE} / greatest(1, count(*))) AS most FROM behind)
SELECT behind.*, page.* FROM behind, share, LATERAL (
    SELECT coalesce(json_agg(found ORDER BY wanted DESC, tile), '[]') AS tiles,
        count(*) FILTER (WHERE NOT wanted) = most AS more
    FROM (
        SELECT id AS table_id, tile, epoch, digest, size_bytes, holders, again, wanted, listed.awaited,
            {LEDGER_NAME} AS ledger
        FROM (
            SELECT *, true AS wanted FROM unarchived_segments
            WHERE job_id = job AND tile = ANY (ARRAY(SELECT tile FROM wanted_segments WHERE job_id = job))
            UNION ALL (
                SELECT *, false FROM unarchived_segments
                WHERE job_id = job AND tile > coalesce((%(after)s::jsonb ->> id)::int, -1)
                    AND id <> ALL (%(skip)s::text[])
                ORDER BY tile LIMIT most)) AS listed) AS found) AS page
"""

# A job of several steps can only be repeated as a whole, which is too dear for a mere delay. Nor is a
# running job interrupted for a reader who comes early, and who can fetch that segment later.
_LATE = f"""
SELECT DISTINCT table_id, holders, epoch, again, has_steps, job_s FROM wanted_segments AS wanted,
    LATERAL (SELECT id || attempt AS table_id, plan -> 'reducer' ->> 'kind' = ANY (%(analyses)s::text[])
        AS has_steps,
        coalesce(least(extract(epoch FROM ended_at - started_at)::float8, forecast_s), 0) AS job_s
        FROM jobs WHERE id = job_id AND {_BEHIND} AND state = 'done' AND error IS NULL OFFSET 0
    ) AS job,
    LATERAL (SELECT holders, epoch, again FROM unarchived_segments
        WHERE job_id = wanted.job_id AND tile = wanted.tile OFFSET 0) AS held
WHERE until > now()
    AND (SELECT good FROM segments WHERE job_id = wanted.job_id AND tile = wanted.tile OFFSET 0)
"""

_OF_THESE_JOBS = "id = ANY (%(ids)s::text[])"

# The scrub reads a pack as a whole, so only its first segment comes due.
# A tile that was given up for lost is good again if a holder has come back with it before it was recomputed.
# A repair that has nothing left to compute then ends, even if no worker could have finished it.
# Rows are looked up one by one and changed by their addresses, so that no plan can read a table's others.
_ARCHIVED = f"""
SELECT FROM jobs WHERE {_OF_THESE_JOBS} ORDER BY id FOR NO KEY UPDATE;
WITH stored AS MATERIALIZED (
    SELECT DISTINCT ON (given.id, given.tile) given.*, waiting.ctid AS address, size_bytes, tiles
    FROM json_to_recordset(%(tiles)s::json)
        AS given (id text, tile int, epoch int, ledger text, pack text, start bigint),
    LATERAL (SELECT ctid, * FROM unarchived_segments WHERE job_id = given.id AND tile = given.tile OFFSET 0)
        AS waiting
    WHERE waiting.epoch = given.epoch AND ledger = {LEDGER_NAME}
), archived AS (
    DELETE FROM unarchived_segments WHERE ctid = ANY (ARRAY(SELECT address FROM stored))
), found AS (
    INSERT INTO segments (job_id, tile, good, pack, start)
    SELECT id, tile, true, pack, start FROM stored WHERE EXISTS (
        SELECT FROM segments WHERE job_id = id AND tile = stored.tile
            AND (NOT good OR stored.pack IS NOT NULL) OFFSET 0)
    ON CONFLICT (job_id, tile) DO UPDATE SET good = true, pack = excluded.pack, start = excluded.start,
        checked_at = CASE WHEN excluded.start = 0 THEN segments.checked_at END
), totals AS (
    SELECT jsonb_object_agg(id, ARRAY[tiles, bytes]) AS of_job
    FROM (SELECT id, sum(tiles) AS tiles, sum(size_bytes) AS bytes FROM stored GROUP BY id) AS each_job)
UPDATE jobs SET no_room = NULL, (tiles_unarchived, unarchived_bytes) = (
    SELECT tiles_unarchived - (of_job -> id -> 0)::int, unarchived_bytes - (of_job -> id -> 1)::bigint
    FROM totals)
WHERE id = ANY (ARRAY(SELECT DISTINCT id FROM stored));
UPDATE jobs SET error = NULL, computed = repairing, lease_until = NULL
WHERE {_OF_THESE_JOBS} AND CASE WHEN state = 'done' AND {_MAY_BE_STUCK}
    THEN NOT EXISTS (SELECT FROM segments WHERE job_id = id AND NOT good OFFSET 0) END;
{finish(_OF_THESE_JOBS)};
SELECT {LEDGER_NAME} AS ledger
"""

# A job that the store has refused is not done by any copy.
_IN_ONE_RACK = f"""
SELECT id || attempt AS table_id, tile, found.epoch, digest, size_bytes, holders, {LEDGER_NAME} AS ledger,
    jobs.epoch AS job_epoch
FROM (SELECT * FROM jobs WHERE state = 'running' AND computed AND no_room IS NULL OFFSET 0) AS jobs, LATERAL (
    SELECT * FROM unarchived_segments WHERE job_id = jobs.id AND awaited AND holders && %(live)s::text[]
    LIMIT {FEWEST_OF_A_TABLE}) AS found
LIMIT {TABLES_AT_ONCE}
"""
# If the job has had an owner since the copy was asked for, that one may have had it dropped as a leftover.
_SAME_SEGMENT = f"""job_id = %(id)s AND tile = %(tile)s AND epoch = %(epoch)s AND digest = %(digest)s
    AND awaited AND %(ledger)s = {LEDGER_NAME}
    AND %(job_epoch)s = (SELECT epoch FROM jobs WHERE id = %(id)s)"""
_ADD_HOLDER = f"""
{LOCK_JOB}
UPDATE unarchived_segments SET holders = array_append(array_remove(holders, %(name)s), %(name)s)
WHERE {_SAME_SEGMENT};
UPDATE unarchived_segments SET awaited = NOT {IN_TWO_RACKS} WHERE {_SAME_SEGMENT};
{finish("id = %(id)s")}
"""

_REFUSED = f"UPDATE jobs SET no_room = %(reason)s WHERE id = %(id)s AND {_BEHIND} AND no_room IS NULL"


class Archive:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def backlog(
        self,
        after: Mapping[str, int],
        skip: Collection[str] = (),
        *,
        archiver: str = "",
        able: bool = True,
        hurried: Collection[str] = (),
        read: Collection[str] = (),
    ) -> list[UnarchivedTable]:
        """The tables that are behind and that no other archiver has leased. If it is `able`, this one does.

        Each has the segments that readers want, and its next ones `after` the one given unless it is in
        `skip`. The archivers of the `hurried` tables learn that somebody waits for them. `read` names the
        jobs whose results are being downloaded.
        """
        values = {"after": as_json(after), "skip": list(skip), "hurried": list(map(job_of, hurried))}
        return await self._database.read(
            UnarchivedTable, _BACKLOG, values | {"archiver": archiver, "able": able, "read": list(read)}
        )

    async def late(self) -> list[LateSegment]:
        """The segments that readers wait for, and that are not being computed again yet."""
        rows = await self._database.run(_LATE, {"analyses": list(OF_SEVERAL_STEPS)}, confirm=False)
        return msgspec.convert(rows, list[LateSegment])

    async def is_anyone_uploading(self) -> bool:
        """An upload touches its row once a second for as long as it confirms chunks."""
        sql = "SELECT 1 FROM cohorts WHERE state = 'staging' AND touched_at > now() - interval '2 s' LIMIT 1"
        return bool(await self._database.run(sql, confirm=False))

    async def archived(self, tiles: Sequence[UnarchivedTile]) -> list[UnarchivedTile]:
        """Records that the store has confirmed these tiles. A job that waited only for them is then done.

        It ignores those that were read from another ledger, and returns the rest.
        """
        given = [msgspec.structs.asdict(tile) | {"id": job_of(tile.table_id)} for tile in tiles]
        values = {"ids": list({each["id"] for each in given}), "tiles": as_json(given)}
        [row] = await self._database.run(_ARCHIVED, values)
        return [tile for tile in tiles if tile.ledger == row["ledger"]]

    async def in_one_rack(self, live: Collection[str]) -> list[UnarchivedTile]:
        """Some segments for which computed jobs wait, and which one of these workers holds."""
        return await self._database.read(UnarchivedTile, _IN_ONE_RACK, {"live": list(live)})

    async def add_holder(self, tile: UnarchivedTile, name: str) -> None:
        """That worker has synced a copy. A job that waited only for one in its rack is then done."""
        values = msgspec.structs.asdict(tile) | {"id": job_of(tile.table_id), "name": name}
        await self._database.run(_ADD_HOLDER, values)

    async def refused(self, table_id: str, reason: str) -> None:
        """The store is full. The tiles stay on the workers, and no job starts or ends until it takes them."""
        await self._database.run(_REFUSED, {"id": job_of(table_id), "reason": reason})

    async def needed(self, table_ids: Collection[str]) -> set[str]:
        """Those of the tables whose tiles the workers must keep.

        A job that waits for room has no use for those that it did not commit, and no owner to release them.
        """
        sql = f"""SELECT id || attempt AS name FROM jobs
            WHERE id = ANY (%(ids)s::text[]) AND (active AND waits_for_bytes IS NULL OR {_BEHIND})"""
        rows = await self._database.run(sql, {"ids": list(map(job_of, table_ids))})
        return {row["name"] for row in rows}.intersection(table_ids)

    async def digests_held(
        self, job_id: str, epoch: int, holders: Collection[str], owner: str | None = None
    ) -> dict[str, list[str]]:
        """The unarchived tiles that each of these workers must keep.

        Empty if others may be about to add holders: another owner or, once the job is computed, an archiver.
        """
        sql = """SELECT holder, array_agg(DISTINCT digest) FILTER (WHERE digest IS NOT NULL) AS digests
            FROM (SELECT unnest(holders) AS holder, digest FROM unarchived_segments WHERE job_id = %(id)s
                UNION ALL SELECT unnest(%(holders)s::text[]), NULL) AS held
            WHERE EXISTS (SELECT FROM jobs WHERE id = %(id)s AND epoch = %(epoch)s AND NOT computed
                AND owner = coalesce(%(owner)s, owner))
            GROUP BY holder HAVING bool_or(digest IS NULL)"""
        values = {"id": job_id, "epoch": epoch, "owner": owner, "holders": list(holders)}
        rows = await self._database.run(sql, values)
        return {row["holder"]: row["digests"] or [] for row in rows}

    async def on_holders(self, job_id: str) -> dict[int, tuple[str, Sequence[str]]]:
        """The digest and the holders of each of its segments that is not archived, by its first tile."""
        sql = "SELECT tile, digest, holders FROM unarchived_segments WHERE job_id = %(id)s"
        rows = await self._database.run(sql, {"id": job_id})
        return {row["tile"]: (row["digest"], row["holders"]) for row in rows}

    async def stored_among(self, job_id: str, digests: Mapping[int, str]) -> list[int]:
        """Those of these tiles that are in the store, with these digests."""
        sql = """SELECT tile FROM unnest(%(tiles)s::int[], %(digests)s::text[]) AS given (tile, digest)
            WHERE EXISTS (SELECT FROM segments
                WHERE job_id = %(id)s AND tile = given.tile AND digest = given.digest AND good OFFSET 0)
            AND NOT EXISTS (
                SELECT FROM unarchived_segments WHERE job_id = %(id)s AND tile = given.tile OFFSET 0)"""
        values = {"id": job_id, "tiles": list(digests), "digests": list(digests.values())}
        return [row["tile"] for row in await self._database.run(sql, values)]

    async def depending_on(self, user: str, cohort_id: str) -> list[str]:
        """The done tables that pin this cohort of the user's until they are archived."""
        sql = f"""SELECT id FROM jobs WHERE {_BEHIND} AND state = 'done' AND error IS NULL
            AND %(cohort)s IN (coalesce(repair_a, a), coalesce(repair_b, b))
            AND EXISTS (SELECT FROM cohorts WHERE id = %(cohort)s AND user_name = %(user)s)"""
        return [row["id"] for row in await self._database.run(sql, {"user": user, "cohort": cohort_id})]

    async def size_bytes(self) -> int:
        sql = f"SELECT coalesce(sum(unarchived_bytes), 0)::bigint AS size FROM jobs WHERE {_BEHIND}"
        [row] = await self._database.run(sql, confirm=False)
        return int(row["size"])

    async def longest_wait_s(self) -> float:
        """How long ago the oldest table that is not wholly archived was done."""
        sql = f"SELECT max(extract(epoch FROM now() - ended_at))::float8 AS waited FROM jobs WHERE {_BEHIND}"
        [row] = await self._database.run(sql, confirm=False)
        return float(row["waited"] or 0)


def hurry(config: Config, table_ids: Collection[str]) -> None:
    """Has these tables archived first for the next seconds. For a process that is not a coordinator."""
    with short_connection(config) as connection:
        connection.execute(_HURRY.encode(), {"hurried": list(table_ids)})


def unarchived_tiles(config: Config) -> dict[str, int]:
    """How many each done table has. For a process that is not a coordinator."""
    sql = f"SELECT id, tiles_unarchived FROM jobs WHERE {_BEHIND} AND state = 'done'"
    with current_connection(config) as connection:
        return dict(connection.execute(sql.encode()).fetchall())
