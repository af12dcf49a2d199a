"""Racing another worker's result against this one's own, so that neither outlasts the wait."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

T = TypeVar("T")

LOOK_S = 0.1


async def helped_or_own(
    helped: Awaitable[T], own: Callable[[], Awaitable[T]], is_late: Callable[[], bool]
) -> T:
    """Another worker's result. If that fails or is late, this one does the work too, and the first wins."""
    asking = asyncio.ensure_future(helped)
    tasks = [asking]
    try:
        while not (asking.done() or is_late()):
            await asyncio.wait(tasks, timeout=LOOK_S)
        if not asking.done() or asking.exception():
            tasks.append(asyncio.ensure_future(own()))
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return asking.result() if asking.done() and not asking.exception() else await tasks[1]
    finally:
        for task in tasks:
            task.cancel()
