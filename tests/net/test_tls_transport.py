"""Movers send a worker's large bodies, and no reader can keep one from the others."""

import _ssl
import asyncio
import contextlib
import ctypes
import errno
import gc
import os
import socket
import ssl
import struct
import weakref

import numpy as np
import psutil
import pytest

from kinmul.net import http, listener, movers, tls_transport
from kinmul.net.bulk import BulkClient
from kinmul.net.policy import Attempt
from tests.net import pool

BODY = os.urandom(1 << 20) * 24  # more than the system's buffers take
REQUEST = f"GET / HTTP/1.1\r\nHost: x\r\nAuthorization: {http.signature('key', 'GET', '/')}\r\n\r\n".encode()


@pytest.fixture
async def port(caplog):
    async def huge(_):
        return http.Reply(200, BODY[:5], rest=memoryview(BODY)[5:])

    async def echo(request):
        return http.Reply(200, await http.receive(request))

    server = pool.server({("GET", "/"): huge, ("PUT", "/"): echo})
    yield await server.start("127.0.0.1", 0)
    await server.close()
    assert not caplog.get_records("call")


def ask(port, times=1):
    """Returns a connection on which the body has begun to come, and the file from which to read that."""
    connection = pool.CALLING.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=60))
    connection.sendall(REQUEST)
    skip_headers(reply := connection.makefile("rb"))
    reply.peek(1)
    connection.sendall(REQUEST * (times - 1))
    return connection, reply


def skip_headers(reply):
    assert b" 200 " in b"".join(iter(reply.readline, b"\r\n"))


async def request(port, method="GET", body=None):
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((client := BulkClient("key", pool.CALLING)).close)
        return await client.request(Attempt(f"127.0.0.1:{port}"), method, "/", body, 60)


async def until_none_is_open(port):
    async with asyncio.timeout(60):
        while any(each.raddr and each.laddr.port == port for each in psutil.Process().net_connections()):
            await asyncio.sleep(0.01)


async def test_a_body_leaves_while_the_event_loop_is_held(port, monkeypatch):
    monkeypatch.setattr(tls_transport, "PATIENCE_MS", 60_000)
    connection, reply = await asyncio.to_thread(ask, port)
    with connection, reply:
        is_whole = reply.read(len(BODY)) == BODY
    assert is_whole


async def test_frozen_readers_hold_up_nobody_and_get_their_bodies_when_they_thaw(port):
    frozen = [await asyncio.to_thread(ask, port) for _ in range(2 * movers.MOST)]
    are_whole = [(await request(port)).body == BODY]
    for connection, reply in frozen:
        with connection, reply:
            are_whole.append(await asyncio.to_thread(reply.read, len(BODY)) == BODY)
    assert all(are_whole)


async def test_a_request_that_comes_during_a_body_is_answered_after_it(port):
    connection, reply = await asyncio.to_thread(ask, port, 2)
    with connection, reply:
        first = await asyncio.to_thread(reply.read, len(BODY))
        await asyncio.to_thread(skip_headers, reply)
        are_whole = first == await asyncio.to_thread(reply.read, len(BODY)) == BODY
    assert are_whole


async def test_a_large_body_arrives_as_it_was_put(port):
    is_whole = (await request(port, "PUT", BODY)).body == BODY
    assert is_whole


@pytest.mark.parametrize("patience_ms", [0, 60_000], ids=["with the loop", "with a mover"])
@pytest.mark.parametrize("ending", ["reset", "stalled"])
async def test_a_connection_that_ends_within_a_body_is_closed_quietly(port, monkeypatch, patience_ms, ending):
    monkeypatch.setattr(tls_transport, "PATIENCE_MS", patience_ms)
    with monkeypatch.context() as patch:
        patch.setattr(http, "STALLED_S", 1 if ending == "stalled" else 600)
        connection, reply = await asyncio.to_thread(ask, port)
        with connection, reply:
            if ending == "stalled":
                await until_none_is_open(port)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        await until_none_is_open(port)
    is_whole = (await request(port)).body == BODY
    assert is_whole


@pytest.mark.parametrize("patience_ms", [0, 60_000], ids=["with the loop", "with a mover"])
async def test_a_body_that_its_reader_gives_up_is_freed_without_the_collector(monkeypatch, patience_ms):
    """A home counts the large replies that are still in its memory."""

    async def huge(_):
        bodies.append(weakref.ref(body := np.zeros(len(BODY), np.uint8)))
        return http.Reply(200, body.data)

    monkeypatch.setattr(tls_transport, "PATIENCE_MS", patience_ms)
    server, bodies = pool.server({("GET", "/"): huge}), []
    gc.disable()
    try:
        for each in await asyncio.to_thread(ask, await server.start("127.0.0.1", 0)):
            each.close()
        async with asyncio.timeout(20):
            while bodies[0]() is not None:
                await asyncio.sleep(0.01)
    finally:
        gc.enable()
        await server.close()


async def test_a_failed_write_leaves_no_error_for_the_threads_other_connections(port, monkeypatch):
    """It adds what conda-forge's Python leaves in OpenSSL's queue. A mover kept that for good."""
    openssl, send, left = ctypes.CDLL(getattr(_ssl, "__file__", None)), ssl.SSLSocket.send, []

    def leaving_its_error(connection, *given):
        left.append(openssl.ERR_peek_error())
        try:
            return send(connection, *given)
        except ssl.SSLWantWriteError:
            raise
        except OSError:
            openssl.ERR_new(), openssl.ERR_set_error(2, errno.ECONNRESET, None)  # 2 is ERR_LIB_SYS
            raise

    monkeypatch.setattr(ssl.SSLSocket, "send", leaving_its_error)
    monkeypatch.setattr(tls_transport, "PATIENCE_MS", 60_000)
    for _ in range(movers.MOST + 1):
        for each in await asyncio.to_thread(ask, port):
            each.close()
        await until_none_is_open(port)
    assert not any(left)


@pytest.mark.parametrize("comes_to", ["the handshake", "the request"])
async def test_a_silent_caller_gives_way_to_the_next(port, monkeypatch, comes_to):
    monkeypatch.setattr(listener, "MOST_ANONYMOUS", 1)
    silent = socket.create_connection(("127.0.0.1", port), timeout=30)
    if comes_to == "the request":
        silent = await asyncio.to_thread(pool.CALLING.wrap_socket, silent)
    with silent, socket.create_connection(("127.0.0.1", port)):
        assert not await asyncio.to_thread(silent.recv, 1)


async def test_a_closed_connection_does_not_wait_for_ever_for_a_frozen_reader(monkeypatch):
    class Farewell(asyncio.Protocol):
        def connection_made(self, transport):
            transport.write(BODY)
            transport.close()

    monkeypatch.setattr(tls_transport, "CLOSING_S", 0.1)
    server = listener.Listener(sends_in_threads=True)
    port = server.start("127.0.0.1", 0, Farewell, pool.SERVING)
    with await asyncio.to_thread(pool.CALLING.wrap_socket, socket.create_connection(("127.0.0.1", port))):
        await until_none_is_open(port)
    await server.close()


def test_a_connection_that_is_hung_up_takes_no_plain_bytes():
    ours, theirs = socket.socketpair()
    with pool.SERVING.wrap_socket(ours, server_side=True, do_handshake_on_connect=False) as ours, theirs:
        theirs.sendall(REQUEST)
        tls_transport.hang_up(ours)
        with pytest.raises(ssl.SSLError):
            ours.recv(100)
