"""Cuts a file into parts that can be decompressed independently of each other.

BGZF, which bgzip and bcftools write, is a series of small gzip members, called blocks, that state their
sizes. A file that is not compressed can be cut anywhere. Plain gzip cannot be cut, and is a single part.
"""

import io
import math
import re
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from isal import isal_zlib
from typing_extensions import Buffer

PART_BYTES = 1 << 20  # of a compressed file
PART_BYTES_A_SAMPLE = 16  # so that even a part of a very large cohort has the start of a record
TEXT_RATIO = 16  # how many times larger a part is if the file is not compressed
BLOCK_BYTES = 1 << 16  # the most that a block has, compressed or not
READ_BYTES = 1 << 20

_GZIP = b"\x1f\x8b"
_GZIP_FORMAT = 31  # as zlib's `wbits`
_HAS_EXTRA_FIELD = 4
_BLOCK_HEADER = re.compile(rb"\x1f\x8b\x08\x04.{6}\x06\x00BC\x02\x00(..)", re.DOTALL)
_BLOCK_HEADER_BYTES = 18


class Irregular(Exception):
    """The file is damaged or unusual, so it is left to the reader that goes through it from the start."""


class Parts:
    def __init__(self, path: Path, samples: int) -> None:
        self._path, self._size = path, path.stat().st_size
        with path.open("rb") as file:
            start = file.read(_BLOCK_HEADER_BYTES)
        self.blocked = bool(_BLOCK_HEADER.fullmatch(start))
        self.plain_gzip = start.startswith(_GZIP) and not self.blocked
        if self.plain_gzip and start[3] & _HAS_EXTRA_FIELD:
            raise Irregular
        self._step = max(PART_BYTES, PART_BYTES_A_SAMPLE * samples) * (1 if self.blocked else TEXT_RATIO)
        self.count = 1 if self.plain_gzip else max(1, self._size // self._step)  # the last takes the rest

    def open(self, number: int) -> "Part":
        file = self._path.open("rb")
        start, stop = self._start(file, number), self._start(file, number + 1)
        file.seek(start)
        if self.plain_gzip:
            return Part(file, _members(file))
        return Part(file, _blocks(file, stop) if self.blocked else _slices(file, stop))

    def _start(self, file: BinaryIO, number: int) -> int:
        if number >= self.count:
            return self._size
        if not (self.blocked and number):
            return number * self._step
        file.seek(number * self._step)
        if found := _BLOCK_HEADER.search(file.read(BLOCK_BYTES + _BLOCK_HEADER_BYTES)):
            return number * self._step + found.start()  # `_blocks` finds out if that only looks like one
        raise Irregular


class Part(io.RawIOBase):
    """The decompressed file from the start of a part on. It goes on beyond the part, as its last record may.

    `pieces` has None where the part ends.
    """

    def __init__(self, file: BinaryIO, pieces: Iterator[bytes | None]) -> None:
        self.size: float = math.inf  # decompressed, once its end has been read
        self._file, self._pieces = file, pieces
        self._unread, self._produced = memoryview(b""), 0

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Buffer) -> int:
        """Fills the buffer, but beyond the part's end it decompresses no more than is needed."""
        out, filled = memoryview(buffer), 0
        while filled < len(out) and (self._unread or self._advance(eagerly=not filled)):
            count = min(len(self._unread), len(out) - filled)
            out[filled : filled + count] = self._unread[:count]
            self._unread, filled = self._unread[count:], filled + count
        return filled

    def close(self) -> None:
        self._file.close()
        super().close()

    def _advance(self, *, eagerly: bool) -> bool:
        while eagerly or self.size == math.inf:
            if isinstance(piece := next(self._pieces, False), bytes):
                self._unread, self._produced = memoryview(piece), self._produced + len(piece)
                return True
            if piece is False:
                break
            self.size = self._produced
        return False


def _slices(file: BinaryIO, stop: int) -> Iterator[bytes | None]:
    while data := file.read(min(READ_BYTES, stop - file.tell())):
        yield data
    yield None
    yield from iter(lambda: file.read(BLOCK_BYTES), b"")


def _blocks(file: BinaryIO, stop: int) -> Iterator[bytes | None]:
    while file.tell() < stop:
        yield _block(file)
    if file.tell() != stop:
        raise Irregular
    yield None
    while file.read(1):
        file.seek(-1, io.SEEK_CUR)
        yield _block(file)


def _block(file: BinaryIO) -> bytes:
    """The library checks the block's CRC and length."""
    if not (header := _BLOCK_HEADER.fullmatch(file.read(_BLOCK_HEADER_BYTES))):
        raise Irregular
    stated = int.from_bytes(header[1], "little") + 1 - _BLOCK_HEADER_BYTES
    rest = file.read(max(0, stated))
    member = isal_zlib.decompressobj(_GZIP_FORMAT)
    data = member.decompress(header[0] + rest, BLOCK_BYTES + 1)
    if not member.eof or member.unused_data or len(data) > BLOCK_BYTES or len(rest) != stated:
        raise Irregular
    return data


def _members(file: BinaryIO) -> Iterator[bytes | None]:
    """A gzip file may be several, one after the other. Nothing else may follow."""
    data = file.read(BLOCK_BYTES)
    while data:
        member = isal_zlib.decompressobj(_GZIP_FORMAT)
        while not member.eof:
            piece = member.decompress(data, READ_BYTES)
            yield piece
            data = member.unconsumed_tail
            if not (member.eof or data or piece or (data := file.read(BLOCK_BYTES))):
                raise Irregular
        data = member.unused_data or file.read(BLOCK_BYTES)
    yield None
