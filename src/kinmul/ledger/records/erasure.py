"""Listing and erasing what a departed user has stored.

Nothing here returns genotypes, sample IDs or digests.
"""

from datetime import datetime
from typing import Literal

import msgspec
from psycopg import sql

from kinmul.config import PolicySettings
from kinmul.errors import Refused
from kinmul.ledger.access.audit import LOG
from kinmul.ledger.access.sharing import IN_TURN, SHARES_PER_CALL, dissolve
from kinmul.ledger.access.users import ADMIN, EXPIRED
from kinmul.ledger.database import Database
from kinmul.ledger.idempotency import ADMINISTRATORS, FRESH, IS_FRESH, change
from kinmul.ledger.records.ownership import fail

ERASED_PER_PASS = 500  # jobs, and as many cohorts, of each user
# Of `policy.erase_within_s`. So long, a colleague's done table that is not archived yet can still be computed
# again from the genotypes. The store needs the rest to clear its disks.
REPAIRS_SHARE = 1 / 4


class StoredItem(msgspec.Struct, frozen=True):
    id: str
    kind: Literal["cohort", "job", "upload"]
    name: str | None
    size_bytes: int
    created_at: datetime
    shared: bool


_BEFORE = """coalesce(
    (SELECT touched_at FROM cohorts WHERE id = %(before)s),
    (SELECT accepted_at FROM jobs WHERE id = %(before)s),
    CASE WHEN %(before)s IS NULL THEN 'infinity'::timestamptz END)"""
_LIST = f"""
{LOG} SELECT %(user)s, 'list', name, name, NULL FROM users WHERE name = %(name)s AND %(before)s IS NULL;
SELECT id, kind, name, size_bytes, created_at,
    public OR EXISTS (SELECT FROM shares WHERE subject = id OFFSET 0) AS shared
FROM (
    (SELECT id, 'cohort' AS kind, coalesce(name, source) AS name, size_bytes, touched_at AS created_at,
        shared AS public
     FROM cohorts WHERE user_name = %(name)s AND state = 'ready' AND touched_at < {_BEFORE}
     ORDER BY touched_at DESC LIMIT %(limit)s)
    UNION ALL
    (SELECT id, 'upload', NULL, size_bytes, touched_at, false
     FROM cohorts WHERE user_name = %(name)s AND state = 'staging' AND touched_at < {_BEFORE}
     ORDER BY touched_at DESC LIMIT %(limit)s)
    UNION ALL
    (SELECT id, 'job', a_name, table_bytes, accepted_at, false
     FROM jobs WHERE user_name = %(name)s AND NOT deleted AND accepted_at < {_BEFORE}
     ORDER BY accepted_at DESC LIMIT %(limit)s)
) AS items ORDER BY created_at DESC LIMIT %(limit)s
"""


def _of_erased_users(table: str, condition: str, order: str) -> str:
    """Like the collector's other steps, it skips what is locked."""
    return f"""ANY (ARRAY(SELECT id FROM users, LATERAL (
        SELECT id FROM {table} WHERE user_name = users.name AND {condition}
        ORDER BY {order} LIMIT {ERASED_PER_PASS} FOR NO KEY UPDATE SKIP LOCKED) AS batch WHERE erased))"""


# The collector repeats this for ever. So it finishes a long history, and catches what a frozen coordinator
# stores for the user long after they were erased.
ERASE_SOME = f"""
WITH gone_jobs AS (
    UPDATE jobs SET deleted_at = now(), lease_until = NULL,
        state = CASE WHEN state IN ('queued', 'running') THEN 'cancelled' ELSE state END,
        ended_at = coalesce(ended_at, clock_timestamp())
    WHERE id = {_of_erased_users("jobs", "NOT deleted", "accepted_at")} RETURNING id, user_name
), gone_cohorts AS (
    UPDATE cohorts SET state = 'deleted', key = NULL, name = NULL, source = NULL, shared = false
    WHERE id = {_of_erased_users("cohorts", "state = 'ready'", "touched_at")}
        OR id = {_of_erased_users("cohorts", "state = 'staging'", "touched_at")}
    RETURNING id, user_name
) {LOG} SELECT NULL, 'delete', id, user_name, 'erased'
FROM (TABLE gone_jobs UNION ALL TABLE gone_cohorts) AS gone
"""

