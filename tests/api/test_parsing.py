"""What a caller without a token sends before or between requests takes bounded memory."""

import contextlib
import socket
from urllib.parse import urlsplit

import httpx
import pytest

from kinmul.config import MIB
from tests.cluster import Cluster

START = b"GET /healthz HTTP/1.1\r\nHost: here\r\n"
ENDLESS = {
    "path": (b"GET /", b"a"),
    "header": (START + b"Long: ", b"a"),
    "headers": (START, b"a: b\r\n"),
    "trailer": (START + b"Transfer-Encoding: chunked\r\n\r\n0\r\nLong: ", b"a"),
    "requests": (b"", START + b"\r\n"),
}


@pytest.mark.parametrize("kind", ENDLESS)
def test_a_connection_that_would_fill_the_memory_is_closed(cluster: Cluster, kind: str):
    url, (first, again) = urlsplit(cluster.url.split(",")[0]), ENDLESS[kind]
    link = socket.create_connection((url.hostname, url.port), timeout=60)
    with link, contextlib.suppress(ConnectionError):
        link.sendall(first + again * (MIB // len(again)))
        while link.recv(MIB):  # which times out if it stays open
            pass
    assert httpx.get(f"{url.geturl()}/healthz", headers={"Long": "a" * 16_000}, trust_env=False).is_success
