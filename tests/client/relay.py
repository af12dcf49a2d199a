"""A real HTTP relay in front of a server, which can lose what passes through it."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx

# Given the method, the path and the server's answer: what to pass on, or None to hang up.
Meddle = Callable[[str, str, bytes], bytes | None]


@contextlib.contextmanager
def relay(target: str, meddle: Meddle) -> Iterator[str]:
    """Gives the relay's URL. Every request reaches the server."""

    class Handler(BaseHTTPRequestHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            answer = http.request(self.command, target + self.path, headers=dict(self.headers), content=body)
            if (content := meddle(self.command, self.path, answer.content)) is not None:
                self.send_response(answer.status_code)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

        do_GET = do_POST = do_PATCH = do_DELETE = forward

        def log_message(self, *_: object) -> None:
            pass

    with httpx.Client(timeout=120) as http, ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
