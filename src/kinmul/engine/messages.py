"""What the driver exchanges with coordinators, workers and their nodes."""

import zlib

import msgspec

from kinmul.config import Config, Node
from kinmul.errors import Corrupt, KinmulError, Reason, Refused, Unavailable
from kinmul.protocol.members import Member

LARGEST_MESSAGE = 64 << 20
LEAVE_S = 50  # the most that a worker takes to archive its tiles and leave; systemd and Slurm allow it 60
HEARTBEAT_S = 10  # either end closes a WebSocket whose ping goes unanswered for half as long


class Call(msgspec.Struct, frozen=True, omit_defaults=True):
    number: int
    actor: str
    method: str
    payload: bytes


class Answer(msgspec.Struct, frozen=True, omit_defaults=True, tag=True):
    number: int
    payload: bytes = b""
    error: str | None = None
    refusal: Reason | None = None
    corrupt: bool = False

    @classmethod
    def failed(cls, number: int, error: KinmulError) -> "Answer":
        refusal = error.reason if isinstance(error, Refused) else None
        return cls(number, error=str(error), refusal=refusal, corrupt=isinstance(error, Corrupt))

    def result(self) -> bytes:
        if self.error is None:
            return self.payload
        if self.refusal:
            raise Refused(self.refusal, self.error)
        raise (Corrupt if self.corrupt else Unavailable)(self.error)


class Roster(msgspec.Struct, frozen=True, omit_defaults=True, tag=True):
    """One driver's workers. It is sent whole at every change, so a coordinator cannot miss one."""

    running: list[Member]
    departed: list[str]  # the `actor` or `node_start` of the latest workers that left on purpose
    ages_s: dict[str, float] = {}  # for how long each `actor` has run; the heads' clocks need not agree


class Status(msgspec.Struct, frozen=True):
    """What the driver answers when a node's supervisor asks about that node."""

    incarnation: str  # new whenever the head starts
    coordinators: int  # that are connected
    nodes: int
    has_node: bool  # whether Ray counts the asking node as alive
    failure: str | None  # why one of that node's workers cannot start
    leaving: bool = False  # the driver has been told to stop


def driver_nodes(config: Config) -> tuple[Node, ...]:
    return config.nodes_of("head") or config.nodes_of("coordinator")


def driver_urls(node: Node) -> list[str]:
    """Of the drivers that a head runs, or a coordinator in a cluster that has no head of its own."""
    return [f"https://{node.host}:{port}" for port in node.driver_ports]


def driver_for(start: str, drivers: int) -> int:
    """Which of a head's drivers keeps the workers of the Ray node that `start` names."""
    return zlib.crc32(start.encode()) % drivers


def authorization(config: Config) -> dict[str, str]:
    return {"Authorization": f"Bearer {config.secrets.pool_key}"}


def require_small(message: bytes, what: str) -> bytes:
    """The other end would close the connection, which all calls to all workers share."""
    if len(message) >= LARGEST_MESSAGE:
        raise Unavailable(f"{what} has {len(message):,} bytes, and must have under {LARGEST_MESSAGE:,}")
    return message


encode = msgspec.msgpack.Encoder().encode
