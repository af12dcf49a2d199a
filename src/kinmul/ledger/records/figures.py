"""The ledger's figures for the metrics: how long users have waited, the room, and the last backup."""

from datetime import datetime

import msgspec

from kinmul.config import Config
from kinmul.ledger.connect import short_connection
from kinmul.ledger.database import Database
from kinmul.ledger.records.room import ROOM


class Condition(msgspec.Struct):
    settled_at: datetime  # what ended before has been committed, unless that took unusually long
    capacity_bytes: float | None
    free_bytes: float | None
    backup_age_s: float | None
    longest_queued_s: float | None


class Wait(msgspec.Struct):
    stage: str
    seconds: float


def _seconds(start: str, end: str) -> str:
    return f"extract(epoch FROM {end} - {start})::float8"


_CONDITION = f"""WITH {ROOM}
SELECT now() - interval '2 s' AS settled_at, capacity::float8 AS capacity_bytes, free::float8 AS free_bytes,
    (SELECT {_seconds("max(whole_at)", "now()")} FROM snapshots) AS backup_age_s,
    (SELECT max({_seconds("accepted_at", "now()")}) FROM jobs WHERE active AND state = 'queued')
        AS longest_queued_s
FROM room
"""

_WAITS = f"""
SELECT stage, seconds FROM jobs, LATERAL (VALUES
    ('queue', {_seconds("accepted_at", "started_at")}), ('compute', {_seconds("started_at", "ended_at")})
) AS waits (stage, seconds)
WHERE ended_at > %(after)s AND ended_at <= %(until)s AND state = 'done' AND started_at IS NOT NULL
UNION ALL SELECT 'upload', {_seconds("begun_at", "touched_at")} FROM cohorts
WHERE state = 'ready' AND touched_at > %(after)s AND touched_at <= %(until)s AND begun_at <= touched_at
"""


class Figures:
    def __init__(self, database: Database, room: int) -> None:
        self._database, self._room = database, room

    async def condition(self) -> Condition:
        [row] = await self._database.run(_CONDITION, {"room": self._room}, confirm=False)
        return msgspec.convert(row, Condition)

    async def waits(self, after: datetime, until: datetime) -> list[Wait]:
        """Those of the uploads and the computed jobs that were completed in this time."""
        rows = await self._database.run(_WAITS, {"after": after, "until": until}, confirm=False)
        return msgspec.convert(rows, list[Wait])


def note_whole_backup(config: Config, snapshot: str) -> None:
    with short_connection(config) as connection:
        connection.execute("UPDATE snapshots SET whole_at = now() WHERE name = %s", [snapshot])
