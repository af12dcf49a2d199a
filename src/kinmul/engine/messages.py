"""What the driver exchanges with coordinators, workers and their nodes."""

import zlib

import msgspec

from kinmul.config import Config, Node
from kinmul.protocol.members import Member

LEAVE_S = 50  # the most that a worker takes to archive its tiles and leave; systemd and Slurm allow it 60
DEPARTURES = 2000  # that are remembered: the whole of the largest pool, twice


class RosterChanges(msgspec.Struct, frozen=True, omit_defaults=True):
    """What has changed among one driver's workers. On each connection the first lists them all."""

    running: list[Member] = []
    ages_s: dict[str, float] = {}  # for how long each `actor` has run; the heads' clocks need not agree
    ended: list[str] = []  # actors
    departed: list[str] = []  # the `actor` or `node_start` of workers that left on purpose


class Status(msgspec.Struct, frozen=True):
    """What the driver answers when a node's supervisor asks about that node."""

    incarnation: str  # new whenever the head starts
    coordinators: int  # that are connected
    nodes: int
    has_node: bool  # whether Ray counts the asking node as alive
    failure: str | None  # why one of that node's workers cannot start
    leaving: bool = False  # the driver has been told to stop
    ray: str = ""  # its version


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


encode = msgspec.msgpack.Encoder().encode
