"""Frees needles that no name leads to, which a kill in the middle of a write or of a deletion leaves behind.

Volumes only supply candidates: what is misread here is passed over, and the filer has the last word.
See journal/bytes-without-a-name.md.
"""

import asyncio
import contextlib
import logging
import os
import struct
from pathlib import Path

from kinmul.errors import Unavailable
from kinmul.store.node.calls import Calls
from kinmul.store.node.labels import Label
from kinmul.store.node.tally import Tally

log = logging.getLogger(__name__)

PAUSE_S = 0.005  # after each needle, so that writes come first
RETRY_S = 60
_INDEX_ENTRY = struct.Struct(">QIBi")  # number; offset in eights of bytes, low part and high; size
_HEADER = struct.Struct(">16xI")  # cookie, number, size, and the length of the data that follows
_LABEL = struct.Struct("x256p")  # after the data: flags, and a length in one byte


class Sweeper:
    def __init__(self, volumes: Path, calls: Calls, tally: Tally) -> None:
        self._volumes = volumes
        self._calls = calls
        self._tally = tally

    async def keep(self, every_s: float) -> None:
        while True:
            complete = await self.sweep()
            await asyncio.sleep(every_s if complete else min(every_s, RETRY_S))

    async def sweep(self) -> bool:
        """False if some needle could not be asked about."""
        freed, failure = 0, None
        for index in sorted(self._volumes.glob("*_*.idx")):
            for label in await asyncio.to_thread(_labels_in, index):
                try:
                    if await self._is_orphan(label):
                        await self._calls.free(label.file_id)
                        freed += 1
                except Unavailable as error:
                    failure = error
                await asyncio.sleep(PAUSE_S)
        log.info("swept the volumes, and freed %d objects that had lost their names", freed)
        if failure:
            log.warning("the sweep kept objects whose names could not be looked up: %s", failure)
        return failure is None

    async def _is_orphan(self, label: Label) -> bool:
        """Asks what every reader asks. A needle that its own key does not lead to can never be read again.

        A write's time is published before its bytes are sent, so a wrong clock can only make this wait.
        """
        if any(intake.awaiting_name_since_ns <= label.began_ns for intake in self._tally.intakes):
            return False
        return label.file_id not in await self._calls.file_ids(label.key)


def _labels_in(index: Path) -> list[Label]:
    with contextlib.suppress(FileNotFoundError), index.with_suffix(".dat").open("rb") as volume:
        found = (_label_at(volume.fileno(), offset) for offset in _offsets(index.read_bytes()))
        return [label for label in found if label]
    return []  # a compaction has just removed it


def _offsets(index: bytes) -> list[int]:
    """Of the needles that are not deleted. The last entry for a number is the one that holds."""
    entries = _INDEX_ENTRY.iter_unpack(index[: len(index) - len(index) % _INDEX_ENTRY.size])
    last = {number: (8 * (high << 32 | low), size) for number, low, high, size in entries}
    return [offset for offset, size in last.values() if size > 0]


def _label_at(volume: int, offset: int) -> Label | None:
    def read(shape: struct.Struct, at: int) -> bytes:
        return os.pread(volume, shape.size, at).ljust(shape.size, b"\0")

    (length,) = _HEADER.unpack(read(_HEADER, offset))
    (label,) = _LABEL.unpack(read(_LABEL, offset + _HEADER.size + length))
    return Label.parse(label.decode(errors="replace"))
