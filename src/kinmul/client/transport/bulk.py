"""A transport for httpx that moves large bodies through the standard library, which is over twice as fast.

httpx's own copies each byte five times while no other thread can run. journal/reading-by-bundles.md has both.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from ssl import SSLContext, SSLEOFError
from typing import cast

import httpx

from kinmul.net.proof import GatewayGuard

READ_BYTES = 1 << 20
IDLE_S = 4  # after which a connection is not used again, since something on the way may have dropped it

Idle = list[tuple[HTTPConnection, float]]  # each with the time of its last use


class BulkTransport(httpx.BaseTransport):
    """For requests that can be repeated, and without a proxy. Any number of threads may use it."""

    def __init__(self, trust: SSLContext) -> None:
        self._trust, self._is_closed = trust, False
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
        target = request.url.raw_path.decode()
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

        length = {"Content-Length": str(answer.length)} if answer.length else {}
        return httpx.Response(answer.status, headers=length, stream=_Body(connection, answer, keep))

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


class _Body(httpx.SyncByteStream):
    def __init__(self, connection: HTTPConnection, answer: HTTPResponse, keep: Callable[[], None]) -> None:
        """`keep` is called if the connection can serve another request."""
        self._connection, self._answer, self._keep = connection, answer, keep
        self._is_whole = False

    def __iter__(self) -> Iterator[bytes]:
        try:
            yield from iter(lambda: self._answer.read1(READ_BYTES), b"")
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
