"""The members, as coordinators and administrators see and change them."""

import msgspec

from kinmul.ledger.database import Database
from kinmul.ledger.deeds import once
from kinmul.ledger.members import Member


class Members:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def all(self) -> list[Member]:
        rows = await self._database.run("SELECT * FROM members ORDER BY name", confirm=False)
        return msgspec.convert(rows, list[Member])

    async def quarantine(self, name: str, reason: str, job_id: str | None) -> None:
        """The first reason stands until an administrator releases the worker."""
        await self._database.run(
            "UPDATE members SET quarantined = coalesce(quarantined, %(reason)s) WHERE name = %(name)s",
            {"name": name, "reason": (f"{reason} (job {job_id})" if job_id else reason).replace("\0", "")},
        )

    async def release(self, name: str, key: str | None = None) -> bool:
        return await self._change("UPDATE members SET quarantined = NULL, draining = false", name, key)

    async def drain(self, name: str, key: str | None = None) -> bool:
        return await self._change("UPDATE members SET draining = true", name, key)

    async def forget(self, name: str, key: str | None = None) -> bool:
        return await self._change("DELETE FROM members", name, key)

    async def _change(self, change: str, name: str, key: str | None) -> bool:
        """False if there is no such worker. Nothing changes if `key` was used before."""
        values = {"name": name, "key": key}
        if not await self._database.run("SELECT 1 FROM members WHERE name = %(name)s", values):
            return False
        await self._database.run(once(f"{change} WHERE name = %(name)s"), values)
        return True
