"""What the client for large bodies must do beyond `test_http.py`."""

import asyncio
import contextlib
import socket
import ssl

import psutil
import pytest

from kinmul.net import certificates, http, tls
from kinmul.net.bulk import BulkClient
from kinmul.net.policy import Attempt, Unreachable
from tests.net import pool

OK = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n"


@pytest.fixture
async def client():
    yield (client := BulkClient("key", pool.CALLING, bounded=False))
    await client.close()


@contextlib.contextmanager
def listening(host="127.0.0.1"):
    with socket.create_server((host, 0), backlog=512) as server:
        server.settimeout(60)
        yield server, Attempt(f"{host}:{server.getsockname()[1]}")


def take_request(server, context=pool.SERVING):
    (accepted := server.accept()[0]).settimeout(60)
    peer = context.wrap_socket(accepted, server_side=True)
    assert peer.recv(4096).startswith(b"GET /")
    return peer


async def test_a_decoders_handshakes_need_neither_its_event_loop_nor_a_thread_each(client):
    """R33. This test's own calls hold the loop until all requests have come."""
    threads = psutil.Process().num_threads()
    with listening() as (server, attempt), contextlib.ExitStack() as peers:
        replies = asyncio.gather(*(client.request(attempt, "GET", "/") for _ in range(256)))
        await asyncio.sleep(0)
        for peer in [peers.enter_context(take_request(server)) for _ in range(256)]:
            peer.sendall(OK % 2 + b"ok")
        assert {reply.body for reply in await replies} == {b"ok"}
    assert psutil.Process().num_threads() <= threads + 2


async def test_a_peer_is_trusted_at_an_address_that_its_certificate_lacks_and_no_proxy_is_asked(
    client, monkeypatch
):
    with listening("127.0.0.2") as (server, attempt), listening() as (_, proxy):
        for name in "HTTPS_PROXY", "ALL_PROXY":
            monkeypatch.setenv(name, f"http://{proxy.endpoint}")
        for name in "NO_PROXY", "no_proxy":
            monkeypatch.delenv(name, raising=False)
        reply = asyncio.create_task(client.request(attempt, "GET", "/"))
        with await asyncio.to_thread(take_request, server) as peer:
            peer.sendall(OK % 2 + b"ok")
            assert (await reply).body == b"ok"


async def test_a_peer_that_only_the_system_trusts_hears_no_request(client, monkeypatch, tmp_path):
    stranger, context = certificates.new_authority("stranger", []), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls._present(context, stranger)
    (tmp_path / "system.pem").write_text(stranger.authority)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "system.pem"))
    with listening() as (server, attempt):
        reply = asyncio.create_task(client.request(attempt, "GET", "/"))
        with pytest.raises(OSError):
            await asyncio.to_thread(take_request, server, context)
        with pytest.raises(Unreachable, match="certificate"):
            await reply


@pytest.mark.parametrize("size", [100, 1 << 50])
@pytest.mark.parametrize("ending", ["closed", "silent"])
async def test_a_body_that_stops_short_is_no_reply(client, ending, size):
    with listening() as (server, attempt):
        reply = asyncio.create_task(client.request(attempt, "GET", "/", silence_s=3))
        with await asyncio.to_thread(take_request, server) as peer:
            peer.sendall(OK % size + b"half")
            if ending == "closed":
                peer.close()
            with pytest.raises(Unreachable):
                await reply


@pytest.mark.parametrize("ending", ["cancelled", "cancelled in the body", "no room"])
async def test_a_request_that_is_given_up_leaves_a_frozen_peer_only_the_end_of_its_connection(client, ending):
    """The last record is TLS's closing alert. The client does not wait for an answer to it (N1640)."""

    def left_in(peer):
        with socket.socket(fileno=peer.detach()) as connection, connection.makefile("rb") as rest:
            connection.settimeout(60)
            return rest.read()

    began = asyncio.Event()

    def has_room(_):
        began.set()
        return ending != "no room"

    with listening() as (server, attempt):
        reply = asyncio.create_task(client.request(attempt, "GET", "/", has_room=has_room))
        peer = await asyncio.to_thread(take_request, server)
        port = peer.getpeername()[1]
        if ending != "cancelled":
            peer.sendall(OK % 100 + b"half")
            await began.wait()
        if ending == "no room":
            assert await reply == http.Reply(507)
        reply.cancel()
        await asyncio.wait([reply])
        with socket.socket(fileno=socket.dup(peer.fileno())):  # so the peer's end stays open
            assert len(await asyncio.to_thread(left_in, peer)) <= 24
            async with asyncio.timeout(20):
                while port in [each.laddr.port for each in psutil.Process().net_connections()]:
                    await asyncio.sleep(0.01)
