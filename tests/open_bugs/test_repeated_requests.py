"""Without TLS, a worker obeys a request that was heard at the port of one that is down."""

import asyncio
from contextlib import AsyncExitStack
from unittest.mock import Mock

import httpx

from kinmul.net.http import HttpClient, HttpServer, Reply
from tests.open_bugs.marker import BugShows, open_bug

KEY, HOST, PATH, SECRET = "the pool's key", "127.0.0.1", "/chunks/private", b"genotypes"


@open_bug("N161")
async def test_a_request_that_an_impostor_has_heard_gets_nothing_from_a_worker():
    heard = {}

    async def listen(reader, writer):
        _, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().splitlines()
        heard.update(line.split(": ", 1) for line in lines)
        writer.write(b"HTTP/1.1 503 Down\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    async def serve(_):
        return Reply(200, SECRET)

    async with AsyncExitStack() as stack, httpx.AsyncClient(trust_env=False, timeout=60) as stranger:
        stack.push_async_callback((peer := HttpClient(KEY, None)).close)
        stack.push_async_callback((worker := HttpServer(KEY, None, {("GET", PATH): serve})).close)
        async with await asyncio.start_server(listen, HOST, 0) as impostor:
            await peer.request(Mock(endpoint=f"{HOST}:{impostor.sockets[0].getsockname()[1]}"), "GET", PATH)
        url = f"http://{HOST}:{await worker.start(HOST, 0)}{PATH}"
        assert (await stranger.get(url)).status_code == 401
        if (await stranger.get(url, headers=heard)).content == SECRET:
            raise BugShows
