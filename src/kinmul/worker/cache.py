"""Chunks kept under their digests, in memory and on disk, each within a bound."""

import contextlib
import os
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable
from pathlib import Path
from typing import Generic, TypeVar

from kinmul.genotypes.chunks import digest as digest_of

K = TypeVar("K", bound=Hashable)
V = TypeVar("V")


class Recent(Generic[K, V]):
    """The most recently used values that fit in so many bytes. Safe to share between threads."""

    def __init__(self, limit: int, evicted: Callable[[K], object] = lambda key: None) -> None:
        self._limit = limit
        self._evicted = evicted
        self._entries: OrderedDict[K, tuple[V, int, float]] = OrderedDict()  # with size and last use
        self._size = 0
        self._lock = threading.RLock()

    def get(self, key: K) -> V | None:
        with self._lock:
            if key not in self._entries:
                return None
            value, size, _ = self._entries.pop(key)
            self._entries[key] = value, size, time.time()
            return value

    def put(self, key: K, value: V, size: int, used_at: float | None = None) -> None:
        with self._lock:
            self.discard(key)
            self._entries[key] = value, size, used_at or time.time()
            self._size += size
            while self._size > self._limit:
                self._evict_oldest()

    def expire(self, age_s: float) -> None:
        """Evicts what has not been used for so long."""
        with self._lock:
            while self._entries and next(iter(self._entries.values()))[2] < time.time() - age_s:
                self._evict_oldest()

    def discard(self, key: K) -> None:
        with self._lock:
            if key in self._entries:
                self._size -= self._entries.pop(key)[1]

    def keys(self) -> list[K]:
        with self._lock:
            return list(self._entries)

    def _evict_oldest(self) -> None:
        oldest = next(iter(self._entries))
        self.discard(oldest)
        self._evicted(oldest)


class DiskCache:
    """Nothing here is synced or trusted: a file is hashed whenever it is read, and a bad one is a miss.

    `neighbours` names the other caches of this machine. A file of theirs is taken over as a hard link, so
    each worker keeps its own bound and its own expiry, and the disk and the page cache hold the bytes once.
    """

    def __init__(self, directory: Path, limit: int, neighbours: Callable[[], Iterable[Path]] = tuple) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._find_neighbours = neighbours
        self._neighbours = list(neighbours())
        self._files: Recent[str, bool] = Recent(limit, self._remove)
        for entry in sorted(os.scandir(directory), key=lambda entry: entry.stat().st_mtime):
            self._files.put(entry.name, True, entry.stat().st_size, entry.stat().st_mtime)

    def expire(self, age_s: float) -> None:
        self._files.expire(age_s)
        self._neighbours = list(self._find_neighbours())

    def has(self, digest: str) -> bool:
        return bool(self._files.get(digest)) or any(self._link(each, digest) for each in self._neighbours)

    def read(self, digest: str) -> bytes | None:
        if not self.has(digest):
            return None
        with contextlib.suppress(OSError):
            data = (self._directory / digest).read_bytes()
            if digest_of(data) == digest:
                return data
        self._files.discard(digest)
        self._remove(digest)
        return None

    def write(self, digest: str, data: bytes | bytearray | memoryview) -> None:
        """A full disk only means that the chunk will be fetched again."""
        draft = f"{digest}.{threading.get_ident()}"  # a neighbour must not find half a file
        try:
            (self._directory / draft).write_bytes(data)
            (self._directory / draft).replace(self._directory / digest)
        except OSError:
            self._remove(draft)
        else:
            self._files.put(digest, True, len(data))

    def _link(self, neighbour: Path, digest: str) -> bool:
        try:
            # Most calls miss, and building two Paths would take longer than that.
            os.link(f"{neighbour}/{digest}", f"{self._directory}/{digest}")
            self._files.put(digest, True, (self._directory / digest).stat().st_size)
        except OSError:
            return False
        return True

    def _remove(self, digest: str) -> None:
        with contextlib.suppress(OSError):
            (self._directory / digest).unlink()
