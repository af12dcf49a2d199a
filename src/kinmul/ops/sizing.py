"""How many workers a machine runs, and how they divide its cores, memory and disk.

journal/one-worker-fills-a-machine.md has the measurements behind these choices.
"""

import math
import os
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import psutil
from msgspec.structs import replace

from kinmul.config import GIB, MIB, WorkerSettings

CORES_PER_WORKER = 8  # at most. A worker has one Python interpreter, through which every tile passes
BYTES_PER_CORE = 2 * GIB  # at most. With less, tiles are smaller and rows are read from the disk again
FEWEST_WORKERS = 4  # of a whole cluster, so that a job can lose two of them
GROUP_SIZE = 6  # of the default code. Workers beyond the last whole group would be idle in a job
CGROUPS, OWN_CGROUPS = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")
_IDLE_WORKER_BYTES = 120 * MIB
_RAY_NODE_BYTES = 280 * MIB
_OTHER_NODES_BYTES = 3 * GIB
_LEAST_BYTES = 128 * MIB


@dataclass(frozen=True)
class Machine:
    cores: float
    memory_bytes: int
    free_disk_bytes: int

    @classmethod
    def here(cls, directory: Path) -> Self:
        """Returns what this process may use, within its cgroups' limits, and the room for `directory`."""
        cores, memory_bytes = float(len(os.sched_getaffinity(0))), psutil.virtual_memory().total
        for group in _cgroups():
            # A version 2 file comes first, and then those of version 1.
            if cpu := _limit(group, "cpu.max") or _limit(group, "cpu.cfs_quota_us", "cpu.cfs_period_us"):
                cores = min(cores, cpu[0] / cpu[1])
            if memory := _limit(group, "memory.max") or _limit(group, "memory.limit_in_bytes"):
                memory_bytes = min(memory_bytes, memory[0])
        existing = next(folder for folder in (directory, *directory.absolute().parents) if folder.exists())
        return cls(cores, memory_bytes, shutil.disk_usage(existing).free)


def _cgroups() -> Iterator[Path]:
    """Yields the folders of this process's cgroups and of all above them, since each may have a limit."""
    for line in OWN_CGROUPS.read_text().splitlines() if OWN_CGROUPS.exists() else ():
        _, controllers, path = line.split(":", 2)
        own = Path(path.lstrip("/"))
        for controller in controllers.split(","):  # version 2 names none
            yield from (CGROUPS / controller / each for each in (own, *own.parents))


def _limit(group: Path, *files: str) -> list[int]:
    """Returns the numbers in these files. There are none if a file is absent, or says "max" or -1."""
    try:
        words = [word for name in files for word in (group / name).read_text().split()]
    except OSError:
        return []
    return list(map(int, words)) if all(map(str.isdigit, words)) else []


def workers_of_cluster(machine: Machine, given: WorkerSettings) -> int:
    """Returns how many workers `kinmul up` starts: the fewest, or else whole coding groups."""
    wanted = _workers_for_cores(machine, given)
    fitting = _workers_that_fit(_cluster_bytes(machine, FEWEST_WORKERS))
    groups = min(math.ceil(wanted / GROUP_SIZE), fitting // GROUP_SIZE)
    return groups * GROUP_SIZE if groups and wanted > FEWEST_WORKERS else FEWEST_WORKERS


def workers_of_node(machine: Machine, given: WorkerSettings) -> int:
    """Returns how many workers `kinmul node worker` starts."""
    return max(1, min(_workers_for_cores(machine, given), _workers_that_fit(_node_bytes(machine))))


def share_in_cluster(machine: Machine, workers: int, nodes: int) -> WorkerSettings:
    """Returns the settings of each worker under `kinmul up`, whose other nodes share the machine."""
    cores, disk_bytes = machine.cores / workers, _disk_bytes(machine, workers)
    most_bytes = BYTES_PER_CORE * max(2, cores)
    return WorkerSettings(
        cores=cores,
        memory_bytes=_memory_bytes(_cluster_bytes(machine, nodes), workers, most_bytes),
        cache_bytes=min(disk_bytes, WorkerSettings().cache_bytes),
        tile_bytes=min(max(disk_bytes, MIB), WorkerSettings().tile_bytes),
        share_cache=True,
    )


def share_in_node(machine: Machine, workers: int, given: WorkerSettings) -> WorkerSettings:
    """Returns the settings of each of a node's workers. Those that the operator has `given` stay."""
    cores, usual = given.cores or machine.cores / workers, WorkerSettings()
    memory_bytes = _memory_bytes(_node_bytes(machine), workers, BYTES_PER_CORE * max(1, cores))

    def on_disk(setting: int, default: int) -> int:
        """Returns one worker's share of the disk.

        Where the disk is small, several workers divide the room that one would have had.
        """
        share = max(default // workers, _disk_bytes(machine, workers))
        return min(setting, share) if setting == default else setting

    return replace(
        given,
        cores=cores,
        memory_bytes=given.memory_bytes or memory_bytes,
        cache_bytes=on_disk(given.cache_bytes, usual.cache_bytes),
        tile_bytes=on_disk(given.tile_bytes, usual.tile_bytes),
    )


def _workers_for_cores(machine: Machine, given: WorkerSettings) -> int:
    """An operator who limits a worker may have other uses for the rest of the machine, so it gets no more."""
    return 1 if given.cores or given.memory_bytes else math.ceil(machine.cores / CORES_PER_WORKER)


def _workers_that_fit(total_bytes: float) -> int:
    """A task must fit one worker, so further ones are added only if each keeps the usual memory."""
    return int(total_bytes // (WorkerSettings().working_bytes + _IDLE_WORKER_BYTES))


def _memory_bytes(total_bytes: float, workers: int, most_bytes: float) -> int:
    return int(min(max(total_bytes / workers - _IDLE_WORKER_BYTES, _LEAST_BYTES), most_bytes))


def _cluster_bytes(machine: Machine, nodes: int) -> float:
    """Returns the memory for all the workers of `kinmul up`."""
    return 0.8 * machine.memory_bytes - _OTHER_NODES_BYTES - nodes * _RAY_NODE_BYTES


def _node_bytes(machine: Machine) -> float:
    """Returns the memory for all of a node's workers. A node of the store may share their machine."""
    return 0.6 * machine.memory_bytes - _RAY_NODE_BYTES


def _disk_bytes(machine: Machine, workers: int) -> int:
    """A quarter of the free space is for caches, as much for tiles, and the rest for the store."""
    return machine.free_disk_bytes // (4 * workers)
