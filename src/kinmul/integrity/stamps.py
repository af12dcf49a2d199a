"""Has each monitor's node of a large store write a mark's number on its own disk. That record is a stamp.

In a store of four or more, a mark lands on any three nodes, so it cannot show that a given disk is current.
A stamp can. It is written after the objects that the mark confirms, and so after every decision of Ceph's
monitors on which their writes rested. Each decision is on two of the three monitors. So any two nodes that
both have the ledger's last stamp know all those decisions.

A node that misses a stamp loses nothing. The store then only waits for the third monitor after a power cut.
See journal/a-store-without-one-node.md.
"""

import asyncio
import contextlib
import socket
import ssl
import tempfile
from collections.abc import AsyncIterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.ledger.marks import Marks
from kinmul.ledger.witnessing import Position
from kinmul.supervision import credentials, ports

GREETING = b"STAMPS\r\n\r\n"
PATIENCE_S = 1.0  # a node that takes longer is not waited for again until it has answered
_MONITORS = "store-0", "store-1", "store-2"

_links: dict[tuple[str, Node], "_Link"] = {}


def keepers(config: Config) -> list[Node]:
    """Returns the nodes that keep stamps. A store of three needs none, since each node has every mark."""
    nodes = config.nodes_of("store")
    return [node for node in nodes if node.name in _MONITORS] if len(nodes) > len(_MONITORS) else []


@contextlib.asynccontextmanager
async def meanwhile(ledger: Marks, config: Config, at: Position, number: int) -> AsyncIterator[None]:
    """Sends the number to the nodes while the block runs. Then it waits for them, and tells the ledger."""
    sent = {}
    for node in keepers(config):
        if (key := (config.secrets.ceph_key, node)) not in _links:
            _links[key] = _Link(config, node)
        sent[_links[key]] = _links[key].send(f"{at.ledger} {number}\n".encode())
    yield
    if awaited := {asyncio.wrap_future(each): link for link, each in sent.items() if link.is_prompt}:
        for late in (await asyncio.wait(awaited, timeout=PATIENCE_S))[1]:
            awaited[late].is_prompt = False
    if sent:
        await ledger.stamped(at, number)


class _Link:
    """A connection to one node. It has a thread of its own, so that it outlives an event loop."""

    def __init__(self, config: Config, node: Node) -> None:
        self._config, self._node = config, node
        self._thread = ThreadPoolExecutor(1)
        self._last: Future[None] | None = None
        self._socket: ssl.SSLSocket | None = None
        self.is_prompt = True

    def send(self, line: bytes) -> Future[None]:
        """Sends the line, unless a slow node has yet to answer the last one.

        Nothing queues up behind a node that is silent.
        """
        if self.is_prompt or not self._last or self._last.done():
            self._last = self._thread.submit(self._exchange, line)
        return self._last

    def _exchange(self, line: bytes) -> None:
        for _ in range(2 if self._socket else 1):  # the node may have restarted since the last stamp
            with contextlib.suppress(OSError):
                self._socket = self._socket or self._connect()
                self._socket.sendall(line)
                if self._socket.recv(1) == b"\n":
                    self.is_prompt = True
                    return
            if self._socket:
                self._socket.close()
            self._socket = None
        self.is_prompt = False

    @cached_property
    def _trust(self) -> ssl.SSLContext:
        with tempfile.TemporaryDirectory() as folder:
            return credentials.issue(self._config, self._node, Path(folder), "ceph").context(server=False)

    def _connect(self) -> ssl.SSLSocket:
        address = self._node.host, self._node.port + ports.STORE_REPORT
        with socket.create_connection(address, 3 * PATIENCE_S) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link = self._trust.wrap_socket(plain, server_hostname=self._node.host)
        link.sendall(GREETING)
        return link
