"""When stored cohorts and tiles are read again. Each is due once its `checked_at` is a period old."""

import msgspec

from kinmul.config import Config, PolicySettings
from kinmul.ledger.connect import short_connection
from kinmul.ledger.database import Database
from kinmul.ledger.records.segments import StoredSegment, job_of

LEASE_S = 600  # after which an item that was taken, but not read to its end, is due again
_NEVER_S = 200 * 365 * 86400.0

# The `checked_at` of an item that is being read, and of one that is due at once, whatever the period.
TAKEN = f"now() - make_interval(secs => greatest(0, %(age_s)s::float8 - {LEASE_S}))"
SUSPECT = "timestamptz '1000-01-01 UTC'"

_DUE = "checked_at < now() - make_interval(secs => %(age_s)s)"
DUE_COHORTS = f"cohorts WHERE state = 'ready' AND facts IS NOT NULL AND {_DUE} ORDER BY checked_at"
DUE_TILES = f"""segments JOIN jobs ON id = job_id
    WHERE good AND {_DUE} AND state = 'done' AND NOT EXISTS (
        SELECT FROM unarchived_segments u WHERE u.job_id = id AND u.tile = segments.tile OFFSET 0)
    ORDER BY checked_at"""
_OVERDUE = f"""SELECT (SELECT id FROM {DUE_COHORTS} LIMIT 1) IS NOT NULL AS cohorts,
    (SELECT id FROM {DUE_TILES} LIMIT 1) IS NOT NULL AS tiles"""

# With its later versions, which share its chunks.
_SUSPECT = f"""
UPDATE cohorts SET checked_at = {SUSPECT} WHERE id = ANY (ARRAY(
    SELECT id FROM cohorts
    WHERE (state = 'ready' AND damage IS NULL) IS TRUE AND id = ANY (%(id)s::text || ARRAY(
        SELECT later.id FROM cohorts given JOIN cohorts later ON later.lineage = given.lineage
        WHERE given.id = %(id)s AND later.samples > given.samples))
    ORDER BY id FOR NO KEY UPDATE))
"""

# The newest cohorts come first, since an old disk most likely lacks those.
_SUSPECT_ALL = f"""
UPDATE cohorts SET checked_at = {SUSPECT} + (now() - touched_at) WHERE state = 'ready';
UPDATE segments SET checked_at = {SUSPECT} WHERE good AND checked_at IS NOT NULL
"""


def suspect_all(config: Config) -> None:
    """Has everything read again at once. For a process that is not a coordinator."""
    with short_connection(config, LEASE_S) as connection:
        connection.execute(_SUSPECT_ALL.encode())


def period_s(policy: PolicySettings) -> float:
    """Suspects are read even where the regular scrub is off."""
    return policy.scrub_every_s or _NEVER_S


class Overdue(msgspec.Struct, frozen=True):
    cohorts: bool
    tiles: bool


class Scrubbing:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def overdue(self, age_s: float) -> Overdue:
        """Whether any have gone unchecked for longer than this."""
        [row] = await self._database.run(_OVERDUE, {"age_s": age_s}, confirm=False)
        return msgspec.convert(row, Overdue)

    async def suspect(self, cohort_id: str) -> None:
        """Has the cohort read next, unless it is known to be damaged."""
        await self._database.run(_SUSPECT, {"id": cohort_id}, confirm=False)

    async def suspect_tiles(self, table_id: str, tiles: list[int]) -> None:
        sql = f"""UPDATE segments SET checked_at = {SUSPECT} WHERE job_id = %(id)s AND tile = ANY (ARRAY(
            SELECT tile FROM segments WHERE job_id = %(id)s AND tile = ANY (%(tiles)s::int[])
                AND checked_at IS NOT NULL FOR NO KEY UPDATE SKIP LOCKED))"""
        await self._database.run(sql, {"id": job_of(table_id), "tiles": tiles}, confirm=False)

    async def known_damage(self, cohort_id: str) -> str | None:
        rows = await self._database.run("SELECT damage FROM cohorts WHERE id = %(id)s", {"id": cohort_id})
        return rows[0]["damage"] if rows else None

    async def still_reading(self, cohort_id: str, age_s: float) -> None:
        sql = f"UPDATE cohorts SET checked_at = {TAKEN} WHERE id = %(id)s"
        await self._database.run(sql, {"id": cohort_id, "age_s": age_s}, confirm=False)

    async def tile_checked(self, placed: StoredSegment) -> None:
        sql = """UPDATE segments SET checked_at = now()
            WHERE job_id = %(id)s AND tile = %(tile)s AND checked_at IS NOT NULL"""
        await self._database.run(sql, {"id": job_of(placed.table_id), "tile": placed.tile}, confirm=False)
