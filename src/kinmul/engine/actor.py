"""The Ray actor in which a worker runs."""

import asyncio
import contextlib
import logging
import os
import socket
import struct
from collections.abc import Awaitable, Callable
from pathlib import Path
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


def _free_port_on_death() -> None:
    """Has Ray's connections to this process reset when it dies, instead of lingering for a minute.

    Ray passes over a port that has lingering connections. A worker that was killed a dozen times would find
    none left, and Ray would take a minute to notice. Later connections inherit this from their listener.
    """
    for link in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):  # it has been closed meanwhile
            if str(link.readlink()).startswith("socket:"):
                with socket.socket(fileno=os.dup(int(link.name))) as found:
                    found.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


class WorkerActor:
    """Hosts one worker. When its process dies, Ray starts another with the same arguments."""

    def __init__(self, start_worker: StartWorker, placement: Placement) -> None:
        _free_port_on_death()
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
