"""Getting one answer out of several servers, any of which may be dead, frozen or only slow.

A frozen server accepts connections and says nothing, so it looks just like a slow one. Instead of choosing a
timeout that is wrong for one of them, a late request is sent to the next server too, and the first answer
wins. Every request must therefore be safe to repeat.
"""

import logging
import queue
import random
import statistics
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar
from urllib.parse import urlsplit

from kinmul.errors import Unavailable

T = TypeVar("T")

LATE_S = 1.5  # beyond the time that a request's own work is expected to take
FIRST_REST_S = 0.05
LONGEST_REST_S = 2.0
WARN_AFTER_S = 3.0

log = logging.getLogger(__name__)


class TryAgain(Exception):
    """This server gave no answer, but another or a later try may."""


class Declined(TryAgain):
    """This server is well, but cannot serve this one request."""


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
        race = _Race(urls, attempt, late_s)
        deadline, warn_at = time.monotonic() + patience_s, time.monotonic() + WARN_AFTER_S
        while (now := time.monotonic()) < deadline:
            if late := race.newly_late(now):
                self._failed_at[address(late)] = now
            race.start_next(now, self._suspicion)
            if (ended := race.wait(deadline)) is None:
                continue
            url, outcome = ended
            if not isinstance(outcome, Exception):
                self._failed_at.pop(address(url), None)
                return outcome
            if not isinstance(outcome, TryAgain):
                raise outcome
            if not isinstance(outcome, Declined):
                self._failed_at[address(url)] = time.monotonic()
            if now > warn_at:
                log.warning("no %s answers (%s); still trying", self._kind, race.troubles())
                warn_at = deadline
        raise Unavailable(f"no {self._kind} answered in {patience_s:.3g} s ({race.troubles()})")

    def _suspicion(self, url: str) -> float:
        failed_at = self._failed_at.get(address(url), 0.0)
        return failed_at if time.monotonic() - failed_at < self._grudge_s else 0.0


class Gateways:
    """What a client has learnt of the store: which gateways fail, and how long a chunk takes on its link."""

    def __init__(self) -> None:
        self._failover = Failover("gateway of the store", grudge_s=30)
        self._recent_s: deque[float] = deque([0.5], maxlen=16)

    def first_answer(self, urls: list[str], attempt: Callable[[str], T], patience_s: float) -> T:
        # Late is relative: on a slow link a fixed limit would send every chunk twice, and slow it further.
        late_s = max(LATE_S, 4 * statistics.median(self._recent_s.copy()))
        if len(urls) == 1:
            urls = urls * 2  # behind an operator's one endpoint, a second try may reach another server
        began = time.monotonic()
        answer = self._failover.first_answer(urls, attempt, late_s=late_s, patience_s=patience_s + 4 * late_s)
        self._recent_s.append(time.monotonic() - began)
        return answer


class _Race(Generic[T]):
    """The tries of one request. A *slot* is a place in `urls`."""

    def __init__(self, urls: Sequence[str], attempt: Callable[[str], T], late_s: float) -> None:
        self._urls, self._attempt, self._late_s = urls, attempt, late_s
        self._outcomes: queue.SimpleQueue[tuple[int, T | Exception]] = queue.SimpleQueue()
        self._rested_at = dict.fromkeys(range(len(urls)), 0.0)  # of the slots with no try under way
        self._tries = [0] * len(urls)
        self._troubles: dict[str, str] = {}
        self._awaited: int | None = None  # the newest try, until it fails or is late
        self._next_try = 0.0

    def newly_late(self, now: float) -> str | None:
        if self._awaited is None or now < self._next_try:
            return None
        url, self._awaited = self._urls[self._awaited], None
        return url

    def start_next(self, now: float, suspicion: Callable[[str], float]) -> None:
        ready = [slot for slot, at in self._rested_at.items() if max(at, self._next_try) <= now]
        if not ready:
            return
        slot = min(ready, key=lambda slot: (self._tries[slot], suspicion(self._urls[slot])))
        del self._rested_at[slot]
        self._tries[slot] += 1
        self._troubles.setdefault(address(self._urls[slot]), "silent")
        # The more that are late together, the likelier it is that all are busy, and more tries make it worse.
        others = len(self._urls) - len(self._rested_at) - 1
        self._awaited, self._next_try = slot, now + self._late_s * 3 ** min(others, 6)
        # A daemon, since a try that lost the race must not keep the program from ending.
        threading.Thread(target=self._try, args=(slot,), name="kinmul-request", daemon=True).start()

    def wait(self, deadline: float) -> tuple[str, T | Exception] | None:
        """A try that ended, or None once it is time for another."""
        wake = min([deadline, *(max(at, self._next_try) for at in self._rested_at.values())])
        try:
            slot, outcome = self._outcomes.get(timeout=max(0.0, wake - time.monotonic()))
        except queue.Empty:
            return None
        rest_s = min(LONGEST_REST_S, FIRST_REST_S * 2 ** min(self._tries[slot] - 1, 10))
        self._rested_at[slot] = time.monotonic() + rest_s * random.uniform(0.5, 1)
        if isinstance(outcome, TryAgain):
            self._troubles[address(self._urls[slot])] = str(outcome)
        if slot == self._awaited:
            self._awaited, self._next_try = None, 0.0
        return self._urls[slot], outcome

    def troubles(self) -> str:
        return "; ".join(f"{server}: {why}" for server, why in self._troubles.items())

    def _try(self, slot: int) -> None:
        try:
            self._outcomes.put((slot, self._attempt(self._urls[slot])))
        except Exception as error:
            self._outcomes.put((slot, error))
