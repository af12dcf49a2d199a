"""The last number that a coordinator saw the ledger issue, kept on its own disk.

That makes it a witness also after it has restarted, for when the store is away. To forget is safe, and to
remember wrongly would stop the service. So a file that is damaged or cannot be written only leaves it silent.
"""

import asyncio
import logging
import os
import time
from collections import Counter
from pathlib import Path

import msgspec
from blake3 import blake3

from kinmul import disks
from kinmul.ledger.marks import Marks

FILE = "last-marks"
WRITE_S = 1.0  # for which an answer may wait, so that a hung disk stops nothing
_LEDGERS = 4  # the latest are kept; with their digest they fit one sector, which is written in place
_SECTOR = 512

log = logging.getLogger(__name__)


class Memory:
    def __init__(self, ledger: Marks, directory: Path) -> None:
        self._path, self._seen = directory / FILE, ledger.seen
        self._saved = _read(self._path)
        self._seen |= Counter(self._saved)
        self._saving: asyncio.Task[None] | None = None
        self._began, self._failed = 0.0, False
        ledger.on_seen = self._save_soon

    async def saved(self) -> None:
        """Returns once all that was seen is on the disk, or the disk has had its time."""
        if self._saving and (left_s := self._began + WRITE_S - time.monotonic()) > 0:
            await asyncio.wait([self._saving], timeout=left_s)

    def _save_soon(self) -> None:
        if self._saving is None or self._saving.done():
            self._began, self._saving = time.monotonic(), asyncio.create_task(self._save())

    async def _save(self) -> None:
        while (latest := dict((+self._seen).most_common(_LEDGERS))) != self._saved:
            self._began = time.monotonic()
            try:
                await asyncio.to_thread(_write, self._path, latest)
            except OSError as error:
                if not self._failed:
                    log.warning("this coordinator cannot note how far the ledger has come: %s", error)
                self._failed = True
                return
            self._saved, self._failed = latest, False


def _read(path: Path) -> dict[str, int]:
    try:
        digest, _, text = path.read_bytes().strip().partition(b" ")
    except OSError:
        return {}
    is_sound = blake3(text).hexdigest().encode() == digest
    return msgspec.json.decode(text, type=dict[str, int]) if is_sound else {}


def _write(path: Path, seen: dict[str, int]) -> None:
    text, is_new = msgspec.json.encode(seen), not path.exists()
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
        file.write((blake3(text).hexdigest().encode() + b" " + text).ljust(_SECTOR))
        file.truncate()
        os.fdatasync(file.fileno())
    if is_new:
        disks.sync(path.parent)
