"""Turning a view into a cohort with chunks of its own. Each step may be repeated."""

import msgspec

from kinmul.config import Config
from kinmul.ledger.database import Database
from kinmul.ledger.records import room
from kinmul.ledger.records.cohorts import OWN
from kinmul.ledger.records.limits import ONE_AT_A_TIME, WITHIN_QUOTA, over_quota
from kinmul.ledger.records.room import RESERVING, ROOM_LEFT, UPLOAD_FITS, store_full
from kinmul.planning.plan import CohortFacts

_CHARGE = f"""
{ONE_AT_A_TIME}
{RESERVING}
UPDATE cohorts SET size_bytes = size_bytes + %(size)s, copied = true
WHERE {OWN} AND state = 'ready' AND NOT copied AND {WITHIN_QUOTA} AND {UPLOAD_FITS};
SELECT {WITHIN_QUOTA} AS fits, stored_bytes(%(user)s) AS stored, {ROOM_LEFT}
FROM cohorts WHERE {OWN} AND state = 'ready' AND NOT copied
"""
_IS_A_VIEW = f"{OWN} AND state = 'ready' AND facts -> 'view' IS NOT NULL"
_REFUND = (
    f"UPDATE cohorts SET size_bytes = size_bytes - %(size)s, copied = false WHERE {_IS_A_VIEW} AND copied"
)
# A view of a view reads the same cohort as that one.
_READS_THE_SAME = "child.view_of IS NOT NULL AND child.facts -> 'view' IS NOT NULL"
# Another request, which was refused, may have taken the charge back meanwhile.
_DETACH = f"""
{ONE_AT_A_TIME}
UPDATE cohorts SET facts = facts::jsonb - 'view', copied = true,
    size_bytes = size_bytes + CASE WHEN copied THEN 0 ELSE %(size)s END
WHERE {_IS_A_VIEW} AND NOT EXISTS (
    SELECT FROM (
        SELECT * FROM cohorts WHERE parent = %(id)s AND state IN ('staging', 'ready') OFFSET 0) AS child
    WHERE {_READS_THE_SAME});
SELECT 1 FROM cohorts WHERE {_IS_A_VIEW}
"""
_VIEWS_OF = f"""
WITH RECURSIVE family AS (
    SELECT %(id)s::text AS id, NULL::json AS facts
    UNION ALL
    SELECT child.id, child.facts FROM family, LATERAL (
        SELECT * FROM cohorts WHERE parent = family.id AND state IN ('staging', 'ready') OFFSET 0) AS child
    WHERE {_READS_THE_SAME}
) SELECT facts FROM family WHERE facts IS NOT NULL
"""


class Views:
    def __init__(self, database: Database, config: Config) -> None:
        self._database = database
        self._quota, self._room = config.policy.quota_bytes, room.configured_bytes(config)

    async def views_of(self, view_id: str) -> list[CohortFacts]:
        """Those that were filtered from this view, in any number of steps."""
        rows = await self._database.run(_VIEWS_OF, {"id": view_id})
        return [msgspec.convert(row["facts"], CohortFacts) for row in rows]

    async def charge(self, user: str, cohort_id: str, size: int) -> None:
        """Before its chunks are stored. Raises `Refused` if there is no room for them."""
        values = {"user": user, "id": cohort_id, "size": size, "quota": self._quota, "room": self._room}
        for row in await self._database.run(_CHARGE, values):
            if row["fits"]:
                raise store_full("cohort", size, row)
            raise over_quota("cohort", size, row["stored"], self._quota)

    async def refund(self, user: str, cohort_id: str, size: int) -> None:
        """If the copying was refused."""
        await self._database.run(_REFUND, {"user": user, "id": cohort_id, "size": size})

    async def detach(self, user: str, cohort_id: str, size: int) -> bool:
        """Once the store has all its chunks. False if one of its own views has yet to be copied."""
        return not await self._database.run(_DETACH, {"user": user, "id": cohort_id, "size": size})
