"""Frees needles that no name leads to, which a kill in the middle of a write or of a deletion leaves behind.

Volumes only supply candidates: what is misread here is passed over, and `Needles` has the last word.
See journal/bytes-without-a-name.md.
"""

import asyncio
import contextlib
import logging
import os
import struct
from pathlib import Path

from kinmul.errors import Unavailable
from kinmul.store.node.needles import Needle, Needles

log = logging.getLogger(__name__)

PAUSE_S = 0.005  # after each needle, so that writes come first
RETRY_S = 60
_INDEX_ENTRY = struct.Struct(">QIBi")  # number; offset in eights of bytes, low part and high; size
_HEADER = struct.Struct(">16xI")  # cookie, number, size, and the length of the data that follows
_LABEL = struct.Struct("x256p")  # after the data: flags, and a length in one byte


async def keep_sweeping(volumes: Path, needles: Needles, every_s: float) -> None:
    while True:
        complete = await sweep(volumes, needles)
        await asyncio.sleep(every_s if complete else min(every_s, RETRY_S))


async def sweep(volumes: Path, needles: Needles) -> bool:
    """False if some needle could not be asked about."""
    freed, failure = 0, None
    for index in sorted(volumes.glob("*_*.idx")):
        for needle in await asyncio.to_thread(_needles_in, index):
            try:
                freed += await needles.free_if_nameless(needle)
            except Unavailable as error:
                failure = error
            await asyncio.sleep(PAUSE_S)
    if freed:
        log.info("freed %d objects that had lost their names", freed)
    if failure:
        log.warning("the sweep kept objects whose names could not be looked up: %s", failure)
    return failure is None


def _needles_in(index: Path) -> list[Needle]:
    with contextlib.suppress(FileNotFoundError), index.with_suffix(".dat").open("rb") as volume:
        found = (_needle_at(volume.fileno(), offset) for offset in _offsets(index.read_bytes()))
        return [needle for needle in found if needle]
    return []  # a compaction has just removed it


def _offsets(index: bytes) -> list[int]:
    """Of the needles that are not deleted. The last entry for a number is the one that holds."""
    entries = _INDEX_ENTRY.iter_unpack(index[: len(index) - len(index) % _INDEX_ENTRY.size])
    last = {number: (8 * (high << 32 | low), size) for number, low, high, size in entries}
    return [offset for offset, size in last.values() if size > 0]


def _needle_at(volume: int, offset: int) -> Needle | None:
    def read(shape: struct.Struct, at: int) -> bytes:
        return os.pread(volume, shape.size, at).ljust(shape.size, b"\0")

    (length,) = _HEADER.unpack(read(_HEADER, offset))
    (label,) = _LABEL.unpack(read(_LABEL, offset + _HEADER.size + length))
    return Needle.labelled(label.decode(errors="replace"))