# A job outlives a cohort that is merely deleted, but must not keep an erased user's genotypes.
# A repair may until their erasure is due, since its table was confirmed.
_INPUT_ERASED = (
    "the owner of one of this job's cohorts was erased, and their genotypes with them; "
    "submit it again with another cohort"
)
FAIL_JOBS_ON_ERASED = f"""{fail(sql.quote(_INPUT_ERASED))}
WHERE id = ANY (ARRAY(
    SELECT id FROM jobs WHERE EXISTS (TABLE erased_cohorts) AND active
        AND ARRAY[coalesce(repair_a, a), coalesce(repair_b, b)] && CASE
            WHEN repairing THEN ARRAY(SELECT id FROM erasures WHERE is_due)
            ELSE ARRAY(TABLE erased_cohorts) END
    FOR NO KEY UPDATE SKIP LOCKED))"""

_IS_ERASED = "EXISTS (SELECT FROM users WHERE name = %(name)s AND erased)"
_THEIR_GROUPS = """ARRAY(
    SELECT group_name FROM group_members
    WHERE user_name = %(name)s AND split_part(group_name, ':', 1) = %(name)s)"""
_THEIR_SHARES = f"""SELECT ctid FROM shares
    WHERE (owner = %(name)s OR recipient = ANY ({_THEIR_GROUPS} || %(name)s::text)) AND {_IS_ERASED}"""
_SHARES = f"ctid = ANY (ARRAY({_THEIR_SHARES} LIMIT {SHARES_PER_CALL}))"
# The groups go with the last shares, which are found through them.
_MEMBERS = f"""(user_name = %(name)s OR group_name = ANY ({_THEIR_GROUPS})) AND {_IS_ERASED}
    AND NOT EXISTS ({_THEIR_SHARES} OFFSET {SHARES_PER_CALL})"""

# Whatever others could read is closed to them before `erase` returns, however long the deleting then takes.
_ERASE = f"""
{IN_TURN}
WITH {FRESH}, marked AS (
    UPDATE users SET erased = true, token_hash = NULL, token_expires_at = NULL,
        repairs_until = now() + make_interval(secs => %(repairs_s)s)
    WHERE name = %(name)s AND name <> %(admin)s AND NOT erased AND (token_hash IS NULL OR {EXPIRED})
        AND {IS_FRESH}
    RETURNING name
) {LOG} SELECT %(user)s, 'erase', name, name, NULL FROM marked;
UPDATE cohorts SET shared = false WHERE id = ANY (ARRAY(
    SELECT id FROM cohorts WHERE user_name = %(name)s AND state = 'ready' AND shared AND {_IS_ERASED}
    ORDER BY id FOR NO KEY UPDATE));
WITH {dissolve(_MEMBERS, _SHARES)}
{ERASE_SOME};
{FAIL_JOBS_ON_ERASED};
SELECT erased, EXISTS ({_THEIR_SHARES}) OR erased AND EXISTS (
    SELECT FROM group_members WHERE user_name = %(name)s) AS more
FROM users WHERE name = %(name)s
"""


class Erasure:
    def __init__(self, database: Database, policy: PolicySettings) -> None:
        self._database = database
        self._repairs_s = REPAIRS_SHARE * policy.erase_within_s

    async def stored_by(self, admin: str, name: str, before: str | None, limit: int) -> list[StoredItem]:
        """The user's cohorts, open uploads and jobs, newest first, from the one after `before`."""
        values = {"user": admin, "name": name, "before": before, "limit": limit}
        return await self._database.read(StoredItem, _LIST, values)

    async def erase(self, admin: str, name: str, key: str | None = None) -> bool:
        """False if there is no such user. The collector deletes what this call leaves."""
        values = {"user": admin, "name": name, "admin": ADMIN.name, "key": key, "repairs_s": self._repairs_s}
        while True:
            rows = await change(self._database, ADMINISTRATORS, name, _ERASE, values)
            if not (rows and rows[0]["more"]):
                break
        if rows and not rows[0]["erased"]:
            raise Refused(
                "bad-input",
                f"{name} still has a valid token; if they have left, run `kinmul user revoke {name}` first",
            )
        return bool(rows)
