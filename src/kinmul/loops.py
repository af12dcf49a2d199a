"""The owners of asyncio's tasks: of a background loop, of work that nobody awaits, and of a group."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from kinmul.errors import Refused, Unavailable

log = logging.getLogger(__name__)

T = TypeVar("T")

RETRY_S = 0.5

_unfinished: set[asyncio.Future[None]] = set()  # since asyncio itself keeps no task alive


async def keep_doing(step: Callable[[], Awaitable[object]], retry_s: float | None = None) -> None:
    """Calls `step` again whenever it returns or fails. A failure is logged, and takes nothing else down."""
    while True:
        try:
            await step()
            continue
        except (Unavailable, Refused) as error:
            log.warning("%s is put off: %s", step.__qualname__, error)
        except Exception:
            log.exception("%s failed", step.__qualname__)
        await asyncio.sleep(retry_s or RETRY_S)


def in_background(work: Awaitable[None]) -> None:
    _unfinished.add(task := asyncio.ensure_future(work))
    task.add_done_callback(_unfinished.discard)


async def all_of(works: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but if one fails the others are cancelled."""
    tasks = list(map(asyncio.ensure_future, works))
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
