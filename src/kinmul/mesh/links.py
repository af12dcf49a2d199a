"""A coordinator's calls to workers.

They pass through the node's relay, because Ray ends any process whose raylet dies and cannot move one to
another head. So the coordinator keeps its leases and its API whatever becomes of Ray.
"""

import asyncio
import contextlib
import itertools

from kinmul.errors import Unavailable
from kinmul.mesh import messages
from kinmul.mesh.programs import LARGEST_MESSAGE

_UNSENT_BYTES = 4 * LARGEST_MESSAGE


class Links:
    def __init__(self) -> None:
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[bytes]] = {}
        self._connecting = asyncio.Lock()
        self._writer: asyncio.StreamWriter | None = None
        self._reading: asyncio.Task[None] | None = None

    async def call(self, actor: str, method: str, payload: bytes) -> bytes:
        """The actor's answer. It may never come from a frozen one, so the caller sets a deadline.

        Raises the `Refused` or `Corrupt` that the worker raised, and `Unavailable` for any other failure,
        after which the call may or may not have run.
        """
        if len(payload) > LARGEST_MESSAGE:
            raise ValueError(f"a call of {len(payload):,} bytes is over the limit of {LARGEST_MESSAGE:,}")
        writer = self._writer or await self._connect()
        if writer.is_closing() or writer.transport.get_write_buffer_size() > _UNSENT_BYTES:
            raise Unavailable("this coordinator's relay is not taking calls")
        number = next(self._numbers)
        answer = self._waiting[number] = asyncio.get_running_loop().create_future()
        try:
            writer.write(messages.frame(number, actor, messages.request(method, payload)))
            return messages.open_answer(await answer)
        finally:
            del self._waiting[number]

    def forget(self, actor: str) -> None:
        """Frees what is held for an actor that will not be called again."""
        if self._writer and not self._writer.is_closing():
            self._writer.write(messages.frame(next(self._numbers), actor, b""))

    async def _connect(self) -> asyncio.StreamWriter:
        async with self._connecting:
            if self._writer is None:
                try:
                    reader, self._writer = await asyncio.open_unix_connection(str(messages.RELAY_SOCKET))
                except OSError:
                    raise Unavailable("this coordinator has not joined a head yet") from None
                self._reading = asyncio.create_task(self._read(reader, self._writer))
            return self._writer

    async def _read(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                number, _, body = await messages.read_frame(reader)
                self._answer(number, body)
        self._writer = None
        for number in self._waiting:
            self._answer(number, messages.failure(Unavailable("this coordinator is rejoining a head")))

    def _answer(self, number: int, body: bytes) -> None:
        answer = self._waiting.get(number)
        if answer and not answer.done():
            answer.set_result(body)
