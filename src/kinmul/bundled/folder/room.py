"""How much the folder holds, and how much more it may take."""

import contextlib
import errno
import fcntl
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from kinmul import disks
from kinmul.config import GIB, MIB

MARGIN = 0.02  # of the store, for what is written between two measurements


class Tally:
    """The bytes in the objects' files, and the lock under which names change. Both live in shared memory."""

    def __init__(self, descriptor: int | None = None) -> None:
        self.descriptor = disks.memory_file() if descriptor is None else descriptor

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        """Keeps out other threads and processes. A holder that is killed lets go."""
        own = os.open(f"/proc/self/fd/{self.descriptor}", os.O_RDONLY)
        try:
            fcntl.flock(own, fcntl.LOCK_EX)
            yield
        finally:
            os.close(own)

    @property
    def held(self) -> int:
        return int.from_bytes(os.pread(self.descriptor, 8, 0), signed=True)

    def add(self, size: int) -> None:
        """Call it under the lock."""
        os.pwrite(self.descriptor, (self.held + size).to_bytes(8, signed=True), 0)


class Room:
    """The store is full at its capacity, if it has one, or when its disk has only a reserve left.

    The writes under way may use half of the reserve. The rest is for logs, and a ledger on the same disk.
    """

    def __init__(self, folder: Path, capacity: int, tally: Tally) -> None:
        self._folder, self._capacity, self._tally = folder, capacity, tally
        total = shutil.disk_usage(folder).total
        self._reserve = 128 * MIB + min(8 * GIB, max(16 * MIB, min(total, capacity or total) // 64))

    def left(self) -> int:
        on_disk = shutil.disk_usage(self._folder).free - self._reserve
        return min(on_disk, self._capacity - self._tally.held) if self._capacity else on_disk

    def admit(self) -> None:
        """Raises ENOSPC unless a new write may begin."""
        if self.left() <= 0:
            raise OSError(errno.ENOSPC, "the store is full")

    def admit_more(self) -> None:
        """Raises ENOSPC unless a write that is under way may go on."""
        if shutil.disk_usage(self._folder).free < self._reserve // 2:
            raise OSError(errno.ENOSPC, "the store is full")

    def measure(self) -> tuple[int, int, int] | None:
        """The bytes of objects that its disk could hold, that the store could, and that it can take now."""
        if (disk := shutil.disk_usage(self._folder).total - self._reserve) <= 0:
            return None
        capacity = max(0, (left := self.left()) + self._tally.held)
        margin = int(capacity * MARGIN)
        return disk, capacity - margin, max(0, left - margin)
