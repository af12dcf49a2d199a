"""The arrays that running jobs keep. Each is charged to a share of the memory, or else to the disk cache."""

import errno
import mmap
import os
import tempfile
import threading
import weakref
from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.errors import Refused
from kinmul.worker.inputs.cache import DiskCache

T = TypeVar("T")

LINE = 64  # of the processor's cache. The kernel is slower on an array that does not begin at one


class NoRoom(Refused):
    """A worker's disk does not take an array, although the cache has made way."""

    def __init__(self, message: str) -> None:
        super().__init__("no-room", message)


class PagedMemory:
    """Arrays lie in memory up to a limit, and beyond it in files without a name, which the system pages.

    The cache lends the room for those files, until nothing refers to their arrays any more. They may take
    more than all of it, since a job cannot do without them: only the disk itself refuses one.
    Evicting can take long, so call this from another thread than the event loop's.
    """

    def __init__(self, limit: int, cache: DiskCache) -> None:
        self._left, self._cache, self._lock = limit, cache, threading.RLock()

    def allocate(self, size: int) -> NDArray[np.uint8]:
        """Returns so many bytes of zeros."""
        if self._take(size):
            weakref.finalize(array := np.zeros(size + LINE, np.uint8), self._take, -size)
            return array[-array.ctypes.data % LINE :][:size]
        self._cache.lend(size)
        try:
            weakref.finalize(mapping := self._map(size), self._cache.lend, -size)
        except OSError as error:
            self._cache.lend(-size)
            raise NoRoom(
                f"its disk has no room for {size:,} more bytes of this job ({error.strerror}); give the "
                "workers more disk or memory, add workers, or prune the markers"
            ) from None
        return np.frombuffer(mapping, np.uint8)

    def keep(self, array: NDArray[Any]) -> NDArray[Any]:
        """Returns a copy that is counted, or the array itself if there is no room even on the disk.

        It never waits or fails, since two jobs could each hold on one worker what the other needs on another.
        """
        try:
            copy = self.allocate(array.nbytes).view(array.dtype).reshape(array.shape)
        except NoRoom:
            return array
        copy[...] = array
        return copy

    def keep_bytes(self, data: bytes) -> bytes:
        """As `keep`. The result is a view, which can be sliced and read like bytes."""
        return cast(bytes, self.keep(np.frombuffer(data, np.uint8)).data.toreadonly())

    def keep_arrays_of(self, owner: T) -> T:
        """Replaces each attribute that is an array by what `keep` returns for it."""
        arrays = {name: value for name, value in vars(owner).items() if isinstance(value, np.ndarray)}
        vars(owner).update({name: self.keep(array) for name, array in arrays.items()})
        return owner

    def _map(self, size: int) -> mmap.mmap:
        while True:
            try:
                with tempfile.TemporaryFile(dir=self._cache.directory) as file:
                    os.posix_fallocate(file.fileno(), 0, size)  # or a full disk would kill the process later
                    return mmap.mmap(file.fileno(), size)
            except OSError as error:
                if not (error.errno in (errno.ENOSPC, errno.EDQUOT) and self._cache.shrink(size)):
                    raise

    def _take(self, size: int) -> bool:
        with self._lock:
            if fits := size <= self._left:
                self._left -= size
            return fits
