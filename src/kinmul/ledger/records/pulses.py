"""The coordinators' signs of life, and ending the leases of one that has fallen silent."""

from collections.abc import Mapping, Sequence

import msgspec

from kinmul.ledger.database import Database, as_json
from kinmul.ledger.records.claims import BEGUN, READABLE

_BEAT = """
INSERT INTO pulses VALUES (%(name)s, 0) ON CONFLICT (name) DO UPDATE SET beats = pulses.beats + 1;
SELECT pg_postmaster_start_time()::text AS server, json_object_agg(name, beats) AS beats FROM pulses
"""

# A takeover repeats at most the work that was done before the silence. So an owner is waited for as long as
# that took, and only a job's first owner is hurried at all. An owner whose whole machine is lost is not
# waited for.
_END_LEASES = f"""
UPDATE jobs SET lease_until = NULL WHERE id = ANY (ARRAY(
    SELECT id FROM jobs WHERE {BEGUN} AND {READABLE} AND lease_until IS NOT NULL
        AND (owner = ANY (%(lost)s::text[]) OR epoch = 1
            AND started_at > now() - make_interval(secs => 2 * (%(silent_s)s::json ->> owner)::float8))
    FOR NO KEY UPDATE SKIP LOCKED))
"""


class Reading(msgspec.Struct, frozen=True):
    server: str  # changes when the ledger restarts or fails over
    beats: dict[str, int]  # by coordinator


class Pulses:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def beat(self, name: str) -> Reading:
        [row] = await self._database.run(_BEAT, {"name": name}, confirm=False)
        return msgspec.convert(row, Reading)

    async def end_leases(self, silent_s: Mapping[str, float], lost: Sequence[str] = ()) -> None:
        """Lets anybody claim the young jobs of owners who were so long silent, and all of `lost` owners."""
        values = {"silent_s": as_json(silent_s), "lost": list(lost)}
        await self._database.run(_END_LEASES, values, confirm=False)
