"""Chunks kept under their digests, in memory and on disk, each within a bound."""

import contextlib
import os
import random
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable
from functools import partial
from pathlib import Path
from typing import Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from kinmul import disks
from kinmul.data.chunks import Bytes, expand
from kinmul.data.chunks import digest as digest_of

LISTED_FOR_S = 1.0  # after which a cache looks again who its neighbours are
RECOUNTED_FILES = 1024  # at each expiry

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
            self.resize(self._limit)

    def resize(self, limit: int) -> None:
        with self._lock:
            self._limit = limit
            while self._size > max(0, limit):
                self._evict_oldest()

    def lend(self, size: int) -> None:
        """Lowers the limit by so many bytes, even below nothing. A negative size gives them back."""
        with self._lock:
            self.resize(self._limit - size)

    def expire(self, age_s: float) -> None:
        """Evicts what has not been used for so long."""
        with self._lock:
            before = time.time() - age_s
            for key in [key for key, (_, _, used_at) in self._entries.items() if used_at < before]:
                self._evict(key)

    def shrink(self, size: int) -> bool:
        """Evicts at least so many bytes, or all. False if there was nothing to evict."""
        with self._lock:
            before = self._size
            while self._entries and self._size > before - size:
                self._evict_oldest()
            return self._size < before

    def discard(self, key: K) -> None:
        with self._lock:
            if key in self._entries:
                self._size -= self._entries.pop(key)[1]

    def reweigh(self, key: K, size: Callable[[V], int]) -> None:
        """Changes an entry's size, which does not count as a use."""
        with self._lock:
            if key in self._entries:
                value, before, used_at = self._entries[key]
                self._entries[key] = value, size(value), used_at
                self._size += size(value) - before
                self.resize(self._limit)

    def keys(self) -> list[K]:
        with self._lock:
            return list(self._entries)

    def _evict_oldest(self) -> None:
        self._evict(next(iter(self._entries)))

    def _evict(self, key: K) -> None:
        self.discard(key)
        self._evicted(key)


def stored_name(digest: str) -> str:
    return f"{digest}.stored"


def _share(size: int, links: int) -> int:
    return size // max(1, links)


