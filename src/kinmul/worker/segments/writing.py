"""Putting a task's tiles together as one segment, which takes one file and one sync."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple, Self

from blake3 import blake3

from kinmul.config import MIB
from kinmul.protocol import segments
from kinmul.protocol.replies import Bytes
from kinmul.protocol.segments import EMPTY_TILE_DIGEST, MadeTile
from kinmul.worker.segments.tile_files import TileFiles, Writer

BUFFER_BYTES = MIB  # that may wait in memory, so that small tiles share a write


class Sealed(NamedTuple):
    """A segment that would survive a power cut."""

    digest: str
    size: int
    entries_hash: str
    tile_index: bytes


class SegmentWriter:
    """Tiles may come in any order, and are written in the one given. An unfinished segment leaves no file."""

    def __init__(
        self, files: TileFiles, job: str, writer: Writer, tiles: Sequence[int], *, checked: bool
    ) -> None:
        self.tiles = tiles
        self._files, self._job, self._writer, self._checked = files, job, writer, checked
        self._draft = files.draft()
        self._early: dict[int, tuple[MadeTile, Bytes]] = {}  # that wait for a tile before them
        self._made: list[MadeTile] = []
        self._buffer: list[Bytes] = []
        self._buffered = 0  # bytes
        self._hash = blake3()
        self._turn = asyncio.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._files.discard(self._draft)

    async def add(self, tile: int, data: Bytes, digest: str, entries_hash: str) -> Sealed | None:
        """Returns the segment if this was its last tile."""
        data = b"" if digest == EMPTY_TILE_DIGEST else data
        async with self._turn:
            self._early[tile] = MadeTile(tile, len(data), digest, entries_hash), data
            while self._early and (due := self._early.pop(self.tiles[len(self._made)], None)):
                self._made.append(due[0])
                self._buffer.append(due[1])
                if len(self._made) == len(self.tiles):
                    return await self._seal()
                self._buffered += len(due[1])
                if self._buffered >= BUFFER_BYTES:  # tile by tile, so that large ones are never joined
                    await self._append()
        return None

    async def _append(self) -> None:
        expected = sum(each.size for each in self._made) * len(self.tiles) // len(self._made)
        await self._files.append(self._draft, await self._hashed(), expected, checked=self._checked)

    async def _seal(self) -> Sealed:
        size = sum(each.size for each in self._made)
        if size and len(self._made) == 1:
            data, digest = self._buffer[0], self._made[0].digest
        else:
            data, digest = await self._hashed(), self._hash.hexdigest()
        if size:
            await self._files.put(
                self._job, digest, data, self._writer, checked=self._checked, after=self._draft
            )
        return Sealed(digest, size, segments.entries_hash(self._made), segments.write_index(self._made))

    async def _hashed(self) -> Bytes:
        """Empties the buffer."""
        data = self._buffer[0] if len(self._buffer) == 1 else b"".join(self._buffer)
        self._buffer, self._buffered = [], 0
        if len(data) >= BUFFER_BYTES:
            await asyncio.to_thread(self._hash.update, data)
        else:
            self._hash.update(data)
        return data
