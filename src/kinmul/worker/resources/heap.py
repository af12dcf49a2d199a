"""What glibc does with freed memory: it keeps it for the next chunk, unless the worker is short of room.

There is one heap for all threads, because of `engine.stock.WORKER_VARIABLES`.
"""

import ctypes
import mmap
from pathlib import Path

from kinmul.config import GIB, MIB

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_LIBC = ctypes.CDLL(None)
TIGHT = 0.6  # of the worker's memory


class Heap:
    def __init__(self, memory_bytes: int) -> None:
        """By default glibc maps each chunk afresh, and the page faults cost more than hashing it does.

        What is large beside the worker's memory is still mapped, or its holes would overrun that.
        """
        self._tight_bytes = _resident_bytes() + TIGHT * memory_bytes
        if mallopt := getattr(_LIBC, "mallopt", None):
            mallopt(_M_MMAP_THRESHOLD, min(32 * MIB, max(3 * MIB, memory_bytes // 64)))
            mallopt(_M_TRIM_THRESHOLD, min(GIB, memory_bytes // 20))

    def trim(self) -> None:
        """By itself glibc gives back only the heap's end, and never the holes between cached chunks."""
        if _resident_bytes() > self._tight_bytes and (malloc_trim := getattr(_LIBC, "malloc_trim", None)):
            malloc_trim(0)


def _resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE
