"""Accepting connections so that callers without a credential can hold only a bounded number of them.

The event loop's own servers accept until the process has no descriptor left, and show a connection to nobody
before its TLS handshake has ended.
"""

import asyncio
import contextlib
import errno
import resource
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any

BACKLOG = 2048
# Connections that have shown no credential yet. Each holds up to 64 kB of headers, and TLS's buffers.
MOST_ANONYMOUS = 2048
ANONYMOUS_SHARE = 4  # they get at most a quarter of the process's descriptors
GRACE_S = 1.0  # for showing a credential, however many others wait


class Listener:
    """When there are too many anonymous connections, the oldest gives way to the newest."""

    def __init__(self) -> None:
        self._anonymous: dict[tuple[Any, ...], tuple[socket.socket, float]] = {}  # by peer, oldest first
        self._tasks: set[asyncio.Task[None]] = set()

    def start(
        self,
        host: str,
        port: int,
        protocol: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext | None,
        *,
        reserved: bool = False,
    ) -> int:
        """Returns the port, which the system chooses if it is given as 0.

        With `reserved`, another process of this account may have bound the port to keep others off it.
        """
        if reserved:  # the system would let two such servers share the port
            with socket.socket() as probe:
                probe.settimeout(1)
                if probe.connect_ex((host, port)) == 0:
                    raise OSError(errno.EADDRINUSE, f"another program listens at {host}:{port}")
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        server = socket.create_server((host, port), family=family, backlog=BACKLOG, reuse_port=reserved)
        server.setblocking(False)
        self._keep(accepting := asyncio.create_task(self._accept(server, protocol, tls)))
        accepting.add_done_callback(lambda _: server.close())
        return int(server.getsockname()[1])

    def vouch_for(self, peer: tuple[Any, ...] | None) -> None:
        """Call it with a connection's remote address once that has shown a credential."""
        self._anonymous.pop(tuple(peer or ())[:2], None)

    async def close(self) -> None:
        """Stops listening. Connections that were handed to their protocols are the server's to close."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _accept(
        self, server: socket.socket, protocol: Callable[[], asyncio.Protocol], tls: ssl.SSLContext | None
    ) -> None:
        loop, pending = asyncio.get_running_loop(), asyncio.Event()
        while True:
            await self._make_room()
            try:
                connection, peer = server.accept()
            except BlockingIOError:
                pending.clear()
                loop.add_reader(server.fileno(), pending.set)
                try:
                    await pending.wait()
                finally:
                    loop.remove_reader(server.fileno())
            except OSError:  # no descriptor or no memory is left, or the caller has gone
                await asyncio.sleep(0.05)
            else:
                self.vouch_for(peer)  # an earlier connection from this address, which has ended
                self._anonymous[peer[:2]] = connection, time.monotonic()
                self._keep(asyncio.create_task(_hand_over(connection, protocol, tls)))

    async def _make_room(self) -> None:
        most = min(MOST_ANONYMOUS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // ANONYMOUS_SHARE)
        while len(self._anonymous) > most:
            peer, (connection, since) = next(iter(self._anonymous.items()))
            if connection.fileno() >= 0 and time.monotonic() < since + GRACE_S:
                await asyncio.sleep(0.02)
                continue
            del self._anonymous[peer]
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)  # its transport then closes it

    def _keep(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


async def _hand_over(
    connection: socket.socket, protocol: Callable[[], asyncio.Protocol], tls: ssl.SSLContext | None
) -> None:
    with contextlib.suppress(OSError):  # the handshake failed, and the transport has closed the connection
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.get_running_loop().connect_accepted_socket(protocol, connection, ssl=tls)
