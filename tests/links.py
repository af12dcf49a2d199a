"""A TCP connection through this process, which a test can cut or slow down."""

import contextlib
import math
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
def link(port: int, to_port: int, bytes_s: float = math.inf) -> Iterator[threading.Event]:
    """Passes bytes between two loopback ports, except while the event that it gives is set.

    All its connections share `bytes_s`.
    """
    cut, closed, wire = threading.Event(), threading.Event(), threading.Lock()
    piece = int(min(1 << 16, bytes_s / 50))

    class Pass(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", to_port)) as far:
                other = {self.request: far, far: self.request}
                while not closed.is_set():
                    for end in select.select([] if cut.is_set() else list(other), [], [], 0.1)[0]:
                        if not (data := end.recv(piece)):
                            return
                        with wire:
                            closed.wait(len(data) / bytes_s)
                        other[end].sendall(data)

    with _Server(("127.0.0.1", port), Pass) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield cut
        finally:
            closed.set()
            server.shutdown()
