"""The format of a segment: the stored tiles of one task, end to end, named by the digest of those bytes.

Its index lies in the ledger, and has the number, size and digest of each of those tiles in turn. A tile
without records takes no bytes and has no place in the index. A segment of one tile is that tile, so it needs
no index. journal/the-segments-format.md has the reasons.
"""

import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from kinmul.data.chunks import digest

# A list of no records, as Blosc stores it.
EMPTY_TILE = bytes.fromhex("0201360404000000040000001400000000000000")
EMPTY_TILE_DIGEST = digest(EMPTY_TILE)

_RECORD = struct.Struct("<II32s")
INDEX = np.dtype([("tile", "<u4"), ("size", "<u4"), ("digest", "V32")])  # the same records


class Part(NamedTuple):
    """Some bytes of a segment that have a digest of their own: one tile, or all of it."""

    start: int
    size: int
    digest: str


EMPTY_PART = Part(0, 0, EMPTY_TILE_DIGEST)


class MadeTile(NamedTuple):
    tile: int
    size: int  # in its segment, so 0 if it is empty
    digest: str
    entries_hash: str


class Bundled(msgspec.Struct, frozen=True):
    """A small segment, with its bytes."""

    tile: int
    index: bytes
    data: bytes

    def tiles(self) -> Iterator[tuple[int, bytes]]:
        for tile, (start, size, _) in stored_parts(self.tile, Part(0, len(self.data), ""), self.index):
            yield tile, self.data[start : start + size]


def write_index(tiles: Sequence[MadeTile]) -> bytes:
    """`tiles` are all that the segment has, in the order of its bytes."""
    listed = [each for each in tiles if each.size] if len(tiles) > 1 else []
    return b"".join(_RECORD.pack(each.tile, each.size, bytes.fromhex(each.digest)) for each in listed)


def entries_hash(tiles: Sequence[MadeTile]) -> str:
    """The same for any segment with these entries, however they were compressed and ordered."""
    hashes = [each.entries_hash for each in sorted(tiles)]
    return digest("".join(hashes).encode()) if len(hashes) > 1 else hashes[0]


def stored_parts(first: int, whole: Part, index: bytes) -> Iterator[tuple[int, Part]]:
    """Each tile that is not empty, and where it lies in the segment."""
    if whole.size and not index:
        yield first, whole
    start = 0
    for tile, size, tile_digest in _RECORD.iter_unpack(index):
        yield tile, Part(start, size, tile_digest.hex())
        start += size
