"""Bundles: many tiles of a table, or many whole segments, in one answer of a gateway.

A coordinator signs a URL for exactly the parts of each bundle, and tells the reader their digests. The
gateway's answer leaves out those that it cannot read at once. journal/reading-by-bundles.md has the reasons.
"""

import struct
from collections.abc import Mapping

from pydantic import Field

from kinmul.protocol.models import Index, Key, RequestBody, ResponseBody

BUNDLE_BYTES = 4 << 20  # that a bundle exceeds only if it is one tile
MOST_TILES = 4096  # that one request to a coordinator may name
MOST_SPAN = 1 << 17  # tile numbers, from `start` to `stop`


class Asked(RequestBody):
    """Either these tiles, or the segments whose first tile is from `start` up to before `stop`."""

    chunks: list[Index] = Field(default=[], max_length=MOST_TILES, fail_fast=True)
    start: Index = 0
    stop: Index = 0
    by_tile: bool = Field(default=False, description="Gives the tiles of those segments, one by one.")
    early: bool = Field(
        default=False,
        description="Also gives `chunks` of a dense table whose job still runs. Their digests are not final.",
    )
    download: Key | None = Field(default=None, description="It has no effect.")


class Signed(ResponseBody):
    """One bundle. A segment that is too large for one has no URLs: ask for it `by_tile`."""

    urls: list[str]  # one for each gateway
    numbers: list[int]  # of its tiles, or of the first tile of each of its segments
    digests: list[str]


class Listing(ResponseBody):
    """The parts that have any bytes, in the order in which they were asked for."""

    bundles: list[Signed]
    parts: int  # in all those
    tiles: int  # that were found, with the empty ones


def pack(parts: Mapping[int, bytes]) -> bytes:
    """Their count, their numbers and their sizes as little-endian uint32, and then their bytes."""
    head = struct.pack(f"<{1 + 2 * len(parts)}I", len(parts), *parts, *map(len, parts.values()))
    return b"".join([head, *parts.values()])  # which lets other threads run


def unpack(data: bytes) -> dict[int, bytes]:
    """Whatever it can make of `data`. The caller checks each part."""
    count = int.from_bytes(data[:4], "little")
    if (end := 4 + 8 * count) > len(data):
        return {}
    head = struct.unpack_from(f"<{2 * count}I", data, 4)
    parts = {}
    for number, size in zip(head[:count], head[count:], strict=True):
        parts[number], end = data[end : end + size], end + size
    return parts
