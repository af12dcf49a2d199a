"""What makes a wide code's decoders shake hands again and again."""

import asyncio

from kinmul.net import tls
from kinmul.net.http import HttpClient, HttpServer
from kinmul.net.policy import Attempt
from kinmul.ops import configure
from tests.open_bugs.marker import BugShows, open_bug


@open_bug("R33")
async def test_a_decoding_that_is_given_up_keeps_its_connections():
    config, callers = configure.fresh([]), asyncio.Queue()

    async def piece(request):
        callers.put_nowait(request.transport)
        await asyncio.Future()

    async def connection():
        asking = asyncio.create_task(client.request(Attempt(f"127.0.0.1:{port}"), "GET", "/pieces/1"))
        used = await callers.get()
        asking.cancel()
        await asyncio.wait([asking])
        return used

    server = HttpServer("key", tls.pool_context(config, server=True), {("GET", "/pieces/1"): piece})
    client, port = HttpClient("key", tls.pool_context(config)), await server.start("127.0.0.1", 0)
    try:
        if await connection() is not await connection():
            raise BugShows
    finally:
        await client.close()
        await server.close()
