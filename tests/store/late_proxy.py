"""A proxy in front of an S3 that makes requests take effect late, as one that timed out can."""

import contextlib
import re
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from http.client import HTTPResponse, HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

from kinmul.store.keys import DATA, digest_of
from tests.store.rig import Stores

_FRAMING = ("connection", "content-length", "transfer-encoding")


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    headers: dict[str, str]  # with the proxy as its host, which the signature covers
    body: bytes

    @property
    def action(self) -> str:
        bulk = self.method == "POST" and urlsplit(self.target).query.startswith("delete")
        return "DELETE" if bulk else self.method

    @property
    def keys(self) -> set[str]:
        if self.method == "POST" and self.action == "DELETE":
            return set(re.findall("<Key>(.*?)</Key>", self.body.decode()))
        return {unquote(urlsplit(self.target).path).lstrip("/").partition("/")[2]}


class LateProxy:
    """Keeps the first `late` request for each key of data, and hangs up. Its repeat goes through."""

    def __init__(self, upstream: Stores, late: str) -> None:
        self.url = ""
        self._upstream, self._late = urlsplit(upstream.url("store-0")).netloc, late
        self._trust = upstream.trust
        self._lock = threading.Lock()
        self._seen: list[Request] = []
        self._held: list[Request] = []

    def given_to(self, action: str) -> set[str]:
        with self._lock:
            return _keys(self._seen, action)

    def held(self) -> set[str]:
        with self._lock:
            return _keys(self._held, self._late)

    def writes(self, prefix: str) -> int:
        with self._lock:
            return sum(key.startswith(prefix) for r in self._seen if r.action == "PUT" for key in r.keys)

    def digests_written(self, prefix: str) -> set[str | None]:
        """A chunk counts once, although a slow write of it is raced under further keys."""
        return {digest_of(key) for key in self.given_to("PUT") if key.startswith(prefix)}

    def written_after_deletion(self) -> set[str]:
        deleted, written = set(), set()
        with self._lock:
            for request in self._seen:
                deleted |= _keys([request], "DELETE")
                written |= _keys([request], "PUT") & deleted
        return written

    def release(self) -> None:
        """Sends what was held, all of which the store must obey."""
        with self._lock:
            held, self._held = self._held, []
        for request in held:
            answer, body = self.forward(request)
            assert answer.status < 300 and b"<Error>" not in body, (request.action, request.keys, body)

    def holds(self, request: Request) -> bool:
        with self._lock:
            first = request.action == self._late and request.keys - _keys(self._seen, self._late)
            self._seen.append(request)
            if holding := any(key.startswith(DATA) for key in first or ()):
                self._held.append(request)
            return holding

    def forward(self, request: Request) -> tuple[HTTPResponse, bytes]:
        with contextlib.closing(
            HTTPSConnection(self._upstream, timeout=120, context=self._trust)
        ) as connection:
            connection.request(request.method, request.target, request.body or None, request.headers)
            answer = connection.getresponse()
            return answer, answer.read()


def _keys(requests: list[Request], action: str) -> set[str]:
    return {key for request in requests if request.action == action for key in request.keys}


class _Server(ThreadingHTTPServer):
    request_queue_size = 1024
    proxy: LateProxy


class _Handler(BaseHTTPRequestHandler):
    server: _Server

    def relay(self) -> None:
        with contextlib.suppress(ConnectionError):  # a client drops the slower of two attempts
            body = self.rfile.read(size := int(self.headers.get("Content-Length", 0)))
            request = Request(self.command, self.path, dict(self.headers), body)
            if len(body) == size and not self.server.proxy.holds(request):
                self.answer(*self.server.proxy.forward(request))

    do_GET = do_PUT = do_POST = do_DELETE = relay

    def answer(self, answer: HTTPResponse, body: bytes) -> None:
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in _FRAMING:
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@contextlib.contextmanager
def late_proxy(upstream: Stores, late: str) -> Iterator[LateProxy]:
    with _Server(("127.0.0.1", 0), _Handler) as server:
        server.proxy = LateProxy(upstream, late)
        server.proxy.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.proxy
        finally:
            server.shutdown()
