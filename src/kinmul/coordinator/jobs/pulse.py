"""Noticing within half a second that another coordinator has been killed, frozen or cut off from the ledger.

Each beats in the ledger from a thread of its own, so a busy event loop is not taken for a dead one. Silence
is counted in the observer's own beats, so a slow ledger or a starved observer accuses nobody. A mistake
repeats a little work, since epochs fence the former owner. See journal/quick-failovers.md.
"""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Iterable

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.ledger.database import Database
from kinmul.ledger.records.pulses import Pulses, Reading

log = logging.getLogger(__name__)

BEAT_S = 0.05
MISSED_BEATS = 7


class Silences:
    """Counts the beats that others have missed, once they have been heard on the ledger's present server."""

    def __init__(self) -> None:
        self._last = Reading("", {})
        self._missed: dict[str, int] = {}
        self._own_beats = 0  # on the present server

    def after(self, reading: Reading) -> dict[str, float]:
        """The coordinators that are silent, each with the least number of seconds for which it has been."""
        if reading.server != self._last.server:
            self._last, self._missed, self._own_beats = reading, {}, 0
        self._own_beats += 1
        for name, beats in reading.beats.items():
            if beats != self._last.beats.get(name):
                self._missed[name] = 0
            elif name in self._missed:
                self._missed[name] += 1
        self._last = reading
        return {name: missed * BEAT_S for name, missed in self._missed.items() if missed >= MISSED_BEATS}

    def unheard(self, names: Iterable[str]) -> dict[str, float]:
        """Returns for how many seconds each silent worker has been unheard, including those that have yet to
        find the present server.
        """
        missed = {name: self._missed.get(name, self._own_beats) for name in names}
        return {name: beats * BEAT_S for name, beats in missed.items() if beats >= MISSED_BEATS}


class Pulse:
    def __init__(self, config: Config, name: str) -> None:
        self.silent_s: dict[str, float] = {}  # as `Silences.after` last gave it
        self.unheard_s: dict[str, float] = {}  # likewise for `Silences.unheard`
        self._config, self._name = config, name
        self._noticed = asyncio.Event()

    async def run(self) -> None:
        """Beats until cancelled."""
        over = threading.Event()
        beating = self._beat(asyncio.get_running_loop(), over)
        threading.Thread(target=asyncio.run, args=(beating,), name="kinmul-pulse", daemon=True).start()
        try:
            await asyncio.Future()
        finally:
            over.set()

    async def silence(self) -> None:
        """Waits for a beat at which somebody is unheard."""
        await self._noticed.wait()
        self._noticed.clear()

    async def _beat(self, main: asyncio.AbstractEventLoop, over: threading.Event) -> None:
        with contextlib.closing(Database(self._config, size=1)) as database:
            pulses, silences = Pulses(database), Silences()
            while not over.is_set():
                try:
                    before, self.silent_s = self.silent_s, silences.after(await pulses.beat(self._name))
                except Exception as error:  # also while an old disk's tables are being migrated
                    if not isinstance(error, Unavailable):
                        log.warning("the ledger takes no beat: %s", error)
                    self.silent_s, self.unheard_s, silences = {}, {}, Silences()
                    await asyncio.sleep(MISSED_BEATS * BEAT_S)
                    continue
                for name in self.silent_s.keys() - before.keys():
                    log.warning("%s has fallen silent", name)
                self.unheard_s = silences.unheard(node.name for node in self._config.nodes_of("coordinator"))
                if self.unheard_s and not over.is_set():
                    main.call_soon_threadsafe(self._noticed.set)
                await asyncio.sleep(BEAT_S)
