"""The Ray actor in which a worker runs."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Protocol

import msgspec

from kinmul.engine.messages import Answer, Call, encode
from kinmul.engine.placement import Placement
from kinmul.errors import KinmulError, Unavailable
from kinmul.protocol.members import Member

log = logging.getLogger(__name__)

_decode_call = msgspec.msgpack.Decoder(Call).decode


class HostedWorker(Protocol):
    @property
    def member(self) -> Member: ...

    async def handle(self, method: str, payload: bytes) -> bytes: ...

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

    async def call(self, message: bytes) -> bytes:
        worker, call = await self._worker, _decode_call(message)
        try:
            if call.actor != worker.member.actor:
                raise Unavailable(f"{worker.member.name} has restarted since")
            return encode(Answer(call.number, await worker.handle(call.method, call.payload)))
        except KinmulError as error:
            return encode(Answer.failed(call.number, error))
        except Exception as error:
            log.exception("The call %r failed.", call.method)
            return encode(Answer.failed(call.number, Unavailable(f"{call.method!r} failed: {error!r}")))

    async def archive(self) -> bool:
        return await (await self._worker).archive()

    async def drain(self) -> None:
        await (await self._worker).drain()
        self._drained.set()

    async def drained(self) -> None:
        """A driver leaves this call open. It fails when the process dies, so nobody has to poll."""
        await self._drained.wait()
