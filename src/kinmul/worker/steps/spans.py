"""What a leader notes for its job's timeline."""

import time
from collections import deque

from kinmul.protocol.steps import Span

MOST = 10_000  # that wait for an owner


class Spans:
    """Each ends when it is added, and `began` by the monotonic clock."""

    def __init__(self) -> None:
        self._single: deque[Span] = deque(maxlen=MOST)
        self._joined: dict[tuple[str, str, str], Span] = {}

    def add(self, worker: str, kind: str, step: int, began: float) -> None:
        self._single.append(Span(worker, kind, step, began, time.monotonic(), "done"))

    def join(self, worker: str, kind: str, step: int, began: float, outcome: str) -> None:
        """Like ones become a single span until they are taken, or each step would have a hundred."""
        span = Span(worker, kind, step, began, time.monotonic(), outcome)
        if earlier := self._joined.get(key := (worker, kind, outcome)):
            span = Span(*earlier[:4], *span[4:])
        self._joined[key] = span

    def take(self) -> tuple[Span, ...]:
        """Those that are new, with their times counted from now."""
        now, spans = time.monotonic(), [*self._single, *self._joined.values()]
        self._single.clear()
        self._joined.clear()
        return tuple(each._replace(start_s=each.start_s - now, end_s=each.end_s - now) for each in spans)
