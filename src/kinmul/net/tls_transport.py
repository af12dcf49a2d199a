"""A server's end of a TLS connection, whose large bodies a thread encrypts and sends.

The event loop's own TLS encrypts into buffers on the loop, and copies each byte three times. Here OpenSSL has
the socket itself, so one call sends a whole body from where it lies, without the interpreter's lock.
See journal/chunks-off-the-event-loop.md.
"""

import asyncio
import contextlib
import select
import socket
import ssl
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

from kinmul.net import movers

HANDSHAKE_S, CLOSING_S = 60.0, 30.0
PATIENCE_MS = 10  # for which a mover waits for its reader. Then the event loop waits in its place
_RECORD = 1 << 14  # the most that one read returns
_RECORDS_AT_ONCE = 16
_BLOCKED = ssl.SSLWantReadError, ssl.SSLWantWriteError
_SCRATCH = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


def _forget_errors() -> None:
    """Empties this thread's queue of OpenSSL's errors, as `ssl` does when it refuses a list of ciphers.

    With a new OpenSSL, a failed write leaves its error there. Each connection of this thread that merely has
    to wait would then fail with it. See https://github.com/python/cpython/issues/148594.
    """
    with contextlib.suppress(ssl.SSLError):
        _SCRATCH.set_ciphers("none")


async def ready(connection: socket.socket, *, to_write: bool = False) -> None:
    """Waits until the socket can be read, or written."""
    loop, is_ready, descriptor = asyncio.get_running_loop(), asyncio.Event(), connection.fileno()
    (loop.add_writer if to_write else loop.add_reader)(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_writer if to_write else loop.remove_reader)(descriptor)


def hang_up(connection: socket.socket) -> None:
    """Ends a connection, which its transport then closes."""
    with contextlib.suppress(OSError):
        if isinstance(connection, ssl.SSLSocket):  # whose own `shutdown` would turn TLS off
            socket.socket.shutdown(connection, socket.SHUT_RDWR)
        else:
            connection.shutdown(socket.SHUT_RDWR)


async def shake_hands(connection: ssl.SSLSocket) -> None:
    async with asyncio.timeout(HANDSHAKE_S):
        while True:
            try:
                return connection.do_handshake()
            except _BLOCKED as lack:
                to_write = isinstance(lack, ssl.SSLWantWriteError)
            finally:
                _forget_errors()  # it succeeds even if its last write fails
            await ready(connection, to_write=to_write)


class TlsTransport(asyncio.Transport):
    """OpenSSL allows one thread at a time on a connection, so the loop leaves it to a mover that has it."""

    def __init__(self, connection: ssl.SSLSocket, protocol: asyncio.Protocol) -> None:
        """The socket has shaken hands, and does not block."""
        ends = {"peername": connection.getpeername(), "sockname": connection.getsockname()}
        super().__init__({"socket": connection, "sslcontext": connection.context, **ends})
        self._connection, self._descriptor, self._protocol = connection, connection.fileno(), protocol
        self._loop = asyncio.get_running_loop()
        self._unsent: deque[memoryview] = deque()
        self._moved: Callable[[], object] | None = None  # while those end with the body of a `send`
        self._flushed = asyncio.Event()  # set while nothing is unsent
        self._flushed.set()
        self._is_closing = self._has_ended = self._is_with_mover = False
        self._is_held = False  # whether the protocol has been told to write no more
        self.resume_reading()
        protocol.connection_made(self)

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        self._is_reading = False

    def resume_reading(self) -> None:
        self._is_reading = True
        if not self._is_closing:
            self._loop.add_reader(self._descriptor, self._read)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if data and not self._is_closing:
            self._unsent.append(memoryview(bytes(data)))
            if self._flushed.is_set():
                self._flush()

    async def send(self, body: Sequence[memoryview], moved: Callable[[], object]) -> None:
        """Returns when the system has taken all of `body`, and calls `moved` whenever it has taken some."""
        if not self._is_closing:
            self._unsent.extend(body)
            self._moved = moved
            if self._flushed.is_set():
                self._flush()
            await self._flushed.wait()
        if self._has_ended:
            raise ConnectionResetError("the reader has gone")

    def close(self) -> None:
        self._is_closing = True
        if self._flushed.is_set():
            self.abort()
        else:
            self._loop.call_later(CLOSING_S, self.abort)

    def abort(self, error: Exception | None = None) -> None:
        if self._has_ended:
            return
        self._is_closing = self._has_ended = True
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        if self._is_with_mover:  # the descriptor must not be used anew before that one has let go
            hang_up(self._connection)
        else:
            self._release()
        self._flushed.set()
        self._loop.call_soon(self._protocol.connection_lost, error)

    def _release(self) -> None:
        self._connection.close()
        self._unsent.clear()

    def _read(self) -> None:
        if self._is_with_mover or self._is_closing or not self._is_reading:
            self._loop.remove_reader(self._descriptor)
            return
        records: list[bytes] = []
        try:
            records.append(self._connection.recv(_RECORD))
            while len(records[-1]) == _RECORD and len(records) < _RECORDS_AT_ONCE:
                records.append(self._connection.recv(_RECORD))
        except _BLOCKED:
            pass
        except OSError as error:
            _forget_errors()
            self.abort(error)
            return
        if data := b"".join(records):
            self._protocol.data_received(data)
        if records and not records[-1]:
            self.abort()

    def _flush(self) -> None:
        """Writes what is unsent, or has a mover do that."""
        if not self._flushed.is_set():
            self._loop.remove_writer(self._descriptor)
        if self._moved:
            self._flushed.clear()
            movers.run(partial(self._write_patiently, self._moved)).add_done_callback(self._sent)
            self._is_with_mover = True
            return
        try:
            self._write_unsent()
        except OSError as error:
            self.abort(error)
            return
        self._go_on()

    def _sent(self, sending: asyncio.Future[None]) -> None:
        self._is_with_mover = False
        if sending.exception() or self._has_ended:
            self.abort(ConnectionResetError("the reader has gone"))
            self._release()
            return
        if self._is_reading:
            self.resume_reading()
        self._go_on()

    def _go_on(self) -> None:
        if self._unsent:
            self._flushed.clear()
            self._loop.add_writer(self._descriptor, self._flush)
        else:
            self._moved = None
            self._flushed.set()
        if self._is_held != bool(self._unsent):
            self._is_held = not self._is_held
            (self._protocol.pause_writing if self._is_held else self._protocol.resume_writing)()
        if self._is_closing and not self._unsent:
            self.abort()

    def _write_patiently(self, moved: Callable[[], object]) -> None:
        """In a mover. It keeps to this reader for as long as that takes bytes and another mover is free."""
        (room := select.poll()).register(self._descriptor, select.POLLOUT)
        while True:
            self._write_unsent()
            moved()
            if not self._unsent or movers.are_all_busy() or not room.poll(PATIENCE_MS):
                return

    def _write_unsent(self) -> None:
        """Writes what the system takes. OpenSSL remembers how far it came in an unfinished part."""
        # OpenSSL writes each record by itself, and each would leave in a packet of its own.
        if is_corked := sum(map(len, self._unsent)) > _RECORD:
            self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        try:
            while self._unsent:
                if rest := self._unsent[0][self._connection.send(self._unsent[0]) :]:
                    self._unsent[0] = rest
                else:
                    self._unsent.popleft()
        except _BLOCKED:
            pass
        except OSError:
            _forget_errors()
            raise
        if is_corked:
            self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
