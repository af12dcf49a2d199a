"""Notices that an input file changes while it is read, so that no cohort is a mixture of two versions."""

import os
import signal
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from kinmul import disks
from kinmul.data.panel import bad_file
from kinmul.data.threads import in_order, reserve, threads_for

_READ_BYTES, _THREADS = 1 << 20, 12
_CHANGED = "changed while it was being read; try again once nothing writes to it"


class Versions:
    """Remembers the identity, size and time of some files. Comparing those is quick enough for every read."""

    def __init__(self, paths: Iterable[Path]) -> None:
        self._seen = {path.absolute(): _version(path) for path in paths}

    def refuse_change(self) -> None:
        for path, version in self._seen.items():
            if _version(path) != version:
                raise bad_file(path, _CHANGED)


class Contents(Versions):
    """Also notices writes through a memory map, such as `np.memmap`. Compare once, after the last read.

    Such a write changes a file's time only if its page was clean. So a file on a disk is synced first, which
    cleans its pages. A file in memory has no clean pages, and is hashed before and after.
    journal/a-file-that-changes-through-a-map.md has the costs.
    """

    def __init__(self, paths: Iterable[Path]) -> None:
        super().__init__(paths)
        self._hashes: dict[Path, list[str]] = {}
        is_in_memory: dict[int, bool] = {}  # by device
        for path in filter(os.path.isfile, self._seen):
            device = path.stat().st_dev
            if device not in is_in_memory:
                is_in_memory[device] = disks.is_in_memory(path)
            with suppress(OSError):  # the file's reader reports what cannot be read
                if is_in_memory[device]:
                    self._hashes[path] = _hashes(path)
                elif _may_have_writers(path):
                    disks.sync(path)

    def refuse_change(self) -> None:
        super().refuse_change()
        for path, hashes in self._hashes.items():
            if _hashes(path) != hashes:
                raise bad_file(path, _CHANGED)


def _version(path: Path) -> tuple[int, int, int] | None:
    try:
        status = path.stat()
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns


def _hashes(path: Path) -> list[str]:
    """Each thread hashes one long part through one buffer, since fresh memory costs as much as hashing."""

    def hash_part(start: int) -> str:
        hasher, buffer = blake3(), reserve(_READ_BYTES).data
        with path.open("rb", buffering=0) as file:
            file.seek(start)
            while count := file.readinto(buffer[: start + starts.step - file.tell()]):
                hasher.update(buffer[:count])
        return hasher.hexdigest()

    size, threads = path.stat().st_size, min(_THREADS, threads_for(_READ_BYTES))
    starts = range(0, size, max(_READ_BYTES, -(-size // threads)))
    return list(in_order(hash_part, starts, threads))


def _may_have_writers(path: Path) -> bool:
    """Returns False if no program has the file open for writing, which Linux shows by granting a lease.

    That spares a file that plink2 has just written the wait for its disk. The lease ends with the descriptor.
    """
    if sys.platform != "linux":
        return True
    with suppress(ImportError, OSError), path.open("rb", buffering=0) as file:
        import fcntl

        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # or a writer that comes now would end this process
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        return False
    return True
