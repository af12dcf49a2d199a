"""Gets enough answers from several gateways, of which any may be dead, frozen or slow."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from kinmul.errors import Corrupt, Unavailable
from kinmul.store.gateway import Full, Gateway

T = TypeVar("T")

LEAST_PATIENCE_S = 0.2
MOST_PATIENCE_S = 5
SHUN_S = 5
MOST_BACKOFF_S = 1


@dataclass
class Outcome(Generic[T]):
    """What became of one request. A gateway in neither `values` nor `refusals` gave no answer."""

    values: dict[str, T] = field(default_factory=dict)
    refusals: dict[str, Corrupt | Full] = field(default_factory=dict)
    failures: dict[str, Unavailable] = field(default_factory=dict)

    def silence(self, gateways: Sequence[Gateway]) -> str:
        silent = [g.name for g in gateways if g.name not in self.values and g.name not in self.refusals]
        return "; ".join(str(self.failures.get(name, f"{name}: no reply")) for name in silent)


class Hedger:
    """Learns how long one kind of request takes, so that a busy store is not sent everything twice."""

    def __init__(self) -> None:
        self._usual_s = 0.05
        self._shunned_until: dict[str, float] = {}

    async def gather(
        self,
        gateways: Sequence[Gateway],
        attempt: Callable[[Gateway], Awaitable[T]],
        need: int,
        seconds: float,
    ) -> Outcome[T]:
        """Asks `need` gateways, and the next whenever one refuses, fails or is late.

        Returns once `need` have succeeded, once too many have refused, or after `seconds`.
        """
        outcome: Outcome[T] = Outcome()
        changed = asyncio.Event()
        began = time.monotonic()
        order = sorted(gateways, key=lambda gateway: self._shunned_until.get(gateway.name, 0) > began)
        asked: dict[str, float] = {}
        tasks: list[asyncio.Task[None]] = []
        try:
            while len(outcome.values) < need <= len(order) - len(outcome.refusals):
                now, patience = time.monotonic(), self._patience()
                if now >= began + seconds:
                    break
                hopeful = [at for name, at in asked.items() if now < at + patience and _open(outcome, name)]
                if len(hopeful) + len(outcome.values) < need and len(asked) < len(order):
                    gateway = order[len(asked)]
                    asked[gateway.name] = now
                    tasks.append(asyncio.create_task(self._insist(gateway, attempt, outcome, changed)))
                    tasks[-1].add_done_callback(lambda _: changed.set())
                    continue
                await _wait(changed, min([began + seconds, *(at + patience for at in hopeful)]) - now)
                for task in filter(asyncio.Task.done, tasks):
                    task.result()  # a bug must surface, not look like a silent gateway
        finally:
            for task in tasks:
                task.cancel()
        self._shun(outcome, asked)
        return outcome

    def _patience(self) -> float:
        return min(MOST_PATIENCE_S, LEAST_PATIENCE_S + 4 * self._usual_s)

    async def _insist(
        self,
        gateway: Gateway,
        attempt: Callable[[Gateway], Awaitable[T]],
        outcome: Outcome[T],
        changed: asyncio.Event,
    ) -> None:
        backoff = 0.05
        while True:
            began = time.monotonic()
            try:
                outcome.values[gateway.name] = await attempt(gateway)
                # Quick to rise: each of hundreds of workers has only its own few requests to learn from.
                gap = time.monotonic() - began - self._usual_s
                self._usual_s += gap / (2 if gap > 0 else 8)
                return
            except (Corrupt, Full) as refusal:
                outcome.refusals[gateway.name] = refusal
                return
            except Unavailable as failure:
                outcome.failures[gateway.name] = failure
                changed.set()
            await asyncio.sleep(backoff)
            backoff = min(MOST_BACKOFF_S, 2 * backoff)

    def _shun(self, outcome: Outcome[T], asked: dict[str, float]) -> None:
        """A gateway that let this request down is asked last for a while."""
        now = time.monotonic()
        for name, at in asked.items():
            if name in outcome.values or name in outcome.refusals:
                self._shunned_until.pop(name, None)
            elif name in outcome.failures or now >= at + self._patience():
                self._shunned_until[name] = now + SHUN_S


def _open(outcome: Outcome[T], name: str) -> bool:
    return name not in outcome.values and name not in outcome.refusals and name not in outcome.failures


async def _wait(event: asyncio.Event, seconds: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()
    event.clear()
