"""Callers without a signature cost the single store little, and get no body through to it (N17)."""

import asyncio
import contextlib
import resource
import socket
import ssl
import time
from collections.abc import Iterator
from types import SimpleNamespace

import httpx
import pytest

from kinmul.net.listener import Listener
from kinmul.store import keys
from kinmul.store.client import Store
from tests.check.mutants import Mutant
from tests.cluster import of_those_left, wait_until
from tests.store.rig import Stores, chunk
from tests.store.signed import download_urls, upload_urls

NAME = "store-0"
FILES = 400


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with Stores.of(tmp_path_factory.mktemp("front"), 1) as stores:
        yield stores


def forged(framing: str) -> bytes:
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    credential = f"Credential=x/{now[:8]}/us-east-1/iam/aws4_request"
    return (
        f"PUT /kinmul/a HTTP/1.1\r\nHost: s\r\n{framing}\r\nX-Amz-Date: {now}\r\n"
        f"Authorization: AWS4-HMAC-SHA256 {credential}, SignedHeaders=host;x-amz-date, Signature=00\r\n\r\n"
    ).encode()


@pytest.mark.parametrize("framing", ["Content-Length: 99999999", "Transfer-Encoding: chunked"])
@pytest.mark.parametrize("after_a_signed_one", [False, True])
async def test_a_forged_request_is_refused_before_its_body(stores, framing, after_a_signed_one):
    [[signed]] = await download_urls(Store(stores.config), ["tables/none"], 600)
    with stores.connection() as caller:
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
    servers = {
        process for process, held in lists for one in held if (one.status, one.laddr.port) == ("LISTEN", port)
    }
    assert servers
    with contextlib.ExitStack() as held:
        for server in servers:
            limits = server.rlimit(resource.RLIMIT_NOFILE)
            held.callback(server.rlimit, resource.RLIMIT_NOFILE, limits)
            server.rlimit(resource.RLIMIT_NOFILE, (FILES // len(servers), limits[1]))
        for _ in range(2 * FILES):  # the servers' shares are not quite equal
            held.enter_context(stores.connection()).sendall(b"GET / HTTP/1.1\r\nHost: s\r\n")
        await Store(stores.config).put(key, data, check=True)
        assert await Store(stores.config).get(key) == data


def test_a_browsers_preflight_is_answered(stores):
    asked = {"Origin": "http://elsewhere", "Access-Control-Request-Method": "GET"}
    answer = httpx.options(
        f"{stores.url(NAME)}/kinmul/a", verify=stores.trust, headers=asked, trust_env=False, timeout=60
    )
    assert answer.is_success and answer.headers["access-control-allow-origin"]


def test_an_upload_to_an_expired_url_is_told_so(stores):
    [[url]] = upload_urls(Store(stores.config), [(keys.staged("late", 0), 4)], -1)
    answer = httpx.put(url, verify=stores.trust, content=b"four", trust_env=False, timeout=60)
    assert answer.status_code == 403 and "expired" in answer.text


async def test_an_upload_that_falls_silent_is_ended_at_both_sides(tmp_path, monkeypatch):
    hasty = Mutant("bundled/folder/gateway.py", "SILENT_TICKS = 30, 4", "SILENT_TICKS = 0.5, 4", "")
    for name, value in hasty.install(tmp_path).items():
        monkeypatch.setenv(name, value)
    with Stores.of(tmp_path, 1) as stores, stores.connection() as caller:
        url = httpx.URL(upload_urls(Store(stores.config), [(keys.staged("slow", 0), 4_000_000)], 600)[0][0])
        head = b"PUT %b HTTP/1.1\r\nHost: %b\r\nContent-Length: 4000000\r\n\r\n" % (url.raw_path, url.netloc)
        caller.sendall(head + bytes(2_000_000))
        assert caller.recv(100) == b""
        wait_until(lambda: not any((tmp_path / NAME / "data/drafts").iterdir()), "the draft to go")
        assert await Store(stores.config).keys(keys.STAGING) == []


def test_an_unsigned_form_is_not_written_to_disk(stores):
    def written() -> int:
        return sum(
            each.io_counters().write_bytes for each in stores.part(NAME, "kinmul.bundled.folder.server")
        )

    before = written()
    with stores.connection() as caller, contextlib.suppress(ConnectionError, ssl.SSLError):
        caller.sendall(
            b"POST /kinmul HTTP/1.1\r\nHost: store\r\nContent-Length: 1000000000000\r\n"
            b"Content-Type: multipart/form-data; boundary=b\r\n\r\n"
            b'--b\r\nContent-Disposition: form-data; name="file"; filename="f"\r\n\r\n'
        )
        for _ in range(128):
            caller.sendall(bytes(1 << 20))
    assert written() == before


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
