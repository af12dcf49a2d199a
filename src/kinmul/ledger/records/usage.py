"""How many jobs each user has run, and for how many CPU-seconds. Deleting a job does not take those back."""

from datetime import date

import msgspec

from kinmul.ledger.database import Database

# A job counts on the day, in UTC, on which it ended. PostgreSQL takes no field from JSON that has a NUL
# anywhere, as an error's text might, so the seconds are cut out of the text.
_DAY = "(ended_at AT TIME ZONE 'UTC')::date"
CPU_S_BY_KIND = """substring(progress::text FROM '"cpu_s":([{][^}]*[}])')::json"""
_CPU_S = f"coalesce((SELECT sum(value::float8) FROM json_each_text({CPU_S_BY_KIND})), 0)"

# For the statement that forgets jobs. It needs their `user_name`, `ended_at` and `progress` in `forgotten`.
REMEMBER = f"""
INSERT INTO past_usage SELECT user_name, {_DAY}, count(*), sum({_CPU_S})
FROM forgotten WHERE ended_at IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2
ON CONFLICT (user_name, day) DO UPDATE
SET jobs = past_usage.jobs + excluded.jobs, cpu_s = past_usage.cpu_s + excluded.cpu_s"""

_SINCE = f"""
SELECT name AS user, coalesce(jobs, 0)::bigint AS jobs, coalesce(cpu_s, 0) AS cpu_s,
    stored_bytes(name) AS stored_bytes
FROM users LEFT JOIN (
    SELECT user_name AS name, sum(jobs) AS jobs, sum(cpu_s) AS cpu_s FROM (
        SELECT user_name, jobs, cpu_s FROM past_usage WHERE day >= %(since)s::date
        UNION ALL SELECT user_name, 1, {_CPU_S} FROM jobs
        WHERE ended_at >= %(since)s::timestamp AT TIME ZONE 'UTC'
            AND user_name = coalesce(%(name)s, user_name)
    ) AS used GROUP BY user_name) AS sums USING (name)
WHERE name = coalesce(%(name)s, name) ORDER BY cpu_s DESC, name
"""


class Used(msgspec.Struct, frozen=True):
    user: str
    jobs: int
    cpu_s: float
    stored_bytes: int


class Usage:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def since(self, day: date, name: str | None) -> list[Used]:
        """Returns what this user, or each, has used from the start of that day on."""
        return await self._database.read(Used, _SINCE, {"since": day.isoformat(), "name": name})
