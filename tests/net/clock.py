"""An event loop whose clock jumps to the next timer, so that a busy machine cannot change what happens
first.
"""

import asyncio
import functools
import selectors
from collections.abc import Callable, Coroutine
from typing import Any

import pytest

TIMED_MODULES = ("kinmul.net.policy", "kinmul.worker.tasks.gathering")


class Clock(selectors.DefaultSelector):
    """It stands in for the module `time`. Code under it must not wait for sockets or threads."""

    now = 1000.0

    def monotonic(self) -> float:
        return self.now

    def sleep(self, seconds: float) -> None:
        self.now += seconds

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        assert timeout is not None, "every task waits for ever"
        self.sleep(timeout + 1e-6)  # a turn of the loop takes a little time too
        return super().select(0)


class SimulatedLoop(asyncio.SelectorEventLoop):
    def __init__(self, clock: Clock) -> None:
        self.clock = clock
        super().__init__(clock)

    def time(self) -> float:
        return self.clock.now


def in_simulated_time(test: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    @functools.wraps(test)
    def run(**fixtures: Any) -> None:
        clock = Clock()
        with pytest.MonkeyPatch.context() as patch:
            for module in TIMED_MODULES:
                patch.setattr(f"{module}.time", clock)
            with asyncio.Runner(loop_factory=lambda: SimulatedLoop(clock)) as runner:
                runner.run(test(**fixtures))

    return run
