"""Noticing that this worker's machine is overloaded, even while it has no work to be slow at."""

import asyncio
import math
import time

BEAT_S = 0.1
MEMORY_S = 1.5


class Pulse:
    def __init__(self) -> None:
        self.stalled = 0.0  # the share of recent time in which this process wanted to run and could not

    async def beat(self) -> None:
        while True:
            began = time.monotonic()
            await asyncio.sleep(BEAT_S)
            slept = max(BEAT_S, time.monotonic() - began)
            self.stalled += (1 - BEAT_S / slept - self.stalled) * (1 - math.exp(-slept / MEMORY_S))
