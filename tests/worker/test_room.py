"""What tasks hold between their turns is bounded, and nobody waits for room in a circle."""

import asyncio
import contextlib
from unittest.mock import Mock

from kinmul.protocol.replies import WHOLE, Tag, seal
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from kinmul.worker.resources.room import Room
from tests.net import pool

TAG = Tag("job", "plan", 1, 0, WHOLE, 0, 7)


def test_room_goes_to_the_most_urgent_and_what_is_too_large_gets_in_alone():
    room = Room(10)
    with room.claim(3) as huge:
        with room.claim(2) as urgent:
            with room.claim(2) as first, room.claim(2) as second:
                assert first.ask(6) and second.ask(4)
                assert not huge.ask(99) and not urgent.ask(1)
            assert urgent.ask(1) and not huge.ask(99)
        assert huge.ask(99)


def test_one_claim_of_a_more_urgent_job_may_go_over_the_limit():
    room = Room(10)
    with room.claim(3) as paused, room.claim(2) as urgent, room.claim(1) as more_urgent:
        assert paused.ask(10) and urgent.ask(5) and not more_urgent.ask(5)


def test_a_claim_that_is_given_up_takes_nothing_and_holds_up_nobody():
    room = Room(10)
    with room.claim(0) as holder, room.claim(2) as small:
        assert holder.ask(5)
        with room.claim(1) as large:
            assert not large.ask(8) and not small.ask(2)
        assert small.ask(2)
        with room.claim(1) as unused:
            pass
        assert unused.ask(3)  # as its fetch does, if a decoder still wants the piece
        with room.claim(1) as last:
            assert last.ask(3)


async def test_a_stripes_decoders_share_its_room_until_the_last_has_left():
    room = Room(10)
    with room.claim(0) as other:
        async with room.shared("stripe", 0, 8):
            async with asyncio.timeout(20), room.shared("stripe", 0, 8):
                assert not other.ask(8)
            assert not other.ask(8)
        assert other.ask(8)


async def test_a_piece_takes_room_only_once_it_exists_and_stays_with_its_maker_until_there_is_some():
    made, asked, room = asyncio.Event(), asyncio.Queue(), Room(1 << 20)

    async def pieces(tag):
        asked.put_nowait(tag)
        await made.wait()
        return [seal(tag, bytes(1 << 20))]

    async with contextlib.AsyncExitStack() as stack:
        server = pool.server(peers.routes(Mock(), pieces, Mock()))
        others = peers.Peers(pool.client())
        stack.push_async_callback(server.close)
        stack.push_async_callback(others.close)
        maker = Address("maker", "127.0.0.1", await server.start("127.0.0.1", 0))
        claim, refused = stack.enter_context(room.claim(0)), asyncio.Event()
        claim.ask = lambda size, ask=claim.ask: ask(size) or bool(refused.set())
        fetch = asyncio.create_task(others.piece(maker, TAG, 60, claim))
        await asked.get()
        with room.claim(0) as other:
            assert other.ask(1 << 20)
            made.set()
            await refused.wait()
            assert not (await asyncio.wait([fetch], timeout=0.2))[0]
        [piece] = await fetch
        assert (piece.tag, len(piece.data), asked.qsize()) == (TAG, 1 << 20, 1)
