"""One bucket behind several endpoints that share one slow disk. It counts what it is sent, and can fail."""

import asyncio
import contextlib
import socket
import ssl
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future

import msgspec
from aiohttp import web

from kinmul.net import proof

PART = 1 << 14
HEADERS = {"ETag": '"0"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}


class FakeS3:
    def __init__(self, bytes_s: float) -> None:
        self.ports: list[int] = []
        self.objects: dict[str, bytes] = {}
        self.requests: Counter[tuple[str, int]] = Counter()  # by method and port
        self.received = self.sent = 0  # bytes of bodies
        self.frozen: set[int] = set()  # ports
        self.frozen_keys: set[str] = set()  # as if they lay on a frozen disk
        self.write_error: tuple[int, str] | None = None  # a status and S3's code, given after the body
        self.conditional_writes = True
        self.signed: dict[str, object] = {}  # what it adds to its answer when it stands in for a coordinator
        self.scheme = "http"
        self._bytes_s, self._free_at = bytes_s, 0.0

    @property
    def urls(self) -> list[str]:
        return [f"{self.scheme}://127.0.0.1:{port}" for port in self.ports]

    async def handle(self, request: web.Request) -> web.StreamResponse:
        port, key = request.get_extra_info("sockname")[1], request.path.split("/", 2)[2]
        self.requests[request.method, port] += 1
        while port in self.frozen or key in self.frozen_keys:
            await asyncio.sleep(0.05)
        if request.method == "PUT":
            return await self._put(request, key)
        return await self._get(request, key)

    async def listing(self, request: web.Request) -> web.Response:
        entries = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(body)}</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for key, body in self.objects.items()
            if key.startswith(request.query.get("prefix", ""))
        )
        return web.Response(text=f"<ListBucketResult>{entries}</ListBucketResult>")

    async def sign(self, request: web.Request) -> web.Response:
        """A coordinator's route. Chunk n has the key n, and its endpoints are rotated by n."""
        urls = [
            [f"{self.urls[(n + at) % len(self.urls)]}/kinmul/{n}?secret" for at in range(len(self.urls))]
            for n in (await request.json())["chunks"]
        ]
        return web.json_response({"urls": urls, **self.signed})

    async def prove(self, request: web.Request) -> web.Response:
        """As a coordinator that knows the token "token"."""
        asked = msgspec.convert(dict(request.query), proof.Challenge, strict=False)
        ends = request.get_extra_info("peername"), request.get_extra_info("sockname")
        return web.Response(body=proof.answer(proof.token_hash("token"), asked, *ends))

    async def _put(self, request: web.Request, key: str) -> web.Response:
        body = await request.read()
        self.received += len(body)
        if self.write_error:
            return _error(*self.write_error)
        if "If-None-Match" in request.headers and not self.conditional_writes:
            return _error(501, "NotImplemented")
        if len(body) > 1:  # a probe overtakes the queue, as a small write does in a real store
            await self._disk(len(body))
        if "If-None-Match" in request.headers and key in self.objects:
            return _error(412, "PreconditionFailed")
        self.objects[key] = body
        return web.Response(headers=HEADERS)

    async def _get(self, request: web.Request, key: str) -> web.StreamResponse:
        if (body := self.objects.get(key)) is None:
            return _error(404, "NoSuchKey")
        if request.headers.get("Range") == "bytes=0-0":
            return web.Response(
                status=206, body=body[:1], headers={**HEADERS, "Content-Range": f"bytes 0-0/{len(body)}"}
            )
        response = web.StreamResponse(headers={**HEADERS, "Content-Length": str(len(body))})
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            for at in range(0, len(body), PART):
                await self._disk(len(part := body[at : at + PART]))
                self.sent += len(part)
                await response.write(part)
        return response

    async def _disk(self, size: int) -> None:
        """First come, first served, whether or not the client is still there."""
        now = asyncio.get_running_loop().time()
        self._free_at = max(now, self._free_at) + size / self._bytes_s
        await asyncio.sleep(self._free_at - now)


def _error(status: int, code: str) -> web.Response:
    return web.Response(status=status, text=f"<Error><Code>{code}</Code></Error>")


@contextlib.contextmanager
def fake_s3(endpoints: int, bytes_s: float = 1e9, tls: ssl.SSLContext | None = None) -> Iterator[FakeS3]:
    """It runs on a thread of its own."""
    s3 = FakeS3(bytes_s)
    s3.scheme = "https" if tls else "http"
    started: Future[tuple[asyncio.AbstractEventLoop, asyncio.Event]] = Future()

    async def serve() -> None:
        app = web.Application(client_max_size=1 << 30)
        app.add_routes([web.post("/v1/urls", s3.sign), web.route("*", "/kinmul/{key:.*}", s3.handle)])
        app.add_routes([web.get("/kinmul", s3.listing), web.get("/healthz", s3.prove)])
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.01)
        await runner.setup()
        for _ in range(endpoints):
            listener = socket.create_server(("127.0.0.1", 0))
            s3.ports.append(listener.getsockname()[1])
            await web.SockSite(runner, listener, backlog=1024, ssl_context=tls).start()
        started.set_result((asyncio.get_running_loop(), stop := asyncio.Event()))
        await stop.wait()
        await runner.cleanup()

    thread = threading.Thread(target=asyncio.run, args=(serve(),), daemon=True)
    thread.start()
    loop, stop = started.result(60)
    try:
        yield s3
    finally:
        loop.call_soon_threadsafe(stop.set)
        thread.join()
