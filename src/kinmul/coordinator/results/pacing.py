"""Slowing the archive while it makes the store's other requests wait. It has no clock and does no I/O.

The archiver makes one mark after another as it goes. A mark is three tiny requests, so whatever it takes
beyond its least is time in the store's queues. See journal/small-jobs-on-a-large-pool.md.
"""

import math

TOLERATED_S = 0.3  # of a mark's time in queues
FIRST_SHARE, LEAST_SHARE = 1 / 4, 1 / 8
SLOWER, FASTER = 0.5, 1.1


class Pace:
    def __init__(self) -> None:
        self.share = FIRST_SHARE  # of its streams, that the archive should use
        self._least_s = math.inf

    def marked(self, took_s: float, *, is_held_back: bool) -> None:
        """`is_held_back` says that the archive had more to send. Otherwise a quick mark proves nothing."""
        self._least_s = min(self._least_s, took_s)
        if took_s > self._least_s + TOLERATED_S:
            self.slow_down()
        elif is_held_back:
            self.share = min(1, self.share * FASTER)

    def slow_down(self) -> None:
        self.share = max(LEAST_SHARE, self.share * SLOWER)
