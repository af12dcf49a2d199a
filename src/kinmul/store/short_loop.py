"""An event loop for a command that asks the store a few things and then goes on without a loop.

The S3 library works in threads of its own, which cannot be joined. A request that was given up, such as the
slower of two tries, can hand in its answer just after the loop has closed. An ordinary loop raises then, and
the library prints that as a traceback.
"""

import asyncio
import contextlib
from collections.abc import Coroutine
from typing import Any, TypeVar

T = TypeVar("T")


class _Loop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, *args: Any, **options: Any) -> Any:  # type: ignore[override]
        with contextlib.suppress(RuntimeError):  # it is closed, so nobody waits for that answer
            return super().call_soon_threadsafe(*args, **options)


def run(work: Coroutine[Any, Any, T]) -> T:
    """Runs the coroutine as `asyncio.run` does, but quietly drops an answer that comes after the end."""
    with asyncio.Runner(loop_factory=_Loop) as runner:
        return runner.run(work)
