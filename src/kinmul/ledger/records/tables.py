"""Finished tables: where their tiles lie, and having a lost tile computed again."""

from collections.abc import Collection, Sequence
from datetime import datetime

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.ledger.access.audit import logging_read, was_read
from kinmul.ledger.access.sharing import RESULT_IS_SHARED, is_shared
from kinmul.ledger.database import IN_INDEX_ORDER, Database, Row
from kinmul.ledger.records.archive import UnarchivedTile
from kinmul.ledger.records.ownership import LOCK_JOB
from kinmul.ledger.records.scrubbing import DUE_TILES, SUSPECT, TAKEN
from kinmul.ledger.records.segments import (
    HAS_RECORDS,
    StoredSegment,
    by_tile,
    described,
    job_of,
    lacks_archived,
    with_tiles,
)
from kinmul.planning.plan import Plan
from kinmul.protocol.segments import EMPTY_TILE_DIGEST, INDEX


class TableRecord(msgspec.Struct, frozen=True, kw_only=True):
    table_id: str
    plan: Plan
    transposed: bool
    version: str
    computed_at: datetime
    size_bytes: int
    a: str
    b: str
    a_digest: str | None  # of its genotypes, from the cohort's own row
    b_digest: str | None
    row_labels: bytes  # both are empty if they were left out
    column_labels: bytes
    row_digest: str | None = None
    column_digest: str | None = None
    # If the job's second cohort is a model of ancestry. The table's `b` is then its `a`.
    model: str | None = None
    model_labels: bytes | None = None
    # A readable job keeps its cohorts' labels, even if they have no IDs. Only a damaged ledger lacks them.
    labels_are_lost: bool = False


class Span(msgspec.Struct, frozen=True):
    """The segments of a table whose first tiles are in some range."""

    table_id: str
    tiles: int  # in all of them
    parts: int  # how many of them have any bytes
    listed: str | None  # those, as JSON, which may be too long to read in the event loop

    def segments(self) -> list[tuple[int, int, str]]:
        """The first tile, size and digest of each that has any bytes, in order."""
        return msgspec.json.decode(self.listed or "[]", type=list[tuple[int, int, str]])


PAGE_SEGMENTS = 256
_TILE_DIGEST = np.dtype([("tile", "<u4"), ("digest", "V32")])

_PERMITTED = f"j.id = %(id)s AND NOT j.deleted AND (j.user_name = %(user)s OR {RESULT_IS_SHARED})"
_READABLE = f"{_PERMITTED} AND j.state = 'done'"
_READABLE_EARLY = f"""{_PERMITTED} AND j.state IN ('running', 'done')
    AND j.plan -> 'reducer' ->> 'kind' = 'table'"""

_TABLE = f"""
SELECT j.table_id, j.plan, j.transposed, t.version, t.ended_at AS computed_at, j.a, b.id AS b,
    a.facts ->> 'digest' AS a_digest, b.facts ->> 'digest' AS b_digest,
    CASE WHEN wanted THEN a.sample_labels ELSE '' END AS row_labels,
    CASE WHEN wanted THEN b.sample_labels ELSE '' END AS column_labels,
    a.label_digests ->> 'samples' AS row_digest, b.label_digests ->> 'samples' AS column_digest,
    t.table_bytes AS size_bytes, model.id AS model, model.sample_labels AS model_labels,
    a.sample_labels IS NULL OR b.sample_labels IS NULL AS labels_are_lost
FROM jobs j JOIN jobs t ON t.id = j.table_id JOIN cohorts a ON a.id = j.a
    LEFT JOIN cohorts model ON model.id = j.b AND j.plan -> 'model' IS NOT NULL
    JOIN cohorts b ON b.id = CASE WHEN model.id IS NULL THEN j.b ELSE j.a END,
    LATERAL (SELECT length(a.sample_labels) <= %(most)s AND length(b.sample_labels) <= %(most)s AS wanted) l
WHERE {_READABLE}
"""
_IN_SPAN = "job_id = j.table_id AND tile >= %(start)s AND tile < %(stop)s"
_SPAN = f"""
SELECT j.table_id, span.* FROM jobs j, LATERAL (
    SELECT coalesce(sum(1 + cardinality(following)), 0) AS tiles,
        count(*) FILTER (WHERE {HAS_RECORDS}) AS parts,
        '[' || string_agg('[' || tile || ',' || size_bytes || ',"' || digest || '"]', ',' ORDER BY tile)
            FILTER (WHERE {HAS_RECORDS}) || ']' AS listed
    FROM segments WHERE {_IN_SPAN}) AS span
WHERE {_READABLE}
"""
_COMMITTED = """
SELECT coalesce(json_agg(number), '[]')::text AS tiles
FROM segments, unnest(tile || following) AS number WHERE job_id = %(id)s AND good
"""
_PAGE = f"""{IN_INDEX_ORDER}
SELECT tile, array_to_json(following)::text AS following, size_bytes, digest, index FROM segments
WHERE job_id = %(id)s AND tile > %(after)s ORDER BY tile LIMIT {PAGE_SEGMENTS}"""


