"""Planning for a coordinator that gets many small jobs."""

import asyncio
import time
from collections import deque

from msgspec.structs import replace

from kinmul.planning.census import Census
from kinmul.planning.costs import Forecast, tile_count
from kinmul.planning.plan import Plan, Request

CROWD = 16  # jobs a second. It is a rate, and not the number that run, so that it holds once they are quick
KEPT_S = 2.0
FEW_TILES = 1000  # the plan of a larger job takes memory, and little of its time

Planned = tuple[Plan, Forecast]


class RecentPlans:
    def __init__(self) -> None:
        self._kept: dict[tuple[object, ...], Planned] = {}
        self._accepted_at: deque[float] = deque(maxlen=CROWD)

    def accepted(self) -> None:
        self._accepted_at.append(time.monotonic())

    def as_of_now(self, request: Request) -> Request:
        is_crowded = len(self._accepted_at) == CROWD and time.monotonic() - self._accepted_at[0] < 1
        return replace(request, crowded=is_crowded)

    def get(self, request: Request, pool: Census) -> Planned | None:
        """What was just made for the same request on such a pool."""
        return self._kept.get(_key(request, pool))

    def keep(self, request: Request, pool: Census, planned: Planned) -> None:
        if tile_count(planned[0]) <= FEW_TILES:
            self._kept[key := _key(request, pool)] = planned
            asyncio.get_running_loop().call_later(KEPT_S, self._kept.pop, key, None)


def _key(request: Request, pool: Census) -> tuple[object, ...]:
    return request, len(pool.workers), len(pool.live), pool.capacity.cores, pool.capacity.least_memory_bytes
