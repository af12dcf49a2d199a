"""A transport for httpx that moves large bodies through the standard library, which is over twice as fast.

httpx's own copies each byte five times while no other thread can run. journal/reading-by-bundles.md has both.
"""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from socket import socket
from ssl import SSLContext, SSLEOFError, SSLSocket, SSLWantReadError, SSLWantWriteError
from typing import cast

import httpx

from kinmul.net.proof import GatewayGuard

READ_BYTES = 1 << 20
RECORD_BYTES = 1 << 14  # the most that one read of a TLS socket returns
IDLE_S = 4  # after which a connection is not used again, since something on the way may have dropped it

Idle = list[tuple[HTTPConnection, float]]  # each with the time of its last use


class BulkTransport(httpx.BaseTransport):
    """For requests that can be repeated, and without a proxy. Any number of threads may use it."""

    def __init__(self, trust: SSLContext) -> None:
        self._trust, self._decrypting, self._is_closed = trust, threading.Lock(), False
        self._idle: defaultdict[tuple[str, bytes], Idle] = defaultdict(list)

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        idle = self._idle[request.url.scheme, request.url.netloc]
        if connection := _take(idle):
            with suppress(httpx.ReadError):  # its server may have closed it meanwhile
                return self._ask(connection, request, idle)
        connection = self._connect(request.url, request.extensions["timeout"]["connect"])
        if isinstance(guard := request.extensions.get("trace"), GatewayGuard):
            with _closed_on_error(connection):
                guard.admit(connection.sock, request)
        return self._ask(connection, request, idle)

    def close(self) -> None:
        self._is_closed = True
        for idle in list(self._idle.values()):
            while connection := _take(idle):
                connection.close()

    def _ask(self, connection: HTTPConnection, request: httpx.Request, idle: Idle) -> httpx.Response:
        target, link = request.url.raw_path.decode(), connection.sock
        try:
            with _closed_on_error(connection):
                connection.sock.settimeout(request.extensions["timeout"]["read"])
                if request.method == "GET":
                    connection.request("GET", target)
                else:
                    body = cast(httpx.SyncByteStream, request.stream)
                    # A server may refuse it, and close, before it has read all.
                    with suppress(ConnectionError, SSLEOFError):
                        connection.request(request.method, target, body, dict(request.headers.items()))
                answer = connection.getresponse()
        except (OSError, HTTPException) as error:
            kind = httpx.ReadTimeout if isinstance(error, TimeoutError) else httpx.ReadError
            raise kind(str(error)) from error

        def keep() -> None:
            idle.append((connection, time.monotonic()))
            if self._is_closed:  # a request that nobody waits for may end afterwards
                self.close()

        parts = _parts(answer, link, self._decrypting)
        return httpx.Response(answer.status, stream=_Body(connection, answer, parts, keep))

    def _connect(self, url: httpx.URL, timeout_s: float) -> HTTPConnection:
        host = url.raw_host.decode()
        if url.scheme == "https":
            connection: HTTPConnection = HTTPSConnection(
                host, url.port or 443, timeout=timeout_s, context=self._trust
            )
        else:
            connection = HTTPConnection(host, url.port or 80, timeout_s)
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise httpx.ConnectError(str(error)) from error
        return connection


def _take(idle: Idle) -> HTTPConnection | None:
    with suppress(IndexError):
        while True:
            connection, used_at = idle.pop()
            if time.monotonic() < used_at + IDLE_S:
                return connection
            connection.close()
    return None


@contextmanager
def _closed_on_error(connection: HTTPConnection) -> Iterator[None]:
    try:
        yield
    except BaseException:
        connection.close()
        raise


def _parts(answer: HTTPResponse, link: socket, decrypting: threading.Lock) -> Iterator[bytes]:
    """Yields a body as it arrives.

    Each record of TLS gives up the interpreter's lock, and threads that pass it back and forth so often are
    three times slower than one. So one thread at a time decrypts all that has arrived for it, and none waits
    for the network meanwhile. journal/where-the-time-goes.md has the figures.
    """
    if not (isinstance(link, SSLSocket) and answer.length):
        yield from iter(lambda: answer.read1(READ_BYTES), b"")
        return
    timeout_s = link.gettimeout()
    while first := answer.read1(RECORD_BYTES):
        records = [first]
        if answer.length:
            link.settimeout(0)
            with decrypting, suppress(SSLWantReadError, SSLWantWriteError):
                while answer.length and records[-1] and len(records) < READ_BYTES // RECORD_BYTES:
                    records.append(answer.read1(RECORD_BYTES))
            with suppress(OSError):  # it is closed, if the server has ended the connection
                link.settimeout(timeout_s)
        yield b"".join(records)


class _Body(httpx.SyncByteStream):
    def __init__(
        self,
        connection: HTTPConnection,
        answer: HTTPResponse,
        parts: Iterator[bytes],
        keep: Callable[[], None],
    ) -> None:
        """`keep` is called if the connection can serve another request."""
        self._connection, self._answer, self._parts, self._keep = connection, answer, parts, keep
        self._is_whole = False

    def __iter__(self) -> Iterator[bytes]:
        try:
            yield from self._parts
        except OSError as error:
            raise httpx.ReadError(str(error)) from error
        except HTTPException as error:
            raise httpx.RemoteProtocolError(repr(error)) from error
        if self._answer.length:
            raise httpx.RemoteProtocolError("the answer is cut short")
        self._is_whole = True

    def close(self) -> None:
        self._answer.close()
        if self._is_whole and not self._answer.will_close:
            self._keep()
        else:
            self._connection.close()
