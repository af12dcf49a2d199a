"""What a coordinator has learnt about its workers' health. It outlives the jobs that found it out.

An ailment is a hint, which decides who is asked first and never which answer is accepted. It ends by
itself, or as soon as the worker shows that it has recovered, since passing a worker over costs its cache.
"""

import math
import statistics
from collections import deque
from dataclasses import dataclass
from enum import Enum, auto

STALLED = 0.2  # the least share of its time that a worker must have waited for a core to count as slow
SLOW_FACTOR = 2.5  # times as long as most workers take to get a second of CPU
SLOW_S = 2.3  # unless it reports sooner, as it is asked to
LEAST_CPU_S = 0.02  # in a report, to tell how long the worker took to get it
# A job rests a worker whose task has failed. The rest doubles for as long as it fails while others do not.
REST_S, LONGEST_REST_S = 1.0, 32.0
LONGEST_AVOIDED_S = (
    8.0  # new jobs avoid it for as long, up to this. Trying it again costs one job a straggler
)
PASSED_BY = 2  # jobs in a row that had no use for any of its work, after which it counts as failing


class Ailment(Enum):
    SLOW = auto()  # short of CPU, or missed by another worker
    SILENT = auto()  # it has not answered a call that it had to answer at once
    FAILING = auto()  # its tasks fail, hang or cannot be fetched, where those of others succeed


@dataclass(slots=True)
class _Failures:
    """Of one worker, since it last held a verified tile."""

    rest_s: float = REST_S
    doubled_at: float = -math.inf
    passed_by: int = 0


class Health:
    def __init__(self) -> None:
        self._ailing: dict[str, dict[Ailment, float]] = {}  # until when
        self._failures: dict[str, _Failures] = {}
        # By checker: the machines whose tiles it has found damaged since it last passed one.
        self.misheard: dict[str, list[str]] = {}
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
        """Another worker has missed it."""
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

    def rest_s(self, name: str) -> float:
        return self._failures[name].rest_s if name in self._failures else REST_S

    def failed(self, name: str, now: float) -> None:
        """Several jobs that meet the same failure count as one."""
        failures = self._failures.setdefault(name, _Failures())
        if now >= failures.doubled_at + failures.rest_s / 2:
            failures.rest_s, failures.doubled_at = min(2 * failures.rest_s, LONGEST_REST_S), now
        self._note(name, Ailment.FAILING, now + min(failures.rest_s, LONGEST_AVOIDED_S))

    def passed(self, name: str, now: float) -> None:
        """A job has ended without any of the tiles that this worker was the first to make or to check."""
        failures = self._failures.setdefault(name, _Failures())
        failures.passed_by += 1
        if failures.passed_by >= PASSED_BY:
            self.failed(name, now)

    def succeeded(self, name: str) -> None:
        if self._failures.pop(name, None):
            self._cure(name, Ailment.FAILING)

    def forget(self, name: str) -> None:
        """Its process has ended."""
        self._ailing.pop(name, None)
        self._failures.pop(name, None)

    def _note(self, name: str, ailment: Ailment, until: float) -> None:
        self._ailing.setdefault(name, {})[ailment] = until

    def _cure(self, name: str, ailment: Ailment) -> None:
        if (ailments := self._ailing.get(name)) and ailments.pop(ailment, None) is not None and not ailments:
            del self._ailing[name]


def _stands_out(recent: deque[float], value: float, least: float = 0) -> bool:
    recent.append(value)
    return value > least and value > SLOW_FACTOR * statistics.median(recent)
