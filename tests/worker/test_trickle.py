"""Peers that are never silent for long, but would take for ever to send a piece."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from kinmul.errors import Unavailable
from kinmul.protocol import tasks
from kinmul.protocol.replies import Tag
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from tests.net import pool


async def trickle(reader, writer):
    await reader.readuntil(b"\r\n\r\n")
    writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 100000\r\n\r\n")
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while not reader.at_eof():
            writer.write(b"x")
            await writer.drain()
            await asyncio.sleep(0.05)


async def test_a_piece_that_comes_as_a_trickle_is_given_up(monkeypatch):
    monkeypatch.setattr(peers, "TRICKLE_TIMEOUTS", 0.01)

    async with await asyncio.start_server(trickle, "127.0.0.1", 0, ssl=pool.SERVING) as server:
        others = peers.Peers(pool.client())
        slow = Address("slow", *server.sockets[0].getsockname())
        with pytest.raises(Unavailable, match="trickle"):
            await asyncio.wait_for(others.piece(slow, Tag("job", "plan", 1, 0, 0, 0, 0), 30), 60)
        await others.close()


@contextlib.asynccontextmanager
async def peer_whose_pieces_are_coming():
    async def coming(_):
        await asyncio.sleep(0.01)

    server = pool.server(peers.routes(AsyncMock(), coming, Mock()))
    others = peers.Peers(pool.client())
    yield others, Address("peer", "127.0.0.1", await server.start("127.0.0.1", 0))
    await others.close()
    await server.close()


async def test_a_piece_that_is_for_ever_coming_is_reported(monkeypatch):
    monkeypatch.setattr(tasks, "COMING_S", 0.1)
    async with peer_whose_pieces_are_coming() as (others, peer):
        with pytest.raises(peers.StillComing):
            await asyncio.wait_for(others.piece(peer, Tag("job", "plan", 1, 0, 0, 0, 0), 30), 30)
        assert not others.is_cooling(peer)


async def test_a_probe_reaches_only_those_that_send_a_whole_sample(monkeypatch):
    async with (
        peer_whose_pieces_are_coming() as (others, sound),
        await asyncio.start_server(trickle, "127.0.0.1", 0, ssl=pool.SERVING) as server,
    ):
        monkeypatch.setattr(tasks, "PROBE_S", 0.3)
        assert await others.reach([Address("slow", *server.sockets[0].getsockname())]) == [False]
        monkeypatch.setattr(tasks, "PROBE_S", 60)
        assert await others.reach([Address("dead", "127.0.0.1", 1), sound]) == [False, True]


async def test_a_reader_that_was_paused_asks_again_before_it_says_that_a_piece_is_coming(monkeypatch):
    clock, answers = [0.0], iter([None, []])

    async def then_gone(_):
        clock[0] += 2 * tasks.COMING_S  # the reader sleeps while the answer is on its way
        return next(answers)

    monkeypatch.setattr(peers, "time", Mock(monotonic=lambda: clock[0]))
    server = pool.server(peers.routes(AsyncMock(), then_gone, Mock()))
    others = peers.Peers(pool.client())
    try:
        peer = Address("peer", "127.0.0.1", await server.start("127.0.0.1", 0))
        assert await others.piece(peer, Tag("job", "plan", 1, 0, 0, 0, 0), 30) == []
    finally:
        await others.close()
        await server.close()
