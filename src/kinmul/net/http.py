"""HTTPS between workers. Each request is signed with the pool's key, which never crosses the network."""

import asyncio
import contextlib
import hmac
import socket
import ssl
import struct
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from functools import cached_property, partial
from http import HTTPStatus
from typing import NamedTuple, Protocol

import aiohttp
from aiohttp import typedefs, web
from aiohttp.client_proto import ResponseHandler
from yarl import URL

from kinmul.net.listener import Listener
from kinmul.net.policy import Attempt, Unreachable
from kinmul.net.tls import PoolContext
from kinmul.net.tls_transport import TlsTransport

Bytes = bytes | bytearray | memoryview

# A decoder asks up to 300 peers at once, and each peer for one piece a task. A frozen peer can hold few.
MAX_ASKING, MAX_ASKING_ONE_PEER = 512, 16
MAX_SERVING = 512  # a reply holds no copy of its body, so this many hold at most 512 slices in buffers
SLICE = 1 << 20
SMALL = 1 << 16  # a body that is cheaper to copy than to write by itself, or to hand to a thread
TURN_SLICE = 1 << 18  # the kernel gets only so much ahead, or a turn would end long before its bytes left
STALLED_S = 30.0  # a reader that takes no byte for this long loses its connection
IDLE_S = 120.0  # a server keeps connections twice as long, so that it is `HttpClient` that closes its own
_TCP_INFO = struct.Struct("=B119xQ")  # of Linux: the connection's state, and the bytes acknowledged
_ESTABLISHED = 1
_TCP_NOTSENT_LOWAT = 25  # of Linux. conda-forge builds Python without this name


class Progress(Protocol):
    def moved(self) -> None: ...


class Reply(NamedTuple):
    status: int
    body: Bytes = b""
    headers: Mapping[str, str] = {}
    turn: contextlib.AbstractAsyncContextManager[Progress] | None = None  # in which a large body is sent
    rest: Bytes = b""  # of the body, which need not be copied to the end of its beginning


Handler = Callable[[web.Request], Awaitable[Reply]]


def signature(key: str, method: str, target: str) -> str:
    return "HMAC " + hmac.digest(key.encode(), f"{method} {target}".encode(errors="replace"), "sha256").hex()


def is_signed(key: str, request: web.Request) -> bool:
    offered = request.headers.get("Authorization", "").encode(errors="replace")
    return hmac.compare_digest(offered, signature(key, request.method, request.raw_path).encode())


def app_runner(app: web.Application) -> web.AppRunner:
    return web.AppRunner(
        app, access_log=None, handler_cancellation=True, keepalive_timeout=2 * IDLE_S, shutdown_timeout=0.1
    )


class HttpServer:
    """`routes` has a handler for each method and path pattern, and `sockets` for each WebSocket's path."""

    def __init__(
        self,
        key: str,
        tls: ssl.SSLContext,
        routes: Mapping[tuple[str, str], Handler],
        sockets: Mapping[str, typedefs.Handler] = {},
        plain: tuple[str, ...] = (),
    ) -> None:
        """The paths that begin with one of `plain` are also served without TLS."""
        self._key, self._plain, self._serving = key, plain, 0
        self._tls = None if plain else tls
        self._listener = Listener(optional_tls=tls, sends_in_threads=True)
        app = web.Application(middlewares=[self._authenticate])
        app.add_routes(web.route(*route, partial(self._serve, handler)) for route, handler in routes.items())
        app.add_routes(web.get(*each) for each in sockets.items())
        self._runner = app_runner(app)

    async def start(self, host: str, port: int) -> int:
        """Returns the port, which the system chooses if it is given as 0."""
        await self._runner.setup()
        assert self._runner.server
        return self._listener.start(host, port, self._runner.server, self._tls, reserved=bool(port))

    async def close(self) -> None:
        await self._listener.close()
        await self._runner.cleanup()

    @web.middleware
    async def _authenticate(self, request: web.Request, handler: typedefs.Handler) -> web.StreamResponse:
        if not is_signed(self._key, request):
            return web.Response(status=HTTPStatus.UNAUTHORIZED)
        if not (request.secure or request.path.startswith(self._plain)):
            return web.Response(status=HTTPStatus.FORBIDDEN)
        self._listener.vouch_for(request.get_extra_info("peername"))
        return await handler(request)

    async def _serve(self, handler: Handler, request: web.Request) -> web.StreamResponse:
        if self._serving >= MAX_SERVING or not _client_waits(request):
            return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE)
        self._serving += 1
        try:
            return await send(request, await handler(request))
        finally:
            self._serving -= 1


def _client_waits(request: web.Request) -> bool:
    """Whether the client is still connected.

    A server that was frozen reads the requests that piled up before it learns that their clients have gone.
    """
    state, _ = _tcp_info(request)
    return state == _ESTABLISHED


