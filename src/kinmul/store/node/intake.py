"""The port through which a store node takes every write. It speaks S3's PutObject and nothing else.

A connection has a thread, because the work is copying between sockets, which needs no interpreter lock.
"""

import contextlib
import logging
import socket
import socketserver
import ssl
import threading
import time
from collections.abc import Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from typing import Any, get_args
from urllib.parse import unquote
from xml.sax.saxutils import escape

from kinmul import tls
from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.store import keys, signatures
from kinmul.store.gateway import IDLE_S, INTAKE_PORT, Full, Identity, access_key
from kinmul.store.node.needles import MAX_OBJECT_BYTES, Needles
from kinmul.store.node.room import Room
from kinmul.store.signatures import Denied

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 8192  # a thousand workers keep up to four each when idle
BODY_S = 600
PIECE_BYTES = 256 << 10

Answer = tuple[HTTPStatus, str, str]  # with S3's code for an error, and a message


class Intake(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = MAX_CONNECTIONS

    def __init__(self, config: Config, node: Node, needles: Needles, room: Room) -> None:
        super().__init__((node.host, node.port + INTAKE_PORT), _Connection)
        self.serving = False  # until the node has caught up, only keepers write
        self.closed = False
        self._config = config
        self._needles = needles
        self._room = room
        self._tls = tls.store_context(config)
        self._identities = {access_key(config, identity): identity for identity in get_args(Identity)}
        self._places = threading.BoundedSemaphore(MAX_CONNECTIONS)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.closed = True
        self.shutdown()
        self.server_close()

    def put(self, target: str, headers: dict[str, str], size: int, body: Iterator[memoryview]) -> Answer:
        try:
            key = self._permitted_key(target, headers)
            # A node must be able to say that it is full.
            with contextlib.nullcontext() if key.startswith(keys.NODE) else self._room.taken(size):
                stored = self._needles.put(key, size, body, exclusive="if-none-match" in headers)
        except Denied as denial:
            return HTTPStatus.FORBIDDEN, denial.code, str(denial)
        except Full:
            return HTTPStatus.FORBIDDEN, "AccessDenied", "this store node is full"
        except Unavailable as error:
            log.info("a write failed: %s", error)
            return HTTPStatus.SERVICE_UNAVAILABLE, "ServiceUnavailable", "see the store node's log"
        if not stored:
            return HTTPStatus.PRECONDITION_FAILED, "PreconditionFailed", "the key is taken"
        return HTTPStatus.OK, "", ""

    def _permitted_key(self, target: str, headers: dict[str, str]) -> str:
        signer = signatures.signer_of(target, headers, self._config.secrets.store_secret_key)
        identity = self._identities.get(signer)
        if identity is None or not (self.serving or identity == "keeper"):
            raise Denied("InvalidAccessKeyId", "this store node does not know the key, or is catching up")
        bucket, _, key = unquote(target.partition("?")[0]).removeprefix("/").partition("/")
        if bucket != self._config.bucket or (identity == "uploader" and not keys.is_staged(key)):
            raise Denied("InvalidRequest", "this signature does not reach that key")
        return key

    def verify_request(self, request: Any, client_address: Any) -> bool:
        return self._places.acquire(blocking=False)

    def finish_request(self, request: Any, client_address: Any) -> None:
        try:
            request.settimeout(2 * IDLE_S)
            request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            with contextlib.suppress(OSError), _secured(request, self._tls) as line:
                super().finish_request(line, client_address)
        finally:
            self._places.release()


def _secured(line: socket.socket, context: ssl.SSLContext | None) -> socket.socket:
    return context.wrap_socket(line, server_side=True) if context else line


class _Connection(BaseHTTPRequestHandler):
    server: Intake
    protocol_version = "HTTP/1.1"

    def do_PUT(self) -> None:
        headers = {name.lower(): value for name, value in self.headers.items()}
        length = headers.get("content-length", "")
        if not length.isdecimal() or len(length) > 20 or "transfer-encoding" in headers:
            return self.send_error(HTTPStatus.LENGTH_REQUIRED)
        if int(length) > MAX_OBJECT_BYTES:
            return self.send_error(HTTPStatus.REQUEST_ENTITY_TOO_LARGE)
        body = self._body(int(length))
        answer = self.server.put(self.path, headers, int(length), body)
        for _ in body:  # a client that is still sending would see a broken connection, not the answer
            pass
        return self._answer(*answer)

    def _body(self, size: int) -> Iterator[memoryview]:
        """Each piece is valid until the next."""
        buffer, deadline = memoryview(bytearray(min(size, PIECE_BYTES))), time.monotonic() + BODY_S
        keep_open, self.close_connection = not self.close_connection, True
        while size:
            count = self.rfile.readinto(buffer[:size])
            if not count or time.monotonic() > deadline:
                raise ConnectionAbortedError(f"the writer left {size:,} bytes unsent")
            size -= count
            yield buffer[:count]
        self.close_connection = self.server.closed or not keep_open

    def _answer(self, status: HTTPStatus, code: str, message: str) -> None:
        text = f"<Error><Code>{code}</Code><Message>{escape(message)}</Message></Error>" if code else ""
        self.send_response(status)
        self.send_header("ETag", '"none"')  # obstore insists on one
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, format: str, *args: Any) -> None:
        """A request's line may be a signed URL, which no log must hold."""
