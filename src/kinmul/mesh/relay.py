"""The one process of a coordinator's node that speaks Ray: it turns frames from `Links` into actor calls."""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import ray

from kinmul.errors import Unavailable
from kinmul.mesh import driver, messages
from kinmul.mesh.programs import Seat

# Ray queues calls to a frozen peer without bound, also those whose caller has given up.
_UNANSWERED_CALLS = 64


@dataclass
class _Peer:
    handle: asyncio.Future[Any]
    unanswered: int = 0


class Relay:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._peers: dict[str, _Peer] = {}
        self._lookups = ThreadPoolExecutor(8)  # a lookup blocks for as long as the head is down

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                number, actor, body = await messages.read_frame(reader)
                if body == messages.MEET:
                    self._meet(actor, functools.partial(_reply, writer, number))
                else:
                    self._peers.pop(actor, None)

    def send_all_away(self) -> None:
        """Direct calls need no head, so this reaches the workers sooner than they would notice silence."""
        for peer in self._peers.values():
            if peer.handle.done() and not peer.handle.exception():
                peer.handle.result().doubt_head.remote()

    def _meet(self, actor: str, reply: Callable[[bytes], None]) -> None:
        peer = self._peers.get(actor)
        if peer is None:
            peer = self._peers[actor] = _Peer(self._loop.run_in_executor(self._lookups, ray.get_actor, actor))
        if peer.unanswered >= _UNANSWERED_CALLS:
            reply(messages.failure(Unavailable(f"{actor} has left {peer.unanswered} calls unanswered")))
            return

        def finish(outcome: bytes | BaseException) -> None:
            peer.unanswered -= 1
            if not isinstance(outcome, bytes):
                outcome = messages.failure(Unavailable(f"{actor} is out of reach: {type(outcome).__name__}"))
            reply(outcome)

        def send(handle: asyncio.Future[Any]) -> None:
            try:
                call = handle.result().meet.remote()
            except Exception as error:  # Ray has no common base for what a lookup raises
                self._peers.pop(actor, None)
                finish(error)
            else:
                call._on_completed(lambda outcome: self._loop.call_soon_threadsafe(finish, outcome))

        peer.unanswered += 1
        if peer.handle.done():
            send(peer.handle)
        else:
            peer.handle.add_done_callback(send)


def _reply(writer: asyncio.StreamWriter, number: int, body: bytes) -> None:
    if not writer.is_closing():
        writer.write(messages.frame(number, "", body))


async def run(seat: Seat) -> None:
    driver.attach(seat)
    relay = Relay()
    asyncio.get_running_loop().add_signal_handler(messages.HEAD_REPLACED, relay.send_all_away)
    server = await asyncio.start_unix_server(relay.serve, str(messages.RELAY_SOCKET))
    await server.serve_forever()
