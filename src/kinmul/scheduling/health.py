"""What a coordinator has learnt about its workers' health. It outlives the jobs that found it out.

All of it is a hint, which decides who is asked first and never which answer is accepted. Each ailment ends by
itself, or as soon as the worker shows that it has recovered, since passing a worker over costs its cache.
"""

import math
import statistics
from collections import deque
from enum import Enum, auto

STALLED = 0.2  # the least share of its time that a worker must have waited for a core to count as slow
SLOW_FACTOR = 2.5  # times as long as most workers take to get a second of CPU
SLOW_S = 2.3  # unless it reports sooner, as it is asked to
LEAST_CPU_S = 0.02  # in a report, to tell how long the worker took to get it


class Ailment(Enum):
    SLOW = auto()  # short of CPU, or missed by another worker
    SILENT = auto()  # it has not answered a call that it had to answer at once


class Health:
    def __init__(self) -> None:
        self._ailing: dict[str, dict[Ailment, float]] = {}  # until when
        self._stalls: deque[float] = deque([0.0] * 5, maxlen=31)
        self._stretches: deque[float] = deque([1.0] * 5, maxlen=31)

    def is_unwell(self, name: str, now: float) -> bool:
        return name in self._ailing and max(self._ailing[name].values()) > now

    def has(self, name: str, ailment: Ailment, now: float) -> bool:
        return name in self._ailing and self._ailing[name].get(ailment, now) > now

    def unwell(self, now: float) -> list[str]:
        self._ailing = {name: each for name, each in self._ailing.items() if max(each.values()) > now}
        return list(self._ailing)

    def suspect(self, name: str, now: float) -> None:
        """Another worker has missed it, or it is back from a silence that may well come again."""
        self._note(name, Ailment.SLOW, now + SLOW_S)

    def fell_silent(self, name: str) -> None:
        self._note(name, Ailment.SILENT, math.inf)

    def reported(self, name: str, stalled: float, cpu_s: float, wall_s: float, now: float) -> None:
        """Slow means short of CPU. A late task says less: it may only have waited for its inputs."""
        slow = _stands_out(self._stalls, stalled, least=STALLED)
        if cpu_s > LEAST_CPU_S:
            slow |= _stands_out(self._stretches, wall_s / cpu_s)
        self._cure(name, Ailment.SILENT)
        if slow:
            self._note(name, Ailment.SLOW, now + SLOW_S)
        else:
            self._cure(name, Ailment.SLOW)

    def forget(self, name: str) -> None:
        """Its process has ended."""
        self._ailing.pop(name, None)

    def _note(self, name: str, ailment: Ailment, until: float) -> None:
        self._ailing.setdefault(name, {})[ailment] = until

    def _cure(self, name: str, ailment: Ailment) -> None:
        if (ailments := self._ailing.get(name)) and ailments.pop(ailment, None) is not None and not ailments:
            del self._ailing[name]


def _stands_out(recent: deque[float], value: float, least: float = 0) -> bool:
    recent.append(value)
    return value > least and value > SLOW_FACTOR * statistics.median(recent)
