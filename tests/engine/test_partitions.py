"""A coordinator finds its driver again after a partition that neither end is told of."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

import pytest
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from kinmul.config import MIB, Node
from kinmul.engine import client, driver
from kinmul.net import calls, tls
from tests.engine.fake_ray import CONFIG, MEMBER, FakeRay


class Cable:
    """Passes connections on.

    Once it is cut they carry nothing ever again, and neither end sees them close.
    """

    def __init__(self, port: int) -> None:
        self._port = port
        self._cut = False
        self._ends: list[asyncio.StreamWriter] = []
        self._copies: list[asyncio.Task[None]] = []

    async def connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self._port)
        self._ends += [writer, far_writer]
        if not self._cut:
            self._copies += map(asyncio.create_task, [copy(reader, far_writer), copy(far_reader, writer)])

    def cut(self) -> None:
        self._cut = True
        for task in self._copies:
            task.cancel()

    def heal(self) -> None:
        self._cut = False

    def close(self) -> None:
        self.cut()
        for writer in self._ends:
            writer.transport.abort()

    @property
    def connections(self) -> int:
        return len(self._ends) // 2


async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(MIB):
        writer.write(data)


@contextlib.asynccontextmanager
async def connected(running: driver.Driver) -> AsyncIterator[tuple[client.Engine, Cable]]:
    async with contextlib.AsyncExitStack() as stack:
        server = TestServer(running.application())
        await server.start_server(ssl=tls.pool_context(CONFIG, server=True))
        stack.push_async_callback(server.close)
        cable = Cable(server.port)
        async with await asyncio.start_server(cable.connect, "127.0.0.1") as listener:
            port = listener.sockets[0].getsockname()[1] - 1  # a driver is on its node's second port
            node = Node(name="head-0", role="head", host="127.0.0.1", port=port)
            engine = client.Engine(replace(CONFIG, nodes=(node,)), node)
            task = asyncio.create_task(engine.run())
            try:
                yield engine, cable
            finally:
                task.cancel()
                cable.close()


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)


async def test_a_coordinator_reconnects_after_a_silent_partition(
    ray: FakeRay, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(calls, "HEARTBEAT_S", 1)
    monkeypatch.setattr(calls, "CONNECT_S", 1)
    ray.may_create.set()
    await (running := driver.Driver(CONFIG, None)).reconcile()
    async with connected(running) as (engine, cable):
        await until(lambda: engine.members)
        cable.cut()
        before = cable.connections
        await until(lambda: not engine.members and cable.connections > before)  # that attempt hangs too
        cable.heal()
        await until(lambda: engine.members == {MEMBER.name: MEMBER})
