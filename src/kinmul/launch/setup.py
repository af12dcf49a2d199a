"""What a supervisor and its children hand each other through the node's private folder."""

import socket

import msgspec

from kinmul.config import Config, Node
from kinmul.mesh.programs import RUN, SOCKETS, Seat

INCARNATION = RUN / "incarnation"
SUPERVISOR_SOCKET = SOCKETS / "supervisor"

# On that socket an actor sends its facts as one line of JSON. From then on each message is one byte.
CALLED = b"c"  # a coordinator has called again
SILENT = b"s"  # none has for a while, or one says that the head was replaced
DRAIN = b"q"  # from the supervisor; the actor hangs up when it has

_CONFIGURATION = RUN / "configuration.json"
_SEAT = RUN / "seat.json"


def leave_configuration(config: Config, node: Node) -> None:
    _CONFIGURATION.write_bytes(msgspec.json.encode((config, node)))


def configuration() -> tuple[Config, Node]:
    """As it was when the node started, with the command line's settings."""
    return msgspec.json.decode(_CONFIGURATION.read_bytes(), type=tuple[Config, Node])


def leave_seat(seat: Seat) -> None:
    _SEAT.write_bytes(msgspec.json.encode(seat))


def seat() -> Seat:
    return msgspec.json.decode(_SEAT.read_bytes(), type=Seat)


def ip_of(node: Node) -> str:
    return socket.gethostbyname(node.host)
