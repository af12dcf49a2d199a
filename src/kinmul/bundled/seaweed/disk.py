"""A store node's folder: making every write to it synchronous, and keeping room to compact in.

SeaweedFS does not sync a volume's index, whatever it is told. So the filesystem is told instead, with the
attribute that `chattr +S` sets, which new files inherit from their folder. SQLite syncs by itself.
"""

import contextlib
import fcntl
import math
import os
import shutil
import sqlite3
import struct
import time
from pathlib import Path

from kinmul import disks
from kinmul.config import GIB, MIB, StoreSettings

_FS_IOC_GETFLAGS = 0x80086601
_FS_IOC_SETFLAGS = 0x40086602
_FS_SYNC_FL = 0x8
_FLAGS = struct.Struct("i")

SETTLE_S = 10  # for the writes that were under way when the store closed
_BALLAST_STEP = 8 * MIB


def volume_bytes(total: int, settings: StoreSettings) -> int:
    """Space comes back by copying a volume's live objects, so volumes are small beside the whole disk."""
    return min(4 * GIB, max(8 * MIB, min(total, settings.capacity_bytes or total) // 128))


def reserve_bytes(volume: int) -> int:
    """A node with no more than this left is full. It is for the writes under way, and for compacting."""
    return 2 * volume + 128 * MIB


def ballast_bytes(volume: int) -> int:
    return volume + 32 * MIB  # a volume can end a few writes beyond its limit


def usable_bytes(free: int, volume: int) -> int:
    """What can be written before the node is full. The ballast takes its part at twice the reserve."""
    reserve = reserve_bytes(volume)
    return free - reserve - (ballast_bytes(volume) if free > 2 * reserve else 0)


class Ballast:
    """A file that holds the room for one compaction, until nothing else on the disk is free.

    SeaweedFS compacts a volume only if the disk has room for all of it, its deleted objects included. The
    writes under way when the store closes can use up the reserve, and so can another program at any moment.
    No deletion would then free anything. While the disk has room, the file follows the largest volume.
    """

    def __init__(self, file: Path, volume: int, volumes: Path) -> None:
        self._file, self._volumes, self._reserve = file, volumes, reserve_bytes(volume)
        self._size = ballast_bytes(volume)
        self._held = 0  # a file that is there already may be a copy with holes, so it is allocated again
        self._had_room_at = -math.inf  # no write is under way when a node starts

    def adjust(self) -> None:
        """The file is back before the store opens again, since the reserve is over twice its size."""
        free, now = shutil.disk_usage(self._file.parent).free, time.monotonic()
        if free >= self._size:
            self._had_room_at = now
        if now - self._had_room_at > SETTLE_S:
            self._file.unlink(missing_ok=True)
            return
        self._held *= self._file.exists()
        wanted = self._size if free <= 2 * self._reserve else min(self._size, ballast_bytes(self._largest()))
        if (self._held < wanted <= free // 2) or (wanted < self._held and free > 3 * self._reserve):
            with contextlib.suppress(OSError), self._file.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, wanted)
                file.truncate(wanted)
                self._held = wanted

    def _largest(self) -> int:
        """The size of the largest volume, rounded up so that the file changes seldom."""
        largest = 0
        for path in self._volumes.glob("*.dat"):
            with contextlib.suppress(OSError):
                largest = max(largest, path.stat().st_size)
        return -(-largest // _BALLAST_STEP) * _BALLAST_STEP


class Disk:
    def __init__(self, directory: Path, settings: StoreSettings) -> None:
        self.directory = directory
        self.data = directory / "data"
        self.master, self.volumes = self.data / "master", self.data / "volumes"
        self.names = self.data / "names.sqlite"
        self.in_use = self.volumes / "in-use"  # absent from a new or emptied folder
        self.volume_bytes = volume_bytes(shutil.disk_usage(directory).total, settings)
        self.ballast = Ballast(directory / "ballast", self.volume_bytes, self.volumes)

    def prepare(self) -> str | None:
        """Makes the folders. Returns why a power cut could lose confirmed objects, if it could."""
        self.ballast.adjust()
        for folder in (folders := (self.master, self.volumes)):
            folder.mkdir(parents=True, exist_ok=True)
        disks.sync(self.data, self.directory, self.directory.parent)
        # Old files too: a folder restored from a copy has lost the attribute.
        refused = [
            path
            for path in (*folders, *self.master.rglob("*"), *self.volumes.iterdir())
            if not _make_synchronous(path)
        ]
        return _unsynced(self.data, attribute_holds=not refused and _is_inherited(self.volumes))

    def volume(self, number: int) -> Path:
        for path in self.volumes.glob(f"*[!0-9]{number}.dat"):
            return path
        return self.volumes / f"{number}.dat"  # one that belongs to no bucket

    def log_bytes(self) -> int:
        """Of SQLite's log. A restart gives them back, and that must not open a store that was full."""
        with contextlib.suppress(FileNotFoundError):
            return min(os.path.getsize(f"{self.names}-wal"), 8 * MIB)  # it is emptied at 4
        return 0

    def names_are_damaged(self) -> bool:
        try:
            with contextlib.closing(sqlite3.connect(f"{self.names.as_uri()}?mode=ro", uri=True)) as names:
                return names.execute("PRAGMA quick_check(1)").fetchall() != [("ok",)]
        except sqlite3.DatabaseError as error:
            return error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_CORRUPT


def _unsynced(data: Path, *, attribute_holds: bool) -> str | None:
    kind, options = disks.filesystem(data)
    if kind in disks.IN_MEMORY:
        return f"{data} is in memory ({kind}), so a power cut loses all of it; put it on a disk"
    if unsafe := options & {"nobarrier", "barrier=0", "volatile", "fsync=volatile"}:
        return f"{data} is mounted with {', '.join(sorted(unsafe))}, which skips flushes; mount it without"
    if attribute_holds or "sync" in options:
        return None
    return (
        f"the filesystem of {data} ({kind}) lacks synchronous folders (chattr +S), so a power cut can lose "
        "confirmed objects; use ext4 or XFS, or mount it with -o sync"
    )


def _make_synchronous(path: Path) -> bool:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        flags = _flags(descriptor)
        if not flags & _FS_SYNC_FL:
            fcntl.ioctl(descriptor, _FS_IOC_SETFLAGS, _FLAGS.pack(flags | _FS_SYNC_FL))
            os.fsync(descriptor)
        return bool(_flags(descriptor) & _FS_SYNC_FL)
    except OSError:
        return False
    finally:
        os.close(descriptor)


def _is_inherited(folder: Path) -> bool:
    probe = folder / "probe"
    try:
        with probe.open("w") as file:
            return bool(_flags(file.fileno()) & _FS_SYNC_FL)
    finally:
        probe.unlink(missing_ok=True)


def _flags(descriptor: int) -> int:
    return int(_FLAGS.unpack(fcntl.ioctl(descriptor, _FS_IOC_GETFLAGS, _FLAGS.pack(0)))[0])
