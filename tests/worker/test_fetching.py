"""No parent in a chunk's tree can hold up its children."""

import asyncio
import contextlib

import pytest

from kinmul.genotypes.chunks import digest
from kinmul.mesh import lanes
from kinmul.scheduling.messages import Address
from kinmul.worker import requests
from kinmul.worker.fetching import Fetcher

CHUNK = b"genotypes" * 1000


async def never(_):
    await asyncio.Event().wait()


async def always_coming(_):
    await asyncio.sleep(0.1)
    return requests.COMING


@pytest.mark.parametrize("parent", [never, always_coming, lambda _: requests.FAILED, lambda _: CHUNK[::-1]])
async def test_the_next_on_the_route_is_asked(parent):
    async with contextlib.AsyncExitStack() as stack:
        route = []
        for place, handler in ((7, parent), (0, lambda _: CHUNK)):
            server = await stack.enter_async_context(
                await lanes.serve(("127.0.0.1", 0), b"key", None, handler)
            )
            route.append((place, Address(f"peer-{place}", *server.sockets[0].getsockname())))
        ours = lanes.Lanes(b"key", None)
        stack.callback(ours.close)
        assert await Fetcher("child", ours, store=None).fetch("cohort", digest(CHUNK), tuple(route)) == CHUNK
