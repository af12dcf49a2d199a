"""Expands many tiles of records at once. A sparse answer can have 100,000 tiles of one record each."""

import math
import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import storage

PART_BYTES = 2 << 20  # expanded. Tiles of equal samples expand 200-fold
_HEADER = 16  # Blosc's
_read_header = struct.Struct("<2xB9xI").unpack_from  # its flags, and the stored size
_IS_COPIED = 2  # among the flags: the tile was too short to compress
_FEW_RECORDS_BYTES = 4096  # a longer tile is quicker to expand by itself


class Part(NamedTuple):
    """Expanded tiles, or the nth of so many shares of one long tile."""

    tiles: list[bytes]
    nth: int = 0
    shares: int = 1


def parts(segments: Iterable[bytes]) -> Iterator[Part]:
    """The tiles of these segments, in parts of a bounded size."""
    tiles, size = list[bytes](), 0
    for segment in segments:
        end = 0
        while (start := end) < len(segment):
            flags, stored = _read_header(segment, start)
            end += stored
            tile = (
                segment[start + _HEADER : end] if flags & _IS_COPIED else storage.expand(segment[start:end])
            )
            if len(tile) > PART_BYTES:
                shares = math.ceil(len(tile) / PART_BYTES)
                yield from (Part([tile], nth, shares) for nth in range(shares))
                continue
            tiles.append(tile)
            if (size := size + len(tile)) > PART_BYTES:
                yield Part(tiles)
                tiles, size = [], 0
    if tiles:
        yield Part(tiles)


def lists(part: Part, *dtypes: np.dtype[np.void]) -> list[NDArray[np.void]]:
    """Expands a part's tiles, and returns one array for each kind of record."""
    if part.shares > 1:
        return list(_share(part, dtypes))
    found = [storage.lists_in(tile, *dtypes) for tile in part.tiles if len(tile) > _FEW_RECORDS_BYTES]
    if short := [tile for tile in part.tiles if len(tile) <= _FEW_RECORDS_BYTES]:
        found.append(_gather(short, dtypes))
    return [each[0] if len(each) == 1 else np.concatenate(each) for each in zip(*found, strict=True)]


def _share(part: Part, dtypes: Sequence[np.dtype[np.void]]) -> Iterator[NDArray[np.void]]:
    [tile], offset = part.tiles, 0
    for dtype in dtypes:
        count = int.from_bytes(tile[offset : offset + 4], "little")
        start, stop = count * part.nth // part.shares, count * (part.nth + 1) // part.shares
        records, offset = np.empty(stop - start, dtype), offset + 4
        for name in (dtype.names or ()) if count else ():
            records[name] = np.frombuffer(tile, dtype[name], count, offset)[start:stop]
            offset += count * dtype[name].itemsize
        yield records


def _gather(tiles: Sequence[bytes], dtypes: Sequence[np.dtype[np.void]]) -> list[NDArray[np.void]]:
    words = np.frombuffer(b"".join(tiles), "<i4")
    lengths = np.fromiter(map(len, tiles), np.intp, len(tiles)) // 4
    ends = lengths.cumsum()
    at, found = ends - lengths, []  # in each tile, where its next list begins
    for dtype in dtypes:
        counts = np.where(at < ends, words.take(at, mode="clip"), 0).astype(np.intp)
        nth = np.arange(counts.sum()) - (counts.cumsum() - counts).repeat(counts)
        field, beside = (at + 1).repeat(counts), counts.repeat(counts)  # for each record, in its tile
        records = np.empty(len(nth), dtype)
        for name in dtype.names or ():
            width = dtype[name].itemsize // 4
            records[name] = words[(field + width * nth)[:, None] + np.arange(width)].view(dtype[name])[:, 0]
            field += width * beside
        at = at + 1 + counts * (dtype.itemsize // 4)
        found.append(records)
    return found


def in_order(records: NDArray[np.void]) -> NDArray[np.void]:
    """By row and column."""
    keys = records["row"].astype(np.int64) << 32 | records["column"]
    return records if (keys[:-1] <= keys[1:]).all() else records.take(np.argsort(keys, kind="stable"))
