"""A draft's record of what was written where, by which a later command can tell which blocks are right.

A seal is one hash of a place in the table, the digest of a tile, and the block that was made of that tile. A
later command computes the seal anew, from the service's digest and from the bytes that it finds. So a block
passes only if it is still exactly what was written, for the tile that is wanted now. The record is never
synced, since a seal that is lost, damaged or ahead of its block only has a tile fetched again.
"""

import re
from contextlib import suppress
from pathlib import Path

from kinmul.client.tiles.tiling import Bands, Tiling
from kinmul.data.chunks import digest

_LINE = re.compile(rb"(\d{1,9}) (\d{1,9}) ([0-9a-f]{64})")


class Seals:
    def __init__(self, draft: Path, tiling: Tiling, *, is_resumed: bool) -> None:
        """Opens the seals beside a draft. A draft that is begun afresh has none."""
        path = draft.with_name(f"{draft.name}.seals")
        if not is_resumed:
            path.unlink(missing_ok=True)
        self._cut, self._file = tiling._cut, path.open("a+b", buffering=0)
        lines = _LINE.findall(path.read_bytes())
        self.earlier = {(int(row), int(column)): seal.decode() for row, column, seal in lines}  # the latest

    def add(self, place: Bands, tile_digest: str, block_hash: str) -> None:
        with suppress(OSError):  # waiting tiles may have filled the disk for a moment
            self._file.write(f"\n{place[0]} {place[1]} {self._seal(place, tile_digest, block_hash)}".encode())

    def had(self, place: Bands, tile_digest: str, block_hash: str) -> bool:
        """Whether an earlier command made this block of this tile."""
        return self.earlier.get(place) == self._seal(place, tile_digest, block_hash)

    def close(self) -> None:
        self._file.close()

    def _seal(self, place: Bands, tile_digest: str, block_hash: str) -> str:
        return digest(repr((self._cut, place, tile_digest, block_hash)).encode())
