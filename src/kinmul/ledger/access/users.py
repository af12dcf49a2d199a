"""Users. The ledger sees only the hashes of their tokens."""

from collections.abc import Awaitable, Callable
from datetime import datetime

import msgspec

from kinmul.config import PolicySettings
from kinmul.errors import Refused
from kinmul.ledger.access.audit import LOG
from kinmul.ledger.database import Database
from kinmul.ledger.idempotency import ADMINISTRATORS, FRESH, IS_FRESH, change, issue_key

UNUSED_RENEWALS = 10  # of one token; older ones stop working


class User(msgspec.Struct, frozen=True):
    name: str
    admin: bool


ADMIN = User("admin", True)  # whose token is in the configuration


class Account(User, frozen=True):
    revoked: bool
    expired: bool
    expires_at: datetime | None
    renewable: bool
    erased: bool
    stored_bytes: int


EXPIRED = "coalesce(token_expires_at <= now(), false)"
_HOLDER = f"SELECT name, admin, token_expires_at, {EXPIRED} AS expired FROM users WHERE token_hash = %(hash)s"


def _expiry(issued: str, lifetime: str = "token_lifetime_s") -> str:
    return f"{issued} + make_interval(secs => nullif(coalesce({lifetime}, %(default_s)s), 0))"


# A renewal counts only while the token that asked for it is still the user's, so revoking that ends both.
_FIRST_USE = f"""
WITH renewed AS (
    UPDATE users SET token_hash = r.token_hash, token_expires_at = {_expiry("issued_at")} FROM renewals r
    WHERE r.token_hash = %(hash)s AND name = user_name AND users.token_hash = replaces RETURNING name
), spent AS (DELETE FROM renewals WHERE user_name = (SELECT name FROM renewed))
{LOG} SELECT name, 'renew-token', name, name, NULL FROM renewed;
{_HOLDER}
"""

_RENEW = f"""
INSERT INTO renewals (token_hash, user_name, replaces)
SELECT %(hash)s, name, token_hash FROM users WHERE token_hash = %(old)s AND renewable AND NOT {EXPIRED}
ON CONFLICT DO NOTHING;
DELETE FROM renewals WHERE token_hash = ANY (ARRAY(
    SELECT token_hash FROM renewals WHERE user_name = %(name)s ORDER BY issued_at DESC
    OFFSET {UNUSED_RENEWALS}));
SELECT {_expiry("issued_at")} AS expires_at FROM renewals r JOIN users ON name = user_name
WHERE r.token_hash = %(hash)s
"""

_ADD = f"""
WITH added AS (
    INSERT INTO users (name, admin, token_hash, token_lifetime_s, token_expires_at, renewable)
    VALUES (%(name)s, %(admin)s, %(hash)s, %(lifetime_s)s, {_expiry("now()", "%(lifetime_s)s")},
        coalesce(%(renewable)s, true))
    ON CONFLICT DO NOTHING RETURNING name
) {LOG} SELECT %(by)s, 'issue-token', name, name, NULL FROM added;
SELECT 1 FROM users WHERE token_hash = %(hash)s
"""

_NEXT_LIFETIME = "coalesce(%(lifetime_s)s, token_lifetime_s)"
_SET_TOKEN = f"""
WITH {FRESH}, changed AS (
    UPDATE users SET token_hash = %(hash)s, token_lifetime_s = {_NEXT_LIFETIME},
        token_expires_at = CASE WHEN %(hash)s IS NOT NULL THEN {_expiry("now()", _NEXT_LIFETIME)} END,
        renewable = coalesce(%(renewable)s, renewable)
    WHERE name = %(name)s AND NOT erased AND {IS_FRESH} RETURNING name
), dropped AS (  -- nobody could complete these, and they hold room
    UPDATE cohorts SET state = 'deleted', key = NULL WHERE id = ANY (ARRAY(
        SELECT id FROM cohorts WHERE user_name = (SELECT name FROM changed) AND state = 'staging'
            AND %(hash)s IS NULL
        ORDER BY id FOR NO KEY UPDATE))
) {LOG} SELECT %(by)s, CASE WHEN %(hash)s IS NULL THEN 'revoke-token' ELSE 'issue-token' END, name, name, NULL
FROM changed;
SELECT erased FROM users WHERE name = %(name)s
"""


