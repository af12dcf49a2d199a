"""Getting one answer out of several servers, any of which may be dead, frozen or only slow.

A frozen server accepts connections and says nothing, so it looks just like a slow one. Instead of choosing a
timeout that is wrong for one of them, a late request is sent to the next server too, and the first answer
wins. Every request must therefore be safe to repeat.
"""

import logging
import queue
import random
import threading
import time
from collections.abc import Callable, Sequence
from typing import TypeVar
from urllib.parse import urlsplit

from kinmul.errors import Unavailable

T = TypeVar("T")

FIRST_REST_S = 0.05
LONGEST_REST_S = 2.0
WARN_AFTER_S = 3.0

log = logging.getLogger(__name__)


class TryAgain(Exception):
    """This server gave no answer, but another or a later try may."""


def address(url: str) -> str:
    """Host and port. The rest of a signed URL is a secret, and stays out of messages."""
    return urlsplit(url).netloc


class Failover:
    """Remembers which servers let requests down, and asks those last for `grudge_s`."""

    def __init__(self, kind: str, grudge_s: float) -> None:
        self._kind = kind
        self._grudge_s = grudge_s
        self._failed_at: dict[str, float] = {}

    def first_answer(
        self, urls: Sequence[str], attempt: Callable[[str], T], *, late_s: float, patience_s: float
    ) -> T:
        """What `attempt` first returns or raises, other than `TryAgain`. Each URL has one try at a time."""
        began = now = time.monotonic()
        outcomes: queue.SimpleQueue[tuple[int, T | Exception]] = queue.SimpleQueue()
        rested_at = dict.fromkeys(range(len(urls)), now)  # holds only the URLs with no try under way
        troubles: dict[str, str] = {}
        next_try, rest_s, latest, warned = now, FIRST_REST_S, None, False
        while now < began + patience_s:
            if now >= next_try and latest is not None:
                self._blame(urls[latest], troubles, "silent")
                latest = None
            ready = [slot for slot, at in rested_at.items() if max(at, next_try) <= now]
            if ready:
                latest = min(ready, key=lambda slot: self._suspicion(urls[slot], now))
                del rested_at[latest]
                _start(attempt, urls[latest], latest, outcomes)
                next_try = now + late_s
            wake = min([began + patience_s, *(max(at, next_try) for at in rested_at.values())])
            try:
                slot, outcome = outcomes.get(timeout=max(0.0, wake - now))
            except queue.Empty:
                now = time.monotonic()
                continue
            if not isinstance(outcome, Exception):
                self._failed_at.pop(address(urls[slot]), None)
                return outcome
            if not isinstance(outcome, TryAgain):
                raise outcome
            now = time.monotonic()
            self._blame(urls[slot], troubles, str(outcome))
            rested_at[slot], rest_s = now + rest_s * random.uniform(0.5, 1), min(2 * rest_s, LONGEST_REST_S)
            if slot == latest:
                next_try, latest = now, None
            if not warned and now - began > WARN_AFTER_S:
                log.warning("no %s answers (%s); trying for %.0f s", self._kind, _list(troubles), patience_s)
                warned = True
        if latest is not None:
            troubles.setdefault(address(urls[latest]), "silent")
        raise Unavailable(f"no {self._kind} answered in {patience_s:.3g} s ({_list(troubles)})")

    def _blame(self, url: str, troubles: dict[str, str], why: str) -> None:
        self._failed_at[address(url)] = time.monotonic()
        troubles[address(url)] = why

    def _suspicion(self, url: str, now: float) -> float:
        failed_at = self._failed_at.get(address(url), 0.0)
        return failed_at if now - failed_at < self._grudge_s else 0.0


def _start(attempt: Callable[[str], T], url: str, slot: int, outcomes: queue.SimpleQueue) -> None:
    def run() -> None:
        try:
            outcomes.put((slot, attempt(url)))
        except Exception as error:
            outcomes.put((slot, error))

    # A daemon, since a try that lost the race must not keep the program from ending.
    threading.Thread(target=run, name="kinmul-request", daemon=True).start()


def _list(troubles: dict[str, str]) -> str:
    return "; ".join(f"{server}: {why}" for server, why in troubles.items())
