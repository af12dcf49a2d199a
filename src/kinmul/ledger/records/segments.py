"""Where a table's segments lie, and which gateways serve them. Callers decide who may read them."""

from collections.abc import Collection, Sequence
from functools import cached_property

import msgspec
import numpy as np

from kinmul.errors import Unavailable
from kinmul.ledger.database import Database
from kinmul.ledger.marks import IS_COMPARED
from kinmul.protocol.segments import EMPTY_PART, EMPTY_TILE_DIGEST, INDEX, Part, stored_parts

WANTED_S = 2.0  # a reader that still waits says so again sooner
FEW_TILES = 16  # for more, hashing them is quicker than comparing each with each


def job_of(table_id: str) -> str:
    """The job whose table has this name on the workers and in the store.

    That is the job's ID, with a suffix if it has given its room back and started again. A late DELETE of the
    earlier attempt's objects then cannot reach the new ones.
    """
    return table_id.partition("_")[0]


class StoredSegment(msgspec.Struct, frozen=True, dict=True):
    table_id: str  # see `job_of`
    tile: int  # its first, which names it
    digest: str
    size_bytes: int
    good: bool
    following: tuple[int, ...] = ()
    index: bytes = b""
    pack: str | None = None
    start: int = 0  # in its object
    source: str | None = None  # the earlier table that it was adopted from
    unarchived_epoch: int | None = None  # that committed it, while it lies only on workers
    holders: dict[str, str] = {}  # the names and HOST:PORT of those workers

    @property
    def object(self) -> str:
        """The digest under which the store has it."""
        return self.pack or self.digest

    @property
    def place(self) -> tuple[str, str]:
        """The table under whose prefix the store has it, and its `object`."""
        return self.source or self.table_id, self.object

    @property
    def copies(self) -> tuple[tuple[str, str], int, int | None, dict[str, str]]:
        """A value that changes whenever the segment has to be read at another place."""
        return self.place, self.start, self.unarchived_epoch, self.holders

    @property
    def is_archived(self) -> bool:
        return self.unarchived_epoch is None

    @property
    def whole(self) -> Part:
        return Part(0, self.size_bytes, self.digest)

    def part_of(self, tile: int) -> Part:
        """As `parts[tile]`, without the cost of listing the others."""
        if not self.index:
            return self.parts[tile]
        index = np.frombuffer(self.index, INDEX)
        at = int((index["tile"] == tile).argmax())
        found, size, digest = index[at].item()
        return Part(int(index["size"][:at].sum()), size, digest.hex()) if found == tile else EMPTY_PART

    @cached_property
    def parts(self) -> dict[int, Part]:
        """By tile."""
        empty = dict.fromkeys((self.tile, *self.following), EMPTY_PART)
        return empty | dict(stored_parts(self.tile, self.whole, self.index))


def described(segments: str) -> str:
    """A query for the `StoredSegment` of each row of this relation."""
    return f"""
        SELECT s.job_id || s.attempt AS table_id, s.tile, s.digest, s.size_bytes, good, following, index,
            pack, start, source, u.epoch AS unarchived_epoch, (
                SELECT coalesce(json_object_agg(name, host || ':' || port), '{{}}')
                FROM members WHERE name = ANY (u.holders)) AS holders
        FROM {segments} AS s LEFT JOIN LATERAL (
            SELECT * FROM unarchived_segments WHERE job_id = s.job_id AND tile = s.tile OFFSET 0
        ) AS u ON true"""


def with_tiles(table: str) -> str:
    """A relation of the table's segments that have any of %(tiles)s."""
    return f"""(
        SELECT * FROM segments WHERE job_id = {table} AND tile = ANY (%(tiles)s::int[])
        UNION ALL
        SELECT * FROM segments WHERE job_id = {table} AND following <> '{{}}'
            AND NOT tile = ANY (%(tiles)s::int[])
            AND CASE WHEN cardinality(%(tiles)s::int[]) <= {FEW_TILES} THEN following && %(tiles)s::int[]
                ELSE true = ANY (
                    SELECT other IN (SELECT unnest(%(tiles)s::int[])) FROM unnest(following) AS other) END
        LIMIT cardinality(%(tiles)s::int[]))"""


