"""How long to wait for an answer, where a whole pool may be overloaded together."""

from bisect import bisect
from collections import deque


class AdaptiveTimeout:
    """A few times the delay that most answers keep within.

    A fixed limit fails twice over when all are slow: the healthy are taken for dead, and doing their work
    again slows everyone further. The few that really stall are too few to move the quantile.
    """

    QUANTILE = 0.8
    FACTOR = 5.0
    MOST_S = 20.0
    NEARLY_ALL, BRIEF_S = 0.99, 0.3  # so many of the delays up to that long are no silence

    def __init__(self) -> None:
        self._delays: deque[float] = deque(maxlen=200)
        self._sorted: list[float] | None = [0.0]

    def observe(self, delay_s: float) -> None:
        self._delays.append(max(0.0, delay_s))
        self._sorted = None

    @property
    def extra_s(self) -> float:
        """To add to what would be enough on an idle pool."""
        delays = self._sorted = self._sorted or sorted(self._delays)
        return min(self.MOST_S, self.FACTOR * delays[int(self.QUANTILE * (len(delays) - 1))])

    @property
    def extra_for_silence_s(self) -> float:
        """As `extra_s`, for a wait so short that full links or busy cores would often outlast it."""
        extra_s, delays = self.extra_s, self._sorted or []
        brief = bisect(delays, self.BRIEF_S)
        return max(extra_s, delays[int(self.NEARLY_ALL * brief)] if brief else 0)