def _repair_input(side: str) -> str:
    """A query for the newest cohort that has the contents of one side of the table `t`.

    It must be one that the table's user can see, or that a job of this table was given. A stranger's
    private cohort will not do, since the repair would reveal that it exists. If there is none, the table
    keeps the one that it has pinned, or a deleted version whose chunks a later one still has. That heir is
    locked, so that it stays until the repair pins them.
    """
    planned = "t.plan -> 'a'" if side == "a" else "coalesce(t.plan -> 'model', t.plan -> 'b')"
    return f"""coalesce(
        (SELECT id FROM cohorts c
         WHERE state = 'ready' AND facts ->> 'digest' = {planned} ->> 'digest'
            AND (user_name = t.user_name OR shared OR {is_shared("c.id", "t.user_name")}
                OR EXISTS (SELECT FROM jobs WHERE table_id = t.id AND c.id IN (a, b)))
         ORDER BY damage IS NOT NULL, checked_at = {SUSPECT}, touched_at DESC, id LIMIT 1 FOR SHARE),
        (SELECT id FROM cohorts
         WHERE (t.active OR t.tiles_unarchived > 0) AND id = coalesce(t.repair_{side}, t.{side})
            AND state <> 'collected' FOR SHARE),
        (SELECT gone.id FROM cohorts gone, LATERAL (
            SELECT FROM cohorts c
            WHERE lineage = gone.lineage AND state = 'ready' AND gone.id IN (SELECT earlier_versions(c.id))
                AND (user_name = t.user_name OR shared OR {is_shared("c.id", "t.user_name")})
            ORDER BY samples DESC LIMIT 1 FOR SHARE) AS heir
         WHERE gone.id = ANY (ARRAY[t.{side}, t.repair_{side}]) LIMIT 1))"""


# Of the tiles that are reported, those that still lie where the reporter looked for them.
_LOST = """(
    SELECT tile FROM unnest(%(tiles)s::int[], %(epochs)s::int[]) AS reported (tile, epoch)
    WHERE epoch IS NOT DISTINCT FROM (
        SELECT epoch FROM unarchived_segments WHERE job_id = %(id)s AND tile = reported.tile))"""
_OPEN_TO_REPAIR = "id = %(id)s AND state IN ('running', 'done')"

# Raising the epoch ends a run that is under way, whose owner does not know of these tiles. The cohorts are
# held as when a job is accepted.
_REOPEN = f"""
{LOCK_JOB}
WITH found AS MATERIALIZED (
    SELECT {_repair_input("a")} AS new_a, {_repair_input("b")} AS new_b FROM jobs t WHERE id = %(id)s
), inputs AS (SELECT *, new_a IS NOT NULL AND new_b IS NOT NULL AS there FROM found)
UPDATE jobs SET repairing = there AND state = 'done', error = CASE WHEN NOT there THEN %(lost)s END,
    epoch = epoch + 1, lease_until = NULL, computed = false, repair_a = new_a, repair_b = new_b
FROM inputs WHERE {_OPEN_TO_REPAIR}
    AND EXISTS (
        SELECT FROM segments WHERE job_id = id AND tile = ANY (ARRAY{_LOST}) AND (good OR NOT active));
UPDATE segments SET good = false WHERE job_id = %(id)s AND tile = ANY (ARRAY{_LOST})
    AND EXISTS (SELECT FROM jobs WHERE {_OPEN_TO_REPAIR});
SELECT error FROM jobs WHERE id = %(id)s
"""

# One that has been computed again already is left to its holders while one of them counts as answering.
_HELD_BY_THE_LATE = """
SELECT tile, epoch FROM unarchived_segments AS held WHERE job_id = %(id)s
    AND NOT holders && CASE WHEN again THEN %(answering)s::text[] ELSE %(prompt)s::text[] END
    AND (SELECT good FROM segments WHERE job_id = held.job_id AND tile = held.tile OFFSET 0)
"""

