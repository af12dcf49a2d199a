"""A gateway's calls to the ledger, which wait out a failover.

If a gateway refused its requests meanwhile, each uploader would have to send all its chunks again. And a
client repeats only a few failed requests a second, so it would be slow to go on when the ledger is back.
"""

import asyncio
import time
from collections.abc import Mapping
from typing import Any

from kinmul.errors import Unavailable
from kinmul.ledger import connect
from kinmul.ledger.database import Database, Row
from kinmul.ledger.primary import LOOK_S

FAILOVER_S = 20.0  # the slowest kind, in which the primary's disk hangs


class PatientDatabase(Database):
    async def run(self, sql: str, values: Mapping[str, Any] | None = None, **options: Any) -> list[Row]:
        deadline = time.monotonic() + FAILOVER_S * connect.is_replicated(self._config)
        while True:
            try:
                return await super().run(sql, values, **options)
            except Unavailable:
                if time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(LOOK_S)
