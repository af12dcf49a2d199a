"""Requests to workers, from each other and from coordinators, and their answers, over TCP.

A lane needs nothing of Ray's head, and a message costs a tenth of an actor call (journal/lanes.md). Whoever
connects must first answer a challenge with the cluster's key.
"""

import asyncio
import hmac
import itertools
import secrets
import ssl
import struct
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import cast

from kinmul.scheduling.patience import Patience

Bytes = bytes | bytearray | memoryview
Endpoint = tuple[str, int]
Handler = Callable[[bytearray], Bytes | Awaitable[Bytes]]

_HEADER = struct.Struct("<QI")  # the request's number, and the length of what follows
MOST_LANES = 2048
MOST_UNANSWERED = 256  # on one lane
SHORT = 1 << 16  # and all that a stranger may send
LONGEST_REQUEST = 1 << 26
LONGEST_ANSWER = 1 << 30
PROOF_S = 30.0
IDLE_S = 300.0
QUIET_S = 5.0


class Silent(Exception):
    """The peer cannot be reached, or has sent nothing for too long."""


class _Framed(asyncio.BufferedProtocol):
    """Numbered frames, each read straight into a buffer of its own."""

    def __init__(self, longest: int) -> None:
        self.transport: asyncio.Transport | None = None
        self.heard_at = time.monotonic()
        self._longest = longest
        self._number: int | None = None  # None while a header is being read
        self._buffer = bytearray(_HEADER.size)
        self._filled = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        return memoryview(self._buffer)[self._filled :]

    def buffer_updated(self, nbytes: int) -> None:
        self.heard_at = time.monotonic()
        self._filled += nbytes
        while self._filled == len(self._buffer):
            full, number, self._filled = self._buffer, self._number, 0
            if number is None:
                self._number, length = _HEADER.unpack(full)
                if length > self._longest:
                    return self.close()
                self._buffer = bytearray(length)
            else:
                self._number, self._buffer = None, bytearray(_HEADER.size)
                self.received(number, full)
        return None

    def received(self, number: int, frame: bytearray) -> None:
        raise NotImplementedError

    def send(self, number: int, frame: Bytes) -> None:
        if self.transport and not self.transport.is_closing():
            if len(frame) <= SHORT:
                self.transport.writelines([_HEADER.pack(number, len(frame)), frame])
            else:  # joining it to its header would copy it, and so would cutting off what the socket took
                self.transport.write(_HEADER.pack(number, len(frame)))
                self.transport.write(memoryview(frame))

    def close(self) -> None:
        if self.transport:
            self.transport.abort()


def _proof(key: bytes, challenge: Bytes) -> bytes:
    return hmac.digest(key, challenge, "sha256")


class _Answering(_Framed):
    def __init__(self, key: bytes, handler: Handler) -> None:
        super().__init__(SHORT)
        self._challenge = secrets.token_bytes(32)
        self._awaited: bytes | None = _proof(key, self._challenge)
        self._handler = handler
        self._tasks: set[asyncio.Future[Bytes]] = set()
        self._timer = asyncio.get_running_loop().call_later(PROOF_S, self._expire)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.send(0, self._challenge)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()

    def received(self, number: int, frame: bytearray) -> None:
        if self._awaited is not None:
            if hmac.compare_digest(frame, self._awaited):
                self._awaited, self._longest = None, LONGEST_REQUEST
            else:
                self.close()
        elif len(self._tasks) >= MOST_UNANSWERED:
            self.close()
        elif isinstance(answer := self._handler(frame), Bytes):
            self.send(number, answer)
        else:
            task = asyncio.ensure_future(answer)
            self._tasks.add(task)
            task.add_done_callback(lambda done: self._answer(number, done))

    def _answer(self, number: int, done: asyncio.Future[Bytes]) -> None:
        self._tasks.discard(done)
        if done.cancelled() or done.exception():
            self.close()
        else:
            self.send(number, done.result())

    def _expire(self) -> None:
        if self._awaited is not None or time.monotonic() - self.heard_at > IDLE_S:
            self.close()
        else:
            self._timer = asyncio.get_running_loop().call_later(IDLE_S, self._expire)


async def serve(
    endpoint: Endpoint, key: bytes, tls: ssl.SSLContext | None, handler: Handler
) -> asyncio.Server:
    loop = asyncio.get_running_loop()
    return await loop.create_server(lambda: _Answering(key, handler), *endpoint, ssl=tls, backlog=2048)