_DUE = f"""
WITH due AS (UPDATE segments SET checked_at = {TAKEN} WHERE (job_id, tile) IN (
    SELECT job_id, tile FROM {DUE_TILES} LIMIT 1 FOR NO KEY UPDATE OF segments SKIP LOCKED)
RETURNING *) {described("due")}
"""


def _digests_in(tile: int, following: str, size_bytes: int, digest: str, index: bytes) -> NDArray[np.void]:
    numbers = sorted([tile, *msgspec.json.decode(following)])
    tiles = np.empty(len(numbers), _TILE_DIGEST)
    tiles["tile"], tiles["digest"] = numbers, bytes.fromhex(EMPTY_TILE_DIGEST)
    if index:
        listed = np.frombuffer(index, INDEX)
        tiles["digest"][tiles["tile"].searchsorted(listed["tile"])] = listed["digest"]
    elif size_bytes:
        tiles["digest"][numbers.index(tile)] = bytes.fromhex(digest)
    return tiles


class Tables:
    """The audit log records each call of `get`, `locate` and `span` as a read."""

    def __init__(self, database: Database) -> None:
        self._database = database

    async def get(self, user: str, job_id: str, most_labels_bytes: int | None = None) -> TableRecord | None:
        """Leaves the labels out if a cohort's take more than this, or are lost."""
        most = 2**31 - 1 if most_labels_bytes is None else most_labels_bytes
        rows = await self._read(_TABLE, {"user": user, "id": job_id, "most": most})
        return msgspec.convert(rows[0], TableRecord, str_keys=True) if rows else None

    async def digests(self, table_id: str) -> list[NDArray[np.void]]:
        """The `tile` and `digest` of every tile, in pages. The event loop is free between two of them."""
        pages, after = [], -1
        while True:
            rows = await self._database.run(_PAGE, {"id": table_id, "after": after}, confirm=False)
            pages += [np.concatenate([_digests_in(**row) for row in rows])] if rows else []
            if len(rows) < PAGE_SEGMENTS:
                return pages
            after = rows[-1]["tile"]

    async def span(self, user: str, job_id: str, start: int, stop: int) -> Span | None:
        """None unless the job is done and the user may read it."""
        values = {"user": user, "id": job_id, "start": start, "stop": stop}
        rows = await self._read(_SPAN, values)
        return msgspec.convert(rows[0], Span) if rows else None

    async def committed(self, table_id: str) -> list[int]:
        """Returns the numbers of a table's sound tiles. The caller decides who may know them."""
        [row] = await self._database.run(_COMMITTED, {"id": job_of(table_id)}, confirm=False)
        return msgspec.json.decode(row["tiles"], type=list[int])

    async def locate(
        self, user: str, job_id: str, tiles: list[int], *, early: bool = False
    ) -> dict[int, StoredSegment]:
        """The segment of each of these tiles that the table has, if it is done and the user may read it.

        With `early`, a dense table's job may also be running.
        """
        readable = _READABLE_EARLY if early else _READABLE
        sql = f"""WITH readable AS MATERIALIZED (SELECT table_id FROM jobs j WHERE {readable})
            {described(with_tiles("(TABLE readable)"))}"""
        values = {"user": user, "id": job_id, "tiles": tiles}
        return by_tile(msgspec.convert(await self._read(sql, values, readable), list[StoredSegment]), tiles)

    async def _read(self, query: str, values: Row, readable: str = _READABLE) -> list[Row]:
        return was_read(await self._database.run(logging_read(query, "jobs j", readable), values))

    async def segments(self, table_id: str) -> list[StoredSegment]:
        """Those that have any bytes."""
        sql = described("(SELECT * FROM segments WHERE job_id = %(id)s AND size_bytes > 0)")
        return await self._database.read(StoredSegment, sql, {"id": job_of(table_id)})

    async def count_tiles(self, table_id: str) -> int:
        """Counts the tiles that the ledger has recorded, the empty ones too."""
        sql = "SELECT coalesce(sum(1 + cardinality(following)), 0) AS n FROM segments WHERE job_id = %(id)s"
        [row] = await self._database.run(sql, {"id": job_of(table_id)}, confirm=False)
        return int(row["n"])

    async def lost(self, limit: int) -> list[tuple[str, str, str]]:
        """The ID, the owner and the error of each done job whose table could not be repaired."""
        sql = """SELECT j.id, j.user_name, t.error FROM jobs t, LATERAL (
            SELECT id, user_name FROM jobs WHERE table_id = t.id AND NOT deleted OFFSET 0) AS j
            WHERE t.state = 'done' AND t.error IS NOT NULL ORDER BY t.id LIMIT %(limit)s"""
        rows = await self._database.run(sql, {"limit": limit})
        return [(row["id"], row["user_name"], row["error"]) for row in rows]

    async def can_be_repaired(self, table_id: str) -> bool:
        """Whether both of its cohorts are there."""
        inputs = " AND ".join(f"{_repair_input(side)} IS NOT NULL" for side in "ab")
        sql = f"SELECT 1 FROM jobs t WHERE id = %(id)s AND {inputs}"
        return bool(await self._database.run(sql, {"id": job_of(table_id)}))

    async def is_readable(self, table_id: str) -> bool:
        """Whether it has lost no archived segment. The others may yet come from their holders."""
        sql = f"SELECT 1 WHERE {lacks_archived('%(id)s')}"
        return not await self._database.run(sql, {"id": job_of(table_id)}, confirm=False)

    async def is_repaired_from_damage(self, table_id: str) -> bool:
        """Whether its repair has found only a damaged cohort. Workers' caches may still have it whole."""
        sql = """SELECT 1 FROM jobs t JOIN cohorts c ON c.id IN (t.repair_a, t.repair_b)
            WHERE t.id = %(id)s AND damage IS NOT NULL"""
        return bool(await self._database.run(sql, {"id": job_of(table_id)}))

    async def reopen(self, stored: StoredSegment) -> str | None:
        """Queues the segment to be computed again, while the job stays done. Or says why that cannot be.

        The others of its pack go with it, since an object is checked and backed up as a whole.
        """
        if stored.pack is None:
            return await self._reopen(stored.table_id, [stored.tile], [stored.unarchived_epoch])
        sql = "SELECT tile FROM segments WHERE job_id = %(id)s AND pack = %(pack)s AND tile <> %(tile)s"
        rows = await self._database.run(
            sql, {"id": job_of(stored.table_id), "pack": stored.pack, "tile": stored.tile}
        )
        tiles = [stored.tile, *(row["tile"] for row in rows)]
        return await self._reopen(stored.table_id, tiles, [None] * len(tiles))

    async def reopen_archived(self, table_id: str, tiles: list[int]) -> None:
        await self._reopen(table_id, tiles, [None] * len(tiles))

    async def reopen_unarchived(self, table_id: str, tiles: Sequence[UnarchivedTile]) -> None:
        """Queues tiles that have no holder left to be computed again. Their job may still be running."""
        await self._reopen(table_id, [each.tile for each in tiles], [each.epoch for each in tiles])

    async def reopen_late(self, table_id: str, *, late: Collection[str], answering: Collection[str]) -> int:
        """Queues the segments whose holders are all `late` or not `answering`, and returns their number.

        These segments are not lost, so nothing changes if they cannot be computed again.
        """
        values = {
            "id": job_of(table_id),
            "answering": list(answering),
            "prompt": list({*answering} - {*late}),
        }
        rows = await self._database.run(_HELD_BY_THE_LATE, values, confirm=False)
        if not (rows and await self.can_be_repaired(table_id)):
            return 0
        await self._reopen(table_id, [row["tile"] for row in rows], [row["epoch"] for row in rows])
        return len(rows)

    async def _reopen(self, table_id: str, tiles: list[int], epochs: list[int | None]) -> str | None:
        lost = (
            f"tile {tiles[0]} of the table is lost, and cannot be recomputed because a cohort that it "
            "came from was deleted; upload the same genotypes again with the same filters, and then read the "
            "table again"
        )
        rows = await self._database.run(
            _REOPEN, {"id": job_of(table_id), "tiles": tiles, "epochs": epochs, "lost": lost}
        )
        return rows[0]["error"] if rows else "the table was deleted"

    async def next_to_scrub(self, age_s: float) -> StoredSegment | None:
        """The tile that has gone unchecked for longest, if for more than `age_s`. It is leased."""
        rows = await self._database.run(_DUE, {"age_s": age_s}, confirm=False)
        return msgspec.convert(rows[0], StoredSegment) if rows else None
