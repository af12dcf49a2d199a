"""HTTP between workers: who is served, and what a frozen or overwhelmed end costs the other."""

import asyncio
import contextlib
import os
import signal
import socket
import ssl
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from kinmul.errors import Unavailable
from kinmul.net import certificates, http, tls
from kinmul.net.bulk import BulkClient
from kinmul.net.policy import Attempt, Unreachable
from kinmul.protocol.replies import Tag, seal
from kinmul.protocol.tasks import Address
from kinmul.worker import peers
from tests.cluster import local_configuration

DEFAULT = local_configuration({})
ISSUED = msgspec.structs.replace(DEFAULT, pool_tls=certificates.new_authority("test", []))
PLAIN = local_configuration({})  # stands for the way that pieces take in such a cluster
LARGE = os.urandom(2_500_000)
TAG = Tag("job", "plan", 1, 2, 3, 4, 5)

either = pytest.mark.parametrize("config", [PLAIN, DEFAULT, ISSUED], ids=["plain", "self-issued", "issued"])
both_clients = pytest.mark.parametrize("kind", [http.HttpClient, BulkClient], ids=["small", "bulk"])


@contextlib.asynccontextmanager
async def serving(config, routes):
    plain = ("/",) * (config is PLAIN)
    server = http.HttpServer("key", tls.pool_context(config, server=True), routes, plain=plain)
    try:
        yield await server.start("127.0.0.1", 0)
    finally:
        await server.close()


@contextlib.asynccontextmanager
async def asking(config, key="key", kind=http.HttpClient):
    client = kind(key, None if config is PLAIN else tls.pool_context(config))
    try:
        yield client
    finally:
        await client.close()


def get(client, port, target="/", silence_s=None):
    return client.request(Attempt(f"127.0.0.1:{port}"), "GET", target, None, silence_s)


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


@both_clients
async def test_answers_that_cannot_have_a_body_end(kind):
    async def nothing(_):
        return http.Reply(204)

    async with serving(DEFAULT, {("GET", "/"): nothing}) as port, asking(DEFAULT, kind=kind) as client:
        assert [(await get(client, port)).status for _ in range(3)] == [204] * 3


@either
@both_clients
async def test_answers_of_any_size_find_their_requests(config, kind):
    async def prefix(request):
        return http.Reply(200, memoryview(LARGE)[: int(request.match_info["size"])])

    sizes = [len(LARGE), 3, 0, http.SLICE, 100_000] * 8
    async with serving(config, {("GET", "/{size}"): prefix}) as port, asking(config, kind=kind) as client:
        replies = await asyncio.gather(*(get(client, port, f"/{size}") for size in sizes))
    assert [reply.body == LARGE[:size] for reply, size in zip(replies, sizes, strict=True)] == [True] * 40


@either
@both_clients
async def test_nothing_is_served_without_the_key(config, kind):
    served = []
    async with (
        serving(config, {("GET", "/"): served.append}) as port,
        asking(config, "guess", kind=kind) as client,
    ):
        assert (await get(client, port)).status == 401
    assert not served


@both_clients
async def test_whoever_hears_a_plain_request_does_not_learn_the_key(kind):
    with socket.create_server(("127.0.0.1", 0)) as impostor:
        async with asking(PLAIN, "the pool's secret", kind=kind) as client:
            request = asyncio.create_task(get(client, impostor.getsockname()[1], "/pieces/one"))
            with (await asyncio.to_thread(impostor.accept))[0] as connection:
                overheard = await asyncio.to_thread(connection.recv, 10_000)
                request.cancel()
                await asyncio.gather(request, return_exceptions=True)
    assert b"/pieces/one" in overheard and b"secret" not in overheard


async def test_a_signature_opens_only_its_own_path():
    async def secret(_):
        return http.Reply(200, b"genotypes")

    signature = http.signature("key", "GET", "/one")
    async with serving(DEFAULT, {("GET", "/{name}"): secret}) as port:
        for target, status in [("/one", b"200"), ("/two", b"401")]:
            reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=tls.pool_context(DEFAULT))
            writer.write(f"GET {target} HTTP/1.1\r\nHost: w\r\nAuthorization: {signature}\r\n\r\n".encode())
            assert (await reader.readline()).split()[1] == status
            writer.close()


