"""Making one user's flood of submissions or uploads wait here, where it holds up nobody else.

The ledger admits a user's requests one at a time anyway. Waiting there, they would fill every connection.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from kinmul.errors import Unavailable

AT_ONCE = 2
PATIENCE_S = 10


class Turns:
    def __init__(self) -> None:
        self._turns: defaultdict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(AT_ONCE))

    @asynccontextmanager
    async def of(self, user: str) -> AsyncIterator[None]:
        try:
            await asyncio.wait_for(self._turns[user].acquire(), PATIENCE_S)
        except TimeoutError:
            raise Unavailable(
                f"your earlier requests have kept this one waiting for {PATIENCE_S} s"
            ) from None
        try:
            yield
        finally:
            self._turns[user].release()
