"""A clock and machines that exist only as numbers, for `dry_traffic`."""

import heapq
import itertools
from collections.abc import Callable
from functools import partial

from benchmarks.spells import Impairment, Spell

Action = Callable[[], None]


class Clock:
    def __init__(self) -> None:
        self.now = 0.0
        self._events: list[tuple[float, int, Action]] = []
        self._count = itertools.count()

    def after(self, delay_s: float, action: Action) -> None:
        heapq.heappush(self._events, (self.now + delay_s, next(self._count), action))

    def run(self) -> None:
        while self._events:
            self.now, _, action = heapq.heappop(self._events)
            action()


class Machine:
    """Shares its cores equally among what is running."""

    def __init__(self, clock: Clock, cores: float) -> None:
        self.busy_s = 0.0
        self._clock = clock
        self._cores = cores
        self._left: dict[Action, float] = {}  # CPU seconds, by what follows them
        self._since = 0.0
        self._version = 0
        self._pace = 1.0
        self._spells: list[Spell] = []

    def suffer(self, spell: Spell) -> None:
        self._spells.append(spell)
        pace = 1 / spell.slowdown if spell.impairment == "slowed" else 0
        self._clock.after(spell.start, partial(self._set_pace, pace))
        self._clock.after(spell.end, partial(self._set_pace, 1))

    def ailment(self, at: float) -> Impairment | None:
        return next((spell.impairment for spell in self._spells if spell.start <= at < spell.end), None)

    def answers(self, at: float) -> bool:
        return self.ailment(at) in (None, "slowed")

    def run(self, cpu_s: float, then: Action) -> None:
        self._advance()
        self._left[then] = cpu_s
        self._await_next()

    def _set_pace(self, pace: float) -> None:
        self._advance()
        self._pace = pace
        self._await_next()

    def _speed(self) -> float:
        return self._pace * min(1, self._cores / max(1, len(self._left)))

    def _advance(self) -> None:
        each = (self._clock.now - self._since) * self._speed()
        self._since = self._clock.now
        self.busy_s += each * len(self._left)
        self._left = {then: left - each for then, left in self._left.items()}

    def _await_next(self) -> None:
        self._version += 1
        if self._left and self._pace:
            wait_s = max(0, min(self._left.values())) / self._speed()
            self._clock.after(wait_s, partial(self._finish, self._version))

    def _finish(self, version: int) -> None:
        if version == self._version:
            self._advance()
            del self._left[then := min(self._left, key=self._left.__getitem__)]
            self._await_next()
            then()
