"""Accepting connections so that neither one user nor the callers without a credential can hold all of them.

The event loop's own servers accept until the process has no descriptor left, and show a connection to nobody
before its TLS handshake has ended.
"""

import asyncio
import contextlib
import errno
import resource
import socket
import ssl
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from kinmul.errors import Unavailable
from kinmul.net.tls_transport import TlsTransport, hang_up, ready, shake_hands

BACKLOG = 2048
_TLS_HANDSHAKE = b"\x16"  # its first byte, with which no HTTP request begins
# Connections that have shown no credential yet. Each holds up to 64 kB of headers, and TLS's buffers.
MOST_ANONYMOUS = 2048
MOST_PER_USER = 4096  # twice the requests that a user may have open
SHARE = 4  # the anonymous get at most a quarter of the process's descriptors, and so does each user
FEW = 16  # connections that are left to each user when all users together have two such shares
GRACE_S = 1.0  # for showing a credential, however many others wait
_POLL_S, _LONGEST_TURN_S = (
    0.02,
    0.05,
)  # what a turn of the event loop takes beyond this is not the caller's time


class Listener:
    """When there are too many anonymous connections, the oldest gives way to the newest."""

    def __init__(self, optional_tls: ssl.SSLContext | None = None, *, sends_in_threads: bool = False) -> None:
        """On a port without TLS, `optional_tls` serves the callers that begin with a handshake.

        If it `sends_in_threads`, a connection with TLS gets a `TlsTransport` in place of the event loop's.
        """
        self.optional_tls, self._sends_in_threads = optional_tls, sends_in_threads
        self._anonymous: dict[tuple[Any, ...], tuple[socket.socket, float]] = {}  # by peer, oldest first
        self._idle: defaultdict[str, dict[tuple[Any, ...], socket.socket]] = defaultdict(dict)  # by user too
        self._busy: Counter[str] = Counter()
        self._tasks: set[asyncio.Task[None]] = set()
        self._behind_s = 0.0  # in all, for which this process was too busy to hear those who were to give way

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
        self.accept(server, protocol, tls)
        return int(server.getsockname()[1])

    def accept(
        self, server: socket.socket, protocol: Callable[[], asyncio.Protocol], tls: ssl.SSLContext | None
    ) -> None:
        """Serves the connections of a socket that listens already."""
        server.setblocking(False)
        self._keep(accepting := asyncio.create_task(self._accept(server, protocol, tls)))
        accepting.add_done_callback(lambda _: server.close())

    def vouch_for(self, peer: tuple[Any, ...] | None) -> None:
        """Call it with a connection's remote address once that has shown a credential."""
        self._anonymous.pop(tuple(peer or ())[:2], None)

    @contextlib.contextmanager
    def serving(self, peer: tuple[Any, ...] | None, user: str) -> Iterator[None]:
        """In place of `vouch_for`, around each request. It charges the connection to the user.

        If the user has too many, the one that has been idle for longest is closed, or else this is refused.
        """
        together = 2 * _bound(sys.maxsize)
        most = _bound(MOST_PER_USER if self._busy.total() < together else FEW)
        if self._busy[user] >= most:
            raise Unavailable(f"a user may have {most:,} busy connections to this server; retry shortly")
        connection, idle = self._take(address := tuple(peer or ())[:2]), self._idle[user]
        if len(idle) + self._busy[user] >= most:
            for ended in [each for each, held in idle.items() if held.fileno() < 0]:
                del idle[ended]
        while len(idle) + self._busy[user] >= most:
            hang_up(idle.pop(next(iter(idle))))
        if self._busy.total() + sum(map(len, self._idle.values())) >= together and (
            fullest := max(self._idle.values(), key=len)
        ):
            hang_up(fullest.pop(next(iter(fullest))))
        self._busy[user] += 1
        try:
            yield
        finally:
            self._busy[user] -= 1
            if connection and connection.fileno() >= 0:
                idle[address] = connection

    def _take(self, address: tuple[Any, ...]) -> socket.socket | None:
        """A proxy's connection serves one user after another, and an address can be used again."""
        known = [idle.pop(address) for idle in self._idle.values() if address in idle]
        return self._anonymous.pop(address)[0] if address in self._anonymous else next(iter(known), None)

    async def close(self) -> None:
        """Stops listening. Connections that were handed to their protocols are the server's to close."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _accept(
        self, server: socket.socket, protocol: Callable[[], asyncio.Protocol], tls: ssl.SSLContext | None
    ) -> None:
        while True:
            await self._make_room()
            try:
                connection, peer = server.accept()
            except BlockingIOError:
                await ready(server)
            except OSError:  # no descriptor or no memory is left, or the caller has gone
                await asyncio.sleep(0.05)
            else:
                self.vouch_for(peer)  # an earlier connection from this address, which has ended
                self._anonymous[peer[:2]] = connection, self._now()
                self._keep(asyncio.create_task(self._hand_over(connection, peer[:2], protocol, tls)))

    async def _hand_over(
        self,
        connection: socket.socket,
        peer: tuple[Any, ...],
        protocol: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext | None,
    ) -> None:
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self.optional_tls and not tls:
                await ready(connection)
                first = connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
                tls = self.optional_tls if first == _TLS_HANDSHAKE else None
            if tls and self._sends_in_threads:
                connection.setblocking(False)
                connection = tls.wrap_socket(connection, server_side=True, do_handshake_on_connect=False)
                if peer in self._anonymous:
                    self._anonymous[peer] = connection, self._anonymous[peer][1]
                await shake_hands(connection)
                TlsTransport(connection, protocol())
                return
        except OSError:
            connection.close()
            return
        except asyncio.CancelledError:
            connection.close()
            raise
        with contextlib.suppress(
            OSError
        ):  # the handshake failed, and the transport has closed the connection
            await asyncio.get_running_loop().connect_accepted_socket(protocol, connection, ssl=tls)

    async def _make_room(self) -> None:
        most = _bound(MOST_ANONYMOUS)
        while len(self._anonymous) > most:
            peer, (connection, since) = next(iter(self._anonymous.items()))
            if connection.fileno() >= 0 and (now := self._now()) < since + GRACE_S:
                await asyncio.sleep(_POLL_S)
                self._behind_s += max(0, self._now() - now - _LONGEST_TURN_S)
                continue
            del self._anonymous[peer]
            hang_up(connection)

    def _now(self) -> float:
        """A burst of TLS handshakes can itself take longer than the grace."""
        return time.monotonic() - self._behind_s

    def _keep(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


def _bound(most: int) -> int:
    return min(most, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // SHARE)
