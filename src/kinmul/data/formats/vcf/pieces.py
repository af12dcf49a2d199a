"""Cuts a file into pieces that threads can decompress side by side.

BGZF, which bgzip and bcftools write, is a series of small gzip members, called blocks, that state their
sizes. A file that is not compressed can be cut anywhere. Any other is decompressed by one thread.
"""

import gzip
import io
import re
from collections.abc import Callable, Generator, Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

from kinmul.data.panel import bad_file
from kinmul.data.text import gunzipped, is_compressed, open_bytes

PIECE_BYTES = 16 << 20  # decompressed
_READ_BYTES = 4 << 20
_BLOCK_BYTES = 1 << 16  # the most that a block has, compressed or not
_BLOCK_HEADER = re.compile(rb"\x1f\x8b\x08\x04.{6}\x06\x00BC\x02\x00(..)", re.DOTALL)
_CLOSING_BLOCK = bytes.fromhex("1f8b08040000000000ff0600424302001b0003000000000000000000")


Stream = io.BufferedIOBase


class Piece(NamedTuple):
    size: int  # decompressed
    source: Callable[[], AbstractContextManager[Stream]]
    skipped: int = 0  # bytes of the source that come before it

    @contextmanager
    def open(self) -> Iterator[Stream]:
        with self.source() as stream:
            stream.read(self.skipped)
            yield stream


def pieces_of(path: Path, start: int) -> Generator[Piece, None, None]:
    """The file from its decompressed byte `start` on."""
    with closing(_all_pieces(path)) as pieces:
        for piece in pieces:
            skipped = min(start, piece.size)
            start -= skipped
            yield Piece(piece.size - skipped, piece.source, skipped)


def _all_pieces(path: Path) -> Generator[Piece, None, None]:
    size = path.stat().st_size
    with path.open("rb") as file:
        if _BLOCK_HEADER.match(start := file.read(len(_CLOSING_BLOCK))):
            file.seek(max(0, size - len(_CLOSING_BLOCK)))
            if file.read() != _CLOSING_BLOCK:  # nothing else shows a cut between two blocks
                raise bad_file(path, "is truncated: it lacks BGZF's closing block")
            file.seek(0)
            yield from _blocks(path, file)
        elif is_compressed(start):
            with open_bytes(path) as stream:
                while data := stream.read(PIECE_BYTES // 8):
                    yield Piece(len(data), partial(io.BytesIO, data))
        else:
            for at in range(0, size, PIECE_BYTES):
                yield Piece(min(PIECE_BYTES, size - at), partial(_read, path, at))


@contextmanager
def _read(path: Path, at: int) -> Iterator[Stream]:
    with path.open("rb") as file:
        file.seek(at)
        yield file


def _blocks(path: Path, file: io.BufferedReader) -> Iterator[Piece]:
    buffer = memoryview(bytearray(_READ_BYTES))
    while data := buffer[: file.readinto(buffer)]:
        start = at = size = 0  # the blocks from `start` to `at` make `size` bytes
        last = len(data) - _BLOCK_BYTES * (len(data) == _READ_BYTES)  # a block that begins before it is whole
        while at < last:
            if not (header := _BLOCK_HEADER.match(data, at)):
                raise bad_file(path, "is damaged: a BGZF block does not begin where the one before it ends")
            at += int.from_bytes(header[1], "little") + 1
            if at > len(data) or (stated := int.from_bytes(data[at - 4 : at], "little")) > _BLOCK_BYTES:
                raise bad_file(path, "is damaged: a BGZF block states an impossible size")
            size += stated
            if size >= PIECE_BYTES or (at >= last and not start):
                yield Piece(size, partial(_inflate, bytes(data[start:at])))
                start, size = at, 0
        file.seek(start - len(data), io.SEEK_CUR)


@contextmanager
def _inflate(blocks: bytes) -> Iterator[Stream]:
    """The library checks each block's CRC and length, the last one's only when it is asked for more."""
    with gunzipped(io.BytesIO(blocks)) as stream:
        yield stream
        if stream.read(1):
            raise gzip.BadGzipFile("a block is longer than it states")
