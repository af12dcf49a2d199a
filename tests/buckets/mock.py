"""An S3 on loopback that notes its requests, and answers as a test tells it to."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from kinmul.ops.configure import fresh, with_settings


class _Handler(BaseHTTPRequestHandler):
    def answer(self):
        self.rfile.read(int(self.headers.get("content-length", 0)))
        self.server.heard.append(self)
        status, headers, body = self.server.answer(self) or (200, {}, "")
        self.send_response(status)
        for name, value in ({"ETag": '"a"', "Content-Length": len(body)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body.encode())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serving(answer=lambda request: None):
    """`answer` gives the status, headers and body for a request, or None for a plain success."""
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.answer, server.heard, server.url = answer, [], f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def config_for(url, *settings):
    keys = "secrets.store_access_key=dummykey", "secrets.store_secret_key=dummysecret"
    return with_settings(fresh([]), [*keys, f"external.store_endpoint={url}", *settings])
