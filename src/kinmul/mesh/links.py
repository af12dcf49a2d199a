"""A coordinator's calls to workers.

An actor call asks each worker where it listens, and from then on calls take a lane, at a third of the cost
(journal/orders-take-lanes.md). The actor call passes through the node's relay, because Ray ends any process
whose raylet dies and cannot move one to another head. So the coordinator keeps its leases and its API
whatever becomes of Ray.
"""

import asyncio
import contextlib
import itertools

import msgspec

from kinmul import tls
from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.mesh import lanes, messages
from kinmul.mesh.messages import Call, Card

SILENT_S = 12.0  # twice the longest that a report is held. After a partition, a new connection is quicker.
MEET_S = 20.0
_UNSENT_BYTES = 1 << 20

_encode = msgspec.msgpack.Encoder().encode


class Links:
    def __init__(self, config: Config) -> None:
        self._lanes = lanes.Lanes(config.secrets.lane_key.encode(), tls.client_context(config))
        self._cards: dict[str, Card] = {}
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[bytes]] = {}
        self._connecting = asyncio.Lock()
        self._writer: asyncio.StreamWriter | None = None
        self._reading: asyncio.Task[None] | None = None

    async def call(self, actor: str, method: str, payload: bytes) -> bytes:
        """The actor's answer, unless it has been silent for too long.

        Raises the `Refused` or `Corrupt` that the worker raised, and `Unavailable` for any other failure,
        after which the call may or may not have run.
        """
        card = self._cards.get(actor) or await self._meet(actor)
        request = _encode(Call(card.run, method, payload))
        try:
            answer = await self._lanes.ask((card.host, card.port), request, SILENT_S, timed=False)
        except lanes.Silent as error:
            raise Unavailable(f"{actor} is out of reach: {error}") from None
        return messages.open_answer(bytes(answer))

    def forget(self, actor: str) -> None:
        """Frees what is held for an actor that will not be called again."""
        self._cards.pop(actor, None)
        if self._writer and not self._writer.is_closing():
            self._writer.write(messages.frame(next(self._numbers), actor, messages.FORGET))

    async def _meet(self, actor: str) -> Card:
        writer = self._writer or await self._connect()
        if writer.is_closing() or writer.transport.get_write_buffer_size() > _UNSENT_BYTES:
            raise Unavailable("this coordinator's relay is not taking calls")
        number = next(self._numbers)
        answer = self._waiting[number] = asyncio.get_running_loop().create_future()
        try:
            writer.write(messages.frame(number, actor, messages.MEET))
            async with asyncio.timeout(MEET_S):
                card = msgspec.msgpack.decode(messages.open_answer(await answer), type=Card)
        except TimeoutError:
            raise Unavailable(f"{actor} has not answered an actor call in {MEET_S:.0f} s") from None
        finally:
            del self._waiting[number]
        if writer is self._writer:
            self._cards[actor] = card
        return card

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
        # The head was replaced, or this node was cut off. Workers that stayed with a former head must hear
        # nothing more, or they would never look for the new one.
        self._writer = None
        self._cards.clear()
        self._lanes.close()
        for number in self._waiting:
            self._answer(number, messages.failure(Unavailable("this coordinator is rejoining a head")))

    def _answer(self, number: int, body: bytes) -> None:
        answer = self._waiting.get(number)
        if answer and not answer.done():
            answer.set_result(body)