class _Asking(_Framed):
    def __init__(self, endpoint: Endpoint, key: bytes, tls: ssl.SSLContext | None) -> None:
        super().__init__(LONGEST_ANSWER)
        self.closed = False
        self.asked_at = 0.0  # when the first request since we last heard anything was made
        self.waiting: dict[int, asyncio.Future[bytearray]] = {}
        self._key = key
        self._unsent: list[tuple[int, Bytes]] | None = []  # until the challenge is answered
        self._numbers = itertools.count(1)
        self._opening = asyncio.ensure_future(self._open(endpoint, tls))

    async def _open(self, endpoint: Endpoint, tls: ssl.SSLContext | None) -> None:
        try:
            await asyncio.get_running_loop().create_connection(lambda: self, *endpoint, ssl=tls)
        except OSError as error:
            self.connection_lost(error)

    def ask(self, request: Bytes) -> tuple[int, asyncio.Future[bytearray]]:
        if self.asked_at < self.heard_at:
            self.asked_at = time.monotonic()
        number = next(self._numbers)
        self.waiting[number] = asyncio.get_running_loop().create_future()
        if self._unsent is None:
            self.send(number, request)
        else:
            self._unsent.append((number, request))
        return number, self.waiting[number]

    def received(self, number: int, frame: bytearray) -> None:
        if self._unsent is not None:
            for each in [(0, _proof(self._key, frame)), *self._unsent]:
                self.send(*each)
            self._unsent = None
        elif (future := self.waiting.get(number)) and not future.done():
            future.set_result(frame)

    def close(self) -> None:
        self._opening.cancel()
        super().close()
        self.connection_lost(None)

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed = True
        for future in self.waiting.values():
            if not future.done():
                future.set_exception(Silent(str(exc or "no answer")))


class Lanes:
    """Connections to workers, opened when first needed."""

    def __init__(self, key: bytes, tls: ssl.SSLContext | None) -> None:
        self._key = key
        self._tls = tls
        self._lanes: OrderedDict[Endpoint, _Asking] = OrderedDict()
        self._quiet_until: dict[Endpoint, float] = {}
        self._patience = Patience()

    def is_quiet(self, endpoint: Endpoint) -> bool:
        """Whether this peer was silent a moment ago, so that others are better asked first."""
        return self._quiet_until.get(endpoint, 0) > time.monotonic()

    def shun(self, endpoint: Endpoint) -> None:
        """This peer is slow or worse. If it is frozen, our requests should not await its thawing."""
        now = time.monotonic()
        self._quiet_until[endpoint] = now + QUIET_S
        lane = self._lanes.get(endpoint)
        if lane and lane.heard_at < lane.asked_at < now - QUIET_S / 5 - self._patience.extra_s:
            lane.close()

    async def ask(
        self, endpoint: Endpoint, request: Bytes, patience_s: float, *, timed: bool = True
    ) -> bytearray:
        """The answer, or `Silent` once the peer has sent nothing for `patience_s` (more if all are slow).

        `timed` says that a healthy peer answers this at once, so that its delay tells of the pool's load.
        """
        lane = self._lane(endpoint)
        loop = asyncio.get_running_loop()
        number, answer = lane.ask(request)
        asked_at = time.monotonic()

        timer: asyncio.TimerHandle

        def look(due: float) -> None:
            nonlocal timer
            now = time.monotonic()
            # If this call is itself late, the one that stalled may be us, with the answer lying unread.
            wait_s = max(
                lane.heard_at + patience_s + self._patience.extra_s - now, min(now - due - 0.05, patience_s)
            )
            if wait_s > 0:
                timer = loop.call_later(wait_s, look, now + wait_s)
            else:
                lane.close()  # so that nothing piles up for a frozen peer

        timer = loop.call_later(patience_s, look, time.monotonic() + patience_s)
        try:
            frame = await answer
            if timed:
                self._patience.observe(time.monotonic() - asked_at)
            return frame
        except Silent:
            self._quiet_until[endpoint] = time.monotonic() + QUIET_S
            raise
        finally:
            timer.cancel()
            del lane.waiting[number]

    def close(self) -> None:
        for lane in self._lanes.values():
            lane.close()

    def _lane(self, endpoint: Endpoint) -> _Asking:
        lane = self._lanes.get(endpoint)
        if lane is None or lane.closed:
            lane = self._lanes[endpoint] = _Asking(endpoint, self._key, self._tls)
        self._lanes.move_to_end(endpoint)
        if len(self._lanes) > MOST_LANES:
            self._lanes.popitem(last=False)[1].close()
        return lane
