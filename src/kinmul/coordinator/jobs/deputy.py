"""A deputy's process. It runs the jobs that its coordinator gives it, and calls the workers itself.

It has no connection to the ledger or the store. The coordinator makes those calls for it, so they meet the
same fences and guards as the coordinator's own. Its standard input is the link, and it ends when that does.
"""

import asyncio
import gc
import os
import socket
import sys
from functools import partial
from pathlib import Path
from typing import Any, cast

import uvloop

from kinmul.config import Config, Node
from kinmul.coordinator.jobs.link import Link
from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.tending import Tender
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.engine.client import Engine
from kinmul.ledger import Ledger
from kinmul.ledger.records.ownership import Claim
from kinmul.pool.sessions import Pool
from kinmul.protocol.members import Member
from kinmul.supervision import logs


class _Remote:
    """An attribute of the coordinator's `Offer`, or of one of its attributes."""

    def __init__(self, link: Link, path: str) -> None:
        self._link, self._path = link, path

    def __getattr__(self, name: str) -> "_Remote":
        return _Remote(self._link, f"{self._path}.{name}")

    async def __call__(self, *arguments: object, **named: object) -> Any:
        return await self._link.call(self._path, *arguments, **named)


class Duties:
    """Its public methods are those that the coordinator calls."""

    def __init__(self, link: Link, tasks: asyncio.TaskGroup, watchdog: Watchdog) -> None:
        self._link, self._tasks, self._watchdog = link, tasks, watchdog

    async def begin(self, config: Config, node: Node, name: str, thresholds: tuple[int, ...]) -> None:
        logs.configure(node.name, name)
        gc.freeze()
        gc.set_threshold(*thresholds)
        self._pool = Pool(node.name, Engine(config, node), config.worker.link_bytes_s)
        self._tender = Tender(self._pool)
        self._tasks.create_task(self._tender.run())

    async def see_pool(self, listed: tuple[list[Member], set[str]] | None) -> int:
        """Takes the arguments of `Pool.set_members`, if they are new. Returns how many workers are live."""
        if listed:
            self._pool.set_members(*listed)
        return self._pool.live_count

    async def run(self, claim: Claim, segment_bytes: int) -> None:
        ledger, confirm_loss = (
            cast(Ledger, _Remote(self._link, "ledger")),
            _Remote(self._link, "confirm_loss"),
        )
        job = OwnedJob(claim, self._pool, ledger, self._watchdog, confirm_loss, segment_bytes)
        await self._tender.see_through(job)


async def _serve(folder: Path) -> None:
    link, watchdog = await Link.over(socket.socket(fileno=os.dup(sys.stdin.fileno()))), Watchdog()
    with watchdog.watching(folder):
        async with asyncio.TaskGroup() as tasks:
            await link.serve(partial(getattr, Duties(link, tasks, watchdog)))
            os._exit(0)  # nothing needs winding down


if __name__ == "__main__":
    uvloop.run(_serve(Path(sys.argv[1])))