class Users:
    """A lifetime of 0 means that tokens never expire, and None leaves it to the user's last or the policy."""

    def __init__(self, database: Database, policy: PolicySettings) -> None:
        self._database = database
        self._defaults = {"default_s": policy.token_lifetime_s}

    async def holder_of(
        self, token_hash: str, confirm: Callable[[], Awaitable[None]] | None = None
    ) -> User | None:
        """Refuses an expired token. A renewed one's first use ends the former, and calls `confirm`."""
        values = {"hash": token_hash, **self._defaults}
        # Confirmed, since a deposed primary still knows a revoked token, and the request's next call may
        # go to the new primary.
        rows = await self._database.run(_HOLDER, values)
        if not rows or rows[0]["expired"]:
            rows = await self._database.run(_FIRST_USE, values)
            if confirm and rows and not rows[0]["expired"]:
                await confirm()
        if rows and rows[0]["expired"]:
            raise Refused(
                "unauthorized",
                f"the token expired at {rows[0]['token_expires_at']:%Y-%m-%d %H:%M %Z}; ask an administrator "
                "for a new one, and next time run `kinmul user renew` before it expires",
            )
        return User(rows[0]["name"], rows[0]["admin"]) if rows else None

    async def holders(self, most: int) -> dict[str, str]:
        """The users' names by their tokens' hashes. It decides where a request queues, and grants nothing."""
        sql = "SELECT token_hash, name FROM users WHERE token_hash IS NOT NULL LIMIT %(most)s"
        rows = await self._database.run(sql, {"most": most}, confirm=False)
        return {row["token_hash"]: row["name"] for row in rows}

    async def hash_beginning(self, digits: str) -> str | None:
        """That of a token which is or may become a user's. It serves a challenge, and grants nothing."""
        sql = """
            SELECT token_hash FROM users WHERE starts_with(token_hash, %(digits)s)
            UNION ALL SELECT token_hash FROM renewals WHERE starts_with(token_hash, %(digits)s)"""
        return next((row["token_hash"] for row in await self._database.run(sql, {"digits": digits})), None)

    async def add(
        self,
        user: User,
        token_hash: str,
        *,
        by: str = ADMIN.name,
        lifetime_s: float | None = None,
        renewable: bool | None = None,
    ) -> bool:
        """False if the name is taken."""
        values = {"name": user.name, "admin": user.admin, "hash": token_hash, "by": by}
        terms = {"lifetime_s": lifetime_s, "renewable": renewable}
        return bool(await self._database.run(_ADD, {**values, **terms, **self._defaults}))

    async def set_token(
        self,
        name: str,
        token_hash: str | None,
        key: str | None = None,
        *,
        by: str = ADMIN.name,
        lifetime_s: float | None = None,
        renewable: bool | None = None,
    ) -> bool:
        """False if there is no such user. Nothing changes if `key` was used before."""
        values = {"name": name, "hash": token_hash, "key": key, "by": by}
        terms = {"lifetime_s": lifetime_s, "renewable": renewable}
        rows = await change(
            self._database, ADMINISTRATORS, name, _SET_TOKEN, {**values, **terms, **self._defaults}
        )
        if token_hash and rows and rows[0]["erased"]:
            raise Refused("bad-input", f"{name} was erased, and the name is not used again; add another user")
        return bool(rows)

    async def issue_key(self) -> str:
        """For one change of a share, a group, a user or a worker."""
        return await issue_key(self._database)

    async def renew(self, name: str, old_hash: str, token_hash: str) -> datetime | None:
        """Lets a new token replace the old one when it is first used, and returns when it will expire."""
        values = {"name": name, "old": old_hash, "hash": token_hash, **self._defaults}
        for row in await self._database.run(_RENEW, values):
            return msgspec.convert(row["expires_at"], datetime | None)
        raise Refused("bad-input", "this token cannot be renewed; ask an administrator for a new one")

    async def accounts(self, name: str | None = None) -> list[Account]:
        sql = f"""
            SELECT name, admin, token_hash IS NULL AND name <> %(admin)s AS revoked, {EXPIRED} AS expired,
                token_expires_at AS expires_at, renewable AND name <> %(admin)s AS renewable, erased,
                stored_bytes(name) AS stored_bytes
            FROM users WHERE name = coalesce(%(name)s, name) ORDER BY name"""
        return await self._database.read(Account, sql, {"name": name, "admin": ADMIN.name})