@both_clients
async def test_with_tls_the_key_alone_is_not_enough(kind):
    served, stranger = (
        [],
        msgspec.structs.replace(DEFAULT, pool_tls=certificates.new_authority("stranger", [])),
    )
    ours_trusted = msgspec.structs.replace(stranger.pool_tls, authority=ISSUED.pool_tls.authority)
    async with serving(ISSUED, {("GET", "/"): served.append}) as port:
        for config in (DEFAULT, stranger, msgspec.structs.replace(DEFAULT, pool_tls=ours_trusted)):
            async with asking(config, kind=kind) as client:
                with pytest.raises(Unreachable):
                    await get(client, port)
    assert not served


@pytest.mark.parametrize(("curve", "served"), [(None, True), ("prime256v1", True), ("secp384r1", False)])
async def test_a_handshake_takes_the_cheap_curve_whichever_the_caller_prefers(curve, served):
    """Earlier versions name no curve, and leave the choice to their machine."""
    caller = ssl.create_default_context(cadata=tls.for_ray(DEFAULT).authority)
    tls._present(caller, tls.for_ray(DEFAULT))
    if curve:
        caller.set_ecdh_curve(curve)
    async with serving(DEFAULT, {}) as port:
        with contextlib.nullcontext() if served else pytest.raises(OSError):
            _, writer = await asyncio.open_connection("127.0.0.1", port, ssl=caller)
            writer.close()


@both_clients
async def test_both_ends_bound_the_requests_in_flight(monkeypatch, kind):
    monkeypatch.setattr(http, "MAX_SERVING", http.MAX_ASKING_ONE_PEER + 1)
    held, release = [], asyncio.Event()

    async def hold(request):
        held.append(request)
        await release.wait()
        return http.Reply(200)

    async with (
        serving(DEFAULT, {("GET", "/"): hold}) as port,
        asking(DEFAULT, kind=kind) as one,
        asking(DEFAULT, kind=kind) as two,
    ):
        replies = asyncio.gather(*(get(one, port) for _ in range(100)), get(two, port))
        await until(lambda: len(held) == http.MAX_SERVING)
        assert (await get(two, port)).status == 503
        release.set()
        assert {reply.status for reply in await replies} == {200}


async def test_a_frozen_reader_loses_its_place(monkeypatch):
    monkeypatch.setattr(http, "MAX_SERVING", 1)
    monkeypatch.setattr(http, "STALLED_S", 1)
    began = asyncio.Event()

    async def huge(_):
        began.set()
        return http.Reply(200, bytes(50_000_000))

    async with serving(DEFAULT, {("GET", "/"): huge}) as port, asking(DEFAULT) as client, asyncio.timeout(30):
        wrap = tls.pool_context(DEFAULT).wrap_socket
        with await asyncio.to_thread(wrap, socket.create_connection(("127.0.0.1", port))) as frozen:
            signature = http.signature("key", "GET", "/")
            frozen.sendall(f"GET / HTTP/1.1\r\nHost: x\r\nAuthorization: {signature}\r\n\r\n".encode())
            await began.wait()
            while (await get(client, port)).status == 503:
                await asyncio.sleep(0.1)


@either
async def test_a_slow_but_steady_reader_is_not_cut_off(config, monkeypatch):
    monkeypatch.setattr(http, "STALLED_S", 1)
    body = LARGE * 8  # more than the system's buffers take

    async def huge(_):
        return http.Reply(200, body)

    async with serving(config, {("GET", "/"): huge}) as port:
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.connect(("127.0.0.1", port))
        if config is not PLAIN:
            connection = await asyncio.to_thread(tls.pool_context(config).wrap_socket, connection)
        with connection, connection.makefile("rb") as reply:
            signature = http.signature("key", "GET", "/")
            connection.sendall(f"GET / HTTP/1.1\r\nHost: x\r\nAuthorization: {signature}\r\n\r\n".encode())
            await asyncio.to_thread(list, iter(reply.readline, b"\r\n"))
            parts = []
            for _ in range(100):  # under half a slice, in at least three times `STALLED_S`
                parts.append(await asyncio.to_thread(reply.read, 4096))
                await asyncio.sleep(0.03)
            parts.append(await asyncio.to_thread(reply.read, len(body) - 100 * 4096))
    is_whole = b"".join(parts) == body
    assert is_whole


