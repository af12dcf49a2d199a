"""The blocks in which large cohorts have their sample IDs. Whoever reads them has been allowed the cohort."""

from collections.abc import Mapping, Sequence

from kinmul.config import PolicySettings
from kinmul.data import id_blocks
from kinmul.ledger.database import Database
from kinmul.ledger.records.cohorts import OWN
from kinmul.ledger.records.limits import ONE_AT_A_TIME, WITHIN_QUOTA, over_quota

AT_ONCE = 256  # blocks in one call, which is usually under a megabyte

_OF_COHORT = "cohort = %(id)s AND digest = %(digest)s"
_GIVEN = f"SELECT block, sealed FROM id_blocks WHERE {_OF_COHORT} AND block = ANY (%(numbers)s::int[])"
_ADD = f"""
{ONE_AT_A_TIME}
WITH upload AS (
    SELECT id FROM cohorts WHERE {OWN} AND state = 'staging' AND {WITHIN_QUOTA}
        AND id_bytes + %(size)s <= {id_blocks.MOST_BYTES} FOR NO KEY UPDATE
), added AS (
    INSERT INTO id_blocks SELECT id, %(digest)s, block, sealed
    FROM upload, unnest(%(numbers)s::int[], %(blocks)s::bytea[]) AS given (block, sealed)
    ON CONFLICT DO NOTHING RETURNING octet_length(sealed) AS bytes
)
UPDATE cohorts SET id_bytes = id_bytes + bytes, size_bytes = size_bytes + bytes, touched_at = now()
FROM (SELECT sum(bytes) AS bytes FROM added) AS total WHERE {OWN} AND bytes > 0;
SELECT (SELECT count(*) FROM ({_GIVEN}) AS given) AS there, id_bytes, stored_bytes(%(user)s) AS stored
FROM cohorts WHERE {OWN} AND state = 'staging'
"""


class IdBlocks:
    def __init__(self, database: Database, policy: PolicySettings) -> None:
        self._database, self._policy = database, policy

    async def add(self, user: str, upload_id: str, digest: str, blocks: Mapping[int, bytes]) -> None:
        """Stores them with an upload, and charges its user. Nothing is stored if the upload has ended."""
        listed, quota = list(blocks), self._policy.quota_bytes
        for numbers in (listed[at : at + AT_ONCE] for at in range(0, len(listed), AT_ONCE)):
            size = sum(map(len, some := [blocks[number] for number in numbers]))
            values = {"user": user, "id": upload_id, "digest": digest, "numbers": numbers, "blocks": some}
            for row in await self._database.run(_ADD, values | {"size": size, "quota": quota}):
                if row["there"] < len(numbers):
                    if row["id_bytes"] + size > id_blocks.MOST_BYTES:
                        raise id_blocks.too_large(row["id_bytes"] + size)
                    raise over_quota("part of the cohort's sample IDs", size, row["stored"], quota)

    async def count(self, cohort_id: str, digest: str) -> int:
        sql = f"SELECT count(*) FROM id_blocks WHERE {_OF_COHORT}"
        [row] = await self._database.run(sql, {"id": cohort_id, "digest": digest})
        return int(row["count"])

    async def get(self, cohort_id: str, digest: str, numbers: Sequence[int]) -> dict[int, bytes]:
        """Those of these blocks that exist."""
        found: dict[int, bytes] = {}
        for at in range(0, len(numbers), AT_ONCE):
            values = {"id": cohort_id, "digest": digest, "numbers": list(numbers[at : at + AT_ONCE])}
            found |= {
                row["block"]: row["sealed"] for row in await self._database.run(_GIVEN, values, confirm=False)
            }
        return found
