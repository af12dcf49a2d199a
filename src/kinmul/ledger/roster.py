"""The members, as coordinators and administrators see and change them."""

import msgspec

from kinmul.ledger.database import Database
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

    async def release(self, name: str) -> bool:
        return await self._change("UPDATE members SET quarantined = NULL, draining = false", name)

    async def drain(self, name: str) -> bool:
        return await self._change("UPDATE members SET draining = true", name)

    async def forget(self, name: str) -> bool:
        return await self._change("DELETE FROM members", name)

    async def _change(self, change: str, name: str) -> bool:
        return bool(await self._database.run(f"{change} WHERE name = %(name)s RETURNING 1", {"name": name}))