class DiskCache:
    """Nothing here is synced or trusted: a file is hashed whenever it is read, and a bad one is a miss.

    A chunk that this worker uses is kept packed, since a warm job would otherwise expand it again and again.
    One that it serves is kept as it travels, under `stored_name`. One file serves both if they are alike.

    `neighbours` names the other caches of this machine. A file of theirs is taken over as a hard link, so
    each worker keeps its own bound and its own expiry, and the disk and the page cache hold the bytes once.
    Such a file counts against the bound only with this worker's share of it.
    """

    def __init__(self, directory: Path, limit: int, neighbours: Callable[[], Iterable[Path]] = tuple) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.directory, self.limit = directory, limit
        # Otherwise the system collects gigabytes, and holds up every sync on this disk while it writes them.
        self.writes_steadily = False
        self._find_neighbours = neighbours
        self._neighbours: list[Path] = []
        self._listed_until = 0.0
        self._files: Recent[str, int] = Recent(limit, self._remove)  # with their whole sizes
        for entry in sorted(os.scandir(directory), key=lambda entry: entry.stat().st_mtime):
            self._files.put(entry.name, entry.stat().st_size, entry.stat().st_size, entry.stat().st_mtime)

    def expire(self, age_s: float) -> None:
        """Drops old files, and counts the shares anew, since neighbours may have dropped or taken over some
        files.
        """
        self._files.expire(age_s)
        names = self._files.keys()
        for name in random.sample(names, min(len(names), RECOUNTED_FILES)):
            with contextlib.suppress(OSError):
                links = os.stat(f"{self.directory}/{name}").st_nlink
                self._files.reweigh(name, partial(_share, links=links))

    @property
    def neighbours(self) -> list[Path]:
        """Listed when they are needed, since the workers of a machine do not start at the same moment."""
        if time.monotonic() >= self._listed_until:
            self._listed_until = time.monotonic() + LISTED_FOR_S
            self._neighbours = list(self._find_neighbours())
        return self._neighbours

    @property
    def is_shared(self) -> bool:
        return bool(self.neighbours)

    def shrink(self, size: int) -> bool:
        return self._files.shrink(size)

    def lend(self, size: int) -> None:
        self._files.lend(size)

    def holds(self, name: str) -> bool:
        """Whether the file is here already. Unlike `has`, this makes no system call."""
        return self._files.get(name) is not None

    def has(self, *names: str) -> bool:
        """Whether one of these files is here, or could be taken over from a neighbour just now."""
        return any(map(self.holds, names)) or any(
            self._link(neighbour, name) for neighbour in self.neighbours for name in names
        )

    def name_of(self, digest: str, size: int) -> str:
        """Returns the file that has a chunk's `size` packed bytes, or else the one that would get them."""
        is_stored_packed = not self.holds(digest) and self._files.get(stored_name(digest)) == size
        return stored_name(digest) if is_stored_packed else digest

    def read(self, digest: str) -> Bytes | None:
        """The packed bytes, from whichever form is here."""
        if (data := self.read_unchecked(digest)) and digest_of(data) == digest:
            return data
        self._discard(digest)
        if chunk := (data := self.read_unchecked(stored_name(digest))) and expand(data, digest):
            if chunk.packed is not chunk.stored:
                self.write(digest, chunk.packed)
            return chunk.packed
        self._discard(stored_name(digest))
        return None

    def read_unchecked(self, name: str) -> Bytes | None:
        """For a peer, which checks what it gets."""
        if not self.has(name):
            return None
        try:
            with open(f"{self.directory}/{name}", "rb", buffering=0) as file:
                data = np.zeros(self.size_of(name), np.uint8).data  # allocated without the interpreter's lock
                return data[: file.readinto(data)].toreadonly()
        except OSError:
            self._discard(name)
            return None

    def size_of(self, name: str) -> int:
        """Zero unless the file is here already."""
        return self._files.get(name) or 0

    def read_joined(self, sizes: dict[str, int]) -> NDArray[np.uint8]:
        """Returns these files end to end, for a peer that checks them. An unreadable one is forgotten."""
        rest = joined = np.zeros(sum(sizes.values()), np.uint8)
        for name, size in sizes.items():
            try:
                with open(f"{self.directory}/{name}", "rb", buffering=0) as file:
                    file.readinto(rest[:size].data)
            except OSError:
                self._discard(name)
            rest = rest[size:]
        return joined

    def write(self, digest: str, data: Bytes, used_at: float | None = None) -> None:
        """A full disk only means that the chunk will be fetched again.

        The file expires by `used_at`, which is now unless it is given, also after a restart.
        """
        draft = f"{digest}.{threading.get_ident()}"  # a neighbour must not find half a file
        try:
            (self.directory / draft).write_bytes(data)
            if self.writes_steadily:
                disks.begin_writing(self.directory / draft)
            if used_at:
                os.utime(self.directory / draft, (used_at, used_at))
            (self.directory / draft).replace(self.directory / digest)
        except OSError:
            self._remove(draft)
        else:
            self._files.put(digest, len(data), len(data), used_at)

    def forget(self, digest: str) -> None:
        """Removes both forms of a chunk."""
        self._discard(digest)
        self._discard(stored_name(digest))

    def _link(self, neighbour: Path, digest: str) -> bool:
        try:
            # Most calls miss, and building two Paths would take longer than that.
            os.link(f"{neighbour}/{digest}", f"{self.directory}/{digest}")
            found = os.stat(f"{self.directory}/{digest}")
            self._files.put(digest, found.st_size, _share(found.st_size, found.st_nlink))
        except OSError:
            return False
        return True

    def _discard(self, name: str) -> None:
        self._files.discard(name)
        self._remove(name)

    def _remove(self, digest: str) -> None:
        with contextlib.suppress(OSError):
            (self.directory / digest).unlink()
