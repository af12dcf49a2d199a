"""Opening and reading a file only if that needs no disk, so that an event loop may do it.

Both raise `BlockingIOError` otherwise, also where the kernel, the filesystem or Python cannot tell.
"""

import ctypes
import errno
import os
import struct

_syscall = ctypes.PyDLL(None, use_errno=True).syscall  # it never waits, so it keeps the interpreter's lock
_OPENAT2, _AT_FDCWD, _RESOLVE_CACHED = 437, -100, 0x20
_HOW = struct.pack("3Q", os.O_RDONLY | os.O_CLOEXEC, 0, _RESOLVE_CACHED)
LOCAL = ("ext4", "xfs", "btrfs")  # a shared filesystem asks its server even about a file that it knows


def open_file(path: str) -> int:
    descriptor: int = _syscall(_OPENAT2, _AT_FDCWD, os.fsencode(path), _HOW, ctypes.c_size_t(len(_HOW)))
    if descriptor < 0:
        raise FileNotFoundError if ctypes.get_errno() == errno.ENOENT else BlockingIOError
    return descriptor


def read(descriptor: int, size: int, offset: int) -> bytearray:
    if not hasattr(os, "RWF_NOWAIT"):  # conda-forge builds Python without it
        raise BlockingIOError
    try:
        if os.preadv(descriptor, [data := bytearray(size)], offset, os.RWF_NOWAIT) == size:
            return data
    except OSError:
        pass
    raise BlockingIOError
