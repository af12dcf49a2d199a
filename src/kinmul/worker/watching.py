"""Each worker watches the next on a ring, so that no coordinator has to keep asking all of them.

What it finds is only a hint. A coordinator that is told of a silent worker calls that worker itself.
"""

import asyncio
import time
from bisect import bisect
from collections.abc import Awaitable, Callable, Sequence

from kinmul.pool.ring import MOST_WATCHED, place
from kinmul.pool.timeouts import AdaptiveTimeout
from kinmul.protocol.tasks import Address, Report

# Probes are rarer where workers share a core or answer slowly, since probing would add to that.
PROBE_EVERY_S, RAREST_PROBE_S = 0.1, 0.4
SILENT_S = 0.05  # without an answer, where most probes are answered promptly
STEP_S = 0.025
AGAIN_S = 3.0  # a worker that keeps stopping and starting is news only so often
MORE_STALLED = 0.2  # of its time
BUSY_S = 1.0  # of other coordinators' jobs. A shorter backlog would be over before it was known


class Watch:
    def __init__(self, name: str, probe: Callable[[Address], Awaitable[bool]], cores: float = 1) -> None:
        """`probe` says whether a worker answered, and may take long over one that is frozen."""
        self._name, self._probe, self._core_share = name, probe, min(1, cores)
        self._following: list[Address] = []
        self._probes: dict[Address, asyncio.Future[bool]] = {}  # that are overdue
        self._missed_at: dict[str, float] = {}  # when each was last announced
        self._announced: set[str] = set()  # those that have not answered since
        self._timeout = AdaptiveTimeout()

    @property
    def silent(self) -> tuple[tuple[str, float], ...]:
        """The workers that have lately failed to answer, each with a time that tells its silences apart."""
        return tuple(self._missed_at.items())

    @property
    def pause_s(self) -> float:
        """From one look to the next."""
        return min(RAREST_PROBE_S, max(PROBE_EVERY_S / self._core_share, self._timeout.extra_s))

    def see_pool(self, pool: Sequence[Address]) -> None:
        ring = sorted((each for each in pool if each.name != self._name), key=lambda each: place(each.name))
        after = bisect(ring, place(self._name), key=lambda each: place(each.name))
        self._following = (ring[after:] + ring[:after])[:MOST_WATCHED]

    async def look(self) -> None:
        """Probes the workers that follow this one, up to the first that answers."""
        self._probes = {peer: probe for peer, probe in self._probes.items() if not probe.done()}
        missed = set()
        for peer in self._following:
            if peer not in self._probes and await self._answers(peer):
                break
            missed.add(peer.name)
        now = time.monotonic()
        self._announced &= missed
        self._missed_at = {
            name: at for name, at in self._missed_at.items() if name in self._announced or at > now - AGAIN_S
        }
        for name in missed - self._missed_at.keys():
            self._missed_at[name] = now
            self._announced.add(name)

    async def _answers(self, peer: Address) -> bool:
        """It counts steps and not seconds, so that a pause of this worker's own is held against nobody."""
        began, probe = time.monotonic(), asyncio.ensure_future(self._probe(peer))
        patience_s = SILENT_S * self.pause_s / PROBE_EVERY_S + self._timeout.extra_for_silence_s
        for _ in range(round(patience_s / STEP_S)):
            if (await asyncio.wait([probe], timeout=STEP_S))[0]:
                self._timeout.observe(time.monotonic() - began)
                return probe.result()
        self._probes[peer] = probe
        probe.add_done_callback(lambda _: self._ended_late(time.monotonic() - began))
        return False

    def _ended_late(self, took_s: float) -> None:
        if took_s < self._timeout.BRIEF_S:  # a false alarm, which has cost every coordinator two calls
            self._timeout.observe(took_s)


def is_news(told: Report, now: Report) -> bool:
    """Whether a coordinator that was last told the one would act otherwise if it knew the other."""
    less, more = sorted(sum(load.remaining_s for load in each.loads) for each in (told, now))
    return (
        not set(now.silent) <= set(told.silent)
        or (now.lacks_room and not told.lacks_room)
        or now.stalled > told.stalled + MORE_STALLED
        or more > 2 * less + BUSY_S
        or bool(told.loads and not now.loads)
    )
