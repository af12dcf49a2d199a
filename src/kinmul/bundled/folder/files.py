"""One object's file: its bytes, and after them the checksums that show whether they have rotted.

    bytes | XXH3-64 of each block | XXH3-128 of all the bytes | XXH3-64 of the key and those two | "kinmulo1"

A range is checked by its own blocks alone, and the size of an object follows from that of its file.
"""

import errno
import os
from collections.abc import Iterator

from xxhash import xxh3_64_digest, xxh3_128

from kinmul.bundled.folder import cached

BLOCK = 1 << 18
PIECE = 4 * BLOCK  # is read or written at once, and still fits a core's cache
_MAGIC = b"kinmulo1"
_SUM, _TAG = 8, 16
_SEAL = _SUM + len(_MAGIC)


class Damaged(OSError):
    def __init__(self, key: str) -> None:
        super().__init__(errno.EBADMSG, f"{key} fails its checksum")


def object_size(file_size: int) -> int:
    rest = max(0, file_size - _TAG - _SEAL)
    return max(0, rest - _SUM * -(-rest // (BLOCK + _SUM)))


def _seal(key: str, sums: bytes) -> bytes:
    return xxh3_64_digest(key.encode() + sums) + _MAGIC


class Writer:
    """Fills an open file. Every piece but the last must be a whole number of blocks."""

    def __init__(self, key: str, descriptor: int) -> None:
        self.key, self._descriptor = key, descriptor
        self.file_size = 0
        self._sums: list[bytes] = []
        self._whole = xxh3_128()

    def write(self, piece: bytes | memoryview) -> None:
        view = memoryview(piece)
        self._sums += (xxh3_64_digest(view[at : at + BLOCK]) for at in range(0, len(view), BLOCK))
        self._append(view)
        self._whole.update(view)  # last, so that the sender learns of a bit that flipped before the write

    def finish(self) -> str:
        """Adds the checksums and syncs the file. Returns the hash of all its bytes."""
        sums = b"".join(self._sums) + self._whole.digest()
        self._append(memoryview(sums + _seal(self.key, sums)))
        os.fsync(self._descriptor)
        return self._whole.hexdigest()

    def _append(self, view: memoryview) -> None:
        self.file_size += len(view)
        while view:
            view = view[os.write(self._descriptor, view) :]


class Reader:
    """An open object. It gives no byte that has not passed its checksum, and raises `Damaged` instead.

    Without `wait`, whatever would have to wait for the disk raises `BlockingIOError`.
    """

    def __init__(self, key: str, path: str, wait: bool) -> None:
        self._key, self._descriptor = key, os.open(path, os.O_RDONLY) if wait else cached.open_file(path)
        try:
            self.status = os.fstat(self._descriptor)
            self.size = object_size(self.status.st_size)
            tail = bytes(self._read(self.status.st_size - self.size, self.size, wait))
            self._sums = tail[:-_SEAL]
            if tail[-_SEAL:] != _seal(key, self._sums):
                raise Damaged(key)
        except OSError:
            self.close()
            raise
        self.tag = self._sums[-_TAG:].hex()

    def piece(self, start: int, end: int, wait: bool = True) -> memoryview:
        """The bytes from `start` towards `end`, but at most one piece."""
        first, last = start - start % BLOCK, min(self.size, end + -end % BLOCK)
        wanted = min(last - first, PIECE)
        view = self._read(wanted, first, wait)
        sums = b"".join(xxh3_64_digest(view[at : at + BLOCK]) for at in range(0, wanted, BLOCK))
        if not self._sums.startswith(sums, first // BLOCK * _SUM):
            raise Damaged(self._key)
        return view[start - first : end - first]

    def pieces(self) -> Iterator[memoryview]:
        return (self.piece(at, self.size) for at in range(0, self.size, PIECE))

    def _read(self, size: int, offset: int, wait: bool) -> memoryview:
        return memoryview((os.pread if wait else cached.read)(self._descriptor, size, offset))

    def evict(self) -> None:
        """Drops the file from memory, so that it is next read from the disk."""
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        os.close(self._descriptor)
