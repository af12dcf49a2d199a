"""The chunks of unfinished uploads: the digest last given for each number, and what was counted in it."""

from collections.abc import Sequence
from typing import NamedTuple

from kinmul.config import Config
from kinmul.data.chunks import chunk_bytes, index_bytes
from kinmul.ledger.database import Database
from kinmul.ledger.records import room
from kinmul.ledger.records.cohorts import IS_STAGING, OWN, TOUCH
from kinmul.ledger.records.limits import ONE_AT_A_TIME, WITHIN_QUOTA, over_quota
from kinmul.ledger.records.room import RESERVING, ROOM_LEFT, UPLOAD_FITS, store_full


class Upload(NamedTuple):
    user: str
    id: str
    samples: int
    markers: int


class CountedChunk(NamedTuple):
    chunk: int
    digest: str
    max_square_norm: int | None  # both are None unless the store had it, and two machines agreed on them
    missing: int | None


# A row that a crash takes back only has its chunk sent or counted again, so none waits for the disk.
_UNSYNCED = "SET LOCAL synchronous_commit = off;"
_GIVEN = "unnest(%(chunks)s::int[], %(digests)s::text[]) AS given (chunk, digest)"
_SAME_NUMBER = "upload_id = %(id)s AND upload_chunks.chunk = given.chunk"
_REPLACED = f"{_SAME_NUMBER} AND upload_chunks.digest <> given.digest"

_NOTE = f"""
{_UNSYNCED}
{ONE_AT_A_TIME}
{TOUCH}
UPDATE upload_chunks SET max_square_norm = NULL, missing = NULL FROM {_GIVEN}
WHERE %(anew)s AND {_SAME_NUMBER} AND upload_chunks.digest = given.digest AND missing IS NOT NULL;
INSERT INTO upload_chunks SELECT %(id)s, chunk, digest FROM {_GIVEN} WHERE {IS_STAGING}
ON CONFLICT DO NOTHING;
SELECT count(*) AS replaced, {IS_STAGING} AS staging FROM upload_chunks, {_GIVEN} WHERE {_REPLACED}
"""

_REPLACE = f"""
{ONE_AT_A_TIME}
{RESERVING}
WITH changed AS (
    UPDATE upload_chunks SET digest = given.digest, max_square_norm = NULL, missing = NULL FROM {_GIVEN}
    WHERE {_REPLACED} AND {WITHIN_QUOTA} AND {UPLOAD_FITS} RETURNING 1
)
UPDATE cohorts SET size_bytes = size_bytes + %(each)s * (SELECT count(*) FROM changed)
WHERE {OWN} AND state = 'staging';
SELECT count(*) AS refused, {IS_STAGING} AS staging, {WITHIN_QUOTA} AS fits,
    stored_bytes(%(user)s) AS stored, {ROOM_LEFT}
FROM upload_chunks, {_GIVEN} WHERE {_REPLACED}
"""

# It takes the user's lock, as all that change several of these rows do, or two could wait for each other.
_RECORD = f"""
{_UNSYNCED}
{ONE_AT_A_TIME}
UPDATE upload_chunks SET max_square_norm = given.norm, missing = given.missing
FROM unnest(%(chunks)s::int[], %(digests)s::text[], %(norms)s::bigint[], %(missing)s::bigint[])
    AS given (chunk, digest, norm, missing)
WHERE {_SAME_NUMBER} AND upload_chunks.digest = given.digest
"""

_RESUME = f"""
{ONE_AT_A_TIME}
UPDATE upload_chunks SET max_square_norm = NULL, missing = NULL, resumptions = resumptions + 1
WHERE upload_id = %(id)s
"""
_RESUMPTIONS = "SELECT coalesce(max(resumptions), 0) AS count FROM upload_chunks WHERE upload_id = %(id)s"

_NOTED = """SELECT chunk, digest, max_square_norm, missing FROM upload_chunks
    WHERE upload_id = %(id)s AND (%(all)s OR chunk = ANY (%(chunks)s::int[]))"""


class UploadChunks:
    def __init__(self, database: Database, config: Config) -> None:
        self._database = database
        self._quota, self._room = config.policy.quota_bytes, room.configured_bytes(config)

    async def reserve(self, upload: Upload, digests: dict[int, str], *, anew: bool = False) -> bool:
        """Whether these chunks may be stored. They may not if the upload has ended meanwhile.

        The upload has room for one of each number. A chunk with new contents is stored beside the former one
        and can bring a new index with it, so it is charged. With `anew` they are about to be written, so
        whatever was recorded of an earlier write no longer counts.
        """
        values = {"user": upload.user, "id": upload.id, "anew": anew}
        values |= {"chunks": list(digests), "digests": list(digests.values())}
        [row] = await self._database.run(_NOTE, values, confirm=False)
        each = chunk_bytes(upload.samples, upload.markers, 0) + index_bytes(upload.samples, upload.markers)
        if size := row["replaced"] * each:
            limits = {"each": each, "size": size, "quota": self._quota, "room": self._room}
            [row] = await self._database.run(_REPLACE, values | limits)
            what = "change to chunks that were sent before"
            if row["refused"] and row["fits"]:
                raise store_full(what, size, row)
            if row["refused"]:
                raise over_quota(what, size, row["stored"], self._quota)
        return bool(row["staging"])

    async def record(self, upload: Upload, counted: Sequence[CountedChunk]) -> None:
        """For chunks that the store has confirmed. One that has been replaced meanwhile is passed over."""
        columns = map(list, zip(*counted, strict=True))
        values = dict(zip(("chunks", "digests", "norms", "missing"), columns, strict=True))
        await self._database.run(_RECORD, values | {"user": upload.user, "id": upload.id}, confirm=False)

    async def resume(self, user: str, upload_id: str) -> None:
        """Has the completion read back what earlier runs stored, since it may have been damaged meanwhile."""
        await self._database.run(_RESUME, {"user": user, "id": upload_id})

    async def resumptions(self, upload_id: str) -> int:
        [row] = await self._database.run(_RESUMPTIONS, {"id": upload_id}, confirm=False)
        return int(row["count"])

    async def noted(self, upload_id: str, numbers: Sequence[int] | None = None) -> list[CountedChunk]:
        """Of all chunks, or of those with these numbers. The store may have lost any of them since."""
        values = {"id": upload_id, "all": numbers is None, "chunks": list(numbers or ())}
        return [CountedChunk(**row) for row in await self._database.run(_NOTED, values, confirm=False)]
