"""Users. The ledger sees only the hashes of their tokens."""

import msgspec

from kinmul.ledger.database import Database
from kinmul.ledger.deeds import once


class User(msgspec.Struct, frozen=True):
    name: str
    admin: bool


ADMIN = User("admin", True)  # whose token is in the configuration


class Account(User, frozen=True):
    revoked: bool
    stored_bytes: int


class Users:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def holder_of(self, token_hash: str) -> User | None:
        sql, values = "SELECT name, admin FROM users WHERE token_hash = %(hash)s", {"hash": token_hash}
        # What the request goes on to read is confirmed. A refusal ends it, and so is confirmed here.
        rows = await self._database.run(sql, values, confirm=False) or await self._database.run(sql, values)
        return User(**rows[0]) if rows else None

    async def add(self, user: User, token_hash: str) -> bool:
        """False if the name is taken."""
        sql = """
            INSERT INTO users VALUES (%(name)s, %(admin)s, %(hash)s) ON CONFLICT DO NOTHING;
            SELECT 1 FROM users WHERE token_hash = %(hash)s"""
        return bool(
            await self._database.run(sql, {"name": user.name, "admin": user.admin, "hash": token_hash})
        )

    async def set_token(self, name: str, token_hash: str | None, key: str | None = None) -> bool:
        """False if there is no such user. Nothing changes if `key` was used before."""
        sql = once("UPDATE users SET token_hash = %(hash)s WHERE name = %(name)s")
        sql += "SELECT 1 FROM users WHERE name = %(name)s"
        return bool(await self._database.run(sql, {"name": name, "hash": token_hash, "key": key}))

    async def accounts(self, name: str | None = None) -> list[Account]:
        sql = """
            SELECT name, admin, token_hash IS NULL AND name <> %(admin)s AS revoked,
                stored_bytes(name) AS stored_bytes
            FROM users WHERE name = coalesce(%(name)s, name) ORDER BY name"""
        return await self._database.read(Account, sql, {"name": name, "admin": ADMIN.name})
