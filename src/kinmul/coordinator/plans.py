"""Planning for a coordinator that gets many small jobs."""

import asyncio

from kinmul.planning.census import Census
from kinmul.planning.costs import Forecast, tile_count
from kinmul.planning.plan import Plan, Request

KEPT_S = 2.0
FEW_TILES = 1000  # the plan of a larger job takes memory, and little of its time

Planned = tuple[Plan, Forecast]


class RecentPlans:
    def __init__(self) -> None:
        self._kept: dict[tuple[object, ...], Planned] = {}

    def get(self, request: Request, pool: Census) -> Planned | None:
        """What was just made for the same request on such a pool."""
        return self._kept.get(_key(request, pool))

    def keep(self, request: Request, pool: Census, planned: Planned) -> None:
        if tile_count(planned[0]) <= FEW_TILES:
            self._kept[key := _key(request, pool)] = planned
            asyncio.get_running_loop().call_later(KEPT_S, self._kept.pop, key, None)


def _key(request: Request, pool: Census) -> tuple[object, ...]:
    return request, len(pool.workers), len(pool.live), pool.capacity.cores, pool.capacity.least_memory_bytes