COUNTER = """
import asyncio, itertools, sys, msgspec, uvloop
from kinmul.config import Config
from kinmul.net import http, tls

async def main(config, count=itertools.count(1)):
    async def handle(request):
        number = next(count)
        await asyncio.sleep(float(request.query.get("hold", 0)))
        return http.Reply(200, str(number).encode())
    trust, plain = tls.pool_context(config, server=True), tuple(sys.argv[1:])
    server = http.HttpServer("key", trust, {("GET", "/"): handle}, plain=plain)
    print(await server.start("127.0.0.1", 0), flush=True)
    await asyncio.Event().wait()

uvloop.run(main(msgspec.json.decode(sys.stdin.readline(), type=Config)))
"""


@either
@both_clients
async def test_a_thawed_server_does_not_work_through_abandoned_requests(config, kind):
    plain = ["/"] * (config is PLAIN)
    with subprocess.Popen([sys.executable, "-c", COUNTER, *plain], stdin=-1, stdout=-1) as server:
        try:
            server.stdin.write(msgspec.json.encode(config) + b"\n")
            server.stdin.flush()
            port = int(server.stdout.readline())
            async with asking(config, kind=kind) as client:
                await asyncio.gather(*(get(client, port, "/?hold=0.2") for _ in range(16)))
                server.send_signal(signal.SIGSTOP)
                os.waitpid(server.pid, os.WUNTRACED)
                asked = (get(client, port, silence_s=0.05) for _ in range(200))
                assert {type(e) for e in await asyncio.gather(*asked, return_exceptions=True)} == {
                    Unreachable
                }
                await asyncio.sleep(0.1)  # for the last connections to close
                server.send_signal(signal.SIGCONT)
                await get(client, port, "/?hold=0.5")
                assert int((await get(client, port)).body) == 16 + 2
        finally:
            server.kill()


@pytest.mark.parametrize("count", [0, 1, 2])
async def test_pieces_arrive_as_they_were_sent(count):
    sent = [seal(TAG, LARGE), seal(msgspec.structs.replace(TAG, epoch=0), b"stale")][:count]
    routes = peers.routes(None, lambda tag: asyncio.sleep(0, {TAG: sent}[tag]), None)
    async with serving(DEFAULT, routes) as port, asking(DEFAULT) as client:
        assert await peers.Peers(client).piece(Address("peer", "127.0.0.1", port), TAG, 30) == sent


async def test_a_worker_tells_what_it_has_sent_to_the_store():
    routes = peers.routes(None, None, SimpleNamespace(bytes_sent=3, bytes_confirmed=2))
    async with serving(DEFAULT, routes) as port, asking(DEFAULT) as client:
        reply = await get(client, port, "/store-traffic")
    assert msgspec.json.decode(reply.body) == {"bytes_sent": 3, "bytes_confirmed": 2}


async def test_a_frozen_peer_is_given_up_and_remembered():
    with socket.create_server(("127.0.0.1", 0)) as frozen:  # the kernel accepts, and nobody reads
        async with asking(DEFAULT) as client:
            ours, peer = peers.Peers(client), Address("peer", *frozen.getsockname())
            with pytest.raises(Unavailable):
                await ours.piece(peer, TAG, 0.1)
            assert ours.is_cooling(peer)


@pytest.mark.parametrize("ending", ["cancelled", "idle"])
async def test_a_connection_to_a_frozen_peer_ends_without_another_byte(monkeypatch, ending):
    """The peer's end stops reading TLS after the request, as a frozen process would."""

    def serve(server):
        with tls.pool_context(DEFAULT, server=True).wrap_socket(server.accept()[0], server_side=True) as peer:
            peer.recv(4096)
            if ending == "idle":
                peer.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")
            return socket.socket(fileno=os.dup(peer.fileno()))

    def left_in(connection):
        with connection, contextlib.suppress(ConnectionResetError):
            connection.settimeout(60)
            return connection.recv(4096)

    monkeypatch.setattr(http, "IDLE_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as server:
        async with asking(DEFAULT) as client:
            request = asyncio.create_task(get(client, server.getsockname()[1]))
            connection = await asyncio.to_thread(serve, server)
            if ending == "cancelled":
                request.cancel()
            await asyncio.gather(request, return_exceptions=True)
            assert not await asyncio.to_thread(left_in, connection)
