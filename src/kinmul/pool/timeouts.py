"""How long to wait for an answer, where a whole pool may be overloaded together."""

from collections import deque


class AdaptiveTimeout:
    """A few times the delay that most answers keep within.

    A fixed limit fails twice over when all are slow: the healthy are taken for dead, and doing their work
    again slows everyone further. The few that really stall are too few to move the quantile.
    """

    QUANTILE = 0.8
    FACTOR = 5.0
    MOST_S = 20.0

    def __init__(self) -> None:
        self._delays: deque[float] = deque(maxlen=200)
        self._extra_s: float | None = 0.0

    def observe(self, delay_s: float) -> None:
        self._delays.append(max(0.0, delay_s))
        self._extra_s = None

    @property
    def extra_s(self) -> float:
        """To add to what would be enough on an idle pool."""
        if self._extra_s is None:
            usual = sorted(self._delays)[int(self.QUANTILE * (len(self._delays) - 1))]
            self._extra_s = min(self.MOST_S, self.FACTOR * usual)
        return self._extra_s
