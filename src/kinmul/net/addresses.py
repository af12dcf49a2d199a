"""Which addresses and ports this machine can listen on."""

import contextlib
import socket


def can_bind(port: int, host: str = "") -> bool:
    """Whether the port is free. With port 0, whether `host` is this machine."""
    with socket.socket() as probe, contextlib.suppress(OSError):
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind((host, port))
        return True
    return False
