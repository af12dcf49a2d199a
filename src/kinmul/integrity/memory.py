"""The last number that a coordinator saw the ledger issue, kept in its folder and beside that.

That makes it a witness also after it has restarted. To forget raises no alarm, and to remember wrongly would
stop the service. So a file that is damaged or cannot be written only leaves it silent.
"""

import asyncio
import contextlib
import logging
import os
from collections import Counter
from pathlib import Path

import msgspec
from blake3 import blake3

from kinmul import disks
from kinmul.ledger.marks import Marks, now

FILE = "last-marks"
WRITE_S = 1.0  # for which an answer may wait, so that a hung disk stops nothing
_LEDGERS = 4  # the latest are kept; with their digest they fit one sector, which is written in place
_SECTOR = 512

log = logging.getLogger(__name__)


class Memory:
    def __init__(self, ledger: Marks, directory: Path, *copies: Path) -> None:
        self._paths, self._seen = [directory / FILE, *copies], ledger.state.seen
        for path in self._paths:
            self._seen |= Counter(_read(path))
        self._saved = Counter[str]()  # in every file. What was only read may never have been synced
        self._saving: asyncio.Task[None] | None = None
        self._written = asyncio.Event()  # at the end of each attempt
        self._began, self._failed = 0.0, False
        ledger.on_seen = self._save_soon

    async def saved(self) -> bool:
        """Waits until all that was seen is in every file, or the disk has had its time. True if it is."""
        wanted = self._latest()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(self._began + WRITE_S):
                while self._saving and not self._saving.done() and not wanted <= self._saved:
                    self._written.clear()
                    await self._written.wait()
        return wanted <= self._saved

    def _latest(self) -> Counter[str]:
        return Counter(dict((+self._seen).most_common(_LEDGERS)))

    def _save_soon(self) -> None:
        if self._saving is None or self._saving.done():
            self._began, self._saving = now(), asyncio.create_task(self._save())

    async def _save(self) -> None:
        while (latest := self._latest()) != self._saved:
            self._began = now()
            writes = (asyncio.to_thread(_write, path, dict(latest)) for path in self._paths)
            errors = [error for error in await asyncio.gather(*writes, return_exceptions=True) if error]
            self._written.set()
            if errors:
                if not self._failed:
                    log.warning("this coordinator cannot note how far the ledger has come: %s", errors[0])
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
