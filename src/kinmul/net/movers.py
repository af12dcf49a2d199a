"""The threads that encrypt, copy and hash large bodies for a process's event loop.

They never wait for a disk, so a slow one holds up no transfer. Unlike an executor, they can tell whether one
of them is free. See journal/chunks-off-the-event-loop.md.
"""

import asyncio
import contextlib
import queue
import threading
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")

MOST = 6  # threads, which start when they are first needed

_errands: queue.SimpleQueue[tuple[Callable[[], Any], asyncio.Future[Any]]] = queue.SimpleQueue()
_unfinished: set[asyncio.Future[Any]] = set()
_threads: list[threading.Thread] = []


def run(errand: Callable[[], T]) -> asyncio.Future[T]:
    """Has a mover call `errand`. Cancelling the future does not stop that."""
    if len(_threads) < min(MOST, len(_unfinished) + 1):
        try:
            (thread := threading.Thread(target=_serve, name="kinmul-mover", daemon=True)).start()
            _threads.append(thread)
        except RuntimeError:  # the machine has no thread left
            if not _threads:
                raise
    _unfinished.add(outcome := asyncio.get_running_loop().create_future())
    _errands.put((errand, outcome))
    return outcome


def are_all_busy() -> bool:
    return len(_unfinished) >= MOST or len(_unfinished) > len(_threads)


def _serve() -> None:
    while True:
        _do(*_errands.get())


def _do(errand: Callable[[], T], outcome: asyncio.Future[T]) -> None:
    try:
        settle = partial(outcome.set_result, errand())
    except Exception as error:
        # Its traceback would keep the errand's bytes in a cycle, until the collector comes.
        settle = partial(outcome.set_exception, error.with_traceback(None))
    _unfinished.remove(outcome)
    with contextlib.suppress(RuntimeError):  # the loop has ended
        outcome.get_loop().call_soon_threadsafe(lambda: None if outcome.cancelled() else settle())
