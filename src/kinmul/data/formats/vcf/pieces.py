"""Cuts a file into pieces that threads can decompress side by side.

BGZF, which bgzip and bcftools write, is a series of small gzip members, called blocks, that state their
sizes. A file that is not compressed can be cut anywhere. Any other is decompressed by one thread.
"""

import io
import re
from collections.abc import Callable, Generator, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

from kinmul.data.panel import bad_file
from kinmul.data.text import gunzipped, is_compressed, open_bytes

PIECE_BYTES = 4 << 20  # decompressed
_READ_BYTES = 1 << 20
_BLOCK_BYTES = 1 << 16  # the most that a block has, compressed or not
_BLOCK_HEADER = re.compile(rb"\x1f\x8b\x08\x04.{6}\x06\x00BC\x02\x00(..)", re.DOTALL)
_CLOSING_BLOCK = bytes.fromhex("1f8b08040000000000ff0600424302001b0003000000000000000000")


class Piece(NamedTuple):
    size: int
    fill: Callable[[memoryview], int]  # writes its bytes, and says how many there were


def pieces_of(path: Path) -> Generator[Piece, None, None]:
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
                while data := stream.read(PIECE_BYTES):
                    yield Piece(len(data), io.BytesIO(data).readinto)
        else:
            for at in range(0, size, PIECE_BYTES):
                yield Piece(min(PIECE_BYTES, size - at), partial(_read, path, at))


def _read(path: Path, at: int, out: memoryview) -> int:
    with path.open("rb") as file:
        file.seek(at)
        return file.readinto(out)


def _blocks(path: Path, file: io.BufferedReader) -> Iterator[Piece]:
    data, at, size = b"", 0, 0  # the blocks before `at` make `size` bytes
    while True:
        if len(data) - at <= _BLOCK_BYTES:
            data += file.read(_READ_BYTES)
        if at and (at == len(data) or max(at, size) >= PIECE_BYTES):
            yield Piece(size, partial(_inflate, data[:at]))
            data, at, size = data[at:], 0, 0
        if not data:
            return
        if not (header := _BLOCK_HEADER.match(data, at)):
            raise bad_file(path, "is damaged: a BGZF block does not begin where the one before it ends")
        at += int.from_bytes(header[1], "little") + 1
        if at > len(data) or (stated := int.from_bytes(data[at - 4 : at], "little")) > _BLOCK_BYTES:
            raise bad_file(path, "is damaged: a BGZF block states an impossible size")
        size += stated


def _inflate(blocks: bytes, out: memoryview) -> int:
    """The library checks each block's CRC and length, the last one's only when it is asked for more."""
    with gunzipped(io.BytesIO(blocks)) as stream:
        return stream.readinto(out) + len(stream.read(1))
