"""Frees needles that no name leads to, which a kill in the middle of a write or of a deletion leaves behind.

Volumes only supply candidates: what is misread here is passed over, and the filer has the last word.
See journal/bytes-without-a-name.md.
"""

import asyncio
import logging
from pathlib import Path

from kinmul.errors import Unavailable
from kinmul.store.node.calls import Calls
from kinmul.store.node.labels import Label
from kinmul.store.node.tally import Tally
from kinmul.store.node.volumes import labels_in

log = logging.getLogger(__name__)

PAUSE_S = 0.005  # after each needle, so that writes come first
RETRY_S = 60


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
        """False if some needle could not be looked up or freed."""
        freed, failure = 0, None
        for index in sorted(self._volumes.glob("*_*.idx")):
            for label in await asyncio.to_thread(labels_in, index):
                try:
                    if await self._is_orphan(label):
                        await self._calls.free(label.file_id)
                        freed += 1
                except Unavailable as error:
                    failure = error
                await asyncio.sleep(PAUSE_S)
        log.info("swept the volumes, and freed %d objects that had lost their names", freed)
        if failure:
            log.warning("the sweep had to leave objects that it could not look up or free: %s", failure)
        return failure is None

    async def _is_orphan(self, label: Label) -> bool:
        """Asks what every reader asks. A needle that its own key does not lead to can never be read again.

        A write's time is published before its bytes are sent, so a wrong clock can only make this wait.
        """
        if any(intake.awaiting_name_since_ns <= label.began_ns for intake in self._tally.intakes):
            return False
        return label.file_id not in await self._calls.file_ids(label.key)