def _tcp_info(request: web.Request) -> tuple[int, int]:
    """The connection's state, and how many bytes its other end has acknowledged. Zeros once it is closed."""
    with contextlib.suppress(OSError):
        if connection := request.get_extra_info("socket"):
            return _TCP_INFO.unpack(
                connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            )
    return 0, 0


async def receive(request: web.Request, stalled_s: float = STALLED_S) -> bytes:
    """A body whose stated length the caller has approved. Raises `TimeoutError` or `ConnectionError`."""
    parts, left = [], request.content_length or 0
    while left:
        async with asyncio.timeout(stalled_s):
            if not (part := await request.content.read(left)):
                raise ConnectionResetError("the body was cut short")
        parts.append(part)
        left -= len(part)
    return b"".join(parts)


async def send(request: web.Request, reply: Reply) -> web.StreamResponse:
    parts = [memoryview(each) for each in (reply.body, reply.rest) if each]
    if (size := sum(map(len, parts))) <= SMALL:
        return web.Response(status=reply.status, body=b"".join(parts), headers=reply.headers)
    response = web.StreamResponse(status=reply.status, headers=reply.headers)
    response.content_length = size
    try:
        await response.prepare(request)
        step = TURN_SLICE if reply.turn else SLICE
        if reply.turn and (connection := request.get_extra_info("socket")):
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, TURN_SLICE)
        async with reply.turn or contextlib.nullcontext() as turn, _while_reader_takes_bytes(request):
            moved = turn.moved if turn else lambda: None
            if isinstance(request.transport, TlsTransport):
                await request.transport.send(parts, moved)
                return response
            for piece in (part[at : at + step] for part in parts for at in range(0, len(part), step)):
                await response.write(piece)
                moved()
    except OSError:  # such as a timeout
        if request.transport:
            request.transport.abort()
    return response


@contextlib.asynccontextmanager
async def _while_reader_takes_bytes(request: web.Request) -> AsyncIterator[None]:
    """Raises `TimeoutError` once the reader has acknowledged nothing for `STALLED_S`.

    Our own writes cannot show that: the buffers hold megabytes, and accept more only when much has left.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def look(before: int) -> None:
        nonlocal timer
        _, taken = _tcp_info(request)
        if taken > before and not limit.expired():
            limit.reschedule(loop.time() + STALLED_S)
        timer = loop.call_later(STALLED_S / 10, look, taken)

    async with asyncio.timeout(STALLED_S) as limit:
        timer = loop.call_later(STALLED_S / 10, look, 0)
        try:
            yield
        finally:
            timer.cancel()


class _AbortedOnClose(ResponseHandler):
    """Closing TLS in good order sends a frozen peer one more message, and keeps the socket for 30 s."""

    close = ResponseHandler.abort


class HttpClient:
    """For small requests to the pool's workers, such as probes. Large bodies go by `bulk.BulkClient`."""

    def __init__(self, key: str, tls: PoolContext | None, *, bounded: bool = True) -> None:
        self.key, self.tls, self._bounded = key, tls, bounded

    def unbounded(self) -> "HttpClient":
        """With connections of its own, for a caller that bounds its requests itself."""
        return HttpClient(self.key, self.tls, bounded=False)

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(
            limit=MAX_ASKING * self._bounded,
            limit_per_host=MAX_ASKING_ONE_PEER * self._bounded,
            keepalive_timeout=IDLE_S,
            ssl=self.tls or True,
        )
        protocol: type[ResponseHandler] = _AbortedOnClose
        connector._factory = partial(protocol, loop=asyncio.get_running_loop())  # aiohttp has no such option
        return aiohttp.ClientSession(connector=connector, cookie_jar=aiohttp.DummyCookieJar())

    async def request(
        self,
        attempt: Attempt,
        method: str,
        target: str,
        body: Bytes | None = None,
        silence_s: float | None = None,
    ) -> Reply:
        """One exchange with the attempt's endpoint, which is HOST:PORT. `target` must be quoted already.

        Raises `Unreachable` if no answer comes, or if nothing arrives for `silence_s`.
        """
        url = URL(f"{'https' if self.tls else 'http'}://{attempt.endpoint}{target}", encoded=True)
        headers = {"Authorization": signature(self.key, method, target)}
        timeout = aiohttp.ClientTimeout(sock_connect=silence_s, sock_read=silence_s)
        try:
            async with self._session.request(
                method, url, data=body, headers=headers, timeout=timeout, allow_redirects=False
            ) as response:
                return Reply(response.status, await response.read(), response.headers)
        except (aiohttp.ClientError, OSError) as error:
            raise Unreachable(str(error) or type(error).__name__) from error

    async def close(self) -> None:
        await self._session.close()
