"""Noticing that this worker's machine is overloaded, even while it has no work to be slow at.

It tries to wake at random moments. The share of those at which it cannot run is the share of time that it
would lose, however short each stall is.
"""

import asyncio
import math
import random
import time

BEAT_S = 0.1
MEMORY_S = 1.5
LATE_S = 0.005  # timers are good to a millisecond or two


class Pulse:
    def __init__(self) -> None:
        self.stalled = 0.0  # the share of recent time in which this process wanted to run and could not

    async def beat(self) -> None:
        while True:
            asked_s, began, cpu = BEAT_S * random.uniform(0.5, 1.5), time.monotonic(), time.process_time()
            await asyncio.sleep(asked_s)
            self.observe(asked_s, max(asked_s, time.monotonic() - began), time.process_time() - cpu)

    def observe(self, asked_s: float, slept_s: float, own_cpu_s: float) -> None:
        """A delay that this process's own work could explain counts only by its length."""
        lost = 1 if slept_s - asked_s > own_cpu_s + LATE_S else 1 - asked_s / slept_s
        self.stalled += (lost - self.stalled) * (1 - math.exp(-slept_s / MEMORY_S))
