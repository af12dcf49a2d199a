"""What travels between `Links`, the relay and a worker."""

import asyncio
import signal
import struct

import msgspec

from kinmul.errors import Corrupt, KinmulError, Refused, Unavailable
from kinmul.mesh.programs import SOCKETS

RELAY_SOCKET = SOCKETS / "relay"
HEAD_REPLACED = signal.SIGUSR1  # from the supervisor to the relay

# A frame between `Links` and the relay: this header, the actor's name (in calls only), then the body.
_HEADER = struct.Struct("<QHI")

MEET, FORGET = b"?", b""  # the bodies of calls

_OK, _REFUSED, _CORRUPT, _UNAVAILABLE = b"+", b"R", b"C", b"U"


class Card(msgspec.Struct, frozen=True, array_like=True):
    """An actor's answer to whoever would call it."""

    host: str
    port: int
    run: str  # a restarted worker has the same port, but holds nothing of what this one was told


class Call(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """From a coordinator, on a lane. It is answered with a `success` or a `failure`."""

    run: str
    method: str
    payload: bytes


def frame(number: int, actor: str, body: bytes) -> bytes:
    name = actor.encode()
    return b"".join((_HEADER.pack(number, len(name), len(body)), name, body))


async def read_frame(reader: asyncio.StreamReader) -> tuple[int, str, bytes]:
    number, name_size, body_size = _HEADER.unpack(await reader.readexactly(_HEADER.size))
    return number, (await reader.readexactly(name_size)).decode(), await reader.readexactly(body_size)


def success(payload: bytes) -> bytes:
    return _OK + payload


def failure(error: KinmulError) -> bytes:
    if isinstance(error, Refused):
        return _REFUSED + msgspec.msgpack.encode([error.reason, error.message])
    return (_CORRUPT if isinstance(error, Corrupt) else _UNAVAILABLE) + str(error).encode()


def open_answer(body: bytes) -> bytes:
    """The payload of a success. A failure is raised."""
    kind, rest = body[:1], body[1:]
    if kind == _OK:
        return rest
    if kind == _REFUSED:
        raise Refused(*msgspec.msgpack.decode(rest))
    raise (Corrupt if kind == _CORRUPT else Unavailable)(rest.decode())
