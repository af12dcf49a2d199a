"""A store node's folder: making every write to it synchronous, and knowing when it is full.

SeaweedFS syncs neither a volume's index nor the filer's names, whatever it is told. So the filesystem is
told instead, with the attribute that `chattr +S` sets, which new files inherit from their folder.
"""

import contextlib
import fcntl
import os
import struct
from pathlib import Path

from kinmul import disks
from kinmul.config import GIB, MIB, StoreSettings

_FS_IOC_GETFLAGS = 0x80086601
_FS_IOC_SETFLAGS = 0x40086602
_FS_SYNC_FL = 0x8
_FLAGS = struct.Struct("i")


class Disk:
    def __init__(self, directory: Path, settings: StoreSettings) -> None:
        self.directory = directory
        self._data = directory / "data"
        self.volumes = self._data / "volumes"
        self.names = self._data / "names"
        self._capacity = settings.capacity_bytes
        facts = os.statvfs(directory)
        total = facts.f_blocks * facts.f_frsize
        # Space comes back by copying a volume's live objects, so volumes are small beside the whole.
        self.volume_bytes = min(4 * GIB, max(8 * MIB, min(total, self._capacity or total) // 512))
        self._reserve = 2 * self.volume_bytes + 128 * MIB

    @property
    def whole(self) -> bool:
        """False on a first start, on an emptied folder, and until such a node has caught up."""
        return all((folder / "whole").exists() for folder in (self.volumes, self.names))

    def mark_whole(self) -> None:
        for folder in (self.volumes, self.names):
            (folder / "whole").touch()
            disks.sync(folder / "whole", folder)

    def prepare(self) -> str | None:
        """Makes the folders. Returns why a power cut could lose confirmed objects, if it could."""
        for folder in (self.volumes, self.names):
            folder.mkdir(parents=True, exist_ok=True)
        disks.sync(self._data, self.directory, self.directory.parent)
        # Old files too: a folder restored from a copy has lost the attribute.
        refused = [path for path in (self._data, *self._data.rglob("*")) if not _make_synchronous(path)]
        return _unsynced(self._data, attribute_holds=not refused and _is_inherited(self.volumes))

    def free_bytes(self) -> int:
        facts = os.statvfs(self.volumes)
        on_disk = facts.f_bavail * facts.f_frsize - self._reserve
        return min(on_disk, self._capacity - self.used_bytes()) if self._capacity else on_disk

    def used_bytes(self) -> int:
        """By objects, deleted ones included. Every write and every deletion changes it."""
        total = 0
        for path in self.volumes.glob("*_*.dat"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total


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
