"""A coordinator's calls to a worker, over a real connection."""

import asyncio
import contextlib

import aiohttp
import pytest

from kinmul.config import MIB
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.net import calls, http, tls
from kinmul.ops.configure import fresh
from tests.engine.test_partitions import Cable, until

CONFIG, ACTOR = fresh([]), "a worker/12ab"
KEY = CONFIG.secrets.pool_key


async def handle(method: str, payload: bytes) -> bytes:
    if method == "hang":
        await asyncio.Event().wait()
    if error := {"refuse": Refused("bad-input", "no"), "rot": Corrupt("no"), "bug": KeyError("no")}.get(
        method
    ):
        raise error
    return 2 * payload if method == "twice" else payload


@pytest.fixture
async def port():
    sockets = {calls.ROUTE: calls.Answerer(ACTOR, handle).serve}
    server = http.HttpServer(KEY, tls.pool_context(CONFIG, server=True), {}, sockets)
    yield await server.start("127.0.0.1", 0)
    await server.close()


@contextlib.asynccontextmanager
async def line_to(port, key=KEY, actor=ACTOR, config=CONFIG):
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls.pool_context(config))) as client:
        with contextlib.closing(
            calls.Line(client, key, f"127.0.0.1:{port}", actor, asyncio.Lock(), lambda: None)
        ) as line:
            yield line


async def test_each_call_gets_its_own_answer_or_error(port):
    async with line_to(port) as line:
        sent = [bytes([number]) * number for number in range(50)]
        assert await asyncio.gather(*(line.call("echo", each, 60) for each in sent)) == sent
        for method, error in ("refuse", Refused), ("rot", Corrupt), ("bug", Unavailable):
            with pytest.raises(error, match="no"):
                await line.call(method, b"", 60)


@pytest.mark.parametrize("wrong", [{"key": "guess"}, {"actor": "a worker/earlier"}, {"config": fresh([])}])
async def test_a_call_needs_the_key_the_certificate_and_the_very_process(port, wrong):
    async with line_to(port, **wrong) as line:
        with pytest.raises(Unavailable):
            await line.call("echo", b"", 60)


async def test_no_call_is_taken_without_tls(port):
    target = "/calls/a%20worker%2F12ab"
    headers = {"Authorization": http.signature(KEY, "GET", target)}
    async with aiohttp.ClientSession(headers=headers) as client:
        with pytest.raises(aiohttp.ClientConnectionError):
            await client.ws_connect(f"http://127.0.0.1:{port}{target}")


async def test_a_message_that_would_close_the_connection_fails_only_its_own_call(port, monkeypatch):
    monkeypatch.setattr(calls, "LARGEST_MESSAGE", 1000)
    async with line_to(port) as line:
        with pytest.raises(Unavailable, match="answer has 1,0"):
            await line.call("twice", bytes(500), 60)
        with pytest.raises(Unavailable, match="call to a worker has 1,0"):
            await line.call("echo", bytes(1000), 60)
        assert line.is_open


async def test_calls_that_hang_on_a_worker_do_not_keep_its_assignments_from_it(port):
    """A coordinator that gives up on a slow count cannot take it back."""
    async with line_to(port) as line:
        hanging = [asyncio.create_task(line.call("hang", b"", 60)) for _ in range(calls.UNANSWERED_CALLS + 1)]
        with pytest.raises(Unavailable, match="unanswered"):
            await hanging.pop()
        assert await line.call("sync", b"answered", 60) == b"answered"
        assert all(task.cancel() for task in hanging)


@pytest.mark.parametrize("unsent_bytes", [0, 32 * MIB])
async def test_a_worker_is_reached_again_after_a_silent_partition(port, monkeypatch, unsent_bytes):
    """With the larger call, the socket's buffers are full, and not even a ping can leave."""
    monkeypatch.setattr(calls, "HEARTBEAT_S", 1)
    monkeypatch.setattr(calls, "CONNECT_S", 1)

    async def echo() -> bytes:
        """It tries until it is answered, since a busy machine can miss so quick a heartbeat too."""
        async with asyncio.timeout(60):
            while True:
                with contextlib.suppress(Unavailable):
                    return await line.call("echo", b"again", 3)
                await asyncio.sleep(0.01)

    async with (
        await asyncio.start_server((cable := Cable(port)).connect, "127.0.0.1") as listener,
        line_to(listener.sockets[0].getsockname()[1]) as line,
    ):
        with contextlib.closing(cable):
            await echo()
            cable.cut()
            with pytest.raises(Unavailable):
                await line.call("echo", bytes(unsent_bytes), 3)
            await until(lambda: not line.is_open)
            with pytest.raises(Unavailable):  # that attempt hangs too
                await line.call("echo", b"", 3)
            cable.heal()
            assert await echo() == b"again"
