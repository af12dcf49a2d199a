"""The workers that have registered. Whether one is alive is for each coordinator to find out."""

import msgspec


class Member(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    machine: str
    host: str
    port: int
    actor: str
    version: str
    protocol: int
    cores: float
    rate: float  # byte multiply-adds a second, over all its cores
    memory_bytes: int
    kernel: str
    quarantined: str | None = None  # the reason
    draining: bool = False
