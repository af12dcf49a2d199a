"""A worker as the rest of the cluster knows it."""

import msgspec

from kinmul.planning.topology import rack_of
from kinmul.protocol.tasks import PROTOCOL, Address, Message


class Member(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    machine: str
    host: str
    port: int
    pid: int
    actor: str  # new for every process, since a restarted worker holds nothing of what it was told
    node_start: str  # new whenever its node is started
    version: str
    protocol: int
    cores: float
    rate: float  # byte multiply-adds a second, over all its cores
    memory_bytes: int
    kernel: str
    rack: str = ""  # see `planning.topology`
    # Only the ledger's record counts for these two, never the worker's own.
    quarantined: str | None = None  # the reason
    draining: bool = False

    @property
    def address(self) -> Address:
        return Address(self.name, self.host, self.port, rack_of(self))

    @property
    def compatible(self) -> bool:
        """Whether this process can work with it."""
        return abs(self.protocol - PROTOCOL) <= 1


class PoolChanges(Message, frozen=True):
    """Brings a list of the pool's addresses up to `version`, from `since` or any version in between."""

    since: int  # 0 if this is the whole list
    version: int
    joined: tuple[Address, ...] = ()  # or moved
    left: tuple[str, ...] = ()
