"""The Ray actor in which a worker runs."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Protocol

from kinmul.engine.messages import encode
from kinmul.engine.placement import Placement
from kinmul.protocol.members import Member

log = logging.getLogger(__name__)


class HostedWorker(Protocol):
    @property
    def member(self) -> Member: ...

    async def archive(self) -> bool: ...

    async def drain(self) -> None: ...


StartWorker = Callable[[Placement], Awaitable[HostedWorker]]


class WorkerActor:
    """Hosts one worker. When its process dies, Ray starts another with the same arguments."""

    def __init__(self, start_worker: StartWorker, placement: Placement) -> None:
        self._worker = asyncio.ensure_future(start_worker(placement))
        self._drained = asyncio.Event()

    async def describe(self) -> bytes:
        """Its `Member`, or the reason why it could not start."""
        try:
            return encode((await self._worker).member)
        except Exception as error:
            log.exception("The worker could not start.")
            return encode(f"{type(error).__name__}: {error}")

    async def archive(self) -> bool:
        return await (await self._worker).archive()

    async def drain(self) -> None:
        await (await self._worker).drain()
        self._drained.set()

    async def drained(self) -> None:
        """A driver leaves this call open. It fails when the process dies, so nobody has to poll."""
        await self._drained.wait()
