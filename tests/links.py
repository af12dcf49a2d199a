"""A TCP connection through this process, which a test can cut as a broken link would."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Iterator


class _Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = (
        True  # `ports` calls a port free while an earlier cluster's connections linger on it
    )


@contextlib.contextmanager
def link(port: int, to_port: int) -> Iterator[threading.Event]:
    """Passes bytes between two loopback ports, except while the event that it gives is set."""
    cut, closed = threading.Event(), threading.Event()

    class Pass(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", to_port)) as far:
                other = {self.request: far, far: self.request}
                while not closed.is_set():
                    for end in select.select([] if cut.is_set() else list(other), [], [], 0.1)[0]:
                        if not (data := end.recv(1 << 16)):
                            return
                        other[end].sendall(data)

    with _Server(("127.0.0.1", port), Pass) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield cut
        finally:
            closed.set()
            server.shutdown()
