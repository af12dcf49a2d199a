"""What the maker and the checker of a tile have in common: threads, and a cache. It computes nothing."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.pc_relate import PcRelate
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks.context import JobContext, LimbKey

Array = NDArray[Any]
NO_PAIRS = np.empty((0, 9), np.int64)  # as a tile's `recounted`


class Finisher:
    def __init__(self, context: JobContext, effort: Effort) -> None:
        assert isinstance(context.plan.reducer, PcRelate) and context.plan.model
        self._context, self._effort, self._inputs = context, effort, context.equipment.inputs
        self._reducer, self._model, self._markers = (
            context.plan.reducer,
            context.plan.model,
            context.plan.markers,
        )

    async def _aside(self, work: Callable[..., Array], *arguments: object) -> Array:
        return await self._context.equipment.tile_threads.run(self._effort, partial(work, *arguments))

    async def _kept(self, make: Callable[..., Awaitable[Array]], *span: range) -> Array:
        """What `make` gives for the job or for this band. It is made again if the cache had no room."""
        context, name = self._context, f"{make.__qualname__} {span}"
        key, cache = LimbKey(context.job, self._model.digest, name), context.equipment.sketches
        async with context.totalling[name, range(0)]:
            if not isinstance(array := cache.get(key), np.ndarray):
                cache.put(key, array := await make(*span), array.nbytes)
        return array
