"""Callers without a signature cost the single store little, and get no body through to it (N17)."""

import asyncio
import contextlib
import resource
import socket
import time
from collections.abc import Iterator
from types import SimpleNamespace

import httpx
import pytest

from kinmul.bundled.seaweed import front
from kinmul.net.listener import Listener
from kinmul.store import keys
from kinmul.store.client import Store
from tests.cluster import local_configuration, of_those_left
from tests.store.rig import Stores, chunk

NAME = "store-0"
FILES = 400


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with Stores.of(tmp_path_factory.mktemp("front"), 1) as stores:
        yield stores


def connection(stores: Stores) -> socket.socket:
    return socket.create_connection((stores.node(NAME).host, stores.node(NAME).port), 60)


def forged(framing: str) -> bytes:
    """For a service other than s3, SeaweedFS reads 10 MiB of the body before it looks at the key."""
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    credential = f"Credential=x/{now[:8]}/us-east-1/iam/aws4_request"
    return (
        f"PUT /kinmul/a HTTP/1.1\r\nHost: s\r\n{framing}\r\nX-Amz-Date: {now}\r\n"
        f"Authorization: AWS4-HMAC-SHA256 {credential}, SignedHeaders=host;x-amz-date, Signature=00\r\n\r\n"
    ).encode()


@pytest.mark.parametrize("framing", ["Content-Length: 99999999", "Transfer-Encoding: chunked"])
@pytest.mark.parametrize("after_a_signed_one", [False, True])
async def test_a_forged_request_is_refused_before_its_body(stores, framing, after_a_signed_one):
    [[signed]] = await Store(stores.config).download_urls(["tables/none"], 600)
    with connection(stores) as caller:
        if after_a_signed_one:
            url, heard = httpx.URL(signed), b""
            caller.sendall(b"GET %b HTTP/1.1\r\nHost: %b\r\n\r\n" % (url.raw_path, url.netloc))
            while b"</Error>" not in heard:
                heard += caller.recv(4096) or pytest.fail("the connection was not kept")
            assert heard.startswith(b"HTTP/1.1 404")
        caller.sendall(forged(framing))
        assert caller.recv(4096).startswith(b"HTTP/1.1 403")


async def test_half_sent_requests_leave_descriptors_for_those_with_the_key(stores):
    port, (key, data) = stores.node(NAME).port, chunk("served", 3_000_000)
    lists = of_those_left(lambda process: (process, process.net_connections()), stores.family(NAME))
    [server] = {
        process for process, held in lists for one in held if (one.status, one.laddr.port) == ("LISTEN", port)
    }
    limits = server.rlimit(resource.RLIMIT_NOFILE)
    with contextlib.ExitStack() as held:
        held.callback(server.rlimit, resource.RLIMIT_NOFILE, limits)
        server.rlimit(resource.RLIMIT_NOFILE, (FILES, limits[1]))
        for _ in range(FILES):
            held.enter_context(connection(stores)).sendall(b"GET / HTTP/1.1\r\nHost: s\r\n")
        await Store(stores.config).put(key, data, check=True)
        assert await Store(stores.config).get(key) == data


def test_a_browsers_preflight_is_answered(stores):
    asked = {"Origin": "http://elsewhere", "Access-Control-Request-Method": "GET"}
    answer = httpx.options(f"{stores.url(NAME)}/kinmul/a", headers=asked, trust_env=False, timeout=60)
    assert answer.is_success and answer.headers["access-control-allow-origin"]


def test_an_upload_to_an_expired_url_is_told_so(stores):
    [[url]] = Store(stores.config).upload_urls([(keys.staged("late", 0), 4)], -1)
    answer = httpx.put(url, content=b"four", trust_env=False, timeout=60)
    assert answer.status_code == 403 and "expired" in answer.text


async def test_an_upload_that_falls_silent_is_ended_at_both_sides(tmp_path, monkeypatch):
    monkeypatch.setattr(front, "TICK_S", 0.5)
    monkeypatch.chdir(tmp_path)
    config, listener, heard = local_configuration({"store": 1}), Listener(), asyncio.Queue[bytes]()
    url = httpx.URL(Store(config).upload_urls([(keys.staged("slow", 0), 4)], 600)[0][0])
    half = b"PUT %b HTTP/1.1\r\nHost: %b\r\nContent-Length: 4\r\n\r\nfo" % (url.raw_path, url.netloc)

    async def gateway(reader, writer):
        with contextlib.closing(writer):
            heard.put_nowait(await reader.read())

    async with await asyncio.start_unix_server(gateway, front.SOCKET), asyncio.timeout(60):
        port = listener.start(
            "127.0.0.1", 0, lambda: front._Caller(listener, config.secrets.store_secret_key), None
        )
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        with contextlib.closing(writer):
            writer.write(half)
            assert (await reader.read(), await heard.get()) == (b"", half)
        await listener.close()


async def test_a_caller_does_not_give_way_for_the_time_in_which_the_server_was_too_busy(monkeypatch):
    """The server's work for each caller takes longer than the grace, as in a burst of TLS handshakes."""
    clock, listener = [0.0], Listener()
    monkeypatch.setattr("kinmul.net.listener.MOST_ANONYMOUS", 2)
    monkeypatch.setattr("kinmul.net.listener.time", SimpleNamespace(monotonic=lambda: sum(clock)))

    async def answer(reader, writer):
        with contextlib.closing(writer):
            for _ in range(3):
                clock.append(60)
                await asyncio.sleep(0.03)
            listener.vouch_for(writer.get_extra_info("peername"))
            writer.write(b"served")

    port = listener.start(
        "127.0.0.1", 0, lambda: asyncio.StreamReaderProtocol(asyncio.StreamReader(), answer), None
    )
    with contextlib.ExitStack() as held:
        callers = [held.enter_context(socket.create_connection(("127.0.0.1", port), 60)) for _ in range(4)]
        heard = [await asyncio.to_thread(caller.recv, 16) for caller in callers]
    await listener.close()
    assert heard == [b"served"] * 4
