import asyncio
import socket

import pytest

from kinmul.mesh import lanes


@pytest.fixture
async def peer():
    asked = []

    async def slowly(frame):
        await asyncio.sleep(0.05)
        return frame * 500_000

    def handler(frame):
        asked.append(frame)
        return slowly(frame) if frame == b"large" else frame[::-1]

    async with await lanes.serve(("127.0.0.1", 0), b"key", None, handler) as server:
        yield server.sockets[0].getsockname(), asked


async def test_answers_find_their_requests_in_any_order_and_size(peer):
    ours = lanes.Lanes(b"key", None)
    answers = await asyncio.gather(*(ours.ask(peer[0], each, 30) for each in (b"large", b"abc", b"")))
    assert answers == [b"large" * 500_000, b"cba", b""]
    ours.close()


async def test_nothing_is_served_without_the_key(peer):
    with pytest.raises(lanes.Silent):
        await lanes.Lanes(b"guess", None).ask(peer[0], b"abc", 30)
    assert not peer[1]


async def test_a_frozen_peer_is_given_up_and_remembered():
    with socket.create_server(("127.0.0.1", 0)) as frozen:  # the kernel accepts, and nobody reads
        ours = lanes.Lanes(b"key", None)
        with pytest.raises(lanes.Silent):
            await ours.ask(frozen.getsockname(), b"abc", 0.1)
        assert ours.is_quiet(frozen.getsockname())
