"""A peer that is never silent for long, but would take for ever to send a piece."""

import asyncio
import contextlib

import pytest

from kinmul.errors import Unavailable
from kinmul.net import http
from kinmul.protocol.replies import Tag
from kinmul.protocol.tasks import Address
from kinmul.worker import peers


async def test_a_piece_that_comes_as_a_trickle_is_given_up(monkeypatch):
    monkeypatch.setattr(peers, "TRICKLE_TIMEOUTS", 0.01)

    async def trickle(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 100000\r\n\r\n")
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while not reader.at_eof():
                writer.write(b"x")
                await writer.drain()
                await asyncio.sleep(0.05)

    async with await asyncio.start_server(trickle, "127.0.0.1", 0) as server:
        others = peers.Peers(http.HttpClient("key", None))
        slow = Address("slow", *server.sockets[0].getsockname())
        with pytest.raises(Unavailable, match="trickle"):
            await asyncio.wait_for(others.piece(slow, Tag("job", "plan", 1, 0, 0, 0, 0), 30), 60)
        await others.close()
