"""Several processes for one gateway, since one interpreter carries only a few hundred megabytes a second."""

import os
import select
import socket
import threading

from kinmul.config import Config, Node
from kinmul.net.listener import BACKLOG

MOST_BESIDE_OTHER_ROLES, MOST_ON_ITS_OWN = 4, 16


def count(config: Config, node: Node) -> int:
    cores = len(os.sched_getaffinity(0))
    if node.role == "gateway" and not config.shared_machines:
        return min(cores, MOST_ON_ITS_OWN)
    return max(1, min(cores // 2, MOST_BESIDE_OTHER_ROLES))


def fork(config: Config, node: Node) -> tuple[bool, socket.socket]:
    """Returns in each process whether it is the first, and its own socket. Call it before any thread starts.

    The system spreads connections over the sockets. All end when one does, and the node starts them again.
    """
    family = socket.AF_INET6 if ":" in node.host else socket.AF_INET
    links: list[socket.socket] = []
    is_first = True
    for _ in range(count(config, node) - 1):
        near, far = socket.socketpair()
        if not (is_first := bool(os.fork())):
            for each in near, *links:
                each.close()
            links = [far]
            break
        far.close()
        links.append(near)
    if links:
        threading.Thread(target=_end_with, args=[links], daemon=True).start()
    address = node.host, node.gateway_port
    return is_first, socket.create_server(address, family=family, backlog=BACKLOG, reuse_port=True)


def _end_with(links: list[socket.socket]) -> None:
    """Nothing is ever written to a link, so it is readable only once the process at its far end has gone."""
    select.select(links, [], [])
    os._exit(1)
