"""Taking the store's port, and telling from when on no impostor can have heard a request there."""

import contextlib
import math
import socket
import sys
import time

from kinmul.bundled.folder.access import boot_clock
from kinmul.config import Node
from kinmul.supervision import ports
from kinmul.supervision.children import NodeFailed

SKEW_S = 0.1  # between clocks that NTP keeps


def take(node: Node, count: int) -> list[socket.socket]:
    """Sockets that do not listen yet. Once they do, the system deals the connections out among them."""
    held = [each for _ in range(count) if (each := ports.reserve(node.host, node.port))]
    if len(held) < count or ports.listens(node.host, node.port):
        raise NodeFailed(
            f"cannot listen at {node.host}:{node.port}; stop the program that has taken the port"
        )
    return held


def is_overheard(port: socket.socket) -> bool:
    """Whether a program that listened there before us still holds one of its connections."""
    host, number = port.getsockname()
    local = f"{int.from_bytes(socket.inet_aton(host), sys.byteorder):08X}:{number:04X}"
    for table in "/proc/net/tcp", "/proc/net/tcp6":
        with contextlib.suppress(FileNotFoundError), open(table) as rows:
            if any(row[1].endswith(local) and row[9] != "0" for row in map(str.split, rows)):  # its inode
                return True
    return False


def unheard_since() -> float:
    """A time of the boot clock that divides the signatures made until now from those made shortly.

    A signature gives its time in whole seconds, so it lies halfway between two.
    """
    now = time.time()
    return boot_clock() + math.ceil(now + SKEW_S) - 0.5 - now
