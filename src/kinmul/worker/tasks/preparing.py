"""Making what all the tiles of a band share, such as its sketch, before any of them takes its turn.

Tiles that come together have the same bands. If they waited for a band within their turns, one thread would
work on it while the others' places stood empty.
"""

from collections.abc import Awaitable, Callable, Hashable, Iterable
from functools import partial
from typing import Any, NamedTuple

from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks.batches import side_by_side
from kinmul.worker.tasks.context import JobContext


class Need(NamedTuple):
    key: Hashable
    look_up: Callable[[Any], object]  # in the cache that keeps it, by its key. None if it is not there
    make: Callable[[Effort], Awaitable[object]]  # and put it there


async def prepare(context: JobContext, needs: Iterable[Need], effort: Effort) -> None:
    """Makes those that are lacking, each in a turn of its own. So the caller must not have a turn.

    This only saves time. A tile makes again whatever has been evicted when its turn comes.
    """
    if lacking := [need for need in needs if need.look_up(need.key) is None]:
        await side_by_side(partial(_make, context), lacking, effort)


async def _make(context: JobContext, need: Need, effort: Effort) -> None:
    async with context.preparing[need.key]:
        if need.look_up(need.key) is None:
            async with context.tile_turn(effort, only_checks=True):
                await need.make(effort)
