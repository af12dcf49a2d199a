"""What is known of the workers when a job is planned or placed."""

import math

import msgspec

VNNI = "avx512vnni"
ALIKE = 1.5  # rates that differ by less than this factor may be the noise of their measurement


class WorkerView(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    machine: str
    rack: str = ""  # see `topology`
    rate: float  # byte multiply-adds a second, over all its cores
    memory_bytes: int
    cores: float = 1  # a fraction if it shares one
    kernel: str = VNNI
    link_bytes_s: float = 500e6
    live: bool = True  # it answers, and is neither quarantined nor draining
    slow: bool = False
    side: str = ""  # of a network partition, if it seems cut off from the largest part of the pool
    backlog_s: float = 0  # work that it has queued; a job sees only that of more urgent jobs
    idle: bool = True  # it has no task of any job

    @property
    def threads(self) -> int:
        """Products that it runs at once."""
        return threads_for(self.cores)


def threads_for(cores: float) -> int:
    return max(1, math.ceil(cores - 0.01))
