"""The calls between the workers of a job of several steps, from both sides.

A step has dozens, so they go over WebSockets that stay open. A call is its message's signature with the
pool's key, and then the message. An answer repeats that signature, and has the checksum of its body.
"""

import asyncio
import hmac
import ssl
import struct
from collections.abc import Awaitable, Callable
from functools import cached_property
from http import HTTPStatus
from typing import NamedTuple

import aiohttp
import msgspec
from aiohttp import web
from xxhash import xxh3_128_digest

from kinmul.errors import KinmulError, Refused, Unavailable
from kinmul.net import calls, http
from kinmul.protocol.steps import Wish
from kinmul.protocol.tasks import Address
from kinmul.worker.inputs.paged import NoRoom
from kinmul.worker.peers import endpoint

ROUTE = "/steps/{actor}"
LONGEST_S = 86_400.0  # a share may take minutes to make, and the socket's pings find a broken link
UNANSWERED = 4096  # calls at a worker. Most are for pieces of thin matrices, which cost it nothing

checksum = xxh3_128_digest
_SIGNATURE_BYTES = 32
_HEAD = struct.Struct(f"<{_SIGNATURE_BYTES}s16sd")  # of an answer: the signature, the checksum, the CPU time
_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(Wish).decode


def checksum_of(message: object) -> bytes:
    return checksum(_encode(message))


class Reply(NamedTuple):
    body: bytes | memoryview
    checksum: bytes
    cpu_s: float = 0

    @classmethod
    def of(cls, body: bytes | memoryview, cpu_s: float = 0) -> "Reply":
        return cls(body, checksum(body), cpu_s)


class Links:
    """`grant` answers the calls to this worker, which has this name."""

    def __init__(
        self, name: str, key: str, tls: ssl.SSLContext, grant: Callable[[Wish], Awaitable[Reply]]
    ) -> None:
        self._name, self._key, self._tls, self._grant = name, key, tls, grant
        self._lines: dict[Address, calls.Line] = {}
        self._dialling = asyncio.Lock()

    def routes(self) -> dict[tuple[str, str], http.Handler]:
        answerer = calls.Answerer(self._name, self._answer, UNANSWERED)

        async def serve(request: web.Request) -> http.Reply:
            await answerer.serve(request)
            return http.Reply(HTTPStatus.OK)  # to nobody, since the socket has closed

        return {("GET", ROUTE): serve}

    async def call(self, peer: Address, wish: Wish) -> Reply:
        """Raises the peer's `NoRoom`, or else `Unavailable` unless the answer is whole and for this wish."""
        if peer.name == self._name:
            return await self._grant(wish)
        signature = self._signature(message := _encode(wish))
        try:
            answer = await self._line(peer).call("", signature + message, LONGEST_S)
        except KinmulError as error:
            if isinstance(error, Refused) and error.reason == "no-room":
                raise NoRoom(error.message) from None
            raise Unavailable(f"{peer.name}: {error}") from None
        found = checksum(body := memoryview(answer)[_HEAD.size :])
        if len(answer) < _HEAD.size or not answer.startswith(signature + found):
            raise Unavailable(f"the reply of {peer.name} was damaged on its way")
        return Reply(body, found, _HEAD.unpack_from(answer)[2])

    def hang_up(self) -> None:
        while self._lines:
            self._lines.popitem()[1].close()

    async def _answer(self, _: str, payload: bytes) -> bytes:
        signature, message = payload[:_SIGNATURE_BYTES], payload[_SIGNATURE_BYTES:]
        if not hmac.compare_digest(signature, self._signature(message)):
            raise Unavailable("a request was damaged on its way")
        reply = await self._grant(_decode(message))
        return _HEAD.pack(signature, reply.checksum, reply.cpu_s) + reply.body

    def _signature(self, message: bytes) -> bytes:
        return hmac.digest(self._key.encode(), ROUTE.encode() + message, "sha256")

    def _line(self, peer: Address) -> calls.Line:
        if peer not in self._lines:
            where = endpoint(peer), peer.name
            self._lines[peer] = calls.Line(
                self._session, self._key, *where, self._dialling, lambda: None, ROUTE
            )
        return self._lines[peer]

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=self._tls))
