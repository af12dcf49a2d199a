"""Files on disks and in memory: syncing them, and asking what holds them."""

import ctypes
import os
import sys
from functools import cache
from pathlib import Path
from typing import NamedTuple


class Filesystem(NamedTuple):
    kind: str
    options: frozenset[str]

    @property
    def has_checksums(self) -> bool:
        """Whether it verifies each block of a file that it reads. ext4 and XFS verify only their metadata."""
        return self.kind in ("zfs", "btrfs", "bcachefs") and not self.options & {"nodatasum", "nodatacow"}


IN_MEMORY = ("tmpfs", "ramfs")
_MFD_CLOEXEC = 1
_SYNC_FILE_RANGE_WRITE = 2


def sync(*paths: Path) -> None:
    """Flushes files, or the entries of folders."""
    for path in paths:
        # Windows cannot open a folder, and flushes only a file that is open for writing.
        on_windows = sys.platform == "win32"
        if on_windows and path.is_dir():
            continue
        descriptor = os.open(path, os.O_RDWR if on_windows else os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def begin_writing(path: Path) -> None:
    """Has the system write a file to its disk now, and does not wait for that. Linux only."""
    with path.open("rb", buffering=0) as file:
        _libc().sync_file_range(file.fileno(), ctypes.c_int64(0), ctypes.c_int64(0), _SYNC_FILE_RANGE_WRITE)


@cache
def _libc() -> ctypes.CDLL:
    return ctypes.CDLL(None, use_errno=True)


def memory_file(content: bytes = b"") -> int:
    """Opens a nameless file that touches no disk, and returns its descriptor. Linux only.

    It calls the C library itself, since conda-forge builds Python without `os.memfd_create`.
    """
    descriptor: int = _libc().memfd_create(b"kinmul", _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    os.write(descriptor, content)
    return descriptor


def is_in_memory(path: Path) -> bool:
    return sys.platform == "linux" and filesystem(path).kind in IN_MEMORY


def filesystem(path: Path) -> Filesystem:
    """The one that holds `path`, wherever symbolic links lead. Linux only."""
    real = path.resolve()
    rows = [line.split() for line in os.fsdecode(Path("/proc/self/mounts").read_bytes()).splitlines()]
    above = [row for row in rows if real.is_relative_to(row[1].replace(r"\040", " "))]
    if not above:  # inside a chroot
        return Filesystem("unknown", frozenset())
    _, _, kind, options, *_ = max(reversed(above), key=lambda row: len(row[1]))
    return Filesystem(kind, frozenset(options.split(",")))