def lacks_archived(job_id: str) -> str:
    """A condition: the store has lost a segment of this job's table, and no worker holds a new copy."""
    return f"""EXISTS (SELECT FROM segments lost WHERE job_id = {job_id} AND NOT good AND NOT EXISTS (
        SELECT FROM unarchived_segments WHERE job_id = lost.job_id AND tile = lost.tile OFFSET 0) OFFSET 0)"""


def by_tile(segments: Sequence[StoredSegment], tiles: Collection[int]) -> dict[int, StoredSegment]:
    wanted = set(tiles)
    return {tile: each for each in segments for tile in wanted.intersection((each.tile, *each.following))}


_NAMED = described("(SELECT * FROM segments WHERE job_id = %(id)s AND tile = ANY (%(tiles)s::int[]))")
# Before segments, an empty tile took some bytes.
HAS_RECORDS = f"size_bytes > 0 AND digest <> '{EMPTY_TILE_DIGEST}'"
_SMALL = described(f"""(
    SELECT * FROM segments WHERE job_id = %(id)s AND tile >= %(start)s AND tile < %(stop)s
        AND {HAS_RECORDS} AND size_bytes <= %(most)s)""")
# As one text and without their tiles, since a row for each of thousands would take ten times as long.
_BETWEEN = f"""SELECT json_agg(each)::text AS segments FROM (
    SELECT table_id, tile, digest, size_bytes, good, pack, start, source, unarchived_epoch, holders
    FROM ({_SMALL}) AS small) AS each"""
_WANT = f"""
INSERT INTO wanted_segments
SELECT %(id)s, tile, now() + interval '{WANTED_S} s' FROM unnest(%(tiles)s::int[]) AS tile ORDER BY tile
ON CONFLICT (job_id, tile) DO UPDATE SET until = excluded.until
"""
_ANNOUNCE = """
INSERT INTO gateways SELECT %(name)s, %(start)s
WHERE NOT EXISTS (SELECT FROM gateways WHERE name = %(name)s AND node_start = %(start)s)
ON CONFLICT (name) DO UPDATE SET node_start = excluded.node_start;
TABLE gateways
"""


class Segments:
    """Its answers need no confirmation, since every reader checks the bytes against their digests."""

    def __init__(self, database: Database) -> None:
        self._database = database

    async def named(self, table_id: str, first_tiles: Sequence[int]) -> list[StoredSegment]:
        return await self._read(_NAMED, table_id, first_tiles)

    async def between(self, table_id: str, start: int, stop: int, most_bytes: int) -> list[StoredSegment]:
        """Those of up to this size that have any bytes, by their first tile. They can only be read whole."""
        values = {"id": job_of(table_id), "start": start, "stop": stop, "most": most_bytes}
        [row] = await self._database.run(_BETWEEN, values, confirm=False)
        return msgspec.json.decode(row["segments"] or "[]", type=list[StoredSegment])

    async def want(self, table_id: str, first_tiles: Collection[int]) -> None:
        """Tells the coordinators that a reader's request for these is late at all of their holders."""
        values = {"id": job_of(table_id), "tiles": list(set(first_tiles))}
        await self._database.run(_WANT, values, confirm=False)

    async def why_beyond_repair(self, table_id: str) -> str | None:
        """None unless the table's lost tiles cannot be computed again."""
        sql = "SELECT error FROM jobs WHERE id = %(id)s"
        rows = await self._database.run(sql, {"id": job_of(table_id)}, confirm=False)
        return rows[0]["error"] if rows else None

    async def announce_gateway(self, name: str, node_start: str) -> dict[str, str]:
        """Records the start of this gateway's node. Returns the latest of every gateway, by name."""
        rows = await self._database.run(_ANNOUNCE, {"name": name, "start": node_start}, confirm=False)
        return {row["name"]: row["node_start"] for row in rows}

    async def _read(self, sql: str, table_id: str, tiles: Sequence[int]) -> list[StoredSegment]:
        rows = await self._database.run(sql, {"id": job_of(table_id), "tiles": list(tiles)}, confirm=False)
        if not rows and not await self._database.run(
            f"SELECT 1 FROM marks WHERE {IS_COMPARED}", confirm=False
        ):
            raise Unavailable("the ledger lacks this table, but may be on an old disk; try again later")
        return msgspec.convert(rows, list[StoredSegment])
